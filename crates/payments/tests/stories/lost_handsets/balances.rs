//! A replacement's checked balance stays true while the lost handset takes payments, or a guest pays.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Endorsed, Record, Voucher};
use harrow_payments::message::Message;

use super::with_a_replacement;
use crate::exchange::*;
use crate::kinds::*;
use crate::notices::assert_true_or_unchecked;
use crate::stewards_word;

/// The longest that a replacement in so small a ward calls its balance checked on old answers.
const LEASE_S: u64 = 10 * 3600;

#[test]
fn a_replacement_learns_what_the_lost_handset_has_since_paid_and_been_paid() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    let replacement = exchange.set_aside(ANN);

    exchange.restart_from(handset(ANN), lost_disk);
    exchange.is_held_wanted = Some(true);
    exchange.pay(ANN, BEN, 2000);
    exchange.pay(CAT, ANN, 50);
    exchange.settle();
    exchange.bring_back(replacement);
    exchange.wait_s(3600);
    assert!(exchange.wallet(ANN).stood_down().eq([ANN]), "the first handset has taken the account back");
    exchange.take_back(ANN);
    exchange.settle();
    assert_eq!(exchange.balance(ANN), -2950);
}

/// Ann's replacement has just come back into reach. Meanwhile the lost handset, which was never off, has taken 50.
fn after_the_lost_handset_was_paid() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost = exchange.pause(handset(ANN));
    exchange.settle_from(ANN, Disk::new());
    let replacement = exchange.pause(handset(ANN));
    exchange.resume(lost);
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(300);
    exchange.resume(replacement);
    exchange
}

#[test]
fn a_replacements_balance_is_dated_before_the_lost_handset_was_paid_and_a_check_finds_the_payment() {
    let mut exchange = after_the_lost_handset_was_paid();
    exchange.assert_balance_is_dated(ANN, exchange.now - Duration::from_secs(300), -950);
}

/// The replacement hears exactly the same as if the guest had paid nothing.
#[test]
fn a_new_taking_does_not_date_a_replacements_balance_after_a_guests_payment() {
    let mut exchange = after_a_guest_paid_its_own_member();
    let paid_from = exchange.now - Duration::from_secs(1200);
    exchange.lose(|_, _, it| is_drafting(it));
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(60);
    exchange.heal();
    exchange.assert_balance_is_dated(ANN, paid_from, 30);
}

/// Ann's replacement is back in reach. Meanwhile a guest has paid Ben 20, and then Ann herself 5,000.
fn after_a_guest_paid_its_own_member() -> Exchange {
    let (mut exchange, _) = with_a_replacement();
    let replacement = exchange.set_aside(ANN);
    exchange.switch_on(GUEST);
    for (payee, sum) in [(BEN, 20), (ANN, 5000)] {
        exchange.pay_from(GUEST, ANN, payee, sum);
        exchange.wait_s(600);
    }
    exchange.switch_off(GUEST);
    assert_eq!(exchange.audit().balances[&ANN], -20);
    exchange.bring_back(replacement);
    exchange
}

#[test]
fn a_replacement_that_overhears_that_payment_does_not_count_it_as_a_checked_taking() {
    let mut exchange = after_a_guest_paid_its_own_member();
    let witness = exchange.witnesses(ANN)[0];
    let mut log = certificates(&exchange.disks[&witness]).unwrap().into_iter();
    let certificate = log.find(|it| it.certified().any(|(_, order)| order.amount() == 5000)).unwrap();
    exchange.say(witness, handset(ANN), Message::Cry { certificate, load: None });
    for _ in 0..600 {
        exchange.wait_s(1);
        let shown = exchange.is_balance_checked(handset(ANN), ANN).then(|| exchange.balance(ANN));
        assert!(matches!(shown, None | Some(0 | -20)), "{shown:?} was never her balance");
    }
    assert_eq!(exchange.balance(ANN), -20);
}

#[test]
fn a_replacement_learns_of_a_taking_that_went_to_the_lost_handset() {
    let mut exchange = after_the_lost_handset_was_paid();
    exchange.wait_s(86_400);
    assert_eq!((exchange.is_balance_checked(handset(ANN), ANN), exchange.balance(ANN)), (true, -950));
}

#[test]
fn a_replacement_learns_of_such_a_taking_though_word_of_a_jam_never_ends() {
    let mut exchange = after_the_lost_handset_was_paid();
    exchange.is_jammed = true;
    exchange.wait_s(7 * 86_400);
    let is_stale = exchange.is_balance_checked(handset(ANN), ANN) && exchange.balance(ANN) != -950;
    exchange.is_jammed = false;
    exchange.wait_s(86_400);
    assert_eq!(exchange.balance(ANN), -950, "it is not put right after the jam");
    assert!(!is_stale, "a stale balance is called checked");
}

#[test]
fn a_replacement_that_cannot_ask_its_witnesses_stops_calling_its_balance_checked() {
    let hindrances: [fn(&mut Exchange); 3] = [
        |exchange| exchange.mute(handset(ANN)),
        |exchange| exchange.market = Some(0.0),
        |exchange| exchange.scarcity_at_home = 1.0,
    ];
    for (case, hinder) in hindrances.into_iter().enumerate() {
        let mut exchange = after_the_lost_handset_was_paid();
        hinder(&mut exchange);
        exchange.wait_s(86_400 / 2);
        let is_stale = exchange.is_balance_checked(handset(ANN), ANN) && exchange.balance(ANN) != -950;
        assert!(!is_stale, "a stale balance is called checked in case {case}");
        (exchange.market, exchange.scarcity_at_home) = (None, 0.0);
        exchange.settle();
    }
}

#[test]
fn a_routine_check_that_is_put_off_does_not_keep_a_replacements_balance_checked() {
    let mut exchange = Exchange::with_neighbours(20);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(60);
    exchange.market = Some(1.0);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
    exchange.lose(|_, _, it| asks_check(it));
    exchange.wait_s(86_400);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
}

/// Ann's replacement is in use. Then the lost handset, which was never off, does this out of its earshot.
fn behind_the_replacements_back(act: impl FnOnce(&mut Exchange)) -> Exchange {
    let (mut exchange, lost) = with_a_replacement();
    let replacement = exchange.pause(handset(ANN));
    exchange.resume(lost);
    act(&mut exchange);
    exchange.wait_s(600);
    exchange.resume(replacement);
    exchange
}

fn pay_from_a_guest(exchange: &mut Exchange) {
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 1000);
}

/// Whether Ann's handset calls any other balance checked, at any minute of the next day.
fn is_ever_stale(exchange: &mut Exchange, balance: i128) -> bool {
    (0..24 * 60).any(|_| {
        exchange.wait_s(60);
        exchange.is_balance_checked(handset(ANN), ANN) && exchange.balance(ANN) != balance
    })
}

#[test]
fn two_witnesses_that_are_cut_off_with_a_replacement_do_not_renew_its_lease() {
    let witnesses = Exchange::new().charter.witnesses(ANN).map(Address::Relay);
    let is_apart = move |node| [witnesses[2], witnesses[6]].contains(&node);
    let mut exchange = behind_the_replacements_back(|exchange| {
        exchange.lose(move |from, to, _| is_apart(from) != is_apart(to));
        exchange.pay(CAT, ANN, 50);
    });
    exchange.lose(move |from, to, _| {
        let [from_apart, to_apart] = [from, to].map(|it| is_apart(it) || it == handset(ANN));
        from_apart != to_apart && [from, to].iter().all(|it| witnesses.contains(it) || *it == handset(ANN))
    });
    exchange.wait_s(LEASE_S);
    assert!(!is_ever_stale(&mut exchange, 50));
    exchange.settle();
}

#[test]
fn a_replacement_that_comes_back_into_reach_is_not_checked_until_it_knows_what_a_guest_paid() {
    let mut exchange = behind_the_replacements_back(pay_from_a_guest);
    exchange.mute(handset(ANN));
    exchange.wait_s(86_400);
    exchange.heal();
    assert!(!is_ever_stale(&mut exchange, -1000));
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

#[test]
fn summaries_that_count_a_guests_payment_do_not_renew_a_replacements_lease() {
    let mut exchange = behind_the_replacements_back(pay_from_a_guest);
    // A certificate is a long frame, and a summary a short one.
    exchange.lose(|_, to, message| to == handset(ANN) && matches!(message, Message::Show { .. }));
    exchange.wait_s(LEASE_S);
    assert!(!is_ever_stale(&mut exchange, -1000));
    exchange.settle();
}

/// The answers to a replacement's first questions are held up for a day, in which the lost handset trades.
#[test]
fn an_answer_that_comes_late_does_not_give_a_replacement_a_new_lease() {
    for is_paid in [false, true] {
        let (mut exchange, lost) = with_a_replacement();
        exchange.switch_on(handset(ANN));
        exchange.said.clear();

        exchange.lose(move |_, to, message| to == handset(ANN) && answers_check(message));
        exchange.wait_s(4 * 3600);
        let late = Vec::from_iter(exchange.said.iter().filter(|(.., it)| answers_check(it)).cloned());
        let replacement = exchange.pause(handset(ANN));
        exchange.heal();
        exchange.resume(lost);
        let (payer, payee) = if is_paid { (CAT, ANN) } else { (ANN, CAT) };
        exchange.switch_on(GUEST);
        exchange.pay_from(if is_paid { handset(CAT) } else { GUEST }, payer, payee, 50);
        exchange.wait_s(600);
        exchange.mute(handset(ANN));
        exchange.resume(replacement);
        exchange.wait_s(86_400);
        late.into_iter().for_each(|(from, to, message)| exchange.say(from, to, message));
        assert!(!is_ever_stale(&mut exchange, if is_paid { 50 } else { -50 }), "it was paid: {is_paid}");
        exchange.settle();
    }
}

#[test]
fn a_replacement_that_has_met_a_guests_order_learns_of_the_lost_handsets_takings_within_three_questions() {
    let (mut exchange, lost) = with_a_replacement();
    let replacement = exchange.pause(handset(ANN));
    pay_from_a_guest(&mut exchange);
    exchange.wait_s(600);
    exchange.resume(replacement);
    exchange.wait_s(3600);
    assert_eq!((exchange.is_balance_checked(handset(ANN), ANN), exchange.balance(ANN)), (true, -1000));

    let replacement = exchange.pause(handset(ANN));
    exchange.resume(lost);
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(60);
    exchange.resume(replacement);
    exchange.wait_s(3 * 2700);
    assert_eq!(exchange.balance(ANN), -950);
}

#[test]
fn a_replacement_whose_checks_agree_stays_checked_and_troubles_no_other_ward() {
    let mut exchange = Exchange::new();
    exchange.settle_from(ANN, Disk::new());
    exchange.switch_off(exchange.witnesses(ANN)[3]);
    exchange.said.clear();
    exchange.wait_s(7 * 86_400);
    assert!(!exchange.said.iter().any(|(.., it)| asks_fresh_totals(it)));
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

fn keeps_its_lease_with_no_proof(fault: fn(&mut Exchange, Address)) {
    for faulty in [[0, 1], [3, 4], [2, 6]] {
        let mut exchange = Exchange::new();
        exchange.pay(CAT, ANN, 50);
        exchange.wait_s(600);
        exchange.settle_from(ANN, Disk::new());
        let seats = exchange.charter.witnesses(ANN).map(Address::Relay);
        faulty.into_iter().for_each(|seat| fault(&mut exchange, seats[seat]));
        exchange.said.clear();
        exchange.wait_s(4 * 86_400);
        let is_proof = |it: &Message| asks_fresh_totals(it) || matches!(it, Message::Submit { .. });
        assert!(!exchange.said.iter().any(|(.., it)| is_proof(it)), "{faulty:?}");
        assert!(exchange.is_balance_checked(handset(ANN), ANN));
    }
}

#[test]
fn a_replacement_keeps_its_lease_with_no_proof_while_any_two_of_its_witnesses_are_dead() {
    keeps_its_lease_with_no_proof(Exchange::switch_off);
}

#[test]
fn and_while_any_two_lie() {
    keeps_its_lease_with_no_proof(Exchange::start_lying);
}

#[test]
fn a_frozen_replacement_with_two_witnesses_dead_signs_nothing_to_be_checked_in_a_long_jam() {
    let mut exchange = stewards_word::exchange();
    exchange.settle_from(ANN, Disk::new());
    stewards_word::amend(&mut exchange, stewards_word::freeze(true), &[]);
    exchange.witnesses(ANN)[..2].iter().for_each(|&it| exchange.switch_off(it));
    exchange.said.clear();
    exchange.is_jammed = true;
    exchange.wait_s(6 * LEASE_S);
    exchange.is_jammed = false;
    exchange.wait_s(4 * 3600);
    assert!(exchange.is_balance_checked(handset(ANN), ANN) && exchange.wallet(ANN).is_settled());
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Submit { .. })));
}

/// The replacement fetches a voucher only in order to spend. One of its signers lags, and so lowers it.
#[test]
fn a_voucher_that_leaves_room_for_the_lost_handsets_taking_does_not_renew_a_replacements_lease() {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    let lost = exchange.pause(till);
    exchange.restart_from(till, Disk::new());
    exchange.wait_s(1800);
    let replacement = exchange.pause(till);
    exchange.resume(lost);
    exchange.pay(CAT, VENDOR, 50);
    exchange.wait_s(600);
    exchange.resume(replacement);
    // A notice or a check would bring it Cat's certificate.
    exchange.lose(|_, _, it| is_notice(it) || is_drafting(it));
    for _ in 0..12 {
        exchange.pay(ANN, VENDOR, 100);
        exchange.wait_s(1200);
    }
    exchange.lose(|_, _, it| is_drafting(it) || is_notice(it));
    let limit = i128::from(exchange.charter.member(VENDOR).credit_limit);
    exchange.said.clear();
    exchange.pay(VENDOR, BEN, limit as u64 + 1200);
    exchange.wait_s(10);
    let mut voucher =
        Endorsed::unsigned(exchange.charter.member(ANN).ward, Voucher { lines: vec![(VENDOR, 1200)] });
    let seats = *exchange.charter.witnesses(ANN);
    (0..5).for_each(|seat| voucher.sign(seat, &relay_secret(seats[seat]), &exchange.charter));
    exchange.say(Address::Relay(seats[4]), till, Message::Show { record: Record::Voucher(voucher) });
    exchange.wait_s(600);
    assert_eq!(exchange.balance(VENDOR), -limit);
    // The lost handset was paid over four hours before that.
    exchange.wait_s(LEASE_S - 4 * 3600);
    assert!(!exchange.is_balance_checked(till, VENDOR));
}

#[test]
fn a_replacement_that_has_been_restarted_proves_its_takings_again_on_taking_the_account_back() {
    // So many that an unprompted proof is days away.
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost_disk = exchange.copy_disk(ANN);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    let replacement = exchange.set_aside(ANN);

    exchange.restart_from(handset(ANN), lost_disk);
    exchange.is_held_wanted = Some(true);
    exchange.pay(ANN, BEN, 2000);
    exchange.wait_s(600);
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(600);
    exchange.bring_back(replacement);
    exchange.wait_s(3 * 3600);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
    exchange.take_back(ANN);
    exchange.wait_s(3600);
    assert_eq!((exchange.is_balance_checked(handset(ANN), ANN), exchange.balance(ANN)), (true, -2950));
}

#[test]
#[should_panic(expected = "a stale balance is called checked")]
fn a_replacements_balance_is_not_called_checked_just_after_the_lost_handset_was_paid() {
    assert_true_or_unchecked(&mut after_the_lost_handset_was_paid(), ANN, -950);
}

#[test]
fn a_replacements_balance_is_not_called_checked_with_a_new_taking_and_without_a_guests_payment() {
    let mut exchange = after_a_guest_paid_its_own_member();
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(60);
    assert_true_or_unchecked(&mut exchange, ANN, 30);
}

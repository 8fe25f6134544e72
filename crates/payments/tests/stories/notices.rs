//! A payee gets the certificate from the witnesses when its payer will never show it.

use harrow_base::disk::Disk;
use harrow_charter::keys::Card;
use harrow_charter::stewardship::{Change, Membership};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::Record;
use harrow_payments::message::{Message, Nonce};

use crate::closing_the_books::trade;
use crate::exchange::*;
use crate::kinds::*;
use crate::narrow_band::count;
use crate::stewards_word::{self, amend};

const HOUR_S: u64 = 3600;

/// Ann pays while the payee is out of range, and her handset dies for good.
fn orphan_payment(exchange: &mut Exchange, payee: MemberId) {
    exchange.lose(move |_, to, _| to == handset(payee));
    exchange.pay(ANN, payee, 1100);
    exchange.wait_s(60);
    exchange.switch_off(handset(ANN));
    assert_eq!((exchange.audit().payments, exchange.takings(payee).len()), (1, 0));
}

fn assert_is_paid(exchange: &mut Exchange, payee: MemberId) {
    assert_eq!((exchange.takings(payee).len(), exchange.balance(payee)), (1, 1100));
    assert!(exchange.is_balance_checked(handset(payee), payee));
}

fn notices(exchange: &Exchange) -> usize {
    count(exchange, is_notice)
}

#[test]
fn a_payee_who_was_away_gets_the_certificate_though_its_payer_never_returns() {
    for (payee, is_restarted) in [(BEN, false), (BEN, true), (VENDOR, false), (VENDOR, true)] {
        let mut exchange = Exchange::new();
        orphan_payment(&mut exchange, payee);
        exchange.wait_s(3 * HOUR_S);
        exchange.heal();
        if is_restarted {
            exchange.switch_on(handset(payee));
        }
        exchange.wait_s(4 * HOUR_S);
        assert_is_paid(&mut exchange, payee);
    }
}

#[test]
fn so_does_one_whose_payer_died_before_it_had_the_seal() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, _| to == handset(ANN));
    exchange.pay(ANN, VENDOR, 1100);
    exchange.wait_until_said(|it| matches!(it, Message::Seal { .. }));
    exchange.switch_off(handset(ANN));
    exchange.wait_s(HOUR_S);
    assert_is_paid(&mut exchange, VENDOR);
}

#[test]
fn whichever_two_neighbouring_witnesses_are_dead_and_though_the_rest_restart_after_ten_days() {
    for dead in 0..7 {
        let mut exchange = Exchange::new();
        orphan_payment(&mut exchange, BEN);
        exchange.wait_s(10 * 24 * HOUR_S);
        let mut witnesses = exchange.witnesses(ANN);
        witnesses.rotate_left(dead);
        witnesses[..2].iter().for_each(|&it| exchange.switch_off(it));
        witnesses[2..].iter().for_each(|&it| exchange.switch_on(it));
        witnesses[4..].iter().for_each(|&it| exchange.vouch_for_disk(it));
        exchange.heal();
        exchange.wait_s(4 * HOUR_S);
        assert_is_paid(&mut exchange, BEN);
    }
}

#[test]
fn nobody_else_can_say_that_the_payee_holds_it() {
    let mut exchange = Exchange::new();
    orphan_payment(&mut exchange, BEN);
    exchange.wait_s(2 * HOUR_S);

    for witness in exchange.witnesses(ANN) {
        let forged = Message::Noted { member: BEN, tag: Nonce(7) };
        exchange.say(handset(BEN), witness, forged);
    }
    exchange.wait_s(60);
    exchange.heal();
    exchange.wait_s(4 * HOUR_S);
    assert_is_paid(&mut exchange, BEN);
}

#[test]
fn a_payee_is_told_of_all_its_payments_at_once_and_never_again() {
    let mut exchange = Exchange::new();
    for payer in [ANN, BEN, CAT, DAN] {
        exchange.pay(payer, VENDOR, 100);
        exchange.wait_s(1200);
    }
    assert_eq!(notices(&exchange), 0, "a stall was troubled while it traded");
    exchange.said.clear();
    exchange.wait_s(4 * HOUR_S);
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(48 * HOUR_S);
    // One poll may fall among the payments.
    assert!(matches!((notices(&exchange), shown(&exchange)), (1..=2, 0)));
}

#[test]
fn notices_wait_for_busy_relays_but_not_for_ever() {
    for is_jammed in [false, true] {
        let mut exchange = Exchange::new();
        orphan_payment(&mut exchange, BEN);
        exchange.heal();
        (exchange.is_jammed, exchange.scarcity_at_home) = (is_jammed, if is_jammed { 0.0 } else { 0.6 });
        exchange.wait_s(24 * HOUR_S);
        assert_eq!(notices(&exchange), 0);
        exchange.wait_s(2 * HOUR_S);
        assert_is_paid(&mut exchange, BEN);
    }
}

#[test]
fn in_a_jam_that_outlasts_that_wait_they_only_trickle() {
    let mut exchange = Exchange::with_neighbours(70);
    exchange.is_jammed = true;
    for payee in (5..75).map(MemberId) {
        exchange.pay(ANN, payee, 100);
        exchange.wait_s(30);
    }
    exchange.switch_off(handset(ANN));
    assert_eq!(exchange.audit().payments, 70);
    exchange.wait_s(28 * HOUR_S);
    assert!((7..=28).contains(&notices(&exchange)), "{} notices", notices(&exchange));
    exchange.is_jammed = false;
    exchange.wait_s(2 * HOUR_S);
    assert!(notices(&exchange) >= 3 * 70);
}

/// None of them is ever on for as long as it would wait.
#[test]
fn witnesses_that_keep_restarting_remind_all_the_same() {
    for (scarcity, running_s, starts) in [(0.0, 1500, 6), (0.6, 12 * HOUR_S, 3)] {
        let mut exchange = Exchange::new();
        orphan_payment(&mut exchange, BEN);
        exchange.heal();
        exchange.scarcity_at_home = scarcity;
        for _ in 0..starts {
            exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
            exchange.wait_s(running_s);
        }
        assert_is_paid(&mut exchange, BEN);
    }
}

fn shown(exchange: &Exchange) -> usize {
    count(exchange, |it| matches!(it, Message::Show { record: Record::Certificate(_) }))
}

/// Only the new relay's questions reach him.
#[test]
fn a_payee_who_missed_a_relays_replacement_is_told_to_fetch_it_and_gets_the_certificate() {
    let mut exchange = stewards_word::exchange();
    orphan_payment(&mut exchange, BEN);
    let node @ Address::Relay(relay) = exchange.witnesses(ANN)[(7 - BEN.index()) % 7] else { unreachable!() };
    amend(&mut exchange, Change::Replace { relay, card: Card::of(&successor_secret()) }, &[handset(BEN)]);
    exchange.restart_from(node, Disk::new());
    exchange.heal();
    exchange.lose(move |from, _, it| from != node && is_notice(it));
    for _ in 0..60 {
        exchange.wait_s(60);
        if exchange.take_want_of_amendment(BEN) {
            exchange.adopt(exchange.charter.clone(), &[]);
        }
    }
    assert_is_paid(&mut exchange, BEN);
    exchange.said.clear();
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(count(&exchange, |it| matches!(it, Message::Noted { .. })), 0, "he is asked for ever");
}

#[test]
fn forged_answers_do_not_keep_a_witness_asking() {
    let mut exchange = Exchange::new();
    orphan_payment(&mut exchange, BEN);
    let first = exchange.witnesses(ANN)[(7 - BEN.index()) % 7];
    exchange.said.clear();
    for _ in 0..6 * 30 {
        exchange.wait_s(120);
        let forged = Message::Noted { member: BEN, tag: Nonce(7) };
        exchange.say(handset(BEN), first, forged);
    }
    let sent = exchange.said.iter().filter(|it| it.0 == first && it.1 == handset(BEN)).count();
    assert!(sent <= 9, "{sent} parcels in six hours");
}

/// Returns when Ben, who is back, is first reminded.
fn orphan_twelve_payments(exchange: &mut Exchange) {
    exchange.lose(|_, to, _| to == handset(BEN));
    for _ in 0..12 {
        exchange.pay(ANN, BEN, 100);
        exchange.wait_s(60);
    }
    exchange.switch_off(handset(ANN));
    assert_eq!((exchange.audit().payments, exchange.takings(BEN).len()), (12, 0));
    exchange.heal();
    exchange.said.clear();
    while notices(exchange) == 0 {
        exchange.wait_s(1);
    }
}

#[test]
fn twelve_certificates_follow_the_first_reminder_within_minutes() {
    let mut exchange = Exchange::new();
    orphan_twelve_payments(&mut exchange);
    exchange.wait_s(600);
    assert_eq!((exchange.takings(BEN).len(), exchange.balance(BEN)), (12, 1200));
}

#[test]
fn a_payee_who_goes_on_lacking_them_all_asks_ever_more_seldom() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, _| to == handset(BEN));
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange.lose(|_, to, it| {
        to == handset(BEN) && matches!(it, Message::Show { record: Record::Certificate(_) })
    });
    exchange.said.clear();
    exchange.wait_s(55 * 60);
    assert!(shown(&exchange) <= 5);
    exchange.wait_s(7 * 24 * HOUR_S);
    exchange.said.clear();
    exchange.wait_s(24 * HOUR_S);
    assert!(notices(&exchange) <= 3 && shown(&exchange) <= 12);
}

/// Ann has given up on him meanwhile, and the books have been closed on her payment. He hears of no amendment.
#[test]
fn a_member_who_is_brought_back_gets_the_certificate_that_its_payer_gave_up_on() {
    let mut exchange = stewards_word::exchange();
    let first_charter = exchange.charter.clone();
    let set = |exchange: &mut Exchange, membership| {
        amend(exchange, Change::Membership { member: BEN, membership }, &[]);
        let charter = std::mem::replace(&mut exchange.charter, first_charter.clone());
        exchange.adopt(charter, &[handset(BEN)]);
    };
    exchange.pay(BEN, ANN, 1100);
    exchange.wait_s(4 * HOUR_S);
    exchange.lose(|_, to, _| to == handset(BEN));
    exchange.pay(ANN, BEN, 1100);
    exchange.wait_s(300);
    set(&mut exchange, Membership::Leaving);
    set(&mut exchange, Membership::Left);
    exchange.wait_s(24 * HOUR_S);
    trade(&mut exchange, ANN, CAT);
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(10 * 24 * HOUR_S);
    exchange.said.clear();
    exchange.wait_s(2 * 24 * HOUR_S);
    assert_eq!(notices(&exchange), 0, "a member who has left is asked for ever");

    set(&mut exchange, Membership::Staying);
    exchange.heal();
    exchange.wait_s(HOUR_S);
    assert_eq!((exchange.takings(BEN).len(), exchange.balance(BEN)), (1, 0));
    exchange.settle();
}

/// Ben's first seat is off while he leaves and Ann gives up on him and trades on. The other two die before he is back.
fn bring_back_with_one_seat_that_was_off(has_closed: bool, is_unaware: bool) -> Exchange {
    let mut exchange = stewards_word::exchange();
    let set = |exchange: &mut Exchange, membership| {
        amend(exchange, Change::Membership { member: BEN, membership }, &[]);
    };
    let mut seats = exchange.witnesses(ANN);
    seats.rotate_right(BEN.index() % 7);
    // More than one question can name.
    (0..2).for_each(|_| trade(&mut exchange, ANN, BEN));
    exchange.pay(BEN, ANN, 1700);
    exchange.wait_s(4 * HOUR_S);
    exchange.switch_off(seats[0]);
    exchange.lose(|_, to, _| to == handset(BEN));
    exchange.pay(ANN, BEN, 1100);
    exchange.wait_s(300);
    set(&mut exchange, Membership::Leaving);
    set(&mut exchange, Membership::Left);
    exchange.wait_s(24 * HOUR_S);
    trade(&mut exchange, ANN, CAT);
    exchange.wait_s(if has_closed { 10 * 24 * HOUR_S } else { 0 });
    exchange.switch_on(seats[0]);
    exchange.said.clear();
    exchange.wait_s(10 * 24 * HOUR_S);
    assert!(!exchange.said.iter().any(|it| it.0 == seats[0] && it.1 == handset(BEN)));

    seats[1..3].iter().for_each(|&it| exchange.switch_off(it));
    let back = Change::Membership { member: BEN, membership: Membership::Staying };
    amend(&mut exchange, back, &[handset(BEN)][..is_unaware.into()]);
    exchange.heal();
    for _ in 0..if is_unaware { 180 } else { 60 } {
        exchange.wait_s(60);
        if exchange.take_want_of_amendment(BEN) {
            exchange.adopt(exchange.charter.clone(), &[]);
        }
    }
    assert_eq!(exchange.balance(BEN), 0, "no living seat kept the certificate");
    exchange
}

#[test]
fn a_seat_that_was_off_during_the_leaving_keeps_a_copy_too() {
    let exchange = bring_back_with_one_seat_that_was_off(false, false);
    assert_eq!(exchange.takings(BEN).last().map(|it| it.amount), Some(amount(1100)), "it is not listed");
}

/// It takes the ward's totals from its peers, and never sees the certificate.
#[test]
fn a_sum_makes_up_for_a_seat_that_was_off_until_the_books_had_closed() {
    bring_back_with_one_seat_that_was_off(true, false);
}

#[test]
fn and_that_seat_tells_a_member_who_has_missed_their_own_return() {
    let mut exchange = bring_back_with_one_seat_that_was_off(true, true);
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.settle();
    exchange.said.clear();
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(notices(&exchange), 0, "he is told for ever");
}

#[test]
fn witnesses_that_keep_restarting_tell_such_a_member_too() {
    let mut exchange = stewards_word::exchange();
    let change = |membership| Change::Membership { member: BEN, membership };
    amend(&mut exchange, change(Membership::Leaving), &[]);
    amend(&mut exchange, change(Membership::Left), &[]);
    exchange.wait_s(4 * HOUR_S);
    amend(&mut exchange, change(Membership::Staying), &[handset(BEN)]);
    exchange.take_want_of_amendment(BEN);
    let restart = |exchange: &mut Exchange| {
        exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
        exchange.wait_s(1500);
    };
    restart(&mut exchange);
    assert!(exchange.take_want_of_amendment(BEN), "he is never told");

    exchange.adopt(exchange.charter.clone(), &[]);
    restart(&mut exchange);
    exchange.said.clear();
    restart(&mut exchange);
    assert_eq!(notices(&exchange), 0, "he is told at every start");
}

/// Ben spends takings from the other ward, whose certificates he shows to his own. He then leaves, and is brought back.
#[test]
fn copies_of_another_wards_payments_do_not_crowd_out_a_reminder() {
    let mut exchange = stewards_word::exchange();
    exchange.pay(CAT, VENDOR, 400);
    for _ in 0..4 {
        exchange.wait_s(300);
        exchange.pay(VENDOR, BEN, 100);
    }
    exchange.wait_s(300);
    exchange.pay(BEN, CAT, LIMIT + 400);
    exchange.settle();
    for membership in [Membership::Leaving, Membership::Left, Membership::Staying] {
        amend(&mut exchange, Change::Membership { member: BEN, membership }, &[]);
        exchange.pay(DAN, CAT, 1);
        exchange.wait_s(6 * HOUR_S);
    }
    exchange.lose(|_, to, _| to == handset(BEN));
    exchange.pay(ANN, BEN, 1100);
    exchange.wait_s(60);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(HOUR_S);
    exchange.heal();
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(exchange.takings(BEN).len(), 5);
    exchange.said.clear();
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(notices(&exchange), 0, "he is asked for ever");
}

/// The payee hears nothing until then, exactly as if nobody had paid.
#[test]
fn a_balance_that_lacks_a_dead_payers_payment_is_dated_before_it_and_a_check_finds_it() {
    let mut exchange = Exchange::new();
    let paid_from = exchange.now;
    orphan_payment(&mut exchange, BEN);
    exchange.lose(|_, _, message| is_notice(message));
    exchange.wait_s(600);
    exchange.assert_balance_is_dated(BEN, paid_from, 1100);
}

pub fn assert_true_or_unchecked(exchange: &mut Exchange, member: MemberId, truth: i128) {
    let is_checked = exchange.is_balance_checked(handset(member), member);
    assert!(!is_checked || exchange.balance(member) == truth, "a stale balance is called checked");
}

#[test]
#[should_panic(expected = "a stale balance is called checked")]
fn a_balance_is_not_called_checked_before_the_first_notice() {
    let mut exchange = Exchange::new();
    orphan_payment(&mut exchange, BEN);
    exchange.heal();
    exchange.wait_s(600);
    assert_true_or_unchecked(&mut exchange, BEN, 1100);
}

#[test]
fn a_check_that_is_asked_for_during_the_one_after_a_start_is_not_dropped() {
    let mut exchange = Exchange::new();
    exchange.switch_on(handset(BEN));
    exchange.wait_s(3600);
    exchange.switch_on(handset(BEN));
    exchange.lose(|_, to, _| to == handset(BEN));
    exchange.wait_s(600);
    assert!(exchange.wallet(BEN).is_checking_balance(BEN));
    let asked_at = exchange.now;
    exchange.with_wallet(BEN, |wallet, turn| wallet.check_balance(turn, BEN));
    exchange.heal();
    exchange.wait_s(3600);
    assert!(exchange.wallet(BEN).balance_checked_at(BEN) >= Some(asked_at));
}

#[test]
fn a_check_that_is_asked_for_in_a_crowd_waits_for_it_to_go() {
    let mut exchange = Exchange::new();
    exchange.market = Some(0.0);
    exchange.with_wallet(BEN, |wallet, turn| wallet.check_balance(turn, BEN));
    exchange.wait_s(3600);
    assert!(exchange.said.iter().all(|(from, ..)| *from != handset(BEN)));
    assert!(exchange.wallet(BEN).is_checking_balance(BEN));
    let quiet_from = exchange.now;
    exchange.market = None;
    exchange.wait_s(900);
    assert!(exchange.wallet(BEN).balance_checked_at(BEN) >= Some(quiet_from));
}

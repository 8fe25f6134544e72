use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId};
use harrow_charter::Address;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Deed, Endorsed, Record, Voucher};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};
use harrow_payments::wallet::{PaidFor, add_takings, has_own_past, inherit, mark_as_restored};

use crate::exchange::*;
use crate::kinds::*;
use crate::stewards_word;

/// The longest that a replacement in so small a ward calls its balance checked on old answers.
const LEASE_S: u64 = 10 * 3600;

#[test]
fn the_payee_gets_a_certificate_that_a_lost_handset_never_saw() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 300);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(60);
    assert!(exchange.takings(BEN).is_empty());

    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    assert_eq!((exchange.takings(BEN).len(), exchange.balance(ANN)), (1, -300));
}

#[test]
fn a_blank_handset_gets_back_and_spends_takings_that_nobody_was_told_of() {
    let mut exchange = Exchange::new();
    for payer in [ANN, BEN, CAT] {
        exchange.pay(payer, VENDOR, 400);
    }
    exchange.wait_s(600);
    exchange.restart_from(handset(VENDOR), Disk::new());
    let (all, more) = (exchange.pay(VENDOR, DAN, 1200), exchange.pay(VENDOR, DAN, 1));
    exchange.wait_s(60);
    assert_eq!((exchange.outcome(all), exchange.outcome(more)), (Some(Completed), Some(Refused)));
    exchange.settle();
}

#[test]
fn a_forgotten_taking_that_arrives_again_is_counted_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(5);
    exchange.switch_off(handset(ANN));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(VENDOR), 400);

    exchange.switch_on(handset(ANN));
    exchange.pay(BEN, VENDOR, 50);
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 450);
}

#[test]
fn a_restored_handset_pays_again_for_a_new_purchase_of_the_same_sum() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.pay(ANN, BEN, 500);
    exchange.wait_s(300);

    exchange.restart_from(handset(ANN), backup);
    let again = exchange.pay(ANN, BEN, 500);
    exchange.settle();
    assert_eq!((exchange.outcome(again), exchange.balance(BEN)), (Some(Completed), 1000));
}

#[test]
fn requests_in_a_backup_end_as_they_ended_before() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    let requests = [LIMIT, 500, 700].map(|sum| exchange.pay(ANN, BEN, sum));
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.release(ANN, requests[2]);
    exchange.settle();
    // Now there is money for the two that were not paid.
    exchange.pay(CAT, ANN, 5000);
    exchange.settle();

    exchange.restart_from(handset(ANN), backup);
    exchange.settle();
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Completed, Refused, Released].map(Some));
    assert_eq!(exchange.balance(BEN), LIMIT.into());
}

#[test]
fn the_members_own_handset_learns_what_a_guest_spent() {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| from == GUEST && to == handset(ANN));
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, BEN, 900);
    exchange.wait_s(60);
    assert_eq!((exchange.outcome(request), exchange.balance(ANN)), (Some(Completed), 0));
    exchange.switch_off(GUEST);
    exchange.settle();
    assert_eq!(exchange.balance(ANN), -900);
}

/// The guest reads before it writes, so the votes need not split. Either way only one is paid.
#[test]
fn a_new_guest_races_the_members_own_handset_and_the_money_is_spent_once() {
    for own_side in 0..=7 {
        let mut exchange = Exchange::new();
        let witnesses = exchange.witnesses(ANN);
        exchange.switch_on(GUEST);
        exchange.lose(move |from, to, _| {
            let place = witnesses.iter().position(|&witness| witness == to);
            place.is_some_and(|place| from != if place < own_side { handset(ANN) } else { GUEST })
        });
        let requests = [exchange.pay(ANN, BEN, LIMIT), exchange.pay_from(GUEST, ANN, CAT, LIMIT)];
        exchange.wait_s(60);
        exchange.settle();
        let mut outcomes = requests.map(|request| exchange.outcome(request).unwrap());
        outcomes.sort_by_key(|outcome| *outcome == Refused);
        assert_eq!(
            (outcomes, exchange.balance(ANN)),
            ([Completed, Refused], -i128::from(LIMIT)),
            "{own_side}"
        );
    }
}

#[test]
fn reading_a_number_that_nobody_has_voted_on_troubles_only_five_witnesses() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    crate::bypasses::inquire(&mut exchange, 0, 1);
    exchange.said.clear();
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(exchange.said.iter().filter(|(.., it)| matches!(it, Message::Inquiry { .. })).count(), 4);
}

#[test]
fn witnesses_split_four_to_three_are_unlocked_and_the_money_is_spent_once() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    // A guest reads before it writes, until it has paid once. A copy of its disk cannot tell that it should.
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 0);
    exchange.wait_s(60);
    exchange.restart_from(handset(ANN), exchange.disks[&GUEST].clone());
    exchange.said.clear();
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    let requests = [exchange.pay(ANN, BEN, LIMIT), exchange.pay_from(GUEST, ANN, CAT, LIMIT)];
    exchange.wait_s(5);

    exchange.lose(|from, _, _| matches!(from, Address::Relay(_)));
    for (device, side) in [(handset(ANN), &witnesses[..4]), (GUEST, &witnesses[4..])] {
        let is_its_order = |(from, _, message): &&(_, _, Message)| {
            *from == device && matches!(message, Message::Submit { .. })
        };
        let submit = exchange.said.iter().find(is_its_order).unwrap().2.clone();
        side.iter().for_each(|&witness| exchange.say(device, witness, submit.clone()));
    }
    exchange.wait_s(1);
    exchange.settle();
    let mut outcomes = requests.map(|request| exchange.outcome(request).unwrap());
    outcomes.sort_by_key(|outcome| *outcome == Refused);
    assert_eq!((outcomes, exchange.balance(ANN)), ([Completed, Refused], -i128::from(LIMIT)));
    assert!(exchange.said.iter().any(|(.., message)| matches!(message, Message::Open { .. })));
}

#[test]
fn a_taking_that_was_receipted_outlasts_a_power_cut_with_no_witness_in_reach() {
    let mut exchange = Exchange::new();
    let request = exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    exchange.lose(|_, _, _| true);
    exchange.switch_on(handset(VENDOR));
    assert_eq!((exchange.outcome(request), exchange.balance(VENDOR)), (Some(Completed), 400));
}

#[test]
fn a_guest_does_not_vouch_for_a_balance_whose_takings_it_never_sees() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, BEN, 100);
    exchange.pay(CAT, ANN, 700);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert!(exchange.is_balance_checked(handset(ANN), ANN) && !exchange.is_balance_checked(GUEST, ANN));
}

/// Ann has 1,000 left by a taking. While her guest's order is on its way, her own handset takes 5,000 and spends it.
#[test]
fn a_guest_does_not_hold_new_spending_against_old_takings() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, LIMIT);
    exchange.pay(DAN, ANN, 1000);
    exchange.settle();
    exchange.switch_on(GUEST);
    let is_own = |it: &Message| matches!(it, Message::Submit { .. });
    exchange.lose(move |from, _, it| from == GUEST && is_own(it));
    let request = exchange.pay_from(GUEST, ANN, BEN, 500);
    exchange.wait_s(120);
    let guest = exchange.pause(GUEST);
    exchange.pay(DAN, ANN, 5000);
    exchange.wait_s(60);
    exchange.pay(ANN, CAT, 5000);
    exchange.wait_s(120);
    exchange.heal();
    exchange.resume(guest);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The same sums, but Ann's own handset has missed the 5,000, which she has spent as a guest.
#[test]
fn nor_does_the_members_own_handset_what_a_guest_has_spent() {
    pay_after_a_guest_has_spent(5000);
}

#[test]
fn nor_if_the_guest_has_spent_no_more_than_that_handset_knew_of() {
    pay_after_a_guest_has_spent(800);
}

fn pay_after_a_guest_has_spent(hundredths: u64) {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, LIMIT);
    exchange.pay(DAN, ANN, 1000);
    exchange.settle();
    let own = exchange.pause(handset(ANN));
    exchange.pay(DAN, ANN, 5000);
    exchange.wait_s(60);
    exchange.switch_off(handset(DAN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, hundredths);
    exchange.wait_s(300);
    exchange.switch_off(GUEST);
    exchange.resume(own);
    let request = exchange.pay(ANN, BEN, 500);
    for _ in 0..600 {
        exchange.wait_s(1);
        let is_checked = exchange.is_balance_checked(handset(ANN), ANN);
        assert!(!is_checked || exchange.balance(ANN) >= -i128::from(LIMIT), "it never had that balance");
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// So many witnesses vote for Ann's payment to Ben, and then her handset's battery is flat.
fn half_done(exchange: &mut Exchange, voters: usize) {
    let deaf = exchange.witnesses(ANN)[voters..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    let has_voted = |disk: &&Disk| !open_votes(disk).unwrap().is_empty();
    assert_eq!(exchange.disks.values().filter(has_voted).count(), voters);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(600);
    exchange.heal();
    exchange.wait_s(600);
    assert_eq!(exchange.audit().payments, 0);
}

fn first_deed(exchange: &Exchange) -> Deed {
    let all = certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap();
    all.iter().flat_map(|it| it.certified()).find(|(_, order)| order.seq == 0).unwrap().1.deed
}

#[test]
fn a_payment_that_a_blank_handset_released_is_not_paid_when_the_old_disk_comes_back() {
    let mut exchange = Exchange::new();
    half_done(&mut exchange, 2);
    let old_disk = exchange.disks[&handset(ANN)].clone();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    assert!(matches!(first_deed(&exchange), Deed::Void(_)), "five witnesses have voided it");
    // Her balance is checked, and shows that Ben was not paid. So she pays him.
    assert_eq!(exchange.balance(ANN), 0);
    exchange.pay(ANN, BEN, 800);
    exchange.settle();

    exchange.restart_from(handset(ANN), old_disk);
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "the payment that was voided has been made after all");
}

#[test]
fn a_payment_that_a_spare_device_finishes_reaches_its_payee() {
    let mut exchange = Exchange::new();
    half_done(&mut exchange, 4);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.wait_s(7 * 86_400);
    assert_eq!((exchange.audit().balances[&BEN], exchange.balance(CAT)), (800, 1));
    assert_eq!(exchange.balance(BEN), 800, "Ann has paid, and Ben was never shown the certificate");
}

/// A blank handset starts with no airtime, and so puts off what has most likely arrived.
#[test]
fn the_payee_has_the_lost_handsets_payment_before_the_replacements_next() {
    for (is_certified, is_lost) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut exchange = Exchange::new();
        if is_certified {
            exchange.pay(ANN, BEN, 800);
            exchange.switch_off(handset(ANN));
            exchange.wait_s(60);
        } else {
            half_done(&mut exchange, 4);
        }
        exchange.dry = Some(handset(ANN));
        exchange.restart_from(handset(ANN), Disk::new());
        let deadline = exchange.now + Duration::from_secs(600);
        while exchange.balance(ANN) != -800 {
            assert!(exchange.now < deadline, "the payment was not found");
            exchange.wait_s(5);
        }
        assert_eq!(
            exchange.takings(BEN).len(),
            usize::from(!is_certified),
            "what it has finished goes at once"
        );
        // The first try at the earlier payment may be lost. A dry handset then needs 80 s to earn another.
        let is_earlier = |it: &Message| matches!(it, Message::Show { record: Record::Certificate(it) } if it.order_of(ANN, 0).is_some());
        exchange.lose(move |_, to, it| is_lost && to == handset(BEN) && is_earlier(it));
        let second = exchange.pay(ANN, BEN, 801);
        exchange.wait_s(30);
        exchange.heal();
        exchange.wait_s(if is_certified && is_lost { 150 } else { 30 });
        assert_eq!(exchange.outcome(second), Some(Completed));
        assert_eq!(Vec::from_iter(exchange.takings(BEN).iter().map(|it| it.amount.hundredths())), [800, 801]);
    }
}

/// Ann's handset cannot reach her ward, and has two payments pending when it is lost. She pays Ben from a blank one.
/// Says what Ben and Cat have been paid once the lost one is back, which is either still on or started again.
fn paid_after_a_takeover(mut exchange: Exchange, pays_at_once: bool, is_still_on: bool) -> [i128; 2] {
    exchange.lose(|from, _, _| from == handset(ANN));
    let requests = [BEN, CAT].map(|payee| exchange.pay(ANN, payee, 800));
    exchange.wait_s(600);
    let (lost, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(if pays_at_once { 0 } else { 3600 });
    exchange.pay(ANN, BEN, 800);
    exchange.settle();

    exchange.restart_from(handset(ANN), its_disk);
    if is_still_on {
        exchange.resume(lost);
    }
    exchange.settle();
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Released); 2], "they were paid after all");
    [BEN, CAT].map(|payee| exchange.balance(payee))
}

#[test]
fn what_was_pending_on_a_lost_handset_is_released_once_another_has_taken_over() {
    for case in 0..8 {
        let [is_marked, pays_at_once, is_still_on] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        if is_marked {
            exchange.switch_on(handset(ANN));
        }
        assert_eq!(paid_after_a_takeover(exchange, pays_at_once, is_still_on), [800, 0]);
    }
}

#[test]
fn a_lost_handset_with_marked_payments_knows_of_a_takeover_though_the_date_has_been_set_back() {
    let mut exchange = Exchange::new();
    exchange.wait_s(7200);
    let (_, its_disk) = lost_with_a_marked_payment(&mut exchange);
    exchange.date_set_back = Duration::from_secs(3600);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    exchange.restart_from(handset(ANN), its_disk);
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 0, "they were paid after all");
}

#[test]
fn a_new_payment_on_an_old_backup_outlives_a_restart_though_it_meets_a_forgotten_marked_order() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.switch_on(handset(ANN));
    exchange.settle();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payment_that_is_keyed_in_after_another_handset_was_used_goes_ahead() {
    let mut exchange = Exchange::new();
    let first = exchange.pause(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    exchange.resume(first);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_replacement_learns_what_the_lost_handset_has_since_paid_and_been_paid() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost_disk = exchange.disks[&handset(ANN)].clone();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    let (replacement, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());

    exchange.restart_from(handset(ANN), lost_disk);
    exchange.pay(ANN, BEN, 2000);
    exchange.pay(CAT, ANN, 50);
    exchange.settle();
    exchange.disks.insert(handset(ANN), its_disk);
    exchange.resume(replacement);
    exchange.settle();
    assert_eq!(exchange.balance(ANN), -2950);
}

/// Ann's replacement has just come back into reach. Meanwhile the lost handset, which was never off, has taken 50.
fn after_the_lost_handset_was_paid() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost = exchange.pause(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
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

/// The replacement hears exactly the same as if the lost handset had paid nothing.
#[test]
fn a_new_taking_does_not_date_a_replacements_balance_after_the_lost_handsets_payment() {
    let mut exchange = after_the_lost_handset_paid_its_own_member();
    let paid_from = exchange.now - Duration::from_secs(1200);
    exchange.lose(|_, _, it| is_drafting(it));
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(60);
    exchange.heal();
    exchange.assert_balance_is_dated(ANN, paid_from, 30);
}

/// Ann's replacement is back in reach. Meanwhile the lost handset has paid Ben 20, and then herself 5,000.
fn after_the_lost_handset_paid_its_own_member() -> Exchange {
    let mut exchange = Exchange::new();
    let lost = exchange.pause(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    let (replacement, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
    exchange.resume(lost);
    for (payee, sum) in [(BEN, 20), (ANN, 5000)] {
        exchange.pay(ANN, payee, sum);
        exchange.wait_s(600);
    }
    assert_eq!(exchange.balance(ANN), -20);
    exchange.disks.insert(handset(ANN), its_disk);
    exchange.resume(replacement);
    exchange
}

#[test]
fn a_replacement_that_overhears_that_payment_does_not_count_it_as_a_checked_taking() {
    let mut exchange = after_the_lost_handset_paid_its_own_member();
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
        |exchange| exchange.lose(|from, _, _| from == handset(ANN)),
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
    let mut exchange = Exchange::new();
    let lost = exchange.pause(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    let replacement = exchange.pause(handset(ANN));
    exchange.resume(lost);
    act(&mut exchange);
    exchange.wait_s(600);
    exchange.resume(replacement);
    exchange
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
fn a_replacement_that_comes_back_into_reach_is_not_checked_until_it_knows_what_the_lost_handset_paid() {
    let mut exchange = behind_the_replacements_back(|exchange| _ = exchange.pay(ANN, BEN, 1000));
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.wait_s(86_400);
    exchange.heal();
    assert!(!is_ever_stale(&mut exchange, -1000));
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

#[test]
fn summaries_that_count_the_lost_handsets_payment_do_not_renew_a_replacements_lease() {
    let mut exchange = behind_the_replacements_back(|exchange| _ = exchange.pay(ANN, BEN, 1000));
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
        let mut exchange = Exchange::new();
        let lost = exchange.pause(handset(ANN));
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.settle();
        exchange.switch_on(handset(ANN));
        exchange.said.clear();

        exchange.lose(move |_, to, message| to == handset(ANN) && answers_check(message));
        exchange.wait_s(4 * 3600);
        let late = Vec::from_iter(exchange.said.iter().filter(|(.., it)| answers_check(it)).cloned());
        let replacement = exchange.pause(handset(ANN));
        exchange.heal();
        exchange.resume(lost);
        let (payer, payee) = if is_paid { (CAT, ANN) } else { (ANN, CAT) };
        exchange.pay(payer, payee, 50);
        exchange.wait_s(600);
        exchange.lose(|from, _, _| from == handset(ANN));
        exchange.resume(replacement);
        exchange.wait_s(86_400);
        late.into_iter().for_each(|(from, to, message)| exchange.say(from, to, message));
        assert!(!is_ever_stale(&mut exchange, if is_paid { 50 } else { -50 }), "it was paid: {is_paid}");
        exchange.settle();
    }
}

#[test]
fn a_replacement_that_has_met_the_lost_handsets_order_learns_of_its_takings_within_three_questions() {
    let mut exchange = Exchange::new();
    let lost = exchange.pause(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    let replacement = exchange.pause(handset(ANN));
    exchange.resume(lost);
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(600);
    let lost = exchange.pause(handset(ANN));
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
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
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
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.settle();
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
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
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
fn a_blank_handsets_payment_goes_ahead_though_a_guest_finishes_the_lost_ones_long_after() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.switch_on(handset(ANN));
    exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(3600);
    exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Open { .. }));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(1800);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_backup_that_replaces_a_blank_wallet_keeps_its_takings_and_counts_each_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.disks[&handset(VENDOR)].clone();
    exchange.heal();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 2);

    let disk = &exchange.disks[&handset(VENDOR)];
    assert_eq!((has_own_past(disk), has_own_past(&exchange.disks[&handset(BEN)])), (Ok(false), Ok(true)));
    mark_as_restored(&mut backup).and_then(|()| add_takings(&mut backup, disk)).unwrap();
    exchange.restart_from(handset(VENDOR), backup);
    exchange.settle();
    assert_eq!((exchange.wallet(VENDOR).takings().len(), exchange.balance(VENDOR)), (2, 450));
    assert!(exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn a_late_backup_that_has_a_taking_without_its_link_is_given_the_link() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|from, to, message| {
        matches!(message, Message::Link { .. })
            || (from, to.handset()) == (handset(VENDOR), handset(BEN).handset())
    });
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 450, PaidFor::Sale(sale.1))).unwrap();
    exchange.wait_s(60);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
    let mut backup = exchange.disks[&handset(VENDOR)].clone();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.settle();
    assert!(exchange.wallet(VENDOR).linked_orders(VENDOR)[0].certified.is_some());

    mark_as_restored(&mut backup).unwrap();
    add_takings(&mut backup, &exchange.disks[&handset(VENDOR)]).unwrap();
    exchange.restart_from(handset(VENDOR), backup);
    exchange.settle();
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(true));
}

#[test]
fn a_sale_in_a_late_backup_is_paid_though_the_blank_handsets_clock_was_behind() {
    let mut exchange = Exchange::new();
    exchange.wait_s(7200);
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.disks[&handset(VENDOR)].clone();
    exchange.clock_lags.insert(handset(VENDOR), Duration::from_secs(7200));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();

    mark_as_restored(&mut backup).unwrap();
    add_takings(&mut backup, &exchange.disks[&handset(VENDOR)]).unwrap();
    exchange.restart_from(handset(VENDOR), backup);
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 450);
    assert!(exchange.is_sale_paid(VENDOR, sale), "the sale is shown as unpaid");
}

/// Ann's handset starts, and is lost before it has reached her ward with a payment. Returns that and the disk.
fn lost_with_a_marked_payment(exchange: &mut Exchange) -> (RequestId, Disk) {
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.switch_on(handset(ANN));
    exchange.lose(|from, _, _| from == handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(5);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    (request, exchange.disks[&handset(ANN)].clone())
}

#[test]
fn a_payment_that_a_takeover_has_ended_is_told_from_one_that_was_cancelled() {
    let [taken_over, cancelled] = [false, true].map(|cancels| {
        let mut exchange = Exchange::new();
        let (request, its_disk) = lost_with_a_marked_payment(&mut exchange);
        if !cancels {
            exchange.restart_from(handset(ANN), Disk::new());
            exchange.settle();
        }
        exchange.restart_from(handset(ANN), its_disk);
        if cancels {
            exchange.release(ANN, request);
        }
        exchange.settle();
        assert_eq!(exchange.balance(BEN), 0);
        exchange.payments(ANN).pop()
    });
    assert_ne!(taken_over, cancelled, "it is shown as if she had cancelled it");
}

/// In the last case a third handset takes over from the blank one, and she pays Ben from that.
#[test]
fn a_payment_in_a_backup_that_is_added_after_a_blank_recovery_is_made_unless_another_handset_has_taken_over()
{
    for (has_epoch, has_rival) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        if !has_epoch {
            exchange.switch_on(handset(ANN));
        }
        exchange.lose(|from, _, _| from == handset(ANN));
        let request = exchange.pay(ANN, BEN, 800);
        exchange.wait_s(5);
        let mut backup = exchange.disks[&handset(ANN)].clone();
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.settle();
        let blank = exchange.disks[&handset(ANN)].clone();
        if has_rival {
            exchange.restart_from(handset(ANN), Disk::new());
            exchange.settle();
            exchange.pay(ANN, BEN, 800);
            exchange.settle();
        }
        mark_as_restored(&mut backup).and_then(|()| inherit(&mut backup, &blank)).unwrap();
        exchange.restart_from(handset(ANN), backup);
        exchange.settle();
        let outcome = if has_rival { Released } else { Completed };
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(outcome), 800));
    }
}

#[test]
fn a_takeover_is_known_however_soon_it_came_and_whichever_disk_was_restored() {
    for case in 0..8 {
        let [is_replaced_by_backup, is_back_as_backup, is_after_guest] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        let mut backup = exchange.disks[&handset(ANN)].clone();
        mark_as_restored(&mut backup).unwrap();
        let (request, mut its_disk) = lost_with_a_marked_payment(&mut exchange);
        if is_after_guest {
            exchange.switch_on(GUEST);
            exchange.pay_from(GUEST, ANN, CAT, 1);
            exchange.wait_s(60);
        }
        exchange.restart_from(handset(ANN), if is_replaced_by_backup { backup } else { Disk::new() });
        exchange.pay(ANN, BEN, 800);
        exchange.settle();
        if is_back_as_backup {
            mark_as_restored(&mut its_disk).unwrap();
        }
        exchange.restart_from(handset(ANN), its_disk);
        exchange.settle();
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Released), 800), "{case}");
    }
}

/// The forgotten order is then from a later round, and is stamped long after the new payment was keyed in.
#[test]
fn an_old_backups_payment_goes_ahead_though_a_guest_finishes_a_forgotten_order_long_after() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.switch_on(handset(ANN));
    crate::dead_witnesses::stop_payments_at_four_votes(&mut exchange);
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(1800);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 800));
}

#[test]
fn a_new_payment_goes_ahead_on_a_backup_that_is_older_than_the_disk_which_was_replaced() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.pay(ANN, DAN, 2);
    exchange.wait_s(300);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// What Ben has in the end, if a guest pays him the same 800 and the lost handset is found so long afterwards.
fn paid_beside_a_guest(found_after_s: u64, is_still_on: bool) -> i128 {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.pay(ANN, BEN, 800);
    let lost = exchange.pause(handset(ANN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(found_after_s);
    if is_still_on {
        exchange.resume(lost);
    } else {
        exchange.switch_on(handset(ANN));
    }
    exchange.settle();
    exchange.balance(BEN)
}

/// It looks just like a guest that pays beside the member's own handset, and then both payments must be made.
#[test]
#[should_panic(expected = "Ben was paid twice")]
fn what_was_pending_on_a_lost_handset_is_released_once_a_guest_has_paid_it_again() {
    let paid = [(300, false), (7200, false), (86_400, true)].map(|(s, is_on)| paid_beside_a_guest(s, is_on));
    assert_eq!(paid, [800; 3], "Ben was paid twice");
}

/// The same, with the two devices the other way round.
#[test]
#[should_panic(expected = "Ben was paid twice")]
fn what_was_pending_on_a_lost_guest_is_released_once_for_each_time_that_it_was_paid_again() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.lose(|from, _, _| from == GUEST);
    let requests = [CAT, BEN, BEN].map(|payee| exchange.pay_from(GUEST, ANN, payee, 800));
    exchange.switch_off(GUEST);
    exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.switch_on(GUEST);
    exchange.settle();
    let outcomes = requests.map(|it| exchange.outcome(it));
    assert_eq!(outcomes, [Completed, Released, Completed].map(Some), "Ben was paid twice");
}

#[test]
fn a_payment_outlives_a_restart_though_a_guest_had_paid_the_same_before_it_was_keyed_in() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.switch_off(handset(ANN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(3600);
    exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(ANN).handset()));
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
}

/// Ann pays Ben the same every day. One such payment was made after her backup, and the next is keyed in on that backup.
#[test]
fn a_regular_payment_is_made_though_the_clock_is_put_right_while_it_is_pending() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(86_400);
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(86_400);
    exchange.lose(|from, to, _| [from, to].contains(&handset(ANN)));
    exchange.clock_lags.insert(handset(ANN), harrow_base::Duration::from_secs(90_000));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.clock_lags.clear();
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
}

/// To the first replacement it looks like an old backup's forgotten life, after which a new payment must go ahead.
#[test]
#[should_panic(expected = "Ben was paid twice")]
fn what_was_pending_on_a_replacement_that_was_lost_before_it_had_caught_up_is_released_too() {
    let mut exchange = Exchange::new();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, BEN, 800);
    let its_disk = exchange.disks[&handset(ANN)].clone();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.restart_from(handset(ANN), its_disk);
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
}

/// The disk is then just what it would be had the payment been pending when the handset was lost.
#[test]
#[should_panic(expected = "it was released unasked")]
fn a_new_payment_on_a_handset_that_was_replaced_outlives_a_restart() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let its_disk = exchange.disks[&handset(ANN)].clone();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.settle();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), its_disk);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed), "it was released unasked");
}

#[test]
fn a_replacement_that_has_been_restarted_proves_its_takings_again_on_meeting_the_lost_handsets_order() {
    // So many that an unprompted proof is days away.
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(ANN, BEN, 1000);
    exchange.wait_s(300);
    let lost_disk = exchange.disks[&handset(ANN)].clone();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    let (replacement, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());

    exchange.restart_from(handset(ANN), lost_disk);
    exchange.pay(ANN, BEN, 2000);
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(600);
    exchange.disks.insert(handset(ANN), its_disk);
    exchange.resume(replacement);
    exchange.wait_s(3 * 3600);
    assert_eq!((exchange.is_balance_checked(handset(ANN), ANN), exchange.balance(ANN)), (true, -2950));
}

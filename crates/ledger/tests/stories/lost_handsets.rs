use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::message::Message;
use harrow_ledger::wallet::Outcome::{Completed, Refused, Released};

use crate::exchange::*;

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
    exchange.restart_from(handset(ANN), Disk::new());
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
    assert!(exchange.said.iter().any(|(.., message)| match message {
        Message::Submit { submission } =>
            submission.grounds.as_ref().is_some_and(|grounds| grounds.admits_split),
        _ => false,
    }));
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

//! A guest and the member's own handset spend from one account.

use harrow_charter::Address;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};

use crate::exchange::*;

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
    exchange.wait_s(10);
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

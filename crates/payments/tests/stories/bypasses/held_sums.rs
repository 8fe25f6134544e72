//! The sum that a bypass holds back, and a certificate that turns up afterwards.

use harrow_ledger::audit::closed_books;
use harrow_ledger::papers::{Certificate, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use super::{FOUR, HOUR_S, THREE, assert_ann_can_spend, balances, deadlock, half_steal, show};
use crate::cheats::{order, signed_by};
use crate::clogging::pay_after;
use crate::exchange::*;

fn bypassed() -> (Exchange, Certificate) {
    let mut hidden = None;
    let (exchange, request) = pay_after(|exchange| hidden = Some(deadlock(exchange)));
    assert_eq!(exchange.outcome(request), Some(Completed));
    (exchange, hidden.unwrap())
}

#[test]
fn the_larger_sum_is_held_back_even_from_a_blank_handset_and_from_altered_firmware() {
    let (mut exchange, _) = bypassed();
    assert_eq!((balances(&exchange), exchange.balance(ANN)), ([-1, 0, 1, 0], -301));
    exchange.switch_off(handset(ANN));
    let greedy = order(ANN, 2, CAT, LIMIT - 300).sign(&exchange.moved_keys[&ANN], &exchange.charter);
    let submission = Submission::gather(&[greedy], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(600);
    assert_eq!(balances(&exchange), [-1, 0, 1, 0]);
    exchange.witnesses(ANN).into_iter().for_each(|witness| exchange.switch_on(witness));
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(600);
    assert_ann_can_spend(&mut exchange, LIMIT - 301);
}

#[test]
fn a_payment_that_two_liars_hid_outlives_the_bypass_and_weeks_of_closings() {
    let (mut exchange, hidden) = bypassed();
    for _ in 0..30 {
        exchange.pay(CAT, BEN, 0);
        exchange.wait_s(100);
    }
    assert_ann_can_spend(&mut exchange, LIMIT - 301);
    exchange.wait_s(8 * 24 * HOUR_S);
    let witness = exchange.witnesses(ANN)[0];
    assert_eq!(closed_books(&exchange.disks[&witness]).unwrap()[0].totals().account(ANN).next, 0);
    show(&mut exchange, &hidden, DAN);
    let spent = exchange.pay(DAN, BEN, LIMIT + 200);
    exchange.wait_s(3 * HOUR_S);
    let limit = i128::from(LIMIT);
    assert_eq!(exchange.outcome(spent), Some(Completed));
    assert_eq!(balances(&exchange), [100 - limit, limit + 200, limit - 300, -limit]);
    // The difference is free again.
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(600);
    assert_ann_can_spend(&mut exchange, 100);
}

/// Her handset has gone past the number, and nothing tells it of the certificate.
#[test]
fn a_handset_frees_the_difference_when_the_smaller_payment_turns_up() {
    let (mut exchange, hidden) = bypassed();
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(balances(&exchange)[0], -201);
    assert_eq!(exchange.balance(ANN), -201, "it still counts the larger sum");
}

#[test]
fn and_so_does_one_that_passed_the_bypass_by_the_history() {
    let (mut exchange, hidden) = bypassed();
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(600);
    exchange.wait_s(HOUR_S);
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(exchange.balance(ANN), -201);
    assert_ann_can_spend(&mut exchange, LIMIT - 201);
}

#[test]
fn the_ward_fetches_a_certificate_that_only_its_payee_holds_before_that_till_can_be_lost() {
    let (mut exchange, _) = pay_after(|exchange| {
        let hidden = deadlock(exchange);
        exchange.lose(|from, _, _| from != GUEST);
        show(exchange, &hidden, DAN);
    });
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(3 * HOUR_S);
    assert_eq!((balances(&exchange), exchange.balance(DAN)), ([-201, 0, 1, 200], 200));
}

#[test]
fn a_blank_till_does_not_call_its_balance_checked_while_a_payment_to_it_is_undecided() {
    let (mut exchange, hidden) = bypassed();
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(6 * HOUR_S);
    assert!(!exchange.is_balance_checked(handset(DAN), DAN));
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(6 * HOUR_S);
    assert!(exchange.is_balance_checked(handset(DAN), DAN));
    assert_eq!((balances(&exchange)[3], exchange.balance(DAN)), (200, 200));
}

#[test]
fn the_ward_goes_on_asking_a_payee_of_another_ward_who_was_away_when_the_number_was_bypassed() {
    let mut away = None;
    let (mut exchange, _) = pay_after(|exchange| {
        half_steal(exchange, &[(BEN, 300)], FOUR);
        half_steal(exchange, &[(VENDOR, 200)], THREE);
        exchange.lose(|from, _, _| from != GUEST);
        show(exchange, &signed_by(exchange, order(ANN, 0, VENDOR, 200), 5), VENDOR);
        away = Some(exchange.pause(handset(VENDOR)));
    });
    exchange.resume(away.unwrap());
    exchange.wait_s(24 * HOUR_S);
    assert_eq!(balances(&exchange), [-201, 0, 1, 0]);
}

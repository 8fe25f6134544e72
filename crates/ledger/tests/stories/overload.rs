//! A market whose relays have no airtime to spare. Payments wait on the handsets, where waiting is free.

use harrow_base::RequestId;
use harrow_charter::{Congestion, MemberId};
use harrow_ledger::wallet::Outcome::Released;

use crate::exchange::*;
use crate::market::{are_completed, batches, pay_in_turn};

/// They pay, and for three minutes nothing is asked of the relays.
fn waiting(payers: &[MemberId]) -> (Exchange, Vec<RequestId>) {
    let mut exchange = Exchange::new();
    (exchange.is_market, exchange.congestion) = (true, Congestion::MAX);
    let requests = pay_in_turn(&mut exchange, payers, 1);
    exchange.wait_s(180);
    assert_eq!(batches(&exchange), []);
    (exchange, requests)
}

fn go_home(exchange: &mut Exchange) {
    (exchange.is_market, exchange.congestion) = (false, Congestion(0));
}

#[test]
fn payments_wait_for_one_batch_and_all_are_paid_once_in_the_end() {
    let (mut exchange, requests) = waiting(&[ANN, BEN, ANN, CAT, DAN]);
    exchange.wait_s(2400);
    assert!(are_completed(&exchange, &requests));
    assert!(matches!(batches(&exchange)[..], [(_, 4), (_, 1)]), "Ann's second payment follows her first");
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 500);
}

#[test]
fn a_waiting_payment_outlives_a_restart_and_its_backup_does_not_pay_it_again() {
    let (mut exchange, requests) = waiting(&[ANN]);
    let backup = exchange.disks[&handset(ANN)].clone();
    go_home(&mut exchange);
    for _ in 0..2 {
        exchange.restart_from(handset(ANN), backup.clone());
        exchange.wait_s(600);
        assert!(are_completed(&exchange, &requests));
    }
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 100);
}

#[test]
fn one_who_goes_home_can_release_a_waiting_payment_at_once() {
    let (mut exchange, requests) = waiting(&[ANN]);
    go_home(&mut exchange);
    exchange.release(ANN, requests[0]);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(requests[0]), Some(Released));
    exchange.settle();
}

#[test]
fn payments_that_are_taken_home_while_they_wait_are_paid_there() {
    let (mut exchange, requests) = waiting(&[ANN, BEN]);
    go_home(&mut exchange);
    exchange.wait_s(2400);
    assert!(are_completed(&exchange, &requests));
    exchange.settle();
}

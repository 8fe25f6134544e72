//! A large market whose handsets have just started, so that none can afford to be an aggregator.

use harrow_base::{Duration, RequestId};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::Waiting;

use crate::exchange::*;
use crate::market::pay_in_turn;

/// Ann's handset has started with 2 s of airtime, and she has keyed a payment in.
fn ann_pays_after_a_start() -> (Exchange, RequestId) {
    let mut exchange = Exchange::with_market(150);
    (exchange.market, exchange.is_market_day) = (Some(0.0), true);
    let request = exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.reserve = Duration::from_secs(2);
    let disk = exchange.copy_disk(ANN);
    exchange.resume_from(ANN, disk);
    exchange.said.clear();
    let request = exchange.pay(ANN, VENDOR, 5);
    (exchange, request)
}

#[test]
fn a_payer_offers_nothing_in_a_silent_market_until_it_can_afford_to_gather() {
    let (mut exchange, request) = ann_pays_after_a_start();
    exchange.wait_s(1200);
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Offer { .. })));
    assert_eq!(exchange.payments(ANN).last().unwrap().waiting, Some(Waiting::Market));
    exchange.reserve = Duration::from_secs(9);
    exchange.wait_s(180);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payer_who_has_just_started_pays_as_soon_as_it_hears_that_others_do() {
    let (mut exchange, request) = ann_pays_after_a_start();
    for _ in 0..2 {
        let _ = pay_in_turn(&mut exchange, &[BEN, CAT, DAN].repeat(4), 1);
        exchange.wait_s(180);
    }
    exchange.wait_s(180);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payer_who_never_saves_enough_pays_within_three_quarters_of_an_hour() {
    let (mut exchange, request) = ann_pays_after_a_start();
    exchange.wait_s(2700);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_release_does_not_wait_for_the_handset_to_save_airtime() {
    let (mut exchange, request) = ann_pays_after_a_start();
    exchange.release(ANN, request);
    exchange.wait_s(180);
    assert_eq!(exchange.outcome(request), Some(Released));
}

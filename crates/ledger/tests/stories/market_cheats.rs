//! Nothing that is said among the handsets of a market is signed, but for orders and certificates.

use harrow_charter::{Address, Channel, Congestion, MemberId};
use harrow_ledger::message::{BlockAck, Message, Renewal};
use harrow_ledger::papers::Order;
use harrow_ledger::wallet::Outcome::Completed;

use crate::cheats::{order, signed_by};
use crate::exchange::*;
use crate::market::{STRANGER, TRADE, market};

/// Ann pays, and finds that she is the aggregator.
fn with_an_aggregator() -> (Exchange, harrow_base::RequestId) {
    let mut exchange = market();
    let request = exchange.pay(ANN, VENDOR, 100);
    exchange.wait_until_said(|message| matches!(message, Message::Taken { .. }));
    (exchange, request)
}

fn rendezvous(exchange: &Exchange) -> Address {
    Address::Broadcast(Channel::Rendezvous(exchange.charter.member(ANN).ward))
}

/// An offer in this payer's name, of so many of the shortest orders that there are.
fn forge_offer(exchange: &mut Exchange, payer: MemberId, orders: u32) {
    let chain: Vec<Order> = (0..orders).map(|seq| order(payer, seq, ANN, 0)).collect();
    let order = chain[0].sign_with(&chain[1..], &secret(DAN), &exchange.charter);
    exchange.say(STRANGER, rendezvous(exchange), Message::Offer { order });
}

#[test]
fn an_aggregator_whose_batch_was_stuffed_to_the_brim_can_still_add_a_payment_of_its_own() {
    let (mut exchange, first) = with_an_aggregator();
    for (neighbour, orders) in (1..=16).zip([3].into_iter().chain([4; 15])) {
        forge_offer(&mut exchange, MemberId(VENDOR.0 + neighbour), orders);
    }
    exchange.wait_s(1);
    let second = exchange.pay(ANN, VENDOR, 100);
    exchange.wait_s(300);
    assert_eq!([first, second].map(|request| exchange.outcome(request)), [Some(Completed); 2]);
}

#[test]
fn false_word_that_a_batch_is_spoiled_makes_its_aggregator_check_it_only_once() {
    let (mut exchange, _) = with_an_aggregator();
    exchange.pay(CAT, BEN, 100);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    exchange.wait_until_said(|message| matches!(message, Message::Submit { .. }));
    let batch = exchange.said.iter().find_map(|(.., message)| match message {
        Message::Submit { submission, .. } => Some(submission.batch.reference()),
        _ => None,
    });
    let before = exchange.checks();
    for _ in 0..10 {
        exchange.say(STRANGER, handset(ANN), Message::Spoiled { batch: batch.unwrap() });
    }
    exchange.wait_s(1);
    assert_eq!(exchange.checks() - before, 2, "one check for each order");
}

#[test]
fn false_word_of_congestion_holds_a_batch_up_for_a_quarter_of_an_hour_at_most() {
    let mut exchange = market();
    let certificate = signed_by(&exchange, order(CAT, 9, BEN, 100), 0);
    let lie = Message::Certified { certificate, congestion: Some(Congestion::MAX) };
    exchange.say(STRANGER, Address::Broadcast(Channel::Common), lie.clone());
    exchange.wait_s(1);
    let request = exchange.pay(ANN, VENDOR, 100);
    for _ in 0..64 {
        exchange.say(STRANGER, TRADE, lie.clone());
        exchange.say(STRANGER, rendezvous(&exchange), lie.clone());
        exchange.wait_s(15);
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// A cheat acks each of Ann's offers with this lease, and sends no batch. Says whether she is paid for in time.
fn is_paid_despite_leases(lease_s: u32, within_s: u64) -> bool {
    let mut exchange = market();
    let (request, ward) = (exchange.pay(ANN, BEN, 100), exchange.charter.member(ANN).ward);
    let ack = BlockAck { ward, rank: (9, 0), lease_s, is_closed: false, taken: vec![(ANN, 0)] };
    for _ in 0..within_s {
        exchange.say(STRANGER, rendezvous(&exchange), Message::Taken { ack: ack.clone() });
        exchange.wait_s(1);
    }
    exchange.outcome(request) == Some(Completed)
}

#[test]
fn an_aggregator_that_acks_an_order_and_keeps_it_is_believed_for_an_hour_at_most() {
    assert!(!is_paid_despite_leases(u32::MAX, 600));
    for lease_s in [0, 100, 1000, u32::MAX] {
        assert!(is_paid_despite_leases(lease_s, 4200), "with leases of {lease_s} s");
    }
}

#[test]
fn so_is_one_that_acks_everybody_else() {
    let mut exchange = market();
    let (request, ward) = (exchange.pay(ANN, BEN, 100), exchange.charter.member(ANN).ward);
    let ack = BlockAck { ward, rank: (9, 0), lease_s: 60, is_closed: false, taken: vec![(CAT, 0)] };
    for _ in 0..4200 {
        exchange.say(STRANGER, rendezvous(&exchange), Message::Taken { ack: ack.clone() });
        exchange.wait_s(1);
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn forged_renewals_and_pauses_hold_an_order_for_an_hour_and_a_half_at_most() {
    let mut exchange = market();
    let (request, ward) = (exchange.pay(ANN, VENDOR, 100), exchange.charter.member(ANN).ward);
    let renewal =
        Renewal { ward, lease_s: u32::MAX, pause_s: u32::MAX, waited_s: u32::MAX, payers: vec![ANN] };
    for _ in 0..5400 {
        for channel in [TRADE, rendezvous(&exchange)] {
            exchange.say(STRANGER, channel, Message::Delayed { renewal: renewal.clone() });
        }
        exchange.wait_s(1);
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

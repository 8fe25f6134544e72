//! An order is in one batch, however long that waits.

use std::collections::BTreeSet;

use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::Order;
use harrow_payments::message::{Message, Queue};

use crate::cheats::{chain, order};
use crate::exchange::*;
use crate::late_payments::{be_at_home, large_market, trade_for};
use crate::market::{STRANGER, announce, are_completed, market, pay_in_turn};

/// How many different batches have held the payer's order at this number.
pub fn batches_with(exchange: &Exchange, payer: MemberId, seq: u32) -> usize {
    let batches = exchange.said.iter().filter_map(|(.., it)| match it {
        Message::Submit { submission } => Some(&submission.batch),
        _ => None,
    });
    BTreeSet::from_iter(batches.filter(|it| it.order_of(payer, seq).is_some()).map(|it| it.reference())).len()
}

#[test]
fn a_payer_who_no_longer_hears_the_aggregator_waits_for_the_queue_to_reach_the_order() {
    let mut exchange = market(1.44);
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(40.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.lose(|from, to, it| {
        (from, to) == (handset(BEN), handset(ANN)) && matches!(it, Message::Delayed { .. })
    });
    exchange.said.clear();
    trade_for(&mut exchange, 1800);
    assert!(are_completed(&exchange, &requests));
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Offer { .. })));
}

#[test]
fn a_longer_chain_that_misses_its_batch_goes_in_no_other() {
    let mut exchange = market(0.0);
    announce(&mut exchange, ANN, 8);
    let mut requests = pay_in_turn(&mut exchange, &[BEN, ANN], 2);
    exchange.lose(|_, _, it| matches!(it, Message::Offer { order, .. } if order.chain().len() > 1));
    requests.push(exchange.pay(ANN, VENDOR, 100));
    trade_for(&mut exchange, 600);
    assert!(are_completed(&exchange, &requests));
    assert!(exchange.said.iter().any(|(.., it)| matches!(it, Message::Offer { is_addendum: true, .. })));
    assert_eq!([0, 1].map(|seq| batches_with(&exchange, ANN, seq)), [1, 1]);
}

#[test]
fn a_late_certificate_is_shown_at_the_stall_for_as_long_as_the_market_is_on() {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    be_at_home(&mut exchange, &[ANN]);
    trade_for(&mut exchange, 2 * 3600);
    let request = exchange.pay(ANN, VENDOR, 100);
    trade_for(&mut exchange, 600);
    assert!(are_completed(&exchange, &[request]));
    let shown = exchange
        .said
        .iter()
        .find(|(from, _, it)| *from == handset(ANN) && matches!(it, Message::Show { .. }));
    assert!(matches!(shown, Some((_, Address::HandsetAt { .. }, _))), "{shown:?}");
}

/// Ann's first order is certified. So much later comes a chain that begins with this one. Returns what she has then paid.
fn paid_after_chain(first: Order, pause_s: u64) -> i128 {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let ward = Address::Ward(exchange.charter.member(ANN).ward);
    for orders in [&[order(ANN, 0, BEN, 1)][..], &[first, order(ANN, 1, BEN, 10)]] {
        let submission = chain(&exchange, orders);
        exchange.say(STRANGER, ward, Message::Submit { submission });
        exchange.wait_s(pause_s);
    }
    let audit = exchange.audit();
    assert_eq!(audit.findings, Vec::<String>::new());
    -audit.balances[&ANN]
}

#[test]
fn a_chain_goes_ahead_if_its_first_order_has_just_been_certified_in_another_batch() {
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 1), 60), 11);
}

#[test]
fn but_not_if_another_order_took_that_number_or_a_new_certificate_would_misdate_it() {
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 2), 60), 1);
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 1), 3600), 1);
}

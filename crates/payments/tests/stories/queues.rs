//! An order is in one batch, however long that waits.

use std::collections::BTreeSet;

use harrow_base::Duration;
use harrow_base::bits::Reader;
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Batch, Order, Stamp, Submission, Tally, Wire};
use harrow_payments::message::{Message, Queue};
use harrow_payments::parts::Assembly;

use crate::cheats::{chain, order};
use crate::exchange::*;
use crate::late_payments::{be_at_home, large_market, trade_for};
use crate::market::{STRANGER, announce, are_completed, market, market_of, pay_in_turn};

/// The batch of each `Submit`, and of each set of parts.
pub fn batches_sent(exchange: &Exchange) -> Vec<Batch> {
    let mut parts = Assembly::<64>::default();
    let read = |bytes: &[u8]| Submission::parse(&mut Reader::new(bytes), &exchange.charter).ok();
    let said = exchange.said.iter().filter(|(from, ..)| from.handset().is_some());
    let submissions = said.filter_map(|(.., it)| match it {
        Message::Submit { submission } => Some(submission.clone()),
        Message::Part { part, .. } => parts.add(part, read),
        _ => None,
    });
    submissions.map(|it| it.batch).collect()
}

/// How many different batches have held the payer's order at this number.
pub fn batches_with(exchange: &Exchange, payer: MemberId, seq: u32) -> usize {
    let batches = batches_sent(exchange).into_iter().filter(|it| it.order_of(payer, seq).is_some());
    BTreeSet::from_iter(batches.map(|it| it.reference())).len()
}

/// So many neighbours offer Ann an order each, this far apart. Returns the length of each batch that then leaves.
fn gathered(payers: u32, apart_ms: u64, reserve_s: u64) -> Vec<usize> {
    let mut exchange = market_of(payers, 0.0);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_until_said(|it| matches!(it, Message::Roll { .. }));
    exchange.reserve = Duration::from_secs(reserve_s);
    let room = Address::Room(exchange.charter.member(ANN).ward);
    for payer in (1..=payers).map(|neighbour| MemberId(VENDOR.0 + neighbour)) {
        let order =
            order(payer, 0, VENDOR, 1001 + u64::from(payer.0)).sign(&secret(payer), &exchange.charter);
        let offer = Message::Offer { order, is_reluctant: false, is_addendum: false };
        exchange.say(STRANGER, room, offer);
        exchange.now += Duration::from_millis(apart_ms);
        exchange.wait_s(0);
    }
    exchange.wait_s(300);
    batches_sent(&exchange).iter().map(|it| it.orders.len()).collect()
}

#[test]
fn a_batch_grows_past_a_frame_only_if_orders_come_fast_and_its_aggregator_has_the_airtime() {
    assert_eq!(gathered(100, 200, 14), [101]);
    for lengths in [gathered(100, 900, 14), gathered(100, 200, 3)] {
        assert!(matches!(lengths[..], [20..60]), "{lengths:?}");
    }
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
    let mut requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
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
fn paid_after_chain(first: Order, pause_s: u64, are_peers_asked: bool) -> i128 {
    let mut exchange = Exchange::new();
    exchange.are_peers_asked = are_peers_asked;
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
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 1), 60, true), 11);
}

#[test]
fn but_not_if_another_order_took_that_number_or_a_new_certificate_would_misdate_it() {
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 2), 60, true), 1);
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 1), 3600, false), 1);
    // The ward then finishes the second order by itself.
    assert_eq!(paid_after_chain(order(ANN, 0, BEN, 1), 2 * 3600, true), 11);
}

/// Ben's batch has Ann's first order, and its seal is held up for so long. She pays again once it has left. Returns how long that
/// took, and in how many batches each of her orders was.
fn second_payment_behind(seal_lost_s: u64) -> (u64, [usize; 2]) {
    let mut exchange = market(0.0);
    let mut requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.lose(|_, to, it| to == handset(BEN) && matches!(it, Message::Seal { .. }));
    exchange.wait_until_said(|it| matches!(it, Message::Submit { .. }));
    requests.extend(pay_in_turn(&mut exchange, &[ANN, CAT], 1));
    let is_paid = |&second: &u64| {
        if second == seal_lost_s {
            exchange.heal();
        }
        exchange.wait_s(1);
        exchange.takings(VENDOR).iter().any(|it| (it.payer, it.seq) == (ANN, 1))
    };
    let wait = (0..1200).find(is_paid).expect("it is paid");
    exchange.heal();
    exchange.wait_s(1200);
    assert!(are_completed(&exchange, &requests));
    assert_eq!((exchange.balance(VENDOR), exchange.audit().balances[&VENDOR]), (400, 400));
    (wait, [0, 1].map(|seq| batches_with(&exchange, ANN, seq)))
}

#[test]
fn a_payment_does_not_wait_for_the_certificate_of_the_one_before() {
    let (wait, batches) = second_payment_behind(600);
    assert!(wait < 60 && batches == [2, 1], "{wait} s, {batches:?}");
}

#[test]
fn nor_is_it_offered_again_when_that_comes() {
    assert_eq!(second_payment_behind(0).1, [2, 1]);
}

#[test]
fn but_behind_a_queue_it_waits_and_no_order_joins_that_twice() {
    let mut exchange = market(1.44);
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(40.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    let mut requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.wait_until_said(|it| matches!(it, Message::Roll { call } if call.is_last));
    requests.push(exchange.pay(ANN, VENDOR, 100));
    trade_for(&mut exchange, 2400);
    assert!(are_completed(&exchange, &requests));
    assert_eq!([0, 1].map(|seq| batches_with(&exchange, ANN, seq)), [1, 1]);
}

#[test]
fn a_markets_batch_of_certified_orders_is_answered_by_a_seal_and_not_by_their_certificate() {
    let mut exchange = market_of(8, 0.0);
    let payers = Vec::from_iter((1..=8).map(|neighbour| MemberId(VENDOR.0 + neighbour)));
    payers.iter().for_each(|&payer| exchange.switch_off(handset(payer)));
    let sign = |&payer: &MemberId| order(payer, 0, BEN, 1).sign(&secret(payer), &exchange.charter);
    let orders = Vec::from_iter(payers.iter().map(sign));
    let ward = Address::Ward(exchange.charter.member(payers[0]).ward);
    for orders in [&orders[..], &orders[1..]] {
        exchange.said.clear();
        let submission = Submission::gather(orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
        exchange.say(STRANGER, ward, Message::Submit { submission });
        exchange.wait_s(60);
        let answers = Vec::from_iter(exchange.said.iter().filter(|(_, to, _)| *to == STRANGER));
        let is_sealed = |tally: &Tally| (0..orders.len()).all(|place| tally.backers(place).count() >= 5);
        assert!(
            matches!(answers[..], [(.., Message::Seal { tally, .. })] if is_sealed(tally)),
            "{answers:?}"
        );
    }
    assert_eq!(exchange.audit().balances[&BEN], 8);
}

//! When orders are gathered, and for how long.

use harrow_base::Duration;
use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Queue};

use crate::cheats::order;
use crate::exchange::*;
use crate::market::{STRANGER, are_completed, market, market_of, pay_in_turn};
use crate::queues::batches_sent;
use crate::restarting_handsets::first_disk;

fn neighbours(count: u32) -> impl Iterator<Item = MemberId> {
    (1..=count).map(|neighbour| MemberId(VENDOR.0 + neighbour))
}

#[test]
fn neighbours_who_pay_from_home_at_one_moment_share_a_few_batches() {
    let mut exchange = Exchange::with_neighbours(24);
    for payer in neighbours(24) {
        exchange.restart_from(handset(payer), first_disk(payer));
        exchange.pay(payer, BEN, 1);
        exchange.wait_s(900);
    }
    exchange.said.clear();
    let requests = Vec::from_iter(neighbours(24).map(|payer| exchange.pay(payer, ANN, 100)));
    exchange.wait_s(120);
    assert!(are_completed(&exchange, &requests));
    let batches = batches_sent(&exchange).len();
    assert!(batches <= 4, "{batches}");
}

#[test]
fn a_busy_room_is_not_hurried_by_payers_who_have_all_waited() {
    let mut exchange = market_of(40, 0.0);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_until_said(|it| matches!(it, Message::Roll { .. }));
    let room = Address::Room(exchange.charter.member(ANN).ward);
    for payer in neighbours(40) {
        let order = order(payer, 0, VENDOR, 100).sign(&secret(payer), &exchange.charter);
        let offer = Message::Offer { order, is_reluctant: false, is_addendum: false };
        exchange.say(STRANGER, room, offer);
        exchange.now += Duration::from_millis(400);
        exchange.wait_s(0);
    }
    exchange.wait_s(120);
    assert_eq!(batches_sent(&exchange)[0].orders.len(), 41);
}

/// At this scarcity the queue that is told of would take eleven minutes.
#[test]
fn a_batch_does_not_wait_out_a_queue_from_which_nothing_leaves() {
    let mut exchange = market(1.44);
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(40.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    exchange.wait_s(1);
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.wait_s(330);
    assert!(are_completed(&exchange, &requests));
}

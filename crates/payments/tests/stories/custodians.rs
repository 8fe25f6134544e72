//! A batch that has long to wait is kept by a stall, which stays when the shoppers go home.

use harrow_base::{Duration, RequestId};
use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Queue};
use harrow_payments::wallet::Outcome::{Completed, Released};

use crate::cheats::order;
use crate::exchange::*;
use crate::late_payments::{be_at_home, trade_for};
use crate::market::{STRANGER, announce, are_completed, cry_spare, market, pay_in_turn};
use crate::queues::{batches_sent, batches_with};

/// The vendor has been paid 3 there, and Ann's ward has a queue of eleven minutes. So a batch gathers for four.
fn market_with_a_queue() -> Exchange {
    let mut exchange = market(1.44);
    for _ in 0..3 {
        exchange.pay(DAN, VENDOR, 1);
        trade_for(&mut exchange, 100);
    }
    assert_eq!(exchange.balance(VENDOR), 3);
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(40.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    exchange.wait_s(1);
    exchange.said.clear();
    exchange
}

/// Ben has gathered his order and Ann's, and the vendor has taken them.
fn kept() -> (Exchange, Vec<RequestId>) {
    let mut exchange = market_with_a_queue();
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    trade_for(&mut exchange, 100);
    assert_eq!(batches_sent(&exchange), []);
    (exchange, requests)
}

fn payers_by_batch(exchange: &Exchange) -> Vec<Vec<MemberId>> {
    batches_sent(exchange).iter().map(|it| it.orders.iter().map(|it| it.payer).collect()).collect()
}

#[test]
fn a_stall_sends_a_waiting_batch_whose_aggregator_and_payers_have_all_gone() {
    let (mut exchange, _) = kept();
    [ANN, BEN].map(handset).into_iter().for_each(|it| exchange.switch_off(it));
    trade_for(&mut exchange, 300);
    assert_eq!(exchange.balance(VENDOR), 203);
}

#[test]
fn a_later_batch_of_the_ward_is_merged_with_the_one_that_waits() {
    let (mut exchange, mut requests) = kept();
    requests.extend(pay_in_turn(&mut exchange, &[CAT, DAN], 5));
    trade_for(&mut exchange, 300);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(payers_by_batch(&exchange), [[ANN, BEN, CAT, DAN]]);
}

#[test]
fn a_payers_next_payment_is_signed_at_once_and_joins_the_one_that_waits() {
    let (mut exchange, _) = kept();
    exchange.pay(ANN, VENDOR, 50);
    exchange.wait_s(20);
    exchange.switch_off(handset(ANN));
    trade_for(&mut exchange, 300);
    assert_eq!(exchange.balance(VENDOR), 253);
    assert_eq!(payers_by_batch(&exchange), [[ANN, ANN, BEN]]);
}

#[test]
fn payers_do_not_order_again_while_a_custodian_that_they_never_chose_has_their_orders() {
    let mut exchange = market_with_a_queue();
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.lose(|_, to, it| to == handset(ANN) && matches!(it, Message::Custody { .. }));
    trade_for(&mut exchange, 100);
    exchange.heal();
    trade_for(&mut exchange, 300);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(batches_with(&exchange, ANN, 0), 1);
}

#[test]
fn payers_order_again_when_their_custodian_is_switched_off() {
    let (mut exchange, requests) = kept();
    exchange.switch_off(handset(VENDOR));
    trade_for(&mut exchange, 1200);
    exchange.switch_on(handset(VENDOR));
    trade_for(&mut exchange, 900);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(exchange.balance(VENDOR), 203);
}

#[test]
fn an_aggregator_sends_the_orders_that_never_reached_a_custodian() {
    let mut exchange = market_with_a_queue();
    exchange.lose(|_, _, it| matches!(it, Message::Handover { .. }));
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    trade_for(&mut exchange, 400);
    assert!(exchange.said.iter().any(|(.., it)| matches!(it, Message::Handover { .. })));
    assert!(are_completed(&exchange, &requests));
    assert_eq!(payers_by_batch(&exchange), [[ANN, BEN]]);
}

#[test]
fn a_payment_that_is_released_while_it_is_kept_is_not_paid_when_its_batch_leaves() {
    let (mut exchange, requests) = kept();
    exchange.release(ANN, requests[1]);
    trade_for(&mut exchange, 1800);
    assert_eq!(
        Vec::from_iter(requests.iter().map(|&it| exchange.outcome(it))),
        [Some(Completed), Some(Released)]
    );
    assert_eq!(exchange.balance(VENDOR), 103);
    assert_eq!(exchange.audit().findings, Vec::<String>::new());
}

#[test]
fn a_forged_longer_chain_does_not_push_a_kept_order_out() {
    let (mut exchange, requests) = kept();
    let offered = exchange.said.iter().find_map(|(_, _, it)| match it {
        Message::Offer { order, .. } if order.order.payer == ANN => Some(order.order),
        _ => None,
    });
    let order = offered.unwrap().sign_with(&[order(ANN, 1, VENDOR, 900)], &secret(CAT), &exchange.charter);
    exchange.say(STRANGER, Address::Nearby, Message::Lengthen { order });
    trade_for(&mut exchange, 300);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(payers_by_batch(&exchange), [[ANN, BEN]]);
}

#[test]
fn a_custodian_weeds_out_a_false_order_that_it_was_handed() {
    let mut exchange = market_with_a_queue();
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    let order = order(CAT, 0, VENDOR, 900).sign(&secret(DAN), &exchange.charter);
    let room = Address::Room(exchange.charter.member(ANN).ward);
    exchange.say(STRANGER, room, Message::Offer { order, is_reluctant: false, is_addendum: false });
    trade_for(&mut exchange, 100);
    [ANN, BEN].map(handset).into_iter().for_each(|it| exchange.switch_off(it));
    trade_for(&mut exchange, 600);
    assert_eq!((exchange.balance(VENDOR), requests.len()), (203, 2));
    assert_eq!(payers_by_batch(&exchange), [vec![ANN, BEN, CAT], vec![ANN, BEN]]);
}

#[test]
fn no_custodian_is_sought_for_a_batch_that_leaves_on_time() {
    let mut exchange = market(0.0);
    for _ in 0..5 {
        let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
        trade_for(&mut exchange, 60);
        assert!(are_completed(&exchange, &requests));
    }
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::WantCustodian { .. })));
}

#[test]
fn a_custodian_that_goes_home_has_the_certificate_called_out_in_the_market() {
    let mut exchange = market_with_a_queue();
    for payer in [BEN, ANN] {
        exchange.pay(payer, CAT, 100);
        exchange.wait_s(5);
    }
    trade_for(&mut exchange, 100);
    [ANN, BEN].map(handset).into_iter().for_each(|it| exchange.switch_off(it));
    be_at_home(&mut exchange, &[VENDOR]);
    trade_for(&mut exchange, 400);
    assert_eq!(exchange.balance(CAT), 200);
}

#[test]
fn a_custodian_that_was_away_for_a_seal_has_the_certificate_that_it_missed_called_out_again() {
    let (mut exchange, _) = kept();
    exchange.lose(|from, _, it| from == handset(VENDOR) && matches!(it, Message::Submit { .. }));
    exchange.wait_until_said(|it| matches!(it, Message::Submit { .. }));
    exchange.listens_from.insert(handset(VENDOR), exchange.now + Duration::from_secs(3600));
    exchange.switch_off(handset(ANN));
    // Its customer asks nothing, as if gone.
    exchange.lose(|from, to, it| {
        from == handset(VENDOR) && matches!(it, Message::Submit { .. }) || to == handset(VENDOR)
    });
    exchange.pay(CAT, VENDOR, 7);
    exchange.wait_until_said(|it| matches!(it, Message::Cry { .. }));
    exchange.wait_s(40);
    assert_eq!(exchange.balance(VENDOR), 3);

    exchange.listens_from.insert(handset(VENDOR), exchange.now);
    exchange.lose(|_, _, it| !matches!(it, Message::Returned { .. } | Message::Cry { .. }));
    exchange.wait_s(15);
    assert!(exchange.said.iter().any(|(.., it)| matches!(it, Message::Returned { .. })));
    assert_eq!(exchange.takings(VENDOR).last().map(|it| it.payer), Some(CAT));
}

/// How long Ann's batch takes to leave, behind a stranger's for her ward that never comes back.
fn departure_behind_a_lost_batch(spare_s: u64) -> u64 {
    let mut exchange = market(0.0);
    let began = exchange.now;
    exchange.pay(ANN, VENDOR, 100);
    cry_spare(&mut exchange, spare_s);
    announce(&mut exchange, ANN, 8);
    exchange.wait_until_said(|it| matches!(it, Message::Submit { .. }));
    exchange.now.since(began).as_secs()
}

/// The gap among dry relays is 90 s here, and so is the timeout.
#[test]
fn among_dry_relays_a_batch_lets_the_one_that_is_away_be_sent_again_first() {
    let [idle, dry] = [14, 0].map(departure_behind_a_lost_batch);
    assert!(idle < 30 && (120..180).contains(&dry), "{idle}, {dry}");
}

//! A market's batch stays in the square, whoever goes home, and is open to its payers until it leaves.

use harrow_base::{Duration, RequestId};
use harrow_charter::signature::Signature;
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Order, Stamp};
use harrow_payments::message::{Message, Queue, RollCall};
use harrow_payments::wallet::Outcome::{Completed, Released};

use crate::cheats::order;
use crate::exchange::*;
use crate::late_payments::{be_at_home, large_market, relayed, trade_for};
use crate::market::{STRANGER, announce, are_completed, cry_spare, pay_in_turn};
use crate::queues::{batches_sent, batches_with};

/// The handsets that have sent a batch to its ward, once for each sending.
fn senders(exchange: &Exchange) -> Vec<Address> {
    let sendings = exchange.said.iter().filter(|(.., it)| matches!(it, Message::Submit { .. }));
    sendings.map(|(from, ..)| *from).collect()
}

fn go_home(exchange: &mut Exchange, members: &[MemberId]) {
    be_at_home(exchange, members);
    for &member in members {
        exchange.with_wallet(member, |wallet, turn| wallet.handle_departure(turn));
    }
}

/// Others' batches take the ward's turns for so long.
fn queue_for(exchange: &mut Exchange, seconds: u64) {
    for _ in 0..seconds / 2 {
        announce(exchange, ANN, (8 + exchange.now.as_secs() % 8) as u8);
        exchange.wait_s(2);
    }
}

/// Ann has gathered these payers' orders after her own, and her batch waits behind a queue.
fn queued(payers: &[MemberId]) -> (Exchange, Vec<RequestId>) {
    let mut exchange = large_market();
    exchange.strain_at_home = 3.0;
    let mut requests = pay_in_turn(&mut exchange, &[ANN], 5);
    requests.extend(pay_in_turn(&mut exchange, payers, 2));
    exchange.market = Some(1.44);
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(20.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    queue_for(&mut exchange, 60);
    assert_eq!(senders(&exchange), []);
    (exchange, requests)
}

#[test]
fn the_standby_sends_the_batch_of_an_aggregator_who_goes_home_while_gathering() {
    let mut exchange = large_market();
    exchange.strain_at_home = 3.0;
    pay_in_turn(&mut exchange, &[ANN], 5);
    let requests = pay_in_turn(&mut exchange, &[BEN, CAT, DAN], 2);
    go_home(&mut exchange, &[ANN, DAN]);
    trade_for(&mut exchange, 80);
    assert_eq!(exchange.balance(VENDOR), 400);
    assert!(are_completed(&exchange, &requests[..2]));
    trade_for(&mut exchange, 1200);
    assert_eq!(relayed(&exchange, CAT, 0), Vec::<&Message>::new());
    assert_eq!(senders(&exchange), [handset(BEN)]);
}

#[test]
fn a_queued_batch_is_sent_once_from_the_square_though_its_aggregator_and_first_standby_go_home() {
    let (mut exchange, requests) = queued(&[BEN, CAT, DAN]);
    go_home(&mut exchange, &[ANN, BEN]);
    queue_for(&mut exchange, 300);
    trade_for(&mut exchange, 60);
    assert_eq!((exchange.balance(VENDOR), senders(&exchange)), (400, vec![handset(CAT)]));
    be_at_home(&mut exchange, &[ANN, BEN, CAT]);
    trade_for(&mut exchange, 400);
    assert!(are_completed(&exchange, &requests), "a neighbour brings the outcome home");
}

#[test]
fn the_payers_of_a_batch_that_is_taken_over_do_not_order_again() {
    let (mut exchange, _) = queued(&[BEN, CAT, DAN]);
    exchange.switch_off(handset(ANN));
    exchange.said.clear();
    queue_for(&mut exchange, 900);
    trade_for(&mut exchange, 300);
    assert_eq!((exchange.balance(VENDOR), senders(&exchange)), (400, vec![handset(BEN)]));
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Offer { .. })));
}

#[test]
fn a_payer_whose_offer_the_standby_missed_orders_again() {
    let mut exchange = large_market();
    exchange.lose(|from, to, it| {
        (from, to) == (handset(DAN), handset(BEN)) && matches!(it, Message::Offer { .. })
    });
    pay_in_turn(&mut exchange, &[ANN], 5);
    let requests = pay_in_turn(&mut exchange, &[BEN, CAT, DAN], 2);
    exchange.switch_off(handset(ANN));
    trade_for(&mut exchange, 240);
    assert!(exchange.balance(VENDOR) == 400 && are_completed(&exchange, &requests));
    assert_eq!(senders(&exchange), [BEN, DAN].map(handset));
}

#[test]
fn a_standby_that_misses_the_certificate_asks_for_it_and_sends_nothing() {
    let mut exchange = large_market();
    exchange.lose(|_, to, it| to == handset(BEN) && matches!(it, Message::Cry { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 5);
    exchange.wait_until_said(|it| matches!(it, Message::Missed { .. }));
    exchange.heal();
    trade_for(&mut exchange, 600);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(senders(&exchange), [handset(ANN)]);
}

#[test]
fn a_payment_behind_a_queued_one_joins_its_batch_and_is_paid_though_its_payer_goes_home() {
    for payer in [ANN, BEN, DAN] {
        let (mut exchange, _) = queued(&[BEN, CAT, DAN]);
        exchange.pay(payer, VENDOR, 50);
        queue_for(&mut exchange, 10);
        go_home(&mut exchange, &Vec::from_iter([ANN, BEN, DAN].into_iter().filter(|&it| it <= payer)));
        queue_for(&mut exchange, 300);
        trade_for(&mut exchange, 60);
        assert_eq!((exchange.balance(VENDOR), batches_sent(&exchange).len()), (450, 1), "{payer:?}");
    }
}

#[test]
fn a_longer_chain_is_offered_twice_in_case_the_aggregator_misses_it() {
    let (mut exchange, _) = queued(&[BEN]);
    exchange.lose(|_, _, it| matches!(it, Message::Offer { .. }));
    exchange.said.clear();
    exchange.pay(BEN, VENDOR, 50);
    queue_for(&mut exchange, 4);
    exchange.heal();
    queue_for(&mut exchange, 200);
    trade_for(&mut exchange, 60);
    assert_eq!(exchange.said.iter().filter(|(.., it)| matches!(it, Message::Offer { .. })).count(), 2);
    assert_eq!([0, 1].map(|seq| batches_with(&exchange, BEN, seq)), [1, 1]);
    assert_eq!((exchange.balance(VENDOR), batches_sent(&exchange).len()), (250, 1));
}

/// Ann's batch has left a queue, and its seal is slow. Dan pays again, and these go home. Returns who then offered his orders.
fn offers_behind_a_batch_in_flight(leavers: &[MemberId]) -> Vec<Address> {
    let (mut exchange, _) = queued(&[BEN, CAT, DAN]);
    exchange.lose(|_, to, it| to == handset(ANN) && matches!(it, Message::Seal { .. }));
    exchange.wait_until_said(|it| matches!(it, Message::Submit { .. }));
    exchange.pay(DAN, VENDOR, 50);
    trade_for(&mut exchange, 20);
    go_home(&mut exchange, leavers);
    exchange.heal();
    let since = exchange.said.len();
    trade_for(&mut exchange, 900);
    assert_eq!((exchange.balance(VENDOR), exchange.audit().balances[&VENDOR]), (450, 450));
    let offers = exchange.said[since..].iter().filter(|(.., it)| matches!(it, Message::Offer { .. }));
    let mut offerers = Vec::from_iter(offers.map(|(from, ..)| *from));
    offerers.dedup();
    offerers
}

#[test]
fn a_payment_that_was_too_late_for_the_batch_is_offered_by_a_standby_only_if_its_payer_has_gone() {
    assert_eq!(offers_behind_a_batch_in_flight(&[]), [handset(DAN)]);
    assert_eq!(offers_behind_a_batch_in_flight(&[DAN]), [handset(BEN)]);
}

#[test]
fn a_standby_that_has_taken_over_in_error_gives_way_when_it_hears_the_aggregator() {
    let (mut exchange, requests) = queued(&[BEN]);
    exchange.lose(|from, to, _| (from, to) == (handset(ANN), handset(BEN)));
    queue_for(&mut exchange, 300);
    let is_takeover =
        |(from, _, it): &(_, _, _)| *from == handset(BEN) && matches!(it, Message::Holding { .. });
    assert!(exchange.said.iter().any(is_takeover));
    exchange.heal();
    queue_for(&mut exchange, 100);
    exchange
        .lose(|_, to, it| to == handset(BEN) && matches!(it, Message::Departed { .. } | Message::Cry { .. }));
    trade_for(&mut exchange, 40);
    exchange.heal();
    trade_for(&mut exchange, 600);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(senders(&exchange), [handset(ANN)]);
}

#[test]
fn among_dry_relays_a_batch_goes_on_gathering_for_as_long_as_it_would_wait_in_the_queue() {
    let mut exchange = large_market();
    exchange.market = Some(1.44);
    cry_spare(&mut exchange, 0);
    exchange.switch_off(handset(BEN));
    let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(10.0));
    exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
    let mut requests = pay_in_turn(&mut exchange, &[ANN, DAN], 6);
    for payer in [DAN, CAT] {
        trade_for(&mut exchange, 160);
        requests.push(exchange.pay(payer, VENDOR, 100));
    }
    trade_for(&mut exchange, 1200);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(batches_sent(&exchange).len(), 1);
}

/// Ann's batch is lost until a later one has come back, and from then on only under its first stamp.
#[test]
fn a_batch_that_draws_nothing_while_others_come_back_is_stamped_again() {
    let mut exchange = large_market();
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 6);
    let dead = Stamp::at(exchange.now + Duration::from_secs(40));
    exchange
        .lose(move |_, _, it| matches!(it, Message::Submit { submission } if submission.batch.stamp <= dead));
    trade_for(&mut exchange, 60);
    exchange.pay(CAT, VENDOR, 100);
    trade_for(&mut exchange, 600);
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_forged_chain_displaces_no_order_from_a_queued_batch_or_its_replica() {
    let (mut exchange, _) = queued(&[BEN, CAT, DAN]);
    let order = order(DAN, 1, CAT, 900).sign(&secret(CAT), &exchange.charter);
    exchange.say(STRANGER, Address::Nearby, Message::Offer { order, is_reluctant: true, is_addendum: true });
    queue_for(&mut exchange, 10);
    go_home(&mut exchange, &[ANN, DAN]);
    trade_for(&mut exchange, 300);
    assert_eq!((exchange.balance(VENDOR), batches_sent(&exchange).len()), (400, 1));
}

#[test]
fn a_payment_that_is_released_from_home_is_not_made_by_the_standby() {
    let (mut exchange, requests) = queued(&[BEN, CAT]);
    go_home(&mut exchange, &[ANN]);
    exchange.release(ANN, requests[0]);
    queue_for(&mut exchange, 200);
    assert_eq!(exchange.outcome(requests[0]), Some(Released));
    trade_for(&mut exchange, 600);
    assert_eq!((exchange.balance(VENDOR), exchange.outcome(requests[1])), (200, Some(Completed)));
    assert_eq!(exchange.audit().findings, Vec::<String>::new());
}

#[test]
fn payers_finish_their_own_orders_if_all_who_held_the_batch_go_home() {
    let (mut exchange, requests) = queued(&[BEN, CAT]);
    (exchange.strain_at_home, exchange.market) = (0.0, Some(0.0));
    go_home(&mut exchange, &[ANN, BEN, CAT]);
    trade_for(&mut exchange, 5 * 3600);
    assert!(are_completed(&exchange, &requests));
}

/// A stranger names Ann its standby, and says every 200 s that it will gather for longer. Returns how often she was then in the room.
fn times_kept_in_room(mut exchange: Exchange) -> usize {
    let ward = exchange.charter.member(ANN).ward;
    let (taken, queue) = (vec![ANN], Queue::of(0.0));
    let standbys = taken.clone();
    let call = RollCall {
        ward,
        clerk: 1,
        orders: 9,
        leaves_in_s: 255,
        is_last: false,
        taken,
        successor: None,
        standbys,
        queue,
    };
    announce(&mut exchange, ANN, 8);
    exchange.wait_s(1);
    exchange.pay(ANN, VENDOR, 100);
    exchange.wait_s(1);
    exchange.say(STRANGER, Address::Room(ward), Message::Roll { call: call.clone() });
    for payer in [BEN, CAT] {
        let order = order(payer, 9, VENDOR, 1).sign(&secret(DAN), &exchange.charter);
        exchange.say(STRANGER, Address::Room(ward), Message::Copy { order });
    }
    let is_kept = |_: &u32| {
        trade_for(&mut exchange, 200);
        let call = RollCall { taken: Vec::new(), standbys: Vec::new(), ..call.clone() };
        exchange.say(STRANGER, Address::Room(ward), Message::Roll { call });
        exchange.wallet(ANN).room().is_some()
    };
    (0..40).filter(is_kept).count()
}

#[test]
fn a_false_aggregator_keeps_a_standby_in_the_room_for_under_half_an_hour_and_only_at_a_market() {
    assert!(matches!(times_kept_in_room(large_market()), 1..9));
    assert_eq!(times_kept_in_room(Exchange::with_neighbours(20)), 0);
}

/// Ben's replica has it in the place of Dan's order, and so he offers it once that is certified.
#[test]
fn a_chain_whose_signature_is_no_point_costs_the_standbys_own_batch_nothing() {
    let mut exchange = large_market();
    pay_in_turn(&mut exchange, &[ANN, BEN], 6);
    let first = Order { all_receipted: true, ..order(DAN, 0, VENDOR, 100) };
    let mut forged = first.sign_with(&[order(DAN, 1, VENDOR, 1)], &secret(CAT), &exchange.charter);
    forged.signature = Signature([1; 48]);
    assert!(!forged.signature.is_point());
    let room = Address::Room(exchange.charter.member(ANN).ward);
    exchange.say(STRANGER, room, Message::Offer { order: forged, is_reluctant: true, is_addendum: false });
    exchange.pay(DAN, VENDOR, 100);
    exchange.wait_until_said(|it| matches!(it, Message::Cry { .. }));
    exchange.wait_until_said(|it| matches!(it, Message::Roll { .. }));
    let request = exchange.pay(CAT, VENDOR, 100);
    exchange.wait_until_said(|it| matches!(it, Message::Roll { call } if call.is_last));
    trade_for(&mut exchange, 20);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

//! Shoppers who leave a large market before their payments have ended.

use harrow_base::{Duration, RequestId};
use harrow_charter::{Address, MemberId, Urgency};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::Waiting;

use crate::exchange::*;
use crate::market::{announce, are_completed, pay_in_turn};

const HOUR: u64 = 3600;

/// The relays at home are busy, and have not touched their reserves.
pub fn large_market() -> Exchange {
    let mut exchange = Exchange::with_market(150);
    (exchange.market, exchange.scarcity_at_home) = (Some(0.0), 0.9);
    trade_for(&mut exchange, 20);
    exchange
}

pub fn trade_for(exchange: &mut Exchange, seconds: u64) {
    for _ in 0..seconds / 20 {
        announce(exchange, VENDOR, 8);
        exchange.wait_s(20);
    }
}

/// From now on just these are at home. They hear each other, and the square only by way of the relays.
pub fn be_at_home(exchange: &mut Exchange, members: &[MemberId]) {
    exchange.at_home = members.iter().copied().map(handset).collect();
    exchange.is_home_out_of_earshot = true;
}

/// What has gone by relays to or from this member's handset, since so many messages had been said.
pub fn relayed(exchange: &Exchange, member: MemberId, since: usize) -> Vec<&Message> {
    let is_relayed = |to| !matches!(to, Address::Nearby | Address::InEarshot(_) | Address::Room(_));
    let is_meant = |(from, to, _): &&(Address, Address, Message)| {
        is_relayed(*to) && [from, to].iter().any(|it| it.handset() == handset(member).handset())
    };
    exchange.said[since..].iter().filter(is_meant).map(|(.., message)| message).collect()
}

/// Ben gathers the batch, and Ann goes home as soon as he has her order. The relays there are strained.
fn ann_leaves_her_order() -> (Exchange, RequestId) {
    let mut exchange = large_market();
    exchange.strain_at_home = 1.0;
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    be_at_home(&mut exchange, &[ANN]);
    trade_for(&mut exchange, HOUR);
    assert_eq!((exchange.balance(VENDOR), exchange.outcome(requests[1])), (200, None));
    (exchange, requests[1])
}

#[test]
fn a_neighbour_brings_home_the_certificate_and_the_receipt_and_no_relay_is_troubled() {
    let (mut exchange, request) = ann_leaves_her_order();
    be_at_home(&mut exchange, &[ANN, BEN]);
    trade_for(&mut exchange, 400);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(relayed(&exchange, ANN, 0), Vec::<&Message>::new());
}

#[test]
fn if_no_neighbour_comes_the_payer_asks_by_relays_and_sends_no_certificate() {
    let (mut exchange, request) = ann_leaves_her_order();
    trade_for(&mut exchange, 3 * HOUR);
    assert_eq!(exchange.outcome(request), Some(Completed));
    let relayed = relayed(&exchange, ANN, 0);
    use Message::{Missed, Receipt, Show, WantReceipt};
    assert!(
        matches!(relayed[..], [Missed { .. }, Show { .. }, WantReceipt { .. }, Receipt { .. }]),
        "{relayed:?}"
    );
}

#[test]
fn among_idle_relays_the_payer_does_not_wait_for_neighbours() {
    let (mut exchange, request) = ann_leaves_her_order();
    (exchange.scarcity_at_home, exchange.strain_at_home) = (0.0, 0.0);
    trade_for(&mut exchange, 800);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The relays at home are as busy with texts as they are on any market day.
#[test]
fn an_order_whose_aggregator_has_vanished_is_paid_within_the_hour_though_its_payer_has_gone_home() {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    exchange.switch_off(handset(BEN));
    be_at_home(&mut exchange, &[ANN]);
    trade_for(&mut exchange, HOUR * 3 / 4);
    assert_eq!(exchange.outcome(requests[1]), Some(Completed));
}

#[test]
fn nor_does_one_who_was_alone_in_the_batch() {
    let mut exchange = large_market();
    exchange.lose(|_, to, _| to == handset(VENDOR));
    let request = exchange.pay(ANN, VENDOR, 5);
    while exchange.balance(ANN) == 0 {
        trade_for(&mut exchange, 20);
    }
    be_at_home(&mut exchange, &[ANN]);
    exchange.heal();
    trade_for(&mut exchange, 600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn nor_does_a_later_payment() {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    let earlier = pay_in_turn(&mut exchange, &[BEN, ANN], 5)[1];
    be_at_home(&mut exchange, &[ANN]);
    trade_for(&mut exchange, 800);
    assert_eq!(exchange.outcome(earlier), None);
    let request = exchange.pay(ANN, CAT, 5);
    trade_for(&mut exchange, 60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_neighbour_answers_only_so_often_whoever_asks() {
    let (mut exchange, _) = ann_leaves_her_order();
    exchange.switch_off(handset(ANN));
    be_at_home(&mut exchange, &[BEN, DAN]);
    let since = exchange.said.len();
    for _ in 0..50 {
        exchange.say(handset(DAN), Address::Nearby, Message::Missed { payer: ANN, seq: 0 });
        exchange.wait_s(10);
    }
    let is_call = |(from, _, it): &&(_, _, _)| *from == handset(BEN) && matches!(it, Message::Cry { .. });
    assert_eq!(exchange.said[since..].iter().filter(is_call).count(), 4);
}

/// Ann begins a batch. Those who join it have too little airtime to be her standbys.
fn gather_without_standby(exchange: &mut Exchange) -> Vec<RequestId> {
    let requests = pay_in_turn(exchange, &[ANN], 6);
    exchange.reserve = Duration::from_secs(8);
    requests
}

#[test]
fn an_aggregator_with_no_standby_who_goes_home_finishes_the_batch_and_one_payee_calls_it_out() {
    let mut exchange = large_market();
    let mut requests = gather_without_standby(&mut exchange);
    requests.push(exchange.pay(BEN, CAT, 100));
    exchange.wait_s(5);
    be_at_home(&mut exchange, &[ANN]);
    trade_for(&mut exchange, 100);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(relayed(&exchange, BEN, 0), Vec::<&Message>::new());
}

#[test]
fn an_aggregator_with_no_standby_who_finds_that_it_has_left_sends_the_batch_at_once() {
    let mut exchange = large_market();
    gather_without_standby(&mut exchange);
    pay_in_turn(&mut exchange, &[BEN], 3);
    be_at_home(&mut exchange, &[ANN]);
    assert_eq!(relayed(&exchange, ANN, 0), Vec::<&Message>::new());
    exchange.with_wallet(ANN, |wallet, turn| wallet.handle_departure(turn));
    exchange.wait_s(5);
    assert_eq!(exchange.balance(VENDOR), 200);
}

/// Such relays hold back a payment that its payer takes home.
#[test]
fn an_aggregator_who_goes_home_to_strained_relays_keeps_its_own_order_in_the_batch() {
    let mut exchange = large_market();
    exchange.strain_at_home = 3.0;
    let mut requests = gather_without_standby(&mut exchange);
    requests.push(exchange.pay(BEN, CAT, 100));
    exchange.wait_s(3);
    be_at_home(&mut exchange, &[ANN]);
    exchange.with_wallet(ANN, |wallet, turn| wallet.handle_departure(turn));
    trade_for(&mut exchange, 40);
    assert_eq!((exchange.balance(VENDOR), exchange.outcome(requests[1])), (100, Some(Completed)));
}

/// Its relays' queues are of texts.
#[test]
fn a_batch_that_is_taken_home_is_sent_again_as_soon_as_at_the_market() {
    let mut exchange = large_market();
    let others = [1, 2].map(|it| MemberId(VENDOR.0 + it));
    others.iter().for_each(|&it| exchange.switch_on(handset(it)));
    trade_for(&mut exchange, 600);
    gather_without_standby(&mut exchange);
    pay_in_turn(&mut exchange, &[BEN, CAT, DAN, others[0], others[1]], 1);
    be_at_home(&mut exchange, &[ANN]);
    exchange.lose(|_, to, it| to.handset() == handset(ANN).handset() && matches!(it, Message::Seal { .. }));
    exchange.with_wallet(ANN, |wallet, turn| wallet.handle_departure(turn));
    exchange.wait_s(5);
    exchange.heal();
    assert_eq!(exchange.balance(VENDOR), 0);
    trade_for(&mut exchange, 20);
    assert_eq!(exchange.balance(VENDOR), 600);
}

#[test]
fn a_stall_that_has_missed_a_certificate_says_so_again_without_being_asked_again() {
    let mut exchange = large_market();
    exchange.lose(|_, to, it| to == handset(VENDOR) && matches!(it, Message::Cry { .. }));
    exchange.pay(ANN, VENDOR, 100);
    exchange.wait_until_said(|it| matches!(it, Message::Unseen { .. }));
    exchange.wait_s(3);
    assert_eq!(exchange.balance(VENDOR), 0);
    exchange.lose(|_, _, it| matches!(it, Message::WantReceipt { .. } | Message::Link { .. }));
    trade_for(&mut exchange, 20);
    assert_eq!(exchange.balance(VENDOR), 100);
}

/// Nobody takes their orders. They go home, where the ward is out of reach until the payments are late.
fn left_over(payers: &[MemberId], strain: f32, is_jammed: bool) -> (Exchange, Vec<RequestId>) {
    left_over_from(large_market(), payers, strain, is_jammed)
}

fn left_over_from(
    mut exchange: Exchange,
    payers: &[MemberId],
    strain: f32,
    is_jammed: bool,
) -> (Exchange, Vec<RequestId>) {
    exchange
        .lose(|_, _, it| matches!(it, Message::Submit { .. } | Message::Offer { .. } | Message::Roll { .. }));
    let requests = pay_in_turn(&mut exchange, payers, 1);
    be_at_home(&mut exchange, payers);
    (exchange.strain_at_home, exchange.is_jammed) = (strain, is_jammed);
    exchange.wait_s(900);
    while exchange.payments(payers[0])[0].waiting != Some(Waiting::Market) {
        exchange.wait_s(60);
    }
    exchange.heal();
    exchange.said.clear();
    (exchange, requests)
}

#[test]
fn under_congestion_neighbours_late_payments_share_one_batch_and_one_way_to_the_market() {
    let (mut exchange, requests) = left_over(&[ANN, BEN, CAT, DAN], 0.5, false);
    trade_for(&mut exchange, 1300);
    assert_eq!(exchange.balance(VENDOR), 400);
    let count = |is_meant: fn(&Message) -> bool| exchange.said.iter().filter(|(.., it)| is_meant(it)).count();
    assert_eq!(count(|it| matches!(it, Message::Submit { .. })), 1);
    assert_eq!(count(|it| matches!(it, Message::Show { .. })), 1);
    trade_for(&mut exchange, 3 * HOUR);
    assert!(are_completed(&exchange, &requests));
}

/// The relays say that the market is on for a while after the stalls have gone.
#[test]
fn after_the_close_each_payer_of_a_shared_batch_shows_its_own_payee() {
    for is_still_announced in [false, true] {
        let mut exchange = large_market();
        exchange.is_market_day = true;
        let (mut exchange, _) = left_over_from(exchange, &[ANN, BEN, CAT], 0.5, true);
        (exchange.market, exchange.is_market_day) = (None, is_still_announced);
        exchange.lose(|_, to, _| to.handset() == handset(VENDOR).handset());
        exchange.wait_s(3000);
        exchange.is_market_day = false;
        exchange.wait_s(1200);
        for payer in [ANN, BEN, CAT] {
            let shows = |(from, to, it): &(Address, Address, Message)| {
                (*from, to.handset()) == (handset(payer), handset(VENDOR).handset())
                    && matches!(it, Message::Show { .. })
            };
            assert!(exchange.said.iter().any(shows), "{payer:?} only asks");
        }
    }
}

#[test]
fn the_worse_the_congestion_the_fewer_the_slots_but_there_are_always_some() {
    let slots = [(0.5, false), (0.0, true), (3.0, true)].map(|(strain, is_jammed)| {
        let (mut exchange, _) = left_over(&[ANN], strain, is_jammed);
        exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
        let (mut slots, mut was_sending) = (0, false);
        for _ in 0..64 {
            exchange.wait_s(600);
            let is_sending = exchange.said.drain(..).any(|(.., it)| matches!(it, Message::Submit { .. }));
            slots += u32::from(is_sending && !was_sending);
            was_sending = is_sending;
        }
        slots
    });
    assert_eq!(slots, [32, 16, 2]);
}

#[test]
fn a_late_payment_goes_within_ten_minutes_of_the_congestions_end() {
    let (mut exchange, requests) = left_over(&[ANN], 3.0, true);
    (exchange.strain_at_home, exchange.is_jammed) = (0.0, false);
    trade_for(&mut exchange, 700);
    assert!(are_completed(&exchange, &requests));
}

/// Ann takes a payment home from a strained market on so many channels. It goes on, and the relays at home are at ease.
fn left_over_on(channels: u8) -> Exchange {
    let mut exchange = large_market();
    (exchange.charter.band.channels, exchange.market, exchange.is_market_day) = (channels, Some(1.21), true);
    trade_for(&mut exchange, 20);
    let (mut exchange, _) = left_over_from(exchange, &[ANN], 3.0, true);
    (exchange.strain_at_home, exchange.is_jammed) = (0.0, false);
    trade_for(&mut exchange, 4 * HOUR);
    exchange
}

#[test]
fn on_a_narrow_band_a_late_payment_lets_the_market_finish() {
    assert_eq!(left_over_on(8).balance(VENDOR), 100);
    let mut exchange = left_over_on(1);
    assert_eq!(exchange.balance(VENDOR), 0);
    exchange.is_market_day = false;
    trade_for(&mut exchange, 900);
    assert_eq!(exchange.balance(VENDOR), 100);
}

#[test]
fn but_false_word_of_a_market_holds_it_for_only_five_hours() {
    let mut exchange = left_over_on(1);
    trade_for(&mut exchange, HOUR);
    assert_eq!(exchange.balance(VENDOR), 100);
}

#[test]
fn a_late_payment_can_be_released_at_once() {
    let (mut exchange, requests) = left_over(&[ANN], 3.0, true);
    exchange.release(ANN, requests[0]);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(requests[0]), Some(Released));
}

#[test]
fn a_receipt_that_is_asked_for_much_later_travels_as_a_text_unless_from_a_market() {
    let urgency = |age_s, market| {
        let mut exchange = Exchange::new();
        exchange.pay(ANN, VENDOR, 100);
        exchange.wait_s(age_s);
        exchange.market = market;
        let question = Message::WantReceipt { payer: ANN, seq: 0, payee: VENDOR };
        exchange.say(handset(ANN), handset(VENDOR), question);
        exchange.wait_until_said(|message| matches!(message, Message::Receipt { .. }));
        exchange.last_urgency[&handset(VENDOR)]
    };
    assert_eq!(urgency(300, None), Urgency::Payment);
    assert_eq!(urgency(HOUR, None), Urgency::Text);
    assert_eq!(urgency(HOUR, Some(0.0)), Urgency::Payment);
}

#[test]
fn a_claim_ahead_of_need_is_tried_once_an_hour_until_a_payment_needs_it() {
    let mut exchange = Exchange::with_market(150);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(600);
    exchange.switch_on(handset(ANN));
    exchange.lose(|_, _, it| is_claim(it));
    while !exchange.said.iter().any(|(.., it)| is_claim(it)) {
        exchange.wait_s(60);
    }
    exchange.wait_s(HOUR + 1200);
    let tries = exchange.said.iter().filter(|(.., it)| is_claim(it)).count();
    assert!((3..=4).contains(&tries), "{tries}");
    exchange.heal();
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payee_who_is_not_at_a_quiet_market_is_soon_paid_by_relays() {
    let mut exchange = large_market();
    be_at_home(&mut exchange, &[BEN]);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(240);
    assert_eq!(exchange.balance(BEN), 100);
}

//! Aggregators, announcements and receipts at a market.

use harrow_base::RequestId;
use harrow_charter::{Address, Channel, Congestion, MemberId};
use harrow_ledger::message::Message;
use harrow_ledger::wallet::Outcome::Completed;

use crate::exchange::*;

/// Someone in the crowd who takes no other part.
pub const STRANGER: Address = GUEST;
pub const TRADE: Address = Address::Broadcast(Channel::Trade);

/// The vendor has made a first sale, and so listens on the trade channel.
pub fn market() -> Exchange {
    let mut exchange = Exchange::with_neighbours(20);
    exchange.is_market = true;
    let request = exchange.pay(DAN, VENDOR, 1);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.said.clear();
    exchange
}

fn is_on_rendezvous(message: &Message) -> bool {
    matches!(message, Message::Offer { .. } | Message::Taken { .. })
}

/// Who has sent each batch, and how many orders it had.
pub fn batches(exchange: &Exchange) -> Vec<(Address, usize)> {
    let batch = |(from, _, message): &(Address, Address, Message)| match message {
        Message::Submit { submission, .. } => Some((*from, submission.batch.orders.len())),
        _ => None,
    };
    exchange.said.iter().filter_map(batch).collect()
}

pub fn pay_in_turn(exchange: &mut Exchange, payers: &[MemberId], pause_s: u64) -> Vec<RequestId> {
    let pay = |&payer: &MemberId| {
        let request = exchange.pay(payer, VENDOR, 100);
        exchange.wait_s(pause_s);
        request
    };
    payers.iter().map(pay).collect()
}

pub fn are_completed(exchange: &Exchange, requests: &[RequestId]) -> bool {
    requests.iter().all(|&request| exchange.outcome(request) == Some(Completed))
}

#[test]
fn a_batch_waits_longer_when_the_relays_are_busier_and_less_when_it_has_more_orders() {
    let wait = |share: f32, payers: &[MemberId]| {
        let mut exchange = Exchange::new();
        (exchange.is_market, exchange.congestion) = (true, Congestion::from_share(share));
        let began = exchange.now;
        pay_in_turn(&mut exchange, payers, 1);
        while batches(&exchange).is_empty() {
            exchange.wait_s(1);
        }
        exchange.now.since(began)
    };
    assert!(wait(0.0, &[ANN]) < wait(0.8, &[ANN]));
    assert!(wait(0.8, &[ANN, BEN, CAT]) < wait(0.8, &[ANN]));
}

#[test]
fn two_aggregators_who_find_each_other_on_one_channel_send_one_batch() {
    let mut exchange = market();
    exchange.lose(|_, _, message| is_on_rendezvous(message));
    let mut requests = pay_in_turn(&mut exchange, &[ANN, BEN], 4);
    let has_acked = |payer| {
        exchange.said.iter().any(|it| it.0 == handset(payer) && matches!(it.2, Message::Taken { .. }))
    };
    assert!(has_acked(ANN) && has_acked(BEN));

    exchange.heal();
    requests.push(exchange.pay(CAT, VENDOR, 100));
    exchange.wait_s(200);
    assert!(matches!(batches(&exchange)[..], [(_, 3)]), "{:?}", batches(&exchange));
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_stall_broadcasts_its_receipts_in_one_list() {
    let mut exchange = market();
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 3);
    exchange.wait_until_said(|message| matches!(message, Message::Certified { .. }));
    exchange.wait_s(5);
    assert!(are_completed(&exchange, &requests));
    exchange.wait_s(600);
    for (_, to, message) in &exchange.said {
        if let Message::Receipts { paid } = message {
            assert!(*to == TRADE && paid.len() == 3);
        }
        assert!(!matches!(message, Message::Receipt { .. } | Message::WantReceipt { .. }));
    }
}

#[test]
fn a_payer_who_misses_the_list_asks_the_stall_and_troubles_no_relay() {
    let mut exchange = market();
    exchange.lose(|_, to, message| to == handset(BEN) && matches!(message, Message::Receipts { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 3);
    exchange.wait_until_said(|message| matches!(message, Message::Certified { .. }));
    exchange.wait_s(5);
    assert_eq!((exchange.outcome(requests[0]), exchange.outcome(requests[1])), (Some(Completed), None));

    // At a market the answer is a list too.
    exchange.heal();
    exchange.wait_s(20);
    assert!(are_completed(&exchange, &requests));
    let mut questions = exchange.said.iter().filter(|(.., it)| matches!(it, Message::WantReceipt { .. }));
    assert!(matches!((questions.next(), questions.next()), (Some((_, TRADE, _)), None)));
}

#[test]
fn a_payer_who_misses_the_certificate_gets_it_from_the_stall() {
    let mut exchange = market();
    exchange.lose(|from, to, message| {
        (from, to) == (handset(ANN), handset(BEN)) && matches!(message, Message::Certified { .. })
    });
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 3);
    exchange.wait_s(120);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(batches(&exchange), [(handset(ANN), 2)]);
}

#[test]
fn an_aggregator_who_has_gone_home_sends_the_certificate_back_and_a_payee_announces_it() {
    let mut exchange = market();
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 3);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    exchange.wait_until_said(|message| matches!(message, Message::Submit { .. }));
    exchange.at_home.push(handset(ANN));
    exchange.heal();
    exchange.wait_until_said(|message| matches!(message, Message::Votes { .. }));
    exchange.wait_s(10);
    assert!(are_completed(&exchange, &requests[1..]));
    let has_announced =
        |(from, _, it): &(_, _, _)| *from == handset(VENDOR) && matches!(it, Message::Certified { .. });
    assert!(exchange.said.iter().any(has_announced));
}

#[test]
fn a_lost_batch_is_sent_again_by_its_aggregator_while_its_payers_say_nothing() {
    let mut exchange = market();
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 3);
    exchange.wait_until_said(|message| matches!(message, Message::Submit { .. }));
    exchange.said.clear();
    exchange.heal();
    exchange.wait_s(200);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(batches(&exchange), [(handset(ANN), 3)]);
    assert!(exchange.said.iter().all(|(from, ..)| ![BEN, CAT].map(handset).contains(from)));
}

#[test]
fn the_payers_of_an_aggregator_that_dies_are_paid_once_its_lease_is_over() {
    let mut exchange = market();
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 3);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(300);
    assert!(are_completed(&exchange, &requests[1..]));
}

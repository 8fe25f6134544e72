//! A market's batch outlives its aggregator.

use harrow_base::RequestId;
use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Queue};

use crate::exchange::*;
use crate::market::{STRANGER, are_completed, market, pay_in_turn};

/// Eight payers are in the batch that the first of them is gathering.
fn gathering() -> (Exchange, Vec<MemberId>, Vec<RequestId>) {
    let mut exchange = market(0.0);
    let payers = exchange.charter.ward(exchange.charter.member(ANN).ward).members[..8].to_vec();
    let requests = pay_in_turn(&mut exchange, &payers, 3);
    (exchange, payers, requests)
}

fn is_backup(message: &Message) -> bool {
    matches!(message, Message::Backup { .. })
}

/// Who has sent a batch, and with how many orders.
fn senders(exchange: &Exchange) -> Vec<(Address, usize)> {
    let sender = |(from, _, message): &(Address, _, Message)| match message {
        Message::Submit { submission } => Some((*from, submission.batch.orders.len())),
        _ => None,
    };
    exchange.said.iter().filter_map(sender).collect()
}

#[test]
fn the_first_standby_that_is_still_there_finishes_the_batch_of_an_aggregator_that_has_gone() {
    for gone in 0..3 {
        let (mut exchange, payers, requests) = gathering();
        exchange.lose(|_, to, it| to == handset(ANN) && matches!(it, Message::Seal { .. }));
        exchange.wait_until_said(is_backup);
        exchange.wait_s(5);
        [ANN].iter().chain(&payers[8 - gone..]).for_each(|&it| exchange.switch_off(handset(it)));
        exchange.wait_s(60);
        assert_eq!(senders(&exchange), [(handset(ANN), 8), (handset(payers[7 - gone]), 8)]);
        exchange.wait_s(20);
        assert!(are_completed(&exchange, &requests[1..8 - gone]));
        assert_eq!(exchange.balance(VENDOR), 800);
    }
}

#[test]
fn a_standby_waits_for_the_batchs_turn_in_the_queue() {
    let (mut exchange, payers, _) = gathering();
    let ward = exchange.charter.member(ANN).ward;
    exchange.say(STRANGER, handset(ANN), Message::Delayed { ward, queue: Queue::of(60.0) });
    exchange.wait_until_said(is_backup);
    exchange.wait_s(1);
    exchange.switch_off(handset(ANN));
    exchange.lose(|_, _, it| matches!(it, Message::Offer { .. }));
    exchange.wait_s(60);
    assert!(!senders(&exchange).contains(&(handset(payers[7]), 8)));
    exchange.wait_s(300);
    assert_eq!(senders(&exchange), [(handset(payers[7]), 8)]);
    assert_eq!(exchange.balance(VENDOR), 800);
}

#[test]
fn standbys_leave_a_lost_batch_to_an_aggregator_that_is_still_there() {
    let (mut exchange, _, requests) = gathering();
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    exchange.wait_s(200);
    exchange.heal();
    exchange.wait_s(200);
    assert!(senders(&exchange).iter().all(|it| *it == (handset(ANN), 8)), "{:?}", senders(&exchange));
    assert!(are_completed(&exchange, &requests));
}

//! Sale links ride on what is sent anyway: a market's offers and batches, or a certificate that has far to go.

use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_ledger::message::Message;
use harrow_ledger::papers::SaleNumber;
use harrow_ledger::wallet::PaidFor;

use crate::exchange::*;
use crate::market::{announce, are_completed, market};

fn buy(exchange: &mut Exchange, payer: MemberId) -> RequestId {
    let sale = PaidFor::Sale(SaleNumber(payer.0 as u16));
    exchange.key_in(handset(payer), purchase(payer, VENDOR, 100, sale)).unwrap()
}

/// The payers whose certified orders the till has tied to their own sales.
fn linked(exchange: &mut Exchange) -> Vec<MemberId> {
    let links = exchange.wallet(VENDOR).linked_orders(VENDOR).into_iter();
    links
        .filter(|it| it.certified_at.is_some() && it.memo.sale == Some(SaleNumber(it.order.payer.0 as u16)))
        .map(|it| it.order.payer)
        .collect()
}

/// Four of one ward buy together at a market. Returns how many links were sent on their own.
fn buy_together(mut is_lost: impl FnMut(&Message) -> bool + 'static) -> usize {
    let mut exchange = market(0.0);
    let payers = [ANN, BEN, CAT, DAN];
    exchange.lose(move |_, to, message| to == handset(VENDOR) && is_lost(message));
    announce(&mut exchange, ANN, 20);
    let buy_in_turn = |&payer: &MemberId| {
        exchange.wait_s(1);
        buy(&mut exchange, payer)
    };
    let requests: Vec<_> = payers.iter().map(buy_in_turn).collect();
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &requests));
    assert_eq!(linked(&mut exchange), payers);
    exchange.said.iter().filter(|(.., message)| matches!(message, Message::Link { .. })).count()
}

#[test]
fn a_batchs_links_reach_the_till_in_one_list_before_or_after_the_certificate() {
    assert_eq!(buy_together(|_| false), 0);
    let mut calls = 0;
    let is_first_call_or_second_list = move |message: &Message| match message {
        Message::Cry { .. } => {
            calls += 1;
            calls == 1
        }
        Message::Links { .. } => calls > 1,
        _ => false,
    };
    assert_eq!(buy_together(is_first_call_or_second_list), 0);
}

#[test]
fn payers_send_their_own_links_if_the_clerks_list_never_comes() {
    assert_eq!(buy_together(|message| matches!(message, Message::Links { .. })), 4);
}

#[test]
fn a_link_rides_on_the_certificate_to_a_payee_who_was_away() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(VENDOR));
    let request = buy(&mut exchange, ANN);
    exchange.wait_s(60);
    exchange.switch_on(handset(VENDOR));
    exchange.lose(|_, _, message| matches!(message, Message::Link { .. }));
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &[request]));
    assert_eq!(linked(&mut exchange), [ANN]);
}

#[test]
fn a_till_that_missed_a_link_still_shows_the_order_in_hand_while_the_ward_is_out_of_reach() {
    let mut exchange = Exchange::new();
    let mut links = 0;
    exchange.lose(move |_, _, message| {
        links += u32::from(matches!(message, Message::Link { .. }));
        links == 1 || !matches!(message, Message::Link { .. })
    });
    buy(&mut exchange, ANN);
    exchange.wait_s(60);
    let in_hand = exchange.wallet(VENDOR).linked_orders(VENDOR);
    assert!(matches!(&in_hand[..], [it] if it.order.payer == ANN && it.certified_at.is_none()));
}

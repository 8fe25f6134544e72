//! A village pays dues to a treasurer who has fallen behind.

use harrow_base::RequestId;
use harrow_charter::{Address, MemberId, Parcel};
use harrow_ledger::papers::{NOTE_BYTES_MAX, Wire};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::{PaidFor, Purchase};

use crate::away_from_market::{count, hamlet};
use crate::exchange::*;
use crate::market::are_completed;

const VILLAGE: [MemberId; 4] = [ANN, BEN, CAT, DAN];

/// All four have paid in so many batches, and the treasurer has not answered for most of an hour.
fn unanswered(batches: usize) -> Exchange {
    let mut exchange = hamlet();
    // Now Dan has overheard a neighbour too.
    exchange.pay(ANN, BEN, 1);
    exchange.wait_s(30);
    exchange.lose(|_, to, _| to == handset(VENDOR));
    for _ in 0..batches {
        let _ = VILLAGE.map(|payer| exchange.pay(payer, VENDOR, 1));
        exchange.wait_s(45);
    }
    exchange.wait_s(3000);
    exchange.said.clear();
    exchange
}

fn behind() -> Exchange {
    unanswered(2)
}

/// A minute apart, which is longer than a batch is otherwise gathered for.
fn pay_dues(exchange: &mut Exchange) -> [RequestId; 4] {
    VILLAGE.map(|payer| {
        let dues = Purchase { note: "Dues".into(), ..purchase(payer, VENDOR, 200, PaidFor::Anything) };
        let request = exchange.key_in(handset(payer), dues).unwrap();
        exchange.wait_s(60);
        request
    })
}

/// What has gone by relays to the treasurer about the dues, which are each payer's last payment.
fn sent_about_dues(exchange: &Exchange) -> usize {
    count(exchange, |_, to, message| {
        to == handset(VENDOR)
            && match message {
                Message::Link { order, .. } => order.amount() == 200,
                Message::WantReceipt { .. } => false,
                Message::Show { record: harrow_ledger::papers::Record::Certificate(certificate) }
                | Message::ShowLinked { certificate, .. } => certificate.batch.orders[0].amount() == 200,
                _ => false,
            }
    })
}

fn wait_for_batch(exchange: &mut Exchange) {
    for _ in 0..50 {
        if count(exchange, |_, _, it| matches!(it, Message::Submit { .. })) == 0 {
            exchange.wait_s(60);
        }
    }
}

#[test]
fn a_village_pays_a_slow_payee_in_one_batch() {
    let mut exchange = behind();
    pay_dues(&mut exchange);
    exchange.wait_s(2500);
    assert_eq!(
        count(&exchange, |_, to, it| matches!((to, it), (Address::Ward(_), Message::Submit { .. }))),
        1
    );
    assert!(VILLAGE.iter().all(|&it| exchange.balance(it) <= -200));
}

#[test]
fn one_showing_brings_a_slow_payee_all_of_a_villages_payments_and_their_notes() {
    let mut exchange = behind();
    let requests = pay_dues(&mut exchange);
    wait_for_batch(&mut exchange);
    exchange.heal();
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &requests));
    let links = exchange.wallet(VENDOR).linked_orders(VENDOR);
    assert_eq!(links.iter().filter(|it| it.memo.note == "Dues" && it.certified.is_some()).count(), 4);
    exchange.wait_s(8 * 3600);
    assert_eq!(sent_about_dues(&exchange), 1);
    exchange.settle();
}

#[test]
fn only_the_courier_tries_a_slow_payee_again() {
    let mut exchange = behind();
    pay_dues(&mut exchange);
    wait_for_batch(&mut exchange);
    exchange.wait_s(2 * 3600);
    assert_eq!(sent_about_dues(&exchange), 2);
}

#[test]
fn a_slow_payee_is_paid_though_the_courier_is_switched_off() {
    let mut exchange = behind();
    let requests = pay_dues(&mut exchange);
    wait_for_batch(&mut exchange);
    let is_submit = |(.., it): &&(Address, Address, Message)| matches!(it, Message::Submit { .. });
    let courier = exchange.said.iter().find(is_submit).unwrap().0;
    exchange.wait_s(20);
    exchange.switch_off(courier);
    exchange.heal();
    exchange.wait_s(4 * 3600);
    for (payer, request) in VILLAGE.into_iter().zip(requests).filter(|it| handset(it.0) != courier) {
        assert_eq!(exchange.outcome(request), Some(Completed), "{payer:?}");
    }
}

#[test]
fn a_slow_payee_holds_up_no_payment_to_another_and_no_release() {
    let mut exchange = behind();
    let [_, bens, ..] = pay_dues(&mut exchange);
    let other = exchange.pay(ANN, CAT, 5);
    exchange.release(BEN, bens);
    exchange.wait_s(120);
    assert_eq!([other, bens].map(|it| exchange.outcome(it)), [Some(Completed), Some(Released)]);
}

#[test]
fn one_lost_showing_does_not_make_a_payee_slow() {
    let mut exchange = unanswered(1);
    exchange.heal();
    let request = exchange.pay(ANN, VENDOR, 200);
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_showing_reaches_a_slow_payee_though_its_notes_would_not_fit_in_a_parcel() {
    let mut exchange = behind();
    let requests = Vec::from_iter(VILLAGE.repeat(3).into_iter().map(|payer| {
        let note = "n".repeat(NOTE_BYTES_MAX);
        let dues = Purchase { note, ..purchase(payer, VENDOR, 20, PaidFor::Anything) };
        exchange.key_in(handset(payer), dues).unwrap()
    }));
    wait_for_batch(&mut exchange);
    let charter = exchange.charter.clone();
    exchange.lose(move |_, _, message| message.to_bytes(&charter).len() > Parcel::BYTES_MAX);
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &requests));
    exchange.wait_s(8 * 3600);
    let links = exchange.wallet(VENDOR).linked_orders(VENDOR);
    assert_eq!(links.iter().filter(|it| it.memo.note.len() == NOTE_BYTES_MAX).count(), 12);
}

#[test]
fn in_a_jam_the_other_payers_leave_a_slow_payee_to_the_courier_for_twelve_hours() {
    let mut exchange = behind();
    exchange.is_jammed = true;
    pay_dues(&mut exchange);
    wait_for_batch(&mut exchange);
    exchange.wait_s(11 * 3600);
    assert_eq!(sent_about_dues(&exchange), 1);
    exchange.wait_s(2 * 3600);
    assert!(sent_about_dues(&exchange) >= 4);
}

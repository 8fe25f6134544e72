//! Batches of several frames: out to the ward in parts, and back to the market in parts.

use harrow_base::{Duration, RequestId};
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Batch, Certificate, Order, PaidFor, Record, SaleNumber, SignedOrder, Wire};
use harrow_payments::message::{Load, Message, Spare};
use harrow_payments::parts::Part;
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{order, signed_by};
use crate::exchange::*;
use crate::market::{STRANGER, market_of};

const NEIGHBOURS: u32 = 110;

/// Ann pays Ben and is the aggregator. Her neighbours pay the vendor, with orders that `sign` makes.
fn gather_with(sign: impl Fn(&Exchange, MemberId) -> SignedOrder) -> (Exchange, RequestId) {
    let mut exchange = market_of(NEIGHBOURS, 0.0);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_until_said(|message| matches!(message, Message::Roll { .. }));
    let (room, piece_bytes) = (Address::Room(exchange.charter.member(ANN).ward), exchange.piece_bytes);
    exchange.piece_bytes = 1200;
    for payer in (1..=NEIGHBOURS).map(|neighbour| MemberId(VENDOR.0 + neighbour)) {
        let order = sign(&exchange, payer);
        exchange.say(STRANGER, room, Message::Offer { order, is_reluctant: false, is_addendum: false });
    }
    exchange.wait_s(1);
    exchange.piece_bytes = piece_bytes;
    (exchange, request)
}

fn signed(exchange: &Exchange, payer: MemberId, signer: MemberId) -> SignedOrder {
    // With some sales' numbers, they are about as long as a market's orders.
    let is_for_sale = payer.0.is_multiple_of(3);
    let paid_for =
        if is_for_sale { PaidFor::Sale(SaleNumber::drawn(payer.0.into())) } else { PaidFor::Anything };
    Order { paid_for, ..order(payer, 0, VENDOR, 101 + u64::from(payer.0)) }.sign_with(
        &[],
        &secret(signer),
        &exchange.charter,
    )
}

fn gather() -> (Exchange, RequestId) {
    gather_with(|exchange, payer| signed(exchange, payer, payer))
}

fn count(exchange: &Exchange, is_counted: impl Fn(&Message) -> bool) -> usize {
    exchange.said.iter().filter(|(.., it)| is_counted(it)).count()
}

fn parts_sent(exchange: &Exchange) -> Vec<Part> {
    let part = |(from, _, it): &(Address, Address, Message)| match it {
        Message::Part { part, .. } if *from == handset(ANN) => Some(part.clone()),
        _ => None,
    };
    exchange.said.iter().filter_map(part).collect()
}

fn is_part(message: &Message, index: u8) -> bool {
    matches!(message, Message::Part { part, .. } | Message::CallPart { part, .. } if part.index == index)
}

/// Everyone is paid under one certificate, which all seven witnesses hold.
fn assert_paid_at_once(exchange: &mut Exchange, request: RequestId) -> Certificate {
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(exchange.takings(VENDOR).len(), NEIGHBOURS as usize);
    let held = exchange.witnesses(ANN).map(|it| certificates(&exchange.disks[&it]).unwrap());
    assert_eq!(held.each_ref().map(Vec::len), [1; 7]);
    held[0][0].clone()
}

#[test]
fn a_long_batch_takes_one_round_of_votes_and_no_message_is_longer_than_a_frame() {
    let (mut exchange, request) = gather();
    exchange.wait_s(200);
    let certificate = assert_paid_at_once(&mut exchange, request);
    let parts = parts_sent(&exchange);
    assert!(parts.len() >= 3 && parts.len() == usize::from(parts[0].count), "{}", parts.len());
    assert_eq!(count(&exchange, |it| matches!(it, Message::CallPart { .. })), parts.len());
    assert_eq!(count(&exchange, |it| matches!(it, Message::Tour { .. } | Message::Seal { .. })), 5);
    let is_of_batch = |it: &Message| {
        matches!(it, Message::Part { .. } | Message::CallPart { .. } | Message::CryPart { .. })
    };
    let is_long = |it: &Message| it.to_bytes(&exchange.charter).len() > exchange.piece_bytes + 5;
    assert_eq!(count(&exchange, |it| is_of_batch(it) && is_long(it)), 0);
    let stored = certificate.to_stored(&exchange.charter);
    assert_eq!(Certificate::from_stored(&stored, &exchange.charter), Ok(certificate));
}

#[test]
fn whichever_part_is_lost_on_the_way_one_more_makes_up_for_it() {
    for lost in 0..3 {
        let (mut exchange, request) = gather();
        exchange.lose(move |_, _, message| is_part(message, lost));
        exchange.wait_s(200);
        assert_paid_at_once(&mut exchange, request);
        let parts = parts_sent(&exchange);
        assert_eq!(parts.len(), usize::from(parts[0].count) + 1, "part {lost}");
    }
}

#[test]
fn a_part_that_dry_relays_are_slow_with_is_not_sent_again() {
    let (mut exchange, request) = gather();
    exchange.lose(|_, _, message| is_part(message, 1));
    exchange.wait_until_said(|it| is_part(it, 0));
    let certificate = signed_by(&exchange, order(DAN, 9, CAT, 100), 5);
    let load = Some(Load::new(Spare::of(Duration::ZERO), 0.0));
    exchange.say(STRANGER, Address::Nearby, Message::Cry { certificate, load });
    exchange.wait_until_said(|it| matches!(it, Message::WantParts { .. }));
    exchange.wait_s(10);
    exchange.heal();
    let (ward, part) = (exchange.charter.member(ANN).ward, parts_sent(&exchange).remove(1));
    let sent = parts_sent(&exchange).len();
    assert_eq!(sent, usize::from(part.count));
    exchange.say(handset(ANN), Address::Ward(ward), Message::Part { ward, part });
    exchange.wait_s(300);
    assert_eq!((exchange.outcome(request), parts_sent(&exchange).len()), (Some(Completed), sent + 1));
}

#[test]
fn one_answer_serves_seats_that_have_missed_different_parts() {
    let (mut exchange, request) = gather();
    let seats = exchange.witnesses(ANN);
    exchange
        .lose(move |_, to, it| (0..3).any(|lost| to == seats[4 + usize::from(lost)] && is_part(it, lost)));
    exchange.wait_s(200);
    assert_paid_at_once(&mut exchange, request);
    assert_eq!(count(&exchange, |it| matches!(it, Message::CallPart { is_answer: true, .. })), 1);
}

#[test]
fn the_seat_that_gets_the_last_part_has_the_others_from_its_peers() {
    let (mut exchange, request) = gather();
    let first = exchange.witnesses(ANN)[0];
    let paused = exchange.pause(first);
    exchange.wait_until_said(|it| is_part(it, 1));
    exchange.resume(paused);
    exchange.wait_s(200);
    assert_paid_at_once(&mut exchange, request);
    let parts = parts_sent(&exchange);
    assert_eq!(parts.len(), usize::from(parts[0].count));
}

#[test]
fn a_false_part_costs_only_itself() {
    for (index, byte) in (0..5).flat_map(|index| [(index, 0), (index, 100)]) {
        let (mut exchange, request) = gather();
        exchange.wait_until_said(|it| is_part(it, 0));
        let (ward, mut part) = (exchange.charter.member(ANN).ward, parts_sent(&exchange)[0].clone());
        (part.index, part.bytes[byte]) = (index, !part.bytes[byte]);
        exchange.say(STRANGER, Address::Ward(ward), Message::Part { ward, part });
        exchange.wait_s(200);
        assert_paid_at_once(&mut exchange, request);
        let parts = parts_sent(&exchange);
        assert_eq!(parts.len(), usize::from(parts[0].count), "index {index}, byte {byte}");
    }
}

#[test]
fn a_false_order_is_weeded_out_of_a_long_batch() {
    let cheat = MemberId(VENDOR.0 + 50);
    let (mut exchange, request) =
        gather_with(|exchange, payer| signed(exchange, payer, if payer == cheat { DAN } else { payer }));
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(exchange.takings(VENDOR).len(), NEIGHBOURS as usize - 1);
}

#[test]
fn one_part_draws_a_lost_seal_again() {
    let (mut exchange, request) = gather();
    exchange.lose(|_, to, it| to == handset(ANN) && matches!(it, Message::Seal { .. }));
    exchange.wait_until_said(|it| matches!(it, Message::Seal { .. }));
    exchange.heal();
    exchange.wait_s(200);
    assert_paid_at_once(&mut exchange, request);
    let parts = parts_sent(&exchange);
    assert_eq!(parts.len(), usize::from(parts[0].count) + 1);
    assert_eq!(count(&exchange, |it| matches!(it, Message::CallPart { .. })), parts.len() - 1);
}

#[test]
fn a_payee_reads_a_certificate_from_any_parts_of_its_broadcasts_among_false_ones() {
    let (mut exchange, request) = gather();
    exchange.lose(|from, to, it| match it {
        Message::CryPart { part, .. } => from == handset(ANN) && to == handset(VENDOR) && part.index % 3 != 1,
        _ => false,
    });
    exchange.wait_until_said(|it| matches!(it, Message::CryPart { .. }));
    let is_cried = |it: &(_, _, Message)| matches!(it.2, Message::CryPart { .. });
    let Some((.., Message::CryPart { part, .. })) = exchange.said.iter().find(|it| is_cried(it)).cloned()
    else {
        unreachable!()
    };
    for index in 0..8 {
        let part = Part { index, bytes: vec![index; part.bytes.len()], ..part };
        exchange.say(STRANGER, Address::Nearby, Message::CryPart { load: None, part });
    }
    exchange.wait_s(100);
    assert_paid_at_once(&mut exchange, request);
    assert_eq!(count(&exchange, |it| matches!(it, Message::Cry { .. })), 0);
}

#[test]
fn a_witness_that_was_off_catches_up_with_a_long_certificate() {
    let (mut exchange, request) = gather();
    let late = exchange.witnesses(ANN)[6];
    exchange.switch_off(late);
    exchange.wait_s(200);
    exchange.switch_on(late);
    exchange.wait_s(1800);
    assert!(exchange.is_awake(late));
    assert_paid_at_once(&mut exchange, request);
}

#[test]
fn certificates_that_differ_only_past_the_64th_order_are_different_records() {
    let (mut exchange, request) = gather();
    exchange.wait_s(200);
    let whole = assert_paid_at_once(&mut exchange, request);
    let key_without = |place| {
        let mut certificate = whole.clone();
        let objections = certificate.tally.votes.values_mut().next().unwrap();
        objections.insert(place, harrow_ledger::rules::Objection::Funds);
        Record::Certificate(certificate).key()
    };
    assert!(whole.batch.orders.len() <= Batch::ORDERS_MAX && key_without(3) != key_without(67));
}

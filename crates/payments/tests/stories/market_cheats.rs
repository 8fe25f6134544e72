//! Nothing that is said among the handsets of a market is signed, but for orders and certificates.

use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Batch, Certificate, Mark, Order, Stamp, Submission, Wire};
use harrow_payments::message::{Load, Message, Queue, RollCall, Spare};
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{order, signed_by};
use crate::exchange::*;
use crate::market::{STRANGER, announce, market, market_of};

/// Ann pays, and finds that she is the clerk.
fn with_a_clerk() -> (Exchange, harrow_base::RequestId) {
    with_a_clerk_in(market(0.0))
}

fn with_a_clerk_in(mut exchange: Exchange) -> (Exchange, harrow_base::RequestId) {
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_until_said(|message| matches!(message, Message::Roll { .. }));
    (exchange, request)
}

/// An offer in this payer's name, of so many of the shortest orders that there are.
fn forge_offer(exchange: &mut Exchange, payer: MemberId, orders: u32) {
    let chain: Vec<Order> = (0..orders).map(|seq| order(payer, seq, ANN, 0)).collect();
    let order = chain[0].sign_with(&chain[1..], &secret(DAN), &exchange.charter);
    let room = Address::Room(exchange.charter.member(ANN).ward);
    exchange.say(STRANGER, room, Message::Offer { order, is_reluctant: false, is_addendum: false });
}

fn batches(exchange: &Exchange) -> impl Iterator<Item = &Batch> {
    exchange.said.iter().filter_map(|(.., message)| match message {
        Message::Submit { submission } => Some(&submission.batch),
        _ => None,
    })
}

#[test]
fn a_clerk_whose_tray_was_stuffed_to_the_brim_can_still_add_a_payment_of_its_own() {
    let (mut exchange, first) = with_a_clerk_in(market_of(63, 0.0));
    exchange.piece_bytes = 1200;
    for (neighbour, orders) in (1..=63).zip([1].into_iter().chain([4; 62])) {
        forge_offer(&mut exchange, MemberId(VENDOR.0 + neighbour), orders);
    }
    exchange.wait_s(1);
    let second = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(300);
    assert_eq!([first, second].map(|request| exchange.outcome(request)), [Some(Completed); 2]);
    let halves = batches(&exchange).take(2).map(|it| it.orders.len());
    assert_eq!(halves.sum::<usize>(), Batch::ORDERS_MAX + 1, "the tray went whole, in two batches");
}

/// With frames as they are, a clerk closes its batch long before that. With longer ones it must halve it.
#[test]
fn absurd_offers_do_not_make_a_batch_too_long_for_the_ward() {
    for piece_bytes in [180, 600, 1400] {
        let (mut exchange, request) = with_a_clerk();
        exchange.piece_bytes = piece_bytes;
        let room = Address::Room(exchange.charter.member(ANN).ward);
        for payer in (1..=16).map(|neighbour| MemberId(VENDOR.0 + neighbour)) {
            let mark = Some(Mark::new(0));
            let chain = [0, 1, 2, 3]
                .map(|place| Order { mark, ..order(payer, (1 << 31) + place, BEN, (1 << 52) + 1) });
            let order = chain[0].sign_with(&chain[1..], &secret(payer), &exchange.charter);
            exchange.say(STRANGER, room, Message::Offer { order, is_reluctant: false, is_addendum: false });
        }
        exchange.wait_s(300);
        assert!(batches(&exchange).all(|it| !it.is_too_long(&exchange.charter)));
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

#[test]
fn no_chain_takes_a_batch_over_the_one_frame_that_its_aggregator_can_afford() {
    for singles in 0..4 {
        let (mut exchange, request) = with_a_clerk();
        exchange.reserve = harrow_base::Duration::from_secs(4);
        let room = Address::Room(exchange.charter.member(ANN).ward);
        for neighbour in 1..=16 {
            let (payer, orders) = (MemberId(VENDOR.0 + neighbour), if neighbour <= singles { 1 } else { 4 });
            let chain =
                Vec::from_iter((0..orders).map(|seq| order(payer, seq, BEN, 100_000 + u64::from(seq))));
            let order = chain[0].sign_with(&chain[1..], &secret(payer), &exchange.charter);
            exchange.say(STRANGER, room, Message::Offer { order, is_reluctant: false, is_addendum: false });
        }
        exchange.wait_s(300);
        assert_eq!(exchange.outcome(request), Some(Completed));
        let is_batch = |it: &&Message| matches!(it, Message::Submit { .. } | Message::Call { .. });
        let batches = exchange.said.iter().map(|(.., it)| it).filter(is_batch);
        let longest = batches.map(|it| it.to_bytes(&exchange.charter).len()).max().unwrap();
        assert!((160..=180).contains(&longest), "{longest} bytes after {singles} single orders");
    }
}

#[test]
fn false_word_that_a_batch_is_spoiled_makes_its_clerk_check_it_only_once() {
    let (mut exchange, _) = with_a_clerk();
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    exchange.wait_until_said(|message| matches!(message, Message::Submit { .. }));
    let batch = batches(&exchange).next().map(Batch::reference);
    let before = exchange.checks();
    for _ in 0..10 {
        exchange.say(STRANGER, handset(ANN), Message::Spoiled { batch: batch.unwrap() });
    }
    exchange.wait_s(1);
    assert_eq!(exchange.checks() - before, 1);
}

#[test]
fn every_seal_of_a_batch_begins_with_the_same_30_bits_whoever_voted() {
    let exchange = Exchange::new();
    let Certificate { batch, tally } = signed_by(&exchange, order(ANN, 0, BEN, 100), 7);
    let opening = |absent| {
        let mut tally = tally.clone();
        tally.votes.remove(&absent);
        let seal = Message::Seal { ward: batch.ward, batch: batch.reference(), tally, spare: Spare::PLENTY };
        u32::from_be_bytes(*seal.to_bytes(&exchange.charter).first_chunk().unwrap())
    };
    assert!((1..7).any(|absent| opening(absent) != opening(0)));
    assert!((1..7).all(|absent| opening(absent) >> 2 == opening(0) >> 2));
}

#[test]
fn only_a_true_certificate_makes_relays_drop_its_seal() {
    let exchange = Exchange::new();
    let (charter, spare) = (&exchange.charter, Spare::PLENTY);
    let ends = |certificate| {
        Message::Cry { certificate, load: Some(Load::new(spare, 0.0)) }.ends_seal(charter, &Pairings)
    };
    let Certificate { batch, tally } = signed_by(&exchange, order(ANN, 0, BEN, 100), 5);
    let seal = Message::Seal { ward: batch.ward, batch: batch.reference(), tally: tally.clone(), spare };
    let mut certificate = Certificate { batch, tally };
    assert!(seal.to_bytes(charter).starts_with(&ends(certificate.clone()).unwrap()));

    certificate.tally.signature = Signature::NONE;
    assert_eq!(ends(certificate), None);
    // Votes can be overheard while their tour is still under way.
    assert_eq!(ends(signed_by(&exchange, order(ANN, 0, BEN, 100), 4)), None);
}

#[test]
fn false_departures_hold_a_batch_up_only_while_they_go_on() {
    let (mut exchange, request) = with_a_clerk();
    for round in 0..240 {
        announce(&mut exchange, ANN, 6 + round % 9);
        exchange.wait_s(15);
    }
    // A batch tries the way to a ward that seems silent at least every four minutes.
    exchange.wait_s(330);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_clerk_that_keeps_an_order_and_says_that_it_is_delayed_is_believed_for_an_hour_at_most() {
    // The relays are scarce, so a long line is likely.
    let mut exchange = market(1.35);
    let (request, ward) = (exchange.pay(ANN, BEN, 100), exchange.charter.member(ANN).ward);
    let taken = vec![ANN];
    let call = RollCall {
        ward,
        clerk: 0,
        orders: 9,
        leaves_in_s: 0,
        is_last: false,
        taken,
        successor: None,
        standbys: Vec::new(),
        queue: Queue::of(0.0),
    };
    exchange.say(STRANGER, Address::Room(ward), Message::Roll { call });
    for round in 0..4200 / 15 {
        exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue: Queue::of(0.0) });
        exchange.wait_s(15);
        assert!(round > 40 || exchange.outcome(request).is_none());
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// How many certificates this node has sent since so much had been said.
fn certificates_from(exchange: &Exchange, sender: Address, since: usize) -> usize {
    let sent = exchange.said[since..].iter().filter(|(from, ..)| *from == sender);
    sent.filter(|(.., it)| matches!(it, Message::Cry { .. } | Message::Show { .. })).count()
}

#[test]
fn a_hundred_questions_draw_only_a_few_certificates_from_a_stall_and_a_later_one_is_answered() {
    let mut exchange = Exchange::new();
    for payer in [ANN, BEN] {
        exchange.pay(payer, VENDOR, 100);
        exchange.wait_s(1200);
    }
    for is_posing_as_witness in [false, true] {
        let mut drawn = |payer, questions, pause_s| {
            let asker = if is_posing_as_witness { exchange.witnesses(payer)[0] } else { handset(payer) };
            let since = exchange.said.len();
            for _ in 0..questions {
                exchange.wait_s(pause_s);
                exchange.say(asker, handset(VENDOR), Message::Missed { payer, seq: 0 });
                exchange.wait_s(1);
            }
            certificates_from(&exchange, handset(VENDOR), since)
        };
        let flood = drawn(ANN, 100, 4);
        assert!((1..=10).contains(&flood), "{flood} were drawn");
        assert_eq!([drawn(BEN, 1, 0), drawn(ANN, 1, 600)], [1, 1]);
    }
}

#[test]
fn one_who_keeps_asking_for_a_markets_certificate_does_not_keep_a_witness_from_telling_others() {
    let mut exchange = Exchange::with_neighbours(20);
    let charter = &exchange.charter;
    let payers = charter.ward(charter.member(ANN).ward).members.iter().copied();
    let payers = Vec::from_iter(payers.filter(|&it| it != VENDOR).take(6));
    let sign = |&payer: &MemberId| order(payer, 0, VENDOR, 1).sign_with(&[], &secret(payer), charter);
    let orders = Vec::from_iter(payers.iter().map(sign));
    let submission = Submission::gather(&orders, Stamp::at(exchange.now), charter).unwrap();
    let near = charter.handset(charter.member(ANN).handset).home;
    let [honest, cheat] = [0, 1].map(|it| handset(payers[it]));
    exchange.located_at = Some(near);
    let witness = exchange.witnesses(ANN)[0];
    payers.iter().for_each(|&it| exchange.switch_off(handset(it)));
    exchange.say(STRANGER, witness, Message::Submit { submission });
    exchange.wait_s(3600);
    let since = exchange.said.len();
    for _ in 0..3 {
        for asker in [cheat, honest] {
            exchange.say(asker, witness, Message::Missed { payer: payers[0], seq: 0 });
            exchange.wait_s(15);
        }
    }
    let is_told = |asker: Address| {
        exchange.said[since..]
            .iter()
            .any(|(_, to, it)| to.handset() == asker.handset() && matches!(it, Message::Show { .. }))
    };
    assert_eq!([cheat, honest].map(is_told), [true; 2]);
}

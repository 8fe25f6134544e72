//! A batch's way out of a market and into its ward.

use std::collections::BTreeSet;

use harrow_base::Duration;
use harrow_base::radio::{Frame, SpreadingFactor, Tuning};
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, Class, HandsetId, RelayId, Survey, WardId};
use harrow_mesh::Port;
use harrow_mesh::wire::{self, Body, End, Hop, Piece, Place, Pocket, Speaker};

use crate::lookouts::{ROUNDS, SHOPPERS, chatter, market};
use crate::valley::*;

const WARD: WardId = WardId(0);

fn submit(valley: &mut Valley, round: usize, seconds: u64) -> Option<usize> {
    valley.send_as(Class::Batch, RELAYS + round, Address::Ward(WARD), Payment, &[round as u8; 150]);
    valley.run(1);
    chatter(valley, seconds);
    (0..RELAYS).find(|&relay| valley.has(relay, &[round as u8; 150]))
}

/// Who sent each copy of a batch.
fn copiers(valley: &Valley) -> impl Iterator<Item = usize> {
    let copies =
        valley.frames.iter().filter(|(.., it)| it.bytes.len() > 150 && it.tuning.sf > SpreadingFactor::Sf7);
    copies.map(|(_, node, _)| *node)
}

#[test]
fn the_crowd_makes_the_copies_of_a_batch_in_its_aggregators_place() {
    let valley = &mut market(survey(), &survey());
    let (mut by_deputies, mut own, mut said_again) = (0, 0, 0);
    for round in 0..ROUNDS {
        valley.frames.clear();
        assert!(submit(valley, round, 15).is_some());
        let deputies = BTreeSet::from_iter(copiers(valley).filter(|&node| node != RELAYS + round));
        let is_sending = |(_, node, it): &&(_, usize, Frame)| {
            *node == RELAYS + round && it.bytes.len() > 150 && it.tuning.sf == SpreadingFactor::Sf7
        };
        let sendings = valley.frames.iter().filter(is_sending).count();
        assert!(deputies.len() <= sendings && sendings <= 2, "one deputy is enough for each");
        said_again += usize::from(sendings > 1);
        assert!(copiers(valley).all(|node| copiers(valley).filter(|&it| it == node).count() <= 3));
        own += copiers(valley).filter(|&node| node == RELAYS + round).count();
        by_deputies += copiers(valley).filter(|&node| node != RELAYS + round).count();
    }
    assert!(said_again <= ROUNDS / 8, "as a rule a batch is said once, and so has one deputy");
    assert!(by_deputies + own <= 3 * ROUNDS);
    assert!(by_deputies >= ROUNDS && own <= by_deputies / 8, "{by_deputies} and {own}");
}

#[test]
fn an_aggregator_that_no_deputy_helps_makes_its_own_copies() {
    let valley = &mut market(survey(), &survey());
    for node in RELAYS..RELAYS + SHOPPERS {
        valley.with(node, |mesh, now| mesh.note_trade(now, true, false));
    }
    let mut copies = 0;
    for round in 0..10 {
        valley.frames.clear();
        assert!(submit(valley, round, 15).is_some());
        assert!(copiers(valley).all(|node| node == RELAYS + round));
        copies += copiers(valley).count();
    }
    assert!(copies >= 10);
}

#[test]
fn a_batch_that_the_crowd_did_not_hear_is_said_again_before_its_aggregator_makes_any_copy() {
    let valley = &mut market(survey(), &survey());
    let (mut by_deputies, mut own) = (0, 0);
    for round in 0..10 {
        valley.frames.clear();
        valley.send_as(Class::Batch, RELAYS + round, Address::Ward(WARD), Payment, &[round as u8; 150]);
        while valley.frames.iter().all(|&(_, node, _)| node != RELAYS + round) {
            valley.run_for(Duration::from_millis(20));
        }
        let tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
        for stranger in (0..3).map(|it| RELAYS + 150 + 3 * round + it) {
            valley.send_raw(stranger, Frame { tuning, bytes: vec![0xff; 60], purposes: Vec::new() });
        }
        valley.run(1);
        chatter(valley, 15);
        assert!((0..RELAYS).any(|relay| valley.has(relay, &[round as u8; 150])));
        own += copiers(valley).filter(|&node| node == RELAYS + round).count();
        by_deputies += copiers(valley).filter(|&node| node != RELAYS + round).count();
    }
    assert!(by_deputies >= 10 && own <= by_deputies / 4, "{by_deputies} and {own}");
}

/// A stranger's long frame on the first uplink begins while the aggregator waits for a deputy.
#[test]
fn an_aggregator_does_not_take_another_frame_for_its_deputys_copy() {
    let valley = &mut market(survey(), &survey());
    for node in RELAYS..RELAYS + SHOPPERS {
        valley.with(node, |mesh, now| mesh.note_trade(now, true, false));
    }
    let mut tried = 0;
    for round in 0..10 {
        valley.frames.clear();
        valley.send_as(Class::Batch, RELAYS + round, Address::Ward(WARD), Payment, &[round as u8; 150]);
        valley.run_for(Duration::from_millis(450));
        if valley.frames.iter().any(|(_, node, it)| *node == RELAYS + round && it.tuning.channel == 0) {
            let (stranger, tuning) = (RELAYS + 150 + round, Tuning { channel: 4, sf: SpreadingFactor::Sf9 });
            valley.send_raw(stranger, Frame { tuning, bytes: vec![0xff; 60], purposes: Vec::new() });
            valley.run(6);
            assert!(copiers(valley).any(|node| node == RELAYS + round), "round {round}");
            tried += 1;
        }
        chatter(valley, 15);
    }
    assert!(tried >= 5);
}

/// How many of the batches were called out by the seat that got them.
fn calls(survey: Survey) -> usize {
    let valley = &mut market(survey.clone(), &survey);
    let mut is_called = |&round: &usize| {
        let Some(seat) = submit(valley, round, 3) else { return true };
        valley.frames.clear();
        valley.send_as(Class::Batch, seat, Address::Seats(WARD), Payment, &[!round as u8; 150]);
        chatter(valley, 20);
        valley.frames.iter().any(|(_, node, frame)| *node == seat && frame.bytes.len() > 150)
    };
    (0..10).filter(|round| is_called(round)).count()
}

#[test]
fn a_batch_that_every_seat_must_have_overheard_is_not_called_out() {
    let close = survey_of_relays(|_, _| Some(6.0));
    let in_square =
        (0..RELAYS as u16).fold(close.clone(), |it, relay| with_link(it, relay, MARKET.0, Some(8.0)));
    assert_eq!((calls(in_square), calls(close)), (0, 10));
}

#[test]
fn a_relay_that_learns_that_a_batch_has_arrived_stops_sending_it() {
    let sendings = |is_told: bool| {
        let mut valley = Valley::new(1);
        valley.run(600);
        let seats = valley.atlas.charter().ward(WARD).seats.map(|it| it.index());
        let outsider = (0..RELAYS).find(|it| !seats.contains(it)).unwrap();
        seats.into_iter().for_each(|seat| valley.switch_off(seat));
        valley.frames.clear();
        let from =
            End::Pocket(Pocket::Handset(HandsetId(4)), Place { spot: MARKET, sf: SpreadingFactor::Sf7 });
        let piece = Piece::new(Port::Ledger, Payment, from, End::Ward(WARD), vec![1; 150]);
        let hop = Hop::Any([RelayId::at(outsider)].into_iter().collect());
        let body = Body { pieces: vec![(hop, Piece { class: Class::Batch, ..piece })], ..Body::default() };
        let speaker = Speaker::Relay { id: RelayId::at(outsider ^ 1), scarcity: Default::default() };
        let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
        valley.hear(outsider, &frame, SpreadingFactor::Sf7, 6.0);
        valley.run(1);
        let sent = |valley: &Valley| {
            valley.frames.iter().filter(|it| it.1 == outsider && it.2.bytes.len() > 150).count()
        };
        let before = sent(&valley);
        valley.with(outsider, |mesh, now| mesh.drop_arrived(now, &[if is_told { 1 } else { 2 }; 150]));
        valley.run(12);
        sent(&valley) - before
    };
    assert!(sendings(true) == 0 && sendings(false) > 0);
}

#[test]
fn a_handset_with_no_airtime_does_not_keep_a_new_batch_behind_its_stale_ones() {
    let (mut valley, aggregator) = (Valley::new(1), RELAYS);
    valley.switch_on(aggregator);
    for round in 1..=30 {
        valley.send_as(Class::Batch, aggregator, Address::Ward(WARD), Payment, &[round; 150]);
    }
    valley.run(300);
    valley.send_as(Class::Batch, aggregator, Address::Ward(WARD), Payment, &[0; 150]);
    valley.run(30);
    assert!((0..RELAYS).any(|relay| valley.has(relay, &[0; 150])));
}

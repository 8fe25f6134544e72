//! What a member forges stops mattering within an hour of their stopping. Forged dates are in `dates`.

use std::ops::Range;

use harrow_base::radio::SpreadingFactor::{Sf7, Sf10};
use harrow_charter::Urgency::{Errand, Payment, Text};
use harrow_charter::{HandsetId, RelayId, SiteId};
use harrow_mesh::Port;
use harrow_mesh::wire::{self, Advertisement, Body, End, Header, Hint, Hop, Piece, Place, Pocket, Speaker};

use crate::valley::*;

/// That a relay has lost all its links to other relays, signed by a member, with a guess at the signature's end.
fn false_advertisement(valley: &Valley, relay: u16, guess: u16) -> Vec<u8> {
    let levels = (0..8).filter(|&it| it != relay).map(|it| (SiteId(it), None)).collect();
    let mut forged = Advertisement::new(&valley.atlas, valley.now, levels, &secret(ALF));
    forged.signature.0[46..].iter_mut().zip(guess.to_le_bytes()).for_each(|(byte, guess)| *byte ^= guess);
    forged.emit()
}

/// They are in the names of the two relays that the west is reached by.
fn forge_advertisements(valley: &mut Valley, guess: u16) {
    for name in [0, 1] {
        let bytes = false_advertisement(valley, name, guess);
        let piece = Piece::new(Port::Post, Errand, End::Relay(RelayId(name)), End::Nearby, bytes);
        let body = Body { pieces: vec![(Hop::All, piece)], ..Body::default() };
        let speaker = Speaker::Relay { id: RelayId(name), scarcity: Default::default() };
        let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
        (0..4).for_each(|relay| valley.hear(relay, &frame, Sf7, 6.0));
    }
}

#[test]
fn two_false_advertisements_change_no_route() {
    nearly_always(|valley| {
        forge_advertisements(valley, 0);
        valley.run(3600);
        valley.send(EVE, address(ANN), Text, b"westward");
        valley.run(600);
        valley.assert_arrived(EVE, ANN, Text, b"westward");
    });
}

#[test]
fn nor_does_a_member_who_tries_every_code() {
    let valley = &mut Valley::new(0);
    (0..=u16::MAX).for_each(|guess| forge_advertisements(valley, guess));
    valley.run(3600);
    assert!(valley.delivers(EVE, ANN, Text, 1200, 4));
}

/// A relay says aloud whatever piece it is handed for those nearby, and its hearers take that for its own word.
#[test]
fn a_member_cannot_have_a_true_relay_advertise_for_them() {
    let valley = &mut Valley::new(0);
    valley.run(600);
    let relay = RelayId(1);
    let speaker = Speaker::Handset { id: HandsetId(1), spot: WEST, hint: Hint::NONE };
    let (mut body, bytes) = (Body::default(), false_advertisement(valley, relay.0, 0));
    let piece = Piece::new(Port::Post, Text, body.speakers_end(speaker), End::Nearby, bytes);
    // Alf's own proof, as in `hop/proof.rs`.
    let key = secret(ALF).shared_with(&valley.atlas.charter().relay(relay).key, "harrow 2027 uplink");
    let digest = blake3::hash(&piece.name(piece.gist()).to_le_bytes());
    let ticks = Header::new(speaker, valley.now).ticks(valley.now);
    let code =
        blake3::Hasher::new_keyed(&key).update(&ticks.to_le_bytes()).update(digest.as_bytes()).finalize();
    body.proofs = vec![u16::from_le_bytes([code.as_bytes()[0], code.as_bytes()[1]])];
    body.pieces = vec![(Hop::Relay { near: relay, far: None }, piece)];
    let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
    valley.hear(1, &frame, Sf7, -6.0);
    valley.run(120);

    let said = valley.frames.iter().filter(|(_, node, _)| *node == 1);
    let said = said.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
    let mut pieces = said.flat_map(|frame| frame.body.pieces);
    assert!(!pieces.any(|(_, it)| (it.port, it.to) == (Port::Post, End::Nearby)), "the relay advertised it");
}

/// Ann goes east, a member poses as her in the west, and an hour passes as the story says.
fn after_a_false_homecoming(valley: &mut Valley, hour: impl Fn(&mut Valley)) {
    valley.carry(ANN, EAST);
    valley.run(1800);
    hour(valley);
    let speaker = Speaker::Handset { id: HandsetId(0), spot: WEST, hint: Hint::NONE };
    let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &Body::default());
    (0..2).for_each(|relay| valley.hear(relay, &frame, Sf7, 6.0));
    hour(valley);
    valley.send(0, address(ANN), Text, b"where are you?");
}

#[test]
fn a_handset_that_is_away_and_was_said_to_be_home_is_found_an_hour_later() {
    nearly_always(|valley| {
        after_a_false_homecoming(valley, |valley| valley.run(3600));
        valley.run(600);
        valley.assert_arrived(0, ANN, Text, b"where are you?");
    });
}

/// An hour in which the east's relay is too busy for its visitors to repeat their words.
fn trade(valley: &mut Valley) {
    for _ in 0..120 {
        valley.send(7, address(EVE), Payment, &valley.now.as_secs().to_le_bytes().repeat(12));
        valley.run(30);
    }
}

#[test]
fn so_is_one_whose_relays_are_busy() {
    nearly_always(|valley| {
        after_a_false_homecoming(valley, trade);
        trade(valley);
        valley.assert_arrived(0, ANN, Text, b"where are you?");
    });
}

/// The keeper keeps nothing on disk, so the proof is gone until her next word.
fn is_found_after_restarts_of(relays: Range<usize>, valley: &mut Valley) -> bool {
    after_a_false_homecoming(valley, |valley| {
        trade(valley);
        for relay in relays.clone() {
            valley.switch_off(relay);
            valley.switch_on(relay);
        }
    });
    trade(valley);
    valley.has(ANN, b"where are you?")
}

#[test]
fn and_one_whose_keeper_has_restarted() {
    always(|valley| assert!(is_found_after_restarts_of(0..1, valley), "she has not said again where she is"));
}

#[test]
#[should_panic(expected = "she has not said again")]
fn and_one_whom_the_relays_at_the_market_have_forgotten_too() {
    assert!(is_found_after_restarts_of(0..5, &mut Valley::new(0)), "she has not said again where she is");
}

/// The member says that she has come home, with the date and the proof of her last true word.
#[test]
fn a_true_proof_does_not_serve_for_another_place() {
    nearly_always(|valley| {
        valley.carry(ANN, EAST);
        valley.run(1800);
        trade(valley);
        let mut words =
            valley.frames.iter().filter(|(_, node, _)| *node == ANN).flat_map(|(at, _, frame)| {
                wire::open(&valley.atlas, *at, &frame.bytes).into_iter().flat_map(|it| it.body.pieces)
            });
        let (_, word) = words.rfind(|(_, it)| it.place_proof.is_some()).expect("she has sent word");
        let from = End::Pocket(Pocket::Handset(HandsetId(0)), Place { spot: WEST, sf: Sf7 });
        let body = Body { pieces: vec![(Hop::All, Piece { from, ..word })], ..Body::default() };
        let speaker = Speaker::Relay { id: RelayId(2), scarcity: Default::default() };
        let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
        (0..2).for_each(|relay| valley.hear(relay, &frame, Sf7, 0.0));
        valley.send(0, address(ANN), Text, b"where are you?");
        trade(valley);
        valley.assert_arrived(0, ANN, Text, b"where are you?");
    });
}

/// A piece for that place is never missed there, and Ann, who is at home, has no word to repeat.
fn say_that_ann_is_behind_a_dead_relay(valley: &mut Valley) {
    valley.switch_off(5);
    valley.run(600);
    let from = End::Pocket(Pocket::Handset(HandsetId(0)), Place { spot: HOLLOW, sf: Sf10 });
    let piece = Piece::new(Port::Ledger, Payment, from, End::Relay(RelayId(7)), vec![0]);
    let body = Body { pieces: vec![(Hop::All, piece)], ..Body::default() };
    let speaker = Speaker::Relay { id: RelayId(2), scarcity: Default::default() };
    let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
    (0..2).for_each(|relay| valley.hear(relay, &frame, Sf7, 0.0));
}

#[test]
fn a_handset_that_was_said_to_be_behind_a_dead_relay_is_found_at_home() {
    nearly_always(|valley| {
        say_that_ann_is_behind_a_dead_relay(valley);
        valley.send(0, address(ANN), Text, b"where are you?");
        valley.run(3600);
        valley.assert_arrived(0, ANN, Text, b"where are you?");
    });
}

#[test]
fn and_so_by_a_payment_that_is_sent_again() {
    always(|valley| {
        say_that_ann_is_behind_a_dead_relay(valley);
        assert!(valley.delivers(0, ANN, Payment, 600, 12));
    });
}

#[test]
fn and_so_while_the_relays_before_it_are_busy() {
    let valley = &mut Valley::new(0);
    say_that_ann_is_behind_a_dead_relay(valley);
    valley.send(0, address(ANN), Text, b"where are you?");
    for _ in 0..240 {
        let bytes = valley.now.as_secs().to_le_bytes().repeat(12);
        [3, 4].into_iter().for_each(|relay| valley.send(relay, address(MAX), Payment, &bytes));
        valley.run(30);
    }
    assert!(valley.has(ANN, b"where are you?"), "no copy went home");
}

#[test]
fn one_who_is_truly_there_gets_the_text_when_the_relay_is_back() {
    always(|valley| {
        valley.carry(ANN, HOLLOW);
        valley.run(3600);
        valley.switch_off(5);
        valley.send(0, address(ANN), Text, b"where are you?");
        valley.run(4 * 3600);
        valley.switch_on(5);
        valley.run(2 * 3600);
        valley.assert_arrived(0, ANN, Text, b"where are you?");
    });
}

#[test]
fn one_who_has_truly_come_home_is_not_looked_for_where_she_was() {
    let valley = &mut Valley::new(0);
    for spot in [EAST, WEST] {
        valley.carry(ANN, spot);
        valley.run(3600);
    }
    valley.switch_off(ANN);
    valley.frames.clear();
    valley.send(0, address(ANN), Text, b"where are you?");
    valley.run(3 * 3600);
    assert_eq!(valley.airtime(4..RELAYS), Default::default());
}

#[test]
fn faint_frames_that_a_member_forged_stop_mattering_within_an_hour() {
    always(|valley| {
        for _ in 0..200 {
            for (name, node) in [(2, 3), (4, 3), (3, 4), (5, 4), (0, ANN)] {
                valley.hear(node, &valley.beacon(name, valley.now), Sf10, -14.0);
            }
            valley.run(1);
        }
        valley.run(3600);
        assert!(valley.delivers(ANN, EVE, Text, 1200, 2) && valley.delivers(EVE, ANN, Text, 1200, 2));
    });
}

/// The member has overheard the bytes of Ann's text, and tells each relay that another of its eight serials has arrived.
fn say_that_anns_text_has_arrived(valley: &mut Valley, bytes: &[u8]) {
    let end = |id, spot| End::Pocket(Pocket::Handset(HandsetId(id)), Place { spot, sf: Sf7 });
    let text = Piece::new(Port::Post, Text, end(0, WEST), end(2, EAST), bytes.into());
    let [traveller, eve] =
        [3, 2].map(|id| Speaker::Handset { id: HandsetId(id), spot: EAST, hint: Hint::NONE });
    for serial in 0..Piece::SERIALS {
        let body = Body { pieces: vec![(Hop::Pocket, Piece { serial, ..text.clone() })], ..Body::default() };
        let (last_hop, receipt) = wire::seal(&valley.atlas, valley.now, traveller, &body);
        let (ack, _) =
            wire::seal(&valley.atlas, valley.now, eve, &Body { acks: vec![receipt], ..Body::default() });
        [last_hop, ack].iter().for_each(|frame| valley.hear(serial.into(), frame, Sf7, 6.0));
    }
}

#[test]
fn a_text_that_was_said_to_have_arrived_is_carried_an_hour_later() {
    nearly_always(|valley| {
        say_that_anns_text_has_arrived(valley, b"eastward");
        valley.run(3600);
        valley.send(ANN, address(EVE), Text, b"eastward");
        valley.run(1200);
        valley.assert_arrived(ANN, EVE, Text, b"eastward");
    });
}

/// The jam is a true one, at a relay that the text can go round.
#[test]
fn and_so_in_a_jam() {
    let valley = &mut Valley::new(0);
    (0..2000u16).for_each(|number| valley.send(5, address(HAL), Text, &number.to_le_bytes().repeat(80)));
    (0..10).for_each(|number| say_that_anns_text_has_arrived(valley, &[number; 9]));
    valley.run(3600);
    (0..20).for_each(|number| valley.send(ANN, address(EVE), Text, &[number; 9]));
    valley.run(2 * 3600);
    assert!((10..20).all(|number| valley.has(EVE, &[number; 9])));
    assert!((0..10).all(|number| valley.has(EVE, &[number; 9])), "a text was taken for a copy");
}

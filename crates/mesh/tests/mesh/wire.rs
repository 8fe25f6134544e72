//! The frame format.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, RelayId, Urgency};
use harrow_mesh::airtime::Scarcity;
use harrow_mesh::wire::{self, Body, End, Hop, Piece, Place, Pocket, Receipt, Speaker};
use harrow_mesh::{Port, Trouble};
use proptest::prelude::*;

use crate::valley::{ANN, ATLAS, EAST, EVE, MARKET, Valley};

const NOON: Time = Time::from_secs(129_600);

fn sample() -> (Speaker, Body) {
    let end = |id, spot| End::Pocket(Pocket::Handset(HandsetId(id)), Place { spot, sf: Sf7 });
    let piece = Piece::new(Port::Post, Urgency::Text, end(0, MARKET), end(2, EAST), b"see you at six".into());
    let hop = Hop::Relay { near: RelayId(4), far: Some(RelayId(5)) };
    let body = Body { acks: vec![Receipt(0x123)], pieces: vec![(hop, piece)], ..Body::default() };
    (Speaker::Relay { id: RelayId(3), scarcity: Scarcity::from_level(5) }, body)
}

#[test]
fn a_frame_opens_as_it_was_sealed_and_hides_what_it_carries() {
    let (speaker, body) = sample();
    let (bytes, receipt) = wire::seal(&ATLAS, NOON, speaker, &body);
    let opened = wire::open(&ATLAS, NOON - Duration::from_secs(40), &bytes).unwrap();
    assert_eq!((opened.speaker, opened.body, opened.receipt), (speaker, body, receipt));
    assert!(!bytes.windows(3).any(|window| window == b"six"));
}

#[test]
fn the_format_does_not_change_by_accident() {
    let (speaker, body) = sample();
    let hex: String =
        wire::seal(&ATLAS, NOON, speaker, &body).0.iter().map(|byte| format!("{byte:02x}")).collect();
    assert_eq!(hex, "380050c39c8fc6adbbc9aeff9cb0b72382e2dd5461fdea11235ac0109e");
}

#[test]
fn pieces_that_share_a_hop_open_as_they_were_sealed_with_or_without_a_head_behind_them() {
    let (speaker, mut body) = sample();
    let (hop, text) = body.pieces[0].clone();
    let ack = Piece::new(Port::Post, Urgency::Errand, text.to, text.from, vec![1; 5]);
    let word = Piece::new(Port::Post, Urgency::Text, text.from, End::Nearby, Vec::new());
    body.pieces.extend([(hop, ack), (Hop::Pocket, text), (Hop::All, word)]);
    for head in [None, Some(wire::Head { relay: RelayId(3), bits: 7, age: 0 })] {
        let body = Body { head, ..body.clone() };
        let (bytes, _) = wire::seal(&ATLAS, NOON, speaker, &body);
        assert_eq!(wire::open(&ATLAS, NOON, &bytes).unwrap().body, body);
    }
}

#[test]
fn a_frame_of_an_earlier_version_is_known_for_one_and_is_not_opened() {
    for (version, hex) in [
        (1, "38005089d2fa070b47059bc1cfec8b695b4cad38dcb8fbc488856a2823302c"),
        (2, "38005084ed75ab016c96675cbca48a2c4c6c485bfc6d8c8f035ac01099"),
        (4, "380050f1734f0691532c733c0b1084ef9dea71d49750c81f0f5ac0109f"),
    ] {
        let frame = from_hex(hex);
        assert_eq!(wire::version_of(&ATLAS, NOON, &frame), Some(version));
        assert!(wire::open(&ATLAS, NOON, &frame).is_err());
    }
}

fn from_hex(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

/// The first release told the time in fields of other widths. This is its answer of `NOON` to challenge 7.
#[test]
fn the_time_that_the_first_release_tells_is_not_taken_for_another_date() {
    let told = wire::open_time_answer(&ATLAS, &from_hex("30005053dee229636b53ad0630"), 7);
    assert_eq!(told.map(|answer| answer.date).filter(|&date| date != NOON), None);
}

/// The sample as the first two releases sealed it. They had no version.
#[test]
fn a_frame_of_an_earlier_release_is_known_for_one_and_is_not_opened() {
    for hex in [
        "380050243fa0346c0e46d3a357d99b25a4deea2a02757583d79b2787",
        "38005015d05ae1a592c495cd61400fb4c368a8493881fe33a6c0a641",
    ] {
        assert_eq!(wire::version_of(&ATLAS, NOON, &from_hex(hex)), Some(0));
        assert!(wire::open(&ATLAS, NOON, &from_hex(hex)).is_err());
    }
}

#[test]
fn a_node_reports_a_neighbour_of_another_version_and_takes_nothing_from_it() {
    let (speaker, body) = sample();
    for (node, version) in [(ANN, wire::VERSION + 1), (4, wire::VERSION + 1), (4, wire::VERSION - 1)] {
        let mut valley = Valley::new(1);
        valley.run(1200);
        let troubles = |valley: &mut Valley| valley.with(node, |mesh, now| mesh.troubles(now)).unwrap();
        let header = wire::Header::new(speaker, valley.now);
        let frame =
            wire::seal_as(version, &ATLAS, header, header.ticks(valley.now), &body.emit(&ATLAS, speaker));
        valley.hear(node, &frame[..frame.len() - 1], Sf7, 5.0);
        assert_eq!(troubles(&mut valley), []);
        valley.hear(node, &frame, Sf7, 5.0);
        let name = ATLAS.charter().survey.site(speaker.site()).name.clone();
        let trouble = Trouble::OtherVersion { is_newer: version > wire::VERSION, is_relay: true, name };
        assert_eq!(troubles(&mut valley), [trouble]);
        assert!(valley.delivers(ANN, EVE, Urgency::Text, 3600, 2));
        valley.run(3600);
        assert_eq!(troubles(&mut valley), []);
        assert!((0..=EVE).all(|node| !valley.has(node, b"see you at six")));
    }
}

#[test]
fn a_frame_with_any_bit_changed_or_from_long_ago_does_not_open() {
    let (speaker, body) = sample();
    let (bytes, _) = wire::seal(&ATLAS, NOON, speaker, &body);
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(wire::open(&ATLAS, NOON, &changed).is_err());
    }
    assert!((65..1000).all(|late| wire::open(&ATLAS, NOON + Duration::from_secs(late), &bytes).is_err()));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100_000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn junk_is_refused_or_reads_the_same_when_written_again(bytes in prop::collection::vec(any::<u8>(), 0..24)) {
        prop_assert!(wire::open(&ATLAS, NOON, &bytes).is_err());
        if let Ok((header, body)) = wire::parse_unsealed(&ATLAS, &bytes) {
            let again = [header.emit(&ATLAS), body.emit(&ATLAS, header.speaker)].concat();
            prop_assert_eq!(wire::parse_unsealed(&ATLAS, &again), Ok((header, body)));
        }
    }
}

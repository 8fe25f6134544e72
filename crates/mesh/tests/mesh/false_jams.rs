//! Any member can say in a relay's name that there is a jam or a market, and senders who believe it wait for hours.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::RelayId;
use harrow_charter::Urgency::Text;
use harrow_mesh::Port;
use harrow_mesh::wire::{self, Body, JamAges, Speaker};

use crate::valley::*;

const EVERY_WORD: JamAges = JamAges { ages: [Some(0); 4], is_market_large: true };

/// Ten minutes in which texts cross the valley both ways, for the word to ride with.
fn chat(valley: &mut Valley) {
    for (from, to) in [(ANN, EVE), (EVE, ANN)] {
        valley.send(from, address(to), Text, &valley.now.as_secs().to_le_bytes());
    }
    valley.run(600);
}

fn has_word(valley: &mut Valley, node: usize) -> bool {
    let ports = [Port::Ledger, Port::Post];
    valley
        .with(node, |mesh, now| mesh.is_market_day(now) || ports.iter().any(|&it| mesh.is_jammed(now, it)))
        .unwrap()
}

/// A member in the west says this to the relays there every ten minutes for a day. For how many minutes the east believes it.
fn minutes_believed(valley: &mut Valley, body: &Body) -> usize {
    let speaker = Speaker::Relay { id: RelayId(1), scarcity: Default::default() };
    let is_believed = |_: &u32| {
        let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, body);
        [0, 2].into_iter().for_each(|relay| valley.hear(relay, &frame, Sf7, 6.0));
        chat(valley);
        has_word(valley, EVE)
    };
    10 * (0..6 * 24).filter(is_believed).count()
}

/// The first relay has about this many hours of texts for Alf.
fn jam_the_west(valley: &mut Valley, hours: u16) {
    (0..110 * hours).for_each(|number| valley.send(0, address(ALF), Text, &number.to_le_bytes().repeat(80)));
}

#[test]
fn forged_word_holds_up_the_rest_of_the_valley_for_two_hours_of_a_day_at_most() {
    always(|valley| {
        let minutes = minutes_believed(valley, &Body { jams: EVERY_WORD, ..Body::default() });
        assert!(minutes <= 120, "it was believed for {minutes} minutes");
    });
}

#[test]
fn true_word_is_believed_across_the_valley_for_as_long_as_the_jam_lasts() {
    always(|valley| {
        jam_the_west(valley, 10);
        (0..6).for_each(|_| chat(valley));
        for _ in 0..6 * 7 {
            chat(valley);
            assert!(has_word(valley, 7));
        }
    });
}

#[test]
fn the_codes_of_a_past_jam_attest_no_other() {
    always(|valley| {
        jam_the_west(valley, 2);
        (0..6 * 8).for_each(|_| chat(valley));
        assert!(!has_word(valley, EVE));
        let said = valley.frames.iter().filter(|(_, node, _)| *node == 1);
        let attestation = said
            .filter_map(|(at, _, it)| wire::open(&valley.atlas, *at, &it.bytes).ok()?.body.attestation)
            .max_by_key(|it| it.codes.len());
        assert!(attestation.is_some());
        let minutes = minutes_believed(valley, &Body { jams: EVERY_WORD, attestation, ..Body::default() });
        assert!(minutes <= 120, "it was believed for {minutes} minutes");
    });
}

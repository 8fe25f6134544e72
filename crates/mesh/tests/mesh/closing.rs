//! A market ends, though handsets in the next village can take themselves to be in its square.

use std::sync::{Arc, LazyLock};

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{HandsetId, RelayId, SiteId};
use harrow_mesh::Atlas;
use harrow_mesh::wire::{self, Body, Hint, JamAges, Speaker};

use crate::valley::*;

const VILLAGERS: usize = 20;
const SQUARE_RELAY: usize = 3;
/// How that relay is heard in the square, and in the west. A frame that is heard at one fits the other too.
const SQUARE_DB: f32 = 14.0;
const WEST_DB: f32 = 3.0;

/// Everybody lives in the west, within earshot of the square's relay.
static NEXT_VILLAGE: LazyLock<Arc<Atlas>> = LazyLock::new(|| {
    atlas_of(BAND, with_link(survey(), SQUARE_RELAY as u16, WEST.0, Some(WEST_DB)), &[WEST; VILLAGERS])
});

/// An empty frame from a villager who takes themselves to be at this spot.
fn hear_villager(valley: &mut Valley, hearer: usize, villager: usize, spot: SiteId, snr_db: f32) {
    let speaker = Speaker::Handset { id: HandsetId::at(villager), spot, hint: Hint::NONE };
    let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &Body::default());
    valley.hear(hearer, &frame, Sf7, snr_db);
    valley.run(1);
}

fn is_market_on_after_villagers_are_heard_at(snr_db: f32) -> bool {
    let mut valley = Valley::of(NEXT_VILLAGE.clone(), 0);
    (0..VILLAGERS).for_each(|villager| hear_villager(&mut valley, SQUARE_RELAY, villager, MARKET, snr_db));
    valley.with(SQUARE_RELAY, |mesh, now| mesh.is_market_day(now)).unwrap()
}

#[test]
fn those_who_say_they_are_in_the_square_make_a_market_only_if_they_are_louder_than_from_home() {
    assert!(!is_market_on_after_villagers_are_heard_at(WEST_DB + 6.0));
    assert!(is_market_on_after_villagers_are_heard_at(WEST_DB + 18.0));
}

/// Ann hears the square's relay 14 dB louder than she should at home. She can hear no other.
fn after_a_loud_frame(is_market_on: bool) -> Valley {
    let mut valley = Valley::of(NEXT_VILLAGE.clone(), 0);
    (0..RELAYS + VILLAGERS).filter(|&node| node != ANN).for_each(|node| valley.switch_off(node));
    hear_square_relay(&mut valley, WEST_DB + 14.0, is_market_on);
    valley
}

fn hear_square_relay(valley: &mut Valley, snr_db: f32, is_market_on: bool) {
    let speaker = Speaker::Relay { id: RelayId::at(SQUARE_RELAY), scarcity: Default::default() };
    let body = Body {
        jams: JamAges { ages: [None, None, is_market_on.then_some(0), None], ..JamAges::default() },
        ..Body::default()
    };
    let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &body);
    valley.hear(ANN, &frame, Sf7, snr_db);
}

fn is_in_square(valley: &mut Valley) -> bool {
    valley.with(ANN, |mesh, _| mesh.is_in_square()).unwrap()
}

#[test]
fn one_loud_frame_takes_a_handset_to_the_square_only_while_a_market_is_on() {
    assert!(!is_in_square(&mut after_a_loud_frame(false)));
    assert!(is_in_square(&mut after_a_loud_frame(true)));
}

#[test]
fn one_whose_home_sounds_like_the_square_takes_itself_to_be_home_when_the_market_is_over() {
    let valley = &mut after_a_loud_frame(true);
    for is_market_on in [true, false] {
        for _ in 0..12 {
            valley.run(300);
            hear_square_relay(valley, (SQUARE_DB + WEST_DB) / 2.0, is_market_on);
        }
        assert_eq!(is_in_square(valley), is_market_on);
    }
}

#[test]
fn neighbours_who_take_themselves_to_be_in_the_square_do_not_take_the_village_with_them() {
    let valley = &mut Valley::of(NEXT_VILLAGE.clone(), 0);
    (1..VILLAGERS).for_each(|villager| hear_villager(valley, ANN, villager, MARKET, 16.0));
    assert!(!is_in_square(valley));
}

#[test]
fn one_who_cannot_tell_two_places_apart_sends_word_less_and_less_often() {
    let valley = &mut Valley::of(NEXT_VILLAGE.clone(), 0);
    for spot in [EAST, WEST].into_iter().cycle().take(60) {
        valley.carry(ANN, spot);
        let beacon = valley.beacon(if spot == EAST { 7 } else { 0 }, valley.now);
        valley.hear(ANN, &beacon, Sf7, 14.0);
        valley.run(120);
    }
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == ANN);
    let opened = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
    let mut words = Vec::from_iter(opened.flat_map(|frame| frame.body.pieces).map(|(_, piece)| piece.as_of));
    words.dedup();
    assert!((4..15).contains(&words.len()), "{} words of 60 moves", words.len());
}

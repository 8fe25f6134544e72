//! A spot whose handsets listen above SF7. Each frame for them costs its relay as much as three to seven others.

use harrow_base::Duration;
use harrow_base::radio::Frame;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::Survey;
use harrow_charter::Urgency::Text;
use harrow_mesh::wire::{self, Hop, Opened};

use crate::valley::*;

/// The relay that reaches the hollow.
const KEEPER: usize = 5;

fn frames_of(valley: &Valley, sender: usize, first: usize) -> impl Iterator<Item = (&Frame, Opened)> {
    let frames = valley.frames[first..].iter().filter(move |(_, node, _)| *node == sender);
    frames.filter_map(|(at, _, it)| Some((it, wire::open(&valley.atlas, *at, &it.bytes).ok()?)))
}

/// Sends so many texts with this gap between them, and returns them.
fn write(valley: &mut Valley, from: usize, to: usize, count: usize, gap_s: u64) -> Vec<Vec<u8>> {
    let send = |_| {
        let text = valley.now.as_secs().to_le_bytes().repeat(3);
        valley.send(from, address(to), Text, &text);
        valley.run(gap_s);
        text
    };
    (0..count).map(send).collect()
}

/// What the keeper has spent on its last hops since that frame.
fn last_hops(valley: &Valley, first: usize) -> Duration {
    frames_of(valley, KEEPER, first)
        .filter(|(_, it)| it.body.pieces.iter().any(|(hop, _)| *hop == Hop::Pocket))
        .map(|(frame, _)| frame.tuning.sf.time_on_air(frame.bytes.len()))
        .sum()
}

#[test]
fn a_backlogged_relay_gathers_its_slow_acks_into_few_frames() {
    for seed in 0..5 {
        let valley = &mut Valley::new(seed);
        (0..400u16)
            .for_each(|number| valley.send(KEEPER, address(6), Text, &number.to_le_bytes().repeat(80)));
        valley.run(1200);
        let first = valley.frames.len();
        let texts = write(valley, HAL, MAX, 60, 60);
        let slow = frames_of(valley, KEEPER, first).filter(|(frame, _)| frame.tuning.sf > Sf7).count();
        let sendings = frames_of(valley, HAL, first).map(|(_, it)| it.body.pieces.len()).sum::<usize>();
        assert!(slow <= 12, "{slow} slow frames in an hour, seed {seed}");
        assert!(sendings <= 120, "{sendings} sendings of 60 texts, seed {seed}");
        valley.run(6 * 3600);
        assert!(texts.iter().all(|text| valley.has(MAX, text)), "seed {seed}");
    }
}

/// The hollow's keeper does not reach it at all. Of the two relays that do, one keeps a spot that sounds much like it.
fn surveys_with_a_false_keeper() -> [Survey; 2] {
    let links = [(5, EAST, Some(-3.0)), (6, EAST, None), (7, EAST, None), (6, HOLLOW, Some(-11.0))];
    let both = links.into_iter().fold(survey(), |all, (relay, spot, db)| with_link(all, relay, spot.0, db));
    [with_link(both.clone(), 4, HOLLOW.0, Some(-3.0)), with_link(both, 6, HOLLOW.0, Some(-6.0))]
}

#[test]
fn a_handset_that_hears_texts_arrive_at_its_spot_does_not_go_to_and_fro_though_its_keeper_is_silent() {
    let [told, truth] = surveys_with_a_false_keeper();
    let moves = |seed| {
        let valley = &mut Valley::with_links(atlas_of(BAND, told.clone(), &HOMES), &truth, seed);
        write(valley, HAL, MAX, 3, 300);
        let texts = write(valley, MAX, HAL, 144, 300);
        let mut spots: Vec<_> = frames_of(valley, HAL, 0).map(|(_, it)| it.speaker.site()).collect();
        spots.dedup();
        valley.run(2 * 3600);
        assert!(texts.iter().all(|text| valley.has(HAL, text)), "seed {seed}");
        spots.len() - 1
    };
    let moves: Vec<_> = (0..10).map(moves).collect();
    assert!(moves.iter().sum::<usize>() <= 10, "moves in twelve hours: {moves:?}");
}

#[test]
fn a_handset_whose_link_is_better_than_surveyed_is_reached_at_sf7_while_it_peeks() {
    for seed in 0..5 {
        let valley =
            &mut Valley::with_links(ATLAS.clone(), &with_link(survey(), 5, HOLLOW.0, Some(-3.0)), seed);
        valley.restart_with_clock_error(HAL, 10);
        write(valley, MAX, HAL, 40, 200);
        let first = valley.frames.len();
        let texts = write(valley, MAX, HAL, 50, 200);
        // One frame at SF9 takes 270 ms.
        let each = last_hops(valley, first) / 50;
        assert!(each < Duration::from_millis(170), "{each:?} a text, seed {seed}");
        valley.run(3600);
        assert!(texts.iter().all(|text| valley.has(HAL, text)), "seed {seed}");
    }
}

#[test]
fn no_slow_frame_is_sent_to_a_handset_while_it_peeks() {
    let valley = &mut Valley::new(1);
    write(valley, MAX, HAL, 100, 101);
    let slow = valley.frames.iter().filter(|(_, node, frame)| *node == KEEPER && frame.tuning.sf > Sf7);
    let has_piece = |(at, _, frame): &&(_, _, Frame)| {
        wire::open(&valley.atlas, *at, &frame.bytes).is_ok_and(|it| !it.body.pieces.is_empty())
    };
    let phases: Vec<_> = slow.filter(has_piece).map(|(at, ..)| at.as_secs() % 24).collect();
    assert!(phases.len() >= 100 && phases.iter().all(|phase| (3..23).contains(phase)), "{phases:?}");
}

//! If a path exists, a parcel that is sent again and again finds it.

use harrow_base::radio::Purpose;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::Urgency::{self, Payment, Text};
use harrow_charter::{Class, Parcel, RelayId, SiteId, Survey, WardId};
use harrow_mesh::Port;
use harrow_mesh::wire::{self, Body, End, Hop, Part, Piece, Speaker};

use crate::valley::*;

const HOUR_S: u64 = 3600;

/// Sends ten parcels of this length once each, so far apart, and says how many have come three hours after the last.
fn arrived_of_ten(
    valley: &mut Valley,
    from: usize,
    to: usize,
    urgency: Urgency,
    bytes: usize,
    gap_s: u64,
) -> usize {
    for number in 0..10 {
        valley.send(from, address(to), urgency, &vec![number; bytes]);
        valley.run(gap_s);
    }
    valley.run(3 * HOUR_S);
    (0..10).filter(|&number| valley.has(to, &vec![number; bytes])).count()
}

/// The usual valley, in which each of these spots hears just these relays.
fn survey_with(spots: &[(SiteId, &[(u16, f32)])]) -> Survey {
    let mut survey = survey();
    for (&(spot, relays), relay) in spots.iter().flat_map(|spot| (0..8).map(move |relay| (spot, relay))) {
        survey = with_link(survey, relay, spot.0, relays.iter().find(|it| it.0 == relay).map(|it| it.1));
    }
    survey
}

/// Relay 2 is thought to reach the west, and does not. Relays 0 and 1 do.
fn with_a_false_last_hop(story: impl Fn(&mut Valley)) {
    let truth = with_link(survey(), 1, WEST.0, Some(3.0));
    always_in(&atlas_of(BAND, with_link(truth.clone(), 2, WEST.0, Some(3.0)), &HOMES), &truth, story);
}

#[test]
fn a_payments_answer_goes_round_a_last_hop_that_does_not_work() {
    with_a_false_last_hop(|valley| assert!(arrived_of_ten(valley, 5, ANN, Payment, 30, 1800) >= 8));
}

#[test]
fn a_text_goes_round_a_last_hop_that_does_not_work_while_the_keeper_is_off() {
    with_a_false_last_hop(|valley| {
        valley.switch_off(0);
        valley.run(HOUR_S);
        assert!(arrived_of_ten(valley, EVE, ANN, Text, 30, 1800) >= 8);
    });
}

/// The survey says that the east hears relay 6 too. A handset that takes a spot for its neighbour is in the same case.
#[test]
fn one_who_hears_only_the_keeper_is_reached_at_home_and_on_a_visit() {
    let atlas = atlas_of(BAND, survey_with(&[(EAST, &[(6, 6.0), (7, 14.0)])]), &HOMES);
    always_in(&atlas, &survey_with(&[(EAST, &[(7, 14.0)])]), |valley| {
        valley.carry(ANN, EAST);
        valley.run(2 * HOUR_S);
        for reader in [EVE, ANN] {
            assert!(valley.delivers(ALF, reader, Text, HOUR_S, 4), "node {reader}");
            assert!(valley.delivers(1, reader, Payment, 120, 4), "node {reader}");
        }
    });
}

/// Hal's home and the east both hear relay 6, so all that he hears in the east could have been heard at home.
#[test]
fn a_visitor_to_the_next_village_is_reached_though_its_keeper_is_dead() {
    let survey = survey_with(&[(HOLLOW, &[(5, 14.0), (6, 0.0)]), (EAST, &[(6, 0.0), (7, 14.0)])]);
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        valley.switch_off(7);
        valley.carry(HAL, EAST);
        valley.run(2 * HOUR_S);
        assert!(valley.delivers(ALF, HAL, Text, HOUR_S, 48) && valley.delivers(1, HAL, Payment, 300, 48));
    });
}

/// What Ann hears in the west would also fit the hollow, but for how seldom she hears its keeper.
#[test]
fn a_handset_whose_keeper_is_dead_does_not_go_to_and_fro_for_ever() {
    let west = [(0, 6.0), (1, -3.0), (2, -10.0)];
    let survey = survey_with(&[(WEST, &west), (HOLLOW, &[(1, -3.0), (2, -2.0)]), (EAST, &[(1, 14.0)])]);
    let atlas = atlas_of(BAND, survey, &HOMES);
    let words = |seed| {
        let valley = &mut Valley::of(atlas.clone(), seed);
        valley.switch_off(0);
        valley.run(24 * HOUR_S);
        valley.frames.clear();
        valley.run(24 * HOUR_S);
        let frames = valley.frames.iter().filter(|(_, node, _)| *node == ANN);
        let portions = frames.flat_map(|(.., frame)| &frame.purposes);
        let words = portions.filter(|it| it.packet.is_some() && !it.is_repeat).count();
        assert!(valley.delivers(MAX, ANN, Text, HOUR_S, 8));
        words
    };
    let words: Vec<_> = (0..5).map(words).collect();
    assert!(words.iter().sum::<usize>() < 5 * 12, "on the second day she told of so many moves: {words:?}");
}

/// What Hal hears in the west would also fit his home, whose keeper is up and cannot reach him.
#[test]
fn a_visitor_whose_keeper_is_dead_does_not_take_itself_for_home_for_hours() {
    let west = [(0, 16.0), (1, 2.0), (2, -1.0), (3, -4.0)];
    let hollow = [(1, -7.0), (2, 0.0), (3, 6.0), (4, 10.0), (5, -2.0)];
    let atlas = atlas_of(BAND, survey_with(&[(WEST, &west), (HOLLOW, &hollow)]), &HOMES);
    let missed = |seed| {
        let valley = &mut Valley::of(atlas.clone(), seed);
        valley.switch_off(0);
        valley.carry(HAL, WEST);
        valley.run(24 * HOUR_S);
        10 - arrived_of_ten(valley, EVE, HAL, Text, 30, HOUR_S)
    };
    let missed: Vec<_> = (0..20).map(missed).collect();
    assert!(missed.iter().sum::<usize>() < 20 * 2, "of ten texts, so many did not come: {missed:?}");
}

/// A wallet's later tries go as texts, and bear no age.
fn ask_again(valley: &mut Valley, from: usize, to: usize, bytes: &[u8]) {
    let parcel = Parcel {
        to: address(to),
        urgency: Text,
        class: Class::Plain,
        purpose: Purpose::Upkeep,
        bytes: bytes.into(),
    };
    valley.with(from, |mesh, now| mesh.send(now, Port::Ledger, parcel));
}

/// Hal's home also hears relays 5 and 6. He hears relay 5 so faintly in the east that each answer to a hail can change how he listens.
#[test]
fn nor_does_one_that_keeps_trying_to_send() {
    let hollow = [(1, -5.0), (2, -2.0), (3, 11.0), (4, -2.0), (5, 1.0), (6, -7.0), (7, -9.0)];
    let survey = survey_with(&[(HOLLOW, &hollow), (EAST, &[(4, -16.0), (5, -6.0), (6, -1.0), (7, 9.0)])]);
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        valley.switch_off(7);
        valley.carry(HAL, EAST);
        for number in 0..36 {
            ask_again(valley, HAL, ANN, &[number; 17]);
            valley.run(300);
            valley.send(ANN, address(HAL), Payment, &[number; 5]);
            valley.run(300);
        }
        let count = |node, length| (12..36).filter(|&number| valley.has(node, &vec![number; length])).count();
        let (sent, received) = (count(ANN, 17), count(HAL, 5));
        assert!(sent >= 16 && received >= 8, "of the last 24 each way, {sent} got out and {received} in");
    });
}

/// A guest sends no word of its moves, so the market's relays know only that it wrote from the east and then from the west.
#[test]
fn a_guest_is_answered_at_a_place_that_it_had_left() {
    always(|valley| {
        let guest = valley.add_guest(ANN, EAST);
        for next in [WEST, EAST] {
            assert!(valley.delivers(guest, MAX, Payment, 120, 8));
            valley.carry(guest, next);
        }
        for number in 0..8 {
            ask_again(valley, guest, MAX, &[number; 5]);
            valley.run(450);
            for (_, from) in valley.arrivals(MAX, &[number; 5]) {
                valley.send(MAX, from, Payment, b"receipt");
            }
        }
        assert!(valley.has(guest, b"receipt"), "it was not answered within the hour");
    });
}

/// Ann asks a relay that is off, and then goes east.
#[test]
fn an_old_piece_that_is_still_being_tried_does_not_undo_word_of_a_move() {
    let arrived = |seed| {
        let valley = &mut Valley::new(seed);
        valley.switch_off(5);
        ask_again(valley, ANN, 5, &[7; 7]);
        valley.run(600);
        valley.carry(ANN, EAST);
        valley.run(5400);
        arrived_of_ten(valley, MAX, ANN, Payment, 30, 300)
    };
    let arrived: Vec<_> = (0..5).map(arrived).collect();
    assert!(arrived.iter().sum::<usize>() >= 40, "of 10 each: {arrived:?}");
}

/// Whichever of two such words a relay hears last is believed.
#[test]
fn words_of_two_moves_never_bear_one_date() {
    for phase_s in 0..16 {
        let valley = &mut Valley::new(0);
        valley.run(600 + phase_s);
        for relay in [3, 0] {
            valley.hear(ANN, &valley.beacon(relay, valley.now), Sf7, 14.0);
            valley.run(10);
        }
        valley.run(60);
        let frames = valley.frames.iter().filter(|(_, node, _)| *node == ANN);
        let frames = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
        let words = frames.flat_map(|frame| frame.body.pieces).map(|(_, piece)| piece);
        let words: Vec<_> = words.filter(|piece| piece.is_word() && piece.as_of.is_some()).collect();
        let last = words.last().expect("it has sent word");
        let rival = words.iter().find(|word| word.as_of == last.as_of && word.from != last.from);
        assert_eq!(rival, None, "it has the date of the last word, which says {:?}", last.from);
    }
}

/// Relays 1 to 4 each join relay 0 to relay 7. So does a longer way, by 5 and 6.
#[test]
fn a_text_goes_round_four_dead_relays_even_if_it_fills_its_frame() {
    let survey = survey_of_relays(|one, other| match (one, other) {
        (0, 1..=4) | (1..=4, 7) => Some(6.0),
        (0, 5) | (5, 6) | (6, 7) => Some(-4.0),
        _ => None,
    });
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        (1..=4).for_each(|relay| valley.switch_off(relay));
        for bytes in [30, valley.with(0, |mesh, _| mesh.one_frame_bytes()).unwrap()] {
            assert!(arrived_of_ten(valley, 0, 7, Text, bytes, HOUR_S) >= 9, "{bytes} bytes");
        }
        assert!(valley.delivers(0, 7, Payment, 60, 30));
    });
}

/// The survey says that five relays reach the west. Only the faintest of them does.
fn is_reached_by_the_fifth_relay(bytes: impl Fn(&mut Valley) -> usize) -> bool {
    let with_west = |relays| survey_with(&[(WEST, relays), (EAST, &[(7, 14.0)])]);
    let believed = with_west(&[(0, 14.0), (1, 12.0), (2, 10.0), (3, 8.0), (6, -6.0)]);
    let valley = &mut Valley::with_links(atlas_of(BAND, believed, &HOMES), &with_west(&[(6, -6.0)]), 0);
    let answer = vec![7; bytes(valley)];
    (0..200).any(|_| {
        valley.send(0, address(ANN), Text, &answer);
        valley.run(3 * HOUR_S);
        valley.has(ANN, &answer)
    })
}

#[test]
fn every_relay_that_may_reach_a_handset_tries_in_the_end() {
    assert!(is_reached_by_the_fifth_relay(|_| 30));
}

#[test]
fn every_relay_tries_a_piece_that_fills_its_frame() {
    let full = |valley: &mut Valley| valley.with(0, |mesh, _| mesh.one_frame_bytes()).unwrap();
    assert!(is_reached_by_the_fifth_relay(full), "the piece has no room to name a fourth relay");
}

#[test]
fn and_every_piece_of_the_longest_parcel() {
    assert!(is_reached_by_the_fifth_relay(|_| Parcel::BYTES_MAX));
}

/// Relay 0 finds relays 1 to 3 dead, and only relay 4 can find that the next best way is dead too.
#[test]
fn a_long_text_goes_round_a_fourth_dead_relay_that_it_meets_later() {
    let survey = survey_of_relays(|one, other| match (one, other) {
        (0, 1..=3) | (1..=3, 7) => Some(9.0),
        (0, 4) | (4, 5) | (5, 7) => Some(-4.0),
        (4, 6) | (6, 7) => Some(-7.0),
        _ => None,
    });
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        [1, 2, 3, 5].into_iter().for_each(|relay| valley.switch_off(relay));
        assert!(arrived_of_ten(valley, 0, 7, Text, 400, HOUR_S) >= 9);
    });
}

/// Relays 1 to 4 each seem to join relay 0 to relay 5, which is dead. The longer way is by relay 6.
#[test]
fn a_piece_that_is_turned_back_before_it_was_acked_is_not_lost() {
    let survey = survey_of_relays(|one, other| match (one, other) {
        (0, 1..=4) | (1..=4, 5) | (5, 7) => Some(9.0),
        (0, 6) | (6, 7) => Some(-9.0),
        _ => None,
    });
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        valley.switch_off(5);
        assert!(arrived_of_ten(valley, 0, 7, Text, 400, HOUR_S) >= 9);
    });
}

/// One sending was not cut, one was halved and one was halved again. Some pieces of each were lost.
#[test]
fn pieces_of_different_cuts_fit_together() {
    let valley = &mut Valley::new(0);
    let whole: Vec<u8> = (0..240).collect();
    for (index, count) in [(0, 4), (2, 8), (0, 2), (1, 8), (7, 8), (2, 4), (6, 8)] {
        assert!(!valley.has(0, &whole));
        let bytes = whole.chunks(whole.len() / usize::from(count)).nth(index.into()).unwrap();
        let [from, to] = [1, 0].map(|id| End::Relay(RelayId(id)));
        let part = Some(Part { check: Part::check_of(&whole), index, count });
        hand_over(valley, 1, 0, Piece { part, ..Piece::new(Port::Post, Text, from, to, bytes.into()) });
    }
    assert!(valley.has(0, &whole));
}

/// Relay 7 has no seat in the ward. It must halve the piece, and has yet to find for itself that relay 6 is dead.
#[test]
fn the_halves_of_a_piece_for_a_ward_go_to_a_seat_that_is_not_to_be_gone_round() {
    let (ward, dead) = (WardId(0), [0, 1, 2, 6]);
    assert!(!ATLAS.charter().ward(ward).seats.contains(&RelayId(7)));
    always(|valley| {
        dead.into_iter().for_each(|relay| valley.switch_off(relay));
        let bytes = vec![7; valley.with(7, |mesh, _| mesh.one_frame_bytes()).unwrap()];
        let piece = Piece::new(Port::Ledger, Text, End::Relay(RelayId(5)), End::Ward(ward), bytes.clone());
        hand_over(valley, 5, 7, Piece { avoid: dead.map(RelayId::at).into(), ..piece });
        valley.run(HOUR_S);
        assert!(valley.has(5, &bytes));
        // In so small a valley the whole piece would just have fitted.
        let frames = valley.frames.iter().filter_map(|(at, _, it)| wire::open(&ATLAS, *at, &it.bytes).ok());
        assert!(
            frames.flat_map(|it| it.body.pieces).any(|(_, piece)| piece.part.is_some()),
            "it was not halved"
        );
    });
}

fn hand_over(valley: &mut Valley, from: usize, to: usize, piece: Piece) {
    let hop = Hop::Relay { near: RelayId::at(to), far: None };
    let body = Body { pieces: vec![(hop, piece)], ..Body::default() };
    let speaker = Speaker::Relay { id: RelayId::at(from), scarcity: Default::default() };
    valley.hear(to, &wire::seal(&valley.atlas, valley.now, speaker, &body).0, Sf7, 6.0);
}

//! The east and the hollow are one village, of thirty handsets each.

use std::sync::Arc;

use harrow_base::radio::Purpose;
use harrow_charter::Survey;
use harrow_charter::Urgency::{Errand, Text};
use harrow_mesh::Atlas;
use harrow_mesh::wire::Summary;

use crate::valley::*;

const WRITER: usize = RELAYS;
const READER: usize = RELAYS + 30;
const STRANGER: usize = RELAYS + 60;

fn one_village(mut survey: Survey) -> Arc<Atlas> {
    survey.sites[HOLLOW.index()].village = survey.sites[EAST.index()].village.clone();
    atlas_of(BAND, survey, &[&[EAST; 30][..], &[HOLLOW; 30], &[WEST]].concat())
}

/// Sends forty texts, which must all arrive. Returns how often relay 7 sent one.
fn sendings_by_the_keeper(survey: Survey, writer: usize) -> usize {
    let valley = &mut Valley::of(
        one_village(with_link(with_link(survey, 7, HOLLOW.0, Some(10.0)), 5, HOLLOW.0, None)),
        0,
    );
    for number in 0..40 {
        valley.send(writer, address(READER), Text, &[number; 30]);
        valley.run(600);
        assert!(valley.has(READER, &[number; 30]), "text {number}");
    }
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == 7);
    frames.flat_map(|(.., frame)| &frame.purposes).filter(|it| it.purpose == Purpose::Texts).count()
}

#[test]
fn neighbours_forward_a_text_over_a_link_that_works_one_time_in_ten() {
    let sendings = sendings_by_the_keeper(with_link(survey(), EAST.0, HOLLOW.0, Some(-11.3)), WRITER);
    assert!(sendings <= 6, "{sendings}");
}

#[test]
fn the_keeper_carries_it_where_no_neighbour_can() {
    assert!(sendings_by_the_keeper(survey(), WRITER) >= 40);
}

#[test]
fn a_village_that_overhears_the_last_hop_but_one_spares_its_keeper_the_last() {
    let survey = with_link(with_link(survey(), 5, 7, None), 6, HOLLOW.0, Some(-11.3));
    let sendings = sendings_by_the_keeper(survey, STRANGER);
    assert!(sendings <= 12, "{sendings}");
}

#[test]
fn a_summary_that_is_cut_short_is_not_read() {
    assert!(Summary::parse(&[]).is_err());
    // A query that counts one digest, and has three bits of it.
    assert!(Summary::parse(&[0b1111_1000]).is_err());
    // And an answer that has three, and a traveller's list.
    assert!(Summary::parse(&[0b1000_0000, 0b0001_1000]).is_err());
    assert!(Summary::parse(&[0b1011_1000]).is_err());
}

/// The frames in which relay 4, which is sending for a third of its budget, passes on twenty acks.
fn frames_with_acks(valley: &mut Valley) -> Vec<Vec<Purpose>> {
    for number in 0..50 {
        valley.send(4, address(5), Text, &[number; 130]);
        if (20..40).contains(&number) {
            valley.send(ANN, address(EVE), Errand, &[number; 5]);
        }
        valley.run(90);
    }
    valley.run(900);
    assert!((20..40).all(|number| valley.has(EVE, &[number; 5])));
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == 4);
    let purposes = frames.map(|(.., frame)| Vec::from_iter(frame.purposes.iter().map(|it| it.purpose)));
    purposes.filter(|it| it.contains(&Purpose::Acks)).collect()
}

#[test]
fn at_a_relay_with_texts_to_send_a_texts_ack_takes_no_frame_of_its_own() {
    let frames = frames_with_acks(&mut Valley::of(atlas_of(BAND, single_file(), &HOMES), 0));
    let alone = frames.iter().filter(|it| !it.contains(&Purpose::Texts)).count();
    assert!(frames.len() >= 5 && alone <= 2, "{alone} of {}", frames.len());
}

/// No piece can pass relay 4 by.
fn single_file() -> Survey {
    with_link(survey(), 3, 5, None)
}

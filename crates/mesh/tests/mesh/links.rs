//! Links are measured, and the survey is only the first guess.

use harrow_charter::SiteId;
use harrow_charter::Urgency::Text;
use harrow_mesh::wire::{self, Advertisement, End};

use crate::valley::{ANN, ATLAS, EVE, RELAYS, Valley, WEST, address, survey, with_link};

/// Sends so many texts across the valley, three minutes apart, and says how many have not come half an hour later.
fn late_of(valley: &mut Valley, count: usize) -> usize {
    let first = valley.frames.len();
    let texts: Vec<_> = (first..first + count).map(usize::to_le_bytes).collect();
    for text in &texts {
        valley.send(ANN, address(EVE), Text, text);
        valley.run(180);
    }
    valley.run(1800);
    texts.iter().filter(|text| !valley.has(EVE, *text)).count()
}

fn advertisements(valley: &Valley) -> Vec<Advertisement> {
    let frames = valley.frames.iter().filter(|(_, node, _)| *node < RELAYS);
    let opened = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
    let pieces = opened.flat_map(|frame| frame.body.pieces).filter(|(_, piece)| piece.to == End::Nearby);
    pieces.map(|(_, piece)| Advertisement::parse(&valley.atlas, &piece.bytes).unwrap()).collect()
}

#[test]
fn a_true_survey_leaves_nothing_to_advertise() {
    for seed in 0..5 {
        let valley = &mut Valley::new(seed);
        late_of(valley, 100);
        assert_eq!(advertisements(valley), []);
    }
}

#[test]
fn a_link_that_has_faded_is_advertised_and_texts_go_on_arriving() {
    for seed in 0..5 {
        let valley = &mut Valley::with_links(ATLAS.clone(), &with_link(survey(), 1, 2, Some(-9.0)), seed);
        late_of(valley, 100);
        let is_faded = |&(site, offset_db): &(SiteId, i8)| [1, 2].contains(&site.0) && offset_db <= -10;
        assert!(advertisements(valley).iter().any(|it| it.0.iter().any(is_faded)), "seed {seed}");
        assert_eq!(late_of(valley, 20), 0, "seed {seed}");
    }
}

#[test]
fn a_gross_error_in_the_survey_does_not_keep_a_handset_moving() {
    for seed in 0..5 {
        let valley = &mut Valley::with_links(ATLAS.clone(), &with_link(survey(), 1, WEST.0, Some(7.0)), seed);
        late_of(valley, 100);
        let since = valley.frames.len();
        late_of(valley, 40);
        let frames = valley.frames[since..].iter().filter(|(_, node, _)| *node == ANN);
        let mut opened =
            frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
        assert!(opened.all(|frame| frame.speaker.site() == WEST), "seed {seed}");
    }
}

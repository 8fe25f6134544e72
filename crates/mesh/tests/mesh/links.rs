//! Links are measured, and the survey is only the first guess.

use harrow_base::Start;
use harrow_base::radio::Frame;
use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf10};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{RelayId, SiteId, Survey};
use harrow_mesh::Role;
use harrow_mesh::wire::{self, Advertisement, End, Hop};

use crate::valley::*;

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
        let is_faded =
            |(site, &level_db): (&SiteId, &Option<i8>)| [1, 2].contains(&site.0) && level_db <= Some(-4);
        assert!(advertisements(valley).iter().any(|it| it.levels.iter().any(is_faded)), "seed {seed}");
        assert_eq!(late_of(valley, 20), 0, "seed {seed}");
    }
}

#[test]
fn a_correction_that_has_been_flooded_is_not_sent_again_for_hours() {
    for seed in 0..5 {
        let valley = &mut Valley::with_links(ATLAS.clone(), &with_link(survey(), 1, 2, Some(-9.0)), seed);
        late_of(valley, 100);
        let frames = advertisements(valley).len();
        // Each end of the link may advertise once an hour, and each relay may pass that on.
        assert!((1..=2 * 5 * RELAYS).contains(&frames), "{frames} frames, seed {seed}");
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

/// Ann and Eve write to each other so many times, six minutes apart. Says how many have come half an hour later.
fn exchange(valley: &mut Valley, count: u64) -> usize {
    let texts: Vec<_> = (0..count).map(|number| (valley.now.as_secs() + number).to_le_bytes()).collect();
    for text in &texts {
        valley.send(ANN, address(EVE), Text, text);
        valley.send(EVE, address(ANN), Text, text);
        valley.run(360);
    }
    valley.run(1800);
    texts.iter().map(|text| usize::from(valley.has(EVE, text)) + usize::from(valley.has(ANN, text))).sum()
}

/// For each draw of luck, how many of 20 texts arrive three hours after a fade of six hours.
fn after_a_fade_of(db: f32) -> Vec<usize> {
    let play = |seed| {
        let valley = &mut Valley::new(seed);
        exchange(valley, 5);
        valley.medium.fade(db);
        exchange(valley, 60);
        valley.medium.fade(0.0);
        valley.run(3 * 3600);
        exchange(valley, 10)
    };
    (0..10).map(play).collect()
}

#[test]
fn texts_cross_three_hours_after_a_deep_fade_has_cleared() {
    for db in [14.0, 18.0] {
        let arrived = after_a_fade_of(db);
        assert!(arrived.iter().all(|&count| count >= 18), "of 20 texts, after {db} dB: {arrived:?}");
    }
}

/// Every link between two relays is truly 18 dB weaker than the steward thought, and works well at SF8.
#[test]
fn a_survey_that_is_far_too_hopeful_costs_only_time() {
    let [believed, truth] = [12.0, -6.0].map(|snr_db| {
        let mut survey = survey();
        for (from, site) in survey.sites.iter_mut().enumerate().take(8) {
            let is_next = |to: SiteId| to.index() < 8 && to.index().abs_diff(from) == 1;
            site.links
                .to_mut()
                .iter_mut()
                .filter(|link| is_next(link.to))
                .for_each(|link| link.snr_db = snr_db);
        }
        survey
    });
    let on_the_fifth_day = |believed| {
        let valley = &mut Valley::with_links(atlas_of(BAND, believed, &HOMES), &truth, 0);
        for _ in 0..8 {
            exchange(valley, 10);
            valley.run(10 * 3600);
        }
        exchange(valley, 10)
    };
    assert!(on_the_fifth_day(truth.clone()) >= 18, "the control, with a true survey");
    let arrived = on_the_fifth_day(believed);
    assert!(arrived >= 15, "{arrived} of 20 texts arrived");
}

/// The west village hears only relay 0. Nine frames in ten get across -3 dB at SF7, and at -12 dB hardly any do.
#[test]
fn texts_cross_a_weak_link_to_a_handset_that_was_surveyed_as_strong() {
    let with_west_at = |snr_db| with_link(with_link(survey(), 1, WEST.0, None), 0, WEST.0, Some(snr_db));
    for (surveyed_db, true_db) in [(3.0, -3.0), (5.0, -3.0), (9.0, -3.0), (3.0, -12.0)] {
        always_in(
            &atlas_of(BAND, with_west_at(surveyed_db), &[WEST, WEST, EAST]),
            &with_west_at(true_db),
            |valley| {
                valley.run(3 * 3600);
                assert!(valley.delivers(ANN, EVE, Text, 3600, 4), "out, at {surveyed_db} and {true_db} dB");
                assert!(
                    valley.delivers(EVE, ANN, Text, 3600, if true_db < -3.0 { 24 } else { 4 }),
                    "in, at {surveyed_db} and {true_db} dB"
                );
            },
        );
    }
}

/// Relay 2 starts afresh, so all that it knows of its link with relay 1 is what relay 1 says.
#[test]
fn a_true_advertisement_is_believed() {
    let advised: Vec<_> = (0..6).map(sf_on_an_advertisement).collect();
    assert!(advised.iter().any(|&sf| sf > Sf7), "{advised:?}");
}

fn sf_on_an_advertisement(seed: u64) -> SpreadingFactor {
    let valley = &mut Valley::with_links(ATLAS.clone(), &with_link(survey(), 1, 2, Some(-9.0)), seed);
    late_of(valley, 100);
    let advertisement = loop {
        valley.frames.clear();
        valley.run(10);
        let is_its_own = |(at, node, frame): &&(_, usize, harrow_base::radio::Frame)| {
            let pieces = wire::open(&valley.atlas, *at, &frame.bytes).map_or(Vec::new(), |it| it.body.pieces);
            *node == 1
                && pieces.iter().any(|(_, it)| (it.from, it.to) == (End::Relay(RelayId(1)), End::Nearby))
        };
        if let Some((.., frame)) = valley.frames.iter().find(is_its_own) {
            break frame.bytes.clone();
        }
    };
    (0..RELAYS).for_each(|relay| valley.switch_off(relay));
    let way_after = |valley: &mut Valley, heard: &[u8]| {
        valley.start(2, Role::Relay { id: RelayId(2), secret: secret(2) }, Start::Founding);
        valley.hear(2, heard, Sf10, 6.0);
        valley.run(301);
        valley.frames.clear();
        valley.send(2, address(1), Text, b"how loud?");
        valley.run(2);
        valley.switch_off(2);
        let (at, _, frame) = valley.frames.iter().find(|it| it.1 == 2).unwrap();
        let (hop, _) = wire::open(&valley.atlas, *at, &frame.bytes).unwrap().body.pieces[0];
        (frame.tuning.sf, hop.relays().next())
    };
    // By how faint the link is said to be, the text goes more slowly or by another relay.
    let (advised, surveyed) = (way_after(valley, &advertisement), way_after(valley, &[]));
    assert_eq!(surveyed, (Sf7, Some(RelayId(1))), "seed {seed}");
    assert!(advised.0 > Sf7 || advised.1.is_some_and(|it| it != RelayId(1)), "{advised:?}, seed {seed}");
    advised.0
}

#[test]
fn a_lost_handset_does_not_turn_to_a_spreading_factor_at_which_it_would_have_missed_the_frame() {
    let valley = &mut Valley::of(atlas_of(BAND, with_link(survey(), 2, WEST.0, Some(-12.0)), &[WEST]), 0);
    (0..RELAYS).for_each(|relay| valley.switch_off(relay));
    let last_body = |valley: &Valley| {
        let (at, _, frame) = valley.frames.last()?;
        Some(wire::open(&valley.atlas, *at, &frame.bytes).ok()?.body)
    };
    let listening_after = |valley: &mut Valley, relay: usize, snr_db: f32| {
        valley.hear(ANN, &valley.beacon(relay, valley.now), Sf10, snr_db);
        valley.frames.clear();
        valley.run(60);
        last_body(valley).unwrap().listening
    };
    valley.send(ANN, address(0), Payment, b"anyone");
    let is_lost = (0..3600).any(|_| {
        valley.run(1);
        last_body(valley).is_some_and(|body| body.hail)
    });
    assert!(is_lost);
    assert_eq!(listening_after(valley, 2, -12.0), Sf10);
    assert_eq!(listening_after(valley, 0, -14.5), Sf10);
    assert!(listening_after(valley, 0, 14.0) < Sf10);
}

#[test]
fn a_keeper_whose_link_is_only_in_the_survey_always_leaves_the_last_hop_to_another() {
    let surveyed = with_link(survey(), 6, EAST.0, Some(8.0));
    let (atlas, true_links) =
        (atlas_of(BAND, surveyed.clone(), &[EAST; 20]), with_link(surveyed, 7, EAST.0, None));
    let is_prompt = |&seed: &u64| {
        let valley = &mut Valley::with_links(atlas.clone(), &true_links, seed);
        valley.send(7, address(RELAYS), Text, b"a letter");
        valley.run(900);
        valley.has(RELAYS, b"a letter")
    };
    let prompt = (0..20).filter(is_prompt).count();
    assert!(prompt >= 19, "{prompt} of 20");
}

/// The frames with mail that a relay sends for 20 texts across the valley, once it has had five hours to measure its links.
fn mail_frames_of(
    relay: usize,
    surveyed: Survey,
    true_links: &Survey,
    seed: u64,
) -> Vec<(SpreadingFactor, Hop)> {
    let valley = &mut Valley::with_links(atlas_of(BAND, surveyed, &HOMES), true_links, seed);
    exchange(valley, 45);
    let since = valley.frames.len();
    assert_eq!(late_of(valley, 20), 0, "seed {seed}");
    let hop_of = |(at, _, frame): &(_, _, Frame)| {
        let pieces = wire::open(&valley.atlas, *at, &frame.bytes).ok()?.body.pieces;
        pieces.iter().find(|(_, piece)| piece.is_mail()).map(|(hop, _)| (frame.tuning.sf, *hop))
    };
    valley.frames[since..].iter().filter(|(_, node, _)| *node == relay).filter_map(hop_of).collect()
}

/// By the survey, every other relay is uphill of it.
#[test]
fn a_relay_makes_no_last_hop_over_a_link_that_is_only_in_the_survey() {
    let true_links = with_link(with_link(survey(), 4, 6, None), 5, 7, None);
    for seed in 0..5 {
        let frames =
            mail_frames_of(5, with_link(true_links.clone(), 5, EAST.0, Some(6.0)), &true_links, seed);
        assert!(frames.len() >= 20 && frames.iter().all(|&(_, hop)| hop != Hop::Pocket), "{frames:?}");
    }
}

#[test]
fn texts_go_round_a_link_that_the_survey_overrates_though_it_is_the_only_way_downhill() {
    let row = with_link(with_link(survey(), 1, 3, None), 3, 5, None);
    let surveyed = with_link(with_link(row.clone(), 2, 4, Some(6.0)), 3, 4, Some(-8.0));
    for seed in 0..5 {
        let frames = mail_frames_of(2, surveyed.clone(), &with_link(row.clone(), 2, 4, Some(-12.0)), seed);
        assert!(frames.iter().filter(|&&(sf, _)| sf != Sf7).count() <= 5, "{frames:?}");
    }
}

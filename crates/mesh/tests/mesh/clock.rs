//! The time by radio.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency::{Payment, Text};
use harrow_mesh::wire;

use crate::valley::{
    ANN, EVE, HAL, HOMES, MAX, RELAYS, Valley, WEST, address, always, always_in, as_a_rule, atlas_of,
    survey_of_relays,
};
use harrow_base::radio::Band;

const HOUR_S: u64 = 3600;
const YEAR_S: i64 = 365 * 86_400;

fn error_s(valley: &mut Valley, node: usize) -> f64 {
    (valley.with(node, |mesh, now| mesh.date(now)).unwrap().as_secs_f64() - valley.now.as_secs_f64()).abs()
}

#[test]
fn a_handset_that_has_lost_the_date_can_send_within_two_minutes() {
    always(|valley| {
        valley.run(600);
        valley.lose_date(ANN);
        valley.send(ANN, address(0), Payment, b"what day is it?");
        valley.run(120);
        assert!(valley.has(0, b"what day is it?") && error_s(valley, ANN) < 2.0);
    });
}

#[test]
fn a_handset_with_any_wrong_clock_has_the_date_within_two_minutes_of_hearing_a_relay() {
    always(|valley| {
        for wrong_s in [40, -100, 500, -5000, 20 * YEAR_S] {
            valley.restart_with_clock_error(ANN, wrong_s);
            valley.run(30);
            let beacon = valley.beacon(0, valley.now);
            valley.hear(ANN, &beacon, Sf7, 6.0);
            valley.run(120);
            assert!(error_s(valley, ANN) < 2.0, "{wrong_s}");
        }
    });
}

#[test]
fn parcels_cross_although_relays_and_handsets_have_wrong_clocks() {
    as_a_rule(|valley| {
        valley.run(600);
        for (node, wrong_s) in [(2, YEAR_S), (5, -700), (ANN, 90), (EVE, -3000), (HAL, YEAR_S)] {
            valley.restart_with_clock_error(node, wrong_s);
        }
        valley.lose_date(7);
        valley.run(4 * HOUR_S);
        for node in [EVE, HAL] {
            valley.send(ANN, address(node), Text, b"in good time");
            valley.run(HOUR_S);
            valley.assert_arrived(ANN, node, Text, b"in good time");
        }
    });
}

#[test]
fn relays_that_lose_the_date_together_do_not_outvote_the_one_that_kept_it() {
    always(|valley| {
        (1..RELAYS).for_each(|relay| valley.lose_date(relay));
        valley.run(3 * HOUR_S);
        (0..RELAYS).for_each(|relay| assert!(error_s(valley, relay) < 15.0, "relay {relay}"));
    });
}

/// The handset's clock is right, and it has asked in vain while the relays were off.
#[test]
fn a_handset_that_ran_on_follows_relays_that_have_all_lost_the_date() {
    always(|valley| {
        valley.run(3 * HOUR_S);
        (0..RELAYS).for_each(|relay| valley.switch_off(relay));
        for _ in 0..36 {
            valley.send(ANN, address(0), Payment, b"is anyone there?");
            valley.run(600);
        }
        (0..RELAYS).for_each(|relay| valley.lose_date(relay));
        for _ in 0..6 {
            valley.run(600);
            valley.send(ANN, address(0), Payment, b"what day is it?");
        }
        valley.run(120);
        assert!(valley.has(0, b"what day is it?"));
    });
}

fn assert_is_heard_within_an_hour_of_the_loss(valley: &mut Valley) {
    valley.run(3 * HOUR_S);
    (0..RELAYS).for_each(|relay| valley.lose_date(relay));
    for _ in 0..6 {
        valley.send(ANN, address(0), Payment, b"what day is it?");
        valley.run(600);
    }
    assert!(valley.has(0, b"what day is it?"), "it has had no answer");
}

/// Where all hear each other, relays that kept asking for a truer date would use up each other's answers.
#[test]
fn and_is_not_kept_waiting_by_their_own_questions() {
    let survey = survey_of_relays(|_, _| Some(-3.0));
    always_in(
        &atlas_of(Band::EU868, survey.clone(), &HOMES),
        &survey,
        assert_is_heard_within_an_hour_of_the_loss,
    );
}

#[test]
fn whatever_its_luck_with_the_answers_that_are_left() {
    let survey = survey_of_relays(|_, _| Some(-3.0));
    let atlas = atlas_of(Band::EU868, survey.clone(), &HOMES);
    for seed in 0..1000 {
        assert_is_heard_within_an_hour_of_the_loss(&mut Valley::with_links(atlas.clone(), &survey, seed));
    }
}

#[test]
fn one_liar_whom_all_hear_cannot_pull_a_relay_outside_the_honest_spread() {
    for (seed, lie_s) in [(0, 50), (1, -50), (2, 5000)] {
        let valley = &mut Valley::new(seed);
        (0..RELAYS).for_each(|relay| valley.restart_with_clock_error(relay, relay as i64 % 3 * 10 - 10));
        valley.switch_off(3);
        for _ in 0..6 * 60 {
            // A lie that follows each relay's own date might ratchet it along.
            for relay in (0..RELAYS).filter(|&relay| relay != 3) {
                let date_s = valley.with(relay, |mesh, now| mesh.date(now)).unwrap().as_secs();
                let lie = valley.beacon(3, Time::from_secs(date_s.saturating_add_signed(lie_s)));
                valley.hear(relay, &lie, Sf7, 6.0);
                assert!(error_s(valley, relay) <= 10.5, "relay {relay}");
            }
            valley.run(60);
        }
    }
}

#[test]
fn a_handset_that_a_recording_has_misled_recovers_when_it_hears_honest_relays() {
    always(|valley| {
        valley.restart_with_clock_error(MAX, 0);
        let recording = valley.beacon(0, valley.now - Duration::from_secs(400));
        valley.hear(MAX, &recording, Sf7, 6.0);
        assert!(error_s(valley, MAX) > 300.0);
        valley.run(HOUR_S);
        assert!(error_s(valley, MAX) < 2.0);
    });
}

#[test]
fn a_recorded_answer_is_of_no_use_and_a_handset_that_hears_no_relay_says_that_it_has_no_time() {
    let valley = &mut Valley::new(0);
    valley.lose_date(ANN);
    valley.run(120);
    let answers: Vec<_> = (valley.frames.iter())
        .filter(|(_, node, frame)| *node < RELAYS && wire::is_about_time(&valley.atlas, &frame.bytes))
        .map(|(.., frame)| frame.bytes.clone())
        .collect();
    assert!(!answers.is_empty());
    valley.medium.cut(&[WEST]);
    valley.lose_date(ANN);
    for _ in 0..120 {
        answers.iter().for_each(|answer| valley.hear(ANN, answer, Sf7, 6.0));
        valley.run(1);
    }
    assert_eq!(valley.with(ANN, |mesh, _| mesh.has_time()), Some(false));
    valley.run(HOUR_S);
    assert_eq!(valley.with(ANN, |mesh, now| mesh.troubles(now)).unwrap(), [harrow_mesh::Trouble::NoTime]);
}

/// A village whose relays were off asks all at once.
#[test]
fn a_relay_that_has_just_started_keeps_its_airtime_for_a_payment_while_handsets_ask_the_time() {
    let valley = &mut Valley::new(0);
    valley.lose_date(ANN);
    valley.run(600);
    let mut frames = valley.frames.iter().filter(|(_, node, _)| *node == ANN);
    let (speaker, _, question) =
        frames.find_map(|(.., it)| wire::open_time_question(&valley.atlas, &it.bytes)).unwrap();
    valley.switch_off(0);
    valley.switch_on(0);
    valley.send(0, address(1), Payment, &[7; 100]);
    for challenge in 0..60 {
        valley.hear(0, &wire::seal_time_question(&valley.atlas, speaker, challenge, question), Sf7, 6.0);
        valley.run(5);
    }
    assert!(valley.has(1, &[7; 100]));
}

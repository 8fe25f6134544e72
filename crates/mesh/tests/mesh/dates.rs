//! Relays that hear each other come to one date and stay there, from any state of their clocks.

use std::cell::Cell;

use harrow_base::Duration;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{RelayId, SiteId};
use harrow_mesh::wire::{self, Body, Hop, Piece, Speaker, TimeAnswer};
use rand::{Rng, SeedableRng};

use crate::valley::*;

const HOUR_S: u64 = 3600;
const YEAR_S: i64 = 365 * 86_400;

/// How far ahead of the true time the date is at each relay that is on.
fn dates_s(valley: &mut Valley) -> Vec<i64> {
    let now_s = valley.now.as_secs() as i64;
    (0..RELAYS)
        .filter_map(|it| valley.with(it, |mesh, now| mesh.date(now).as_secs() as i64 - now_s))
        .collect()
}

fn one_date_s(valley: &mut Valley) -> i64 {
    let dates_s = dates_s(valley);
    assert!(dates_s.iter().all(|date_s| (date_s - dates_s[0]).abs() < 15), "the relays' dates: {dates_s:?}");
    dates_s[0]
}

fn assert_a_text_crosses(valley: &mut Valley) {
    assert!(valley.delivers(ANN, EVE, Text, HOUR_S, 2), "the relays' dates: {:?}", dates_s(valley));
}

/// Within an hour, with nothing to carry. Returns the date, which is the same half a day later.
fn assert_they_agree(valley: &mut Valley) -> i64 {
    valley.run(HOUR_S);
    let date_s = one_date_s(valley);
    assert_a_text_crosses(valley);
    for _ in 0..12 {
        valley.run(HOUR_S);
        assert!((one_date_s(valley) - date_s).abs() < 10, "{date_s} has become {:?}", dates_s(valley));
    }
    date_s
}

/// Each relay's clock is anywhere within a span, or with this chance lost.
fn scatter_clocks(valley: &mut Valley, span_s: i64, lost_chance: f64) {
    valley.run(600);
    let mut dice = harrow_base::Dice::seed_from_u64(valley.seed);
    for relay in 0..RELAYS {
        match dice.random_bool(lost_chance) {
            true => valley.lose_date(relay),
            false => valley.restart_with_clock_error(relay, dice.random_range(-span_s / 2..=span_s / 2)),
        }
    }
}

#[test]
fn relays_whose_clocks_are_fifteen_minutes_apart_come_to_one_date() {
    always(|valley| {
        scatter_clocks(valley, 900, 0.0);
        assert!(assert_they_agree(valley).abs() <= 451);
    });
}

#[test]
fn relays_whose_clocks_are_an_hour_apart_or_lost_come_to_one_date() {
    always(|valley| {
        scatter_clocks(valley, 3600, 0.25);
        assert!(assert_they_agree(valley).abs() <= 1801);
    });
}

#[test]
fn no_one_relay_with_a_wrong_clock_changes_the_date() {
    always(|valley| {
        valley.run(600);
        valley.restart_with_clock_error(
            valley.seed as usize % RELAYS,
            [YEAR_S, -700, 80][valley.seed as usize % 3],
        );
        assert!(assert_they_agree(valley).abs() < 3);
    });
}

#[test]
fn one_slow_relay_and_one_that_has_lost_the_date_do_not_split_the_valley() {
    always(|valley| {
        valley.run(600);
        valley.restart_with_clock_error(5, -700);
        valley.lose_date(7);
        assert!(assert_they_agree(valley).abs() < 3);
    });
}

#[test]
fn three_neighbouring_relays_that_were_set_to_summer_time_take_the_date_of_the_rest() {
    always(|valley| {
        (5..RELAYS).for_each(|relay| valley.restart_with_clock_error(relay, 3600));
        assert_they_agree(valley);
    });
}

#[test]
fn a_cut_heals_when_its_halves_are_150_seconds_apart() {
    always(|valley| {
        valley.medium.cut(&[SiteId(0), SiteId(1), SiteId(2), SiteId(3), WEST]);
        (0..4).for_each(|relay| valley.restart_with_clock_error(relay, 150));
        valley.run(48 * HOUR_S);
        valley.medium.cut(&[]);
        assert_they_agree(valley);
    });
}

#[test]
fn relays_that_all_lose_the_date_and_wake_as_the_sun_reaches_them_come_to_one_date() {
    always(|valley| {
        (0..RELAYS).for_each(|relay| valley.switch_off(relay));
        for relays in [&[0, 1, 2][..], &[5, 6, 7], &[3, 4]] {
            valley.run(1200);
            relays.iter().for_each(|&relay| valley.lose_date(relay));
        }
        assert_they_agree(valley);
    });
}

/// It hears only relay 1, and is the only one that the west hears.
#[test]
fn three_relays_that_lose_the_date_beyond_a_faint_link_get_it_back() {
    lose_the_date_beyond_a_faint_link(5..RELAYS);
}

#[test]
fn five_relays_that_lose_the_date_beyond_a_faint_link_get_it_back() {
    lose_the_date_beyond_a_faint_link(0..5);
}

/// They answer each other at once, and only a loud question reaches the rest.
fn lose_the_date_beyond_a_faint_link(relays: std::ops::Range<usize>) {
    let across = |low, high| ((low, high) == (4, 5)).then_some(-14.0);
    let survey =
        survey_of_relays(|low, high| if (low < 5) == (high < 5) { Some(6.0) } else { across(low, high) });
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        valley.run(3600);
        relays.clone().for_each(|relay| valley.lose_date(relay));
        valley.run(6 * 3600);
        assert!(one_date_s(valley).abs() < 20);
    });
}

#[test]
fn a_relay_at_the_end_of_the_road_takes_the_date_of_the_only_one_that_it_hears() {
    let survey = with_link(with_link(survey(), 0, 2, None), 1, WEST.0, None);
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        valley.restart_with_clock_error(0, 80);
        assert!(assert_they_agree(valley).abs() < 3);
    });
}

/// With relay 2 dead, nobody in earshot can tell relay 1 whether relay 3 lies.
#[test]
fn relays_that_a_death_has_left_with_one_link_talk_although_their_dates_differ() {
    always(|valley| {
        valley.switch_off(2);
        [0, 1].into_iter().for_each(|relay| valley.restart_with_clock_error(relay, 3600));
        valley.run(HOUR_S);
        assert_a_text_crosses(valley);
    });
}

#[test]
fn relays_that_a_death_has_left_with_one_link_come_to_one_date() {
    let valley = &mut Valley::new(0);
    valley.switch_off(2);
    [0, 1].into_iter().for_each(|relay| valley.restart_with_clock_error(relay, 3600));
    assert_they_agree(valley);
}

/// That link loses most beacons, so it can be over an hour before either end knows of the other.
#[test]
fn they_do_so_within_three_hours_on_any_draw_and_keep_the_true_date() {
    always(|valley| {
        valley.switch_off(2);
        [0, 1].into_iter().for_each(|relay| valley.restart_with_clock_error(relay, 3600));
        valley.run(2 * HOUR_S);
        assert!(assert_they_agree(valley).abs() < 10);
    });
}

#[test]
fn so_do_they_wherever_that_link_is_and_whatever_their_clocks() {
    always(|valley| {
        scatter_clocks(valley, 3600, 0.25);
        valley.switch_off(1 + valley.seed as usize % 6);
        valley.run(2 * HOUR_S);
        assert!(assert_they_agree(valley).abs() <= 1801);
    });
}

/// The relays stand in a ring. With some dead, the date must go round the other way, from juniors to their seniors.
#[test]
fn and_if_that_link_joins_the_most_junior_relays() {
    let survey = survey_of_relays(|low, high| [1, 7].contains(&(high - low)).then_some(6.0));
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        let dead = 1 + valley.seed as usize % 6;
        valley.switch_off(dead);
        (1..=3).for_each(|next| valley.restart_with_clock_error((dead + next) % RELAYS, 3600));
        valley.run(2 * HOUR_S);
        assert_they_agree(valley);
    });
}

/// Relay 3 is the west's one link, and lies to it. It also answers in the name of each relay that the west asks,
/// with a code that is not theirs.
#[test]
fn a_liar_at_that_link_misleads_nobody() {
    let valley = &mut Valley::new(0);
    [2, 3].into_iter().for_each(|relay| valley.switch_off(relay));
    let forged = Cell::new(0);
    forge_answers(valley, &[3], 5000, 2 * HOUR_S, |valley| {
        let Some((at, 1, frame)) = valley.frames.last() else { return };
        let Ok(frame) = wire::open(&valley.atlas, *at, &frame.bytes) else { return };
        let date = valley.now + Duration::from_secs(5000);
        for (_, asked) in frame.body.pieces.into_iter().filter(|(_, it)| it.urgency == Payment) {
            let bytes = [&(date.as_micros() / 1000).to_le_bytes()[..6], &[0; 4]].concat();
            let answer = Piece { from: asked.to, to: asked.from, bytes, ..asked };
            let body = Body {
                pieces: vec![(Hop::Relay { near: RelayId(1), far: None }, answer)],
                ..Body::default()
            };
            let speaker = Speaker::Relay { id: RelayId(3), scarcity: Default::default() };
            valley.hear(1, &wire::seal(&valley.atlas, valley.now, speaker, &body).0, Sf7, 6.0);
            forged.set(forged.get() + 1);
        }
        assert!(dates_s(valley).iter().all(|date_s| date_s.abs() < 2), "{:?}", dates_s(valley));
    });
    assert!(forged.get() > 0 && one_date_s(valley).abs() < 2);
}

/// Every relay hears two on each side well, so that no one death leaves a single link. The first relay is one of them.
#[test]
fn relays_come_to_one_date_whichever_of_them_is_dead() {
    let survey = (0..6).fold(survey(), |survey, relay| with_link(survey, relay, relay + 2, Some(3.0)));
    let survey = (0..5).fold(survey, |survey, relay| with_link(survey, relay, relay + 3, Some(-8.0)));
    always_in(&atlas_of(BAND, survey.clone(), &HOMES), &survey, |valley| {
        scatter_clocks(valley, 3600, 0.25);
        valley.switch_off(1 + valley.seed as usize % 6);
        assert!(assert_they_agree(valley).abs() <= 1801);
    });
}

#[test]
fn relays_that_handle_frames_late_do_not_drag_each_other_back() {
    assert_lag_does_not_drag(2);
}

#[test]
fn nor_do_they_if_a_frame_is_five_to_nine_seconds_late() {
    (5..10).for_each(assert_lag_does_not_drag);
}

/// Each hears its neighbours' dates so late for an hour, as on a busy processor. The lag adds up along a chain of seniors.
fn assert_lag_does_not_drag(lag_s: u64) {
    let valley = &mut Valley::new(0);
    valley.medium.fade(60.0);
    for _ in 0..120 {
        for (speaker, hearer) in (0..RELAYS).flat_map(|one| (0..RELAYS).map(move |other| (one, other))) {
            if (1..=2).contains(&speaker.abs_diff(hearer)) {
                let date = valley.with(speaker, |mesh, now| mesh.date(now)).unwrap();
                valley.hear(hearer, &valley.beacon(speaker, date - Duration::from_secs(lag_s)), Sf7, 6.0);
            }
        }
        valley.run(30);
    }
    let dates_s = dates_s(valley);
    assert!(
        dates_s.iter().all(|date_s| date_s.unsigned_abs() <= 7 * lag_s),
        "the date is dragged at {lag_s} s: {dates_s:?}"
    );
}

#[test]
fn five_months_of_drift_and_a_power_cut_leave_one_date() {
    let valley = &mut Valley::new(0);
    // The clocks part by up to 60 parts in a million.
    let pace = [7, 0, 5, 1, 6, 2, 4, 3];
    for turn in 0..150 * 5 {
        (0..RELAYS).filter(|&relay| turn % 7 < pace[relay]).for_each(|relay| valley.gain_a_second(relay));
        valley.run(86_400 / 5);
        valley.frames.clear();
        let dates_s = dates_s(valley);
        assert!(dates_s.iter().all(|it| (it - dates_s[0]).abs() < 30), "{turn}: {dates_s:?}");
    }
    (0..RELAYS).for_each(|relay| valley.switch_off(relay));
    valley.run(60);
    (0..RELAYS).for_each(|relay| valley.switch_on(relay));
    assert_they_agree(valley);
}

/// For so long, answers each question of a relay's in these names, after the true answers, with a date that is so far ahead.
fn forge_answers(
    valley: &mut Valley,
    names: &[usize],
    ahead_s: u64,
    seconds: u64,
    check: impl Fn(&mut Valley),
) {
    let mut questions = Vec::new();
    for _ in 0..seconds {
        let since = valley.frames.len();
        valley.run(1);
        let asked = valley.frames[since..].iter().filter(|(_, node, _)| *node < RELAYS);
        questions.extend(asked.filter_map(|(_, node, frame)| {
            Some((*node, wire::open_time_question(&valley.atlas, &frame.bytes)?.1))
        }));
        questions.drain(..questions.len().saturating_sub(RELAYS));
        let date = valley.now + Duration::from_secs(ahead_s);
        for (&name, &(node, challenge)) in
            names.iter().flat_map(|name| questions.iter().map(move |it| (name, it)))
        {
            let speaker = Speaker::Relay { id: RelayId::at(name), scarcity: Default::default() };
            let answer = TimeAnswer { date, is_known: true, is_from_senior: true, clock: Some(date) };
            valley.hear(node, &wire::seal_time_answer(&valley.atlas, speaker, challenge, answer), Sf7, 6.0);
        }
        if valley.now.as_secs().is_multiple_of(60) {
            for (name, relay) in names.iter().flat_map(|&name| (0..RELAYS).map(move |it| (name, it))) {
                valley.hear(relay, &valley.beacon(name, date), Sf7, 6.0);
            }
        }
        check(valley);
    }
}

#[test]
fn no_one_relay_that_lies_in_every_frame_and_answer_moves_the_date_of_another() {
    for (liar, ahead_s) in (0..RELAYS).flat_map(|liar| [9, 50, 5000].map(|ahead_s| (liar, ahead_s))) {
        let valley = &mut Valley::new(ahead_s);
        (0..RELAYS).for_each(|relay| valley.restart_with_clock_error(relay, 0));
        valley.switch_off(liar);
        forge_answers(valley, &[liar], ahead_s, 2 * HOUR_S, |valley| {
            assert!(dates_s(valley).iter().all(|date_s| date_s.abs() < 2), "{liar}: {:?}", dates_s(valley))
        });
    }
}

#[test]
fn a_date_that_a_member_forged_in_many_names_is_gone_an_hour_after_they_stop() {
    always(|valley| {
        valley.run(600);
        forge_answers(valley, &[0, 1, 2, 3, 4], 10_000, 1800, |_| ());
        assert!(dates_s(valley).iter().any(|&date_s| date_s > 9000));
        assert!(assert_they_agree(valley).abs() < 10);
    });
}

#[test]
fn a_date_that_a_member_walked_ahead_with_empty_frames_is_gone_an_hour_after_they_stop() {
    always(|valley| {
        valley.run(600);
        for round in 1..=100 {
            let date = valley.now + Duration::from_secs(9 * round);
            for (name, relay) in (0..5).flat_map(|name| (0..4).map(move |relay| (name, relay))) {
                valley.hear(relay, &valley.beacon(name, date), Sf7, 6.0);
            }
            valley.run(4);
        }
        assert!(assert_they_agree(valley).abs() < 10);
    });
}

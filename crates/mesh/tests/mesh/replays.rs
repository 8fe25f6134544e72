//! An outsider has no key, but can record frames and play them again. That teaches a node nothing.

use harrow_base::Duration;
use harrow_base::radio::SpreadingFactor::{Sf7, Sf10};
use harrow_charter::Urgency::Text;
use harrow_mesh::wire;

use crate::valley::*;

#[test]
fn a_question_that_was_recorded_yesterday_draws_no_answers() {
    let valley = &mut Valley::new(0);
    valley.lose_date(ANN);
    valley.run(86_400);
    let is_question = |bytes: &Vec<u8>| wire::open_time_question(&valley.atlas, bytes).is_some();
    let question = valley.frames.iter().map(|(.., frame)| frame.bytes.clone()).find(is_question).unwrap();

    let since = valley.frames.len();
    for _ in 0..360 {
        [0, 1].into_iter().for_each(|relay| valley.hear(relay, &question, Sf10, 0.0));
        valley.run(10);
    }
    let answers = (valley.frames[since..].iter())
        .filter(|(_, node, frame)| *node == 0 && wire::is_about_time(&valley.atlas, &frame.bytes));
    let airtime: Duration = answers.map(|(.., frame)| frame.tuning.sf.time_on_air(frame.bytes.len())).sum();
    // The same recording keeps the true question of a handset that has lost the date from being answered.
    valley.lose_date(ANN);
    for _ in 0..360 {
        [0, 1].into_iter().for_each(|relay| valley.hear(relay, &question, Sf10, 0.0));
        valley.run(10);
    }
    let has_time = valley.with(ANN, |mesh, _| mesh.has_time()).unwrap();
    assert!(
        airtime < Duration::from_millis(500) && has_time,
        "answers took {airtime:?}; has the time: {has_time}"
    );
}

/// For half a minute an outsider plays the last frames of its neighbours to each of two relays, so faintly, and goes away.
fn texts_after_replays_at(snr_db: f32, seed: u64) -> usize {
    let valley = &mut Valley::new(seed);
    valley.run(600);
    valley.send(ANN, address(EVE), Text, b"to be recorded");
    valley.send(EVE, address(ANN), Text, b"to be recorded too");
    valley.run(20);
    let recorded: Vec<_> = (valley.frames.iter())
        .filter(|(at, node, _)| *node < RELAYS && valley.now.since(*at) < Duration::from_secs(20))
        .map(|(_, node, frame)| (*node, frame.bytes.clone()))
        .collect();
    for _ in 0..30 {
        for relay in [3, 4] {
            let neighbours = recorded.iter().filter(|(node, _)| node.abs_diff(relay) == 1);
            neighbours.for_each(|(_, bytes)| valley.hear(relay, bytes, Sf10, snr_db));
        }
        valley.run(1);
    }
    valley.run(3600);
    let crosses = |hour: &u8| {
        valley.send(EVE, address(ANN), Text, &[*hour; 9]);
        valley.run(3600);
        valley.has(ANN, &[*hour; 9])
    };
    (0..20).filter(crosses).count()
}

#[test]
fn half_a_minute_of_faint_replays_does_not_cut_the_valley() {
    let crossed: Vec<_> = (0..5).map(|seed| texts_after_replays_at(-14.0, seed)).collect();
    assert!(crossed.iter().all(|&count| count >= 19), "of 20 hourly texts: {crossed:?}");
}

/// The swarm's `--growth` seed 20381. The relay is heard loud and clear all the while, and nothing is jammed.
#[test]
fn a_handset_that_has_started_is_not_held_to_a_recording_that_is_two_minutes_old() {
    let valley = &mut Valley::new(0);
    valley.run(3600);
    let (late, mut played) = (Duration::from_secs(130), valley.frames.len());
    while !valley.frames[played..].iter().any(|(_, node, _)| *node == 0) {
        valley.run(1);
    }
    valley.run(late.as_secs());
    valley.restart_with_clock_error(ANN, 0);
    for second in 0..6 * 3600_u32 {
        while let Some((_, node, frame)) =
            valley.frames.get(played).filter(|it| it.0 + late <= valley.now).cloned()
        {
            if node == 0 {
                valley.hear(ANN, &frame.bytes, frame.tuning.sf, 14.0);
            }
            played += 1;
        }
        if second % 3600 == 300 {
            valley.send(ANN, address(EVE), Text, &second.to_le_bytes());
        }
        valley.run(1);
    }
    let arrived = (0..6).filter(|hour| valley.has(EVE, &(hour * 3600 + 300_u32).to_le_bytes())).count();
    assert!(arrived >= 5, "{arrived} of 6 hourly texts arrived");
}

/// It is kept from hearing them at first hand, so only their lateness gives them away.
#[test]
fn late_frames_of_all_its_neighbours_do_not_move_a_relays_date() {
    let valley = &mut Valley::new(0);
    valley.run(3600);
    valley.medium.cut(&[harrow_charter::SiteId(5)]);
    for _ in 0..60 {
        let date = valley.with(5, |mesh, now| mesh.date(now)).unwrap();
        assert!(valley.now.since(date) < Duration::from_secs(2));
        for relay in [3, 4, 6, 7] {
            valley.hear(5, &valley.beacon(relay, date - Duration::from_secs(40)), Sf7, 6.0);
        }
        valley.run(120);
    }
}

/// A death has left relays 0 and 1 an hour behind, so relay 3 opens frames at the date that its other neighbours had an hour ago.
#[test]
fn a_recording_is_not_believed_because_some_neighbour_has_its_date() {
    let valley = &mut Valley::new(0);
    valley.switch_off(2);
    [0, 1].into_iter().for_each(|relay| valley.restart_with_clock_error(relay, -3600));
    valley.run(7200);
    for _ in 0..60 {
        let late = valley.now - Duration::from_secs(3600);
        for relay in [1, 4, 5] {
            valley.hear(3, &valley.beacon(relay, late), Sf7, 6.0);
        }
        assert!(valley.with(3, |mesh, now| now.since(mesh.date(now))).unwrap() < Duration::from_secs(2));
        valley.run(30);
    }
}

/// Relay 3 has just restarted, and hears its neighbour every half minute. Each time, it hears again what it heard so much earlier.
fn questions_after_replays(late_s: u64, for_s: u64) -> usize {
    let valley = &mut Valley::new(0);
    valley.run(7200);
    valley.switch_off(3);
    valley.switch_on(3);
    let (began, since) = (valley.now, valley.frames.len());
    while valley.now.since(began) < Duration::from_secs(for_s) {
        valley.hear(3, &valley.beacon(2, valley.now), Sf7, 6.0);
        if valley.now.since(began) >= Duration::from_secs(late_s) {
            valley.hear(3, &valley.beacon(2, valley.now - Duration::from_secs(late_s)), Sf7, 6.0);
        }
        valley.run(30);
    }
    let sent = valley.frames[since..].iter().filter(|(_, node, _)| *node == 3);
    sent.filter(|(.., frame)| wire::open_time_question(&valley.atlas, &frame.bytes).is_some()).count()
}

#[test]
fn a_frame_that_is_known_again_is_no_cause_to_ask_the_time() {
    assert_eq!(questions_after_replays(30, 900), 0);
}

#[test]
fn nor_is_an_older_one_while_the_relay_is_short_of_airtime_and_hears_that_neighbour() {
    assert_eq!(questions_after_replays(90, 150), 0);
}

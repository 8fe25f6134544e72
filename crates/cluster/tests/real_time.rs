use std::time::Duration;

use harrow_base::Time;
use harrow_cluster::{Health, Layout, Stretch};
use harrow_scenario::NodeClock;

fn layout() -> Layout {
    let real_time = Some("200..260".parse().unwrap());
    Layout {
        start_unix_s: 1000,
        speed: 20.0,
        real_time,
        machines: Vec::new(),
        first_port: 0,
        has_marks: true,
    }
}

#[test]
fn the_clock_slows_for_the_stretch_and_hurries_on_after_it() {
    let clock = layout().clock();
    for (unix_s, reading_s) in [(1000, 0), (1005, 100), (1010, 200), (1040, 230), (1070, 260), (1072, 300)] {
        let (unix, reading) = (Duration::from_secs(unix_s), Time::from_secs(reading_s));
        assert_eq!((clock.at(unix), clock.unix_at(reading)), (reading, unix));
    }
}

#[test]
fn a_nodes_clock_keeps_its_error_and_its_drift_throughout() {
    let own = NodeClock { set_at: Time::ZERO, set_to: Time::from_secs(7), drift: 0.5 };
    for unix in [1005, 1040, 1072].map(Duration::from_secs) {
        assert_eq!(layout().node_clock(own).at(unix), own.reading(layout().clock().at(unix)));
    }
}

#[test]
fn a_stretch_runs_forwards_between_two_whole_seconds() {
    for text in ["", "5", "5..", "..5", "5..5", "6..5", "-1..5", "1..inf", "1..2..3"] {
        assert!(text.parse::<Stretch>().is_err(), "{text}");
    }
}

#[test]
fn keeping_up_is_judged_by_the_stretch_and_lateness_outside_it_is_told_too() {
    let with_a_late_delivery_at = |second| {
        let (mut health, clock) = (Health::default(), layout().clock());
        for (due, done) in [(100, 100), (230, 230), (second, second + 1)] {
            health.air.note(&clock, Time::from_secs(due), Time::from_secs(done));
        }
        let told = health.to_string();
        (health.kept_up(), told.lines().position(|line| line.contains("50.0% of deliveries")))
    };
    let (outside, within) = ((true, Some(1)), (false, Some(0)));
    assert_eq!([199, 201, 259, 261].map(with_a_late_delivery_at), [outside, within, within, outside]);
}

//! The settings that make the medium more like real radios.

use harrow_air::{Hardware, Kind, Sensing};
use harrow_base::radio::{Answer, Command, Tuning};

use crate::bench::{Bench, HEARER, SF7};

const ELSEWHERE: Tuning = Tuning { channel: 1, ..SF7 };

fn answer_during_a_frame(sensing: Sensing, tuning: Tuning) -> Answer {
    answer_at_strength(sensing, tuning, 10.0)
}

fn answer_at_strength(sensing: Sensing, tuning: Tuning, snr_db: f32) -> Answer {
    let mut bench = Bench::new(Kind::Handset, &[snr_db]);
    bench.medium.set_hardware(Hardware { sensing, ..Hardware::default() });
    bench.send(1, tuning);
    bench.wait_ms(40);
    bench.command(HEARER, Command::Sense(tuning)).unwrap();
    bench.wait_ms(20);
    bench.answers[0].1
}

#[test]
fn a_modem_that_reports_its_lock_misses_a_frame_on_another_tuning() {
    assert_eq!(answer_during_a_frame(Sensing::Locked, SF7), Answer::Busy);
    assert_eq!(answer_during_a_frame(Sensing::Locked, ELSEWHERE), Answer::Clear);
    assert_eq!(answer_during_a_frame(Sensing::Scanned, ELSEWHERE), Answer::Busy);
}

#[test]
fn the_channels_power_shows_a_loud_frame_there_and_not_a_faint_one() {
    assert_eq!(answer_at_strength(Sensing::Energy, ELSEWHERE, 10.0), Answer::Busy);
    assert_eq!(answer_at_strength(Sensing::Energy, ELSEWHERE, 2.0), Answer::Clear);
    assert_eq!(answer_at_strength(Sensing::Energy, SF7, 2.0), Answer::Busy);
}

#[test]
fn a_relays_frame_waits_in_its_forwarder() {
    let mut bench = Bench::new(Kind::Relay, &[]);
    bench.medium.set_hardware(Hardware { relay_lag_ms: 70, ..Hardware::default() });
    bench.send(0, SF7);
    bench.wait_ms(79);
    assert_eq!(bench.began, 0);
    bench.wait_ms(1);
    assert_eq!(bench.began, 1);
}

#[test]
fn a_strong_frame_is_reported_at_the_ceiling() {
    let mut bench = Bench::new(Kind::Relay, &[30.0]);
    bench.medium.set_hardware(Hardware { snr_ceiling_db: Some(12.0), ..Hardware::default() });
    bench.send(1, SF7);
    bench.wait_ms(200);
    assert_eq!(bench.heard, [(1, 12.0)]);
}

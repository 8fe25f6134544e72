//! Who hears what.

use harrow_air::Kind::{Handset, Relay};
use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9, Sf10};
use harrow_base::radio::{Answer, Command, Tuning};
use harrow_charter::SiteId;

use crate::bench::{Bench, HEARER, SF7};

const NOBODY: [u32; 0] = [];

fn on(channel: u8, sf: SpreadingFactor) -> Tuning {
    Tuning { channel, sf }
}

/// Whose frames a relay hears, when all of these are sent at once.
fn survivors(frames: &[(f32, Tuning)]) -> Vec<u32> {
    let mut bench = Bench::new(Relay, &Vec::from_iter(frames.iter().map(|&(db, _)| db)));
    for (sender, &(_, tuning)) in (1..).zip(frames) {
        bench.send(sender, tuning);
    }
    bench.senders_heard()
}

#[test]
fn each_spreading_factor_has_its_floor() {
    for (sf, floor_db) in [(Sf7, -7.5), (Sf8, -10.0), (Sf9, -12.5), (Sf10, -15.0)] {
        assert_eq!(survivors(&[(floor_db, on(0, sf)), (floor_db - 0.1, on(1, sf))]), [1]);
    }
}

#[test]
fn a_frame_must_stand_6_db_above_the_sum_of_its_rivals() {
    assert_eq!(survivors(&[(0.0, SF7), (6.1, SF7)]), [2]);
    assert_eq!(survivors(&[(0.0, SF7), (5.9, SF7)]), NOBODY);
    assert_eq!(survivors(&[(0.0, SF7), (0.0, SF7), (8.9, SF7)]), NOBODY);
    assert_eq!(survivors(&[(0.0, SF7), (0.0, SF7), (9.1, SF7)]), [3]);
    assert_eq!(survivors(&[(-5.0, SF7), (-9.0, SF7)]), NOBODY, "a rival too weak to hear still counts");
}

#[test]
fn another_spreading_factor_drowns_a_frame_only_when_much_stronger() {
    for (sf, other, db) in [(Sf7, Sf8, 8.0), (Sf8, Sf7, 11.0), (Sf9, Sf7, 13.0), (Sf10, Sf7, 17.0)] {
        assert!(survivors(&[(0.0, on(0, sf)), (db - 0.1, on(0, other))]).contains(&1));
        assert_eq!(survivors(&[(0.0, on(0, sf)), (db + 0.1, on(0, other))]), [2]);
    }
}

#[test]
fn the_least_overlap_is_a_collision() {
    for (gap_ms, expected) in [(82, &NOBODY[..]), (83, &[1, 2])] {
        let mut bench = Bench::new(Relay, &[5.0, 5.0]);
        bench.send(1, SF7);
        bench.wait_ms(gap_ms);
        bench.send(2, SF7);
        assert_eq!(bench.senders_heard(), expected);
    }
}

#[test]
fn a_relay_takes_in_sixteen_frames_at_once() {
    let frames: Vec<_> =
        (0..24).map(|n| (0.0, on(n % 8, SpreadingFactor::ALL[usize::from(n / 8)]))).collect();
    assert_eq!(survivors(&frames), Vec::from_iter(1..=16));
}

#[test]
fn a_handset_hears_only_where_it_listens() {
    let mut bench = Bench::new(Handset, &[0.0; 3]);
    for (sender, tuning) in [(1, on(1, Sf7)), (2, on(0, Sf8)), (3, SF7)] {
        bench.send(sender, tuning);
    }
    assert_eq!(bench.senders_heard(), [3]);
}

#[test]
fn a_handset_that_has_locked_on_misses_a_stronger_frame() {
    for (hearer, expected) in [(Handset, &NOBODY[..]), (Relay, &[2])] {
        let mut bench = Bench::new(hearer, &[0.0, 15.0]);
        bench.send(1, SF7);
        bench.wait_ms(20);
        bench.send(2, SF7);
        assert_eq!(bench.senders_heard(), expected);
    }
}

#[test]
fn a_radio_is_deaf_while_it_sends_and_for_10_ms_after() {
    for (gap_ms, expected) in [(0, &NOBODY[..]), (92, &NOBODY), (93, &[1])] {
        let mut bench = Bench::new(Relay, &[10.0]);
        bench.send(0, on(5, Sf7));
        bench.wait_ms(gap_ms);
        bench.send(1, SF7);
        assert_eq!(bench.senders_heard(), expected);
    }
}

#[test]
fn retuning_takes_10_ms() {
    for (late_ms, expected) in [(0, &[1][..]), (1, &NOBODY)] {
        let mut bench = Bench::new(Handset, &[10.0]);
        bench.send(1, on(3, Sf7));
        bench.wait_ms(late_ms);
        bench.command(HEARER, Command::Listen(on(3, Sf7))).unwrap();
        assert_eq!(bench.senders_heard(), expected);
    }
}

#[test]
fn a_frame_is_sensed_after_three_symbols_if_it_is_above_the_floor() {
    let sensed = |db, sent_on, after_ms, sensed_on| {
        let mut bench = Bench::new(Handset, &[db]);
        bench.send(1, sent_on);
        bench.wait_ms(after_ms);
        bench.command(HEARER, Command::Sense(sensed_on)).unwrap();
        bench.wait_ms(10);
        bench.answers[0].1
    };
    assert_eq!(sensed(0.0, SF7, 13, SF7), Answer::Clear);
    assert_eq!(sensed(0.0, SF7, 14, SF7), Answer::Busy);
    assert_eq!(sensed(-8.0, SF7, 14, SF7), Answer::Clear);
    assert_eq!(sensed(0.0, on(0, Sf8), 50, SF7), Answer::Clear);
    assert_eq!(sensed(0.0, on(2, Sf8), 50, on(2, Sf8)), Answer::Busy);
}

#[test]
fn whatever_befalls_a_hearer_in_mid_frame_loses_it() {
    let upsets: [fn(&mut Bench); 5] = [
        |bench| bench.medium.switch_off(HEARER),
        |bench| bench.medium.pause(HEARER),
        |bench| bench.medium.cut(&[SiteId(1)]),
        |bench| bench.medium.carry(bench.now, HEARER, SiteId(1)),
        |bench| bench.command(HEARER, Command::Sense(on(1, Sf7))).unwrap(),
    ];
    for upset in upsets {
        let mut bench = Bench::new(Handset, &[10.0]);
        bench.send(1, SF7);
        bench.wait_ms(30);
        upset(&mut bench);
        bench.medium.switch_on(bench.now, HEARER);
        assert_eq!(bench.senders_heard(), NOBODY);
    }
}

#[test]
fn a_cut_stops_signal_and_interference_alike_until_it_heals() {
    let mut bench = Bench::new(Relay, &[0.0, 15.0]);
    for (cut, expected) in [(&[SiteId(2)][..], [1]), (&[], [2])] {
        bench.medium.cut(cut);
        bench.send(1, SF7);
        bench.send(2, SF7);
        assert_eq!(bench.senders_heard(), expected);
    }
}

#[test]
fn weather_weakens_every_link() {
    let mut bench = Bench::new(Relay, &[0.0]);
    for db in [3.0, 8.0, 0.0] {
        bench.medium.fade(db);
        bench.send(1, SF7);
        bench.wait_ms(200);
    }
    assert_eq!(bench.heard, [(1, -3.0), (1, 0.0)]);
}

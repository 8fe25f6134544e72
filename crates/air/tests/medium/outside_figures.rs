//! The medium against figures that do not come from this project.

use harrow_air::Kind;
use harrow_base::radio::{Band, SpreadingFactor, TURNAROUND, Tuning};
use harrow_base::{Dice, Duration};
use rand::{Rng, SeedableRng};

use crate::bench::{Bench, SF7, STILL};

const UNREGULATED: Band = Band { duty_cycle: 1.0, ..STILL };

#[test]
fn frames_last_as_long_as_the_published_tables_say() {
    for (sf, micros) in SpreadingFactor::ALL.into_iter().zip([82_176, 143_872, 267_264, 493_568]) {
        let mut bench = Bench::new(Kind::Relay, &[10.0]);
        bench.send(1, Tuning { channel: 0, sf });
        bench.wait(TURNAROUND + Duration::from_micros(micros - 1));
        assert!(bench.heard.is_empty());
        bench.wait(Duration::from_micros(1));
        assert_eq!(bench.heard.len(), 1);
    }
}

/// Equal strengths and no fading leave capture out of play. Abramson's curve is G e^(-2G).
#[test]
fn pure_aloha_peaks_near_18_percent_at_half_load() {
    const FRAMES: u32 = 40_000;
    let carried_at = |offered: f64| {
        let mut bench = Bench::with(UNREGULATED, 0.0, Kind::Relay, &[10.0; 100]);
        let mut dice = Dice::seed_from_u64(1);
        for frame in 0..FRAMES {
            bench.send(1 + frame % 100, SF7);
            bench.wait(SF7.sf.time_on_air(38).mul_f64(-(1.0 - dice.random::<f64>()).ln() / offered));
        }
        offered * bench.senders_heard().len() as f64 / f64::from(FRAMES)
    };
    for (offered, expected) in [(0.25, 0.152), (0.5, 0.184), (1.0, 0.135), (2.0, 0.037)] {
        let carried = carried_at(offered);
        assert!((carried - expected).abs() < 0.005, "{carried} carried of {offered} offered");
    }
}

/// A normal draw exceeds its mean less one deviation 84.1% of the time, and less two 97.7%.
#[test]
fn fading_follows_the_normal_curve_and_loss_comes_on_top() {
    const FRAMES: usize = 20_000;
    for (snr_db, loss, expected) in
        [(-7.5, 0.0, 0.5), (-4.5, 0.0, 0.841), (-1.5, 0.0, 0.977), (-10.5, 0.5, 0.079)]
    {
        let mut bench = Bench::with(Band { fading_db: 3.0, ..UNREGULATED }, loss, Kind::Relay, &[snr_db]);
        for _ in 0..FRAMES {
            bench.send(1, SF7);
            bench.wait_ms(200);
        }
        let share = bench.heard.len() as f64 / FRAMES as f64;
        assert!((share - expected).abs() < 0.01, "{share} heard at {snr_db} dB");
    }
}

//! The duty cycle, against a plain count of what was sent.

use harrow_base::duty::Duty;
use harrow_base::{Dice, Duration, Start, Time};
use proptest::prelude::{Strategy, prop, prop_assert, prop_oneof, proptest};
use proptest::test_runner::Config;
use rand::{Rng, SeedableRng};

use crate::congestion::offer;
use crate::terrain::{BAND, NODES, RELAYS};
use crate::valley::{HOUR, MINUTE, for_seeds};

const BUDGET: Duration = Duration::from_secs(36);

/// The most airtime in any hour, of frames given by their beginning and length.
fn fullest_hour(sent: &[(Time, Duration)]) -> Duration {
    let ending_with = |last: usize| {
        let opens = sent[last].0 + sent[last].1 - Duration::from_secs(HOUR);
        let parts =
            sent[..=last].iter().rev().map(|&(began, airtime)| (began + airtime).since(opens).min(airtime));
        parts.take_while(|part| !part.is_zero()).sum()
    };
    (0..sent.len()).map(ending_with).max().unwrap_or_default()
}

#[test]
fn no_overloaded_radio_exceeds_its_budget_through_restarts_with_any_clock() {
    for_seeds(4, |valley| {
        let mut dice = Dice::seed_from_u64(valley.seed);
        for _ in 0..30 {
            offer(valley, 1000, 5 * MINUTE);
            for node in [dice.random_range(0..RELAYS), dice.random_range(RELAYS..NODES)] {
                valley.restart_with_clock_error(node, dice.random_range(-7200..7200));
            }
        }
        let fullest = (0..NODES).map(|node| {
            let own = valley.transmissions.iter().filter(|it| it.node == node);
            fullest_hour(&own.map(|it| (it.began, it.airtime)).collect::<Vec<_>>())
        });
        let fullest = fullest.max().unwrap();
        assert!(fullest <= BUDGET, "{fullest:?}");
        assert!(fullest > BUDGET.mul_f32(0.85), "no radio came near its budget: {fullest:?}");
    });
}

#[derive(Clone, Debug)]
enum Step {
    /// Frames of this length, as fast as they are allowed, for this many seconds.
    Send(Duration, u64),
    Rest(u64),
    /// The clock comes back this many seconds fast.
    Restart(u64),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (36..1850u64, 1..5000u64).prop_map(|(ms, seconds)| Step::Send(Duration::from_millis(ms), seconds)),
        1 => (1..4000u64).prop_map(Step::Rest),
        2 => (0..10_000u64).prop_map(Step::Restart),
    ]
}

fn play(steps: &[Step]) -> Vec<(Time, Duration)> {
    let (mut now, mut error, mut sent) = (Time::from_secs(HOUR), Duration::ZERO, Vec::new());
    let mut duty = Duty::new(&BAND, Start::Founding, now);
    for step in steps {
        match *step {
            Step::Send(airtime, seconds) => {
                let end = now + Duration::from_secs(seconds);
                while now < end {
                    if duty.headroom(now + error) >= airtime {
                        duty.spend(now + error, airtime);
                        sent.push((now, airtime));
                    }
                    now += airtime.max(Duration::from_millis(900));
                }
            }
            Step::Rest(seconds) => now += Duration::from_secs(seconds),
            Step::Restart(error_s) => {
                error = Duration::from_secs(error_s);
                duty = Duty::new(&BAND, Start::Restart, now + error);
            }
        }
    }
    sent
}

proptest! {
    #![proptest_config(Config { cases: 100, failure_persistence: None, ..Config::default() })]

    #[test]
    fn no_hour_holds_more_than_the_budget_however_often_the_node_forgets(steps in prop::collection::vec(step(), 1..12)) {
        prop_assert!(fullest_hour(&play(&steps)) <= BUDGET);
    }
}

#[test]
fn a_busy_radio_gets_nearly_all_of_its_budget() {
    let sent = play(&[Step::Send(Duration::from_millis(200), 10 * HOUR)]);
    assert!(sent.iter().map(|&(_, airtime)| airtime).sum::<Duration>() > (10 * BUDGET).mul_f32(0.95));
}

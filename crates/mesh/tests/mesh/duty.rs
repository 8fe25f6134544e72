//! The duty rule against a plain count of what was sent.

use harrow_base::duty::Duty;
use harrow_base::{Duration, Start, Time};
use proptest::prelude::*;

use crate::valley::BAND;

const HOUR: Duration = Duration::from_secs(3600);
const BUDGET: Duration = Duration::from_secs(36);

#[derive(Clone, Debug)]
enum Step {
    /// Frames of this length for this long, as fast as they are allowed.
    Send(Duration, u64),
    Rest(u64),
    /// The clock comes back this far from right.
    Restart(u64),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (36..1850u64, 1..5000u64).prop_map(|(ms, seconds)| Step::Send(Duration::from_millis(ms), seconds)),
        1 => (1..4000u64).prop_map(Step::Rest),
        2 => (0..4000u64).prop_map(Step::Restart),
    ]
}

/// When each frame began, by the true clock, and its length.
fn play(steps: &[Step]) -> Vec<(Time, Duration)> {
    let (mut now, mut skew, mut sent) = (Time::from_secs(10), Duration::ZERO, Vec::new());
    let mut duty = Duty::new(&BAND, Start::Founding, now);
    for step in steps {
        match *step {
            Step::Send(airtime, seconds) => {
                let end = now + Duration::from_secs(seconds);
                while now < end {
                    if duty.headroom(now + skew) >= airtime {
                        duty.spend(now + skew, airtime);
                        sent.push((now, airtime));
                    }
                    now += airtime.max(Duration::from_millis(900));
                }
            }
            Step::Rest(seconds) => now += Duration::from_secs(seconds),
            Step::Restart(skew_ms) => {
                skew = Duration::from_millis(skew_ms);
                duty = Duty::new(&BAND, Start::Restart, now + skew);
            }
        }
    }
    sent
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_hour_holds_more_than_the_budget_however_often_the_node_forgets(steps in prop::collection::vec(step(), 1..12)) {
        let sent = play(&steps);
        for (last, &(began, airtime)) in sent.iter().enumerate() {
            let opens = began + airtime - HOUR;
            let within = sent[..=last].iter().rev().map(|&(began, airtime)| (began + airtime).since(opens).min(airtime));
            prop_assert!(within.take_while(|part| !part.is_zero()).sum::<Duration>() <= BUDGET);
        }
    }
}

#[test]
fn a_busy_radio_gets_nearly_all_of_its_budget() {
    let sent = play(&[Step::Send(Duration::from_millis(100), 10 * 3600)]);
    assert!(sent.iter().map(|&(_, airtime)| airtime).sum::<Duration>() > BUDGET.mul_f32(9.8));
}

#[test]
fn a_restarted_radio_can_send_a_short_frame_within_a_quarter_of_a_minute() {
    assert!(!play(&[Step::Restart(0), Step::Send(Duration::from_millis(50), 15)]).is_empty());
}

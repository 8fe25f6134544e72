//! The duty rule against a plain count of what was sent.

use harrow_base::duty::Duty;
use harrow_base::radio::Answer;
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::RelayId;
use harrow_mesh::{Mesh, Role};
use proptest::prelude::*;
use rand::SeedableRng;

use crate::valley::{ATLAS, BAND, secret};

const HOUR: Duration = Duration::from_secs(3600);
const BUDGET: Duration = Duration::from_secs(36);

#[derive(Clone, Debug)]
enum Step {
    /// Frames of this length for this long, as fast as they are allowed.
    Send(Duration, u64),
    /// One frame of this length, which leaves this many seconds late.
    Stall(Duration, u64),
    Rest(u64),
    /// The clock comes back this far from right.
    Restart(u64),
    /// It is off for so many seconds, and then its disk is proven current.
    Resume(u64),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (36..1850u64, 1..5000u64).prop_map(|(ms, seconds)| Step::Send(Duration::from_millis(ms), seconds)),
        1 => (36..1850u64, 1..4000u64).prop_map(|(ms, seconds)| Step::Stall(Duration::from_millis(ms), seconds)),
        1 => (1..4000u64).prop_map(Step::Rest),
        2 => (0..4000u64).prop_map(Step::Restart),
    ]
}

fn step_or_resume() -> impl Strategy<Value = Step> {
    let outage = prop_oneof![0..10u64, 0..4000u64];
    prop_oneof![2 => step(), 1 => outage.prop_map(Step::Resume)]
}

/// When each frame began, by the true clock, and its length.
fn play(steps: &[Step]) -> Vec<(Time, Duration)> {
    let (mut now, mut skew, mut sent) = (Time::from_secs(10), Duration::ZERO, Vec::new());
    let mut duty = Duty::new(&BAND, Start::Founding, now);
    duty.reserve(now, Duration::ZERO);
    let mut saved = duty.take_reservation().unwrap();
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
            Step::Stall(airtime, seconds) if duty.headroom(now + skew) >= airtime => {
                duty.spend(now + skew, airtime);
                now += Duration::from_secs(seconds);
                sent.push((now, airtime));
                now += airtime;
                duty.note_sent(now + skew);
            }
            Step::Stall(_, seconds) | Step::Rest(seconds) => now += Duration::from_secs(seconds),
            Step::Restart(skew_ms) => {
                skew = Duration::from_millis(skew_ms);
                duty = Duty::new(&BAND, Start::Restart, now + skew);
                duty.reserve(now + skew, Duration::ZERO);
            }
            Step::Resume(seconds) => {
                now += Duration::from_secs(seconds);
                duty = Duty::new(&BAND, Start::Resume, now + skew);
                duty.resume(now + skew, saved);
            }
        }
        saved = duty.take_reservation().unwrap_or(saved);
    }
    sent
}

fn fullest_hour(sent: &[(Time, Duration)]) -> Duration {
    let hour_up_to = |(last, &(began, airtime)): (usize, &(Time, Duration))| {
        let opens = began + airtime - HOUR;
        let within =
            sent[..=last].iter().rev().map(|&(began, airtime)| (began + airtime).since(opens).min(airtime));
        within.take_while(|part| !part.is_zero()).sum()
    };
    sent.iter().enumerate().map(hour_up_to).max().unwrap_or_default()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_hour_holds_more_than_the_budget_however_often_the_node_forgets(steps in prop::collection::vec(step(), 1..12)) {
        prop_assert!(fullest_hour(&play(&steps)) <= BUDGET);
    }

    #[test]
    fn nor_however_often_it_resumes_from_its_log(steps in prop::collection::vec(step_or_resume(), 1..16)) {
        prop_assert!(fullest_hour(&play(&steps)) <= BUDGET);
    }
}

/// Each run spends all that it is given, and a crash loses the frames since the last reservation.
#[test]
fn nor_if_it_crashes_every_few_frames() {
    let run = [Step::Send(Duration::from_millis(300), 14), Step::Resume(1)];
    assert!(fullest_hour(&play(&Vec::from_iter(run.into_iter().cycle().take(1200)))) <= BUDGET);
}

#[test]
fn a_resumed_radio_has_what_it_had_however_long_it_was_off() {
    let in_a_minute = |before: &[Step]| {
        let steps = [before, &[Step::Send(Duration::from_millis(900), 60)]].concat();
        play(&steps).len() - play(before).len()
    };
    let (rush, frame) =
        (Step::Send(Duration::from_millis(900), 60), Step::Send(Duration::from_millis(50), 1));
    assert_eq!(in_a_minute(&[frame.clone(), Step::Restart(0)]), 0);
    assert_eq!(in_a_minute(&[frame, Step::Resume(5)]), 15);
    assert_eq!(in_a_minute(&[rush, Step::Resume(3700)]), 0);
}

#[test]
fn nor_does_the_hour_after_a_frame_that_left_late() {
    let steps = [Step::Stall(Duration::from_millis(1800), 600), Step::Send(Duration::from_millis(50), 4000)];
    assert!(fullest_hour(&play(&steps)) <= BUDGET, "{:?}", fullest_hour(&play(&steps)));
}

/// A node saves before it sends, and its disk or its whole machine may stand still meanwhile.
#[test]
fn a_node_counts_a_frame_from_when_its_radio_has_sent_it() {
    let (role, dice) = (Role::Relay { id: RelayId(0), secret: secret(0) }, Dice::seed_from_u64(0));
    let mut now = Time::from_secs(86_400);
    let mut mesh = Mesh::new(ATLAS.clone(), role, Start::Founding, dice, now);
    while mesh.poll_radio(now).is_none() {
        now = mesh.poll_timeout().expect("a beacon is due");
    }
    mesh.handle_answer(now + HOUR, Answer::Sent);
    assert!(mesh.load(now + HOUR + HOUR / 2).0 > 0.0);
}

#[test]
fn a_busy_radio_gets_nearly_all_of_its_budget() {
    let sent = play(&[Step::Send(Duration::from_millis(100), 10 * 3600)]);
    assert!(sent.iter().map(|&(_, airtime)| airtime).sum::<Duration>() > BUDGET.mul_f32(9.8));
}

#[test]
fn and_so_does_one_whose_every_frame_is_late() {
    let sent = play(&vec![Step::Stall(Duration::from_millis(100), 3); 12_000]);
    assert!(sent.iter().map(|&(_, airtime)| airtime).sum::<Duration>() > BUDGET.mul_f32(9.8));
}

#[test]
fn a_restarted_radio_can_send_a_short_frame_within_a_quarter_of_a_minute() {
    assert!(!play(&[Step::Restart(0), Step::Send(Duration::from_millis(50), 15)]).is_empty());
}

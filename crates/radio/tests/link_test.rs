//! The two ends of a link test, on virtual time.

use harrow_base::radio::{Answer, Band, Command, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_radio::Event;
use harrow_radio::link_test::{Findings, LinkTest, Tally};

const TUNING: Tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf10 };
const TURNAROUND: Duration = Duration::from_millis(14);
const AIRTIME: Duration = TUNING.sf.time_on_air(12);

/// Lets one end send, if it wants to, and the other hear that at this SNR. Says whether it sent.
fn pass(now: &mut Time, from: &mut LinkTest, to: &mut LinkTest, snr_db: Option<f32>) -> bool {
    let Some(Command::Send(frame)) = from.poll_command(*now) else { return false };
    assert_eq!(TUNING.sf.time_on_air(frame.bytes.len()), AIRTIME);
    *now = *now + TURNAROUND + AIRTIME;
    from.handle_event(*now, Event::Answer(Answer::Sent));
    if let Some(snr_db) = snr_db {
        to.handle_event(*now, Event::Heard { bytes: frame.bytes, tuning: frame.tuning, snr_db });
    }
    true
}

fn run(now: &mut Time, answerer: &mut LinkTest, test: u16, lost_out: &[u16], lost_back: &[u16]) -> Findings {
    let mut caller = LinkTest::caller(*now, &Band::EU868, TUNING, test, 10);
    while !caller.is_done(*now) {
        *now = caller.poll_timeout().unwrap();
        let call = caller.findings.calls + 1;
        pass(now, &mut caller, answerer, Some(-7.5).filter(|_| !lost_out.contains(&call)));
        pass(now, answerer, &mut caller, Some(2.0).filter(|_| !lost_back.contains(&call)));
    }
    caller.findings
}

#[test]
fn each_direction_gets_its_own_signal_and_loss_and_each_caller_a_fresh_count() {
    let (mut now, mut answerer) = (Time::ZERO, LinkTest::answerer(Time::ZERO, &Band::EU868, TUNING));
    let expected = Findings {
        calls: 10,
        calls_accounted: 9,
        out: Tally { frames: 6, mean_snr_db: -7.5 },
        back: Tally { frames: 5, mean_snr_db: 2.0 },
        turnarounds: vec![TURNAROUND; 10],
    };
    assert_eq!(run(&mut now, &mut answerer, 1, &[1, 4, 5], &[7, 10]), expected);
    let again = run(&mut now, &mut answerer, 2, &[], &[]);
    assert_eq!((again.out.frames, again.back.frames), (10, 10));
    assert!(20 * AIRTIME < now.since(Time::ZERO) / 100);
}

#[test]
fn an_answerer_keeps_the_duty_cycle_however_many_call() {
    let (mut now, mut answerer) = (Time::from_secs(60), LinkTest::answerer(Time::ZERO, &Band::EU868, TUNING));
    let mut answers = 0;
    while now < Time::from_secs(3660) {
        pass(
            &mut now,
            &mut LinkTest::caller(Time::ZERO, &Band::EU868, TUNING, 1, 1),
            &mut answerer,
            Some(0.0),
        );
        answers += u32::from(pass(
            &mut now,
            &mut answerer,
            &mut LinkTest::answerer(Time::ZERO, &Band::EU868, TUNING),
            None,
        ));
    }
    assert!((30.0..36.0).contains(&(answers * AIRTIME).as_secs_f64()), "{answers}");
}

//! A text that arrives late says when it was written, where that can be known.

mod valley;

use harrow_base::Time;
use valley::{ANN, Ages, BOB, Valley};

const HOUR: u64 = 3600;

/// Ann has written a text, and it has gone nowhere for three hours. Returns the parcels that she has sent.
fn three_hours_after_writing(ages: Ages, date: fn(Time) -> Option<Time>) -> (Valley, Vec<valley::Sent>) {
    let mut valley = Valley::new(0);
    (valley.ages, valley.date) = (ages, date);
    [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
    valley.wait(1);
    valley.write(ANN, BOB, "In ten minutes");
    valley.wait(3 * HOUR);
    let air = valley.take_air();
    (valley, air)
}

/// How late Bob is told that it is, less the truth, in whole steps of two minutes.
fn error_steps(valley: &mut Valley) -> Option<i64> {
    while valley.inbox(BOB).is_empty() {
        valley.run(10);
    }
    let truth = valley.now.since(Valley::new(0).now);
    valley.restart(BOB);
    Some((valley.post(BOB).inbox()[0].late_by?.as_secs() as i64 - truth.as_secs() as i64) / 120)
}

#[test]
fn a_text_that_lay_in_the_mesh_is_dated_by_its_age_though_it_waits_for_a_proof() {
    for restarts in [false, true] {
        let (mut valley, air) = three_hours_after_writing(Ages::True, |_| None);
        restarts.then(|| valley.restart(BOB));
        valley.deliver(&air[0]);
        restarts.then(|| valley.wait(HOUR));
        assert_eq!(error_steps(&mut valley), Some(0));
    }
}

#[test]
fn one_that_is_sent_again_says_how_long_it_waited() {
    let (mut valley, _) = three_hours_after_writing(Ages::True, |_| None);
    assert_eq!(error_steps(&mut valley), Some(0));
}

#[test]
fn across_a_restart_that_takes_the_date_by_radio() {
    let dates: [fn(Time) -> Option<Time>; 2] = [Some, |_| None];
    for (date, error) in dates.into_iter().zip([Some(0), None]) {
        let (mut valley, _) = three_hours_after_writing(Ages::True, date);
        valley.restart(ANN);
        assert_eq!(error_steps(&mut valley), error);
    }
}

#[test]
fn nothing_is_said_of_a_text_of_unknown_age_or_of_a_prompt_one() {
    let (mut valley, _) = three_hours_after_writing(Ages::Unknown, Some);
    assert_eq!(error_steps(&mut valley), None);
    let mut valley = Valley::new(0);
    valley.ages = Ages::True;
    valley.write(ANN, BOB, "Now");
    assert_eq!(error_steps(&mut valley), None);
}

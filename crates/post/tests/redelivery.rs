//! Bob's old handset acknowledges Ann's texts after his new one has taken over.

mod valley;

use harrow_base::{RequestId, Time};
use harrow_charter::Tenancy;
use harrow_post::Folder;
use valley::{ANN, BOB, Sent, Valley};

const HOUR: u64 = 3600;

/// The old handset is left running, and the new one is the spare. Returns the takeover's date.
fn take_on_the_old_handset(valley: &mut Valley, bodies: &[&str]) -> Time {
    valley.date = Some;
    valley.write(ANN, BOB, "before");
    valley.run(HOUR);
    let date = valley.now;
    valley.swap_with_spare(BOB);
    valley.take_over(BOB);
    valley.date_takeover(BOB, date);
    valley.swap_with_spare(BOB);
    bodies.iter().for_each(|body| valley.write(ANN, BOB, body));
    valley.run(HOUR);
    assert!(valley.is_settled());
    date
}

/// Returns what it says.
fn stand_down(valley: &mut Valley, date: Time) -> Sent {
    valley.set_tenancy(BOB, Tenancy::StoodDown);
    valley.date_takeover(BOB, date);
    valley.swap_with_spare(BOB);
    valley.take_air().remove(0)
}

#[test]
fn only_texts_from_after_the_takeover_go_again_and_in_order_whoever_restarts() {
    let bodies = ["1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "next"];
    for restarts in [&[][..], &[ANN], &[BOB], &[ANN, BOB]] {
        let mut valley = Valley::new(0);
        take_on_the_old_handset(&mut valley, &bodies[..10]);
        valley.swap_with_spare(BOB);
        restarts.iter().for_each(|&it| valley.restart(it));
        valley.write(ANN, BOB, "next");
        valley.run(6 * HOUR);
        assert_eq!(valley.inbox(BOB), bodies);
        assert!(valley.is_settled());
    }
}

#[test]
fn the_old_handsets_word_brings_its_texts_to_the_new_one_though_their_sender_restarts() {
    let mut valley = Valley::new(0);
    let date = take_on_the_old_handset(&mut valley, &["1", "2"]);
    let word = stand_down(&mut valley, date);
    valley.deliver(&word);
    valley.take_air();
    valley.restart(ANN);
    assert_eq!(Vec::from_iter(valley.post(ANN).outbox().iter().map(|it| it.delivered)), [true, false, false]);
    valley.run(6 * HOUR);
    assert_eq!(valley.inbox(BOB), ["1", "2"]);
}

#[test]
fn a_recording_of_that_word_calls_no_text_back_again() {
    let mut valley = Valley::new(0);
    let date = take_on_the_old_handset(&mut valley, &["1"]);
    let word = stand_down(&mut valley, date);
    valley.deliver(&word);
    valley.run(6 * HOUR);
    valley.restart(ANN);
    valley.deliver(&word);
    assert!(valley.is_settled() && valley.take_air().is_empty());
}

#[test]
fn a_text_that_the_new_handset_has_stored_is_not_stored_again() {
    let mut valley = Valley::new(0);
    let date = take_on_the_old_handset(&mut valley, &["1"]);
    let word = stand_down(&mut valley, date);
    valley.write(ANN, BOB, "2");
    valley.run(6 * HOUR);
    valley.deliver(&word);
    valley.run(6 * HOUR);
    assert_eq!(valley.inbox(BOB), ["1", "2"]);
    assert!(valley.is_settled());
}

#[test]
fn a_text_that_its_sender_has_deleted_holds_up_no_later_one() {
    let mut valley = Valley::new(0);
    let date = take_on_the_old_handset(&mut valley, &["1", "2"]);
    valley.move_texts(ANN, Folder::Deleted, &[], &[RequestId(1)]);
    let word = stand_down(&mut valley, date);
    valley.deliver(&word);
    valley.run(6 * HOUR);
    assert_eq!(valley.inbox(BOB), ["2"]);
}

/// Ann's handset has no date as she writes this, and then restarts.
fn write_undated(valley: &mut Valley, body: &str) {
    valley.date = |_| None;
    valley.write(ANN, BOB, body);
    valley.run(HOUR);
    valley.restart(ANN);
    valley.date = Some;
}

#[test]
fn a_text_with_no_date_goes_again_on_either_handsets_word_and_shields_no_earlier_one() {
    for (dated, stands_down) in [(&[][..], false), (&[], true), (&["dated"], false), (&["dated"], true)] {
        let mut valley = Valley::new(0);
        let date = take_on_the_old_handset(&mut valley, dated);
        write_undated(&mut valley, "undated");
        if stands_down {
            let word = stand_down(&mut valley, date);
            valley.deliver(&word);
            valley.run(6 * HOUR);
        } else {
            valley.swap_with_spare(BOB);
        }
        valley.write(ANN, BOB, "next");
        valley.run(6 * HOUR);
        assert_eq!(valley.inbox(BOB), [dated, &["undated", "next"]].concat());
        assert!(valley.is_settled());
    }
}

#[test]
fn a_text_with_no_date_stays_delivered_if_a_later_one_is_from_before_the_takeover() {
    let mut valley = Valley::new(0);
    write_undated(&mut valley, "old");
    let date = take_on_the_old_handset(&mut valley, &["1"]);
    let word = stand_down(&mut valley, date);
    valley.deliver(&word);
    valley.run(6 * HOUR);
    assert_eq!(valley.inbox(BOB), ["1"]);
}

//! A damaged page takes only its own texts out of an outbox.

mod valley;

use std::ops::Range;

use harrow_base::disk::{Table, Writes};
use harrow_charter::MemberId;
use harrow_post::rows::Spare;
use valley::{ANN, BOB, Valley};

const HOUR: u64 = 3600;

/// Ann has written 30 texts to Bob in three lives. The last five have not left. She has a backup.
fn valley() -> Valley {
    let mut valley = Valley::new(0);
    for number in 0..30 {
        if number % 10 == 0 {
            valley.restart(ANN);
        }
        valley.write(ANN, BOB, &number.to_string());
        if number < 25 {
            valley.run(HOUR)
        } else {
            valley.take_air()
        };
    }
    valley.back_up(ANN);
    valley
}

fn loss_of(texts: Range<u64>, loses_count: bool) -> Writes {
    let mut writes = Writes::default();
    texts.for_each(|at| Table::<_, ()>::new(0x30).remove(&mut writes, &(ANN, BOB, at)));
    if loses_count {
        Table::<(MemberId, MemberId), ()>::new(0x31).remove(&mut writes, &(ANN, BOB));
    }
    writes
}

/// Ann's texts that are delivered, and those that are given up.
fn outcomes(valley: &mut Valley) -> [Vec<u64>; 2] {
    valley.run(24 * HOUR);
    assert!(valley.is_settled());
    let outbox = valley.post(ANN).outbox();
    [false, true].map(|is_given_up| {
        let texts = outbox.iter().filter(|it| it.overtaken == is_given_up);
        texts.map(|it| it.text.body.parse().unwrap()).collect()
    })
}

#[test]
fn the_texts_after_a_lost_page_are_kept_and_those_that_waited_arrive() {
    for (lost, loses_count) in [(3..5, false), (8..22, false), (0..12, true), (8..22, true)] {
        let mut valley = valley();
        valley.salvage(ANN, loss_of(lost.clone(), loses_count));
        let kept = Vec::from_iter((0..30).filter(|it| !lost.contains(it)));
        assert_eq!(outcomes(&mut valley), [kept, vec![]]);
        assert_eq!(valley.inbox(BOB).len(), 30);
    }
}

#[test]
fn no_waiting_text_is_lost_or_given_up_while_its_second_copy_is_sound() {
    for (lost, loses_count) in [(26..28, false), (20..30, false), (0..30, true), (29..30, true)] {
        let mut valley = valley();
        valley.salvage_with(ANN, loss_of(lost, loses_count), |disk| Spare::of(disk).unwrap());
        assert_eq!(outcomes(&mut valley)[1], [0; 0]);
        assert_eq!(valley.inbox(BOB), Vec::from_iter((0..30).map(|it| it.to_string())));
    }
}

#[test]
fn a_text_that_waited_behind_one_whose_copies_are_both_lost_is_shown_as_given_up() {
    let mut valley = valley();
    valley.salvage(ANN, loss_of(26..28, false));
    assert_eq!(outcomes(&mut valley), [Vec::from_iter(0..26), vec![28, 29]]);
}

#[test]
fn a_backup_fills_the_gap_in_the_list_and_sends_what_waited_there() {
    for (wait, end) in [(0, 30), (HOUR, 28)] {
        let mut valley = valley();
        valley.salvage(ANN, loss_of(8..28, false));
        valley.run(wait);
        valley.add_backup(ANN);
        assert_eq!(outcomes(&mut valley), [Vec::from_iter(0..end), Vec::from_iter(end..30)]);
        assert_eq!(valley.page(ANN), Vec::from_iter((0..30).map(|it| it.to_string())));
    }
}

#[test]
fn a_repeat_is_stored_once_though_its_ack_is_lost_from_the_disk() {
    let mut valley = Valley::new(0);
    for _ in 0..2 {
        valley.go_blank(ANN);
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
    }
    valley.salvage(ANN, loss_of(0..0, true));
    valley.run(HOUR);
    assert!(valley.is_settled());
    assert_eq!(valley.inbox(BOB), ["Eggs"]);
}

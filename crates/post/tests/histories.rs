//! A sender's disk has two histories. No text is lost or doubled, and the reader is told of each whose place is unknown.

mod valley;

use valley::{ANN, Ages, BOB, Valley};

const HOUR: u64 = 3600;

fn valleys() -> [Valley; 2] {
    [Ages::Unknown, Ages::True].map(|ages| {
        let mut valley = Valley::new(0);
        (valley.ages, valley.allows_unordered) = (ages, true);
        [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
        valley
    })
}

fn send(valley: &mut Valley, body: &str) {
    valley.write(ANN, BOB, body);
    valley.run(HOUR);
}

/// Bob's inbox after a restart, with a question mark before each text that is unordered.
fn shown(valley: &mut Valley) -> Vec<String> {
    valley.run(HOUR);
    assert!(valley.post(ANN).outbox().iter().all(|it| it.delivered), "a text was given up");
    valley.restart(BOB);
    let inbox = valley.post(BOB).inbox().into_iter();
    inbox.map(|it| format!("{}{}", if it.unordered { "?" } else { "" }, it.text.body)).collect()
}

#[test]
fn every_text_of_a_backup_that_nothing_orders_arrives_once_and_says_so() {
    for mut valley in valleys() {
        let old = Vec::from_iter((0..20).map(|number| format!("?{number}")));
        old.iter().for_each(|body| valley.write(ANN, BOB, &body[1..]));
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Blank");
        let mut expected = [vec!["Blank".into()], old].concat();
        for body in ["After one restore", "After another"] {
            valley.restore(ANN);
            send(&mut valley, body);
            expected.push(body.into());
            assert_eq!(shown(&mut valley), expected);
        }
    }
}

#[test]
fn a_text_that_an_old_disk_brings_again_to_a_reader_who_lost_it_says_so() {
    for mut valley in valleys() {
        valley.write(ANN, BOB, "Old");
        valley.back_up(ANN);
        valley.run(HOUR);
        valley.lose(BOB);
        valley.go_blank(ANN);
        send(&mut valley, "New");
        valley.restore(ANN);
        assert_eq!(shown(&mut valley), ["New", "?Old"]);
    }
}

#[test]
fn plain_restarts_leave_no_text_unordered() {
    for mut valley in valleys() {
        send(&mut valley, "One");
        for body in ["Two", "Three"] {
            valley.write(ANN, BOB, body);
            valley.take_air();
            [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
        }
        assert_eq!(shown(&mut valley), ["One", "Two", "Three"]);
    }
}

#[test]
fn a_request_that_is_repeated_on_an_old_or_a_blank_disk_is_stored_once() {
    for mut valley in valleys() {
        valley.back_up(ANN);
        for lose in [Valley::restore, Valley::go_blank, Valley::go_blank] {
            valley.write_or_repeat(ANN, BOB, "Eggs");
            valley.take_air();
            valley.restart(ANN);
            assert_eq!(shown(&mut valley), ["Eggs"]);
            lose(&mut valley, ANN);
        }
        ["Eggs", "Milk"].into_iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
        assert_eq!(shown(&mut valley), ["Eggs", "Milk"]);
    }
}

#[test]
fn a_repeat_overtakes_no_text() {
    for mut valley in valleys() {
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        valley.write(ANN, BOB, "Milk");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        valley.restore(ANN);
        assert_eq!(shown(&mut valley), ["Eggs", "Milk"]);
    }
}

#[test]
fn nor_does_one_whose_first_try_never_arrived() {
    for mut valley in valleys() {
        send(&mut valley, "Hello");
        ["Eggs", "Milk"].into_iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        valley.restore(ANN);
        assert_eq!(shown(&mut valley), ["Hello", "Eggs", "?Milk"]);
    }
}

#[test]
fn a_repeat_does_not_undo_an_order_that_the_reader_could_prove() {
    for mut valley in valleys() {
        valley.write_or_repeat(ANN, BOB, "Hello");
        valley.run(HOUR);
        valley.write(ANN, BOB, "At noon");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Not at noon");
        valley.write_or_repeat(ANN, BOB, "Hello");
        valley.run(HOUR);
        valley.restore(ANN);
        valley.run(HOUR);
        assert_eq!(valley.inbox(BOB), ["Hello", "Not at noon"], "the old text came last");
    }
}

#[test]
fn a_backup_that_holds_the_first_try_of_a_repeat_leaves_one_text() {
    for mut valley in valleys() {
        valley.write_or_repeat(ANN, BOB, "Eggs");
        send(&mut valley, "Milk");
        valley.back_up(BOB);
        [ANN, BOB].into_iter().for_each(|member| valley.go_blank(member));
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        valley.add_backup(BOB);
        assert_eq!(valley.inbox(BOB), ["Eggs", "Milk"]);
    }
}

/// Its first try came from 0.4.0, or from a client that sent `start` then and not now.
fn repeat_a_text_that_bore_no_key(valley: &mut Valley) -> Vec<String> {
    send(valley, "Eggs");
    valley.go_blank(ANN);
    ["One", "Two"].into_iter().for_each(|body| send(valley, body));
    valley.restart(ANN);
    valley.write_by(harrow_post::Post::write_or_repeat, ANN, BOB, "Eggs");
    shown(valley)
}

#[test]
fn a_repeat_whose_first_try_bore_no_key_says_so() {
    for mut valley in valleys() {
        assert_eq!(repeat_a_text_that_bore_no_key(&mut valley), ["Eggs", "One", "Two", "?Eggs"]);
    }
}

/// Nothing tells it from a new text with the same words.
#[test]
#[should_panic(expected = "it is stored twice")]
fn and_is_stored_once() {
    for mut valley in valleys() {
        assert_eq!(repeat_a_text_that_bore_no_key(&mut valley).len(), 3, "it is stored twice");
    }
}

#[test]
fn a_backups_text_says_that_it_is_unordered_though_its_reader_adds_his_own_backup_afterwards() {
    for mut valley in valleys() {
        valley.date = Some;
        valley.write(ANN, BOB, "First");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Second");
        valley.back_up(BOB);
        valley.go_blank(BOB);
        valley.forget_what_was_stored();
        valley.restore(ANN);
        valley.run(HOUR);
        valley.add_backup(BOB);
        assert_eq!(shown(&mut valley), ["Second", "?First"]);
    }
}

/// Her first handset writes these out of earshot, and comes back once her second has delivered a later text.
fn write_from_two_handsets(valley: &mut Valley, early: &[String]) -> Vec<String> {
    early.iter().for_each(|body| valley.write(ANN, BOB, body.trim_start_matches('?')));
    valley.wait(HOUR);
    valley.take_air();
    valley.swap_with_spare(ANN);
    send(valley, "Later");
    valley.swap_with_spare(ANN);
    valley.run(24 * HOUR);
    send(valley, "Last");
    shown(valley)
}

#[test]
fn texts_that_a_second_handset_has_passed_say_so() {
    for (mut valley, count) in valleys().into_iter().chain(valleys()).zip([1, 20, 20, 1]) {
        let early = Vec::from_iter((0..count).map(|number| format!("?{number}")));
        let expected = [&["Later".into()], &early[..], &["Last".into()]].concat();
        assert_eq!(write_from_two_handsets(&mut valley, &early), expected);
    }
}

#[test]
fn two_handsets_that_take_turns_leave_no_text_unordered() {
    for mut valley in valleys() {
        let bodies = ["One", "Two", "Three", "Four"];
        for body in bodies {
            send(&mut valley, body);
            valley.swap_with_spare(ANN);
        }
        assert_eq!(shown(&mut valley), bodies);
    }
}

#[test]
fn a_passed_text_says_so_though_the_two_handsets_share_a_past() {
    for mut valley in valleys() {
        send(&mut valley, "Hello");
        valley.back_up(ANN);
        valley.swap_with_spare(ANN);
        assert_eq!(
            write_from_two_handsets(&mut valley, &["Early".into()]),
            ["Hello", "Later", "?Early", "Last"]
        );
    }
}

/// A merge orders whole lives.
#[test]
fn two_handsets_texts_say_so_if_they_change_places_when_their_reader_adds_a_backup() {
    for mut valley in valleys() {
        valley.date = Some;
        for body in ["One", "Two"] {
            send(&mut valley, body);
            valley.swap_with_spare(ANN);
        }
        valley.back_up(BOB);
        valley.go_blank(BOB);
        send(&mut valley, "Three");
        valley.add_backup(BOB);
        assert_eq!(shown(&mut valley), ["One", "Three", "?Two"]);
    }
}

#[test]
fn a_merge_dates_a_text_by_when_it_was_written() {
    for mut valley in valleys() {
        valley.date = Some;
        valley.write(ANN, BOB, "One");
        valley.wait(HOUR);
        valley.take_air();
        valley.swap_with_spare(ANN);
        send(&mut valley, "Two");
        valley.back_up(BOB);
        valley.go_blank(BOB);
        valley.forget_what_was_stored();
        valley.swap_with_spare(ANN);
        valley.run(24 * HOUR);
        valley.add_backup(BOB);
        assert_eq!(shown(&mut valley), ["One", "Two"]);
    }
}

/// Bob's challenge takes a day, so he cannot tell by the times whether Ann's waiting texts are older than his latest.
fn delay_the_challenge(valley: &mut Valley) {
    valley.take_air().iter().for_each(|sent| valley.deliver(sent));
    valley.wait(24 * HOUR);
}

#[test]
fn a_text_behind_a_repeat_of_all_that_a_lost_disk_wrote_is_in_order_however_slow_the_proof() {
    for (lost, expected) in
        [(&["Eggs"][..], &["Eggs", "Milk"][..]), (&["Ham", "Eggs"], &["Ham", "Eggs", "?Milk"])]
    {
        for mut valley in valleys() {
            valley.back_up(ANN);
            lost.iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
            valley.run(HOUR);
            valley.restore(ANN);
            ["Eggs", "Milk"].into_iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
            delay_the_challenge(&mut valley);
            assert_eq!(shown(&mut valley), expected);
        }
    }
}

#[test]
fn a_backups_text_is_overtaken_though_the_later_one_was_written_while_its_reader_was_off() {
    for mut valley in valleys() {
        send(&mut valley, "Hello");
        valley.write(ANN, BOB, "At noon");
        valley.back_up(ANN);
        valley.go_blank(ANN);
        valley.write(ANN, BOB, "Not at noon");
        valley.wait(HOUR);
        valley.take_air();
        valley.restart(BOB);
        valley.run(24 * HOUR);
        valley.restart(BOB);
        valley.restore(ANN);
        valley.run(HOUR);
        assert_eq!(valley.inbox(BOB), ["Hello", "Not at noon"], "the old text came last");
    }
}

/// Ann's own list after a restart, with an exclamation mark before each text that is not delivered.
fn sent(valley: &mut Valley) -> Vec<String> {
    valley.run(HOUR);
    valley.restart(ANN);
    let outbox = valley.post(ANN).outbox().into_iter().inspect(|it| assert!(it.delivered != it.overtaken));
    outbox.map(|it| format!("{}{}", if it.delivered { "" } else { "!" }, it.text.body)).collect()
}

#[test]
fn a_backup_that_is_added_after_a_new_text_brings_each_of_its_own_with_its_true_end() {
    // How far "One" had got when the backup was saved, and when the handset was lost.
    for (saved_s, lost_s, one) in [(HOUR, 0, "One"), (0, HOUR, "One"), (0, 0, "!One")] {
        for mut valley in valleys() {
            let run = |valley: &mut Valley, seconds| (seconds > 0).then(|| valley.run(seconds));
            send(&mut valley, "Hello");
            valley.write(ANN, BOB, "One");
            run(&mut valley, saved_s);
            valley.back_up(ANN);
            run(&mut valley, lost_s);
            valley.wait(1);
            valley.take_air();
            valley.go_blank(ANN);
            send(&mut valley, "Two");
            for _ in 0..2 {
                valley.add_backup(ANN);
                assert_eq!(sent(&mut valley), ["Hello", one, "Two"]);
            }
            let ids = Vec::from_iter(valley.post(ANN).outbox().iter().map(|it| it.request));
            valley.move_texts(ANN, harrow_post::Folder::Deleted, &[], &ids);
            valley.add_backup(ANN);
            send(&mut valley, "Three");
            assert_eq!(sent(&mut valley), ["Three"]);
            let arrived = ["Hello", one, "Two", "Three"].into_iter().filter(|it| !it.starts_with('!'));
            assert_eq!(valley.inbox(BOB), Vec::from_iter(arrived));
        }
    }
}

#[test]
fn and_sends_one_that_nothing_has_overtaken() {
    for mut valley in valleys() {
        valley.write(ANN, BOB, "One");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Two");
        valley.add_backup(ANN);
        assert_eq!(shown(&mut valley), ["Two", "?One"]);
    }
}

#[test]
fn and_lists_once_a_text_that_was_repeated_meanwhile() {
    for (mut valley, has_arrived) in valleys().into_iter().zip([true, false]) {
        valley.write_or_repeat(ANN, BOB, "Eggs");
        has_arrived.then(|| valley.run(HOUR));
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        valley.add_backup(ANN);
        assert_eq!(sent(&mut valley), ["Eggs"]);
    }
}

#[test]
fn and_a_text_stays_delivered_if_either_of_its_tries_was() {
    for mut valley in valleys() {
        valley.write(ANN, BOB, "Milk");
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.wait(1);
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        valley.write_or_repeat(ANN, BOB, "Eggs");
        send(&mut valley, "Bread");
        for _ in 0..2 {
            valley.add_backup(ANN);
            for seconds in [0, HOUR] {
                valley.run(seconds);
                let tries = valley.post(ANN).outbox().into_iter().filter(|it| it.text.body == "Eggs");
                assert_eq!(Vec::from_iter(tries.map(|it| (it.delivered, it.overtaken))), [(true, false)]);
            }
        }
        assert_eq!(valley.inbox(BOB).iter().filter(|it| *it == "Eggs").count(), 1);
    }
}

/// A handset that is off has no clock, so it cannot tell that no second handset has written since.
#[test]
#[should_panic(expected = "it is marked")]
fn a_replaced_handsets_text_is_not_marked_though_its_reader_was_off() {
    let [mut valley, _] = valleys();
    send(&mut valley, "One");
    valley.go_blank(ANN);
    valley.write(ANN, BOB, "Two");
    valley.wait(HOUR);
    valley.take_air();
    valley.restart(BOB);
    valley.run(24 * HOUR);
    assert_eq!(shown(&mut valley), ["One", "Two"], "it is marked");
}

/// Giving up the backup's text begins a new life, so the next one seems to come from a life that has ended.
#[test]
#[should_panic(expected = "it is marked")]
fn a_text_that_is_written_just_after_adding_a_backup_is_not_marked() {
    for mut valley in valleys() {
        send(&mut valley, "Hello");
        valley.write(ANN, BOB, "Old");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "New");
        valley.add_backup(ANN);
        send(&mut valley, "Newest");
        assert_eq!(valley.inbox(BOB), ["Hello", "New", "Newest"]);
        assert!(valley.post(BOB).inbox().iter().all(|it| !it.unordered), "it is marked");
    }
}

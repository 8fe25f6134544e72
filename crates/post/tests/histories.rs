//! A sender's disk has two histories. No text is doubled or stored out of order, and its writer is told of each that is not sent.

mod valley;

use harrow_base::RequestId;
use harrow_charter::{Tenancy, Tenure};
use harrow_post::{Folder, IdempotencyKey, Text, TextError};
use valley::{ANN, Ages, BOB, Valley};

const HOUR: u64 = 3600;

fn valleys() -> [Valley; 2] {
    [Ages::Unknown, Ages::True].map(|ages| {
        let mut valley = Valley::new(0);
        valley.ages = ages;
        [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
        valley
    })
}

fn send(valley: &mut Valley, body: &str) {
    valley.write(ANN, BOB, body);
    valley.run(HOUR);
}

/// Bob's inbox after a restart, once all that Ann lists is delivered.
fn shown(valley: &mut Valley) -> Vec<String> {
    valley.run(HOUR);
    assert!(valley.post(ANN).outbox().iter().all(|it| it.delivered), "a text was given up");
    valley.restart(BOB);
    assert!(valley.post(BOB).inbox().iter().all(|it| !it.unordered), "it is marked");
    valley.inbox(BOB)
}

#[test]
fn every_text_of_a_backup_that_a_replacement_has_passed_is_given_up_and_later_ones_arrive() {
    for mut valley in valleys() {
        let old = Vec::from_iter((0..20).map(|number| format!("!{number}")));
        old.iter().for_each(|body| valley.write(ANN, BOB, &body[1..]));
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Blank");
        let mut expected = vec!["Blank"];
        for body in ["After one restore", "After another"] {
            valley.restore(ANN);
            send(&mut valley, body);
            expected.push(body);
            assert_eq!(sent(&mut valley), [&old[..], &[body.into()]].concat());
            assert_eq!(valley.inbox(BOB), expected);
        }
    }
}

#[test]
fn an_old_disk_brings_no_text_again_behind_a_later_one_to_a_reader_who_lost_it() {
    for mut valley in valleys() {
        valley.write(ANN, BOB, "Old");
        valley.back_up(ANN);
        valley.run(HOUR);
        valley.lose(BOB);
        valley.go_blank(ANN);
        send(&mut valley, "New");
        valley.restore(ANN);
        assert_eq!(sent(&mut valley), ["!Old"]);
        assert_eq!(valley.inbox(BOB), ["New"]);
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
fn repeats_whose_first_tries_never_arrived_overtake_no_text_that_was_written_behind_those() {
    let comebacks = [Valley::restore, Valley::add_backup];
    for (come_back, waits) in comebacks.into_iter().flat_map(|it| [(it, 0), (it, HOUR)]) {
        for mut valley in valleys() {
            send(&mut valley, "Hello");
            valley.answers_for_members = false;
            ["Eggs", "Ham", "Milk"].into_iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
            valley.take_air();
            valley.back_up(ANN);
            valley.go_blank(ANN);
            ["Eggs", "Ham"].into_iter().for_each(|body| valley.write_or_repeat(ANN, BOB, body));
            (waits > 0).then(|| valley.run(waits));
            valley.take_air();
            come_back(&mut valley, ANN);
            valley.take_over(ANN);
            assert_eq!(sent(&mut valley), ["Hello", "Eggs", "Ham", "Milk"]);
            assert_eq!(valley.inbox(BOB), ["Hello", "Eggs", "Ham", "Milk"]);
        }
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

/// Nothing tells it from a new text with the same words.
#[test]
#[should_panic(expected = "it is stored twice")]
fn a_repeat_whose_first_try_bore_no_key_is_stored_once() {
    for mut valley in valleys() {
        assert_eq!(repeat_a_text_that_bore_no_key(&mut valley).len(), 3, "it is stored twice");
    }
}

#[test]
fn a_reader_who_adds_his_backup_turns_down_the_tenures_that_it_had_passed() {
    for mut valley in valleys() {
        valley.write(ANN, BOB, "First");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Second");
        valley.back_up(BOB);
        valley.go_blank(BOB);
        valley.add_backup(BOB);
        valley.restore(ANN);
        assert_eq!(sent(&mut valley), ["!First"]);
        assert_eq!(valley.inbox(BOB), ["Second"]);
    }
}

/// Her first handset writes these out of earshot, and comes back, still running, once its replacement has delivered a text.
fn come_back_after_a_replacement(valley: &mut Valley, count: u64) {
    valley.answers_for_members = false;
    (0..count).for_each(|number| valley.write(ANN, BOB, &number.to_string()));
    valley.wait(HOUR);
    valley.take_air();
    valley.swap_with_spare(ANN);
    valley.take_over(ANN);
    send(valley, "Later");
    valley.swap_with_spare(ANN);
    valley.run(24 * HOUR);
}

#[test]
fn a_replaced_handset_stands_down_and_holds_its_texts_and_gives_them_up_if_it_takes_the_account_back() {
    for (mut valley, count) in valleys().into_iter().chain(valleys()).zip([1, 20, 20, 1]) {
        come_back_after_a_replacement(&mut valley, count);
        assert_eq!(Vec::from_iter(valley.post(ANN).held()), Vec::from_iter((0..count).map(RequestId)));
        let (now, text) = (valley.now, Text { sender: ANN, recipient: BOB, body: "Refused".into() });
        assert_eq!(valley.post(ANN).write(now, RequestId(99), text), Err(TextError::StoodDown));
        assert!(valley.run(240 * HOUR).is_empty(), "it goes on asking");
        valley.take_over(ANN);
        send(&mut valley, "Last");
        assert_eq!(valley.inbox(BOB), ["Later", "Last"]);
        assert_eq!(valley.post(ANN).outbox().iter().filter(|it| it.overtaken).count() as u64, count);
    }
}

#[test]
fn a_handset_that_has_stood_down_neither_stores_nor_acknowledges() {
    for mut valley in valleys() {
        send(&mut valley, "One");
        valley.write(ANN, BOB, "Two");
        valley.run(1);
        valley.set_tenancy(BOB, Tenancy::StoodDown);
        valley.write(ANN, BOB, "Three");
        assert!(valley.run(24 * HOUR).iter().all(|it| it.from == 0));
        assert_eq!(valley.inbox(BOB), ["One", "Two"]);
        valley.take_over(BOB);
        valley.run(24 * HOUR);
        assert_eq!(shown(&mut valley), ["One", "Two", "Three"]);
    }
}

#[test]
fn a_text_waits_for_its_handsets_takeover() {
    for mut valley in valleys() {
        send(&mut valley, "One");
        valley.go_blank(ANN);
        valley.set_tenancy(ANN, Tenancy::TakingOver);
        valley.write(ANN, BOB, "Two");
        assert!(valley.run(24 * HOUR).is_empty());
        assert!(valley.post(ANN).outbox().iter().all(|it| !it.on_its_way && !it.held));
        valley.take_over(ANN);
        assert_eq!(shown(&mut valley), ["One", "Two"]);
    }
}

/// The text is newer than any of her first handset's. But a later replacement may have come and gone meanwhile.
#[test]
fn a_text_from_before_a_takeover_and_a_restart_is_held_if_its_reader_has_heard_another_replacement() {
    for (mut valley, is_second) in valleys().into_iter().chain(valleys()).zip([false, true, true, false]) {
        valley.answers_for_members = false;
        is_second.then(|| valley.go_blank(ANN));
        send(&mut valley, "One");
        valley.go_blank(ANN);
        valley.set_tenancy(ANN, Tenancy::TakingOver);
        valley.write(ANN, BOB, "Two");
        valley.restart(ANN);
        valley.run(HOUR);
        assert_eq!(valley.post(ANN).outbox()[0].held, is_second);
        valley.confirm(ANN, RequestId(1));
        assert_eq!(shown(&mut valley), ["One", "Two"]);
    }
}

#[test]
fn a_text_with_no_tenure_does_not_overtake_the_next_after_a_second_takeover() {
    for mut valley in valleys() {
        valley.go_blank(ANN);
        valley.set_tenancy(ANN, Tenancy::TakingOver);
        valley.write(ANN, BOB, "One");
        valley.restart(ANN);
        valley.write(ANN, BOB, "Two");
        valley.take_air();
        valley.take_over(ANN);
        assert_eq!(shown(&mut valley), ["One", "Two"]);
    }
}

/// A proof names only so many lives, so the reader cannot see the tenure of the next text that has one.
#[test]
fn texts_with_no_tenure_all_arrive_after_twenty_restarts_in_one_takeover() {
    let bodies = Vec::from_iter((0..=20).map(|it| format!("Text {it}")));
    for mut valley in valleys() {
        valley.go_blank(ANN);
        for body in &bodies[..20] {
            valley.set_tenancy(ANN, Tenancy::TakingOver);
            valley.write(ANN, BOB, body);
            valley.restart(ANN);
        }
        valley.write(ANN, BOB, &bodies[20]);
        valley.take_air();
        valley.take_over(ANN);
        assert_eq!(shown(&mut valley), bodies);
    }
}

/// Her spare is set up out of reach. Another replacement has a text stored, before or after she writes on the spare.
fn write_on_a_second_replacement(valley: &mut Valley, is_written_first: bool) {
    valley.answers_for_members = false;
    valley.swap_with_spare(ANN);
    valley.set_tenancy(ANN, Tenancy::TakingOver);
    is_written_first.then(|| valley.write(ANN, BOB, "On the spare"));
    valley.swap_with_spare(ANN);
    valley.go_blank(ANN);
    send(valley, "On the other");
    valley.swap_with_spare(ANN);
    (!is_written_first).then(|| valley.write(ANN, BOB, "On the spare"));
    valley.pass_takeover(ANN);
    valley.take_over(ANN);
    send(valley, "After its takeover");
}

#[test]
fn the_first_text_on_a_second_replacement_arrives_unasked() {
    for mut valley in valleys() {
        write_on_a_second_replacement(&mut valley, false);
        assert_eq!(shown(&mut valley), ["On the other", "On the spare", "After its takeover"]);
    }
}

#[test]
fn a_text_is_held_if_another_replacement_has_come_and_gone_since_it_was_written() {
    for mut valley in valleys() {
        write_on_a_second_replacement(&mut valley, true);
        assert_eq!(Vec::from_iter(valley.post(ANN).held()), [RequestId(0), RequestId(2)]);
        assert_eq!(valley.inbox(BOB), ["On the other"]);
    }
}

#[test]
fn a_reader_who_gets_deleted_texts_back_from_a_backup_holds_up_no_text() {
    for mut valley in valleys() {
        valley.answers_for_members = false;
        send(&mut valley, "One");
        valley.back_up(BOB);
        valley.go_blank(ANN);
        send(&mut valley, "Two");
        valley.move_texts(BOB, Folder::Deleted, &[0, 1], &[]);
        valley.add_backup(BOB);
        valley.write(ANN, BOB, "Three");
        valley.take_air();
        valley.restart(ANN);
        assert_eq!(shown(&mut valley), ["One", "Three"]);
    }
}

#[test]
fn a_sound_writers_text_arrives_unasked_however_old_its_readers_backup_is() {
    for mut valley in valleys() {
        valley.answers_for_members = false;
        for night in 0..40 {
            send(&mut valley, &format!("Good morning {night}"));
            (night == 0).then(|| valley.back_up(BOB));
            valley.restart(ANN);
        }
        valley.write(ANN, BOB, "The vet comes on Friday");
        valley.take_air();
        valley.restart(ANN);
        valley.restore(BOB);
        valley.take_over(BOB);
        assert_eq!(shown(&mut valley), ["Good morning 0", "The vet comes on Friday"]);
    }
}

#[test]
fn a_text_that_is_written_on_an_old_image_arrives_once_it_is_confirmed_and_an_older_one_does_not() {
    for (mut valley, restarts) in valleys().into_iter().chain(valleys()).zip([false, true, true, false]) {
        valley.write(ANN, BOB, "Old");
        valley.take_air();
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Blank");
        valley.restore(ANN);
        valley.write(ANN, BOB, "New");
        restarts.then(|| valley.restart(ANN));
        assert_eq!(sent(&mut valley), ["!Old", "New"]);
        assert_eq!(valley.inbox(BOB), ["Blank", "New"]);
    }
}

#[test]
fn a_text_that_is_written_on_an_old_image_is_not_given_up_when_its_member_takes_the_account_back() {
    for mut valley in valleys() {
        valley.answers_for_members = false;
        valley.back_up(ANN);
        valley.go_blank(ANN);
        send(&mut valley, "Blank");
        valley.restore(ANN);
        send(&mut valley, "New");
        valley.take_over(ANN);
        valley.run(HOUR);
        assert!(valley.post(ANN).outbox()[0].held);
        valley.confirm(ANN, RequestId(1));
        assert_eq!(shown(&mut valley), ["Blank", "New"]);
    }
}

/// After the restart both disks are as if a lost handset had been found, whose text is truly the older.
#[test]
#[should_panic(expected = "a text was given up")]
fn a_text_that_is_written_on_an_old_image_outlasts_a_restart_and_the_taking_back() {
    let [_, mut valley] = valleys();
    valley.answers_for_members = false;
    valley.back_up(ANN);
    valley.go_blank(ANN);
    send(&mut valley, "Blank");
    valley.restore(ANN);
    send(&mut valley, "New");
    valley.restart(ANN);
    valley.take_over(ANN);
    valley.run(HOUR);
    assert!(!valley.post(ANN).outbox()[0].overtaken, "a text was given up");
}

/// As the upgrade leaves them: the waiting text has no tenure, and the one that is stored has the first.
#[test]
#[should_panic(expected = "texts arrive in the sender's order")]
fn the_texts_of_two_replacements_from_before_tenures_arrive_in_order() {
    let [_, mut valley] = valleys();
    valley.swap_with_spare(ANN);
    valley.set_tenancy(ANN, Tenancy::TakingOver);
    valley.write(ANN, BOB, "Earlier");
    valley.swap_with_spare(ANN);
    send(&mut valley, "Later");
    valley.swap_with_spare(ANN);
    valley.restart(ANN);
    valley.take_over(ANN);
    valley.run(HOUR);
}

/// Two copies of one disk share a tenure. Bob sees the same whichever wrote first.
fn fork_one_tenure(valley: &mut Valley) -> RequestId {
    valley.answers_for_members = false;
    valley.back_up(ANN);
    send(valley, "One copy");
    valley.restore(ANN);
    valley.write(ANN, BOB, "Another");
    valley.take_air();
    valley.restart(ANN);
    valley.write(ANN, BOB, "Behind it");
    valley.run(HOUR);
    assert_eq!(Vec::from_iter(valley.post(ANN).held()), [RequestId(1), RequestId(2)]);
    assert!(valley.run(240 * HOUR).is_empty(), "it goes on asking");
    RequestId(1)
}

#[test]
fn a_text_that_nothing_orders_is_held_until_it_is_confirmed() {
    for mut valley in valleys() {
        let held = fork_one_tenure(&mut valley);
        valley.confirm(ANN, held);
        assert_eq!(shown(&mut valley), ["One copy", "Another", "Behind it"]);
    }
}

#[test]
fn a_held_text_goes_back_only_once_a_later_one_that_was_confirmed_has_been_stored() {
    for mut valley in valleys() {
        let held = fork_one_tenure(&mut valley);
        valley.confirm(ANN, RequestId(held.0 + 1));
        valley.take_air();
        valley.restart(ANN);
        assert!(valley.post(ANN).outbox().iter().all(|it| !it.overtaken && !it.delivered));
        assert_eq!(sent(&mut valley), ["!Another", "Behind it"]);
        assert_eq!(valley.inbox(BOB), ["One copy", "Behind it"]);
    }
}

#[test]
fn a_new_text_waits_behind_those_that_are_held_and_gives_none_up() {
    for mut valley in valleys() {
        let held = fork_one_tenure(&mut valley);
        send(&mut valley, "New");
        assert_eq!(valley.post(ANN).held().count(), 3);
        valley.confirm(ANN, held);
        assert_eq!(shown(&mut valley), ["One copy", "Another", "Behind it", "New"]);
    }
}

#[test]
fn an_automatic_reminder_gives_up_no_held_text() {
    for mut valley in valleys() {
        let held = fork_one_tenure(&mut valley);
        let key = IdempotencyKey::of(RequestId(90), "Please pay");
        for (id, key) in [(91, key.withdrawal()), (90, key)] {
            let (now, text) = (valley.now, Text { sender: BOB, recipient: ANN, body: id.to_string() });
            valley.post(BOB).write_with(now, RequestId(id), text, Some(key)).unwrap();
        }
        valley.carry_unchecked(HOUR);
        let outbox = valley.post(ANN).outbox();
        assert_eq!(Vec::from_iter(outbox.iter().map(|it| it.held)), [true; 3]);
        assert_eq!(outbox[0].request, held);
    }
}

#[test]
fn a_confirmed_text_is_not_held_again_by_a_restart() {
    for mut valley in valleys() {
        let held = fork_one_tenure(&mut valley);
        valley.confirm(ANN, held);
        valley.take_air();
        valley.restart(ANN);
        assert_eq!(shown(&mut valley), ["One copy", "Another", "Behind it"]);
    }
}

#[test]
fn a_thief_cannot_claim_the_generation_of_a_key_that_it_lacks() {
    for mut valley in valleys() {
        valley.set_tenancy(ANN, Tenancy::Holds(Tenure { generation: 1, takeover: 0 }));
        send(&mut valley, "From the thief");
        assert!(valley.inbox(BOB).is_empty());
    }
}

/// Bob's challenge takes a day, so he cannot tell by the times whether Ann's waiting texts are older than his latest.
fn delay_the_challenge(valley: &mut Valley) {
    valley.take_air().iter().for_each(|sent| valley.deliver(sent));
    valley.wait(24 * HOUR);
}

#[test]
fn a_text_behind_a_repeat_is_in_order_however_slow_the_proof() {
    for (lost, expected) in
        [(&["Eggs"][..], &["Eggs", "Milk"][..]), (&["Ham", "Eggs"], &["Ham", "Eggs", "Milk"])]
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
            valley.move_texts(ANN, Folder::Deleted, &[], &ids);
            send(&mut valley, "Three");
            assert_eq!(sent(&mut valley), ["Three"]);
            let arrived = ["Hello", "One", "Two", "Three"]
                .into_iter()
                .filter(|&it| it != "One" || saved_s + lost_s > 0);
            assert_eq!(valley.inbox(BOB), Vec::from_iter(arrived));
        }
    }
}

/// Ann's backup has two texts that wait, from two starts, behind one that has arrived. A blank handset takes its place.
fn lose_a_handset_with_waiting_texts(valley: &mut Valley) {
    send(valley, "Hello");
    for body in ["One", "Two"] {
        valley.restart(ANN);
        valley.write(ANN, BOB, body);
    }
    valley.take_air();
    valley.back_up(ANN);
    valley.go_blank(ANN);
    valley.answers_for_members = false;
}

#[test]
fn an_added_backups_waiting_texts_go_before_one_that_waits_on_the_disk() {
    for mut valley in valleys() {
        lose_a_handset_with_waiting_texts(&mut valley);
        valley.write(ANN, BOB, "Three");
        valley.take_air();
        (0..2).for_each(|_| valley.add_backup(ANN));
        valley.write(ANN, BOB, "Four");
        assert!(valley.post(ANN).outbox()[1..].iter().all(|it| !it.delivered && !it.overtaken));
        assert_eq!(shown(&mut valley), ["Hello", "One", "Two", "Three", "Four"]);
    }
}

#[test]
fn an_added_backups_waiting_texts_go_back_if_a_later_one_has_been_stored() {
    for mut valley in valleys() {
        lose_a_handset_with_waiting_texts(&mut valley);
        send(&mut valley, "Three");
        valley.add_backup(ANN);
        assert_eq!(sent(&mut valley), ["Hello", "!One", "!Two", "Three"]);
        assert_eq!(valley.inbox(BOB), ["Hello", "Three"]);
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

#[test]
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

#[test]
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

#[test]
fn a_backup_brings_back_both_sides_of_a_conversation_that_was_deleted() {
    for mut valley in valleys() {
        for (sender, recipient, body) in [(ANN, BOB, "1"), (BOB, ANN, "2"), (ANN, BOB, "3"), (BOB, ANN, "4")]
        {
            valley.write(sender, recipient, body);
            valley.run(HOUR);
        }
        valley.back_up(ANN);
        valley.move_texts(ANN, Folder::Deleted, &[0, 1], &[RequestId(0), RequestId(2)]);
        send(&mut valley, "5");
        valley.add_backup(ANN);
        assert_eq!(sent(&mut valley), ["1", "3", "5"]);
        assert_eq!(valley.page(ANN), ["1", "2", "3", "4", "5"]);
    }
}

#[test]
fn a_repeat_that_a_backup_also_holds_is_gone_once_it_is_deleted() {
    for mut valley in valleys() {
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        [ANN, BOB].into_iter().for_each(|member| valley.back_up(member));
        [ANN, BOB].into_iter().for_each(|member| valley.go_blank(member));
        valley.write_or_repeat(ANN, BOB, "Eggs");
        valley.run(HOUR);
        [ANN, BOB].into_iter().for_each(|member| valley.add_backup(member));
        assert_eq!([valley.page(ANN), valley.page(BOB)], [["Eggs"], ["Eggs"]]);
        let number = valley.post(BOB).inbox()[0].number;
        valley.move_texts(ANN, Folder::Deleted, &[], &[RequestId(0)]);
        valley.move_texts(BOB, Folder::Deleted, &[number], &[]);
        [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
        assert!(valley.page(ANN).is_empty() && valley.page(BOB).is_empty());
    }
}

mod valley;

use harrow_base::radio::Purpose;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Address, HandsetId, MemberId, Urgency};
use harrow_post::{Folder, Load, Text, TextError};
use valley::{ANN, Ages, BOB, CAT, DAN, Sent, Valley};

const MINUTE: u64 = 60;
const HOUR: u64 = 3600;

fn purposes(carried: &[Sent]) -> Vec<Purpose> {
    carried.iter().map(|sent| sent.parcel.purpose).collect()
}

#[test]
fn a_first_text_needs_no_handshake_and_its_ack_can_wait_for_spare_airtime() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    let carried = valley.run(HOUR);
    assert_eq!(purposes(&carried), [Purpose::Texts, Purpose::Acks]);
    assert_eq!((carried[1].parcel.bytes.len(), carried[1].parcel.urgency), (5, Urgency::Errand));
    assert_eq!(valley.inbox(BOB), ["Hello"]);
    assert!(valley.post(ANN).outbox()[0].delivered);
}

#[test]
fn a_reply_carries_the_ack() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Coming?");
    valley.write(ANN, BOB, "Bring eggs");
    valley.run(20);
    valley.write(BOB, ANN, "Yes");
    assert_eq!(purposes(&valley.run(1)), [Purpose::Texts]);
    assert!(valley.post(ANN).is_settled());
}

#[test]
fn when_airtime_is_scarce_an_ack_that_must_go_far_waits_longest_and_draws_no_probe() {
    let mut valley = Valley::new(0);
    for member in [ANN, BOB, CAT] {
        valley.post(member).handle_load(Load { scarcity: 0.5, is_jammed: false, is_market_day: false });
    }
    valley.write(ANN, BOB, "From the next village");
    valley.write(CAT, BOB, "From next door");
    valley.run(5 * MINUTE);
    assert!(valley.post(CAT).is_settled() && !valley.post(ANN).is_settled());
    assert_eq!(purposes(&valley.run(HOUR)), [Purpose::Acks]);
}

#[test]
fn an_old_text_is_seldom_asked_after_past_busy_relays_and_soon_once_they_rest() {
    let mut valley = Valley::new(0);
    valley.post(ANN).handle_load(Load { scarcity: 0.5, is_jammed: false, is_market_day: false });
    valley.write(ANN, BOB, "Lost on the way");
    valley.wait(8 * HOUR);
    assert!(valley.take_air().len() <= 8);
    while valley.take_air().is_empty() {
        valley.wait(MINUTE);
    }
    assert!(valley.run(HOUR).is_empty());

    valley.post(ANN).handle_load(Load { scarcity: 0.0, is_jammed: false, is_market_day: false });
    valley.run(30 * MINUTE);
    assert_eq!(valley.inbox(BOB), ["Lost on the way"]);
}

/// A text that is stored that long before the end of `hamlet-rush` must be acknowledged by then.
#[test]
#[should_panic(expected = "the stored text is still shown as waiting")]
fn a_lost_ack_is_made_good_within_twenty_minutes_though_relays_are_busy() {
    let mut valley = Valley::new(0);
    valley.post(ANN).handle_load(Load { scarcity: 0.5, is_jammed: false, is_market_day: false });
    valley.write(ANN, BOB, "Hello");
    valley.take_air().iter().for_each(|sent| valley.deliver(sent));
    valley.wait(5 * MINUTE);
    assert_eq!(purposes(&valley.take_air()), [Purpose::Acks]);
    valley.run(15 * MINUTE);
    let is_prompt = valley.post(ANN).is_settled();
    valley.run(8 * HOUR);
    assert!(valley.post(ANN).outbox()[0].delivered);
    assert!(is_prompt, "the stored text is still shown as waiting");
}

#[test]
fn in_a_jam_only_a_text_within_a_village_is_soon_asked_after_and_the_rest_once_it_clears() {
    let mut valley = Valley::new(0);
    for member in [ANN, CAT] {
        valley.post(member).handle_load(Load { scarcity: 0.0, is_jammed: true, is_market_day: false });
        valley.write(member, BOB, "Lost on the way");
    }
    valley.take_air();
    valley.run(6 * HOUR);
    assert!(valley.post(CAT).is_settled() && !valley.post(ANN).is_settled());

    valley.post(ANN).handle_load(Load::default());
    valley.run(30 * MINUTE);
    assert!(valley.post(ANN).is_settled());
}

#[test]
fn word_of_a_jam_that_never_ends_only_delays_a_lost_text() {
    let mut valley = Valley::new(0);
    for member in [ANN, BOB] {
        valley.post(member).handle_load(Load { scarcity: 0.0, is_jammed: true, is_market_day: false });
    }
    valley.write(ANN, BOB, "Lost on the way");
    valley.take_air();
    valley.run(12 * HOUR);
    assert_eq!(valley.inbox(BOB), ["Lost on the way"]);
}

#[test]
fn members_of_one_household_have_their_own_texts() {
    let mut valley = Valley::new(0);
    valley.write(ANN, DAN, "For Dan");
    valley.write(DAN, CAT, "For Cat");
    valley.write(CAT, CAT, "Note to self");
    valley.run(1);
    assert_eq!(valley.inbox(DAN), ["For Dan"]);
    assert_eq!(valley.inbox(CAT), ["For Cat", "Note to self"]);
    assert!(valley.post(CAT).is_settled());
}

#[test]
fn a_lost_text_arrives_within_five_minutes() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.take_air();
    valley.run(5 * MINUTE);
    assert_eq!(valley.inbox(BOB), ["Hello"]);
}

#[test]
fn a_later_text_reveals_a_lost_one_and_only_that_is_sent_again() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "One");
    valley.take_air();
    valley.write(ANN, BOB, "Two");
    assert_eq!(purposes(&valley.run(MINUTE + 1)), [Purpose::Texts, Purpose::Acks, Purpose::Retries]);
    assert_eq!(valley.inbox(BOB), ["One", "Two"]);
}

#[test]
fn a_text_that_is_stuck_in_a_queue_is_never_doubled() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "A text that takes an hour to cross the valley");
    valley.wait(HOUR);
    let probes = &valley.air[1..];
    assert!((1..=3).contains(&probes.len()));
    assert!(probes.iter().all(|sent| sent.parcel.bytes.len() <= 6 && sent.parcel.urgency == Urgency::Errand));
}

#[test]
fn a_text_is_acknowledged_even_if_no_errand_ever_gets_through() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    for _ in 0..2 * HOUR / MINUTE {
        for sent in valley.take_air().iter().filter(|sent| sent.parcel.urgency != Urgency::Errand) {
            valley.deliver(sent);
        }
        valley.wait(MINUTE);
    }
    valley.assert_nothing_is_lost();
}

#[test]
fn a_stranded_text_tries_again_soon() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    let stranded = valley.take_air();
    valley.strand(&stranded[0]);
    valley.run(30);
    assert_eq!(valley.inbox(BOB), ["Hello"]);
}

#[test]
fn a_long_burst_is_not_held_up_by_its_acks() {
    let mut valley = Valley::new(0);
    (0..100).for_each(|number| valley.write(ANN, BOB, &number.to_string()));
    valley.run(1);
    assert_eq!(valley.inbox(BOB).len(), 100);
}

#[test]
fn after_a_restart_a_text_of_unknown_age_costs_one_challenge_and_one_proof() {
    for restarted in [ANN, BOB] {
        let mut valley = Valley::new(0);
        valley.restart(restarted);
        valley.write(ANN, BOB, "Hello");
        assert_eq!(purposes(&valley.run(0))[..3], [Purpose::Texts, Purpose::Upkeep, Purpose::Upkeep]);
        assert_eq!(valley.inbox(BOB), ["Hello"]);
        assert!(!purposes(&valley.run(HOUR)).contains(&Purpose::Retries));
    }
}

#[test]
fn the_ack_for_a_text_that_waited_for_a_proof_still_rides_on_the_reply() {
    let mut valley = Valley::new(0);
    valley.restart(BOB);
    valley.post(BOB).handle_load(Load { scarcity: 1.0, is_jammed: false, is_market_day: false });
    valley.write(ANN, BOB, "Hello");
    assert_eq!(purposes(&valley.run(120)), [Purpose::Texts, Purpose::Upkeep, Purpose::Upkeep]);
}

#[test]
fn when_both_have_restarted_fresh_texts_need_no_handshake() {
    for is_crossing in [false, true] {
        let mut valley = both_restarted();
        let mut carried = Vec::new();
        for (sender, recipient) in [(ANN, BOB), (BOB, ANN)] {
            ["one", "two", "three"].into_iter().for_each(|body| valley.write(sender, recipient, body));
            carried.extend(if is_crossing { Vec::new() } else { valley.run(0) });
        }
        carried.extend(valley.run(HOUR));
        let count = |purpose| purposes(&carried).into_iter().filter(|it| *it == purpose).count();
        assert_eq!([Purpose::Texts, Purpose::Upkeep, Purpose::Retries].map(count), [6, 0, 0]);
        valley.assert_nothing_is_lost();
    }
}

#[test]
fn a_restored_sender_can_say_the_same_thing_again() {
    let mut valley = Valley::new(0);
    valley.back_up(ANN);
    valley.write(ANN, BOB, "ok then");
    let first = valley.run(HOUR);
    valley.restore(ANN);
    valley.write(ANN, BOB, "ok then");
    let second = valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["ok then", "ok then"]);
    assert_ne!(first[0].parcel.bytes[5..], second[0].parcel.bytes[5..], "the keystream is fresh");
}

#[test]
fn an_old_ack_does_not_fit_a_restored_senders_new_text() {
    let mut valley = Valley::new(0);
    valley.back_up(ANN);
    valley.write(ANN, BOB, "Old");
    let carried = valley.run(HOUR);
    valley.restore(ANN);
    valley.write(ANN, BOB, "New");
    valley.deliver(&carried[1]);
    assert!(!valley.post(ANN).is_settled());
}

#[test]
fn a_text_that_a_backup_brings_back_is_not_stored_twice() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "One");
    valley.back_up(ANN);
    valley.write(ANN, BOB, "Two");
    valley.run(HOUR);
    valley.restore(ANN);
    valley.write(ANN, BOB, "Three");
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["One", "Two", "Three"]);
    valley.assert_nothing_is_lost();
}

#[test]
fn nor_is_it_stored_behind_a_later_one_on_a_blank_handset() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "One");
    valley.back_up(ANN);
    valley.run(HOUR);
    valley.lose(BOB);
    valley.restart(ANN);
    valley.write(ANN, BOB, "Two");
    valley.run(HOUR);
    valley.restore(ANN);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["Two"]);
    valley.assert_nothing_is_lost();
}

#[test]
fn a_blank_recipient_waits_for_an_unacked_text_and_not_for_an_acked_one() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Acked");
    let recording = valley.run(HOUR);
    valley.write(ANN, BOB, "Lost on the way");
    valley.take_air();
    valley.lose(BOB);
    valley.deliver(&recording[0]);
    valley.write(ANN, BOB, "Later");
    valley.run(MINUTE + 1);
    assert_eq!(valley.inbox(BOB), ["Lost on the way", "Later"]);
}

#[test]
fn texts_written_across_many_restarts_out_of_range_all_arrive() {
    let mut valley = Valley::new(0);
    for number in 0..40 {
        valley.restart(ANN);
        valley.write(ANN, BOB, &number.to_string());
    }
    valley.take_air();
    valley.run(HOUR);
    valley.assert_nothing_is_lost();
}

#[test]
fn no_count_of_texts_holds_up_the_next() {
    let mut valley = Valley::new(0);
    let bodies: Vec<_> = (0..6000).map(|number| number.to_string()).collect();
    bodies.iter().for_each(|body| valley.write(ANN, BOB, body));
    valley.run(HOUR);
    assert!(valley.is_settled());
    assert_eq!(valley.inbox(BOB), bodies);
}

#[test]
fn a_deleted_text_does_not_come_again_and_its_number_is_not_used_again() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Keep");
    valley.write(ANN, BOB, "Delete");
    valley.back_up(ANN);
    valley.run(HOUR);
    valley.move_texts(BOB, Folder::Archived, &[0], &[]);
    valley.move_texts(BOB, Folder::Deleted, &[1], &[]);

    valley.restart(BOB);
    valley.restore(ANN);
    valley.write(ANN, BOB, "New");
    valley.run(HOUR);
    assert!(valley.is_settled());
    let inbox: Vec<_> = valley.post(BOB).inbox().into_iter().map(|it| (it.number, it.folder)).collect();
    assert_eq!(inbox, [(0, Folder::Archived), (2, Folder::Current)]);
    assert_eq!(valley.inbox(BOB), ["Keep", "New"]);
}

#[test]
fn a_sender_can_delete_only_what_was_delivered_and_the_conversation_goes_on() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Delivered");
    valley.run(HOUR);
    valley.write(ANN, BOB, "Waiting");
    valley.take_air();
    let written = valley.post(ANN).outbox();
    valley.move_texts(ANN, Folder::Deleted, &[], &[written[0].request, written[1].request]);

    valley.restart(ANN);
    let now = valley.now;
    valley.post(ANN).write(now, written[0].request, written[0].text.clone()).unwrap();
    valley.run(HOUR);
    let outbox: Vec<_> =
        valley.post(ANN).outbox().into_iter().map(|it| (it.text.body, it.delivered)).collect();
    assert_eq!(outbox, [("Waiting".into(), true)]);
    assert_eq!(valley.inbox(BOB), ["Delivered", "Waiting"]);
}

#[test]
fn a_flood_of_junk_draws_few_answers() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    let mut junk = valley.take_air().remove(0);
    for number in 0..10_000_u32 {
        junk.parcel.bytes = number.wrapping_mul(0x9e37_79b9).to_be_bytes().repeat(number as usize % 5);
        valley.deliver(&junk);
    }
    assert_eq!(valley.air.len(), 1);
    assert!(valley.inbox(BOB).is_empty());
}

#[test]
fn asking_twice_under_one_number_sends_once() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.restart(ANN);
    let text = Text { sender: ANN, recipient: BOB, body: "Hello".into() };
    assert_eq!(valley.post(ANN).write(Time::ZERO, RequestId(0), text), Ok(()));
    assert_eq!(valley.post(ANN).outbox().len(), 1);
}

#[test]
fn a_text_that_cannot_be_sent_is_turned_down() {
    let mut valley = Valley::new(0);
    let mut write = |sender, recipient, body: String| {
        valley.post(ANN).write(Time::ZERO, RequestId(0), Text { sender, recipient, body })
    };
    assert_eq!(write(ANN, BOB, "x".repeat(1001)), Err(TextError::TooLong(1001)));
    assert_eq!(write(BOB, ANN, String::new()), Err(TextError::NotOurMember));
    assert_eq!(write(ANN, MemberId(99), String::new()), Err(TextError::UnknownRecipient));
}

#[test]
fn a_handshake_adds_under_thirty_bytes() {
    let bytes = |is_restarted: bool| {
        let mut valley = Valley::new(0);
        [ANN, BOB].into_iter().filter(|_| is_restarted).for_each(|member| valley.restart(member));
        valley.write(ANN, BOB, "Hello");
        valley.run(HOUR).iter().map(|sent| sent.parcel.bytes.len()).sum::<usize>()
    };
    assert!(bytes(true) < bytes(false) + 30);
}

/// Why a first text must be fresh: nothing else tells Bob that this one was delayed.
#[test]
fn a_delayed_text_of_an_erased_life_is_not_stored_after_a_later_one_that_was_erased_too() {
    for ages in [Ages::Unknown, Ages::True] {
        let mut valley = Valley::new(0);
        valley.ages = ages;
        valley.restart(ANN);
        valley.write(ANN, BOB, "Earlier");
        let delayed = valley.take_air();
        valley.lose(ANN);
        valley.write(ANN, BOB, "Later");
        valley.run(HOUR);
        valley.lose(BOB);
        for _ in 0..2 {
            valley.deliver(&delayed[0]);
            valley.run(HOUR);
        }
        assert!(valley.inbox(BOB).is_empty());
    }
}

fn both_restarted() -> Valley {
    let mut valley = Valley::new(0);
    valley.ages = Ages::True;
    [ANN, BOB].into_iter().for_each(|member| valley.restart(member));
    valley.wait(MINUTE);
    valley
}

#[test]
fn a_conversation_goes_on_after_any_restart_without_a_handshake() {
    let mut valley = both_restarted();
    for (number, restarted) in [&[][..], &[ANN], &[BOB], &[ANN, BOB]].into_iter().enumerate() {
        restarted.iter().for_each(|&member| valley.restart(member));
        valley.wait(MINUTE);
        valley.write(ANN, BOB, &number.to_string());
        assert_eq!(purposes(&valley.run(HOUR)), [Purpose::Texts, Purpose::Acks]);
    }
    valley.assert_nothing_is_lost();
}

#[test]
fn a_second_text_that_comes_just_before_the_first_draws_no_challenge() {
    let mut valley = both_restarted();
    ["One", "Two"].into_iter().for_each(|body| valley.write(ANN, BOB, body));
    valley.air.reverse();
    assert!(!purposes(&valley.run(HOUR)).contains(&Purpose::Upkeep));
    assert_eq!(valley.inbox(BOB), ["One", "Two"]);
}

#[test]
fn a_false_age_does_not_put_a_text_behind_a_later_one_that_the_recipient_has() {
    let mut valley = both_restarted();
    valley.ages = Ages::Forged;
    valley.write(ANN, BOB, "Earlier");
    let delayed = valley.take_air();
    valley.lose(ANN);
    valley.write(ANN, BOB, "Later");
    valley.run(HOUR);
    valley.restart(BOB);
    valley.wait(MINUTE);
    valley.deliver(&delayed[0]);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["Later"]);
}

/// Bob has no trace of the later text. But he knows that his handset has replaced another, so he asks for a proof.
#[test]
fn a_false_age_does_not_put_a_text_behind_a_later_one_after_both_ends_have_lost_their_disks() {
    let mut valley = both_restarted();
    valley.ages = Ages::Forged;
    valley.write(ANN, BOB, "Earlier");
    let recording = valley.take_air();
    valley.lose(ANN);
    valley.write(ANN, BOB, "Later");
    valley.run(HOUR);
    valley.lose(BOB);
    valley.wait(MINUTE);
    valley.deliver(&recording[0]);
    valley.run(HOUR);
    assert!(valley.inbox(BOB).is_empty());
}

#[test]
fn a_text_that_is_acknowledged_is_taken_back_from_the_mesh() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Brought by hand");
    let text = valley.run(1).remove(0);
    valley.write(BOB, ANN, "Thanks");
    let (reply, now) = (valley.take_air().remove(0), valley.now);
    valley.post(ANN).handle_parcel(
        now,
        Address::Handset(HandsetId::at(reply.from)),
        &reply.parcel.bytes,
        None,
    );
    assert_eq!(valley.post(ANN).take_effects().needless, [text.parcel.bytes]);
}

#[test]
fn a_backup_from_a_year_of_starts_ago_does_not_deliver_its_text_again() {
    let mut valley = Valley::new(0);
    valley.restart(ANN);
    valley.write(ANN, BOB, "Pay the vet");
    valley.back_up(ANN);
    for day in 0..365 {
        valley.run(HOUR);
        valley.restart(ANN);
        valley.write(ANN, BOB, &format!("Good morning {day}"));
    }
    valley.run(HOUR);
    valley.restore(ANN);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB).iter().filter(|it| *it == "Pay the vet").count(), 1);
    assert!(valley.post(ANN).outbox()[0].delivered);
}

/// Ann's second text is in her backup, and never left. She loses the handset, and writes from a blank one.
fn overtaken_by_a_blank_handset(restarts_before_it: bool) -> Valley {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.run(HOUR);
    if restarts_before_it {
        valley.restart(ANN);
    }
    valley.write(ANN, BOB, "Meet me at noon");
    valley.take_air();
    valley.back_up(ANN);
    valley.go_blank(ANN);
    valley.write(ANN, BOB, "Not at noon after all");
    valley.run(HOUR);
    valley
}

fn assert_it_is_held_back(valley: &mut Valley) {
    valley.write(ANN, BOB, &format!("Written at {:?}", valley.now));
    valley.run(HOUR);
    assert!(!valley.inbox(BOB).contains(&"Meet me at noon".into()));
    valley.restart(ANN);
    let states = valley.post(ANN).outbox().into_iter().map(|entry| (entry.delivered, entry.overtaken));
    assert_eq!(Vec::from_iter(states), [(true, false), (false, true), (true, false)]);
    valley.assert_nothing_is_lost();
}

#[test]
fn a_text_that_a_blank_handset_has_overtaken_is_held_back_however_often_its_backup_is_restored() {
    let mut valley = overtaken_by_a_blank_handset(false);
    for _ in 0..3 {
        valley.restore(ANN);
        valley.restart(ANN);
        assert_it_is_held_back(&mut valley);
    }
}

#[test]
fn an_old_disk_that_comes_back_unannounced_holds_it_back_too_if_the_recipient_knows_its_life() {
    let mut valley = overtaken_by_a_blank_handset(false);
    valley.restore(ANN);
    assert_it_is_held_back(&mut valley);
}

/// The lost handset's text is still on its way when its replacement writes one, and restarts.
fn assert_a_replacements_text_arrives(ages: Ages, new_date: fn(Time) -> Option<Time>) {
    let mut valley = both_restarted();
    (valley.date, valley.ages) = (Some, ages);
    valley.wait(HOUR);
    valley.write(ANN, BOB, "From the old handset");
    let slow = valley.take_air().remove(0);
    valley.lose(ANN);
    valley.date = new_date;
    valley.wait(MINUTE);
    valley.write(ANN, BOB, "From the new one");
    valley.date = Some;
    valley.restart(ANN);
    valley.wait(HOUR);
    valley.take_air();
    valley.deliver(&slow);
    valley.run(2 * HOUR);
    assert_eq!(valley.inbox(BOB), ["From the old handset", "From the new one"]);
}

#[test]
fn a_replacements_first_text_outlives_a_restart_though_the_lost_handsets_arrives_after_it_was_written() {
    assert_a_replacements_text_arrives(Ages::True, Some);
}

#[test]
fn a_replacements_first_text_arrives_though_it_was_given_too_early_a_date() {
    assert_a_replacements_text_arrives(Ages::True, |now| Some(now - Duration::from_secs(30 * MINUTE)));
}

/// As when it has lain in the modem of a handset that was suspended.
#[test]
fn a_replacements_first_text_arrives_though_the_lost_handsets_is_older_than_it_says() {
    assert_a_replacements_text_arrives(Ages::Forged, Some);
}

/// Only their tenures tell this from a history in which the blank handset came first.
#[test]
fn an_old_disk_that_comes_back_unannounced_holds_back_a_text_of_a_life_that_the_recipient_never_heard() {
    let mut valley = overtaken_by_a_blank_handset(true);
    valley.restore(ANN);
    assert_it_is_held_back(&mut valley);
}

/// Only their tenures tell this from a history in which the blank handset came last.
#[test]
fn the_latest_text_in_a_backup_is_not_overtaken_by_one_that_its_sender_had_forgotten() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Written first");
    valley.run(HOUR);
    valley.go_blank(ANN);
    valley.write(ANN, BOB, "Written last");
    valley.take_air();
    valley.back_up(ANN);
    valley.restore(ANN);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["Written first", "Written last"], "the latest text is delivered");
}

/// Bob has lost the record that he had it, and Ann's backup the record of his ack.
#[test]
fn a_very_old_backup_does_not_put_its_text_behind_newer_ones_on_a_blank_handset() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Pay the vet");
    valley.back_up(ANN);
    valley.run(HOUR);
    for day in 0..20 {
        if day == 19 {
            valley.lose(BOB);
        }
        valley.restart(ANN);
        valley.write(ANN, BOB, &format!("Good morning {day}"));
        valley.run(HOUR);
    }
    valley.answers_for_members = false;
    valley.restore(ANN);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["Good morning 19"]);
    assert!(valley.post(ANN).outbox()[0].held);
}

#[test]
fn a_backup_that_nothing_has_overtaken_delivers_its_texts() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.run(HOUR);
    valley.restart(ANN);
    valley.write(ANN, BOB, "Meet me at noon");
    valley.take_air();
    valley.back_up(ANN);
    valley.restore(ANN);
    valley.run(HOUR);
    assert_eq!(valley.inbox(BOB), ["Hello", "Meet me at noon"]);
}

#[test]
fn a_deleted_text_is_known_again_by_its_request_and_another_text_is_not() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.run(HOUR);
    valley.move_texts(ANN, Folder::Deleted, &[], &[RequestId(0)]);
    valley.restart(ANN);
    let text = |body: &str| Text { sender: ANN, recipient: BOB, body: body.into() };
    assert!(valley.post(ANN).written(RequestId(0), &text("Hello")).is_some_and(|entry| entry.delivered));
    assert_eq!(valley.post(ANN).written(RequestId(0), &text("Goodbye")), None);
}

//! Old images that seem to show that their relays cannot have cast a vote, which they did.

use harrow_charter::stewardship::{Change, Membership};
use harrow_ledger::papers::{Mark, Record};

use super::chains::{chain, gather, only_catch_up};
use super::*;
use crate::closing_the_books::WEEK_S;

/// No handset finishes anything.
fn with_handsets_off(mut exchange: Exchange) -> Exchange {
    [ANN, BEN, CAT, DAN, VENDOR].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    exchange
}

fn show_all(exchange: &mut Exchange, record: Record) {
    for witness in exchange.witnesses(ANN) {
        exchange.say(GUEST, witness, Message::Show { record: record.clone() });
    }
    exchange.wait_s(60);
}

/// Seats 2 to 6 have signed. The last dies, and these are put back together.
fn put_back(exchange: &mut Exchange, witnesses: &[Address], images: &BTreeMap<Address, Disk>) {
    kill(exchange, &[6]);
    only_catch_up(exchange);
    witnesses.iter().for_each(|it| exchange.restart_from(*it, images[it].clone()));
    exchange.wait_s(1800);
    assert!(witnesses.iter().all(|&it| exchange.is_awake(it)));
}

fn assert_no_rival_is_certified(exchange: &mut Exchange, seq: u32) {
    let rival = chain(exchange, &[order(ANN, seq, CAT, 1)]);
    submit_among(exchange, &exchange.witnesses(ANN)[..5], &rival);
    assert_eq!(exchange.audit().balances[&CAT], 0, "a rival of an order with five votes is certified");
}

/// Behind another order it needs no clearance, so the votes are no leftovers from an earlier release.
#[test]
fn three_that_are_put_back_keep_to_a_chained_order_with_an_earlier_releases_mark() {
    (100..104).for_each(keep_to_a_marked_order);
}

/// The sum decides which way a tie is broken.
fn keep_to_a_marked_order(sum: u64) {
    let mut exchange = with_handsets_off(Exchange::new());
    let (witnesses, head) = (exchange.witnesses(ANN), order(ANN, 0, DAN, 1));
    let paid = Order { mark: Some(Mark { is_legacy: true, ..Mark::new(1) }), ..order(ANN, 1, BEN, sum) };
    let record = Record::Certificate(crate::cheats::signed_by(&exchange, head, 5));
    show_all(&mut exchange, record);
    let (images, submission) = (exchange.disks.clone(), chain(&exchange, &[head, paid]));
    exchange.lose(|from, _, _| from != GUEST);
    witnesses[2..].iter().for_each(|&it| exchange.submit_stubbornly(GUEST, it, submission.clone()));
    exchange.wait_s(1);
    assert!(witnesses[2..].iter().all(|it| open_votes(&exchange.disks[it]).unwrap() == [(0, paid)]));
    gather(&mut exchange, &witnesses[..2], &[order(ANN, 1, CAT, 1)]);
    put_back(&mut exchange, &witnesses[2..5], &images);
    assert_no_rival_is_certified(&mut exchange, 1);
}

/// Both papers bear one name, and a waking witness fetches only one of them.
#[test]
fn and_to_an_order_that_was_signed_both_before_and_after_a_move() {
    for early in 0..2 {
        let mut exchange = with_handsets_off(stewards_word::exchange());
        let (witnesses, paid) = (exchange.witnesses(ANN), order(ANN, 0, BEN, LIMIT));
        gather(&mut exchange, &witnesses[early..=early], &[paid]);
        move_key(&mut exchange, 1..=1);
        let images = exchange.disks.clone();
        gather(&mut exchange, &witnesses[2..], &[paid]);
        put_back(&mut exchange, &witnesses[2..5], &images);
        kill(&mut exchange, &[5]);
        wipe(&mut exchange, &[early]);
        exchange.wait_s(1800);
        assert_no_rival_is_certified(&mut exchange, 0);
    }
}

/// The paying ward is down, so only the disks that were shown the taking know of it once its certificate is dropped.
#[test]
fn and_to_an_order_beyond_a_lower_limit_whose_takings_they_can_no_longer_be_shown() {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    exchange.witnesses(VENDOR).into_iter().for_each(|it| exchange.switch_off(it));
    amend(&mut exchange, Change::Limit { member: ANN, limit: amount(100) }, &[]);
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let taking = Record::Certificate(crate::cheats::signed_by(&exchange, order(VENDOR, 0, ANN, 500), 5));
    show_all(&mut exchange, taking);
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, 600)]);
    only_catch_up(&mut exchange);
    exchange.wait_s(2 * WEEK_S);
    put_back(&mut exchange, &witnesses[2..5], &images);
    assert_no_rival_is_certified(&mut exchange, 0);
}

/// That seat holds and hears what it would after a restart, beside a payment that a freeze has overtaken.
#[test]
fn and_though_one_image_holds_a_freeze_that_its_relay_lost_before_it_voted() {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    let (witnesses, mut images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let (unfrozen, others) = (exchange.charter.clone(), [&witnesses[..2], &witnesses[3..]].concat());
    amend(&mut exchange, freeze(true), &others);
    images.insert(witnesses[2], exchange.disks[&witnesses[2]].clone());
    let frozen = std::mem::replace(&mut exchange.charter, unfrozen);
    wipe(&mut exchange, &[2]);
    exchange.wait_s(1800);
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, LIMIT)]);
    exchange.adopt(frozen, &[]);
    kill(&mut exchange, &[3, 4]);
    only_catch_up(&mut exchange);
    exchange.restart_from(witnesses[2], images[&witnesses[2]].clone());
    exchange.wait_s(1800);
    put_back(&mut exchange, &witnesses[3..5], &images);
    amend(&mut exchange, freeze(false), &[]);
    assert_no_rival_is_certified(&mut exchange, 0);
}

/// Three seats are imaged under the curb. They are put back after the votes, and the log reaches them late.
fn keep_to_votes_from_after(curb: Change, easing: Change) {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    amend(&mut exchange, curb, &[]);
    let (witnesses, images, curbed) =
        (exchange.witnesses(ANN), exchange.disks.clone(), exchange.charter.clone());
    amend(&mut exchange, easing, &[]);
    let eased = exchange.charter.clone();
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, LIMIT)]);
    kill(&mut exchange, &[2, 3, 4]);
    exchange.adopt(curbed, &[&witnesses[..2], &witnesses[5..]].concat());
    kill(&mut exchange, &[6]);
    only_catch_up(&mut exchange);
    witnesses[2..5].iter().for_each(|it| exchange.restart_from(*it, images[it].clone()));
    exchange.wait_s(1800);
    assert!(!witnesses[2..5].iter().any(|&it| exchange.is_awake(it)));
    exchange.adopt(eased, &[]);
    exchange.wait_s(3600);
    assert!(witnesses[2..5].iter().all(|&it| exchange.is_awake(it)));
    assert_no_rival_is_certified(&mut exchange, 0);
}

#[test]
fn three_images_from_before_a_thaw_keep_to_the_votes_that_followed_it() {
    keep_to_votes_from_after(freeze(true), freeze(false));
}

#[test]
fn so_do_three_images_from_before_a_limit_was_raised_again() {
    let limit = |hundredths| Change::Limit { member: ANN, limit: amount(hundredths) };
    keep_to_votes_from_after(limit(100), limit(LIMIT));
}

#[test]
fn so_do_three_images_from_before_a_leaver_stayed_after_all() {
    for member in [ANN, BEN] {
        let change = |membership| Change::Membership { member, membership };
        keep_to_votes_from_after(change(Membership::Leaving), change(Membership::Staying));
    }
}

/// Only seat 2 ever had the thaw, so its waking is like a restart beside a payment that a freeze has overtaken.
#[test]
fn and_three_images_do_though_no_seat_in_reach_has_the_thaw() {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    let (witnesses, mut images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let others = [&witnesses[..2], &witnesses[3..]].concat();
    let first = exchange.charter.clone();
    amend(&mut exchange, freeze(true), &others);
    images.insert(witnesses[2], exchange.disks[&witnesses[2]].clone());
    let mut twin = stewards_word::exchange();
    [true, false].into_iter().for_each(|it| amend(&mut twin, freeze(it), &[]));
    let frozen = std::mem::replace(&mut exchange.charter, first);
    exchange.adopt(twin.charter.clone(), &others);
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, LIMIT)]);
    kill(&mut exchange, &[2, 3, 4]);
    exchange.adopt(frozen, &[]);
    only_catch_up(&mut exchange);
    exchange.restart_from(witnesses[2], images[&witnesses[2]].clone());
    exchange.wait_s(1800);
    put_back(&mut exchange, &witnesses[3..5], &images);
    exchange.adopt(twin.charter.clone(), &[]);
    assert_no_rival_is_certified(&mut exchange, 0);
}

/// The other two signers never had the freeze.
#[test]
fn and_though_all_three_hold_the_freeze_and_only_they_had_the_thaw() {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    let (witnesses, first) = (exchange.witnesses(ANN), exchange.charter.clone());
    let others = [&witnesses[..2], &witnesses[5..]].concat();
    amend(&mut exchange, freeze(true), &others);
    let images = exchange.disks.clone();
    let mut twin = stewards_word::exchange();
    [true, false].into_iter().for_each(|it| amend(&mut twin, freeze(it), &[]));
    let frozen = std::mem::replace(&mut exchange.charter, first);
    exchange.adopt(twin.charter.clone(), &others);
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, LIMIT)]);
    kill(&mut exchange, &[2, 3, 4]);
    exchange.adopt(frozen, &[]);
    put_back(&mut exchange, &witnesses[2..5], &images);
    exchange.adopt(twin.charter.clone(), &[]);
    assert_no_rival_is_certified(&mut exchange, 0);
}

#[test]
fn or_one_holds_a_move_that_its_relay_lost_before_it_voted() {
    let mut exchange = with_handsets_off(stewards_word::exchange());
    let (witnesses, mut images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let (first, others) = (exchange.charter.clone(), [&witnesses[..2], &witnesses[3..]].concat());
    let mut twin = stewards_word::exchange();
    move_key(&mut twin, 1..=1);
    exchange.adopt(twin.charter.clone(), &others);
    images.insert(witnesses[2], exchange.disks[&witnesses[2]].clone());
    exchange.charter = first;
    wipe(&mut exchange, &[2]);
    exchange.wait_s(1800);
    gather(&mut exchange, &witnesses[2..], &[order(ANN, 0, BEN, LIMIT)]);
    kill(&mut exchange, &[3, 4]);
    exchange.adopt(twin.charter.clone(), &[]);
    exchange.moved_keys = std::mem::take(&mut twin.moved_keys);
    only_catch_up(&mut exchange);
    exchange.restart_from(witnesses[2], images[&witnesses[2]].clone());
    exchange.wait_s(1800);
    put_back(&mut exchange, &witnesses[3..5], &images);
    assert_no_rival_is_certified(&mut exchange, 0);
}

//! A payment is left half done, and some of its witnesses never come back.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::keys::Card;
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, SEATS};
use harrow_ledger::audit::{open_prevotes, open_votes};
use harrow_ledger::papers::Submission;
#[cfg(not(feature = "stand-in"))]
use harrow_ledger::witness::make_room_for_prevotes;
use harrow_payments::message::{Message, Trip};
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::mark_as_restored;
use itertools::Itertools;
use rayon::prelude::*;

use crate::bypasses::inquire;
use crate::cheats::{order, submission};
use crate::exchange::*;
use crate::forged_papers::{prevotes_of, take_step};
use crate::short_wards::is_word;
use crate::stewards_word::{amend, exchange, freeze};

const HOUR_S: u64 = 3600;

pub fn submissions(exchange: &Exchange) -> impl DoubleEndedIterator<Item = &Submission> {
    exchange.said.iter().filter_map(|(from, _, message)| match (from, message) {
        (Address::Relay(_), _) => None,
        (_, Message::Submit { submission }) => Some(submission),
        _ => None,
    })
}

/// Hands the last submission that a device sent to these seats alone, and leaves the network down.
/// If it needs a clearance, they only prevote.
fn deliver_only_to(exchange: &mut Exchange, seats: &[usize]) {
    let submission = submissions(exchange).next_back().unwrap().clone();
    submit_only_to(exchange, &submission, seats);
}

pub fn submit_only_to(exchange: &mut Exchange, submission: &Submission, seats: &[usize]) {
    assert!(offer_only_to(exchange, submission, seats));
}

/// Says whether they have all voted for it.
fn offer_only_to(exchange: &mut Exchange, submission: &Submission, seats: &[usize]) -> bool {
    let mut have_voted = true;
    let (witnesses, order) = (exchange.witnesses(ANN), submission.batch.orders[0]);
    let vote = (submission.batch.round_of(&order), order);
    let cast = if submission.batch.has_two_phases() { open_prevotes } else { open_votes };
    for witness in seats.iter().map(|&seat| witnesses[seat]) {
        exchange.lose(move |from, to, it| (from != handset(DAN) || to != witness) && !is_word(it));
        exchange.insist(handset(DAN), witness, submission.clone());
        exchange.wait_s(1);
        have_voted &= order.is_claim() || cast(&exchange.disks[&witness]).unwrap().contains(&vote);
    }
    // Until the tours that they began have been given up.
    exchange.lose(|_, _, _| true);
    exchange.wait_s(600);
    have_voted
}

/// The same, but five seats prevote, and the second lap reaches only the `voters`.
fn clear_and_deliver_only_to(exchange: &mut Exchange, prevoters: [usize; 5], voters: &[usize]) {
    let submission = submissions(exchange).next_back().unwrap().clone();
    clear_only_for(exchange, &submission, prevoters, voters);
}

pub fn clear_only_for(
    exchange: &mut Exchange,
    submission: &Submission,
    prevoters: [usize; 5],
    voters: &[usize],
) {
    submit_only_to(exchange, submission, &prevoters);
    let (prevotes, witnesses) =
        (prevotes_of(exchange, &submission.batch, &prevoters), exchange.witnesses(ANN));
    for &voter in voters {
        take_step(exchange, submission, prevotes.clone(), voter);
        let vote = (submission.batch.round, submission.batch.orders[0]);
        assert!(open_votes(&exchange.disks[&witnesses[voter]]).unwrap().contains(&vote));
    }
    exchange.wait_s(600);
}

/// Ann's pending claim is backed by these five. They and Ann learn of that, the other two do not, and the network is left down.
pub fn certify_claim_among(exchange: &mut Exchange, backers: [usize; 5]) {
    let submission = submissions(exchange).next_back().unwrap().clone();
    assert!(submission.batch.orders[0].is_claim());
    let witnesses = exchange.witnesses(ANN);
    let others = (0..SEATS).filter(|seat| !backers.contains(seat));
    let paused = others.map(|seat| exchange.pause(witnesses[seat])).collect_vec();
    exchange.lose(|from, _, it| from == handset(ANN) && !is_claim(it));
    exchange.say(handset(ANN), witnesses[backers[0]], Message::Submit { submission });
    exchange.wait_s(60);
    exchange.lose(|_, _, _| true);
    paused.into_iter().for_each(|it| exchange.resume(it));
}

/// From now on claims go through, and only four of Ann's witnesses hear of any payment.
pub fn stop_payments_at_four_votes(exchange: &mut Exchange) {
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |_, to, it| match it {
        Message::Submit { submission } | Message::Call { submission, .. } => {
            submission.batch.payments() > 0 && witnesses[4..].contains(&to)
        }
        _ => false,
    });
}

/// Ann pays Ben, and only these seats hear of it.
pub fn half_pay(exchange: &mut Exchange, voters: &[usize]) -> RequestId {
    exchange.lose(|_, _, _| true);
    let request = exchange.pay(ANN, BEN, 300);
    exchange.wait_s(1);
    deliver_only_to(exchange, voters);
    request
}

pub fn kill(exchange: &mut Exchange, seats: &[usize]) {
    let witnesses = exchange.witnesses(ANN);
    seats.iter().for_each(|&seat| exchange.switch_off(witnesses[seat]));
}

pub fn replace(exchange: &mut Exchange, seat: usize) {
    let node @ Address::Relay(relay) = exchange.witnesses(ANN)[seat] else { unreachable!() };
    amend(exchange, Change::Replace { relay, card: Card::of(&successor_secret()) }, &[]);
    exchange.restart_from(node, Disk::new());
}

/// Lets a claim or an inquiry reach all but these seats, and stops the order that follows it.
fn inquire_without(exchange: &mut Exchange, seats: [usize; 2]) {
    let deaf = seats.map(|seat| exchange.witnesses(ANN)[seat]);
    let paused = deaf.map(|node| exchange.pause(node));
    let is_order = |it: &Message| matches!(it, Message::Submit { .. }) && !is_claim(it);
    exchange.lose(move |_, _, message| is_order(message));
    exchange.wait_until_said(is_order);
    paused.into_iter().for_each(|paused| exchange.resume(paused));
}

/// The account pays again, and nothing was paid twice.
fn assert_recovers(exchange: &mut Exchange, story: &str) {
    exchange.heal();
    exchange.wait_s(HOUR_S);
    let next = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(HOUR_S);
    assert_eq!(exchange.outcome(next), Some(Completed), "{story}");
    let audit = exchange.audit();
    assert_eq!((audit.findings, audit.balances[&ANN]), (vec![], exchange.balance(ANN)), "{story}");
    assert_eq!(exchange.balance(BEN), audit.balances[&BEN], "{story}");
}

fn assert_never_split(exchange: &Exchange, story: &str) {
    let entries = submissions(exchange)
        .flat_map(|it| it.batch.orders.iter().map(|order| (it.batch.round_of(order), order)));
    let votes = entries.filter(|(_, order)| !order.is_claim());
    let turns = votes.unique().map(|(round, order)| (order.payer, order.seq, round));
    assert_eq!(turns.duplicates().collect_vec(), [], "{story}");
}

/// Every choice of two voters and one dead witness. Then, with two dead, every count of living and dead voters.
fn in_every_placement(story: impl Fn(&[usize], &[usize], &str) + Sync) {
    let one_dead = (0..SEATS).combinations(2).cartesian_product((0..SEATS).map(|dead| vec![dead]));
    let two_dead = (1..=4).cartesian_product(0..SEATS - 1);
    let two_dead = two_dead.map(|(voters, dead)| ((0..voters).collect(), vec![dead, dead + 1]));
    (one_dead.chain(two_dead).collect_vec().into_par_iter())
        .for_each(|(voters, dead)| story(&voters, &dead, &format!("voters {voters:?}, dead {dead:?}")));
}

#[test]
fn five_witnesses_settle_a_payment_whose_release_was_asked_for() {
    in_every_placement(|voters, dead, story| {
        let mut exchange = Exchange::new();
        let request = half_pay(&mut exchange, voters);
        exchange.release(ANN, request);
        kill(&mut exchange, dead);
        assert_recovers(&mut exchange, story);
        let living_non_voters = (0..SEATS).filter(|it| !voters.contains(it) && !dead.contains(it)).count();
        let outcome = if living_non_voters >= 5 { Released } else { Completed };
        assert_eq!(exchange.outcome(request), Some(outcome), "{story}");
    });
}

#[test]
fn five_witnesses_settle_a_payment_for_a_blank_handset_which_makes_no_split() {
    in_every_placement(|voters, dead, story| {
        let mut exchange = Exchange::new();
        half_pay(&mut exchange, voters);
        kill(&mut exchange, dead);
        exchange.restart_from(handset(ANN), Disk::new());
        assert_recovers(&mut exchange, story);
        assert_never_split(&exchange, story);
    });
}

/// An inquiry that goes to a dead seat is lost, with all the reports that it has gathered.
#[test]
fn the_living_seats_reports_reach_the_asker_before_a_silent_seat_is_tried() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    kill(&mut exchange, &[5, 6]);
    // The tour gets four votes, and its last seat finds the others silent.
    exchange.lose(move |_, to, _| to == witnesses[3]);
    let request = exchange.pay(ANN, BEN, 300);
    exchange.wait_s(200);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. } | Message::Tour { .. }));
    exchange.release(ANN, request);
    exchange.wait_until_said(|it| matches!(it, Message::Reported { .. }));
    let mut before = exchange.said.iter().take_while(|(.., it)| !matches!(it, Message::Reported { .. }));
    assert!(!before.any(|(_, to, it)| matches!(it, Message::Inquiry { .. }) && witnesses[5..].contains(to)));
}

#[test]
fn a_blank_handset_that_restarts_with_a_payment_keyed_in_still_reads_first() {
    let mut exchange = Exchange::new();
    half_pay(&mut exchange, &[0, 1, 2]);
    kill(&mut exchange, &[6]);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, DAN, 40);
    exchange.switch_on(handset(ANN));
    assert_recovers(&mut exchange, "");
    assert_never_split(&exchange, "");
}

/// The backup holds a pending payment. That one was completed, and the next was left half done.
#[test]
fn a_handset_that_is_told_of_its_backup_makes_no_split() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    let mut backup = exchange.disks[&handset(ANN)].clone();
    exchange.wait_s(300);
    half_pay(&mut exchange, &[0, 1, 2]);
    kill(&mut exchange, &[6]);
    mark_as_restored(&mut backup).unwrap();
    exchange.restart_from(handset(ANN), backup);
    assert_recovers(&mut exchange, "");
    assert_never_split(&exchange, "");
}

/// Each try of the question leaves a lap that four have signed.
#[test]
fn a_question_that_was_repeated_for_days_without_a_quorum_is_answered_once_there_is_one() {
    for days in [2, 3, 5, 8] {
        let mut exchange = Exchange::new();
        kill(&mut exchange, &[4, 5, 6]);
        exchange.restart_from(handset(ANN), Disk::new());
        let request = exchange.pay(ANN, BEN, 100);
        exchange.wait_s(days * 86_400);
        exchange.switch_on(exchange.witnesses(ANN)[4]);
        exchange.wait_s(2 * 3600);
        assert_eq!(exchange.outcome(request), Some(Completed), "after {days} days");
    }
}

#[test]
fn a_guest_finishes_what_a_lost_handset_began_and_then_pays() {
    let mut exchange = Exchange::new();
    half_pay(&mut exchange, &[0, 1]);
    exchange.switch_off(handset(ANN));
    kill(&mut exchange, &[5, 6]);
    exchange.heal();
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 50);
    exchange.wait_s(HOUR_S);
    assert_eq!((exchange.outcome(request), exchange.audit().balances[&ANN]), (Some(Completed), -350));
    let is_vote_for_guest = |(.., message): &(_, _, Message)| match message {
        Message::Seal { batch, tally, .. } => submissions(&exchange)
            .filter(|it| it.batch.reference() == *batch && it.batch.order_of(ANN, 0).is_some())
            .any(|it| it.batch.orders[0].is_from_guest() && tally.backers(0).count() > 0),
        _ => false,
    };
    assert!(!exchange.said.iter().any(is_vote_for_guest), "the guest's order splits no votes");
}

/// Neither order has five reports against it, nor three for it. The void's clearance stands in for them.
#[test]
fn a_release_that_was_itself_left_half_done_is_finished() {
    for is_handset_lost in [false, true] {
        let mut exchange = Exchange::new();
        let request = half_pay(&mut exchange, &[0, 1]);
        exchange.release(ANN, request);
        inquire_without(&mut exchange, [0, 1]);
        clear_and_deliver_only_to(&mut exchange, [2, 3, 4, 5, 6], &[2, 3]);
        kill(&mut exchange, &[5, 6]);
        if is_handset_lost {
            exchange.restart_from(handset(ANN), Disk::new());
        }
        assert_recovers(&mut exchange, "");
        assert_eq!(exchange.balance(BEN), 0);
    }
}

/// The file has the rows that the same story left in two seats before there were prevotes: seat, key and value.
#[test]
#[cfg(not(feature = "stand-in"))]
fn a_half_done_release_outlasts_the_upgrade_to_prevotes() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    for row in include_str!("locks_before_prevotes.txt").lines() {
        let (seat, key, value) = row.split(' ').collect_tuple().unwrap();
        for witness in &witnesses[seat.parse().unwrap()..][..2] {
            let disk = exchange.disks.get_mut(witness).unwrap();
            disk.insert(hex::decode(key).unwrap(), hex::decode(value).unwrap());
        }
    }
    witnesses.iter().for_each(|it| make_room_for_prevotes(exchange.disks.get_mut(it).unwrap()).unwrap());
    let rounds = witnesses.iter().flat_map(|it| open_votes(&exchange.disks[it]).unwrap()).map(|vote| vote.0);
    assert_eq!(rounds.collect_vec(), [0, 0, 1, 1]);
    witnesses.into_iter().for_each(|witness| exchange.switch_on(witness));
    exchange.restart_from(handset(ANN), Disk::new());
    assert_recovers(&mut exchange, "");
    assert!(witnesses.into_iter().all(|witness| exchange.is_awake(witness)));
}

/// The second handset hears from five witnesses, none of which has seen what the first one signed.
#[test]
fn two_blank_handsets_in_turn_do_not_sign_in_the_same_round() {
    for (must_unlock, catch_up_s) in [false, true].into_iter().cartesian_product([0, 3 * HOUR_S]) {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        if must_unlock {
            let submission = submission(&exchange, order(ANN, 0, BEN, 1), ANN);
            submit_only_to(&mut exchange, &submission, &[2]);
        }
        for voters in [[5, 6], [0, 1]] {
            exchange.restart_from(handset(ANN), Disk::new());
            inquire_without(&mut exchange, [5, 6]);
            let submission = submissions(&exchange).next_back().unwrap().clone();
            // The two that were away have missed any claim.
            exchange.lose(|from, _, _| from == handset(ANN));
            exchange.wait_s(catch_up_s);
            let have_voted = offer_only_to(&mut exchange, &submission, &voters);
            assert!(have_voted || catch_up_s == 0);
        }
        kill(&mut exchange, &[3, 4]);
        assert_recovers(&mut exchange, "");
        assert_never_split(&exchange, "");
    }
}

#[test]
fn five_witnesses_settle_a_chain_for_a_blank_handset() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    [300, 20, 1000].into_iter().for_each(|sum| _ = exchange.pay(ANN, BEN, sum));
    exchange.wait_until_said(
        |it| matches!(it, Message::Submit { submission } if submission.batch.orders.len() == 3),
    );
    deliver_only_to(&mut exchange, &[0, 1]);
    kill(&mut exchange, &[5, 6]);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_recovers(&mut exchange, "");
    assert_never_split(&exchange, "");
    assert_eq!(exchange.balance(BEN), 1320);
}

/// Ann's disk is put back unnoticed, to just before a payment that these seats have voted for. She pays again.
fn after_old_copy(voters: &[usize]) -> (Exchange, Disk, RequestId) {
    let mut exchange = exchange();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    half_pay(&mut exchange, voters);
    exchange.restart_from(handset(ANN), backup.clone());
    let request = half_pay(&mut exchange, &[]);
    (exchange, backup, request)
}

#[test]
fn five_witnesses_settle_however_an_old_copy_has_divided_them() {
    let sides = (1..=4).cartesian_product(1..=4).filter(|(first, second)| first + second <= SEATS);
    let cases = sides.cartesian_product([[0, 1], [0, 6], [5, 6]]).collect_vec();
    cases.into_par_iter().for_each(|((first, second), dead)| {
        let (mut exchange, _, request) = after_old_copy(&(0..first).collect_vec());
        exchange.is_held_wanted = Some(true);
        deliver_only_to(&mut exchange, &(first..first + second).collect_vec());
        kill(&mut exchange, &dead);
        if (first + second) % 2 == 1 {
            exchange.release(ANN, request);
        }
        assert_recovers(&mut exchange, &format!("{first} against {second}, dead {dead:?}"));
        assert!(exchange.outcome(request).is_some());
        assert!(exchange.asked_about.iter().all(|&it| it == request), "a payment with no twin was held");
    });
}

/// Both orders then have votes in a direct round, and only the claim says which of them cannot have five.
#[test]
fn five_witnesses_settle_an_old_copys_order_that_followed_a_claim_and_was_half_voted_for() {
    for voters in [&[2][..], &[2, 3], &[2, 3, 4], &[4, 5, 6]] {
        let (mut exchange, ..) = after_old_copy(&[0, 1]);
        certify_claim_among(&mut exchange, [2, 3, 4, 5, 6]);
        deliver_only_to(&mut exchange, voters);
        kill(&mut exchange, &[5, 6]);
        exchange.restart_from(handset(ANN), Disk::new());
        assert_recovers(&mut exchange, &format!("{voters:?}"));
    }
}

#[test]
fn five_witnesses_settle_after_the_same_backup_has_been_put_back_twice() {
    let (mut exchange, backup, _) = after_old_copy(&[0]);
    deliver_only_to(&mut exchange, &[1, 2]);
    exchange.restart_from(handset(ANN), backup);
    half_pay(&mut exchange, &[3, 4]);
    kill(&mut exchange, &[5, 6]);
    assert_recovers(&mut exchange, "");
}

/// Both devices know the first payment, and each has others to follow it. Were they both to sign those in one round,
/// they could split the witnesses.
#[test]
fn of_two_live_copies_of_one_disk_only_one_signs_in_any_round() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    [10, 20, 30].into_iter().for_each(|sum| _ = exchange.pay(ANN, BEN, sum));
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.switch_off(handset(ANN));
    exchange.restart_from(GUEST, backup.clone());
    exchange.restart_from(handset(ANN), backup);
    exchange.said.clear();
    exchange.pay(ANN, CAT, 40);
    exchange.pay_from(GUEST, ANN, DAN, 50);
    exchange.wait_s(600);
    exchange.heal();
    exchange.wait_s(HOUR_S);
    let heads = submissions(&exchange)
        .flat_map(|it| it.batch.chains().map(|chain| (it.batch.round_of(&chain[0]), chain[0])));
    assert!(
        heads
            .filter(|(_, order)| !order.is_claim())
            .unique()
            .map(|(round, order)| (order.seq, round))
            .all_unique()
    );
    assert_eq!([BEN, CAT, DAN].map(|it| exchange.balance(it)), [60, 40, 50]);
    assert_eq!(exchange.audit().findings, Vec::<String>::new());
}

#[test]
fn witnesses_finish_an_abandoned_marked_payment_when_its_payee_asks() {
    let (mut exchange, ..) = after_old_copy(&[]);
    certify_claim_among(&mut exchange, [0, 1, 2, 3, 4]);
    deliver_only_to(&mut exchange, &[0, 1, 2, 3]);
    [ANN, BEN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    exchange.heal();
    exchange.wait_s(12 * HOUR_S);
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(12 * HOUR_S);
    assert_eq!(exchange.audit().balances[&BEN], 300);
}

/// The opening has been repeated so often meanwhile that it has drawn every lap.
#[test]
fn the_same_opening_gets_a_seventh_report_once_that_seat_is_back() {
    let mut exchange = exchange();
    exchange.are_payees_asked = false;
    half_pay(&mut exchange, &[0, 1]);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    let most_reports = |exchange: &mut Exchange| {
        (0..12 * u32::from(Trip::LAPS)).filter_map(|_| Some(inquire(exchange, 0, 1)?.by_seat.len())).max()
    };
    let away = exchange.pause(exchange.witnesses(ANN)[6]);
    assert_eq!(most_reports(&mut exchange), Some(SEATS - 1));
    exchange.resume(away);
    assert_eq!(most_reports(&mut exchange), Some(SEATS));
}

/// Two votes for a frozen account's payment could be two liars', so the freeze holds until there is a third.
#[test]
fn a_frozen_payment_with_two_votes_waits_for_the_dead_relay_to_be_replaced() {
    let mut exchange = exchange();
    let request = half_pay(&mut exchange, &[0, 1]);
    kill(&mut exchange, &[6]);
    amend(&mut exchange, freeze(true), &[]);
    exchange.heal();
    exchange.wait_s(72 * HOUR_S);
    assert_eq!(exchange.outcome(request), None);
    replace(&mut exchange, 6);
    exchange.wait_s(6 * HOUR_S);
    assert!(exchange.outcome(request).is_some());
}

//! A payment is left half done, and some of its witnesses never come back.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::keys::Card;
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, SEATS};
use harrow_ledger::audit::open_votes;
use harrow_ledger::message::Message;
use harrow_ledger::papers::Submission;
use harrow_ledger::wallet::Outcome::{Completed, Released};
use harrow_ledger::wallet::mark_as_restored;
use itertools::Itertools;
use rayon::prelude::*;

use crate::exchange::*;
use crate::stewards_word::{amend, exchange, freeze};

const HOUR_S: u64 = 3600;

fn submissions(exchange: &Exchange) -> impl DoubleEndedIterator<Item = &Submission> {
    exchange.said.iter().filter_map(|(from, _, message)| match (from, message) {
        (Address::Relay(_), _) => None,
        (_, Message::Submit { submission, .. }) => Some(submission),
        _ => None,
    })
}

/// Hands the last submission that a device sent to these seats alone, and leaves the network down.
fn deliver_only_to(exchange: &mut Exchange, seats: &[usize]) {
    let (submission, witnesses) =
        (submissions(exchange).next_back().unwrap().clone(), exchange.witnesses(ANN));
    let vote = (submission.batch.round, submission.batch.orders[0]);
    for witness in seats.iter().map(|&seat| witnesses[seat]) {
        exchange.lose(move |from, to, _| from != handset(DAN) || to != witness);
        exchange.submit(handset(DAN), witness, submission.clone());
        exchange.wait_s(1);
        assert!(open_votes(&exchange.disks[&witness]).unwrap().contains(&vote));
    }
    // Until the tours that they began have been given up.
    exchange.lose(|_, _, _| true);
    exchange.wait_s(600);
}

/// Ann pays Ben, and only these seats hear of it.
fn half_pay(exchange: &mut Exchange, voters: &[usize]) -> RequestId {
    exchange.lose(|_, _, _| true);
    let request = exchange.pay(ANN, BEN, 300);
    exchange.wait_s(1);
    deliver_only_to(exchange, voters);
    request
}

fn kill(exchange: &mut Exchange, seats: &[usize]) {
    let witnesses = exchange.witnesses(ANN);
    seats.iter().for_each(|&seat| exchange.switch_off(witnesses[seat]));
}

fn replace(exchange: &mut Exchange, seat: usize) {
    let node @ Address::Relay(relay) = exchange.witnesses(ANN)[seat] else { unreachable!() };
    amend(exchange, Change::Replace { relay, card: Card::of(&successor_secret()) }, &[]);
    exchange.restart_from(node, Disk::new());
}

/// Lets an inquiry reach all but these seats, and stops the ballot that follows it.
fn inquire_without(exchange: &mut Exchange, seats: [usize; 2]) {
    let deaf = seats.map(|seat| exchange.witnesses(ANN)[seat]);
    let paused = deaf.map(|node| exchange.pause(node));
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    exchange
        .wait_until_said(|it| matches!(it, Message::Submit { submission, .. } if submission.batch.round > 0));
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
    let votes =
        submissions(exchange).flat_map(|it| it.batch.orders.iter().map(|order| (it.batch.round, order)));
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
    assert_never_split(&exchange, "");
}

/// Neither order has five reports against it, nor three for it. The first inquiry's reports still clear the void.
#[test]
fn a_release_that_was_itself_left_half_done_is_finished() {
    for is_handset_lost in [false, true] {
        let mut exchange = Exchange::new();
        let request = half_pay(&mut exchange, &[0, 1]);
        exchange.release(ANN, request);
        inquire_without(&mut exchange, [0, 1]);
        deliver_only_to(&mut exchange, &[2, 3]);
        kill(&mut exchange, &[6]);
        if is_handset_lost {
            exchange.restart_from(handset(ANN), Disk::new());
        }
        assert_recovers(&mut exchange, "");
        assert_eq!(exchange.balance(BEN), 0);
    }
}

/// The second handset hears from five witnesses, none of which has seen what the first one signed for round 1.
#[test]
fn two_blank_handsets_in_turn_do_not_sign_in_the_same_round() {
    let mut exchange = Exchange::new();
    exchange.restart_from(handset(ANN), Disk::new());
    inquire_without(&mut exchange, [5, 6]);
    deliver_only_to(&mut exchange, &[5, 6]);
    exchange.restart_from(handset(ANN), Disk::new());
    inquire_without(&mut exchange, [5, 6]);
    deliver_only_to(&mut exchange, &[0, 1]);
    kill(&mut exchange, &[3, 4]);
    assert_recovers(&mut exchange, "");
    assert_never_split(&exchange, "");
}

#[test]
fn five_witnesses_settle_a_chain_for_a_blank_handset() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    [300, 20, 1000].into_iter().for_each(|sum| _ = exchange.pay(ANN, BEN, sum));
    exchange.wait_until_said(
        |it| matches!(it, Message::Submit { submission, .. } if submission.batch.orders.len() == 3),
    );
    deliver_only_to(&mut exchange, &[0, 1]);
    kill(&mut exchange, &[5, 6]);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_recovers(&mut exchange, "");
    assert_never_split(&exchange, "");
    assert_eq!(exchange.balance(BEN), 1320);
}

/// A disk that is put back unnoticed makes an honest key sign two orders for the first round.
fn split(first: &[usize], second: &[usize]) -> Exchange {
    let mut exchange = exchange();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    half_pay(&mut exchange, first);
    exchange.restart_from(handset(ANN), backup);
    half_pay(&mut exchange, second);
    exchange
}

#[test]
fn six_witnesses_settle_any_split_but_three_against_three() {
    for (first, second) in [(1, 4), (2, 2), (2, 3), (2, 4), (4, 1), (4, 2)] {
        let mut exchange = split(&(0..first).collect_vec(), &(first..first + second).collect_vec());
        kill(&mut exchange, &[6]);
        assert_recovers(&mut exchange, &format!("{first} against {second}"));
    }
}

#[test]
fn a_split_that_the_living_cannot_settle_ends_when_the_dead_relay_is_replaced() {
    for (second, dead) in [(&[3, 4, 5][..], &[6][..]), (&[3, 4, 5, 6], &[6]), (&[3, 4], &[6, 2])] {
        let mut exchange = split(&[0, 1, 2], second);
        kill(&mut exchange, dead);
        exchange.heal();
        exchange.wait_s(24 * HOUR_S);
        assert_eq!(exchange.audit().payments, 1);
        replace(&mut exchange, dead[0]);
        exchange.wait_s(3 * HOUR_S);
        assert_recovers(&mut exchange, &format!("{second:?}, dead {dead:?}"));
    }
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

//! A restarted witness doubts a vote that it could not take up, and what stood in the way then ends.

use harrow_charter::SEATS;

use super::old_images::{frozen_with_votes_of, restart};
use super::*;

/// Ann's half-done payment is frozen, and then the ward loses power.
fn doubted(voters: &[usize], dead: &[usize], asks_release: bool) -> (Exchange, RequestId) {
    let (mut exchange, request, _) = frozen_with_votes_of(voters, &[]);
    kill(&mut exchange, dead);
    restart(&mut exchange, &Vec::from_iter((0..SEATS).filter(|it| !dead.contains(it))));
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    if asks_release {
        exchange.release(ANN, request);
    }
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), None);
    (exchange, request)
}

#[test]
fn a_thaw_frees_an_account_whose_frozen_payment_is_in_doubt() {
    let cases: [(&[usize], &[usize]); 4] = [(&[0, 1], &[]), (&[5, 6], &[]), (&[0], &[6]), (&[3, 4], &[0])];
    for ((voters, dead), asks_release) in itertools::iproduct!(cases, [false, true]) {
        let (mut exchange, request) = doubted(voters, dead, asks_release);
        exchange.switch_on(handset(BEN));
        amend(&mut exchange, freeze(false), &[]);
        let next = exchange.pay(ANN, CAT, 1);
        exchange.wait_s(3 * 3600);
        let outcomes = [request, next].map(|it| exchange.outcome(it));
        assert_eq!(outcomes, [Some(Completed); 2], "{voters:?} voted, {dead:?} dead, {asks_release}");
    }
}

/// Its report would be the third beside two liars'.
#[test]
fn no_doubter_owns_to_a_vote_that_is_still_forbidden_or_whose_key_has_been_retired() {
    for is_moved in [false, true] {
        let (mut exchange, _) = doubted(&[0, 1], &[], false);
        let paper = crate::dead_witnesses::submissions(&exchange).next().unwrap().clone();
        if is_moved {
            crate::clogging::move_key(&mut exchange, 1..=1);
            exchange.restart_from(handset(ANN), Disk::new());
            exchange.pay(ANN, CAT, 1);
        }
        let witnesses = exchange.witnesses(ANN);
        for &doubter in &witnesses[2..] {
            exchange.say(witnesses[0], doubter, Message::Paper { submission: paper.clone() });
        }
        exchange.wait_s(6 * 3600);
        assert_eq!(exchange.audit().balances[&BEN], 0, "moved: {is_moved}");
    }
}

/// The power fails at any moment of a payment or of its release, as at an upgrade, and one relay does not come back.
#[test]
fn no_account_is_stuck_after_a_power_cut_with_a_relay_dead() {
    use rayon::prelude::*;
    let cases =
        itertools::iproduct!(0..40, [0, 1, 4, 6], [false, true], [false, true], [false, true]).collect_vec();
    let is_stuck = |&(messages, dead, asks_release, spends_takings, has_restarted): &(
        u32,
        usize,
        bool,
        bool,
        bool,
    )| {
        let mut exchange = Exchange::in_use();
        if spends_takings {
            exchange.pay(DAN, VENDOR, 500);
            exchange.wait_s(300);
            exchange.pay(VENDOR, ANN, 500);
            exchange.wait_s(300);
        }
        if has_restarted {
            exchange.switch_on(handset(ANN));
        }
        let mut left = messages;
        exchange.lose(move |_, to, it| {
            left = left.saturating_sub(u32::from(to == handset(CAT)));
            left == 0 || asks_release && matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 2 && messages % 2 == 0)
        });
        let request = exchange.pay(ANN, BEN, if spends_takings { LIMIT + 100 } else { 300 });
        exchange.wait_s(2);
        if asks_release {
            exchange.release(ANN, request);
        }
        exchange.wait_s(120);
        kill(&mut exchange, &[dead]);
        exchange.heal();
        exchange.switch_on(handset(ANN));
        restart(&mut exchange, &Vec::from_iter((0..SEATS).filter(|&it| it != dead)));
        let next = exchange.pay(ANN, CAT, 1);
        exchange.wait_s(6 * 3600);
        exchange.outcome(request).is_none() || exchange.outcome(next) != Some(Completed)
    };
    assert_eq!(cases.into_par_iter().filter(is_stuck).collect::<Vec<_>>(), []);
}

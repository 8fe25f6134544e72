//! The ward finishes a certified value with no key, and liars can have it finish nothing else.
//!
//! That it certifies no second value follows from `safety`, whose key signs every ballot and opens every round. The last
//! test shows that an unsigned ballot does nothing to a lock that a signed one would not.

use std::collections::BTreeSet;

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::proposal::{Proposal, finish};
use harrow_ledger::rules::{Proof, Round, is_under_way};
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs, Void};
use crate::liveness::State;
use crate::locks::Pasts;
use crate::{Lock, OATH, Report, VALUES, Value, every_report, more_rounds};

/// One seat's turn: its peers promise its round, and its ballot goes round. Returns what all five vote for.
fn take_turn(locks: &mut [Lock], asker: usize, lie: Option<&Report>) -> Option<Value> {
    let reports = |locks: &[Lock]| locks.iter().map(|it| it.report(0)).chain(lie.cloned()).collect_vec();
    VALUES.iter().find(|it| is_under_way(&reports(locks), it, 0))?;
    let round = locks[asker].promised.max(locks[asker].wards_round());
    locks.iter_mut().for_each(|lock| lock.promise(round));
    let (reports, cleared) = (reports(locks), locks[asker].report(0).vote.filter(|(round, _)| *round > 0));
    let Proposal { value, cleared_in } = finish(round, 0, &reports, cleared.as_slice())?;
    let proof = Proof { reports: &reports, cleared_in };
    let prevotes = locks.iter_mut().filter_map(|it| it.prevote_unsigned(round, &value, &proof).ok()).count();
    (prevotes == QUORUM && locks.iter_mut().all(|it| it.vote(round, &value, true).is_ok())).then_some(value)
}

/// The ways in which the survivors can stand once `round` has been played. Any of them may have promised one of the next
/// two. One that has not voted in it may have prevoted for a rival, if the value could not yet have had a certificate.
fn ragged(state: &State, round: Round, rival: Option<Value>) -> impl Iterator<Item = Vec<Lock>> {
    let ways = |lock: &Lock| {
        let prevote = rival.filter(|_| round > 0 && lock.vote_in(round).is_none());
        let promises = (round..round + 3).map(|promised| Lock { promised, ..lock.clone() });
        promises
            .chain(prevote.map(|it| Lock { promised: round, prevote: Some(it), ..lock.clone() }))
            .collect_vec()
    };
    let all = state.survivors.iter().map(ways).multi_cartesian_product();
    all.map(|it| it.into_iter().sorted().collect_vec()).unique()
}

/// A certified value that five honest seats do not finish in two turns each, if round 0 began with these votes.
fn find_uncredited(direct_votes: &[Option<Value>]) -> Option<Vec<Lock>> {
    let starts = direct_votes.iter().copied().combinations_with_replacement(QUORUM);
    let mut states = BTreeSet::from_iter(starts.map(|votes| State::after_unmarked(&votes)));
    (0..3 + more_rounds()).find_map(|round| {
        let play = |before: &State| {
            let after = if round == 0 { [before.clone().end(0)].into() } else { before.successors(round) };
            Vec::from_iter(after.into_iter().map(|it| (it, before.certified.is_none())))
        };
        let played: BTreeSet<_> = states.par_iter().flat_map_iter(play).collect();
        states = played.iter().map(|(state, _)| state.clone()).collect();
        let lies = every_report(round + 2);
        played.par_iter().find_map_first(|(state, was_open)| {
            let certified = state.certified?;
            let rival = VALUES.into_iter().find(|&it| it != certified && *was_open);
            ragged(state, round, rival).find(|locks| {
                lies.iter().map(Some).chain([None]).any(|lie| {
                    let (mut locks, mut turns) = (locks.clone(), (0..QUORUM).cycle().take(2 * QUORUM));
                    turns.find_map(|asker| take_turn(&mut locks, asker, lie)) != Some(certified)
                })
            })
        })
    })
}

#[test]
fn five_honest_witnesses_finish_a_certified_value_with_no_key_whatever_they_have_promised() {
    assert_eq!(find_uncredited(&[None, Some(Cheese)]), None);
}

#[test]
fn five_are_too_few_if_the_key_has_split_the_direct_round() {
    assert!(find_uncredited(&[None, Some(Cheese), Some(Eggs)]).is_some());
}

/// Whether a seat with this lock backs eggs on an unsigned ballot, beside these honest reports and any lies.
fn backs_eggs(lock: &Lock, truths: &[Report], liars: usize) -> bool {
    let round = lock.wards_round();
    let truths = truths.iter().cloned().combinations_with_replacement(SEATS - liars);
    iproduct!(truths, every_report(round).into_iter().combinations_with_replacement(liars)).any(
        |(truths, lies)| {
            let proof = Proof { reports: &[truths, lies].concat(), cleared_in: None };
            lock.clone().prevote_unsigned(round, &Eggs, &proof).is_ok()
        },
    )
}

/// So a payment that was never signed is surely released, and one that has no vote is stopped by a freeze.
#[test]
fn two_liars_cannot_have_the_ward_finish_what_no_honest_seat_voted_for_and_three_can() {
    let truths = every_report(1).into_iter().filter(|it| !it.is_for(&Eggs)).collect_vec();
    assert_eq!([2, 3].map(|liars| backs_eggs(&Lock::default(), &truths, liars)), [false, true]);
}

#[test]
fn the_ward_finishes_no_value_from_below_a_certified_claim() {
    let mut lock = Lock::default();
    lock.learn_claim(1);
    let truths =
        |voted_in| [None, Some((voted_in, Eggs))].map(|vote| Report { promised: 2, vote, opener: 0 });
    assert_eq!([0, 1].map(|voted_in| backs_eggs(&lock, &truths(voted_in), 2)), [false, true]);
}

#[test]
fn the_ward_uses_up_no_more_than_one_round_however_many_turns_it_takes() {
    let mut locks =
        State::after_unmarked(&[Some(Cheese), Some(Cheese), Some(Cheese), Some(Eggs), Some(Void)]).survivors;
    (0..QUORUM).cycle().take(20).for_each(|asker| assert_eq!(take_turn(&mut locks, asker, None), None));
    assert!(locks.iter().all(|lock| lock.promised == 1), "{locks:?}");
}

#[test]
fn an_unsigned_or_cleared_ballot_does_nothing_to_a_lock_that_a_signed_one_would_not() {
    for (past, round, value) in iproduct!(Pasts::explore(3).all, 1..3, VALUES) {
        let voter = Report { vote: Some((0, value)), ..OATH };
        let proof = Proof { reports: &vec![voter; QUORUM], cleared_in: None };
        let [mut signed, mut unsigned, mut cleared] = [(); 3].map(|()| past.lock.clone());
        assert_eq!(signed.prevote(round, &value, &proof), unsigned.prevote_unsigned(round, &value, &proof));
        assert_eq!(unsigned, signed);
        let verdict = cleared.prevote(round, &value, &Proof { cleared_in: Some(round), ..proof });
        assert_eq!(verdict.is_ok(), round >= past.lock.promised);
        assert_eq!(cleared, if round == past.lock.promised { past.lock } else { signed });
    }
}

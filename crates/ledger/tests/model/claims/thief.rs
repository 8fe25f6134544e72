//! Claims together with bypasses and moves to a new key. In each round a thief either has a ballot cleared, or has a claim
//! certified, shows it to some witnesses, and gives each of those any order or none. A witness may learn of it at any later time.

use std::collections::BTreeSet;

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::rules::{Round, cause, is_split, undecided};
use itertools::Itertools;
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs};
use crate::liveness::{Papers, State, assert_no_false_bypass};
use crate::{Lock, more_rounds};

/// With the round of the latest certified claim, which no survivor need have seen.
type Claimed = (State, Round);

fn after_a_claim(state: &State, round: Round) -> Vec<Claimed> {
    if !state.has_quorum(|lock| lock.claim(round, true).is_ok()) {
        return Vec::new();
    }
    assert_eq!(state.certified, None, "a claim is certified after {state:#?}");
    let fates = |lock: &Lock| {
        let told = [None, Some(Cheese), Some(Eggs)].map(|value| {
            let mut lock = lock.clone();
            assert!(lock.vote(round, &Cheese, false).is_err(), "a vote waits for the claim");
            lock.learn_claim(round);
            assert!(value.is_none_or(|it| lock.vote(round, &it, false).is_ok()));
            lock
        });
        told.into_iter().chain([lock.clone()])
    };
    let groups = state.survivors.iter().dedup_with_count();
    let choices = groups.map(|(count, lock)| fates(lock).combinations_with_replacement(count));
    let with =
        |groups: Vec<Vec<Lock>>| (State { survivors: groups.concat(), ..state.clone() }.end(round), round);
    choices.multi_cartesian_product().map(with).collect()
}

/// Every state of so many honest witnesses in which some claim has been certified.
fn after_a_thief(honest: usize) -> Vec<Claimed> {
    let starts = [None, Some(Cheese), Some(Eggs)].into_iter().combinations_with_replacement(honest);
    let mut states = BTreeSet::from_iter(starts.map(|votes| (State::after_unmarked(&votes).end(0), 0)));
    for round in 1..=2 + more_rounds() {
        let successors = |(state, claimed): &Claimed| {
            let ballots = state.successors(round).into_iter().map(|it| (it, *claimed));
            ballots.chain(after_a_claim(state, round)).collect_vec()
        };
        states = states.par_iter().flat_map_iter(successors).collect();
    }
    states.into_iter().filter(|(_, claimed)| *claimed > 0).collect()
}

fn told(state: &State, claimed: Round, seats: impl IntoIterator<Item = usize>) -> State {
    let mut state = state.clone();
    seats.into_iter().for_each(|seat| state.survivors[seat].learn_claim(claimed));
    state
}

#[test]
fn no_bypass_leaves_out_a_certified_value_whoever_has_dropped_votes_for_a_claim() {
    let states = after_a_thief(QUORUM).into_iter();
    let late =
        states.flat_map(|(state, claimed)| (0..QUORUM).powerset().map(move |it| told(&state, claimed, it)));
    assert_no_false_bypass(late);
}

/// The new key goes by none of the thief's signatures.
#[test]
fn once_seven_have_the_latest_claim_a_new_key_settles_the_number_or_else_bypasses_it() {
    let states = after_a_thief(SEATS);
    println!("{} states", states.len());
    states.into_par_iter().for_each(|(state, claimed)| {
        let state = told(&state, claimed, 0..SEATS);
        if !state.settles(state.survivors[0].promised, None, Papers::Unseen) {
            let is_heeded = |cause| state.survivors.iter().all(|lock| lock.heeds(cause));
            assert!(is_split(&state.reports()) && state.certified.is_none(), "{state:#?}");
            assert!(cause(&state.reports()).is_some_and(is_heeded), "{state:#?}");
            assert!(undecided(&state.last_reports()).is_some(), "{state:#?}");
        }
    });
}

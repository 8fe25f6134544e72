//! Once all seven answer honestly, one more round settles the number. That is checked for every set
//! of votes that seven locks can hold, reachable or not, so it does not matter who lied or forgot before.

use harrow_charter::SEATS;
use harrow_ledger::proposal::{Evidence, propose};
use harrow_ledger::rules::{Proof, Round, Thresholds};
use itertools::Itertools;
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs, Void};
use crate::{Lock, VALUES, Value, each_with_more, every_record};

/// `choices` has the values that may have been voted for in each round so far.
fn always_settles(choices: &[&[Value]], wishes: &[Value]) {
    let round = choices.len() as Round;
    let mut kinds = every_record(choices, 0);
    kinds.iter_mut().for_each(|lock| lock.promise(round));
    let settles = |locks: &mut Vec<Lock>| {
        for wish in wishes {
            let proposal = propose(round, wish, locks, Evidence::NONE)
                .unwrap_or_else(|| panic!("stuck with {locks:?}"))
                .ballot;
            let proof = Proof {
                inquiries: std::slice::from_ref(locks),
                thresholds: Thresholds::given(proposal.admits_split),
            };
            for lock in locks.iter().dedup() {
                assert_eq!(lock.clone().vote(round, &proposal.value, &proof), Ok(()), "{locks:?}");
            }
        }
    };
    let starts = (0..kinds.len()).combinations_with_replacement(2).collect_vec();
    let from = |two: Vec<usize>| {
        let mut locks = two.iter().map(|&kind| kinds[kind].clone()).collect();
        each_with_more(&mut locks, SEATS - 2, &kinds[two[1]..], &settles)
    };
    let states: u64 = starts.into_par_iter().with_max_len(1).map(from).sum();
    println!("round {round} settles all {states} sets of votes among {choices:?}");
}

#[test]
fn whatever_two_rounds_have_left_the_next_one_settles() {
    always_settles(&[&VALUES[..]; 2], &VALUES);
}

#[test]
fn whatever_three_rounds_between_two_values_have_left_the_next_one_settles() {
    always_settles(&[&[Cheese, Eggs][..]; 3], &[Cheese, Void]);
}

#[test]
#[ignore = "takes an hour of one core"]
fn whatever_three_rounds_have_left_the_next_one_settles() {
    always_settles(&[&VALUES[..]; 3], &[Void]);
}

fn can_be_cleared(round: Round, reports: &[Lock], thresholds: Thresholds) -> bool {
    VALUES.iter().any(|value| Proof { inquiries: &[reports.into()], thresholds }.clears(round, value))
}

#[test]
fn without_the_lower_thresholds_four_against_three_would_stick() {
    let reports = [Cheese, Cheese, Cheese, Cheese, Eggs, Eggs, Eggs]
        .map(|value| Lock { promised: 1, votes: vec![(0, value)] });
    assert!(!can_be_cleared(1, &reports, Thresholds::USUAL));
    assert!(can_be_cleared(1, &reports, Thresholds::SPLIT));
}

#[test]
fn without_backers_one_forgotten_oath_would_stick() {
    let no_proof = Proof { inquiries: &[], thresholds: Thresholds::SPLIT };
    let mut locks = vec![Lock::default(); SEATS];
    for (lock, value) in locks.iter_mut().zip([Cheese, Cheese, Cheese, Eggs, Eggs, Eggs]) {
        lock.vote(0, &value, &no_proof).unwrap();
    }
    locks.iter_mut().for_each(|lock| lock.promise(1));
    let inquiries = [locks.clone()];
    for lock in &mut locks[..4] {
        lock.vote(1, &Void, &Proof { inquiries: &inquiries, ..no_proof }).unwrap();
    }
    // The last witness loses its disk, and then the first order reaches it after all.
    locks[6] = Lock::default();
    locks[6].vote(0, &Cheese, &no_proof).unwrap();
    locks.iter_mut().for_each(|lock| lock.promise(2));

    assert!(!can_be_cleared(2, &locks, Thresholds { backers: SEATS + 1, ..Thresholds::SPLIT }));
    assert_eq!(propose(2, &Cheese, &locks, Evidence::NONE).unwrap().ballot.value, Void);
}

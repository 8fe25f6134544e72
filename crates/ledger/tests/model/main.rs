//! An exhaustive check of one sequence number, which drives `rules.rs` and `proposal.rs` themselves.
//!
//! - `safety`: no order of events certifies two values, and one does as soon as a threshold is lower.
//! - `proofs`: the one shortcut that search takes, offering only the strongest proof, loses nothing.
//! - `settling`: whatever has happened, one more round settles the number if all seven answer.
//! - `liveness`: if the key signs one value a round, any five honest witnesses are enough.
//! - `chains`: at each number of a chain, a real witness acts as it does at one number alone.
//! - `payer`: two liars cannot talk an honest payer into anything.
//!
//! The longer checks are ignored. Run them with
//! `cargo test --release -p harrow-ledger --test model -- --ignored --nocapture`.

mod chains;
#[allow(dead_code)]
#[path = "../stories/exchange.rs"]
mod exchange;
mod liveness;
mod locks;
mod payer;
mod proofs;
mod safety;
mod search;
mod settling;

use harrow_ledger::rules::{self, Round};
use itertools::Itertools;

/// The rules only ever compare values, so to them all three are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Value {
    Cheese,
    Eggs,
    Void,
}

const VALUES: [Value; 3] = [Value::Cheese, Value::Eggs, Value::Void];

type Lock = rules::Lock<Value>;

/// Every way to vote or not in each round, where `choices` has the values open in each.
fn every_record(choices: &[&[Value]], promised: Round) -> Vec<Lock> {
    let rounds = (0..).zip(choices).map(|(round, values)| {
        values.iter().map(move |&value| Some((round, value))).chain([None]).collect_vec()
    });
    let record = |votes: Vec<Option<_>>| Lock { promised, votes: votes.into_iter().flatten().collect() };
    rounds.multi_cartesian_product().map(record).collect()
}

/// Calls `check` with `reports` and each way to add `more` of `kinds` to them, order aside. Counts the calls.
fn each_with_more(
    reports: &mut Vec<Lock>,
    more: usize,
    kinds: &[Lock],
    check: &impl Fn(&mut Vec<Lock>),
) -> u64 {
    if more == 0 {
        check(reports);
        return 1;
    }
    let mut calls = 0;
    for (first, kind) in kinds.iter().enumerate() {
        reports.push(kind.clone());
        calls += each_with_more(reports, more - 1, &kinds[first..], check);
        reports.pop();
    }
    calls
}

//! A cheat may show any report that a witness ever gave, or leave it out, and a liar may sign any at
//! all. The search tries only one proof: every newest report, and each liar's best lie. That loses
//! nothing if what a proof clears stays cleared when a report is added, renewed or made that lie, and
//! when the thresholds are the lower ones. That is checked round by round, so it also holds of a proof
//! that takes each round from a different inquiry.

use harrow_base::Dice;
use harrow_charter::SEATS;
use harrow_ledger::rules::{Proof, Round, Thresholds};
use itertools::{Itertools, iproduct};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::locks::{Locks, best_lie};
use crate::{Lock, VALUES, Value, every_record};

/// Checks every change to one of `reports`. `renewals` gives what an honest witness may report next.
fn stays_cleared(rounds: Round, reports: &[Lock], renewals: &impl Fn(&Lock) -> Vec<Lock>) {
    let lie = best_lie(rounds, Value::Cheese);
    for (round, admits_split) in iproduct!(0..rounds - 1, [false, true]) {
        let clears = |reports: &[Lock], admits_split| {
            Proof { inquiries: &[reports.into()], thresholds: Thresholds::given(admits_split) }
                .rules_out_rivals(round, &Value::Cheese)
        };
        if !clears(reports, admits_split) {
            continue;
        }
        assert!(clears(reports, true), "{reports:?}");
        let mut changed = reports.to_vec();
        for seat in (0..reports.len()).dedup_by(|&a, &b| reports[a] == reports[b]) {
            for newer in renewals(&reports[seat]).into_iter().chain([lie.clone()]) {
                changed[seat] = newer;
                assert!(
                    clears(&changed, admits_split),
                    "{reports:?} clears round {round}, and not {changed:?}"
                );
            }
            changed[seat].clone_from(&reports[seat]);
        }
        // Any other added report is a blank one, renewed.
        changed.push(Lock::default());
        assert!(clears(&changed, admits_split), "{reports:?} clears round {round}, and not {changed:?}");
    }
}

fn renewals(locks: &Locks) -> impl Fn(&Lock) -> Vec<Lock> {
    |report| {
        let steps = locks.all.iter().position(|lock| lock == report).map(|lock| &locks.steps[lock]);
        steps.into_iter().flatten().map(|&(_, next)| locks.all[next].clone()).collect()
    }
}

#[test]
fn no_proof_for_the_first_recovery_round_beats_the_newest() {
    let locks = Locks::explore(2);
    for witnesses in 0..=SEATS {
        let proofs = locks.all.iter().cloned().combinations_with_replacement(witnesses);
        proofs.par_bridge().for_each(|reports| stays_cleared(2, &reports, &renewals(&locks)));
    }
}

/// There are too many to try them all. These include reports that no honest witness could give.
#[test]
fn nor_does_any_of_a_sample_for_later_rounds() {
    let locks = Locks::explore(4);
    let mut kinds = (0..=4).flat_map(|promised| every_record(&[&VALUES[..]; 4], promised)).collect_vec();
    let doubled =
        |(one, other): (&Lock, &Lock)| Lock { promised: 4, votes: [&one.votes[..], &other.votes].concat() };
    kinds.extend(locks.all.iter().zip(locks.all.iter().rev()).map(doubled));
    (0..100_000).into_par_iter().for_each(|seed| {
        let dice = &mut Dice::seed_from_u64(seed);
        let reports =
            (0..dice.random_range(2..=SEATS)).filter_map(|_| kinds.choose(dice).cloned()).collect_vec();
        stays_cleared(4, &reports, &renewals(&locks));
    });
}

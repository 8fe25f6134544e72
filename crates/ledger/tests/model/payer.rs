//! An honest payer signs one value a round, and may since have forgotten which. Two liars must not
//! make it admit a split, which would lower the thresholds to where they can undo a certificate. Nor
//! may they make it sign an order that it never made. They can show it whatever it did sign, or hide that.

use std::sync::atomic::{AtomicBool, Ordering};

use harrow_charter::SEATS;
use harrow_ledger::proposal::{Ballot, Evidence, propose};
use harrow_ledger::rules::Round;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs, Void};
use crate::{Lock, VALUES, Value, each_with_more, every_record};

/// The payer has never ordered eggs. These are its rounds so far.
const PASTS: [[Value; 2]; 4] = [[Cheese, Cheese], [Cheese, Void], [Void, Cheese], [Void, Void]];
const ROUND: Round = 2;

#[derive(Debug, PartialEq)]
struct Tricked {
    admits_split: bool,
    buys_eggs: bool,
}

/// Tries every set of answers, from any of the honest witnesses and with any lies.
fn trick(liars: usize, lies: &[Lock]) -> Tricked {
    let (admits_split, buys_eggs) = (AtomicBool::new(false), AtomicBool::new(false));
    let ask = |past: [Value; 2], reports: &mut Vec<Lock>| {
        let signed =
            [0, 1].map(|round| Ballot { round, value: past[usize::from(round)], admits_split: false });
        let shown = [&signed[..0], &signed[..1], &signed[1..], &signed];
        let proposals = iproduct!([Cheese, Void], shown).filter_map(|(wish, ballots)| {
            propose(ROUND, &wish, reports, Evidence { ballots, ..Evidence::NONE })
        });
        for proposal in proposals.map(|it| it.ballot) {
            for (tricked, found) in
                [(proposal.admits_split, &admits_split), (proposal.value == Eggs, &buys_eggs)]
            {
                if tricked {
                    found.store(true, Ordering::Relaxed);
                }
            }
        }
    };
    let told = (0..=liars).flat_map(|liars| lies.iter().cloned().combinations_with_replacement(liars));
    let answer = |mut reports: Vec<Lock>| {
        let mut answers = 0;
        for (past, honest) in iproduct!(PASTS, 0..=SEATS - liars) {
            let kinds = every_record(&[&past[..1], &past[1..]], ROUND);
            answers += each_with_more(&mut reports, honest, &kinds, &|reports| ask(past, reports));
        }
        answers
    };
    let answers: u64 = told.par_bridge().map(answer).sum();
    println!("{answers} sets of answers with {liars} liars");
    Tricked { admits_split: admits_split.into_inner(), buys_eggs: buys_eggs.into_inner() }
}

#[test]
fn two_liars_cannot_trick_an_honest_payer() {
    // They claim any votes, in this round too, or each vote for everything three times over.
    let mut lies = every_record(&[&VALUES[..]; 3], ROUND);
    for values in VALUES.into_iter().permutations(3) {
        lies.push(Lock { promised: Round::MAX, votes: iproduct!(0..=ROUND, values).collect_vec().repeat(3) });
    }
    assert_eq!(trick(2, &lies), Tricked { admits_split: false, buys_eggs: false });
}

#[test]
fn three_can() {
    let lies = every_record(&[&VALUES[..]], ROUND);
    assert_eq!(trick(3, &lies), Tricked { admits_split: true, buys_eggs: true });
}

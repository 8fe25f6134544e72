//! An honest payer may have forgotten what it signed. Two liars must not make it sign an order that it never made.
//! They can show it whatever it did sign, or hide that.

use harrow_charter::SEATS;
use harrow_ledger::proposal::{Evidence, propose};
use harrow_ledger::rules::Round;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs, Void};
use crate::{Report, every_report};

const ROUND: Round = 2;

/// The payer has never ordered eggs. Tries every set of answers, from any of the honest witnesses and with any lies.
fn buys_eggs(liars: usize) -> bool {
    let up_to = |kinds: Vec<Report>, most| {
        (0..=most).flat_map(|count| kinds.iter().cloned().combinations_with_replacement(count)).collect_vec()
    };
    let truths = every_report(ROUND).into_iter().filter(|it| !it.is_for(&Eggs)).collect();
    let (truths, lies) = (up_to(truths, SEATS - liars), up_to(every_report(ROUND), liars));
    let cleared = iproduct!(0..ROUND, [Cheese, Void]).collect_vec();
    let shown = [Evidence::NONE, Evidence { signed: &[Cheese, Void], cleared: &cleared }];
    truths.par_iter().any(|truths| {
        iproduct!(&lies, [Cheese, Void], shown).any(|(lies, wish, evidence)| {
            propose(ROUND, &wish, &[&truths[..], lies].concat(), evidence).is_some_and(|it| it.value == Eggs)
        })
    })
}

#[test]
fn two_liars_cannot_trick_an_honest_payer_and_three_can() {
    assert_eq!([2, 3].map(buys_eggs), [false, true]);
}

//! Whether a till holds the set of payments that a [`Total`] stands for.
//!
//! A ward's total is of some past moment, so it is seldom all that the till holds. But what has come since is nearly
//! always one run of the takings, in the order of their arrival. A set that is not found may still be held.

use alloc::collections::BTreeSet;

use crate::papers::Total;

pub struct Subsets {
    all: Total,
    /// The total of the first n takings to arrive, for each n.
    prefixes: BTreeSet<Total>,
}

impl Subsets {
    pub(super) fn new(all: Total, in_order_of_arrival: impl Iterator<Item = Total>) -> Self {
        let prefixes = in_order_of_arrival.scan(Total::ZERO, |sum, total| {
            *sum += total;
            Some(*sum)
        });
        Self { all, prefixes: prefixes.chain([Total::ZERO]).collect() }
    }

    pub fn has_run(&self, total: Total) -> bool {
        total.sum >= 0 && self.prefixes.iter().any(|&before| self.prefixes.contains(&(before + total)))
    }

    pub fn has_all_but_run(&self, total: Total) -> bool {
        self.has_run(self.all - total)
    }
}

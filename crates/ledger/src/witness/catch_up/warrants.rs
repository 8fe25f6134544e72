//! What a vote rests on, by the word of a peer that holds it.
//!
//! A waking witness cannot go by the papers and records that it gets. One order may be on several papers of one name, and
//! the proof of a taking is dropped after some days. A warrant only decides whether it doubts a vote, and is no ground to cast one.

use alloc::vec::Vec;

use harrow_charter::Amount;
use serde::Serialize;

use super::Fingerprint;
use super::known_curbs::limits_of;
use crate::Context;
use crate::papers::Order;
use crate::rules::Round;
use crate::witness::WitnessCore;

/// The lowest limit says it all, unless that is ahead of the log and unknown to the peer.
const LIMITS_MAX: usize = 2;

#[derive(Clone, Copy, Serialize)]
pub(super) enum Warrant {
    /// The account's key after so many moves has signed the order.
    Key(usize),
    /// Its takings cover the order under this lower limit.
    Limit(Amount),
    /// A release from before prevotes cast the vote in this round, where today it would need a clearance.
    Uncleared(Round),
}

impl Warrant {
    fn for_vote_on(self, order: &Order) -> Fingerprint {
        Fingerprint::of_bytes(&postcard::to_extend(&self, order.canonical()).expect("it is two numbers"))
    }
}

impl WitnessCore {
    /// Those of its open votes. An ordinary vote has none.
    pub(super) fn warrants(&self, context: &Context) -> Vec<Fingerprint> {
        let Context { charter, verifier, .. } = *context;
        let mut all = Vec::new();
        for (order, paper) in self.locks.voted_on() {
            let moves = paper.moves_before(order.payer, charter, verifier);
            let binding = charter.binding_limit(order.payer, self.books.account(order.payer).heeded);
            let lower = limits_of(order.payer, charter).into_iter().filter(|&it| it < binding);
            let kept = lower.filter(|&it| self.is_within(it, order, paper, charter)).take(LIMITS_MAX);
            let warrants = [
                (moves > 0).then_some(Warrant::Key(moves)),
                paper.lacks_clearance(order).then_some(Warrant::Uncleared(paper.turn().0)),
            ];
            all.extend(
                kept.map(Warrant::Limit)
                    .chain(warrants.into_iter().flatten())
                    .map(|it| it.for_vote_on(order)),
            );
        }
        all
    }

    /// Whether any peer has given it.
    pub(super) fn is_warranted(&self, order: &Order, warrant: Warrant) -> bool {
        self.listers(warrant.for_vote_on(order)) > 0
    }
}

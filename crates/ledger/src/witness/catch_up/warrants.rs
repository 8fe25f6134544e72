//! A peer's word that a release from before prevotes cast its vote, in a round where today it would need a clearance.
//!
//! A waking witness cannot tell that from the papers that it gets, since one order may be on several papers of one name.
//! A warrant only decides whether it doubts a vote, and is no ground to cast one.

use super::Fingerprint;
use crate::papers::Order;
use crate::rules::Round;
use crate::witness::WitnessCore;

fn warrant(round: Round, order: &Order) -> Fingerprint {
    Fingerprint::of_bytes(&postcard::to_extend(&round, order.canonical()).expect("it is a number"))
}

impl WitnessCore {
    /// Those of its open votes. An ordinary vote has none.
    pub(super) fn warrants(&self) -> impl Iterator<Item = Fingerprint> {
        let uncleared = self.locks.voted_on().filter(|(order, paper)| paper.lacks_clearance(order));
        uncleared.map(|(order, paper)| warrant(paper.turn().0, order))
    }

    /// Whether any peer has given it.
    pub(super) fn is_warranted(&self, round: Round, order: &Order) -> bool {
        self.listers(warrant(round, order)) > 0
    }
}

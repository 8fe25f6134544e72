//! The signed paper behind a vote, a prevote or a promise, and the names by which witnesses tell each other what they hold.

use alloc::vec::Vec;

use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use crate::papers::{Opening, Order, Phase, Reference, Submission};
use crate::rules::Round;

pub fn vote_name(phase: Phase, round: Round, order: &Order) -> Reference {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[phase as u8]).update(&round.to_be_bytes()).update(&order.canonical());
    Reference::of(hasher.finalize().as_bytes())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paper {
    Submission(Submission),
    Opening(Opening),
}

impl Paper {
    pub fn reference(&self) -> Reference {
        match self {
            Self::Submission(Submission { batch, prevotes: Some(prevotes), .. }) => {
                Reference::of(blake3::keyed_hash(&batch.digest(), &prevotes.signature.0).as_bytes())
            }
            Self::Submission(submission) => submission.batch.reference(),
            Self::Opening(opening) => Reference::of(blake3::hash(&opening.signature.0).as_bytes()),
        }
    }

    pub fn ward(&self, charter: &Charter) -> WardId {
        match self {
            Self::Submission(submission) => submission.batch.ward,
            Self::Opening(opening) => charter.member(opening.payer).ward,
        }
    }

    pub fn orders(&self) -> &[Order] {
        match self {
            Self::Submission(submission) => &submission.batch.orders,
            Self::Opening(_) => &[],
        }
    }

    /// The orders that it holds a clearance for, each with its round.
    pub fn cleared(&self) -> Vec<(Round, Order)> {
        let Self::Submission(it) = self else { return Vec::new() };
        let orders = it.batch.orders.iter().enumerate().filter(|(place, _)| it.is_cleared(*place));
        orders.map(|(_, order)| (it.batch.round, *order)).collect()
    }

    /// The name of the vote for one of its orders, or of the prevote if it is good for no more.
    pub fn name_of(&self, order: &Order) -> Reference {
        let head = self.orders().iter().position(|it| it.payer == order.payer);
        let is_prevote =
            matches!((self, head), (Self::Submission(it), Some(head)) if it.lacks_clearance(head));
        vote_name(if is_prevote { Phase::Prevote } else { Phase::Vote }, self.turn().0, order)
    }

    /// Its own, and that of each vote that it could be behind.
    pub fn names(&self) -> Vec<Reference> {
        self.orders().iter().map(|order| self.name_of(order)).chain([self.reference()]).collect()
    }

    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Submission(submission) => submission.is_genuine(charter, verifier),
            Self::Opening(opening) => opening.is_genuine(charter, verifier),
        }
    }

    /// Whether it is genuine, or was before some key was replaced.
    pub fn was_genuine(&self, ward: WardId, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.genuine_until(ward, charter, verifier).is_some()
    }

    /// How often this payer's account had been moved when its key signed.
    pub fn moves_before(&self, payer: MemberId, charter: &Charter, verifier: &dyn Verifier) -> usize {
        let edition =
            (charter.moves(payer) > 0).then(|| self.genuine_until(self.ward(charter), charter, verifier));
        edition.flatten().map_or(0, |it| charter.moves_by(payer, it))
    }

    /// Whether it is good for only a prevote on this order.
    pub fn lacks_clearance(&self, order: &Order) -> bool {
        let place = self.orders().iter().position(|it| it == order);
        matches!((self, place), (Self::Submission(it), Some(place)) if it.lacks_clearance(place))
    }

    pub fn payers(&self) -> Vec<MemberId> {
        match self {
            Self::Submission(submission) => submission.batch.orders.iter().map(|order| order.payer).collect(),
            Self::Opening(opening) => [opening.payer].into(),
        }
    }

    fn genuine_until(&self, ward: WardId, charter: &Charter, verifier: &dyn Verifier) -> Option<u32> {
        charter.last_edition_when(ward, &self.payers(), |then| self.is_genuine(then, verifier))
    }

    /// A round's opening comes before its vote.
    pub fn turn(&self) -> (Round, bool) {
        match self {
            Self::Submission(submission) => (submission.batch.round, true),
            Self::Opening(opening) => (opening.round, false),
        }
    }
}

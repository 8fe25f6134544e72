//! An aggregator checks no signature as a rule, but a forged offer must not be able to push out a true one.

use harrow_base::Time;

use crate::papers::SignedOrder;
use crate::parameters::rooms::CHECK_GAP;
use crate::turn::Turn;

/// The checks that one batch's holder can afford.
pub struct Checks {
    next_at: Time,
}

impl Checks {
    pub fn new(now: Time) -> Self {
        Self { next_at: now }
    }

    /// Whether the offer is a later or longer chain of the same payer, and genuine.
    pub fn may_replace(&mut self, turn: &Turn, held: &SignedOrder, offer: &SignedOrder) -> bool {
        let reach = |signed: &SignedOrder| (signed.order.seq, signed.last().seq);
        if reach(offer) <= reach(held) || turn.now < self.next_at {
            return false;
        }
        self.next_at += CHECK_GAP;
        turn.verifier.verify(&[offer.claim(turn.charter)], &offer.signature)
    }
}

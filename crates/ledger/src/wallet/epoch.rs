//! Epochs, and how a request is tied to its order without an id on the air.
//!
//! A certified claim gives one run of one device an *epoch*. Its first order bears the claimed round. Its later ones are in
//! round 0, and it signs those only while each number is settled by its own order. So the account's history shows whose
//! every order without an id is, and that run knows which request it gave that number to.

use serde::{Deserialize, Serialize};

use crate::papers::Order;
use crate::rules::{Round, Seq};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Epoch {
    /// From the opening of the account until an order follows a claim. All that earlier releases signed is in it.
    #[default]
    First,
    /// That of the claim to this round at this number.
    Claimed(Seq, Round),
    /// The device has passed numbers without seeing their orders.
    Unknown,
}

impl Epoch {
    /// That of the next order in the history, if this is that of the one before.
    pub fn after(self, order: &Order) -> Self {
        if order.round > 0 { Self::Claimed(order.seq, order.round) } else { self }
    }

    /// The round in which its holder signs at this number.
    pub fn round_at(self, seq: Seq) -> Round {
        match self {
            Self::Claimed(first, round) if first == seq => round,
            _ => 0,
        }
    }
}

/// Which order without an id may stand for a request. It is saved with the request, so every copy of the disk agrees on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Binding {
    /// Its order bears its id.
    Id,
    /// The one at this number in this epoch. No other request is ever bound to that.
    Slot(Epoch, Seq),
    /// It is a repeat, and has been ended by the order of its first try, which another disk made.
    FirstTry,
}

impl Binding {
    /// The number that it is bound to from before the account's first claim. Only then could a device sign with no epoch
    /// of its own.
    pub(super) fn slot_before_claims(self) -> Option<Seq> {
        if let Self::Slot(Epoch::First, seq) = self { Some(seq) } else { None }
    }
}

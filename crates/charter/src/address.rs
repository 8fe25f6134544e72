//! What the ledger and the post hand to the mesh.

use alloc::vec::Vec;

use harrow_base::radio::Purpose;
use serde::{Deserialize, Serialize};

use crate::{HandsetId, RelayId, SiteId, WardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Address {
    Relay(RelayId),
    /// Whichever of the ward's seven relays is cheapest to reach and working.
    Ward(WardId),
    /// A handset of the directory, wherever it is now.
    Handset(HandsetId),
    /// The same, for an answer to one that has just been heard from.
    HandsetAt {
        handset: HandsetId,
        near: SiteId,
    },
    /// A handset of the directory, from another in earshot. Sent once, and not acknowledged. Such a
    /// parcel is also said to come from there.
    InEarshot(HandsetId),
    /// A device that holds a member's key but is not their handset. It picks its own number.
    Guest {
        near: SiteId,
        number: u16,
    },
    /// Everyone of the sender's own kind in earshot: handsets from a handset, relays from a relay.
    /// Sent once, and not acknowledged.
    Nearby,
    /// From a relay, the same, but as loudly as it takes for this ward's seats to hear. A crowd may have
    /// to echo it, so some hear it a few seconds after others.
    Seats(WardId),
    /// The handsets in earshot that have entered this ward's room, where they can talk without
    /// crowding out the rest. Sent once, and not acknowledged.
    Room(WardId),
    /// Like [`Self::Seats`], where only the seats with these bits can lack the parcel.
    SomeSeats(WardId, u8),
}

impl Address {
    /// The handset of the directory that it stands for, if any.
    pub fn handset(self) -> Option<HandsetId> {
        match self {
            Self::Handset(handset) | Self::HandsetAt { handset, .. } | Self::InEarshot(handset) => {
                Some(handset)
            }
            _ => None,
        }
    }
}

/// Which share of the airtime a parcel draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Urgency {
    /// Someone is standing at a stall. It leaves at once, and is worth little after a minute or two.
    Payment,
    /// Someone will read it soon. It may wait a few seconds for company.
    Text,
    /// It must get there, and may wait for spare room or for the night.
    Errand,
}

/// A parcel's traffic class, as its sender states it. The mesh reads no parcel, so within an [`Urgency`] this is all that
/// it has by which to rank one, keep it or drop it. Every piece of a long parcel has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// None of the others: a text, an announcement, upkeep.
    Plain,
    /// One payer's order, or what that order is waiting for.
    Order,
    /// The orders of several payers.
    Batch,
    /// A ward's votes, between its seats or on their way back.
    Vote,
    /// A whole certificate, or another paper that proves something to one member.
    Certificate,
    /// From end to end: a payment's receipt, or a text's ack.
    Ack,
    /// Asks after what is missing, or answers that briefly. Its sender asks again if it is lost.
    Query,
    /// What goes first: what a witness needs to catch up, the steward's word to stop an account or, between handsets, an urgent call.
    Sync,
}

impl Class {
    pub const ALL: [Self; 8] = [
        Self::Plain,
        Self::Order,
        Self::Batch,
        Self::Vote,
        Self::Certificate,
        Self::Ack,
        Self::Query,
        Self::Sync,
    ];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    pub to: Address,
    pub urgency: Urgency,
    pub class: Class,
    /// For reports, and for telling a handset what its upkeep costs. It does not go on the air.
    pub purpose: Purpose,
    pub bytes: Vec<u8>,
}

impl Parcel {
    /// The mesh cuts a parcel into frames as needed, up to this size.
    pub const BYTES_MAX: usize = 1400;
}

//! The interface between `harrow-network` and the layers above it.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::radio::Purpose;
use serde::{Deserialize, Serialize};

use crate::{HandsetId, RelayId, SiteId, WardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Address {
    Relay(RelayId),
    /// Anycast: whichever of the ward's seven relays is cheapest to reach and working.
    Ward(WardId),
    /// The same among some of them. Bit `s` of `seats` stands for seat `s`.
    AnySeat {
        ward: WardId,
        seats: u8,
    },
    /// Multicast from a relay to all the seats of a ward. It is not acknowledged.
    Seats(WardId),
    /// A handset of the directory, wherever it is now.
    Handset(HandsetId),
    /// The same, for an answer to one that has just been heard from.
    HandsetAt {
        handset: HandsetId,
        near: SiteId,
    },
    /// A device that holds a member's key but is not their handset. It picks its own number.
    Guest {
        near: SiteId,
        number: u16,
    },
    /// Broadcast to whoever is in earshot on a channel. It is not acknowledged, and names no sender: it
    /// arrives as from this same address.
    Broadcast(Channel),
}

impl Address {
    /// The handset of the directory that it stands for, if any.
    pub fn handset(self) -> Option<HandsetId> {
        match self {
            Self::Handset(handset) | Self::HandsetAt { handset, .. } => Some(handset),
            _ => None,
        }
    }
}

/// Where a handset can listen. A band with few channels has several of these on one frequency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Where relays speak to handsets, and where a handset listens unless it has reason not to.
    Common,
    /// Where payers and payees hear certificates and receipts.
    Trade,
    /// Where a ward's payers hand their orders to an aggregator.
    Rendezvous(WardId),
}

/// A traffic class. It orders every queue, and access to a busy channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Someone is standing at a stall. It leaves at once, and may spend a relay's reserve.
    Expedited,
    /// Someone will read it soon. It may wait a little to share a frame.
    Standard,
    /// It must get there, and waits at its source for as long as its route is busy.
    Bulk,
}

/// How near the busiest relay on a path is to having no airtime for expedited parcels, from 0 to 15.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Congestion(pub u8);

impl Congestion {
    pub const BITS: u32 = 4;
    pub const MAX: Self = Self(15);

    pub fn from_share(share: f32) -> Self {
        Self(((share * f32::from(Self::MAX.0) + 0.5) as u8).min(Self::MAX.0))
    }

    pub fn share(self) -> f32 {
        f32::from(self.0) / f32::from(Self::MAX.0)
    }
}

/// What a node knows of its path to an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Path {
    /// One way, for an expedited parcel.
    pub delay: Duration,
    /// The worst among the relays on it that this node has news of.
    pub congestion: Congestion,
}

/// Names a parcel while it is still in its sender's queue. It never goes on the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub u64);

impl Key {
    pub fn of(subject: &impl Serialize) -> Self {
        let hash = blake3::hash(&postcard::to_allocvec(subject).expect("a key's subject is plain data"));
        Self(u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    pub to: Address,
    pub class: Class,
    /// A later parcel with the same key takes this one's place in the queue, and an answer can cancel it.
    pub key: Option<Key>,
    /// It is dropped if it has not left after this long. Without one, its class decides.
    pub deadline: Option<Duration>,
    /// A ward whose seats should all hear it as it leaves.
    pub copy_to: Option<WardId>,
    /// What the request that this answers met on its way. Relays raise it, and the recipient is told.
    pub congestion: Congestion,
    pub purpose: Purpose,
    pub bytes: Vec<u8>,
}

impl Parcel {
    /// The network cuts a parcel into frames as needed, up to this size.
    pub const BYTES_MAX: usize = 1400;

    pub fn new(to: Address, class: Class, purpose: Purpose, bytes: Vec<u8>) -> Self {
        let congestion = Congestion::default();
        Self { to, class, key: None, deadline: None, copy_to: None, congestion, purpose, bytes }
    }
}

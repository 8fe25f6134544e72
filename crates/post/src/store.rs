//! What the post keeps on disk. Which life a peer is in is left out on purpose: a disk may be stale, so
//! every start asks again.

use alloc::string::String;

use harrow_base::disk::Table;
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_charter::parcel::Key;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::lineage::{Life, Reached};

/// A member of this household, and someone they exchange texts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pair {
    pub own: MemberId,
    pub peer: MemberId,
}

/// A conversation has one lone ack and one probe in its handset's queue at most.
impl Pair {
    pub fn ack_key(self) -> Key {
        Key::of(&("text ack", self))
    }

    pub fn probe_key(self) -> Key {
        Key::of(&("text probe", self))
    }
}

/// A deleted text keeps its row without the body: proofs name its life, and its request must not be taken again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub request: RequestId,
    pub life: Life,
    pub at: Time,
    pub folder: Folder,
    pub body: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub pair: Pair,
    pub at: Time,
    pub folder: Folder,
    pub body: String,
}

/// By position in the conversation.
pub const OUTBOX: Table<(Pair, u64), Written> = Table::new(0x30);
/// How many of a conversation's texts are acknowledged.
pub const ACKED: Table<Pair, u64> = Table::new(0x31);
/// By order of arrival at the handset.
pub const INBOX: Table<u64, Stored> = Table::new(0x32);
pub const REACHED: Table<Pair, Reached> = Table::new(0x33);
/// How many texts had arrived when one was last deleted, so that its number is not used again.
pub const ARRIVED: Table<(), u64> = Table::new(0x34);

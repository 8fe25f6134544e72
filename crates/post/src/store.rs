//! What the post keeps on disk. Which life a peer is in is left out on purpose, since a disk may be stale.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;

use harrow_base::disk::Table;
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::lineage::{Life, Origin, Reached};

/// A member of this household, and someone they exchange texts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pair {
    pub own: MemberId,
    pub peer: MemberId,
}

/// A deleted text keeps its row, since proofs name its life and its request must not be taken again. Its body gives way
/// to a [`fingerprint`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub request: RequestId,
    pub life: Life,
    pub at: Time,
    pub folder: Folder,
    pub body: String,
    /// It will not be sent, since the recipient has stored a later one.
    pub is_overtaken: bool,
}

impl Written {
    /// Keeps the position of a text that a damaged disk has lost before this one. It takes this one's life, since a
    /// lineage says only where each life's texts end.
    pub fn lost_before(&self, request: RequestId) -> Self {
        Self { request, folder: Folder::Deleted, body: String::new(), ..*self }
    }

    pub fn is_lost(&self) -> bool {
        self.folder == Folder::Deleted && self.body.is_empty()
    }

    /// The life that a lineage gives for it.
    pub fn author(&self) -> Life {
        if self.is_overtaken { self.life.overtaken() } else { self.life }
    }
}

/// A sent text that is [set aside](SET_ASIDE).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aside {
    pub written: Written,
    /// The position in the outbox that it is listed before, and its rank there.
    pub place: (u64, u64),
}

impl From<&Written> for Aside {
    fn from(written: &Written) -> Self {
        Self { written: written.clone(), place: (0, 0) }
    }
}

/// Where the outbox's text at this position is listed among those that are set aside.
pub fn place_of(position: u64) -> (u64, u64) {
    (position, u64::MAX)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub pair: Pair,
    pub at: Time,
    pub folder: Folder,
    pub body: String,
    /// It tells a text that is on two disks from two texts with the same words. Older versions did not keep it.
    pub origin: Option<Origin>,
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
/// For each text written, how many had arrived by then. Texts from before this table have no row.
pub const WRITTEN_AFTER: Table<RequestId, u64> = Table::new(0x35);
/// The date by radio when a text from this life of a sender was first stored, less its wait, or `None` if no relay had given the date.
/// Older versions wrote no row.
pub const DATES: Table<(Pair, Life), Option<Time>> = Table::new(0x37);
/// The texts that may have been written before one that is listed ahead of them.
pub const UNORDERED: Table<(Pair, Origin), ()> = Table::new(0x38);
/// The keys that sent texts bear.
pub const KEYS_SENT: Table<(Pair, Origin), IdempotencyKey> = Table::new(0x39);
/// The keys of the texts that have been stored, deleted ones too, and of their repeats.
pub const KEYS_STORED: Table<(Pair, Origin), IdempotencyKey> = Table::new(0x3a);
/// The lives that had ended by the time in [`DATES`], and so may be older than that by any amount.
pub const HEARD_LATE: Table<(Pair, Life), ()> = Table::new(0x3b);
/// Sent texts of a branch of the outbox that does not go on. Each was delivered or overtaken.
pub const SET_ASIDE: Table<(Pair, Origin), Aside> = Table::new(0x3c);
/// Sent texts that count as delivered however they end, since another try of the same request was.
pub const DELIVERED_AS_REPEAT: Table<(Pair, Origin), ()> = Table::new(0x3f);

/// What a recipient knows a request by, when its sender's disk may have forgotten it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdempotencyKey(pub [u32; 2]);

impl IdempotencyKey {
    /// It covers the words, so that another text under a forgotten id still arrives.
    pub fn of(request: RequestId, body: &str) -> Self {
        Self::hashed(blake3::Hasher::new().update(&request.0.to_le_bytes()).update(body.as_bytes()))
    }

    /// That of a text which withdraws this request.
    pub fn withdrawal(self) -> Self {
        self.derive("harrow 2027 withdrawal")
    }

    /// That of the recipient's reply to a repeat of this request, once it has been withdrawn.
    pub(crate) fn reminder(self) -> Self {
        self.derive("harrow 2027 reminder")
    }

    fn derive(self, context: &str) -> Self {
        Self::hashed(
            blake3::Hasher::new_derive_key(context).update(self.0.map(u32::to_le_bytes).as_flattened()),
        )
    }

    fn hashed(hasher: &blake3::Hasher) -> Self {
        let mut hash = hasher.finalize_xof();
        Self([[0; 4]; 2].map(|mut bytes| {
            hash.fill(&mut bytes);
            u32::from_le_bytes(bytes)
        }))
    }
}

/// Enough of a hash to tell a repeat of a deleted text from another text under its id.
pub fn fingerprint(body: &str) -> String {
    format!("{:.6}", blake3::hash(body.as_bytes()).to_hex())
}

/// Takes an id for a text: the one that it came with, or if that is `taken`, another that a page can hold. Clients, the
/// feed and [`WRITTEN_AFTER`] name a text by its id alone, so no two texts on a disk may share one.
pub fn claim_id(taken: &mut BTreeSet<RequestId>, mut id: RequestId) -> RequestId {
    let mut spares = blake3::Hasher::new().update(&id.0.to_le_bytes()).finalize_xof();
    while !taken.insert(id) {
        let mut bytes = [0; 8];
        spares.fill(&mut bytes);
        id = RequestId(u64::from_le_bytes(bytes) >> 11);
    }
    id
}

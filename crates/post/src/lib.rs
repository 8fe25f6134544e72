//! Texts, sealed from end to end, delivered once and in order, and acknowledged only when stored.
//!
//! A [`Post`] holds one conversation for each pair of members. Each has an `outgoing` half, which
//! keeps texts until they are acknowledged, and an `incoming` half, which holds the rules that keep
//! the inbox right. `docs/texts.md` gives the wire format and the argument for those rules.
#![no_std]

extern crate alloc;

mod conversation;
mod inbox;
mod incoming;
mod keys;
mod lineage;
mod outgoing;
mod pace;
mod post;
mod reached;
pub mod rows;
mod seal;
mod store;
mod strangers;
mod wire;

use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{MemberId, Parcel};
use serde::{Deserialize, Serialize};

pub use pace::{LATE_ARRIVAL, Load};
pub use post::{Heading, Post};
pub use store::IdempotencyKey;

pub use harrow_language::BODY_BYTES_MAX;

/// Where a member has put a text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Folder {
    Current,
    Archived,
    /// Its body is gone for good. It neither arrives nor is sent again.
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Text {
    pub sender: MemberId,
    pub recipient: MemberId,
    pub body: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// A text is in the inbox.
    Stored(Text),
    /// The recipient has stored this text.
    Acked(RequestId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    #[error("a text holds up to 1,000 bytes, and this one has {0}: shorten it or send it in parts")]
    TooLong(usize),
    #[error("this handset does not hold the sender's key: write from the sender's own handset")]
    NotOurMember,
    #[error("the recipient is not in the directory: check the name")]
    UnknownRecipient,
    #[error(
        "this handset no longer holds the account: its key has been retired, or another handset has taken over"
    )]
    StoodDown,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboxEntry {
    /// Its place in the order of arrival at this handset. Deleting frees no number.
    pub number: u64,
    pub folder: Folder,
    pub text: Text,
    pub stored_at: Time,
    /// How long before that it was written, if it came late and that is known. The mesh adds some two minutes for each hop.
    pub late_by: Option<Duration>,
    /// An earlier release stored it, though it may have been written before a text that is listed ahead of it.
    pub unordered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxEntry {
    pub request: RequestId,
    pub folder: Folder,
    pub text: Text,
    pub written_at: Time,
    /// It was written after the texts that arrived with numbers below this, and before the others.
    pub written_after: u64,
    /// It has been handed to the mesh, and has not come back stranded or been reported missing.
    pub on_its_way: bool,
    pub delivered: bool,
    /// It will not be sent: the recipient has stored a later text, or every copy of one before it is lost.
    pub overtaken: bool,
    /// It or one before it may be older than a text that the recipient has, so it waits to be [confirmed](Post::confirm).
    pub held: bool,
    /// Its recipient has left the exchange without acknowledging it. It is given up after a few more tries.
    pub recipient_left: bool,
}

/// What a call leaves for the node to do. The writes reach the disk before anything else happens.
#[derive(Debug, Default)]
pub struct Effects {
    pub writes: Writes,
    pub notices: Vec<Notice>,
    pub parcels: Vec<Parcel>,
    /// The bytes of parcels that are known to have arrived. A traveller may have brought them while the mesh kept a copy.
    pub needless: Vec<Vec<u8>>,
    /// The members whose readers say that another handset has replaced this one. A reader can lie.
    pub replaced: Vec<MemberId>,
}

//! Texts, sealed from end to end, delivered once and in order, and acknowledged only when stored.
#![no_std]
#![allow(unused_variables)]

extern crate alloc;

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::{Dice, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, MemberId, Parcel};
use serde::{Deserialize, Serialize};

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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboxEntry {
    pub text: Text,
    pub stored_at: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxEntry {
    pub request: RequestId,
    pub text: Text,
    pub written_at: Time,
    pub delivered: bool,
}

/// What a call leaves for the node to do. The writes reach the disk before anything else happens.
#[derive(Debug, Default)]
pub struct Effects {
    pub writes: Writes,
    pub notices: Vec<Notice>,
    pub parcels: Vec<Parcel>,
}

/// The texts of one household.
pub struct Post;

impl Post {
    pub fn new(
        charter: Arc<Charter>,
        household: &[(MemberId, Secret)],
        disk: &Disk,
        start: Start,
        dice: Dice,
        now: Time,
    ) -> Result<Self, Damaged> {
        todo!()
    }

    pub fn write(&mut self, now: Time, request: RequestId, text: Text) -> Result<(), TextError> {
        todo!()
    }

    pub fn handle_parcel(&mut self, now: Time, from: Address, bytes: &[u8]) {
        todo!()
    }

    /// A parcel of ours never left this handset's earshot.
    pub fn handle_stranded(&mut self, now: Time, parcel: &Parcel) {
        todo!()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        todo!()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        todo!()
    }

    pub fn take_effects(&mut self) -> Effects {
        todo!()
    }

    pub fn inbox(&self) -> Vec<InboxEntry> {
        todo!()
    }

    pub fn outbox(&self) -> Vec<OutboxEntry> {
        todo!()
    }

    /// Whether every text has been acknowledged.
    pub fn is_settled(&self) -> bool {
        todo!()
    }
}

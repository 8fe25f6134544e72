//! A relay and a handset, as state machines with no I/O, clock or chance of their own.
//!
//! A driver calls a `handle_*` method, then carries out every [`Output`] in order, then sleeps until
//! something is heard or [`Node::poll_timeout`] comes.
#![no_std]
#![allow(unused_variables)]

extern crate alloc;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_base::radio::{self, Answer, Heard};
use harrow_base::{RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Amount, Charter, MemberId, RelayId};
pub use harrow_post::{InboxEntry, OutboxEntry, Text};
use serde::{Deserialize, Serialize};

/// What a driver hands a node when the power comes on.
pub struct Boot<'a> {
    pub charter: Arc<Charter>,
    pub verifier: Arc<dyn Verifier>,
    pub disk: &'a Disk,
    pub start: Start,
    /// Fresh at every start.
    pub entropy: [u8; 32],
    pub now: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Write these all together, and sync, before going on to the next output. If that fails, drop the
    /// node with its remaining outputs, and start it again once the disk has room.
    Save(Writes),
    /// Handsets only. Notices follow directly on the `Save` that they rest on.
    Show(Notice),
    Radio(radio::Command),
}

pub trait Node {
    /// `false` means that the frame changed nothing, so the driver need not poll.
    fn handle_frame(&mut self, now: Time, heard: Heard) -> bool;
    fn handle_answer(&mut self, now: Time, answer: Answer);
    fn handle_timeout(&mut self, now: Time);
    fn poll_output(&mut self, now: Time) -> Option<Output>;
    fn poll_timeout(&self) -> Option<Time>;
    /// Whether the node has no unfinished business of its own.
    fn is_settled(&self) -> bool;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    pub payer: MemberId,
    pub payee: MemberId,
    pub amount: Amount,
    /// Kept with the payment on the payer's handset.
    pub note: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Text(RequestId, Text),
    Pay(RequestId, Purchase),
    Release(RequestId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Text(#[from] harrow_post::TextError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Completed,
    Refused,
    Released,
}

/// A payment that the payee has verified and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taking {
    pub payer: MemberId,
    pub seq: u32,
    pub payee: MemberId,
    pub amount: Amount,
    pub signers: Vec<RelayId>,
    pub certificate: Vec<u8>,
    pub received_at: Time,
}

/// A payment that was keyed in on this handset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub request: RequestId,
    pub purchase: Purchase,
    pub keyed_at: Time,
    /// `None` while it is pending.
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Stored(Text),
    Acked(RequestId),
    Signed { request: RequestId, seq: u32 },
    Received(Taking),
    Shown { request: RequestId, outcome: Outcome },
}

/// Whose handset it is.
#[derive(Clone)]
pub enum Owner {
    /// The directory's handset of these members, in the order of their numbers.
    Household { members: Vec<(MemberId, Secret)>, forwards: bool },
    /// Another device with a member's key, used only to pay.
    Guest(MemberId, Secret),
}

pub struct Handset;

impl Handset {
    pub fn new(boot: Boot, owner: Owner) -> Result<Self, Damaged> {
        todo!()
    }

    /// The request is safe once the `Save` that follows has been carried out.
    pub fn handle_request(&mut self, now: Time, request: Request) -> Result<(), RequestError> {
        todo!()
    }

    pub fn balance(&self, member: MemberId) -> Option<i128> {
        todo!()
    }

    pub fn payments(&self) -> Vec<Payment> {
        todo!()
    }

    pub fn takings(&self) -> Vec<Taking> {
        todo!()
    }

    pub fn inbox(&self) -> Vec<InboxEntry> {
        todo!()
    }

    pub fn outbox(&self) -> Vec<OutboxEntry> {
        todo!()
    }
}

pub struct Relay;

impl Relay {
    pub fn new(boot: Boot, id: RelayId, secret: Secret) -> Result<Self, Damaged> {
        todo!()
    }

    /// For fault tests: from now on, sign any order and swear to whatever would help a cheat.
    pub fn start_lying(&mut self) {
        todo!()
    }
}

macro_rules! unwritten {
    ($node:ty) => {
        impl Node for $node {
            fn handle_frame(&mut self, now: Time, heard: Heard) -> bool {
                todo!()
            }
            fn handle_answer(&mut self, now: Time, answer: Answer) {
                todo!()
            }
            fn handle_timeout(&mut self, now: Time) {
                todo!()
            }
            fn poll_output(&mut self, now: Time) -> Option<Output> {
                todo!()
            }
            fn poll_timeout(&self) -> Option<Time> {
                todo!()
            }
            fn is_settled(&self) -> bool {
                todo!()
            }
        }
    };
}
unwritten!(Handset);
unwritten!(Relay);

/// What the certificates on the relays' disks add up to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    pub balances: BTreeMap<MemberId, i128>,
    pub payments: usize,
    /// Whatever should never be, in plain words. Empty in a sound exchange.
    pub findings: Vec<String>,
}

pub fn audit<'a>(
    charter: &Charter,
    verifier: &dyn Verifier,
    disks: impl IntoIterator<Item = (RelayId, &'a Disk)>,
) -> Audit {
    todo!()
}

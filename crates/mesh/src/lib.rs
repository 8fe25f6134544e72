//! Frames, routes and airtime. The mesh carries parcels and knows nothing of what is in them.
#![no_std]
#![allow(unused_variables)]

extern crate alloc;

use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::radio::{Answer, Command, Heard};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, HandsetId, MemberId, Parcel, RelayId, WardId};

/// Whose parcel it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Port {
    Ledger,
    Post,
}

/// Who this node is.
#[derive(Clone)]
pub enum Role {
    Relay {
        id: RelayId,
        secret: Secret,
    },
    /// `secret` is that of the household's first member.
    Handset {
        id: HandsetId,
        secret: Secret,
        forwards: bool,
    },
    Guest {
        member: MemberId,
        secret: Secret,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A parcel for this node. `from` is only a claim. It may come twice, late or out of order.
    Arrived { port: Port, from: Address, bytes: Vec<u8> },
    /// Relays only: a whole ledger parcel that was heard on its way to someone else.
    Overheard { from: Address, to: Address, bytes: Vec<u8> },
    /// A parcel of this node's own that no next hop would take.
    Stranded { port: Port, parcel: Parcel },
}

pub struct Mesh;

impl Mesh {
    pub fn new(charter: Arc<Charter>, role: Role, start: Start, dice: Dice, now: Time) -> Self {
        todo!()
    }

    pub fn send(&mut self, now: Time, port: Port, parcel: Parcel) {
        todo!()
    }

    /// Handsets only: listen in a ward's room, or with `None` go back to the common channel.
    pub fn enter_room(&mut self, now: Time, room: Option<WardId>) {
        todo!()
    }

    /// Whether frames were heard at all matters to a driver: `false` means that nothing changed.
    pub fn handle_frame(&mut self, now: Time, heard: Heard) -> bool {
        todo!()
    }

    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        todo!()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }

    /// Called after the events have been dealt with, so that a reply can share a frame with an ack.
    pub fn poll_radio(&mut self, now: Time) -> Option<Command> {
        todo!()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        todo!()
    }

    /// Relays only: the airtime that it takes to get a short parcel to `relay`, weighted by how scarce
    /// airtime is at each relay on the way and at `relay` itself. `None` if it seems to be down.
    pub fn cost_to(&self, now: Time, relay: RelayId) -> Option<Duration> {
        todo!()
    }

    /// The largest parcel that crosses the mesh in one frame.
    pub fn one_frame_bytes(&self) -> usize {
        todo!()
    }
}

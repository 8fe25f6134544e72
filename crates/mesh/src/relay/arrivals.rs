//! Copies of what has arrived. On a market day one text is brought by several travellers and given to the relays as well,
//! where it waits for hours. A relay hears every channel, so it hears a last hop and the handset's ack of it, whoever
//! made that hop. It then lets go of its own copies, and takes no more of that sending.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::hop::{Held, patience};
use crate::wire::{Hop, Opened, Piece, Pocket, Receipt, Who};

/// A handset acks at once, or in its turn among those that the frame was for.
const ACK_WAIT: Duration = Duration::from_secs(5);
/// Any member can forge an arrival, for a serial that has yet to be used. So one is believed for longer than this only of a text
/// that is old enough to be a copy. Other pieces have no age, and for those only while this relay has no airtime for copies.
const MEMORY: Duration = Duration::from_secs(3600);
/// About what a relay beside a market overhears while a piece waits there.
const ARRIVED_MAX: usize = 4096;

#[derive(Clone, Copy)]
struct LastHop {
    at: Time,
    to: Pocket,
    gist: u64,
    serial: u8,
}

impl LastHop {
    /// A payment does not wait long enough to matter, and a part that has arrived may be forgotten before the rest has.
    fn of(now: Time, piece: &Piece) -> Option<Self> {
        let to = piece.to.pocket().filter(|_| piece.urgency != Urgency::Payment && piece.part.is_none())?;
        Some(Self { at: now, to, gist: piece.gist(), serial: piece.serial })
    }
}

/// Both lists are oldest first.
#[derive(Default)]
pub struct Arrivals {
    unacked: VecDeque<(Receipt, LastHop)>,
    /// Only the latest sending of each.
    arrived: VecDeque<LastHop>,
}

impl Relay {
    /// Whether this very sending has arrived. One who sends the same bytes again wants them delivered again.
    pub(super) fn has_arrived(&self, now: Time, held: &Held) -> bool {
        let memory = match held.piece.age.at_most() {
            _ if held.piece.urgency == Urgency::Payment => return false,
            Some(age) => age.max(MEMORY),
            None if self.core.shares.is_long(self.core.shares.backlog) => patience::life_of(&held.piece),
            None => MEMORY,
        };
        let is_same = |hop: &&LastHop| (hop.gist, hop.serial) == (held.gist, held.piece.serial);
        self.arrivals.arrived.iter().find(is_same).is_some_and(|hop| now.since(hop.at) < memory)
    }

    pub(super) fn overhear_last_hops(&mut self, now: Time, frame: &Opened) {
        let unacked = &mut self.arrivals.unacked;
        unacked.retain(|(_, hop)| now.since(hop.at) < ACK_WAIT);
        let is_acked = |(receipt, hop): &(Receipt, LastHop)| {
            frame.speaker.who() == Who::Pocket(hop.to) && frame.body.acks.contains(receipt)
        };
        while let Some(index) = self.arrivals.unacked.iter().position(is_acked) {
            self.arrivals.unacked.remove(index).into_iter().for_each(|(_, hop)| self.drop_copies(hop));
        }
        let pieces = frame.body.pieces.iter().filter(|(hop, _)| *hop == Hop::Pocket);
        let hops = pieces.filter_map(|(_, piece)| Some((frame.receipt, LastHop::of(now, piece)?)));
        self.arrivals.unacked.extend(hops);
    }

    /// A handset has acked this relay's own last hop.
    pub(super) fn note_delivered(&mut self, now: Time, piece: &Piece) {
        LastHop::of(now, piece).into_iter().for_each(|hop| self.drop_copies(hop));
    }

    /// The bytes have arrived since any copy here was sent, so its serial does not matter.
    fn drop_copies(&mut self, hop: LastHop) {
        self.core.custody.let_go(|held| held.gist == hop.gist);
        let arrived = &mut self.arrivals.arrived;
        arrived.retain(|earlier| earlier.gist != hop.gist);
        arrived.drain(..(arrived.len() + 1).saturating_sub(ARRIVED_MAX));
        arrived.push_back(hop);
    }
}

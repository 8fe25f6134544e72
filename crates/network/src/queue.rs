//! The packets in a node's custody. It keeps each until the next node acks it, and holds each only once.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::{PacketName, Portion, Purpose, SpreadingFactor};
use harrow_charter::parcel::{Class, Key, Parcel};
use harrow_charter::{SiteId, WardId};

use crate::Port;
use crate::params::{CUSTODY_LIFETIME, DUPLICATE_MEMORY, EXPEDITED_LIFETIME};
use crate::route::paths::Route;
use crate::wire::{AckId, End, Packet};

/// A node that holds this many takes no more from others, unless they are expedited.
pub const PACKETS_MAX: usize = 1024;
const SEEN_MAX: usize = 8192;

pub struct Held {
    pub packet: Packet,
    pub id: u64,
    pub way: Way,
    pub purpose: Purpose,
    /// The last hop, and the ack that it was owed. `None` for this node's own.
    pub came_from: Option<(SiteId, AckId)>,
    pub key: Option<Key>,
    /// A parcel of this node's own, to hand back if no next hop takes it.
    pub parcel: Option<Parcel>,
    pub copy_to: Option<WardId>,
    pub since: Time,
    /// When it may be sent, or when its ack is overdue.
    pub ready: Time,
    pub expires: Time,
    /// Tries towards its present destination.
    pub tries: u32,
    /// Every hop that it has been sent on, the latest last.
    pub sent: Vec<AckId>,
    pub sent_at: Time,
    /// The latest try, while its ack is awaited.
    pub flight: Option<Route>,
    pub last_route: Option<Route>,
    /// Its destination is only its sender's first guess.
    pub is_guess: bool,
    /// A copy that is only for paging its recipient here. Another node has custody.
    pub is_spare: bool,
    /// It sets out for its destination from this node, so this is where it waits while the way is busy.
    pub is_at_source: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Routed,
    /// Sent once and not acknowledged. With no channel it is for relays, which hear them all.
    Broadcast(Option<u8>, SpreadingFactor),
}

impl Held {
    pub fn new(now: Time, packet: Packet, way: Way) -> Self {
        let lifetime = if packet.class == Class::Expedited { EXPEDITED_LIFETIME } else { CUSTODY_LIFETIME };
        Self {
            id: packet.id(),
            purpose: if packet.port == Port::Location { Purpose::Routing } else { Purpose::Forwarded },
            packet,
            way,
            came_from: None,
            key: None,
            parcel: None,
            copy_to: None,
            since: now,
            ready: now,
            expires: now + lifetime,
            tries: 0,
            sent: Vec::new(),
            sent_at: now,
            flight: None,
            last_route: None,
            is_guess: false,
            is_spare: false,
            is_at_source: true,
        }
    }

    /// The same for two sendings of the same bytes.
    fn content(&self) -> u64 {
        self.id / u64::from(Packet::SERIALS)
    }

    /// For reports.
    pub fn portion(&self, bytes: u16) -> Portion {
        let name = PacketName { content: self.content(), serial: self.packet.serial };
        Portion { purpose: self.purpose, bytes, is_repeat: self.tries > 0, packet: Some(name) }
    }

    /// Word of a move goes before the packets that it may turn round, and a short parcel before a long one.
    fn rank(&self) -> (Class, bool, bool) {
        (self.packet.class, self.packet.port != Port::Location, self.packet.fragment.is_some())
    }

    /// Starts it towards another spot.
    pub fn redirect(&mut self, now: Time, spot: SiteId) {
        if self.is_spare {
            self.expires = now;
        } else if let End::Handset(_, to) = &mut self.packet.destination {
            *to = spot;
            self.packet.detours = (self.packet.detours + 1).min(Packet::DETOURS_MAX);
            (self.tries, self.flight, self.ready, self.is_guess) = (0, None, now, false);
            self.is_at_source = true;
        }
    }
}

/// In the order in which they are to leave: by class, and then first come, first served.
#[derive(Default)]
pub struct Queue(pub Vec<Held>);

impl Queue {
    pub fn push(&mut self, held: Held) {
        let is_copy = |other: &Held| other.way == Way::Routed && other.content() == held.content();
        if held.way != Way::Routed || !self.0.iter().any(is_copy) {
            self.0.insert(self.0.partition_point(|other| other.rank() <= held.rank()), held);
        }
    }

    pub fn cancel(&mut self, key: Key) {
        self.0.retain(|held| held.key != Some(key));
    }

    pub fn holds(&self, key: Key) -> bool {
        self.0.iter().any(|held| held.key == Some(key))
    }
}

/// The packets that have been here lately, each with its count of detours and the spot that it was going to.
#[derive(Default)]
pub struct Seen {
    packets: BTreeMap<u64, (u8, Option<SiteId>, Time)>,
    tidied_at: Time,
}

impl Seen {
    pub fn get(&self, now: Time, id: u64) -> Option<(u8, Option<SiteId>)> {
        let &(detours, spot, at) = self.packets.get(&id)?;
        (now.since(at) < DUPLICATE_MEMORY).then_some((detours, spot))
    }

    pub fn note(&mut self, now: Time, id: u64, packet: &Packet) {
        let detours = self.get(now, id).map_or(0, |(detours, _)| detours).max(packet.detours);
        self.insert(now, id, detours, packet.destination.spot());
    }

    /// Any later copy is a duplicate, however many detours it has made.
    pub fn note_arrived(&mut self, now: Time, id: u64) {
        self.insert(now, id, u8::MAX, None);
    }

    pub fn has_arrived(&self, now: Time, id: u64) -> bool {
        self.get(now, id).is_some_and(|(detours, _)| detours == u8::MAX)
    }

    fn insert(&mut self, now: Time, id: u64, detours: u8, spot: Option<SiteId>) {
        if now.since(self.tidied_at) > DUPLICATE_MEMORY / 4 {
            self.packets.retain(|_, (.., at)| now.since(*at) < DUPLICATE_MEMORY);
            self.tidied_at = now;
        }
        if self.packets.len() >= SEEN_MAX {
            self.packets.pop_first();
        }
        self.packets.insert(id, (detours, spot, now));
    }
}

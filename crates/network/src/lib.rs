//! The link and network layers. They carry parcels, and know only each one's class, deadline and key.
//!
//! A parcel becomes one or more packets, and each is passed hop by hop by custody transfer: a node keeps it
//! until the next has acked it. Relays and handsets run the same rules, and nothing is kept on disk. A parcel may
//! come twice, late or out of order, and now and then not at all.
//!
//! To follow a packet, read `send`, `transmit` and `receive`. `route` says where it goes next, `link` when and how
//! it may be sent, and `wire` what it looks like on the air. Every timer is in `params`. See `docs/network.md`.
#![no_std]

extern crate alloc;

mod atlas;
mod clock;
mod fragments;
mod link;
mod params;
mod queue;
mod receive;
mod retry;
mod route;
mod send;
mod transmit;
mod upkeep;
pub mod wire;

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub use atlas::Atlas;
use harrow_base::radio::{SpreadingFactor, Tuning};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::{Address, Channel, Class, Congestion, HandsetId, Key, MemberId, Parcel, Path, RelayId, SiteId};
pub use link::duty::Duty;
use rand::Rng;

use crate::clock::Clock;
use crate::fragments::Reassembly;
use crate::link::access::Access;
use crate::link::acks::Acks;
use crate::link::airtime::Airtime;
use crate::link::election::Election;
use crate::link::estimator::Estimator;
use crate::queue::{Queue, Seen};
use crate::receive::{Arrival, CrowdDuty};
use crate::route::directory::Directory;
use crate::route::locator::Locator;
use crate::route::paths::{Request, Router};
use crate::route::view::View;
use crate::transmit::Radio;
use crate::upkeep::Upkeep;
use crate::wire::{Ack, End, Load, Packet};

/// Whose parcel it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Port {
    Payments,
    Texts,
    /// The network's own word that a handset has moved.
    Location,
}

/// Who this node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Relay(RelayId),
    /// One that `forwards` does its share of its crowd's work for others.
    Handset { id: HandsetId, forwards: bool },
    /// Another device with a member's key.
    Guest(MemberId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A parcel for this node. `from` is only a claim.
    Arrived { port: Port, from: Address, class: Class, congestion: Congestion, bytes: Vec<u8> },
    /// Relays only: a parcel of the payments port that was heard on its way to someone else.
    Overheard { from: Address, bytes: Vec<u8> },
    /// A broadcast with this key has gone on the air.
    Sent(Key),
    /// A parcel of this node's own that no next hop took before its deadline.
    Stranded { port: Port, parcel: Parcel },
}

/// One node's link and network layers.
pub struct Network {
    atlas: Arc<Atlas>,
    role: Role,
    /// The relay's site, or the spot where the handset thinks that it is.
    site: SiteId,
    guest_number: u16,
    dice: Dice,
    events: VecDeque<Event>,

    radio: Radio,
    airtime: Airtime,
    access: Access,
    acks: Acks,
    links: Estimator,
    /// A handset's: the channel that its owner's business is on, if any, and the one that it listens on.
    wanted: Option<Channel>,
    channel: Channel,
    /// When a frame from a market was last heard.
    market_heard_at: Option<Time>,
    /// The spreading factor that relays reach a handset at.
    listens: SpreadingFactor,
    election: Election<CrowdDuty>,
    /// Acks that go at once, without sensing: a recipient's, and an election winner's.
    prompt_acks: Option<(Tuning, Vec<Ack>)>,
    /// A relay's: what it heard as a later forwarding candidate, and when its turn comes.
    standing_by: Vec<(Time, Arrival)>,

    queue: Queue,
    seen: Seen,
    /// The contents of this node's latest packets, each with the serial that it last had.
    serials: VecDeque<(u64, u8)>,
    arriving: Reassembly,
    overheard: Reassembly,
    overheard_ids: VecDeque<u64>,

    view: View,
    directory: Directory,
    locator: Locator,
    clock: Clock,
    upkeep: Upkeep,
}

impl Network {
    pub fn new(atlas: Arc<Atlas>, role: Role, start: Start, mut dice: Dice, now: Time) -> Self {
        let site = match role {
            Role::Relay(id) => id.into(),
            Role::Handset { id, .. } => atlas.home(id),
            Role::Guest(member) => atlas.home(atlas.charter().member(member).handset),
        };
        Self {
            role,
            site,
            guest_number: dice.random(),
            events: VecDeque::new(),
            radio: Radio::new(now),
            airtime: Airtime::new(atlas.band(), atlas.is_relay(site), start, now),
            access: Access::default(),
            acks: Acks::default(),
            links: Estimator::default(),
            wanted: None,
            channel: Channel::Common,
            market_heard_at: None,
            listens: SpreadingFactor::Sf7,
            election: Election::default(),
            prompt_acks: None,
            standing_by: Vec::new(),
            queue: Queue::default(),
            seen: Seen::default(),
            serials: VecDeque::new(),
            arriving: Reassembly::default(),
            overheard: Reassembly::default(),
            overheard_ids: VecDeque::new(),
            view: View::default(),
            directory: Directory::default(),
            locator: Locator::default(),
            clock: Clock::default(),
            upkeep: Upkeep::new(now, role, &mut dice),
            atlas,
            dice,
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Takes up an amended charter. Its lists may be longer.
    pub fn adopt(&mut self, atlas: Arc<Atlas>) {
        self.atlas = atlas;
    }

    /// Handsets only: where its owner's business is. With `None` it listens wherever it is most use.
    pub fn listen(&mut self, channel: Option<Channel>) {
        self.wanted = channel;
    }

    /// Takes back the parcel with this key, if it has not left.
    pub fn cancel(&mut self, key: Key) {
        self.queue.cancel(key);
    }

    /// Whether the parcel with this key is still waiting to leave.
    pub fn holds(&self, key: Key) -> bool {
        self.queue.holds(key)
    }

    pub fn path(&self, now: Time, to: Address) -> Option<Path> {
        let goals = self.goals(self.end_of(now, to));
        let request = Request { goals: &goals, class: Class::Expedited, plane: 0, came_from: None };
        let route = self.router(now).route(&request)?;
        let delay = Duration::from_secs_f32(route.delay_s);
        Some(Path { delay, congestion: Congestion::from_share(route.congestion) })
    }

    pub fn seems_down(&self, now: Time, relay: RelayId) -> bool {
        self.load_of(now, relay.into()) == Some(Load::DOWN)
    }

    pub fn congestion_of(&self, now: Time, relay: RelayId) -> Congestion {
        let reported = || self.view.load(now, relay.into()).filter(|&it| it != Load::DOWN).map_or(0.0, Load::congestion);
        Congestion::from_share(if self.role == Role::Relay(relay) { self.airtime.congestion(now) } else { reported() })
    }

    /// How much of their budget the relays around are using: 0 when idle, 1 when spent, and more with a backlog.
    pub fn load(&self, now: Time) -> f32 {
        self.view.usual_load(now).share()
    }

    /// How long it takes this node to earn back all that it could spend at once.
    pub fn airtime_debt(&self, now: Time) -> Duration {
        self.airtime.debt(now)
    }

    /// The share of its budget that this radio has used in the last window, and how many packets wait.
    pub fn usage(&self, now: Time) -> (f32, usize) {
        (self.airtime.spent(now), self.queue.0.len())
    }

    /// Whether this is a handset within earshot of a market.
    pub fn is_at_market(&self) -> bool {
        let market = self.atlas.nearest_market(self.site);
        !self.is_relay() && market.is_some_and(|market| self.atlas.is_in_earshot(self.site, market))
    }

    /// The time that the relays agree on, or this node's own until it has heard one.
    pub fn time(&self, now: Time) -> Time {
        self.clock.time(now, self.is_relay())
    }

    pub fn has_time(&self) -> bool {
        self.clock.is_set()
    }

    fn is_relay(&self) -> bool {
        matches!(self.role, Role::Relay(_))
    }

    fn own_end(&self) -> End {
        match self.role {
            Role::Relay(id) => End::Relay(id),
            Role::Handset { id, .. } => End::Handset(id, self.site),
            Role::Guest(_) => End::Guest(self.guest_number, self.site),
        }
    }

    /// The sites at which a packet for this end would have arrived.
    fn goals(&self, end: End) -> Vec<SiteId> {
        match end {
            End::Relay(relay) => [relay.into()].into(),
            End::Seats(ward, wanted) => (self.atlas.charter().ward(ward).seats.iter().enumerate())
                .filter_map(|(seat, &relay)| (wanted >> seat & 1 == 1).then_some(relay.into()))
                .collect(),
            _ => end.spot().into_iter().collect(),
        }
    }

    /// Fragments must all end at the same seat, so theirs is the one that is nearest to their source.
    fn goals_of(&self, packet: &Packet) -> Vec<SiteId> {
        let goals = self.goals(packet.destination);
        let source = self.goals(packet.source).into_iter().next().filter(|_| packet.fragment.is_some());
        let Some(source) = source else { return goals };
        let km = |site| self.atlas.km(source, site);
        goals.into_iter().min_by(|&one, &other| km(one).total_cmp(&km(other))).into_iter().collect()
    }

    /// The same destination without some relays, or `None` if it was only they.
    fn without(&self, end: End, is_left_out: impl Fn(SiteId) -> bool) -> Option<End> {
        match end {
            End::Relay(relay) if is_left_out(relay.into()) => None,
            End::Seats(ward, wanted) => {
                let seats = self.atlas.charter().ward(ward).seats.iter().enumerate();
                let left = seats.fold(wanted, |left, (seat, &it)| left & !(u8::from(is_left_out(it.into())) << seat));
                (left != 0).then_some(End::Seats(ward, left))
            }
            _ => Some(end),
        }
    }

    fn router(&self, now: Time) -> Router<'_> {
        let (atlas, view, links) = (&*self.atlas, &self.view, &self.links);
        Router { atlas, view, links, now, site: self.site, load: self.radio.load, listens: self.listens }
    }
}

#[allow(clippy::too_many_arguments)]
fn debug_sent(net: &Network, _now: Time, held: &queue::Held, route: &Option<route::paths::Route>, tuning: Tuning, airtime: Duration, weight: u16, bytes: usize) {
    let p = &held.packet;
    let share = airtime.as_secs_f64() * (f64::from(weight) / (bytes as f64 - 6.0).max(1.0)).min(1.0);
    if net.is_relay() {
        let name = match (p.port, p.class, held.tries > 0) {
            (Port::Location, ..) => "R location",
            (Port::Texts, Class::Standard, false) => "R text",
            (Port::Texts, Class::Standard, true) => "R text retry",
            (Port::Texts, _, false) => "R text bulk",
            (Port::Texts, _, true) => "R text bulk retry",
            (_, _, false) => "R pay",
            (_, _, true) => "R pay retry",
        };
        let sub = if p.port == Port::Payments { p.class as u32 * 100 + p.payload.first().map_or(0, |b| harrow_base::bits::Reader::new(&[*b, *p.payload.get(1).unwrap_or(&0)]).number(2).unwrap_or(99) as u32) * u32::from(p.fragment.is_none()) + 98 * u32::from(p.fragment.is_some()) } else { route.as_ref().map_or(2, |r| u32::from(!net.atlas.is_relay(r.candidates[0]))) };
        harrow_base::count(name, sub, share);
        if let (Class::Expedited, Some(r)) = (p.class, route) { harrow_base::count("X try by taker(0 crowd,n relays)", held.tries.min(4) + 10 * if net.atlas.is_relay(r.candidates[0]) { r.candidates.len() as u32 } else { 0 }, share); }
    }
    harrow_base::trace!("{:?}@{} tx {:06x} {:?} {:?} k{} {:?}->{:?} d{} len{} try{} ch{} {:?} via {:?} c{}", net.role, net.site.0, held.id >> 40, p.port, p.class, harrow_base::bits::Reader::new(&p.payload).number(2).unwrap_or(99), p.source, p.destination, p.detours, p.payload.len(), held.tries, tuning.channel, tuning.sf, route.as_ref().map(|r| r.candidates.iter().map(|s| s.0).collect::<Vec<_>>()), p.congestion.0);
}

fn debug_hop(atlas: &Atlas, own: SiteId, held: &queue::Held, route: &route::paths::Route, is_acked: bool) {
    let was_taken = harrow_base::TAKEN.lock().unwrap().remove(&(held.id, own.0));
    if held.tries != 1 { return; }
    let to = route.candidates[0];
    let is_last = held.packet.destination.spot() == Some(to);
    let names = if held.packet.class == Class::Expedited {
        ["H E r>r", "H E r>c", "H E r>market", "H E r>last", "H E c>r", "H E market>r", "H E c>c", "H E local"] } else {
        ["H S r>r", "H S r>c", "H S r>market", "H S r>last", "H S c>r", "H S market>r", "H S c>c", "H S local"] };
    let name = match (atlas.is_relay(own), atlas.is_relay(to)) {
        (true, true) => 0, (true, false) if atlas.is_market(to) => 2, (true, false) if is_last => 3, (true, false) => 1,
        (false, true) if atlas.is_market(own) => 5, (false, true) => 4, _ if own == to => 7, _ => 6 };
    harrow_base::count(names[name], if is_acked { 0 } else if was_taken { 1 } else { 2 }, route.chance.into());
}

//! The link and network layers. They carry parcels, and know only each one's class, deadline and key.
//!
//! A parcel becomes one or more packets, and each is passed hop by hop by custody transfer: a node keeps it
//! until the next has acked it. Relays and handsets run the same rules, and nothing is kept on disk. A parcel may
//! come twice, late or out of order, and now and then not at all.
//!
//! To follow a packet, read `send`, `next_hop`, `draft`, `transmit` and `receive`. `route` says where it goes next, `link` when and how
//! it may be sent, and `wire` what it looks like on the air. The main timers are in `params`. See `docs/network.md`.
#![no_std]

extern crate alloc;

mod atlas;
mod carry;
mod clock;
mod draft;
mod fragments;
mod health;
mod link;
mod location;
mod measure;
mod next_hop;
mod params;
#[rustfmt::skip] mod probe; // PROBE
#[rustfmt::skip] mod probe_texts; // PROBE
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
use harrow_charter::parcel::{Address, Channel, Class, Congestion, Key, Parcel, Path};
use harrow_charter::{HandsetId, MemberId, RelayId, SiteId, WardId};
pub use health::Trouble;
use rand::Rng;

use crate::carry::Spares;
use crate::clock::Clock;
use crate::fragments::Reassembly;
use crate::link::access::Access;
use crate::link::acks::Acks;
use crate::link::airtime::Airtime;
use crate::link::election::Election;
use crate::link::estimator::Estimator;
use crate::location::Location;
use crate::queue::{Queue, Seen};
use crate::receive::{Arrival, CrowdDuty};
use crate::route::directory::Directory;
use crate::route::link_state::LinkState;
use crate::route::locator::Locator;
use crate::route::paths::{Request, Router};
use crate::route::view::View;
use crate::transmit::Radio;
use crate::upkeep::Upkeep;
pub use crate::wire::Opened;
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
    Handset {
        id: HandsetId,
        forwards: bool,
    },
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
    /// A handset's home spot.
    home: Option<SiteId>,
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
    spares: Spares,
    seen: Seen,
    /// The contents of this node's latest packets, each with the serial that it last had.
    serials: VecDeque<(u64, u8)>,
    arriving: Reassembly,
    overheard: Reassembly,
    overheard_ids: VecDeque<u64>,

    view: View,
    link_state: LinkState,
    directory: Directory,
    locator: Locator,
    location: Location,
    clock: Clock,
    /// When a frame of a later version than this software knows was last heard.
    newer_heard_at: Option<Time>,
    upkeep: Upkeep,
}

/// A relay's own site, or a handset's home.
fn usual_site(atlas: &Atlas, role: Role) -> SiteId {
    match role {
        Role::Relay(id) => id.into(),
        Role::Handset { id, .. } => atlas.home(id),
        Role::Guest(member) => atlas.home(atlas.charter().member(member).handset),
    }
}

impl Network {
    pub fn new(atlas: Arc<Atlas>, role: Role, start: Start, mut dice: Dice, now: Time) -> Self {
        let site = usual_site(&atlas, role);
        Self {
            role,
            site,
            home: Some(site).filter(|&site| !atlas.is_relay(site)),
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
            spares: Spares::default(),
            seen: Seen::default(),
            serials: VecDeque::new(),
            arriving: Reassembly::default(),
            overheard: Reassembly::default(),
            overheard_ids: VecDeque::new(),
            view: View::default(),
            link_state: LinkState::default(),
            directory: Directory::default(),
            locator: Locator::default(),
            location: Location::default(),
            clock: Clock::new(now, atlas.is_relay(site), dice.random()),
            newer_heard_at: None,
            upkeep: Upkeep::new(now, role, &mut dice),
            atlas,
            dice,
        }
    }

    pub fn who(&self) -> alloc::string::String {
        alloc::format!(
            "{}@{}",
            match self.role {
                Role::Relay(r) => alloc::format!("r{}", r.0),
                Role::Handset { id, .. } => alloc::format!("h{}", id.0),
                Role::Guest(m) => alloc::format!("g{}", m.0),
            },
            self.site.0
        )
    } // PROBE
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Takes up an amended charter. Its lists may be longer.
    pub fn adopt(&mut self, atlas: Arc<Atlas>) {
        self.home = self.home.map(|_| usual_site(&atlas, self.role));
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

    /// Whether a parcel for this address would cost any relay airtime.
    pub fn needs_relays(&self, now: Time, to: Address) -> bool {
        let hop = |spot| self.router(now).hop_to(spot, None).filter(|hop| hop.chance * hop.ack_chance > 0.5);
        self.end_of(now, to).spot().is_none_or(|spot| spot != self.site && hop(spot).is_none())
    }

    /// The seats that a multicast from this relay will most likely reach, a bit for each.
    pub fn multicast_reach(&self, now: Time, ward: WardId) -> u8 {
        self.router(now).repeaters(ward).1
    }

    pub fn seems_down(&self, now: Time, relay: RelayId) -> bool {
        self.load_of(now, relay.into()) == Some(Load::DOWN)
    }

    pub fn congestion_of(&self, now: Time, relay: RelayId) -> Congestion {
        let reported =
            || self.view.load(now, relay.into()).filter(|&it| it != Load::DOWN).map_or(0.0, Load::congestion);
        Congestion::from_share(if self.role == Role::Relay(relay) {
            self.airtime.congestion(now)
        } else {
            reported()
        })
    }

    /// How much of their budget the relays around are using: 0 when idle, 1 when spent, and more with a backlog.
    pub fn load(&self, now: Time) -> f32 {
        self.view.usual_load(now).share()
    }

    /// How long the duty cycle lets this node send for at once.
    pub fn headroom(&self, now: Time) -> Duration {
        self.airtime.headroom(now)
    }

    /// How long it takes this node to earn back all that it could spend at once.
    pub fn airtime_debt(&self, now: Time) -> Duration {
        self.airtime.debt(now)
    }

    /// The share of its budget that this radio has used in the last window, and how many packets wait.
    pub fn usage(&self, now: Time) -> (f32, usize) {
        (self.airtime.spent(now), self.queue.0.len())
    }

    /// Whether this handset is at a market that is being held. One that lives beside the square goes by what it hears.
    pub fn is_at_open_market(&self, now: Time) -> bool {
        let is_visitor = self.home.is_some_and(|home| !self.atlas.is_in_earshot(home, self.site));
        let is_open = self.market_heard_at.is_some_and(|at| now.since(at) < params::MARKET_MEMORY);
        self.is_at_market() && (is_visitor || is_open)
    }

    /// Whether this is a handset within earshot of a market.
    pub fn is_at_market(&self) -> bool {
        let market = self.atlas.nearest_market(self.site);
        !self.is_relay() && market.is_some_and(|market| self.atlas.is_in_earshot(self.site, market))
    }

    /// The time that the relays agree on, or this node's own until it has heard one.
    pub fn time(&self, now: Time) -> Time {
        self.clock.time(now)
    }

    /// Whether a relay that knows the date, other than this node, bears its time out.
    pub fn has_time(&self) -> bool {
        self.clock.is_confirmed()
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
                let left = seats
                    .fold(wanted, |left, (seat, &it)| left & !(u8::from(is_left_out(it.into())) << seat));
                (left != 0).then_some(End::Seats(ward, left))
            }
            _ => Some(end),
        }
    }

    fn router(&self, now: Time) -> Router<'_> {
        let (atlas, view, links) = (&*self.atlas, &self.view, &self.links);
        Router {
            atlas,
            view,
            links,
            link_state: &self.link_state,
            now,
            site: self.site,
            load: self.radio.load,
            listens: self.listens,
        }
    }
}

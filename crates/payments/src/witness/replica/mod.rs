//! What votes and anti-entropy share: the seat's [`WitnessCore`], and what it knows of its peers and the ways to them.

mod reach;
mod topology;
mod trips;

use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, RelayId, SEATS, Urgency, WardId};
use harrow_ledger::witness::WitnessCore;

pub use self::reach::TOUR_TIME;
use self::topology::Topology;
pub use self::trips::Aside;
use crate::message::{Message, Want};
use crate::papers::{DAY, Order, Reference, Seat, Seats};
use crate::parameters::totals::MARKET_MEMORY;
use crate::turn::Turn;

/// A seat that was only cut off comes back without a word, so it is given another chance after this long.
const ABSENCE: Duration = Duration::from_secs(300);
/// How long a peer is taken to be waking after it said so.
const WAKING_MEMORY: Duration = Duration::from_secs(120);

pub struct Replica {
    pub ward: WardId,
    pub seat: Seat,
    pub seats: [RelayId; SEATS],
    pub core: WitnessCore,
    pub agreement: AgreementKey,
    pub topology: Topology,
    peers: [Peer; SEATS],
    /// When it cast the first vote since it last heard of a quorum.
    voted_at: Option<Time>,
    /// When a trip last set out though the ward seemed short of a quorum.
    probed_at: Time,
    /// When each kind of aside was last heard to set out.
    asides_at: [Time; 2],
    market_until: Time,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// Nothing is sent to find out: a seat that lets a step drop is absent, and is called on last until it is heard again.
    absent_until: Time,
    waking_until: Time,
    /// When it, or a new signature of its, was last heard.
    heard_at: Option<Time>,
    /// The records that it has asked for since it was last heard to be awake.
    supplied: usize,
}

impl Replica {
    pub fn new(turn: &Turn, ward: WardId, seat: Seat, core: WitnessCore, agreement: AgreementKey) -> Self {
        Self {
            ward,
            seat,
            seats: turn.charter.ward(ward).seats,
            core,
            agreement,
            topology: Topology::new(turn, ward),
            peers: Default::default(),
            voted_at: None,
            probed_at: Time::ZERO,
            asides_at: Default::default(),
            market_until: Time::ZERO,
        }
    }

    pub fn is_awake(&self) -> bool {
        self.core.is_awake()
    }

    pub fn note_silence(&mut self, now: Time, peer: Seat) {
        self.peers[peer].absent_until = now + ABSENCE;
    }

    pub fn note_life(&mut self, now: Time, peer: Seat) {
        self.note_word(now, peer);
        self.peers[peer].absent_until = Time::ZERO;
    }

    fn is_absent(&self, now: Time, peer: Seat) -> bool {
        now < self.peers[peer].absent_until
    }

    pub fn note_waking(&mut self, turn: &Turn, peer: Seat, is_waking: bool) {
        let peer = &mut self.peers[peer];
        if is_waking {
            peer.waking_until = turn.now + turn.allow_for_queues(WAKING_MEMORY);
        } else {
            (peer.waking_until, peer.supplied) = (Time::ZERO, 0);
        }
    }

    pub fn is_waking(&self, now: Time, peer: Seat) -> bool {
        now < self.peers[peer].waking_until
    }

    /// Returns how many records that makes.
    pub fn note_supplied(&mut self, peer: Seat, records: usize) -> usize {
        let supplied = &mut self.peers[peer].supplied;
        *supplied = supplied.saturating_add(records);
        *supplied
    }

    pub fn note_markets_batch(&mut self, now: Time) {
        self.market_until = now + MARKET_MEMORY;
    }

    pub fn market_until(&self) -> Time {
        self.market_until
    }

    pub fn is_market_on(&self, now: Time) -> bool {
        now < self.market_until
    }

    /// Whether what fell due at this time is to wait for idle relays. Some are never idle, so each seat has a time of day
    /// at which it goes ahead all the same, or else as the market ends. Anyone can claim a market, so that waits a day at most.
    pub fn defers_upkeep(&self, turn: &Turn, due: Time) -> bool {
        let day =
            |at| (turn.carrier.date(at) + DAY * self.seat as u32 / SEATS as u32).as_secs() / DAY.as_secs();
        let is_market_on = self.is_market_on(turn.now) || turn.carrier.is_market_day();
        self.is_busy_for_upkeep(turn)
            && (day(due) == day(turn.now) || is_market_on && turn.now.since(due) < DAY)
    }

    pub fn is_busy_for_upkeep(&self, turn: &Turn) -> bool {
        turn.is_too_busy_for_check(false) || self.is_market_on(turn.now)
    }

    /// Said to all, with no ack, where the peer will most likely hear it.
    pub fn aloud_to(&self, peer: Seat) -> Address {
        if self.topology.is_in_earshot(self.seat, peer) { Address::Nearby } else { self.address_of(peer) }
    }

    /// Asks all in earshot. Where that is nobody, or `peer` is known to be the one, the mesh carries it there.
    pub fn want(&self, turn: &mut Turn, peer: Seat, want: Want) {
        self.want_of(turn, peer, want, Seats::default());
    }

    /// If one of the `holders` is in earshot, only that one is asked. The second in turn too often missed the first's answer.
    pub fn want_of(&self, turn: &mut Turn, peer: Seat, want: Want, holders: Seats) {
        let to = self.aloud_to(peer);
        let of = if to == Address::Nearby {
            self.topology.in_earshot_of(self.seat)
        } else {
            Seats::default().with(peer)
        };
        // Only the asker can choose. Peers who each judged their own airtime would often answer together.
        let first =
            of.iter().min_by_key(|&peer| (!holders.contains(peer), self.cost_of_answer(turn, peer) as u64));
        let is_sure = first.is_some_and(|it| holders.contains(it));
        let first = first.into_iter().collect();
        let of = if is_sure { first } else { of };
        turn.send(to, Urgency::Payment, &Message::Want { ward: self.ward, of, first, want });
    }

    pub fn want_account(&self, payer: MemberId) -> Want {
        let books = self.core.books();
        Want::Account(payer, books.account(payer).next, books.proven_by_ward(payer).into_iter().collect())
    }

    pub fn tell_checkpoint(&self, turn: &mut Turn, peer: Seat) {
        let checkpoint = self.core.books().checkpoint().cloned();
        turn.send(self.address_of(peer), Urgency::Payment, &Message::Closed { ward: self.ward, checkpoint });
    }

    pub fn checkpoint_name(&self) -> Option<Reference> {
        self.core.books().checkpoint().map(|it| it.body.totals.name())
    }

    /// For a member whose takings seem to fall short.
    pub fn ask_after_undecided(&self, turn: &mut Turn, payee: MemberId) {
        self.core.books().undecided_to(payee).for_each(|order| ask_payee(turn, order));
    }

    /// When it is next this seat's turn at something that the seats do in turn, `gap` apart. The date only deals out the
    /// turns, so that a restart does not put one off.
    pub fn next_turn(&self, turn: &Turn, gap: Duration) -> Time {
        let (gap_s, round_s) = (gap.as_secs(), gap.as_secs() * SEATS as u64);
        turn.now + Duration::from_secs(round_s - (turn.date().as_secs() + gap_s * self.seat as u64) % round_s)
    }

    pub fn peers(&self) -> impl Iterator<Item = Seat> + use<> {
        Seats::default().with(self.seat).others().iter()
    }

    pub fn seat_of(&self, address: Address) -> Option<Seat> {
        (0..SEATS).find(|&seat| seat != self.seat && self.address_of(seat) == address)
    }

    pub fn address_of(&self, seat: Seat) -> Address {
        Address::Relay(self.seats[seat])
    }
}

/// A payment that is undecided, or has long been open, may have a certificate that only its payee holds.
pub fn ask_payee(turn: &mut Turn, order: &Order) {
    if let Some((payee, _)) = order.payment().filter(|(payee, _)| turn.charter.is_member(*payee)) {
        let handset = Address::Handset(turn.charter.member(payee).handset);
        turn.send(handset, Urgency::Text, &Message::Missed { payer: order.payer, seq: order.seq });
    }
}

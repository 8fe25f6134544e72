//! The links between a ward's seats: who hears whom, and which way round the ward is cheapest.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SEATS, WardId};

use crate::message::Step;
use crate::papers::{Seat, Seats};
use crate::turn::Turn;

/// How often the links are taken afresh from the mesh, which measures them.
const REVIEW_INTERVAL: Duration = Duration::from_secs(60);
/// The size of a frame with a sum of votes in it.
const FRAME_BYTES: usize = 66;
/// What the last witness's frame is worth for each peer that cannot overhear it, and must be told.
const TELLING_SHARE: f32 = 0.7;

/// Two seats that hear each other this often can do without acks.
const EARSHOT_CHANCE: f32 = 0.7;
const TAKER_CHANCE_MIN: f32 = 0.55;
/// A step that the mesh must carry, with acks and perhaps by way of other relays, costs this many times more.
const DETOUR: f32 = 2.0;

pub struct Topology {
    as_of: Time,
    /// The airtime in milliseconds that a frame takes from seat to seat, retries included.
    pub hops: [[f32; SEATS]; SEATS],
    /// The chance that a frame said aloud by one seat is heard by another.
    hears: [[f32; SEATS]; SEATS],
}

impl Topology {
    pub fn review(&mut self, turn: &Turn, ward: WardId) {
        if turn.now.since(self.as_of) >= REVIEW_INTERVAL {
            *self = Self::new(turn, ward);
        }
    }

    pub fn new(turn: &Turn, ward: WardId) -> Self {
        let seats = turn.charter.ward(ward).seats;
        let chance = |from: RelayId, to: RelayId, sf| {
            let link = turn.carrier.link(turn.charter, from, to);
            link.map_or(0.0, |link| link.delivery(sf, turn.charter.band.fading_db))
        };
        let hop = |from, to| {
            let ms = |sf: SpreadingFactor| {
                let both_ways = chance(from, to, sf) * chance(to, from, sf);
                1000.0 * sf.time_on_air(FRAME_BYTES).as_secs_f32() / both_ways.max(0.01)
            };
            SpreadingFactor::ALL.map(ms).into_iter().fold(f32::MAX, f32::min)
        };
        let mut hops = seats.map(|from| seats.map(|to| hop(from, to)));
        for via in 0..SEATS {
            for (from, to) in (0..SEATS).flat_map(|from| (0..SEATS).map(move |to| (from, to))) {
                hops[from][to] = hops[from][to].min(hops[from][via] + hops[via][to]);
            }
        }
        let hears = seats.map(|from| {
            seats.map(|to| if from == to { 1.0 } else { chance(from, to, SpreadingFactor::Sf7) })
        });
        for (from, to) in (0..SEATS).flat_map(|from| (0..SEATS).map(move |to| (from, to))) {
            hops[from][to] *= if hears[from][to] < TAKER_CHANCE_MIN { DETOUR } else { 1.0 };
        }
        Self { as_of: turn.now, hops, hears }
    }

    pub fn is_in_earshot(&self, one: Seat, other: Seat) -> bool {
        self.hears[one][other].min(self.hears[other][one]) >= EARSHOT_CHANCE
    }

    pub fn in_earshot_of(&self, seat: Seat) -> Seats {
        (0..SEATS).filter(|&other| other != seat && self.is_in_earshot(seat, other)).collect()
    }

    /// How many of these seats are better placed than `seat` to answer `asker`, and be heard by the rest doing it.
    pub fn place_among(&self, asked: Seats, seat: Seat, asker: Seat) -> u32 {
        let merit = |seat: Seat| self.hears[seat][asker] * self.hears[seat].iter().sum::<f32>();
        asked.iter().filter(|&other| (merit(other), other) > (merit(seat), seat)).count() as u32
    }

    /// Whom to name in a step that is said aloud, out of seats in order of preference. None of them, if
    /// the first is out of earshot.
    pub fn takers(&self, from: Seat, ranked: &[Seat]) -> Vec<Seat> {
        let mut takers: Vec<Seat> = Vec::new();
        for &seat in ranked.iter().skip_while(|_| self.hears[from][ranked[0]] < TAKER_CHANCE_MIN) {
            // One that would not hear those before it go on would fork the tour.
            let would_be_silenced = takers.iter().all(|&before| self.hears[before][seat] >= EARSHOT_CHANCE);
            if self.hears[from][seat] >= TAKER_CHANCE_MIN
                && would_be_silenced
                && takers.len() < Step::TAKERS_MAX
            {
                takers.push(seat);
            }
        }
        takers
    }

    /// The cheapest way to visit `stops` more seats from `from` and leave.
    fn plan(&self, from: Seat, free: Seats, stops: usize, prices: &Prices) -> f32 {
        if stops == 0 || free.count() == 0 {
            let frame_ms = 1000.0 * SpreadingFactor::Sf7.time_on_air(FRAME_BYTES).as_secs_f32();
            let unheard: f32 = self.hears[from].iter().map(|chance| 1.0 - chance).sum();
            return prices.leaving[from] + prices.usual * frame_ms * TELLING_SHARE * unheard;
        }
        free.iter().map(|next| self.plan_through(from, next, free, stops, prices)).fold(f32::MAX, f32::min)
    }

    pub fn plan_through(&self, from: Seat, next: Seat, free: Seats, stops: usize, prices: &Prices) -> f32 {
        prices.sending[from] * self.hops[from][next] + self.plan(next, free.without(next), stops - 1, prices)
    }
}

/// What a millisecond of each seat's airtime is worth just now.
pub struct Prices {
    pub sending: [f32; SEATS],
    pub usual: f32,
    /// What it costs to get from each seat back to where the trip began.
    pub leaving: [f32; SEATS],
}

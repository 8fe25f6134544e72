//! What the three kinds of round trip through the ward have in common: a batch's tour, an inquiry and a
//! draft. Each goes from seat to seat, and each costs every witness on the way a frame.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{QUORUM, SEATS};
use rand::Rng;

use super::Replica;
use super::topology::Prices;
use crate::message::Trip;
use crate::papers::{Seat, Seats};
use crate::turn::Turn;

/// A ward that seems short of a quorum still lets one trip start this often, in case it only seems so.
const PROBE_GAP: Duration = Duration::from_secs(90);
/// A seat that is catching up, where relays are queueing, needs its little airtime for that.
const WAKING_PROBE_GAP: Duration = Duration::from_secs(720);
/// Makes a seat that is catching up, or seems down, the last to be tried.
const LAST_RESORT: f32 = 1e6;
/// And one that may be down, dearer than any way round it.
const SILENT_FACTOR: f32 = 100.0;
/// At full strength, prices sent tours a long way round to whichever seat was idlest.
const PRICE_POWER: f32 = 0.85;
/// Enough to call out a batch twice and take a step.
const RESERVE_MIN: Duration = Duration::from_millis(1500);
/// The price of a relay that has all but nothing left.
const DRY_PRICE: f32 = 170.0;
/// A ward with so many such seats, among busy relays, is dry.
const DRY_SEATS: usize = 2;
/// Asides have no place to wait, so a dry ward lets one of each kind pass this often.
const ASIDE_GAP: Duration = Duration::from_secs(240);

/// A trip that is not a tour.
#[derive(Clone, Copy)]
pub enum Aside {
    Inquiry,
    /// Of a closing, or of any paper of `drafts.rs`.
    Draft,
}

impl Replica {
    pub fn is_ward_dry(&self, turn: &Turn) -> bool {
        let is_dry = |&&seat: &&_| turn.carrier.price_of(seat).is_some_and(|price| price >= DRY_PRICE);
        turn.carrier.reserve() < RESERVE_MIN
            || turn.is_queueing() && self.seats.iter().filter(is_dry).count() >= DRY_SEATS
    }

    pub fn hear_of_aside(&mut self, now: Time, aside: Aside) {
        self.asides_at[aside as usize] = now;
    }

    /// A trip that starts here, unless it would most likely be wasted.
    pub fn begin_trip(&mut self, turn: &mut Turn, aside: Option<Aside>) -> Option<Trip> {
        if self.seems_short(turn) {
            let gap = if turn.is_queueing() && !self.is_awake() { WAKING_PROBE_GAP } else { PROBE_GAP };
            if turn.now.since(self.probed_at) < gap {
                return None;
            }
            self.probed_at = turn.now;
        }
        // A tour has had its wait in the lobby.
        let is_due = |aside| turn.now.since(self.asides_at[aside as usize]) >= ASIDE_GAP;
        if !aside.is_none_or(is_due) && self.is_ward_dry(turn) {
            return None;
        }
        Some(Trip { visited: Seats::default(), lap: turn.dice.random_range(0..Trip::LAPS) })
    }

    /// Whether too many seats are down or waking for a quorum.
    pub(super) fn seems_short(&self, turn: &Turn) -> bool {
        let is_ready = |&seat: &Seat| {
            if seat == self.seat { self.is_awake() } else { self.price_of(turn, seat) < LAST_RESORT }
        };
        (0..SEATS).filter(is_ready).count() < QUORUM
    }

    fn price_of(&self, turn: &Turn, seat: Seat) -> f32 {
        match turn.carrier.price_of(self.seats[seat]) {
            None => 2.0 * LAST_RESORT,
            Some(_) if self.is_waking(turn.now, seat) => LAST_RESORT,
            Some(price) if self.is_absent(turn.now, seat) => SILENT_FACTOR * libm::powf(price, PRICE_POWER),
            Some(price) => libm::powf(price, PRICE_POWER),
        }
    }

    /// The seats that have failed to answer, and have not been heard since.
    pub fn doubtful_seats(&self, turn: &Turn) -> Seats {
        let is_doubtful =
            |&seat: &Seat| self.is_absent(turn.now, seat) || self.price_of(turn, seat) >= LAST_RESORT;
        self.peers().filter(is_doubtful).collect()
    }

    /// How many more seats could sign. Where relays are queueing, a trip is not sent on the chance that a
    /// seat has woken, since it takes the airtime that the seat needs to wake.
    pub fn stops_left(&self, turn: &Turn, visited: Seats) -> usize {
        let may_sign = |&seat: &Seat| !turn.is_queueing() || self.price_of(turn, seat) < LAST_RESORT;
        visited.others().iter().filter(may_sign).count()
    }

    /// Where a trip may go next, best first, if it has `stops` more to make. A little chance keeps one bad peer from
    /// standing in the way of every try.
    pub fn next_stops(&self, turn: &mut Turn, visited: Seats, stops: usize) -> Vec<Seat> {
        let sending =
            core::array::from_fn(|seat| self.price_of(turn, seat) * turn.dice.random_range(1.0..1.2));
        let usual = sending.into_iter().fold(f32::MAX, f32::min);
        // The seats are in order of their distance from the market, where most trips start.
        let onward = |seat: Seat| if seat == 0 { 0.0 } else { usual * self.topology.hops[seat][0] / 2.0 };
        let leaving = core::array::from_fn(|seat| {
            sending[seat] * self.topology.hops[seat].into_iter().fold(f32::MAX, f32::min) + onward(seat)
        });
        let (free, prices) = (visited.with(self.seat).others(), Prices { sending, usual, leaving });
        let cost =
            |next| (self.topology.plan_through(self.seat, next, free, stops.max(1), &prices) as u64, next);
        let ranked: BTreeSet<_> = free.iter().map(cost).collect();
        ranked.into_iter().map(|(_, seat)| seat).collect()
    }

    /// The peer that is cheapest to ask for something, leaving some out.
    pub fn cheapest_peer(&self, turn: &mut Turn, except: Seats) -> Option<Seat> {
        let cost = |&seat: &Seat| (self.cost_of_answer(turn, seat) * turn.dice.random_range(1.0..1.3)) as u64;
        except.with(self.seat).others().iter().min_by_key(cost)
    }

    pub fn cost_of_answer(&self, turn: &Turn, peer: Seat) -> f32 {
        self.price_of(turn, peer) * self.topology.hops[peer][self.seat]
    }
}

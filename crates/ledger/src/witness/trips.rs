//! Passing something round the ward to collect signatures: votes, reports, a statement or a closing.
//!
//! Each seat signs and sends it on by anycast to the seats that it has not been to, so the network picks the next
//! by its price and its link, and goes round one that is down.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, SEATS};
use rand::Rng;

use super::Witness;
use crate::message::Trip;
use crate::papers::{Reference, Seat, Seats};
use crate::turn::Turn;

const TRIPS_MAX: usize = 64;
/// A trip is known again for this long.
const TRIP_MEMORY: Duration = Duration::from_secs(120);

/// How many signatures the latest trips were last known to have.
#[derive(Default)]
pub struct Trips(VecDeque<(Reference, u8, usize, Time)>);

impl Trips {
    /// Notes a trip's progress, and says whether no other branch of it has got as far. Two seats can both take
    /// one packet, and the branch that falls behind is dropped.
    pub fn is_ahead(&mut self, now: Time, subject: Reference, trip: Trip, progress: usize) -> bool {
        let is_ahead = self.progress(now, subject, trip).is_none_or(|known| progress > known);
        if is_ahead {
            self.0.retain(|&(other, lap, ..)| (other, lap) != (subject, trip.lap));
            self.0.truncate(TRIPS_MAX - 1);
            self.0.push_front((subject, trip.lap, progress, now));
        }
        is_ahead
    }

    pub fn progress(&self, now: Time, subject: Reference, trip: Trip) -> Option<usize> {
        let mut recent = self.0.iter().filter(|(.., at)| now.since(*at) < TRIP_MEMORY);
        recent
            .find(|&&(other, lap, ..)| (other, lap) == (subject, trip.lap))
            .map(|&(.., progress, _)| progress)
    }

    pub fn was_seen_since(&self, subject: Reference, since: Time) -> bool {
        self.0.iter().any(|&(other, .., at)| other == subject && at >= since)
    }
}

impl Witness {
    pub(super) fn begin_trip(&self, turn: &mut Turn, is_repeated: bool) -> Trip {
        let laps = if is_repeated { 0..Trip::RETRY_LAPS } else { Trip::RETRY_LAPS..Trip::LAPS };
        Trip { visited: Seats::default(), lap: turn.dice.random_range(laps) }
    }

    /// The seats left that are not known to be down or waking.
    pub(super) fn ready_peers(&self, turn: &Turn, visited: Seats) -> Seats {
        let is_ready = |&seat: &Seat| {
            !turn.carrier.seems_down(self.seats[seat]) && !self.catch_up.is_waking(turn.now, seat)
        };
        visited.with(self.seat).others().iter().filter(is_ready).collect()
    }

    /// Those of them that the trip does not avoid.
    pub(super) fn preferred_peers(&self, turn: &Turn, trip: Trip) -> Seats {
        Trip::avoided(trip.lap).iter().fold(self.ready_peers(turn, trip.visited), Seats::without)
    }

    /// Where a trip goes next if it needs so many more signatures. What is believed of the others may be out of
    /// date, so they are tried too if it cannot do without them.
    pub(super) fn next_stop(&self, turn: &Turn, trip: Trip, needed: usize) -> Option<Address> {
        let (ready, left) = (self.ready_peers(turn, trip.visited), trip.visited.with(self.seat).others());
        let seats =
            [self.preferred_peers(turn, trip), ready].into_iter().find(|it| it.count() > 0).unwrap_or(left);
        (1..=left.count())
            .contains(&needed)
            .then_some(Address::AnySeat { ward: self.ward, seats: seats.bits() })
    }

    /// The peer that is nearest, leaving some out. A little chance keeps one bad peer from being asked every time.
    pub(super) fn nearest_peer(&self, turn: &mut Turn, except: Seats) -> Option<Seat> {
        let cost = |&seat: &Seat| {
            let km = turn.charter.survey.km(self.seats[seat].into(), self.seats[self.seat].into());
            (turn.carrier.seems_down(self.seats[seat]), (1e3 * km * turn.dice.random_range(1.0..1.5)) as u64)
        };
        except.with(self.seat).others().iter().min_by_key(cost)
    }

    pub(super) fn seat_of(&self, address: Address) -> Option<Seat> {
        (0..SEATS).find(|&seat| seat != self.seat && self.address_of(seat) == address)
    }

    pub(super) fn address_of(&self, seat: Seat) -> Address {
        Address::Relay(self.seats[seat])
    }
}

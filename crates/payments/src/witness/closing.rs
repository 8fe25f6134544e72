//! Agreeing on a closing, at night. One seat drafts it, and each of the next does the same sums and signs if
//! they come out alike. If they do not, the logs differ, and are compared before another seat tries.

use harrow_base::{Duration, Time};
use harrow_charter::{QUORUM, Urgency};

use super::Witness;
use super::lobby::Aside;
use crate::message::{Message, Trip};
use crate::papers::{Closing, DAY, Reference, Seat};
use crate::turn::Turn;

/// The seats take turns from this time of day on, this far apart, until one succeeds.
const FIRST_TRY: Duration = Duration::from_secs(3600);
const SEAT_GAP: Duration = Duration::from_secs(1800);
/// A closing costs about twenty frames, so it must save an emptied witness more than that.
const DROPPED_MIN: usize = 24;
/// A ward that is busy at night is left to its trade.
const SCARCITY_MAX: f32 = 0.8;

pub struct Closer {
    due: Time,
    /// The digest of the last closing that proved to count less than the witness's own.
    pub outdated: Option<[u8; 32]>,
}

impl Closer {
    pub fn new(now: Time, seat: Seat) -> Self {
        Self { due: next_try(now, seat), outdated: None }
    }

    pub fn due(&self) -> Time {
        self.due
    }
}

fn next_try(now: Time, seat: Seat) -> Time {
    let midnight = Time::from_secs(now.as_secs() - now.as_secs() % DAY.as_secs());
    let today = midnight + FIRST_TRY + SEAT_GAP * seat as u32;
    if now < today { today } else { today + DAY }
}

impl Witness {
    pub(super) fn tend_closing(&mut self, turn: &mut Turn) {
        if turn.now < self.closer.due {
            return;
        }
        self.closer.due = turn.reading_at(next_try(turn.date(), self.seat));
        let has_time = turn.carrier.has_time();
        if let Some(closed) = self.core.draft_closing(&turn.context(), has_time)
            && (self.core.books().count_dropped_by(&closed) >= DROPPED_MIN
                || self.core.is_closing_overdue(closed.closing.until))
            && turn.carrier.scarcity() < SCARCITY_MAX
            && let Some(trip) = self.begin_trip(turn, Some(Aside::Draft))
        {
            self.review_closing(turn, closed.closing, trip);
        }
    }

    pub(super) fn review_closing(&mut self, turn: &mut Turn, mut closing: Closing, trip: Trip) {
        let has_time = turn.carrier.has_time();
        let Some(has_signed) = self.core.endorse_closing(&mut turn.context(), has_time, &mut closing) else {
            return;
        };
        if !has_signed {
            self.catch_up.suspect_gap(turn);
        }
        let trip = trip.past(self.seat);
        if self.trips.is_ahead(turn.now, Reference::of(&closing.digest), trip, closing.endorsement.count()) {
            self.pass_closing(turn, closing, trip);
        }
    }

    pub(super) fn pass_closing(&mut self, turn: &mut Turn, closing: Closing, trip: Trip) {
        let stops = QUORUM.saturating_sub(closing.endorsement.count());
        if stops == 0 {
            self.hear_closing(turn, self.seat, Some(closing));
            self.peers().for_each(|peer| self.tell_closing(turn, peer));
        } else if stops <= trip.visited.others().count()
            && let Some(&next) = self.next_stops(turn, trip.visited, stops).first()
        {
            turn.send(self.address_of(next), Urgency::Text, &Message::Close { closing, trip });
        }
    }
}

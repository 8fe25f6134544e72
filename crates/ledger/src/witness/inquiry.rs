//! The first half of an unlocking round: the key holder's opening goes round all seven seats, and each
//! promises and reports.

use harrow_charter::{Address, Urgency};

use super::Witness;
use super::locks::Paper;
use crate::message::{Message, Trip};
use crate::papers::{Opening, Reports};
use crate::rules::Lock;
use crate::turn::Turn;

impl Witness {
    pub(super) fn begin_inquiry(&mut self, turn: &mut Turn, opening: Opening, asker: Address) {
        if let Some(trip) = self.begin_trip(turn) {
            self.inquire(turn, opening, asker, trip, None);
        }
    }

    pub(super) fn inquire(
        &mut self,
        turn: &mut Turn,
        opening: Opening,
        asker: Address,
        trip: Trip,
        reports: Option<Reports>,
    ) {
        let Opening { payer, seq, round, .. } = opening;
        if !opening.is_genuine(turn.charter, turn.verifier) {
            return;
        }
        let next = self.books.account(payer).next;
        if seq < next && !self.is_lying {
            return self.send_records(turn, asker, Urgency::Payment, self.books.settling(payer, seq).take(1));
        }
        let lock = if self.is_lying {
            Some(Lock { promised: round, ..Lock::default() })
        } else if self.is_awake() {
            self.locks.promise(&opening, &self.books, turn.writes())
        } else {
            None
        };
        if seq > next {
            self.catch_up.suspect_gap(turn);
        }
        self.watch(turn, payer);

        let is_sound = |reports: &Reports| {
            (reports.payer, reports.seq) == (payer, seq) && reports.are_genuine(turn.charter, turn.verifier)
        };
        let mut reports = reports.filter(is_sound);
        if let Some(lock) = lock {
            reports.get_or_insert(Reports::none(payer, seq)).sign(
                self.seat,
                lock,
                &self.secret,
                turn.charter,
            );
        }
        let (trip, signatures) =
            (trip.past(self.seat), reports.as_ref().map_or(0, |reports| reports.locks.len()));
        if self.trips.is_ahead(turn.now, Paper::Opening(opening).reference(), trip, signatures) {
            self.pass_inquiry(turn, opening, asker, trip, reports);
        }
    }

    pub(super) fn pass_inquiry(
        &mut self,
        turn: &mut Turn,
        opening: Opening,
        asker: Address,
        trip: Trip,
        reports: Option<Reports>,
    ) {
        if let Some(&next) = self.next_stops(turn, trip.visited, trip.visited.others().count()).first() {
            let inquiry = Message::Inquiry { opening, asker, trip, reports };
            turn.send(self.address_of(next), Urgency::Payment, &inquiry);
        } else if let Some(reports) = reports {
            turn.send(asker, Urgency::Payment, &Message::Reported { reports });
        }
    }
}

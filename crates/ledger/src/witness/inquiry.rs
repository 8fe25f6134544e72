//! The first half of an unlocking round: the key holder's opening goes round the seats, and each
//! promises and reports.

use harrow_charter::{Address, Class, QUORUM};

use super::Witness;
use super::locks::Paper;
use crate::message::{Message, Trip};
use crate::papers::{Opening, Reports};
use crate::proposal::Report;
use crate::rules::Lock;
use crate::turn::Turn;

impl Witness {
    pub(super) fn begin_inquiry(&mut self, turn: &mut Turn, opening: Opening, asker: Address) {
        let trip = self.begin_trip(turn, self.locks.has_promised(&opening));
        self.inquire(turn, opening, asker, trip, None);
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
        if seq < next && !self.is_lying() {
            let key = self.books.settling(payer, seq).next();
            return self.tell(turn, asker, key.into_iter().collect(), &[]);
        }
        let report = if self.is_lying() {
            Some(Report { lock: Lock { promised: round, ..Lock::default() }, opener: opening.opener })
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
        if let Some(report) = report {
            reports.get_or_insert(Reports::none(payer, seq)).sign(
                self.seat,
                report,
                &self.secret,
                turn.charter,
            );
        }
        let trip = trip.past(self.seat);
        if self.trips.is_ahead(turn.now, Paper::Opening(opening).reference(), trip, trip.visited.count()) {
            self.pass_inquiry(turn, opening, asker, trip, reports);
        }
    }

    /// Five reports with no vote in them are enough. To release an order or settle a split may take all seven, but five
    /// are not kept waiting for a seat that may be off.
    pub(super) fn pass_inquiry(
        &self,
        turn: &mut Turn,
        opening: Opening,
        asker: Address,
        trip: Trip,
        reports: Option<Reports>,
    ) {
        let has_quorum = reports.as_ref().is_some_and(|reports| reports.by_seat.len() >= QUORUM);
        let has_votes = reports.as_ref().is_some_and(|reports| !reports.latest_votes().is_empty());
        // Seats that seem to be down are dear to look for, so that waits until the asker has had to ask again.
        let is_worth_it = !has_quorum
            || trip.lap < Trip::RETRY_LAPS
            || has_votes && self.ready_peers(turn, trip.visited).count() > 0;
        let next = self.next_stop(turn, trip, 1).filter(|_| is_worth_it);
        let is_next_doubtful = self.preferred_peers(turn, trip).count() == 0;
        if let Some(reports) = reports.clone().filter(|_| next.is_none() || is_next_doubtful && has_quorum) {
            turn.send(asker, Class::Expedited, &Message::Reported { reports });
        }
        if let Some(next) = next {
            let inquiry = Message::Inquiry { opening, asker, trip, reports };
            turn.send(next, Class::Expedited, &inquiry);
        }
    }
}

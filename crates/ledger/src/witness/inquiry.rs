//! The first half of an unlocking round: the key holder's opening goes round all seven seats, and each
//! promises and reports.

use harrow_charter::{Address, QUORUM, SEATS, Urgency};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Witness;
use super::lobby::Aside;
use super::locks::Paper;
use crate::message::{Message, Trip};
use crate::papers::{Opening, Reports, Seats};
use crate::rules::Lock;
use crate::turn::Turn;

/// How often an inquiry that is being tried again leaves two seats out. A split may need all seven.
const SHORT_CUT_CHANCE: f64 = 0.4;

impl Witness {
    pub(super) fn begin_inquiry(&mut self, turn: &mut Turn, opening: Opening, asker: Address) {
        let Some(mut trip) = self.begin_trip(turn, Some(Aside::Inquiry)) else { return };
        // One seat that swallows whatever comes round would stop every inquiry that visits all seven.
        if self.locks.has_promised(&opening) && turn.dice.random_bool(SHORT_CUT_CHANCE) {
            let peers = Seats::default().with(self.seat).others().iter();
            trip.visited = peers.choose_multiple(turn.dice, SEATS - QUORUM).into_iter().collect();
        }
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
            return self.tell(turn, asker, key);
        }
        self.lobby.hear_of_aside(turn.now, Aside::Inquiry);
        let lock = if self.is_lying() {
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
        let stops = self.stops_left(turn, trip.visited);
        if let Some(&next) = self.next_stops(turn, trip.visited, stops).first().filter(|_| stops > 0) {
            let inquiry = Message::Inquiry { opening, asker, trip, reports };
            turn.send(self.address_of(next), Urgency::Payment, &inquiry);
        } else if let Some(reports) = reports {
            turn.send(asker, Urgency::Payment, &Message::Reported { reports });
        }
    }
}

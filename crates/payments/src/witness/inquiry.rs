//! The first half of an unlocking round: the key holder's opening goes round the seats, and each
//! promises and reports. It goes to all seven unless the first five have voted for nothing.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::{Address, QUORUM, SEATS, Urgency};
use harrow_ledger::witness::Paper;
use rand::Rng;
use rand::seq::SliceRandom;

use super::Witness;
use super::lobby::Aside;
use crate::message::{Message, Trip};
use crate::papers::{Opening, Reference, Reports, Seats};
use crate::turn::Turn;

/// How often an inquiry that is being tried again leaves two seats out. A split may need all seven.
const SHORT_CUT_CHANCE: f64 = 0.4;
/// A copy of an inquiry is dropped as a duplicate only within a window of this length. A device sends the very
/// same opening until it gets enough reports, which may be when a dead relay has been replaced.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(300);

/// Whether every report grants the round to this opening.
fn is_unanimous(reports: &Reports, opening: &Opening) -> bool {
    reports.by_seat.values().all(|it| (it.promised, it.opener) == (opening.round, opening.opener))
}

impl Witness {
    pub(super) fn begin_inquiry(&mut self, turn: &mut Turn, opening: Opening, asker: Address) {
        let Some(mut trip) = self.begin_trip(turn, Some(Aside::Inquiry)) else { return };
        // One seat that swallows whatever comes round would stop every inquiry that visits all seven.
        if self.core.locks().has_promised(&opening) && turn.dice.random_bool(SHORT_CUT_CHANCE) {
            let (mut peers, doubtful) = (Vec::from_iter(self.peers()), self.doubtful_seats(turn));
            peers.shuffle(turn.dice);
            peers.sort_by_key(|&peer| !doubtful.contains(peer));
            trip.visited = peers.into_iter().take(SEATS - QUORUM).collect();
        }
        self.inquire(turn, opening, asker, trip, None);
    }

    pub(super) fn inquire(
        &mut self,
        turn: &mut Turn,
        opening: Opening,
        asker: Address,
        trip: Trip,
        mut reports: Option<Reports>,
    ) {
        let Opening { payer, seq, .. } = opening;
        let Some(verified) = opening.verify(turn.charter, turn.verifier) else { return };
        let next = self.core.books().account(payer).next;
        if seq < next && !self.core.is_lying() {
            let key = self.core.books().settling(payer, seq).next();
            return self.tell(turn, asker, key);
        }
        self.lobby.hear_of_aside(turn.now, Aside::Inquiry);
        let has_reported = self.core.promise(&mut turn.context(), verified, &mut reports);
        // Its peers may be able to fill a gap, or to end a doubt.
        if seq > next || !has_reported && self.is_awake() {
            self.catch_up.suspect_gap(turn);
        }
        if let Some(reports) = reports.as_ref().filter(|_| has_reported) {
            self.spread_claim(turn, reports);
        }
        self.watch(turn, payer);

        let (trip, signatures) =
            (trip.past(self.seat), reports.as_ref().map_or(0, |reports| reports.by_seat.len()));
        let Reference([a, b, c]) = Paper::Opening(opening).reference();
        let window = (turn.date().as_secs() / DUPLICATE_WINDOW.as_secs()).to_le_bytes();
        if self.trips.is_ahead(
            turn.now,
            Reference([a ^ window[0], b ^ window[1], c ^ window[2]]),
            trip,
            signatures,
        ) {
            self.pass_inquiry(turn, opening, asker, trip, reports);
        }
    }

    /// A seat that has missed a certified claim still reports its vote from before that. With two seats down, such votes
    /// would stand in the way of any ballot.
    fn spread_claim(&self, turn: &mut Turn, reports: &Reports) {
        let books = self.core.books();
        let direct = books.direct_round(reports.payer, reports.seq);
        let claim = books.claim(reports.payer, reports.seq).and_then(|(_, key)| books.record(key));
        let votes = || reports.by_seat.iter().filter_map(|(&seat, report)| Some((seat, report.vote?)));
        for ((seat, _), record) in votes().filter(|(_, (round, _))| *round < direct).zip(claim.iter().cycle())
        {
            turn.send(self.address_of(seat), Urgency::Payment, &Message::Show { record: (*record).clone() });
        }
        if let Some((seat, _)) = votes().find(|&(seat, (_, order))| order.round > direct && seat != self.seat)
        {
            self.want(turn, seat, self.want_account(reports.payer));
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
        // Five reports with no vote in them leave the key holder free to sign anything.
        let is_enough = |it: &&Reports| {
            it.by_seat.len() >= QUORUM && it.latest_votes().is_empty() && is_unanimous(it, &opening)
        };
        if let Some(reports) = reports.as_ref().filter(is_enough).cloned() {
            return turn.send(asker, Urgency::Payment, &Message::Reported { reports });
        }
        // A dead seat swallows whatever is sent to it. So doubtful seats come last, and the asker is first sent
        // the reports of the others.
        let doubtful = self.doubtful_seats(turn);
        let likely = doubtful.iter().fold(trip.visited, Seats::with);
        let next = [likely, trip.visited].into_iter().find_map(|visited| {
            let stops = self.stops_left(turn, visited);
            self.next_stops(turn, visited, stops).first().copied().filter(|_| stops > 0)
        });
        let is_due = |reports: &&Reports| {
            next.is_none_or(|it| doubtful.contains(it) && reports.by_seat.len() >= QUORUM)
        };
        if let Some(reports) = reports.as_ref().filter(is_due).cloned() {
            turn.send(asker, Urgency::Payment, &Message::Reported { reports });
        }
        if let Some(next) = next {
            turn.send(
                self.address_of(next),
                Urgency::Payment,
                &Message::Inquiry { opening, asker, trip, reports },
            );
        }
    }
}

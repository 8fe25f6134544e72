//! A statement's tour of the ward. A witness that cannot sign the figures widens them until it can, and
//! the signing starts again.

use harrow_base::Duration;
use harrow_charter::{Address, MemberId, QUORUM, Urgency};

use super::Witness;
use super::lobby::Aside;
use crate::message::{Message, Trip};
use crate::papers::{Marks, Record, Reference, Seats, Statement};
use crate::turn::Turn;

/// After this many fresh starts the asker is left to ask again.
const REDRAFTS_MAX: u32 = 3;
/// No longer than a handset waits before it asks again.
const ERRAND_SPELL: Duration = Duration::from_secs(600);
/// Behind a backlog, a question that is asked again has most likely been answered, and the answer is in a queue.
const BACKLOG_SPELL: Duration = Duration::from_secs(4 * 3600);

/// What travels with a draft.
pub(super) struct Errand {
    pub asker: Address,
    pub trip: Trip,
    pub redrafts: u32,
    pub is_urgent: bool,
}

impl Witness {
    pub(super) fn begin_statement(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        challenge: u32,
        sought: Marks,
        asker: Address,
        is_urgent: bool,
    ) {
        let Some(trip) = self.begin_trip(turn, Some(Aside::Draft)) else { return };
        let errand = Errand { asker, trip, redrafts: 0, is_urgent };
        let statement = self.core.draft_statement(member, challenge, sought, turn.charter);
        self.review_statement(turn, statement, errand);
    }

    pub(super) fn review_statement(&mut self, turn: &mut Turn, mut statement: Statement, mut errand: Errand) {
        let Statement { member, challenge, .. } = statement;
        self.lobby.hear_of_aside(turn.now, Aside::Draft);
        let overruled = self.core.attest(&turn.context(), &mut statement);
        if overruled.count() > 0 {
            self.catch_up.suspect_gap(turn);
            errand.redrafts = errand.redrafts.saturating_add(1);
            errand.trip.visited = overruled.iter().fold(errand.trip.visited, Seats::without);
        }
        errand.trip = errand.trip.past(self.seat);
        let [a, b, c, d] = (challenge ^ member.0).to_le_bytes();
        let signatures = errand.redrafts.min(REDRAFTS_MAX) as usize * QUORUM + statement.endorsement.count();
        // Errands that were asked an hour apart can leave their queue together. They count as one lap.
        let spell = if turn.is_backlogged() { BACKLOG_SPELL } else { ERRAND_SPELL };
        let (spell, laps) = (turn.date().as_secs() / spell.as_secs(), u64::from(Trip::LAPS));
        let trip =
            if errand.is_urgent { errand.trip } else { Trip { lap: (spell % laps) as u8, ..errand.trip } };
        // A question is repeated until it is answered. The laps that failed on earlier days must not hold up today's.
        let [e, f, ..] = (spell / laps).to_le_bytes();
        let subject = Reference([a ^ e, b ^ f, c ^ d]);
        if self.trips.is_ahead(turn.now, subject, trip, signatures) {
            self.pass_statement(turn, statement, errand);
        }
    }

    pub(super) fn pass_statement(&mut self, turn: &mut Turn, statement: Statement, errand: Errand) {
        let Errand { asker, trip, redrafts, is_urgent } = errand;
        let urgency = if is_urgent { Urgency::Payment } else { Urgency::Text };
        let stops = statement.signers_wanted();
        let may_finish = redrafts <= REDRAFTS_MAX && stops <= self.stops_left(turn, trip.visited);
        if stops == 0 {
            turn.send(asker, urgency, &Message::Show { record: Record::Statement(statement) });
        } else if let Some(&next) = self.next_stops(turn, trip.visited, stops).first().filter(|_| may_finish)
        {
            turn.send(
                self.address_of(next),
                urgency,
                &Message::Draft { statement, asker, trip, redrafts, is_urgent },
            );
        }
    }
}

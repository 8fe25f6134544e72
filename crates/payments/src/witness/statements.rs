//! A statement's tour of the ward. A witness that cannot sign the figures widens them until it can, and
//! the signing starts again.

use alloc::collections::BTreeSet;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, QUORUM, Urgency};

use super::Witness;
use super::lobby::Aside;
use crate::message::{Message, Trip};
use crate::papers::{Marks, Order, Record, Reference, Scope, Seats, Stamp, Statement, Wire};
use crate::turn::Turn;

/// After this many fresh starts the asker is left to ask again.
const REDRAFTS_MAX: u32 = 3;
/// No longer than a handset waits before it asks again.
const ERRAND_SPELL: Duration = Duration::from_secs(600);
/// Behind a backlog, a question that is asked again has most likely been answered, and the answer is in a queue.
const BACKLOG_SPELL: Duration = Duration::from_secs(4 * 3600);
/// A batch that is stamped within this of the date, which can go back, is left to its own clerk.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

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
        self.ask_after_undecided(turn, member);
        let errand = Errand { asker, trip, redrafts: 0, is_urgent };
        let statement = self.core.draft_statement(member, challenge, sought, turn.charter);
        self.review_statement(turn, statement, errand);
    }

    pub(super) fn review_statement(&mut self, turn: &mut Turn, mut statement: Statement, mut errand: Errand) {
        let Statement { member, challenge, .. } = statement;
        let left_out = Scope::left_out(challenge);
        if left_out.iter().any(|seat| seat == self.seat || statement.endorsement.signers.contains(seat)) {
            return;
        }
        errand.trip = left_out.iter().fold(errand.trip, Trip::past);
        self.lobby.hear_of_aside(turn.now, Aside::Draft);
        let scope = statement.scope();
        if scope == Scope::Certificates && self.is_awake() {
            self.finish_abandoned(turn, member, errand.asker);
        }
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
        let subject = match scope {
            Scope::Detour => self.name_detour(turn, &statement, &errand),
            _ => Reference([a ^ e, b ^ f, c ^ d]),
        };
        if self.trips.is_ahead(turn.now, subject, trip, signatures) {
            self.pass_statement(turn, statement, errand);
        }
    }

    /// A detour has no seat to spare, so it cannot fork, and only a copy of the very same draft need be dropped. Else
    /// anyone could end it with a forged draft that claims to be further on. The name is keyed, so none can be made to clash.
    fn name_detour(&self, turn: &Turn, statement: &Statement, errand: &Errand) -> Reference {
        let Errand { asker, trip, redrafts, is_urgent } = *errand;
        let draft = Message::Draft { statement: statement.clone(), asker, trip, redrafts, is_urgent };
        let key =
            self.agreement.shared_with(&turn.charter.relay(self.seats[self.seat]).key, "harrow 2027 detour");
        Reference::of(blake3::keyed_hash(&key, &draft.to_bytes(turn.charter)).as_bytes())
    }

    /// Sends round again each batch in which this witness voted for a payment to the member, and whose clerk has gone.
    /// Anyone may be the clerk of what payers have signed for the first round, and the clerk chooses the stamp.
    fn finish_abandoned(&mut self, turn: &mut Turn, member: MemberId, clerk: Address) {
        let is_owed = |order: &&Order| order.payment().is_some_and(|(payee, _)| payee == member);
        let payers = BTreeSet::from_iter(self.core.locks().voted().filter(is_owed).map(|order| order.payer));
        // It is rounded, so that the voters which one draft passes send the same batch.
        let date = turn.date().as_secs();
        let stamp = Stamp::at(Time::from_secs(date - date % ABANDONED_AFTER.as_secs()));
        for payer in payers {
            let next = self.core.books().account(payer).next;
            let paper =
                self.core.locks().paper_behind(payer, next, self.core.books().direct_round(payer, next));
            let Some(mut submission) =
                paper.filter(|it| turn.date().abs_diff(it.batch.stamp.time()) > ABANDONED_AFTER).cloned()
            else {
                continue;
            };
            // Prevotes are on the old stamp, so the tour gathers them again.
            (submission.batch.stamp, submission.prevotes) = (stamp, None);
            let batch = submission.batch.reference();
            if self.hearsay.submission(batch).is_none() && self.hear_batch(turn, submission, clerk) {
                self.lobby.admit(turn.now, batch);
                self.tend_lobby(turn);
            }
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

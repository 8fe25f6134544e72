//! A statement's tour of the ward. A witness that cannot sign the figures widens them until it can, and
//! the signing starts again.

use harrow_base::Time;
use harrow_charter::{Address, Class, MemberId, QUORUM};

use super::Witness;
use crate::message::{Message, Trip};
use crate::papers::{Figures, Record, Reference, Seats, Statement};
use crate::turn::Turn;

/// After this many fresh starts the asker is left to ask again.
const REDRAFTS_MAX: u32 = 3;
/// What a lying witness adds to a member's takings.
const INFLATION: i128 = 1_000_000;

/// What travels with a draft.
pub(super) struct Errand {
    pub asker: Address,
    pub trip: Trip,
    pub redrafts: u32,
    pub is_urgent: bool,
}

/// What a statement's trips are known by.
fn subject(member: MemberId, challenge: u32) -> Reference {
    let [a, b, c, _] = (challenge ^ member.0).to_le_bytes();
    Reference([a, b, c])
}

impl Witness {
    pub(super) fn begin_statement(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        challenge: u32,
        asker: Address,
        is_urgent: bool,
    ) {
        let trip = self.begin_trip(turn, self.trips.was_seen_since(subject(member, challenge), Time::ZERO));
        let mut figures = self.figures(member);
        if self.is_lying() {
            (figures.least, figures.most) = (figures.least + INFLATION, figures.most + INFLATION);
        }
        let errand = Errand { asker, trip, redrafts: 0, is_urgent };
        self.review_statement(turn, Statement::unsigned(self.ward, member, challenge, figures), errand);
    }

    fn figures(&self, member: MemberId) -> Figures {
        let (takings, resume_at) = (self.books.paid_to(member), self.books.account(member).resume_at);
        let carried = self.books.carried(member);
        Figures {
            least: takings.certified,
            most: takings.certified + self.locks.voted_to(member),
            until: takings.until,
            resume_at,
            spent: self.books.spent_before_resuming(member, resume_at).unwrap_or_default(),
            closed: (carried.open_from, carried.spent),
        }
    }

    /// The least change to `drafted` that this witness can put its name to.
    fn widened(&self, member: MemberId, drafted: Figures) -> Figures {
        let own = self.figures(member);
        let agrees = self.books.spent_before_resuming(member, drafted.resume_at) == Some(drafted.spent);
        let Figures { resume_at, spent, .. } = if agrees { drafted } else { own };
        Figures {
            least: drafted.least.min(own.least),
            most: drafted.most.max(own.most),
            until: drafted.until.max(own.until),
            resume_at,
            spent,
            closed: if drafted.closed == own.closed { own.closed } else { (0, 0) },
        }
    }

    pub(super) fn review_statement(&mut self, turn: &mut Turn, mut statement: Statement, mut errand: Errand) {
        let Statement { member, challenge, figures: drafted, .. } = statement;
        if self.is_awake() || self.is_lying() {
            // Figures that nobody has signed, or whose signature is false, deserve no weight.
            let is_signed = statement.is_genuine(turn.charter, turn.verifier);
            let figures = match (self.is_lying(), is_signed) {
                (true, _) => drafted,
                (false, true) => self.widened(member, drafted),
                (false, false) => self.figures(member),
            };
            if figures != drafted || !is_signed {
                if statement.endorsement.count() > 0 {
                    self.catch_up.suspect_gap(turn);
                    errand.redrafts = errand.redrafts.saturating_add(1);
                    errand.trip.visited =
                        statement.endorsement.signers.iter().fold(errand.trip.visited, Seats::without);
                }
                statement = Statement::unsigned(self.ward, member, challenge, figures);
            }
            statement.sign(self.seat, &self.secret, turn.charter);
        }
        errand.trip = errand.trip.past(self.seat);
        let signatures = errand.redrafts.min(REDRAFTS_MAX) as usize * QUORUM + statement.endorsement.count();
        if self.trips.is_ahead(
            turn.now,
            subject(member, challenge),
            errand.trip,
            signatures * 8 + errand.trip.visited.count(),
        ) {
            self.pass_statement(turn, statement, errand);
        }
    }

    pub(super) fn pass_statement(&self, turn: &mut Turn, statement: Statement, errand: Errand) {
        let Errand { asker, trip, redrafts, is_urgent } = errand;
        let class = if is_urgent { Class::Expedited } else { Class::Standard };
        let next = self.next_stop(turn, trip, QUORUM.saturating_sub(statement.endorsement.count()));
        if statement.has_quorum() {
            turn.send(asker, class, &Message::Show { record: Record::Statement(statement) });
        } else if let Some(to) = next.filter(|_| redrafts <= REDRAFTS_MAX) {
            turn.send(to, class, &Message::Draft { statement, asker, trip, redrafts, is_urgent });
        }
    }
}

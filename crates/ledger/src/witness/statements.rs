//! What a witness will state of a member's takings and numbers. It states nothing while it is waking.

use harrow_charter::{Charter, MemberId};

use super::WitnessCore;
use crate::Context;
use crate::papers::{Figures, Marks, Seats, Statement};

impl WitnessCore {
    /// This witness's own figures, unsigned.
    pub fn draft_statement(
        &self,
        member: MemberId,
        challenge: u32,
        sought: Marks,
        charter: &Charter,
    ) -> Statement {
        let sought = if charter.member(member).ward == self.ward { sought } else { Marks::default() };
        let figures = self.figures(member, sought);
        Statement { sought, ..Statement::unsigned(self.ward, member, challenge, figures) }
    }

    /// Adds this seat's signature. If it cannot sign the figures it widens them until it can, and the signing starts
    /// again. Returns the seats whose signatures that has cost.
    pub fn attest(&self, context: &Context, statement: &mut Statement) -> Seats {
        let Statement { member, challenge, figures: drafted, sought, .. } = *statement;
        let mut overruled = Seats::default();
        let may_sign = self.is_awake() && statement.ward == self.ward;
        if !may_sign && !self.is_lying() {
            return overruled;
        }
        // Figures that nobody has signed, or whose signature is false, deserve no weight.
        let is_signed = statement.is_genuine(context.charter, context.verifier);
        // Nor does one signer's claim to certificates that this witness knows nothing of. If it is true, later
        // signers widen the figures again. If not, one liar would spoil every statement that it begins.
        let is_lone_claim =
            statement.endorsement.count() == 1 && drafted.least > self.figures(member, sought).most;
        let figures = match (self.is_lying(), is_signed && !is_lone_claim) {
            (true, _) => drafted,
            (false, true) => self.widened(member, sought, drafted),
            (false, false) => self.figures(member, sought),
        };
        if figures != drafted || !is_signed {
            overruled = statement.endorsement.signers;
            *statement = Statement { sought, ..Statement::unsigned(self.ward, member, challenge, figures) };
        }
        statement.sign(self.seat, &self.secret, context.charter);
        overruled
    }

    fn figures(&self, member: MemberId, sought: Marks) -> Figures {
        let resume_at = self.books.resume_at(member, sought);
        let carried = self.books.carried(member);
        Figures {
            least: 0,
            most: 0,
            until: Default::default(),
            resume_at,
            spent: self.books.spent_before_resuming(member, resume_at).unwrap_or_default(),
            closed: (carried.open_from, carried.spent),
            takeovers: self.books.closed_takeovers(member),
        }
    }

    /// The least change to `drafted` that this witness can put its name to.
    fn widened(&self, member: MemberId, sought: Marks, drafted: Figures) -> Figures {
        let own = self.figures(member, sought);
        let agrees = self.books.spent_before_resuming(member, drafted.resume_at) == Some(drafted.spent)
            && drafted.resume_at <= own.resume_at;
        let Figures { resume_at, spent, .. } = if agrees { drafted } else { own };
        // A witness can have searched only the numbers that it has not closed, so after a search all must agree on those.
        let may_state_closed = drafted.closed == own.closed || !sought.is_empty();
        let Figures { closed, takeovers, .. } = if may_state_closed { own } else { Figures::default() };
        Figures {
            least: drafted.least.min(own.least),
            most: drafted.most.max(own.most),
            until: drafted.until.max(own.until),
            resume_at,
            spent,
            closed,
            takeovers,
        }
    }
}

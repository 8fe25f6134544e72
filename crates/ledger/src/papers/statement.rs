//! A ward's word on how much its members have paid one member, in all.
//!
//! Totals only grow, so one statement stands in for any number of certificates. It gives a blank handset
//! its takings back, and lets a stallholder prove a day's trade in one frame.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId, QUORUM, WardId};
use serde::{Deserialize, Serialize};

use super::{Endorsement, Marks, Seat, Stamp, Wire, witness_heading};
use crate::rules::Seq;

/// Witnesses see a ward at different moments, so they agree on bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// Each signer holds certificates for at least this much.
    pub least: i128,
    /// No signer has voted for, or holds certificates for, more than this. Any certificate shares an
    /// honest signer with any statement, so nothing that was final before the asking is left out.
    pub most: i128,
    /// No batch that a signer counted is stamped later.
    pub until: Stamp,
    /// In the member's own ward: a number before which every payment has been receipted.
    pub resume_at: Seq,
    /// And what the member had paid before that number.
    pub spent: i128,
    /// The same for the number before which every signer has closed the books. Zeros if they differ.
    pub closed: (Seq, i128),
    /// The takeovers among those numbers. Like [`Statement::sought`], they are of use only when the statement comes.
    #[serde(skip)]
    pub takeovers: Marks,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub ward: WardId,
    pub member: MemberId,
    /// Chosen by the asker, so that an old statement cannot pass for a new one.
    pub challenge: u32,
    pub figures: Figures,
    /// No order from `figures.closed` up to `figures.resume_at` bears one of these. Only the member's own ward
    /// is given any, and its statement is shown to nobody, so they are not saved.
    #[serde(skip)]
    pub sought: Marks,
    pub endorsement: Endorsement,
}

impl Statement {
    pub fn unsigned(ward: WardId, member: MemberId, challenge: u32, figures: Figures) -> Self {
        Self { ward, member, challenge, figures, sought: Marks::default(), endorsement: Endorsement::NONE }
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        [witness_heading("statement", self.ward, charter), self.contents()].concat()
    }

    pub(super) fn contents(&self) -> Vec<u8> {
        let Figures { least, most, until, resume_at, spent, closed, takeovers } = self.figures;
        let fields: [&[u8]; 10] = [
            &self.ward.0.to_be_bytes(),
            &self.member.0.to_be_bytes(),
            &self.challenge.to_be_bytes(),
            &least.to_be_bytes(),
            &most.to_be_bytes(),
            &until.0.to_be_bytes(),
            &resume_at.to_be_bytes(),
            &spent.to_be_bytes(),
            &closed.0.to_be_bytes(),
            &closed.1.to_be_bytes(),
        ];
        let mut contents = fields.concat();
        if !self.sought.with(takeovers).is_empty() {
            contents.extend([self.sought, takeovers].iter().flat_map(|marks| marks.0.to_be_bytes()));
        }
        contents
    }

    pub fn sign(&mut self, seat: Seat, secret: &Secret, charter: &Charter) {
        self.endorsement.add(seat, &secret.sign(&self.message(charter)));
    }

    /// Whether the signers so far did sign.
    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.is_genuine(self.ward, self.message(charter), charter, verifier)
    }

    pub fn has_quorum(&self) -> bool {
        self.endorsement.has_quorum()
    }

    /// How many more must sign before it answers its question.
    pub fn signers_wanted(&self) -> usize {
        QUORUM.saturating_sub(self.endorsement.count())
    }
}

/// A total can outgrow any one amount, so it is written as a high and a low part.
const LOW_BITS: u32 = 60;

fn emit_total(to: &mut Writer, total: i128, order: u32) {
    to.number((total >> LOW_BITS) as u64, 0);
    to.number(total as u64 % (1 << LOW_BITS), order);
}

fn parse_total(from: &mut Reader, order: u32) -> Result<i128, Malformed> {
    let (high, low): (u32, _) = (from.small(0)?, from.number(order)?);
    // A low part that ran over into the high one could make a total that cannot be passed on.
    (low < 1 << LOW_BITS).then_some((i128::from(high) << LOW_BITS) + i128::from(low)).ok_or(Malformed)
}

impl Wire for Statement {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let Figures { least, most, until, resume_at, spent, closed, takeovers } = self.figures;
        self.ward.emit(to, charter);
        self.member.emit(to, charter);
        to.fixed(self.challenge.into(), 32);
        emit_total(to, least, 8);
        emit_total(to, most - least, 0);
        until.emit(to, charter);
        to.number(resume_at.into(), 0);
        emit_total(to, spent, 4);
        to.number(closed.0.into(), 0);
        if closed.0 > 0 {
            emit_total(to, closed.1, 4);
        }
        if charter.member(self.member).ward == self.ward {
            self.sought.emit(to, charter);
            if closed.0 > 0 {
                takeovers.emit(to, charter);
            }
        }
        self.endorsement.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, member) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let (challenge, least) = (from.fixed(32)? as u32, parse_total(from, 8)?);
        let (most, until) = (least + parse_total(from, 0)?, Wire::parse(from, charter)?);
        let (resume_at, spent) = (from.small(0)?, parse_total(from, 4)?);
        let open_from = from.small(0)?;
        let closed = (open_from, if open_from > 0 { parse_total(from, 4)? } else { 0 });
        let is_own = charter.member(member).ward == ward;
        let mut marks_if =
            |is_there| if is_there { Wire::parse(from, charter) } else { Ok(Marks::default()) };
        let sought = marks_if(is_own)?;
        let takeovers = marks_if(is_own && open_from > 0)?;
        let figures = Figures { least, most, until, resume_at, spent, closed, takeovers };
        Ok(Self { ward, member, challenge, figures, sought, endorsement: Wire::parse(from, charter)? })
    }
}

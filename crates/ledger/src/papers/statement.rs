//! A ward's word on how much its members had paid one member, as earlier releases gave it. None is made any more.
//! Those in a witness's log stay a floor under the member's takings, and pass between peers until the books are closed on them.

use alloc::vec::Vec;

use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::{Endorsement, Stamp, witness_heading};
use crate::rules::Seq;
use crate::wire_fields;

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub ward: WardId,
    pub member: MemberId,
    /// Chosen by the asker, so that an old statement cannot pass for a new one.
    pub challenge: u32,
    pub figures: Figures,
    pub endorsement: Endorsement,
}

impl Statement {
    fn message(&self, charter: &Charter) -> Vec<u8> {
        [witness_heading("statement", self.ward, charter), self.contents()].concat()
    }

    pub(super) fn contents(&self) -> Vec<u8> {
        let Figures { least, most, until, resume_at, spent, closed } = self.figures;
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
        fields.concat()
    }

    /// Whether the signers so far did sign.
    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.is_genuine(self.ward, self.message(charter), charter, verifier)
    }

    pub fn has_quorum(&self) -> bool {
        self.endorsement.has_quorum()
    }
}

wire_fields!(Figures { least, most, until, resume_at, spent, closed });
wire_fields!(Statement { ward, member, challenge, figures, endorsement });

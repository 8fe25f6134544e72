//! One witness's unsigned word on an account, which a handset holds against its own disk after a start.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{Charter, MemberId, Urgency};

use super::{Message, Nonce};
use crate::papers::Wire;
use crate::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// How many of the account's numbers are settled or have a lock on them.
    pub used: Seq,
    /// For each ward, all that it has paid the member or has voted to. `None` if that ward did not answer.
    pub paid: Vec<Option<Checksum>>,
}

impl Summary {
    /// How the questions and answers that make a summary travel. It is urgent if a payment waits for it.
    pub fn urgency(is_urgent: bool) -> Urgency {
        if is_urgent { Urgency::Payment } else { Urgency::Errand }
    }

    /// What a member and a witness tag summaries with. The secret is either's, and the public key the other's.
    pub fn key(secret: &AgreementKey, other: &PublicKey) -> [u8; 32] {
        secret.shared_with(other, "harrow 2027 summary")
    }

    /// What authenticates it as the answer to one question, since a parcel's sender is only a claim.
    pub fn tag(
        &self,
        key: &[u8; 32],
        member: MemberId,
        (nonce, unchanged_min): (Nonce, u32),
        charter: &Charter,
    ) -> Nonce {
        let question = Message::AskSummary { member, nonce, unchanged_min, is_urgent: false };
        let said = [question.to_bytes(charter), self.to_bytes(charter)].concat();
        Nonce::tag(key, &said)
    }
}

/// Stands for a total, in one bit if that is zero and otherwise in three bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checksum(u32);

impl Checksum {
    const BITS: u32 = 23;
    /// The largest prime that fits, so that no round sum is a multiple of it.
    const MODULUS: i128 = 8_388_593;

    pub fn of(total: i128) -> Self {
        Self(total.rem_euclid(Self::MODULUS) as u32)
    }
}

impl Wire for Checksum {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.flag(self.0 != 0);
        if self.0 != 0 {
            to.fixed(self.0.into(), Self::BITS);
        }
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(if from.flag()? { from.fixed(Self::BITS)? as u32 } else { 0 }))
    }
}

impl Wire for Summary {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.used.emit(to, charter);
        self.paid.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { used: Wire::parse(from, charter)?, paid: Wire::parse(from, charter)? })
    }
}

//! Some of a ward's witnesses' signatures on one and the same message, summed.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, QUORUM, WardId};
use serde::{Deserialize, Serialize};

use super::{Seat, Seats, Wire, seat_key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub signers: Seats,
    pub signature: Signature,
}

impl Endorsement {
    pub const NONE: Self = Self { signers: Seats(0), signature: Signature::NONE };

    /// Adds a signature to a sum that is empty or genuine, unless the seat has signed already.
    pub(super) fn add(&mut self, seat: Seat, signature: &Signature) {
        if let (Some(signature), false) = (self.signature.plus(signature), self.signers.contains(seat)) {
            *self = Self { signers: self.signers.with(seat), signature };
        }
    }

    pub fn count(&self) -> usize {
        self.signers.count()
    }

    pub fn has_quorum(&self) -> bool {
        self.count() >= QUORUM
    }

    pub(super) fn is_genuine(
        &self,
        ward: WardId,
        message: Vec<u8>,
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        let signers = self.signers.iter().map(|seat| seat_key(charter, ward, seat)).collect();
        verifier.verify(&[Claim { signers, message }], &self.signature)
    }
}

impl Wire for Endorsement {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.signers.emit(to, charter);
        self.signature.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { signers: Wire::parse(from, charter)?, signature: Wire::parse(from, charter)? })
    }
}

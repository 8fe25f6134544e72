//! Some of a ward's witnesses' signatures on one and the same message, summed.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, QUORUM, WardId};
use serde::{Deserialize, Serialize};

use super::{Seat, Seats, Wire, seat_key, witness_heading};
use crate::wire_fields;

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

    /// Whether five witnesses of any one bench did sign the message, as the charter of their time heads it.
    pub(super) fn is_proof(
        &self,
        ward: WardId,
        message: impl Fn(&Charter) -> Vec<u8>,
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        self.count() >= QUORUM
            && charter.ever(ward, &[], |then| self.is_genuine(ward, message(then), then, verifier))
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

wire_fields!(Endorsement { signers, signature });

/// Something that witnesses can put their names to.
pub trait Attestation: Serialize + Sized {
    /// Keeps its signatures apart from those on any other kind of paper.
    const KIND: &str;

    /// What each witness signs.
    fn message(paper: &Endorsed<Self>, charter: &Charter) -> Vec<u8> {
        [witness_heading(Self::KIND, paper.ward, charter), paper.contents()].concat()
    }
}

/// An attestation in a ward's name, with the signatures that it has so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed<T> {
    pub ward: WardId,
    pub body: T,
    pub endorsement: Endorsement,
}

impl<T: Attestation> Endorsed<T> {
    pub fn unsigned(ward: WardId, body: T) -> Self {
        Self { ward, body, endorsement: Endorsement::NONE }
    }

    pub(super) fn contents(&self) -> Vec<u8> {
        postcard::to_allocvec(&(self.ward, &self.body)).expect("papers are plain data")
    }

    pub fn sign(&mut self, seat: Seat, secret: &Secret, charter: &Charter) {
        self.endorsement.add(seat, &secret.sign(&T::message(self, charter)));
    }

    /// Whether the signers so far, of today's relays, did sign.
    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.is_genuine(self.ward, T::message(self, charter), charter, verifier)
    }

    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.is_proof(self.ward, |then| T::message(self, then), charter, verifier)
    }
}

impl<T: Wire> Wire for Endorsed<T> {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        self.body.emit(to, charter);
        self.endorsement.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, (body, endorsement)) = Wire::parse(from, charter)?;
        Ok(Self { ward, body, endorsement })
    }
}

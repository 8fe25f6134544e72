//! BLS signatures in the minimal-signature-size, proof-of-possession scheme of the IETF draft.
//! Any number of them add up to one of the same 48 bytes.

use alloc::vec::Vec;

#[cfg(not(feature = "stand-in"))]
use blst::min_sig;
use serde::{Deserialize, Serialize};

use crate::keys::SigningKey;
#[cfg(feature = "stand-in")]
use crate::stand_in::min_sig;

pub(crate) const DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub(crate) const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A compressed point of G1, or so its sender claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct Signature(pub [u8; 48]);

impl Signature {
    /// The sum of no signatures: the point at infinity.
    pub const NONE: Self = {
        let mut bytes = [0; 48];
        bytes[0] = 0xc0;
        Self(bytes)
    };

    /// `None` if either is not a point of the curve.
    pub fn plus(&self, other: &Self) -> Option<Self> {
        let mut sum = min_sig::AggregateSignature::from_signature(&self.point()?);
        sum.add_signature(&other.point()?, false).ok()?;
        Some(Self(sum.to_signature().compress()))
    }

    pub fn is_point(&self) -> bool {
        self.point().is_some()
    }

    pub(crate) fn point(&self) -> Option<min_sig::Signature> {
        min_sig::Signature::uncompress(&self.0).ok()
    }
}

impl From<Signature> for Vec<u8> {
    fn from(signature: Signature) -> Self {
        signature.0.into()
    }
}

impl TryFrom<Vec<u8>> for Signature {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        bytes.try_into().map(Self).map_err(|_| "a signature has 48 bytes")
    }
}

/// That all these keys signed this message. Each claim costs its checker one pairing.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    pub signers: Vec<&'a SigningKey>,
    pub message: Vec<u8>,
}

/// Checks signatures. A simulator may put a cache or a counter in front of [`Pairings`].
pub trait Verifier: Send + Sync {
    /// Whether `signature` is the sum of exactly the signatures that are claimed, and at least one is.
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool;

    /// A paper was not checked, since it names a member whom the charter lacks.
    fn note_unlisted(&self) {}
}

/// The check itself.
#[derive(Clone, Copy, Debug)]
pub struct Pairings;

impl Verifier for Pairings {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        let summed = |claim: &Claim| {
            let keys: Vec<_> = claim.signers.iter().map(|key| key.point()).collect();
            min_sig::AggregatePublicKey::aggregate(&Vec::from_iter(&keys), false)
                .ok()
                .map(|sum| sum.to_public_key())
        };
        let (Some(keys), Some(point)) =
            (claims.iter().map(summed).collect::<Option<Vec<_>>>(), signature.point())
        else {
            return false;
        };
        let keys: Vec<_> = keys.iter().collect();
        let messages: Vec<_> = claims.iter().map(|claim| claim.message.as_slice()).collect();
        point.aggregate_verify(true, &messages, DOMAIN, &keys, false) == blst::BLST_ERROR::BLST_SUCCESS
    }
}

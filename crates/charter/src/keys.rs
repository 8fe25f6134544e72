//! A member or a relay has one secret, from which come a key to sign with (BLS12-381) and a key to
//! agree shared secrets with (X25519).

use alloc::vec::Vec;

#[cfg(not(feature = "stand-in"))]
use blst::min_sig;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::signature::{self, Signature};
#[cfg(feature = "stand-in")]
use crate::stand_in::{min_sig, x25519_dalek};
pub use crate::stewardship::cards::{Application, Card, Fingerprint, Words};

#[derive(Clone)]
pub struct Secret {
    signing: min_sig::SecretKey,
    agreeing: AgreementKey,
}

/// The part of a [`Secret`] that derives shared keys. It cannot sign.
#[derive(Clone)]
pub struct AgreementKey(x25519_dalek::StaticSecret);

impl Secret {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let material = blake3::derive_key("harrow 2027 signing key", seed);
        Self {
            signing: min_sig::SecretKey::key_gen(&material, &[]).expect("32 bytes are enough"),
            agreeing: AgreementKey(blake3::derive_key("harrow 2027 agreeing key", seed).into()),
        }
    }

    /// The public half. Whoever has the secret needs no proof of that.
    pub fn enrol(&self) -> Enrolment {
        let agreeing = x25519_dalek::PublicKey::from(&self.agreeing.0).to_bytes();
        Enrolment { key: PublicKey { signing: SigningKey::of(self.signing.sk_to_pk()), agreeing } }
    }

    /// What shows others that somebody holds the secret of `own`.
    pub(crate) fn prove(&self, own: &SigningKey) -> Signature {
        Signature(self.signing.sign(&own.compressed(), signature::POSSESSION_DOMAIN, &[]).compress())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.signing.sign(message, signature::DOMAIN, &[]).compress())
    }

    pub fn agreement(&self) -> AgreementKey {
        self.agreeing.clone()
    }
}

impl core::ops::Deref for Secret {
    type Target = AgreementKey;

    fn deref(&self) -> &AgreementKey {
        &self.agreeing
    }
}

impl AgreementKey {
    /// A key that only this secret's holder and `other`'s can work out, different for each `context`.
    pub fn shared_with(&self, other: &PublicKey, context: &str) -> [u8; 32] {
        blake3::derive_key(context, self.0.diffie_hellman(&other.agreeing.into()).as_bytes())
    }
}

#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub struct PublicKey {
    pub signing: SigningKey,
    pub(crate) agreeing: [u8; 32],
}

/// A point of G2. It is stored uncompressed, so that reading a charter takes no square roots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct SigningKey([u8; 192]);

impl SigningKey {
    pub(crate) fn of(point: min_sig::PublicKey) -> Self {
        Self(point.serialize())
    }

    pub(crate) fn point(&self) -> min_sig::PublicKey {
        min_sig::PublicKey::deserialize(&self.0).expect("a key is checked when it is made")
    }

    pub fn uncompressed(&self) -> &[u8; 192] {
        &self.0
    }

    pub fn compressed(&self) -> [u8; 96] {
        self.point().compress()
    }
}

impl From<SigningKey> for Vec<u8> {
    fn from(key: SigningKey) -> Self {
        key.0.into()
    }
}

impl TryFrom<Vec<u8>> for SigningKey {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        min_sig::PublicKey::deserialize(&bytes).map(Self::of).map_err(|_| "not a point of the curve")
    }
}

/// A key whose secret somebody is known to hold. Only such keys enter a charter, since one made up
/// from other people's could forge their share of an aggregate signature.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Enrolment {
    pub key: PublicKey,
}

impl Enrolment {
    pub(crate) fn proven(key: PublicKey, proof: &Signature) -> Option<Self> {
        let point = &key.signing.point();
        let verdict =
            proof.point()?.verify(true, &point.compress(), signature::POSSESSION_DOMAIN, &[], point, true);
        (verdict == blst::BLST_ERROR::BLST_SUCCESS).then_some(Self { key })
    }
}

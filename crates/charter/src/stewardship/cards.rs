//! Keys as their holders hand them to the steward, and the recovery words that a member's come from.

use alloc::vec::Vec;

#[cfg(not(feature = "stand-in"))]
use blst::min_sig;
use serde::{Deserialize, Serialize};

use crate::keys::{Enrolment, PublicKey, Secret, SigningKey};
use crate::signature::{Claim, Signature, Verifier};
#[cfg(feature = "stand-in")]
use crate::stand_in::min_sig;

/// An enrolment in its shortest form: the signing key (96 bytes), the agreeing key (32) and the proof (48).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card(pub Vec<u8>);

impl Card {
    pub fn of(secret: &Secret) -> Self {
        let key = secret.enrol().key;
        let proof = secret.prove(&key.signing);
        Self([&key.signing.compressed()[..], &key.agreeing, &proof.0].concat())
    }

    /// `None` unless it proves that someone holds the key's secret.
    pub fn enrolment(&self) -> Option<Enrolment> {
        Enrolment::proven(self.key()?, &Signature(self.0.get(96 + 32..)?.try_into().ok()?))
    }

    /// For a card whose proof has been checked already.
    pub fn key(&self) -> Option<PublicKey> {
        let (signing, rest) = self.0.split_first_chunk::<96>()?;
        Some(PublicKey { signing: SigningKey::uncompress(signing)?, agreeing: *rest.first_chunk()? })
    }

    pub fn is_of(&self, key: &PublicKey) -> bool {
        self.0.starts_with(&key.signing.compressed())
    }
}

impl SigningKey {
    pub(crate) fn uncompress(bytes: &[u8]) -> Option<Self> {
        min_sig::PublicKey::uncompress(bytes).ok().filter(|key| key.validate().is_ok()).map(Self::of)
    }

    pub fn has_signed(&self, message: Vec<u8>, signature: &Signature, verifier: &dyn Verifier) -> bool {
        verifier.verify(&[Claim { signers: [self].into(), message }], signature)
    }
}

impl PublicKey {
    /// The key of a vacancy. No signature verifies under the point at infinity, and nobody knows the
    /// secret of a point that came out of a hash.
    pub(crate) fn nobodys() -> Self {
        let agreeing = blake3::derive_key("harrow 2027 vacancy", &[]);
        Self { signing: SigningKey::of(min_sig::PublicKey::default()), agreeing }
    }
}

/// What the charter knows of a recovery key until the day that it is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

impl Fingerprint {
    pub(crate) fn of(compressed_key: &[u8]) -> Self {
        Self(blake3::derive_key("harrow 2027 recovery fingerprint", compressed_key))
    }
}

/// What a member's recovery words stand for. It is kept on paper, and never on a handset.
#[derive(Clone, PartialEq, Eq)]
pub struct Words(pub [u8; 32]);

impl Words {
    /// The seed of the everyday key. Each move of the account takes a later generation, and no seed
    /// gives away the words or another seed.
    pub fn seed(&self, generation: u32) -> [u8; 32] {
        blake3::derive_key("harrow 2027 everyday seed", &[&self.0[..], &generation.to_be_bytes()].concat())
    }

    pub(crate) fn recovery_secret(&self) -> Secret {
        Secret::from_seed(&blake3::derive_key("harrow 2027 recovery seed", &self.0))
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.recovery_secret().enrol().key.signing.compressed())
    }

    pub fn apply(&self) -> Application {
        let (secret, recovery) = (Secret::from_seed(&self.seed(0)), self.fingerprint());
        let card = Card::of(&secret);
        Application { signature: secret.sign(&adoption(&card, recovery)), card, recovery }
    }
}

/// All that someone who wants to join gives the steward. There is nothing secret in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub card: Card,
    pub recovery: Fingerprint,
    /// Of the card and the fingerprint, by the card's signing key. So the steward can slip in neither
    /// recovery words of their own, nor an agreeing key with which to read the member's texts.
    pub signature: Signature,
}

impl Application {
    /// `None` unless all of it was made by the holder of its key.
    pub fn enrolment(&self, verifier: &dyn Verifier) -> Option<Enrolment> {
        let is_own = |it: &Enrolment| {
            it.key.signing.has_signed(adoption(&self.card, self.recovery), &self.signature, verifier)
        };
        self.card.enrolment().filter(is_own)
    }
}

fn adoption(card: &Card, recovery: Fingerprint) -> Vec<u8> {
    [&b"harrow application\0"[..], &card.0, &recovery.0].concat()
}

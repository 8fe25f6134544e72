//! Software is installed only if five relays of the first ward have countersigned it.
//!
//! A handset that has missed a handover cannot tell a retired key from the steward's, and that key can amend its charter
//! at will. But a relay countersigns only for the steward of its own log, and a handover is in force only once five of these
//! relays hold it. With two liars, a retired key then gets four countersignatures at most. The installer counts them by keys
//! that it took on other authority than the steward's.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Change;
use crate::keys::Secret;
use crate::signature::{Signature, Verifier};
use crate::{Charter, QUORUM, SEATS, WardId};

/// It is the same under every steward, so no amendment can name other countersigners.
pub const COUNTERSIGNING_WARD: WardId = WardId(0);

/// What a relay is asked to countersign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The package's BLAKE3 hash.
    pub package: [u8; 32],
    /// It vouches for the log up to here too, so that the installer can learn the keys of replaced relays.
    pub edition: u32,
}

/// The signatures are not added up, since an installer may know only some of the keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Countersignatures {
    edition: u32,
    log: [u8; 32],
    /// By seat, with [`Signature::NONE`] for one that has not signed.
    signatures: [Signature; SEATS],
}

impl Release {
    /// On the desk. The edition is the earliest that has today's keys, since a relay can be a day behind with admissions.
    pub fn of(package: [u8; 32], charter: &Charter) -> Self {
        let seats = &charter.ward(COUNTERSIGNING_WARD).seats;
        let is_reseating = |it: &Change| matches!(it, Change::Replace { relay, .. } if seats.contains(relay));
        let last = charter.amendments().iter().rfind(|it| is_reseating(&it.change));
        Self { package, edition: last.map_or(0, |it| it.number) }
    }

    /// On a relay, which must have caught up with its ward and have been asked by its charter's steward.
    /// `None` while it lacks that edition.
    pub fn countersign(&self, relay: &Secret, charter: &Charter) -> Option<Signature> {
        Some(relay.sign(&Countersignatures::none(self.edition, charter)?.message(&self.package, charter)))
    }
}

impl Countersignatures {
    /// `edition:4 ‖ log:32`, and then each seat's signature.
    pub const BYTES: usize = 4 + 32 + SEATS * size_of::<Signature>();

    /// `None` if the charter has fewer amendments.
    pub fn none(edition: u32, charter: &Charter) -> Option<Self> {
        let mut log = blake3::Hasher::new_derive_key("harrow 2027 countersigned log");
        for amendment in charter.amendments().get(..edition as usize)? {
            log.update(amendment.identity());
        }
        Some(Self { edition, log: log.finalize().into(), signatures: [Signature::NONE; SEATS] })
    }

    /// Keeps the signature if it is that seat's.
    pub fn add(
        &mut self,
        seat: usize,
        signature: Signature,
        package: &[u8; 32],
        charter: &Charter,
        verifier: &dyn Verifier,
    ) {
        if self.is_seats(seat, &signature, package, charter, verifier) {
            self.signatures[seat] = signature;
        }
    }

    /// The seats that have none.
    pub fn missing(&self) -> impl Iterator<Item = usize> {
        (0..SEATS).filter(|&seat| self.signatures[seat] == Signature::NONE)
    }

    /// Whether five of the keys that this charter has in those seats have signed for the package.
    pub fn bear_out(&self, package: &[u8; 32], charter: &Charter, verifier: &dyn Verifier) -> bool {
        let has_signed =
            |&seat: &usize| self.is_seats(seat, &self.signatures[seat], package, charter, verifier);
        (0..SEATS).filter(has_signed).count() >= QUORUM
    }

    /// Whether the log that they vouch for is the whole of this charter's.
    pub fn vouch_for(&self, charter: &Charter) -> bool {
        charter.edition() == self.edition
            && Self::none(self.edition, charter).is_some_and(|it| it.log == self.log)
    }

    fn is_seats(
        &self,
        seat: usize,
        signature: &Signature,
        package: &[u8; 32],
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        let key = &charter.relay(charter.ward(COUNTERSIGNING_WARD).seats[seat]).key.signing;
        key.has_signed(self.message(package, charter), signature, verifier)
    }

    fn message(&self, package: &[u8; 32], charter: &Charter) -> Vec<u8> {
        [&b"harrow countersignature\0"[..], &charter.id, package, &self.edition.to_be_bytes(), &self.log]
            .concat()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.edition.to_be_bytes()[..], &self.log, self.signatures.map(|it| it.0).as_flattened()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&edition, rest) = bytes.split_first_chunk()?;
        let (&log, rest) = rest.split_first_chunk()?;
        let (signatures, []) = rest.as_chunks() else { return None };
        let signatures = <[_; SEATS]>::try_from(signatures).ok()?.map(Signature);
        Some(Self { edition: u32::from_be_bytes(edition), log, signatures })
    }
}

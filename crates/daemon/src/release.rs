//! A Debian package that the steward has signed, so that a member can upgrade a handset from their phone.
//!
//! The file is `"harrow release\0" ‖ signature:48 ‖ package`. The signature is over the same heading, the exchange's id
//! and the package's BLAKE3 hash.

use harrow_charter::Charter;
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Pairings, Signature};

const HEADING: &[u8] = b"harrow release\0";
const PACKAGE_HEADING: &[u8] = b"!<arch>\ndebian-binary";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReleaseError {
    #[error("that is not a Debian package: name the harrow-handset file that scripts/package made")]
    NotAPackage,
    #[error("that is not an upgrade file: choose the one that the steward gave out")]
    NotARelease,
    #[error(
        "that file is damaged, or this exchange's present steward has not signed it: ask the steward for it again"
    )]
    NotSigned,
}

pub fn sign(package: &[u8], steward: &Secret, charter: &Charter) -> Result<Vec<u8>, ReleaseError> {
    if !package.starts_with(PACKAGE_HEADING) {
        return Err(ReleaseError::NotAPackage);
    }
    Ok([HEADING, &steward.sign(&message(package, charter)).0, package].concat())
}

pub fn is_release(file: &[u8]) -> bool {
    file.starts_with(HEADING)
}

/// The package, if the charter's present steward signed it for this exchange.
pub fn open<'a>(file: &'a [u8], charter: &Charter) -> Result<&'a [u8], ReleaseError> {
    let parts = file.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk);
    let (&signature, package) = parts.ok_or(ReleaseError::NotARelease)?;
    let key = &charter.steward().ok_or(ReleaseError::NotSigned)?.key.signing;
    let is_signed = key.has_signed(message(package, charter), &Signature(signature), &Pairings);
    is_signed.then_some(package).ok_or(ReleaseError::NotSigned)
}

fn message(package: &[u8], charter: &Charter) -> Vec<u8> {
    [HEADING, &charter.id, blake3::hash(package).as_bytes()].concat()
}

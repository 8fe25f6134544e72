//! A Debian package that the steward has signed, so that a member can upgrade a handset from their phone.
//!
//! The file is `"harrow release\0" ‖ signature:48 ‖ package`. The signature is over the same heading, the exchange's id
//! and the package's BLAKE3 hash.

use anyhow::Context;
use harrow_charter::Charter;
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Pairings, Signature};

use crate::{FileError, Folder, Snapshot, write_durably};

/// Beside a package that waits for the installer: `signature:48 ‖ the handset's charter`.
const PROOF: &str = "upgrade.proof";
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

/// Signs with the present steward's key, which must be in this handset's folder.
pub fn sign_on(folder: &Folder, package: &[u8]) -> anyhow::Result<Vec<u8>> {
    let (filed, rows) = (folder.charter()?, Snapshot::take(&folder.database())?.open()?.disk()?);
    let charter = harrow_node::latest_charter(&filed, &Pairings, [&rows]).unwrap_or(filed);
    let is_in_office = |secret: &Secret| charter.steward().is_some_and(|it| it.key == secret.enrol().key);
    let key = (folder.steward_keys()?.into_iter().find(is_in_office)).context(
        "that handset has no steward's key that is in office: name the folder of the steward's own",
    )?;
    Ok(sign(package, &key, &charter)?)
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

/// Leaves in the folder what [`check`] needs of a file that has [opened](open).
pub(crate) fn leave_proof(folder: &Folder, file: &[u8], charter: &Charter) -> anyhow::Result<()> {
    let signature = &file[HEADING.len()..][..size_of::<Signature>()];
    write_durably(&folder.path().join(PROOF), &[signature, &charter.to_file()].concat())
}

/// For the installer, which does not trust the node. Of the folder's charter it takes only the amendments that follow
/// on from the `trusted` one.
pub fn check(folder: &Folder, package: &[u8], trusted: Charter) -> anyhow::Result<()> {
    let path = folder.path().join(PROOF);
    let proof = std::fs::read(&path).reading(&path, "give the handset the steward's file again")?;
    let (signature, offered) =
        proof.split_at_checked(size_of::<Signature>()).ok_or(ReleaseError::NotSigned)?;
    let offered = Charter::from_file(offered)?;
    let mut news = offered.amendments().iter().skip(trusted.amendments().len());
    let charter = news.try_fold(trusted, |charter, it| charter.amended(it, &Pairings))?;
    Ok(open(&[HEADING, signature, package].concat(), &charter).map(drop)?)
}

fn message(package: &[u8], charter: &Charter) -> Vec<u8> {
    [HEADING, &charter.id, blake3::hash(package).as_bytes()].concat()
}

//! A Debian package that the steward has signed and the relays have [countersigned](Countersignatures), so that a member
//! can upgrade a handset from their phone.
//!
//! The file is `"harrow release\0" ‖ signature:48 ‖ package`. The signature is over the same heading, the exchange's id
//! and the package's BLAKE3 hash. The countersignatures are the last member of the package's archive, which dpkg passes
//! over, and are for the hash of all before it.

use std::time::Duration;

use anyhow::{Context, ensure};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::stewardship::{COUNTERSIGNING_WARD, Countersignatures};
use harrow_charter::{Charter, QUORUM, SEATS};

use crate::api::steward::countersigning::{Countersigning, Package};
use crate::{FileError, Folder, Snapshot, Visit, write_durably};

/// Beside a package that waits for the installer: `signature:48 ‖ the handset's charter`.
const PROOF: &str = "upgrade.proof";
const HEADING: &[u8] = b"harrow release\0";
const PACKAGE_HEADING: &[u8] = b"!<arch>\ndebian-binary";
/// The header of a member of an `ar` archive: its name, date, owner, group, mode and length.
const MEMBER_HEADER: &[u8; 60] = b"_countersigned  0           0     0     100644  372       `\n";
const _: () = assert!(Countersignatures::BYTES == 372);
const LOOK_GAP: Duration = Duration::from_millis(250);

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
    #[error(
        "five of the relays that this handset knows have not countersigned that file: ask the present steward for a new one, or take the handset to them"
    )]
    NotCountersigned,
}

/// What the relays countersign.
pub fn hash(package: &[u8]) -> Result<[u8; 32], ReleaseError> {
    package
        .starts_with(PACKAGE_HEADING)
        .then(|| blake3::hash(package).into())
        .ok_or(ReleaseError::NotAPackage)
}

/// Has the steward's running handset ask the relays, and waits for them. Also returns the names of any that have not signed.
pub async fn countersign(
    desk: &Visit,
    package: [u8; 32],
) -> anyhow::Result<(Countersignatures, Vec<String>)> {
    const PATH: &str = "/v1/steward/countersign";
    let package = hex::encode(package);
    let mut standing: Option<Countersigning> = desk.post(PATH, &Package { package: package.clone() }).await?;
    loop {
        let Countersigning { asking, missing, countersignatures, .. } = standing
            .filter(|it| it.package == package)
            .context("the handset has restarted, or begun on another package: try again")?;
        if !asking {
            ensure!(
                SEATS - missing.len() >= QUORUM,
                "five of the first ward's seven relays must countersign, and these have not: {}. Try again once they are on, have caught up and run this handset's release",
                missing.join(", ")
            );
            let read = Countersignatures::from_bytes(&hex::decode(countersignatures)?);
            return Ok((read.context("the handset runs another release: restart it")?, missing));
        }
        tokio::time::sleep(LOOK_GAP).await;
        standing = desk.get(PATH).await?;
    }
}

pub fn sign(
    package: &[u8],
    countersignatures: &Countersignatures,
    steward: &Secret,
    charter: &Charter,
) -> Vec<u8> {
    let package = [package, MEMBER_HEADER, &countersignatures.to_bytes()].concat();
    [HEADING, &steward.sign(&message(&package, charter)).0, &package].concat()
}

/// The present steward's key, which must be in this handset's folder, and the handset's charter.
pub fn key_in(folder: &Folder) -> anyhow::Result<(Secret, Charter)> {
    let (filed, rows) = (folder.charter()?, Snapshot::take(&folder.database())?.open()?.disk()?);
    let charter = harrow_node::latest_charter(&filed, &Pairings, [&rows]).unwrap_or(filed);
    let is_in_office = |secret: &Secret| charter.steward().is_some_and(|it| it.key == secret.enrol().key);
    let key = (folder.steward_keys()?.into_iter().find(is_in_office)).context(
        "that handset has no steward's key that is in office: name the folder of the steward's own",
    )?;
    Ok((key, charter))
}

pub fn is_release(file: &[u8]) -> bool {
    file.starts_with(HEADING)
}

/// The package, if by this charter the present steward has signed it and the relays have countersigned it. A retired key
/// may have amended the charter, so the installer has the last word.
pub fn open<'a>(file: &'a [u8], charter: &Charter) -> Result<&'a [u8], ReleaseError> {
    let parts = file.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk);
    let (&signature, package) = parts.ok_or(ReleaseError::NotARelease)?;
    check_signature(package, &Signature(signature), charter)?;
    let is_countersigned =
        charter.ever(COUNTERSIGNING_WARD, &[], |then| countersignatures(package, then).is_ok());
    is_countersigned.then_some(package).ok_or(ReleaseError::NotCountersigned)
}

/// Leaves in the folder what [`check`] needs of a file that has [opened](open).
pub(crate) fn leave_proof(folder: &Folder, file: &[u8], charter: &Charter) -> anyhow::Result<()> {
    let signature = &file[HEADING.len()..][..size_of::<Signature>()];
    write_durably(&folder.path().join(PROOF), &[signature, &charter.to_file()].concat())
}

/// For the installer, which does not trust the node. The countersignatures must be by the relays of the `trusted` charter.
/// Of the folder's charter it takes only the amendments that follow on from that one.
///
/// Returns the charter to trust from now on, if the relays have vouched for a later one.
pub fn check(folder: &Folder, package: &[u8], trusted: Charter) -> anyhow::Result<Option<Charter>> {
    let countersignatures = countersignatures(package, &trusted)?;
    let path = folder.path().join(PROOF);
    let proof = std::fs::read(&path).reading(&path, "give the handset the steward's file again")?;
    let (&signature, offered) = proof.split_first_chunk().ok_or(ReleaseError::NotSigned)?;
    let (offered, mut charter, mut vouched) = (Charter::from_file(offered)?, trusted, None);
    for amendment in offered.amendments().iter().skip(charter.amendments().len()) {
        charter = charter.amended(amendment, &Pairings)?;
        vouched = vouched.or_else(|| countersignatures.vouch_for(&charter).then(|| charter.clone()));
    }
    check_signature(package, &Signature(signature), &charter)?;
    Ok(vouched)
}

fn check_signature(package: &[u8], signature: &Signature, charter: &Charter) -> Result<(), ReleaseError> {
    let is_signed = charter.is_stewards(message(package, charter), signature, &Pairings);
    is_signed.then_some(()).ok_or(ReleaseError::NotSigned)
}

/// Those that the package ends with, if they bear it out by this charter's keys.
fn countersignatures(package: &[u8], charter: &Charter) -> Result<Countersignatures, ReleaseError> {
    let read = || {
        let (rest, bytes) = package.split_last_chunk::<{ Countersignatures::BYTES }>()?;
        let hash = hash(rest.strip_suffix(MEMBER_HEADER)?).ok()?;
        Countersignatures::from_bytes(bytes).filter(|it| it.bear_out(&hash, charter, &Pairings))
    };
    read().ok_or(ReleaseError::NotCountersigned)
}

fn message(package: &[u8], charter: &Charter) -> Vec<u8> {
    [HEADING, &charter.id, blake3::hash(package).as_bytes()].concat()
}

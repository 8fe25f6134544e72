//! A handset's rows, sealed with a key that takes every seed of the household to make. One member can
//! keep the file for all, and still cannot read the others' texts in it.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use harrow_base::disk::Disk;

use crate::Keys;
use crate::folder::entropy;
use crate::format::{self, FORMAT, FormatError};

/// The rows' format follows it, in decimal, and then a new line.
const HEADING: &str = "harrow backup ";
const NONCE_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("that file is not a Harrow backup: pick one that “Save a backup” or `harrow backup` made")]
    NotABackup,
    #[error(
        "that backup is another household's, or damaged, or from before a move to a new key: pick another, or go on without one"
    )]
    NotOurs,
    #[error("that backup cannot be used: {0}")]
    Format(FormatError),
}

pub fn seal(disk: &Disk, keys: &Keys) -> Vec<u8> {
    let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
    let rows = postcard::to_allocvec(disk).expect("rows are plain data");
    let sealed = cipher(keys).encrypt(&nonce.into(), rows.as_slice()).expect("a disk is below 256 GiB");
    [format!("{HEADING}{FORMAT}\n").as_bytes(), &nonce, &sealed].concat()
}

pub fn open(file: &[u8], keys: &Keys) -> Result<Disk, BackupError> {
    let (found, rest) = split_heading(file).ok_or(BackupError::NotABackup)?;
    if found > FORMAT {
        return Err(BackupError::Format(FormatError::Newer(found)));
    }
    let (&nonce, sealed) = rest.split_first_chunk::<NONCE_BYTES>().ok_or(BackupError::NotABackup)?;
    let rows = cipher(keys).decrypt(&nonce.into(), sealed).map_err(|_| BackupError::NotOurs)?;
    let rows = postcard::from_bytes(&rows).map_err(|_| BackupError::NotOurs)?;
    format::upgrade(rows, found, format::STEPS).map_err(BackupError::Format)
}

fn split_heading(file: &[u8]) -> Option<(u32, &[u8])> {
    let mut parts = file.strip_prefix(HEADING.as_bytes())?.splitn(2, |&byte| byte == b'\n');
    Some((str::from_utf8(parts.next()?).ok()?.parse().ok()?, parts.next()?))
}

fn cipher(keys: &Keys) -> XChaCha20Poly1305 {
    let mut seeds: Vec<_> = keys.seeds().collect();
    seeds.sort_unstable();
    XChaCha20Poly1305::new(&blake3::derive_key("harrow 2027 backup", seeds.as_flattened()).into())
}

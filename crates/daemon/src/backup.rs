//! A handset's rows, sealed with a key that takes every seed of the household to make. One member can
//! keep the file for all, and still cannot read the others' texts in it.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use harrow_base::disk::Disk;

use crate::Keys;
use crate::folder::entropy;

const HEADING: &[u8] = b"harrow backup 1\n";
const NONCE_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("that file is not a Harrow backup: pick the one whose name ends in .harrow")]
    NotABackup,
    #[error("that backup is another household's, or damaged: pick another, or go on without one")]
    NotOurs,
}

pub fn seal(disk: &Disk, keys: &Keys) -> Vec<u8> {
    let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
    let rows = postcard::to_allocvec(disk).expect("rows are plain data");
    let sealed = cipher(keys).encrypt(&nonce.into(), rows.as_slice()).expect("a disk is below 256 GiB");
    [HEADING, &nonce, &sealed].concat()
}

pub fn open(file: &[u8], keys: &Keys) -> Result<Disk, BackupError> {
    let parts = file.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk::<NONCE_BYTES>);
    let (&nonce, sealed) = parts.ok_or(BackupError::NotABackup)?;
    let rows = cipher(keys).decrypt(&nonce.into(), sealed).map_err(|_| BackupError::NotOurs)?;
    postcard::from_bytes(&rows).map_err(|_| BackupError::NotOurs)
}

fn cipher(keys: &Keys) -> XChaCha20Poly1305 {
    let mut seeds: Vec<_> = keys.seeds().collect();
    seeds.sort_unstable();
    XChaCha20Poly1305::new(&blake3::derive_key("harrow 2027 backup", seeds.as_flattened()).into())
}

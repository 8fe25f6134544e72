//! A handset's rows in a sealed file, which opens only in its own exchange.
//!
//! Each member's texts are sealed with that member's seed, and the rest with all the seeds together. So one member
//! can keep the file for all and cannot read the others' part of it, and nobody's texts depend on a housemate's words.

use std::collections::BTreeMap;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use harrow_base::disk::{Damaged, Disk};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::folder::entropy;
use crate::format::{self, FORMAT, FormatError};

/// The rows' format follows it, in decimal, and then a new line.
const HEADING: &str = "harrow backup in parts ";
/// That of an earlier version's backup, which has one part and names no exchange.
const OLD_HEADING: &str = "harrow backup ";
const NONCE_BYTES: usize = 24;

type Seed = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("that file is not a Harrow backup: pick one that “Save a backup” or `harrow backup` made")]
    NotABackup,
    #[error(
        "that backup is another household's, or damaged: pick another, or go on without one. If it is yours, it needs the words of everyone who shared the handset then, or today's charter"
    )]
    NotOurs,
    #[error(
        "that backup is from another exchange, or an earlier founding of this one: pick another, or go on without one. If you are sure of it, give this handset today's charter first"
    )]
    Foreign,
    #[error("that backup names members whom this handset does not know: give it today's charter first")]
    Unplaced,
    #[error("that backup cannot be used: {0}")]
    Format(FormatError),
}

#[derive(Serialize, Deserialize)]
struct Parts {
    exchange: [u8; 16],
    members: Vec<Vec<u8>>,
    rest: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Opened {
    pub rows: Disk,
    /// If not, a housemate's seed was missing, and these are only the texts of those whose seeds were given.
    pub is_whole: bool,
    /// If not, it is an earlier version's, and may be from any exchange.
    pub names_exchange: bool,
}

pub fn seal(disk: &Disk, exchange: [u8; 16], seeds: &BTreeMap<MemberId, Seed>) -> Result<Vec<u8>, Damaged> {
    let (mut rest, mut members) = (disk.clone(), Vec::new());
    for (&member, &seed) in seeds {
        let rows = harrow_node::rows::of_member(disk, member)?;
        rest.retain(|key, _| !rows.contains_key(key));
        members.push(seal_part(&rows, &cipher(&exchange, &[seed])));
    }
    let rest = seal_part(&rest, &cipher(&exchange, &Vec::from_iter(seeds.values().copied())));
    let heading = format!("{HEADING}{FORMAT}\n").into_bytes();
    Ok(postcard::to_extend(&Parts { exchange, members, rest }, heading).expect("parts are plain data"))
}

/// Whether it begins as a backup of any version does.
pub fn is_backup(file: &[u8]) -> bool {
    file.starts_with(OLD_HEADING.as_bytes())
}

/// `seeds` has a list for each member, of every seed that they may have had when it was made.
pub fn open(file: &[u8], exchange: [u8; 16], seeds: &[Vec<Seed>]) -> Result<Opened, BackupError> {
    let heading = split_heading(file, HEADING);
    let (found, body) = heading.or(split_heading(file, OLD_HEADING)).ok_or(BackupError::NotABackup)?;
    if found > FORMAT {
        return Err(BackupError::Format(FormatError::Newer(found)));
    }
    let (rows, is_whole) = match heading {
        Some(_) => open_parts(body, exchange, seeds)?,
        None => {
            let opened = households(seeds).iter().find_map(|seeds| open_part(body, &cipher(&[], seeds)));
            (opened.ok_or(BackupError::NotOurs)?, true)
        }
    };
    let rows = format::upgrade(rows, found, format::STEPS).map_err(BackupError::Format)?;
    Ok(Opened { rows, is_whole, names_exchange: heading.is_some() })
}

fn open_parts(body: &[u8], exchange: [u8; 16], seeds: &[Vec<Seed>]) -> Result<(Disk, bool), BackupError> {
    let parts: Parts = postcard::from_bytes(body).map_err(|_| BackupError::NotOurs)?;
    if parts.exchange != exchange {
        return Err(BackupError::Foreign);
    }
    let open = |part: &Vec<u8>| {
        seeds.iter().flatten().find_map(|&seed| Some((seed, open_part(part, &cipher(&exchange, &[seed]))?)))
    };
    let (makers, mut opened): (Vec<_>, Vec<_>) = parts.members.iter().filter_map(open).unzip();
    let is_whole = makers.len() == parts.members.len();
    if makers.is_empty() {
        return Err(BackupError::NotOurs);
    } else if is_whole {
        opened.push(open_part(&parts.rest, &cipher(&exchange, &makers)).ok_or(BackupError::NotOurs)?);
    }
    Ok((opened.into_iter().flatten().collect(), is_whole))
}

/// Every way to take one seed or none from each member, but for none at all.
fn households(seeds: &[Vec<Seed>]) -> Vec<Vec<Seed>> {
    let mut all = vec![Vec::new()];
    for own in seeds {
        let with_own =
            |others: &Vec<Seed>| Vec::from_iter(own.iter().map(|&seed| [others, &[seed][..]].concat()));
        all.extend(Vec::from_iter(all.iter().flat_map(with_own)));
    }
    all.split_off(1)
}

fn seal_part(rows: &Disk, cipher: &XChaCha20Poly1305) -> Vec<u8> {
    let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
    let rows = postcard::to_allocvec(rows).expect("rows are plain data");
    let sealed = cipher.encrypt(&nonce.into(), rows.as_slice()).expect("a disk is below 256 GiB");
    [nonce.as_slice(), &sealed].concat()
}

fn open_part(part: &[u8], cipher: &XChaCha20Poly1305) -> Option<Disk> {
    let (&nonce, sealed) = part.split_first_chunk::<NONCE_BYTES>()?;
    postcard::from_bytes(&cipher.decrypt(&nonce.into(), sealed).ok()?).ok()
}

fn split_heading<'a>(file: &'a [u8], heading: &str) -> Option<(u32, &'a [u8])> {
    let mut parts = file.strip_prefix(heading.as_bytes())?.splitn(2, |&byte| byte == b'\n');
    Some((str::from_utf8(parts.next()?).ok()?.parse().ok()?, parts.next()?))
}

fn cipher(exchange: &[u8], seeds: &[Seed]) -> XChaCha20Poly1305 {
    let mut seeds = seeds.to_vec();
    seeds.sort_unstable();
    let material = [exchange, seeds.as_flattened()].concat();
    XChaCha20Poly1305::new(&blake3::derive_key("harrow 2027 backup", &material).into())
}

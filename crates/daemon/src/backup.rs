//! A handset's rows in a sealed file, which opens only in its own exchange.
//!
//! Each member's texts, and the steward's keys, are sealed with that member's seed, and the rest with all the seeds together.
//! So one member can keep the file for all and cannot read the others' part of it,
//! and nobody's texts depend on a housemate's words.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use chacha20poly1305::aead::{Aead, AeadInOut};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use harrow_base::disk::{Damaged, Disk, try_retain};
use harrow_charter::MemberId;
use harrow_node::rows;
use serde::Deserialize;

use crate::desk_files::DeskFiles;
use crate::folder::entropy;
use crate::format::{self, FORMAT, FormatError};

/// The rows' format follows it, in decimal, and then a new line.
const HEADING: &str = "harrow backup in parts ";
/// That of an earlier version's backup, which has one part and names no exchange.
const OLD_HEADING: &str = "harrow backup ";
const NONCE_BYTES: usize = 24;

type Seed = [u8; 32];
/// Every seed that each member may have had when a backup was made.
pub type Seeds = BTreeMap<MemberId, Vec<Seed>>;
type Makers = BTreeMap<MemberId, Seed>;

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

#[derive(Deserialize)]
struct Parts<'a> {
    exchange: [u8; 16],
    #[serde(borrow)]
    members: Vec<&'a [u8]>,
    rest: &'a [u8],
}

#[derive(Debug, PartialEq, Eq)]
pub struct Opened {
    pub rows: Disk,
    /// Those whose seeds opened it. Any one of them could have made up the rows of a member who is not among them.
    pub makers: BTreeSet<MemberId>,
    /// If not, a housemate's seed was missing, and these are only the texts of those whose seeds were given.
    pub is_whole: bool,
    /// If not, it is an earlier version's, and may be from any exchange.
    pub names_exchange: bool,
}

/// Makes a backup from rows that it is shown one by one, in their order, so that they need never all be in memory.
pub struct Sealer {
    members: Vec<(Seed, Sieve, Part)>,
    rest: Part,
}

impl Sealer {
    pub fn new(seeds: &BTreeMap<MemberId, Seed>) -> Self {
        let members = seeds.iter().map(|(&member, &seed)| (seed, Sieve::new(member), Part::default()));
        Self { members: members.collect(), rest: Part::default() }
    }

    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), Damaged> {
        let mut is_picked = false;
        for (_, sieve, part) in &mut self.members {
            if sieve.picks(key, value)? {
                part.add(key, value);
                is_picked = true;
            }
        }
        if !is_picked {
            self.rest.add(key, value);
        }
        Ok(())
    }

    /// The heading, and then [`Parts`] as `postcard` lays them out.
    pub fn finish(self, exchange: [u8; 16]) -> Vec<u8> {
        let heading = format!("{HEADING}{FORMAT}\n").into_bytes();
        let front = [heading, exchange.into(), count_bytes(self.members.len())];
        let rest = self.rest.seal(&cipher(&exchange, self.members.iter().map(|(seed, ..)| seed)));
        let members = self.members.into_iter().map(|(seed, _, part)| part.seal(&cipher(&exchange, [&seed])));
        let parts = members.chain([rest]).flat_map(|part| [count_bytes(part.len()), part]);
        parts.fold(front.concat(), join)
    }
}

/// In the memory of the longer, so that a large part is never held twice.
fn join(mut front: Vec<u8>, mut back: Vec<u8>) -> Vec<u8> {
    if front.len() < back.len() {
        back.splice(..0, front);
        return back;
    }
    front.append(&mut back);
    front
}

fn count_bytes(count: usize) -> Vec<u8> {
    postcard::to_allocvec(&count).expect("a count is plain data")
}

pub fn seal(disk: &Disk, exchange: [u8; 16], seeds: &BTreeMap<MemberId, Seed>) -> Result<Vec<u8>, Damaged> {
    let mut sealer = Sealer::new(seeds);
    disk.iter().try_for_each(|(key, value)| sealer.add(key, value))?;
    Ok(sealer.finish(exchange))
}

/// Picks what only one member's seed opens.
struct Sieve(MemberId, rows::Sieve);

impl Sieve {
    fn new(member: MemberId) -> Self {
        Self(member, rows::Sieve::new(member))
    }

    fn picks(&mut self, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        Ok(DeskFiles::are_of(self.0, key, value)? || self.1.picks(key, value)?)
    }
}

/// Rows as `postcard` lays out a [`Disk`], but for their count, which goes in front.
#[derive(Default)]
struct Part {
    count: usize,
    rows: Vec<u8>,
}

impl Part {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        self.rows =
            postcard::to_extend(&(key, value), mem::take(&mut self.rows)).expect("a row is plain data");
        self.count += 1;
    }

    fn seal(mut self, cipher: &XChaCha20Poly1305) -> Vec<u8> {
        let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
        self.rows.splice(..0, count_bytes(self.count));
        cipher.encrypt_in_place(&nonce.into(), &[], &mut self.rows).expect("a disk is below 256 GiB");
        self.rows.splice(..0, nonce);
        self.rows
    }
}

/// Whether it begins as a backup of any version does.
pub fn is_backup(file: &[u8]) -> bool {
    file.starts_with(OLD_HEADING.as_bytes())
}

pub fn open(file: &[u8], exchange: [u8; 16], seeds: &Seeds) -> Result<Opened, BackupError> {
    let heading = split_heading(file, HEADING);
    let (found, body) = heading.or(split_heading(file, OLD_HEADING)).ok_or(BackupError::NotABackup)?;
    if found > FORMAT {
        return Err(BackupError::Format(FormatError::Newer(found)));
    } else if heading.is_some() {
        return open_parts(body, found, exchange, seeds);
    }
    let open = |makers: Makers| Some((open_part(body, &cipher(&[], makers.values()))?, makers));
    let (rows, makers) = households(seeds).into_iter().find_map(open).ok_or(BackupError::NotOurs)?;
    let (rows, makers) = (upgrade(rows, found)?, makers.into_keys().collect());
    Ok(Opened { rows, makers, is_whole: true, names_exchange: false })
}

fn open_parts(body: &[u8], format: u32, exchange: [u8; 16], seeds: &Seeds) -> Result<Opened, BackupError> {
    let parts: Parts = postcard::from_bytes(body).map_err(|_| BackupError::NotOurs)?;
    if parts.exchange != exchange {
        return Err(BackupError::Foreign);
    }
    let open = |part: &&[u8]| {
        let mut each = seeds.iter().flat_map(|(&member, own)| own.iter().map(move |&seed| (member, seed)));
        each.find_map(|(member, seed)| Some((member, seed, open_part(part, &cipher(&exchange, [&seed]))?)))
    };
    let (mut makers, mut rows) = (Makers::new(), Disk::new());
    for (member, seed, part) in parts.members.iter().filter_map(open) {
        makers.insert(member, seed);
        // The member can rewrite their part alone, and leave the others as they were.
        let (mut part, mut sieve) = (upgrade(part, format)?, Sieve::new(member));
        try_retain(&mut part, |key, value| sieve.picks(key, value)).map_err(|_| BackupError::NotOurs)?;
        rows.extend(part);
    }
    let is_whole = makers.len() == parts.members.len();
    if makers.is_empty() {
        return Err(BackupError::NotOurs);
    } else if is_whole {
        let rest = open_part(parts.rest, &cipher(&exchange, makers.values())).ok_or(BackupError::NotOurs)?;
        rows.extend(upgrade(rest, format)?);
    }
    Ok(Opened { rows, makers: makers.into_keys().collect(), is_whole, names_exchange: true })
}

fn upgrade(rows: Disk, from: u32) -> Result<Disk, BackupError> {
    format::upgrade(rows, from, format::STEPS).map_err(BackupError::Format)
}

/// Every way to take one seed or none from each member, but for none at all.
fn households(seeds: &Seeds) -> Vec<Makers> {
    let mut all = vec![Makers::new()];
    for (&member, own) in seeds {
        let with = |others: &Makers, &seed| others.clone().into_iter().chain([(member, seed)]).collect();
        all.extend(Vec::from_iter(all.iter().flat_map(|others| own.iter().map(move |it| with(others, it)))));
    }
    all.split_off(1)
}

fn open_part(part: &[u8], cipher: &XChaCha20Poly1305) -> Option<Disk> {
    let (&nonce, sealed) = part.split_first_chunk::<NONCE_BYTES>()?;
    let plain = cipher.decrypt(&nonce.into(), sealed).ok()?;
    let mut rows = postcard::Deserializer::from_bytes(&plain);
    (0..usize::deserialize(&mut rows).ok()?).map(|_| <(&[u8], &[u8])>::deserialize(&mut rows).ok()).collect()
}

fn split_heading<'a>(file: &'a [u8], heading: &str) -> Option<(u32, &'a [u8])> {
    let mut parts = file.strip_prefix(heading.as_bytes())?.splitn(2, |&byte| byte == b'\n');
    Some((str::from_utf8(parts.next()?).ok()?.parse().ok()?, parts.next()?))
}

fn cipher<'a>(exchange: &[u8], seeds: impl IntoIterator<Item = &'a Seed>) -> XChaCha20Poly1305 {
    let mut seeds = Vec::from_iter(seeds.into_iter().copied());
    seeds.sort_unstable();
    let material = [exchange, seeds.as_flattened()].concat();
    XChaCha20Poly1305::new(&blake3::derive_key("harrow 2027 backup", &material).into())
}

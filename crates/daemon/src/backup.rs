//! A handset's rows in a sealed file, which opens only in its own exchange.
//!
//! Each member's texts, wallet and shelves, and the steward's keys, are sealed with that member's seed, and the rest with all the seeds together.
//! So one member can keep the file for all and cannot read the others' part of it,
//! and nobody's own part depends on a housemate's words.
//! A checksum ends the file, so that a damaged part is not taken for that of a housemate who is away.

use std::collections::{BTreeMap, BTreeSet};

use chacha20poly1305::aead::AeadInOut;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use harrow_base::disk::fates::Backup;
use harrow_base::disk::{Damaged, Disk, Fate, try_retain};
use harrow_charter::MemberId;
use harrow_node::rows::Sieve;
use serde::Deserialize;

use crate::folder::{Folder, entropy};
use crate::format::{self, FORMAT, FormatError};

/// The rows' format follows it, in decimal, and then a new line.
const HEADING: &str = "harrow backup in parts ";
/// That of an earlier version's backup, which has one part and names no exchange.
const OLD_HEADING: &str = "harrow backup ";
const FIRST_FORMAT_WITH_CHECKSUM: u32 = 15;
const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
const CHUNK_BYTES: usize = 16 << 10;

type Seed = [u8; 32];
/// Every seed that each member may have had when a backup was made.
pub type Seeds = BTreeMap<MemberId, Vec<Seed>>;
type Makers = BTreeMap<MemberId, Seed>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("that file is not a Harrow backup: pick one that “Save a backup” or `harrow backup` made")]
    NotABackup,
    #[error(
        "that backup is another household's, or damaged: pick another, or go on without one. If it is yours, it needs the words of everyone who shared the handset then, or today's charter. If you have moved to a new key since, enter your words again first"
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

/// What follows the heading, as `postcard` would lay it out.
struct Parts<'a> {
    exchange: [u8; 16],
    members: Vec<&'a mut [u8]>,
    rest: &'a mut [u8],
    has_more: bool,
}

impl<'a> Parts<'a> {
    fn parse(body: &'a mut [u8]) -> Option<Self> {
        let (&mut exchange, mut body) = body.split_first_chunk_mut()?;
        let count = take_count(&mut body)?;
        let mut take_part = || take_count(&mut body).and_then(|length| body.split_off_mut(..length));
        Some(Self {
            exchange,
            members: (0..count).map(|_| take_part()).collect::<Option<_>>()?,
            rest: take_part()?,
            has_more: !body.is_empty(),
        })
    }
}

fn take_count(bytes: &mut &mut [u8]) -> Option<usize> {
    let (count, rest) = postcard::take_from_bytes(bytes).ok()?;
    bytes.split_off_mut(..bytes.len() - rest.len()).map(|_| count)
}

fn count_bytes(count: usize) -> Vec<u8> {
    postcard::to_allocvec(&count).expect("a count is plain data")
}

#[derive(Debug, PartialEq, Eq)]
pub struct Opened {
    pub rows: Disk,
    /// Those whose seeds opened it. Any one of them could have made up the rows of a member who is not among them.
    pub makers: BTreeSet<MemberId>,
    /// If not, a housemate's seed was missing, and these are only the parts of those whose seeds were given. Up to
    /// format 15, those have no wallet.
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
        if !is_picked && Fate::of_row(key).backup != Backup::Never {
            self.rest.add(key, value);
        }
        Ok(())
    }

    pub fn finish(self, exchange: [u8; 16]) -> Vec<u8> {
        let heading = format!("{HEADING}{FORMAT}\n").into_bytes();
        let mut file = [heading, exchange.into(), count_bytes(self.members.len())].concat();
        let rest = (self.rest, cipher(&exchange, self.members.iter().map(|(seed, ..)| seed)));
        let members = self.members.into_iter().map(|(seed, _, part)| (part, cipher(&exchange, [&seed])));
        let parts = Vec::from_iter(members.chain([rest]));
        let lengths = parts.iter().map(|(part, _)| part.sealed_length());
        file.reserve_exact(
            lengths.map(|length| count_bytes(length).len() + length).sum::<usize>() + blake3::OUT_LEN,
        );
        parts.into_iter().for_each(|(part, cipher)| part.seal(&cipher, &mut file));
        file.extend(*blake3::hash(&file).as_bytes());
        file
    }
}

pub fn seal(disk: &Disk, exchange: [u8; 16], seeds: &BTreeMap<MemberId, Seed>) -> Result<Vec<u8>, Damaged> {
    let mut sealer = Sealer::new(seeds);
    disk.iter().try_for_each(|(key, value)| sealer.add(key, value))?;
    Ok(sealer.finish(exchange))
}

/// Rows as `postcard` lays out a [`Disk`], but for their count, which goes in front.
#[derive(Default)]
struct Part {
    count: usize,
    /// Small ones fit into memory that the process has used before.
    chunks: Vec<Vec<u8>>,
}

impl Part {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let row = postcard::to_allocvec(&(key, value)).expect("a row is plain data");
        let last = self.chunks.pop_if(|last| last.len() + row.len() <= CHUNK_BYTES);
        let mut chunk = last.unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES));
        chunk.extend(row);
        self.chunks.push(chunk);
        self.count += 1;
    }

    fn sealed_length(&self) -> usize {
        NONCE_BYTES
            + count_bytes(self.count).len()
            + self.chunks.iter().map(Vec::len).sum::<usize>()
            + TAG_BYTES
    }

    fn seal(self, cipher: &XChaCha20Poly1305, file: &mut Vec<u8>) {
        let nonce = *entropy().first_chunk::<NONCE_BYTES>().expect("there are 32 bytes");
        file.extend(count_bytes(self.sealed_length()));
        file.extend(nonce);
        let start = file.len();
        file.extend(count_bytes(self.count));
        self.chunks.into_iter().for_each(|chunk| file.extend(chunk));
        let tag = cipher.encrypt_inout_detached(&nonce.into(), &[], (&mut file[start..]).into());
        file.extend(tag.expect("a disk is below 256 GiB"));
    }
}

/// Whether the keys in this folder open all of the file, as they do the handset's own backups.
pub fn is_own(file: &[u8], folder: &Folder) -> bool {
    let (Ok(charter), Ok(keys)) = (folder.charter(), folder.keys()) else { return false };
    let seeds = keys.by_member(&charter).into_iter().map(|(member, seed)| (member, vec![seed]));
    open(file.into(), charter.id, &seeds.collect()).is_ok_and(|opened| opened.is_whole)
}

/// The file is decrypted where it lies.
pub fn open(mut file: Vec<u8>, exchange: [u8; 16], seeds: &Seeds) -> Result<Opened, BackupError> {
    let heading = read_heading(&file, HEADING);
    let (found, length) = heading.or(read_heading(&file, OLD_HEADING)).ok_or(BackupError::NotABackup)?;
    let has_checksum =
        file.split_last_chunk().is_some_and(|(all, &sum)| blake3::hash(all) == blake3::Hash::from(sum));
    let body = &mut file[length..];
    if found > FORMAT {
        return Err(BackupError::Format(FormatError::Newer(found)));
    } else if heading.is_some() {
        return open_parts(body, found, has_checksum, exchange, seeds);
    }
    let open = |makers: Makers| Some((open_part(body, &cipher(&[], makers.values()))?, makers));
    let (rows, makers) = households(seeds).into_iter().find_map(open).ok_or(BackupError::NotOurs)?;
    let (rows, makers) = (upgrade(rows, found)?, makers.into_keys().collect());
    Ok(Opened { rows, makers, is_whole: true, names_exchange: false })
}

fn open_parts(
    body: &mut [u8],
    format: u32,
    has_checksum: bool,
    exchange: [u8; 16],
    seeds: &Seeds,
) -> Result<Opened, BackupError> {
    let mut parts = Parts::parse(body).ok_or(BackupError::NotOurs)?;
    if !has_checksum && (parts.has_more || format >= FIRST_FORMAT_WITH_CHECKSUM) {
        return Err(BackupError::NotOurs);
    } else if parts.exchange != exchange {
        return Err(BackupError::Foreign);
    }
    let open = |part: &mut &mut [u8]| {
        let mut each = seeds.iter().flat_map(|(&member, own)| own.iter().map(move |&seed| (member, seed)));
        each.find_map(|(member, seed)| Some((member, seed, open_part(part, &cipher(&exchange, [&seed]))?)))
    };
    let (mut makers, mut rows, mut common) = (Makers::new(), Disk::new(), Disk::new());
    for (member, seed, part) in parts.members.iter_mut().filter_map(open) {
        makers.insert(member, seed);
        common.extend(part.iter().filter(|(key, _)| Fate::of_row(key).backup == Backup::Everyone));
        // The member can rewrite their part alone, and leave the others as they were.
        let (mut part, mut sieve) = (upgrade(part, format)?, Sieve::new(member));
        try_retain(&mut part, |key, value| sieve.picks(key, value)).map_err(|_| BackupError::NotOurs)?;
        rows.extend(part);
    }
    let is_whole = makers.len() == parts.members.len();
    // If the rest opens, every maker's seed is here, and a part that did not open is damaged.
    let opens_rest = |all: &Makers| open_part(parts.rest, &cipher(&exchange, all.values())).is_some();
    let could_be_all = |all: &&Makers| all.len() == parts.members.len();
    if makers.is_empty() || !is_whole && households(seeds).iter().filter(could_be_all).any(opens_rest) {
        return Err(BackupError::NotOurs);
    } else if is_whole {
        let mut rest =
            open_part(parts.rest, &cipher(&exchange, makers.values())).ok_or(BackupError::NotOurs)?;
        // A migration reads the amendments beside the rest, and may move some of them there.
        rest.fill_from(common);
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

/// The wrong key leaves the part as it is, since the tag is checked first.
fn open_part(part: &mut [u8], cipher: &XChaCha20Poly1305) -> Option<Disk> {
    let (&mut nonce, sealed) = part.split_first_chunk_mut::<NONCE_BYTES>()?;
    let (text, &mut tag) = sealed.split_last_chunk_mut::<TAG_BYTES>()?;
    cipher.decrypt_inout_detached(&nonce.into(), &[], (&mut *text).into(), &tag.into()).ok()?;
    let mut rows = postcard::Deserializer::from_bytes(text);
    (0..usize::deserialize(&mut rows).ok()?).map(|_| <(&[u8], &[u8])>::deserialize(&mut rows).ok()).collect()
}

/// The format, and the heading's length.
fn read_heading(file: &[u8], heading: &str) -> Option<(u32, usize)> {
    let rest = file.strip_prefix(heading.as_bytes())?;
    let digits = rest.iter().position(|&byte| byte == b'\n')?;
    Some((str::from_utf8(&rest[..digits]).ok()?.parse().ok()?, heading.len() + digits + 1))
}

fn cipher<'a>(exchange: &[u8], seeds: impl IntoIterator<Item = &'a Seed>) -> XChaCha20Poly1305 {
    let mut seeds = Vec::from_iter(seeds.into_iter().copied());
    seeds.sort_unstable();
    let material = [exchange, seeds.as_flattened()].concat();
    XChaCha20Poly1305::new(&blake3::derive_key("harrow 2027 backup", &material).into())
}

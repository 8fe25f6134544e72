//! Reads a database file that redb will not open, by the layout in redb's `docs/design.md` (file format 3).
//!
//! The file is a Merkle tree: each link to a page holds that page's checksum. So a row that is found by following
//! links is exactly as it was written, and each page that fails leaves a gap between two known keys.

use std::collections::BTreeSet;

use harrow_base::disk::Disk;
use twox_hash::XxHash3_128;

/// The byte of the header that names the primary slot, which is the one with the latest commit.
const FLAGS: usize = 9;
const TWO_PHASE_FLAG: u8 = 4;
const SLOTS: [usize; 2] = [64, 192];
const SLOT_BYTES: usize = 128;
pub const PAGE_BYTES: usize = 4096;
const LEAF: u8 = 1;
/// The feed's keys are numbers of this length. Those of the other trees are of any length.
const NOTICE_KEY_BYTES: usize = 8;
/// Finding a flipped bit takes a checksum for every bit, so no more than this much of a file is searched.
const MENDED_BYTES_MAX: usize = 16 * PAGE_BYTES;
/// Each level of a tree at least doubles it.
const DEPTH_MAX: usize = 32;
/// A count of commits, and an optional time of birth.
const ANCHOR_BYTES: usize = 8 + 17;

/// What is left of a database.
#[derive(Default)]
pub struct Remains {
    pub rows: Disk,
    /// The first bytes of the keys that may be missing.
    pub broken: BTreeSet<u8>,
    /// The notices of the feed, each with its number.
    pub feed: Vec<(u64, Vec<u8>)>,
    /// The rows are those of the latest commit, and not of the one before.
    pub is_latest: bool,
    /// Nothing of the latest commit is missing.
    pub is_whole: bool,
    /// `None` only if nothing is left.
    pub format: Option<u32>,
    pub exchange: Option<[u8; 16]>,
    /// The anchor's count.
    commits: Option<u128>,
}

impl Remains {
    /// Of the latest commit or, if none of its rows can be reached, of the one before. Failing that too, of the best
    /// commit that a search of the file finds.
    pub fn of(file: &[u8]) -> Self {
        let (mut reader, primary) =
            (Reader { file, mendable: MENDED_BYTES_MAX, readable: 0, depth: 0 }, primary(file));
        let mut read = |slot: usize| reader.slot(SLOTS[slot]).filter(|it| it.is_whole || !it.rows.is_empty());
        // A commit in one phase may have been cut short, and then the one before has more.
        let may_be_cut = file.get(FLAGS).is_some_and(|flags| flags & TWO_PHASE_FLAG == 0);
        let count = |it: &Self| it.rows.iter().count();
        let earlier = match (read(primary), read(1 - primary)) {
            (Some(latest), Some(earlier))
                if may_be_cut && !latest.is_whole && count(&earlier) > count(&latest) =>
            {
                earlier
            }
            (Some(latest), _) => return latest,
            (None, earlier) => earlier.or_else(|| reader.search()).unwrap_or_default(),
        };
        Self { is_latest: false, is_whole: false, ..earlier }
    }
}

/// No checksum covers the bit that names the primary slot, and after a two-phase commit redb trusts that bit.
/// If the other slot is later, this has redb take it instead, provided that all its pages are sound.
/// If not, redb may not fall back on it. It would do so unnoticed where the earliest formats committed in one phase.
pub fn prefer_the_later_commit(header: &mut [u8]) {
    let commit = |slot: usize| number::<8>(header.get(SLOTS[slot]..).filter(|it| is_sound_slot(it))?, 104);
    let is_behind = matches!((commit(primary(header)), commit(1 - primary(header))), (Some(one), Some(other)) if one < other);
    if is_behind {
        header[FLAGS] &= !TWO_PHASE_FLAG;
    } else if let Some(flags) = header.get_mut(FLAGS) {
        *flags |= TWO_PHASE_FLAG;
    }
}

fn primary(file: &[u8]) -> usize {
    file.get(FLAGS).map_or(0, |flags| usize::from(flags & 1))
}

fn is_sound_slot(slot: &[u8]) -> bool {
    number::<16>(slot, SLOT_BYTES - 16)
        .is_some_and(|sum| sum == XxHash3_128::oneshot(&slot[..SLOT_BYTES - 16]))
}

/// A page's number and its checksum.
#[derive(Clone, Copy)]
struct Link(u128, u128);

impl Link {
    fn at(bytes: &[u8], offset: usize) -> Option<Self> {
        Some(Self(number::<8>(bytes, offset)?, number::<16>(bytes, offset + 8)?))
    }
}

/// A key and its value, or `None` for a gap.
type Entry = Option<(Vec<u8>, Vec<u8>)>;

struct Reader<'a> {
    file: &'a [u8],
    mendable: usize,
    /// A commit has each page once, so more than the file's length can be reached only by forged links.
    readable: usize,
    depth: usize,
}

impl Reader<'_> {
    fn slot(&mut self, offset: usize) -> Option<Remains> {
        self.readable = SLOT_BYTES;
        let slot = self.mend(offset, SLOT_BYTES, is_sound_slot)?;
        self.commit(Link::at(&slot, 8)?)
    }

    /// Each commit writes a leaf of table definitions, which stays until its page is used again. Its checksum was in the
    /// slot, but its links vouch for all below it. The latest commit that lacks nothing is the best.
    fn search(&mut self) -> Option<Remains> {
        let pages = (0..).zip(self.file.chunks_exact(PAGE_BYTES).skip(1)).filter(|(_, page)| page[0] == LEAF);
        let commits = pages.filter_map(|(number, page)| {
            self.commit(Link(number, XxHash3_128::oneshot(page.get(..used_bytes(page, None)?)?)))
        });
        commits.filter(|it| !it.rows.is_empty()).max_by_key(|it| {
            (it.is_whole, it.commits, it.feed.last().map(|(number, _)| *number), it.rows.iter().count())
        })
    }

    fn commit(&mut self, definitions: Link) -> Option<Remains> {
        self.readable = self.file.len();
        let tables: Disk = self.entries(definitions, None).into_iter().flatten().collect();
        // A table's definition says at byte 9 whether it has a root, and the link follows.
        let root = |name: &str| tables.get(name.as_bytes()).map(|it| Link::at(it, 10).filter(|_| it[9] != 0));
        let entries = root("rows")?.map_or(Vec::new(), |link| self.entries(link, None));
        // The first format has no such table.
        let format = root("format").map_or(Some(1), |link| format_at(link?))?;
        let anchor = root("anchor").flatten().and_then(|link| self.sole_value::<ANCHOR_BYTES>(link));
        let exchange = root("exchange").flatten().and_then(|link| self.sole_value(link));
        let feed =
            root("feed").flatten().map_or(Vec::new(), |link| self.entries(link, Some(NOTICE_KEY_BYTES)));
        let numbered = |(key, notice): (Vec<u8>, _)| Some((u64::from_le_bytes(key.try_into().ok()?), notice));

        let (mut broken, mut last, mut is_after_gap) = (BTreeSet::new(), 0, false);
        for entry in entries.iter().chain([&Some((vec![u8::MAX], Vec::new()))]) {
            let table = entry.as_ref().and_then(|(key, _)| key.first().copied());
            if let (Some(table), true) = (table, is_after_gap) {
                broken.extend(last..=table);
            }
            (last, is_after_gap) = (table.unwrap_or(last), table.is_none());
        }
        Some(Remains {
            rows: entries.into_iter().flatten().collect(),
            is_latest: true,
            is_whole: broken.is_empty() && feed.iter().all(Option::is_some),
            broken,
            feed: feed.into_iter().flatten().filter_map(numbered).collect(),
            format: Some(format),
            exchange,
            commits: anchor.and_then(|it| number::<8>(&it, 0)),
        })
    }

    /// In the order of their keys, from a tree whose values are of any length, as are its keys unless they have a `width`.
    fn entries(&mut self, link: Link, width: Option<usize>) -> Vec<Entry> {
        let page = self.page(link, |page| used_bytes(page, width)).filter(|_| self.depth < DEPTH_MAX);
        let Some((count, page)) = page.and_then(|page| Some((count(&page)?, page))) else {
            return vec![None];
        };
        if page[0] == LEAF {
            // The ends of the keys come first, unless they have a width. Then come those of the values, the keys and the values.
            let implied = if width.is_some() { count } else { 0 };
            let first = 4 + 4 * (2 * count - implied);
            let end = |place: usize| match place.checked_sub(implied) {
                Some(listed) => number::<4>(&page, 4 + 4 * listed).map(|end| end as usize),
                None => Some(first + width? * (place + 1)),
            };
            // Parts that overlap could add up to far more than the page.
            if !(0..2 * count).map(end).is_sorted_by(|one, next| one.is_some() && one <= next) {
                return vec![None];
            }
            let part = |place: usize| {
                let start = place.checked_sub(1).map_or(Some(first), end)?;
                Some(page.get(start..end(place)?)?.to_vec())
            };
            return (0..count).map(|place| part(place).zip(part(count + place))).collect();
        }
        // A branch has a checksum for each child, and then a number for each.
        let child = |place: usize| {
            Some(Link(
                number::<8>(&page, 8 + 16 * (count + 1) + 8 * place)?,
                number::<16>(&page, 8 + 16 * place)?,
            ))
        };
        self.depth += 1;
        let below = |place| child(place).map_or(vec![None], |link| self.entries(link, width));
        let entries = (0..=count).flat_map(below).collect();
        self.depth -= 1;
        entries
    }

    /// From a table with no key, and a value of fixed length.
    fn sole_value<const N: usize>(&mut self, link: Link) -> Option<[u8; N]> {
        self.page(link, |_| Some(4 + N))?[4..].first_chunk().copied()
    }

    /// A database that is over 4 GiB has pages in further regions. They fail their checksums here.
    fn page(&mut self, Link(page, sum): Link, used: impl Fn(&[u8]) -> Option<usize>) -> Option<Vec<u8>> {
        let order = (page >> 59) as usize;
        let (length, index) = (PAGE_BYTES.checked_mul(1 << order)?, page as usize & (0xf_ffff >> order));
        let is_sound =
            |page: &[u8]| used(page).and_then(|end| page.get(..end)).map(XxHash3_128::oneshot) == Some(sum);
        self.mend((index * length).checked_add(PAGE_BYTES)?, length, is_sound)
    }

    /// These bytes of the file if they are sound, or can be made so by flipping one bit.
    fn mend(&mut self, offset: usize, length: usize, is_sound: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        let bytes = self.file.get(offset..)?.get(..length)?;
        self.readable = self.readable.checked_sub(length)?;
        let mut bytes = bytes.to_vec();
        if is_sound(&bytes) {
            return Some(bytes);
        }
        self.mendable = self.mendable.checked_sub(length)?;
        for (place, bit) in (0..length).flat_map(|place| (0..8).map(move |bit| (place, 1 << bit))) {
            bytes[place] ^= bit;
            if is_sound(&bytes) {
                return Some(bytes);
            }
            bytes[place] ^= bit;
        }
        None
    }
}

/// The format's page holds one small number and nothing else, so the link's checksum tells it though the page be ruined.
fn format_at(Link(_, sum): Link) -> Option<u32> {
    // The second byte is padding, and may be anything.
    let fits = |format: u8, padding: u8| XxHash3_128::oneshot(&[LEAF, padding, 1, 0, format, 0, 0, 0]) == sum;
    (0..=u8::MAX).find(|&format| (0..=u8::MAX).any(|padding| fits(format, padding))).map(u32::from)
}

/// How many keys a page has.
fn count(page: &[u8]) -> Option<usize> {
    number::<2>(page, 2).map(|count| count as usize)
}

/// A checksum covers a page as far as the end of its last value or, in a branch, its last key.
fn used_bytes(page: &[u8], width: Option<usize>) -> Option<usize> {
    let count = count(page)?;
    let links_end = 8 + 24 * (count + 1);
    let last_end = match (page[0], width) {
        (LEAF, None) => 8 * count,
        (LEAF, Some(_)) => 4 * count,
        (_, None) => links_end + 4 * count - 4,
        (_, Some(width)) => return Some(links_end + width * count),
    };
    number::<4>(page, last_end).map(|end| end as usize)
}

fn number<const N: usize>(bytes: &[u8], offset: usize) -> Option<u128> {
    let little_endian = bytes.get(offset..)?.first_chunk::<N>()?;
    Some(little_endian.iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte)))
}

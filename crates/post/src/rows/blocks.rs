//! Adding a backup's texts to a disk. The two histories are not interleaved: the backup's texts become one [`Block`],
//! which is listed before the disk's own. A text that both have is kept once, in the earlier place.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::{MemberId, Tenure};

use super::{arrived, owners, sent};
use crate::lineage::Origin;
use crate::store::{ARRIVED, Block, INBOX, IdempotencyKey, KEYS_STORED, Pair, REACHED, Stored, UNORDERED};

/// A page could not hold the numbers that would follow a greater count. Any housemate can make one up.
const COUNT_MAX: u64 = 1 << 52;

/// Where a member's part of a backup stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Place {
    /// It is known to be of this exchange, so its waiting texts are sent. Otherwise they are given up.
    pub may_send: bool,
    /// These two are the backup's, and order it among other backups.
    pub tenure: Tenure,
    pub next_seq: u32,
}

/// Where a text stands among its member's. The fields are in the order of their weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    is_live: bool,
    block: Option<Block>,
    /// Its number in the backup. One that only the disk has stays behind the last that both have.
    in_backup: u64,
    is_from_backup: bool,
    on_disk: u64,
}

impl Rank {
    pub(super) fn of_backup(block: Option<Block>, number: u64) -> Self {
        Self { is_live: false, block, in_backup: number, is_from_backup: true, on_disk: 0 }
    }
}

/// One member's received texts, once the backup's have joined them.
#[derive(Default)]
pub(super) struct Numbers {
    /// By their new numbers, which ascend with their ranks.
    listed: Vec<(Rank, u64)>,
    /// For the old number of each text that both had: the greatest number in the backup so far, plus one.
    shared: BTreeMap<u64, u64>,
    /// Above them all.
    end: u64,
    pub(super) have_changed: bool,
}

impl Numbers {
    pub(super) fn rank_on_disk(&self, block: Option<Block>, number: u64) -> Rank {
        let in_backup = self.shared.range(..number).next_back().map_or(0, |(_, &it)| it);
        Rank { is_live: block.is_none(), block, in_backup, is_from_backup: false, on_disk: number }
    }

    /// The new number of the first text that is not before `rank`.
    pub(super) fn at(&self, rank: Rank) -> u64 {
        self.listed.get(self.listed.partition_point(|(it, _)| *it < rank)).map_or(self.end, |&(_, it)| it)
    }
}

/// Adds the texts of a backup, those that have since been deleted too, and loses none of the disk's.
pub fn add_backup(disk: &mut Disk, backup: &Disk, place: impl Fn(MemberId) -> Place) -> Result<(), Damaged> {
    for row in KEYS_STORED.rows(backup) {
        row.map(|(text, key)| KEYS_STORED.insert(disk, &text, &key))?;
    }
    for row in UNORDERED.rows(backup) {
        row.map(|(text, ())| UNORDERED.insert(disk, &text, &()))?;
    }
    let count = Some(arrived(backup)?).filter(|&count| count <= COUNT_MAX);
    // A number that a client holds, from either disk, must name no other text.
    let keeps_numbers = arrived(disk)? == 0 && count.is_some();
    let mut next = arrived(disk)?.max(count.unwrap_or(0));
    let mut ends_in_backup = BTreeSet::new();
    for member in owners(backup)? {
        let Place { may_send, tenure, next_seq } = place(member);
        let block = Block { tenure, next_seq, arrived: count.unwrap_or(0) };
        let (mut texts, mut numbers) = rank_inboxes(disk, backup, member, block)?;
        let last_texts = BTreeMap::from_iter(texts.iter().map(|it| (it.stored.pair, it.on_disk.is_none())));
        ends_in_backup.extend(last_texts.into_iter().filter_map(|(pair, is_new)| is_new.then_some(pair)));
        numbers.have_changed =
            texts.iter().any(|it| it.on_disk.is_none()) || !texts.is_sorted_by_key(|it| it.on_disk);
        let mut removals = Writes::default();
        texts.iter().filter_map(|it| it.on_disk).for_each(|number| INBOX.remove(&mut removals, &number));
        removals.apply_to(disk);
        for Ranked { rank, on_disk, stored } in texts.drain(..) {
            let number = match on_disk {
                Some(number) if !numbers.have_changed => number,
                _ if keeps_numbers => rank.in_backup,
                _ => next,
            };
            next = next.max(number + 1);
            INBOX.insert(disk, &number, &stored);
            numbers.listed.push((rank, number));
        }
        numbers.end = next;
        sent::add(disk, backup, member, block, may_send, &numbers)?;
    }
    if next > 0 {
        ARRIVED.insert(disk, &(), &next);
    }
    add_reached(disk, backup, &ends_in_backup)
}

/// No text that either disk has stored is stored again, and no tenure that either has passed comes back. Texts can be
/// deleted, so the inboxes say which disk stored last only where the records cannot.
fn add_reached(disk: &mut Disk, backup: &Disk, ends_in_backup: &BTreeSet<Pair>) -> Result<(), Damaged> {
    let mut own = REACHED.load::<BTreeMap<_, _>>(disk)?;
    for row in REACHED.rows(backup) {
        let (pair, mut reached) = row?;
        if let Some(mut own) = own.remove(&pair) {
            if reached.is_later_than(&own).unwrap_or(ends_in_backup.contains(&pair)) {
                core::mem::swap(&mut reached, &mut own);
            }
            reached.note_later(&own);
        }
        REACHED.insert(disk, &pair, &reached);
    }
    Ok(())
}

struct Ranked {
    rank: Rank,
    /// Its old number, if the disk had it.
    on_disk: Option<u64>,
    stored: Stored,
}

/// What is the same in two copies of a text, or in two tries of a request.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    Key(IdempotencyKey),
    Origin(Origin),
    /// The first release kept neither.
    Words(Time, String),
}

/// The member's received texts on both disks, each once and in order.
fn rank_inboxes(
    disk: &Disk,
    backup: &Disk,
    member: MemberId,
    block: Block,
) -> Result<(Vec<Ranked>, Numbers), Damaged> {
    let keys = KEYS_STORED.load::<BTreeMap<_, _>>(disk)?;
    let identity = |it: &Stored| {
        let named = it.origin.map(|origin| {
            keys.get(&(it.pair, origin)).map_or(Identity::Origin(origin), |&(key, _)| Identity::Key(key))
        });
        (it.pair, named.unwrap_or_else(|| Identity::Words(it.at, it.body.clone())))
    };
    let inbox = |rows: &Disk| -> Result<Vec<_>, Damaged> {
        INBOX.sorted(rows)?.filter(|row| !row.as_ref().is_ok_and(|(_, it)| it.pair.own != member)).collect()
    };
    let mut own = BTreeMap::from_iter(inbox(disk)?);
    let mut twins = BTreeMap::from_iter(own.iter().map(|(&number, stored)| (identity(stored), number)));
    let (mut texts, mut numbers) = (Vec::new(), Numbers::default());
    for (number, mut stored) in inbox(backup)? {
        let block = block.or_earlier(stored.block);
        stored.block = Some(block);
        let twin = twins.remove(&identity(&stored)).and_then(|it| own.remove_entry(&it));
        if let Some((on_disk, twin)) = &twin {
            stored.folder = twin.folder;
            stored.block = Some(block.or_earlier(twin.block));
            numbers.shared.insert(*on_disk, number.saturating_add(1));
        }
        texts.push(Ranked {
            rank: Rank::of_backup(stored.block, number),
            on_disk: twin.map(|(it, _)| it),
            stored,
        });
    }
    numbers.shared.values_mut().fold(0, |most, it| {
        *it = most.max(*it);
        *it
    });
    for (number, stored) in own {
        texts.push(Ranked {
            rank: numbers.rank_on_disk(stored.block, number),
            on_disk: Some(number),
            stored,
        });
    }
    texts.sort_by_key(|it| it.rank);
    Ok((texts, numbers))
}

#[cfg(test)]
mod tests {
    use alloc::string::ToString;

    use harrow_base::RequestId;

    use super::*;
    use crate::Folder;
    use crate::lineage::Life;
    use crate::rows::{outboxes, trim};
    use crate::store::{OUTBOX, Written};

    /// So many that work in their square would take minutes.
    const TEXTS: u64 = 120_000;

    /// One conversation, in which each text's body is its position.
    fn disk_with(written: u64, stored: impl Iterator<Item = u64>) -> Disk {
        let (mut disk, mut writes) = (Disk::new(), Writes::default());
        let pair = Pair { own: MemberId(0), peer: MemberId(1) };
        let (life, at, folder) = (Life::FOUNDING, Time::ZERO, Folder::Current);
        for position in 0..written {
            let (request, body) = (RequestId(position), position.to_string());
            let text = Written {
                request,
                life,
                at,
                folder,
                body,
                is_overtaken: false,
                tenure: None,
                date: None,
                block: None,
            };
            OUTBOX.put(&mut writes, &(pair, position), &text);
        }
        for position in stored {
            let (origin, body) = (Some(Origin { author: life, position }), position.to_string());
            INBOX.put(
                &mut writes,
                &position,
                &Stored {
                    pair,
                    at,
                    folder,
                    body,
                    origin,
                    tenure: Tenure::default(),
                    late_by: None,
                    block: None,
                },
            );
        }
        writes.apply_to(&mut disk);
        trim(&mut disk).unwrap();
        disk
    }

    #[test]
    fn a_long_conversation_comes_back_whole_and_in_order() {
        let backup = disk_with(TEXTS, 0..TEXTS * 3 / 4);
        for (mut disk, end) in [(Disk::new(), TEXTS * 3 / 4), (disk_with(TEXTS / 2, TEXTS / 2..TEXTS), TEXTS)]
        {
            add_backup(&mut disk, &backup, |_| Place { may_send: true, ..Place::default() }).unwrap();
            let aside = crate::store::SET_ASIDE.rows(&disk).count();
            assert_eq!((outboxes(&disk).unwrap().values().flatten().count() + aside) as u64, TEXTS);
            let bodies = INBOX.sorted(&disk).unwrap().map(|row| row.unwrap().1.body);
            assert!(bodies.eq((0..end).map(|it| it.to_string())));
        }
    }
}

//! Other disks that a handset keeps, to be read and never run.
//!
//! A *shelf* is one member's rows of one such disk. They lie among the live rows, each behind the shelf's name, so a backup
//! carries them and no live table sees them. They are always in the live rows' format.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use super::{Damaged, Disk, Table, Writes};

/// Each shelf's [`Rank`], by its owner and id.
const RANKS: Table<(u32, u64), Rank> = Table::new(0x6b);
/// A shelved row's own key follows these two in its key.
const ROWS: Table<(u32, u64), ()> = Table::new(0x6c);

/// Orders a member's disks, oldest first. Earlier numbers weigh more.
pub type Rank = [u64; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf {
    pub rank: Rank,
    /// The member's number.
    pub owner: u32,
    pub id: u64,
}

impl Shelf {
    pub const TABLES: [u8; 2] = [RANKS.prefix, ROWS.prefix];
    /// The error for a shelved row that cannot be read. That of its own table would blame the live one.
    pub const DAMAGED: Damaged = ROWS.damaged();

    /// Oldest first.
    pub fn all(disk: &Disk) -> Result<Vec<Self>, Damaged> {
        let shelves = RANKS.rows(disk).map(|row| row.map(|((owner, id), rank)| Self { rank, owner, id }));
        let mut shelves = shelves.collect::<Result<Vec<_>, _>>()?;
        shelves.sort_unstable();
        Ok(shelves)
    }

    /// The owner of a live disk's row, if that is part of a shelf.
    pub fn owner_of(key: &[u8]) -> Option<u32> {
        let (table, name) = key.split_first()?;
        postcard::from_bytes(name).ok().filter(|_| Self::TABLES.contains(table))
    }

    /// What the key of each of its rows begins with on the live disk.
    pub fn prefix(&self) -> Vec<u8> {
        ROWS.key(&(self.owner, self.id))
    }

    /// Those of these tables, under their own keys.
    pub fn rows(&self, disk: &Disk, tables: RangeInclusive<u8>) -> Disk {
        let prefix = self.prefix();
        let first = [&prefix[..], &[*tables.start()]].concat();
        let rows =
            disk.iter_from(&first).map_while(|(key, value)| Some((key.strip_prefix(&prefix[..])?, value)));
        rows.take_while(|(key, _)| key.first().is_some_and(|table| tables.contains(table))).collect()
    }

    /// Puts it on a disk, with these rows in place of any that it had there.
    pub fn put(&self, disk: &mut Disk, rows: &Disk) {
        let prefix = self.prefix();
        disk.retain(|key, _| !key.starts_with(&prefix));
        RANKS.insert(disk, &(self.owner, self.id), &self.rank);
        rows.iter().for_each(|(key, value)| disk.insert([&prefix, key].concat(), value));
    }

    /// Turns changes to its rows into changes to the live disk. Only what its owner deletes may change.
    pub fn write(&self, own: Writes, live: &mut Writes) {
        let prefix = self.prefix();
        live.0.extend(own.0.into_iter().map(|(key, value)| ([&prefix[..], &key].concat(), value)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shelves_keep_their_own_rows_and_come_oldest_first() {
        let rows =
            |value: u8| Disk::from_iter([([0x20, 1], [value]), ([0x30, 1], [value]), ([0x40, 1], [value])]);
        let (older, newer) =
            (Shelf { rank: [0; 4], owner: 300, id: 9 }, Shelf { rank: [1; 4], owner: 300, id: 2 });
        let mut disk = rows(0);
        newer.put(&mut disk, &rows(2));
        older.put(&mut disk, &rows(1));
        assert_eq!(Shelf::all(&disk), Ok([older, newer].into()));
        assert_eq!([older, newer].map(|it| it.rows(&disk, 0..=u8::MAX)), [rows(1), rows(2)]);
        assert_eq!(older.rows(&disk, 0x30..=0x3f), Disk::from_iter([([0x30, 1], [1])]));
        assert_eq!(disk.keys().filter_map(Shelf::owner_of).collect::<Vec<_>>(), [300; 8]);
    }
}

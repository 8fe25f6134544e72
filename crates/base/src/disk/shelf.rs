//! Other disks that a handset keeps, to be read and never run.
//!
//! A *shelf* is one member's wallet and till, as one such disk had them. Its rows lie among the live rows, each behind the shelf's name, so a backup
//! carries them and no live table sees them. They are always in the live rows' format.

use alloc::vec::Vec;

use super::{Damaged, Disk, Table};

/// Each shelf's rank, by its owner and id.
const RANKS: Table<(u32, u64), u32> = Table::new(0x6b);
/// A shelved row's own key follows these two in its key.
const ROWS: Table<(u32, u64), ()> = Table::new(0x6c);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf {
    /// A later disk of the same member has no lower one.
    pub rank: u32,
    /// The member's number.
    pub owner: u32,
    pub id: u64,
}

impl Shelf {
    /// The first alone is enough for [`Self::all`].
    pub const TABLES: [u8; 2] = [RANKS.prefix, ROWS.prefix];

    /// Oldest first.
    pub fn all(disk: &Disk) -> Result<Vec<Self>, Damaged> {
        let shelves = RANKS.rows(disk).map(|row| row.map(|((owner, id), rank)| Self { rank, owner, id }));
        let mut shelves = shelves.collect::<Result<Vec<_>, _>>()?;
        shelves.sort_unstable();
        Ok(shelves)
    }

    /// What the key of each of its rows begins with on the live disk.
    pub fn prefix(&self) -> Vec<u8> {
        ROWS.key(&(self.owner, self.id))
    }

    /// Under their own keys.
    pub fn rows(&self, disk: &Disk) -> Disk {
        let prefix = self.prefix();
        disk.iter_from(&prefix)
            .map_while(|(key, value)| Some((key.strip_prefix(&prefix[..])?, value)))
            .collect()
    }

    /// Puts it on a disk, with these rows in place of any that it had there.
    pub fn put(&self, disk: &mut Disk, rows: &Disk) {
        let prefix = self.prefix();
        disk.retain(|key, _| !key.starts_with(&prefix));
        RANKS.insert(disk, &(self.owner, self.id), &self.rank);
        rows.iter().for_each(|(key, value)| disk.insert([&prefix, key].concat(), value));
    }
}

#[test]
fn shelves_keep_their_own_rows_and_come_oldest_first() {
    let rows = |value: u8| Disk::from_iter([([0x20, 1], [value]), ([0x40, 1], [value])]);
    let (older, newer) = (Shelf { rank: 0, owner: 300, id: 9 }, Shelf { rank: 1, owner: 300, id: 2 });
    let mut disk = rows(0);
    newer.put(&mut disk, &rows(2));
    older.put(&mut disk, &rows(1));
    assert_eq!(Shelf::all(&disk), Ok([older, newer].into()));
    assert_eq!([older, newer].map(|it| it.rows(&disk)), [rows(1), rows(2)]);
}

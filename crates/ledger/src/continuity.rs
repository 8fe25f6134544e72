//! State continuity: proof that a disk is as its node last left it.
//!
//! No rule on the disk alone can tell the latest state from an old image. So each commit draws a random **mark**, which is
//! saved with it, and is then written to a few bytes of memory outside the disk, before anything is shown or sent. A disk
//! that holds the mark in that memory has all that the node ever let out. A count would not do, since two histories can
//! reach the same one.
//!
//! Such a start is a [`Start::Resume`], and may believe the rows of the [`RunTable`]s, which hold what a run otherwise keeps
//! in memory. Any other start removes them in its first commit, so an old image cannot pass by being restarted twice.
//! `tests/model/continuity.rs` cuts the power between every two writes.

use alloc::collections::BTreeMap;
use core::ops::RangeInclusive;

use harrow_base::Start;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The marks, and then the [`RunTable`]s. No backup has a use for them.
pub const TABLES: RangeInclusive<u8> = 0x51..=0x58;

/// The mark of the last commit, and the one that was in the memory as that was made: the power may fail between the two writes.
const MARKS: Table<(), (DiskMark, Option<DiskMark>)> = Table::new(*TABLES.start());

/// Each table that only a resumed run may believe.
#[derive(Clone, Copy)]
pub enum RunTable {
    Airtime = 0x52,
    AwakeSeats,
    HeldEpochs,
    HeldLeases,
    WholeAccounts,
    UnusedKeys,
    TakeoverNotices,
}

pub const fn run_table<K, V>(table: RunTable) -> Table<K, V>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    assert!(table as u8 <= *TABLES.end(), "a restart would leave its rows");
    Table::new(table as u8)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskMark(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The disk lacks nothing that its node has let out.
    Current,
    /// The node has run on from this state, or from another.
    Old,
    /// The memory is blank, or the disk was last written without one.
    Unknown,
}

impl Verdict {
    pub fn start(self) -> Start {
        if self == Self::Current { Start::Resume } else { Start::Restart }
    }
}

/// `in_memory` is what the memory outside the disk holds, unless it is blank.
pub fn judge(disk: &Disk, in_memory: Option<DiskMark>) -> Verdict {
    let saved: Result<BTreeMap<_, _>, Damaged> = MARKS.load(disk);
    match in_memory.zip(saved.ok().and_then(|mut rows| rows.remove(&()))) {
        Some((mark, (last, before))) if mark == last || Some(mark) == before => Verdict::Current,
        Some(_) => Verdict::Old,
        None => Verdict::Unknown,
    }
}

/// What a run's first commit must hold. It makes [`judge`] say nothing of the disk, unless the driver [stamps](stamp) it.
pub fn begin_run(disk: &Disk, start: Start) -> Writes {
    let first = *TABLES.start();
    let last = if start == Start::Resume { first } else { *TABLES.end() };
    let from = [first];
    let rows = disk.iter_from(&from).take_while(|(key, _)| key[0] <= last);
    Writes(rows.map(|(key, _)| (key.into(), None)).collect())
}

/// Adds a fresh random mark to a commit. The driver then commits, writes `fresh` to the memory, and only then lets anything
/// out. If either write fails, the node stops.
pub fn stamp(writes: &mut Writes, in_memory: Option<DiskMark>, fresh: DiskMark) {
    MARKS.put(writes, &(), &(fresh, in_memory));
}

/// For a change to the node's rows that is not made by the node. No run follows on from the last.
pub fn break_off(writes: &mut Writes) {
    MARKS.remove(writes, &());
}

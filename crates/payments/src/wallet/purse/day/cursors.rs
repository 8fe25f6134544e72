//! Which cursors a till can answer. A cursor is a tick, and its holder has seen the lines before it on the disk that gave it.
//!
//! A disk that has been blank or restored gives only its first tick, and the tick after each line. So any other cursor beyond
//! the earliest of its first ticks is a lost disk's, and nothing tells which lines its holder has seen.

use alloc::collections::BTreeSet;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Tick;
use serde::{Deserialize, Serialize};

use super::lines::rows_of;
use super::{DayBook, FIRST_TICKS};

/// The cursors that may follow no line.
pub const CURSORS: Table<(MemberId, Tick), Cursor> = Table::new(0x69);
/// The cursors that followed lines which were archived together, by the first. They are many, and seldom needed.
pub const OLD_CURSORS: Table<(MemberId, Tick), BTreeSet<Tick>> = Table::new(0x67);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    /// It was the [first tick](DayBook::first_tick) until the disk was restored again.
    First,
    /// It holds, though its line has another tick now.
    Vacated,
    /// It is that of a disk which a backup has replaced.
    Void,
}

pub struct Cursors {
    firsts: BTreeSet<Tick>,
    given: BTreeSet<Tick>,
    void: BTreeSet<Tick>,
}

impl Cursors {
    /// `disk` needs only the rows of [`CURSORS`].
    pub fn load(member: MemberId, book: &DayBook, disk: &Disk) -> Result<Self, Damaged> {
        let mut rows = rows_of(member, &CURSORS, disk)?;
        rows.extend(book.vacated.iter().map(|&tick| (tick, Cursor::Vacated)));
        rows.insert(book.first_tick, Cursor::First);
        let all = |kind| rows.iter().filter(move |(_, it)| **it == kind).map(|(&tick, _)| tick);
        let lines = book.ended.iter().chain([&book.open]).flat_map(|day| &day.lines);
        let given = lines.map(|line| after(line.tick)).chain(all(Cursor::First)).chain(all(Cursor::Vacated));
        Ok(Self {
            firsts: all(Cursor::First).collect(),
            given: given.collect(),
            void: all(Cursor::Void).collect(),
        })
    }

    /// Whether the till cannot tell what is new to its holder.
    pub fn is_foreign(&self, cursor: Tick) -> bool {
        !self.given.contains(&cursor) && (self.void.contains(&cursor) || self.first_before(cursor).is_some())
    }

    /// For a cursor that seems foreign. `disk` needs only the rows of [`OLD_CURSORS`].
    pub fn recall(&mut self, member: MemberId, cursor: Tick, disk: &Disk) -> Result<(), Damaged> {
        let was_given = rows_of(member, &OLD_CURSORS, disk)?.values().any(|it| it.contains(&cursor));
        self.given.extend((was_given && !self.void.contains(&cursor)).then_some(cursor));
        Ok(())
    }

    /// Where the holder of a foreign cursor must begin again, so as to miss nothing.
    pub fn first_before(&self, cursor: Tick) -> Option<Tick> {
        self.firsts.range(..cursor).next_back().copied()
    }

    /// The one that follows every line.
    pub fn latest(&self) -> Tick {
        self.given.last().copied().unwrap_or_default()
    }
}

pub(super) fn after(tick: Tick) -> Tick {
    Tick(tick.0.saturating_add(1))
}

/// For the lines with these ticks, which are being reduced to sums.
pub(super) fn keep_old(member: MemberId, ticks: &[Tick], writes: &mut Writes) {
    let cursors = BTreeSet::from_iter(ticks.iter().copied().filter(|&it| it > Tick::default()).map(after));
    if let Some(&first) = cursors.first() {
        OLD_CURSORS.put(writes, &(member, first), &cursors);
    }
}

/// For a disk that is being restored, and will go on from the tick `next`.
pub(super) fn begin_again(member: MemberId, next: Tick, disk: &Disk, writes: &mut Writes) {
    for (_, first) in FIRST_TICKS.rows(disk).flatten().filter(|(of, _)| *of == member) {
        CURSORS.put(writes, &(member, first), &Cursor::First);
    }
    FIRST_TICKS.put(writes, &member, &next);
}

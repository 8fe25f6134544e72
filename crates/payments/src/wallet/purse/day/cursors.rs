//! Which cursors a till can answer. A cursor is a tick, and its holder has seen the lines before it on the disk that gave it.
//!
//! A disk that has been blank or restored gives only its first tick, and the tick after each line. So any other cursor beyond
//! the earliest of its first ticks is a lost disk's, and nothing tells which lines its holder has seen.

use alloc::collections::{BTreeMap, BTreeSet};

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
    /// It holds, though a merge has given its line an earlier tick.
    Vacated,
    /// A merge has moved a line past it.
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

fn after(tick: Tick) -> Tick {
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
pub(in crate::wallet) fn begin_again(member: MemberId, next: Tick, disk: &Disk, writes: &mut Writes) {
    for (_, first) in FIRST_TICKS.rows(disk).flatten().filter(|(of, _)| *of == member) {
        CURSORS.put(writes, &(member, first), &Cursor::First);
    }
    FIRST_TICKS.put(writes, &member, &next);
}

/// What a merge does to one of a disk's lines.
pub(super) struct Move {
    pub from: Tick,
    /// Where that moment lies among the merged ticks.
    pub place: Tick,
    /// The tick of the line's first record, which may be the other disk's.
    pub to: Tick,
}

/// What becomes of a disk's cursors. `moves` are in the order of its ticks.
fn outcomes(mut rows: BTreeMap<Tick, Cursor>, moves: &[Move]) -> BTreeMap<Tick, Cursor> {
    let mut reach = Tick::default();
    for &Move { from, place, to } in moves {
        reach = reach.max(to);
        if place != from || reach > from {
            rows.insert(after(from), Cursor::Void);
        } else if to != from {
            rows.entry(after(from)).or_insert(Cursor::Vacated);
        }
    }
    let is_void = |cursor: Tick| {
        let last_seen = moves[..moves.partition_point(|it| it.from < cursor)].last();
        last_seen.is_some_and(|it| it.to >= cursor)
    };
    rows.iter_mut().filter(|(tick, _)| is_void(**tick)).for_each(|(_, it)| *it = Cursor::Void);
    rows
}

/// Keeps the cursors of a disk and of the other that is added to it. `next` is the next tick of both.
pub(super) fn merge(
    member: MemberId,
    [(disk, own_moves), (other, other_moves)]: [(&Disk, &[Move]); 2],
    next: Tick,
    writes: &mut Writes,
) {
    // The takings of a damaged disk are worth keeping without its cursors.
    let [own, mut others] = [disk, other].map(|it| rows_of(member, &CURSORS, it).unwrap_or_default());
    let first = FIRST_TICKS.rows(other).flatten().filter(|(of, _)| *of == member);
    others.extend(first.map(|(_, tick)| (tick, Cursor::First)));
    let mut rows = outcomes(others, other_moves);
    // A disk with no rows takes over the other's past. Any other may have given cursors beyond the other's first ticks.
    for kind in rows.values_mut().filter(|it| **it == Cursor::First && !disk.is_empty()) {
        *kind = Cursor::Vacated;
    }
    rows.extend(outcomes(own.clone(), own_moves));
    for (tick, kind) in rows.into_iter().filter(|(it, _)| *it <= next && own.get(it) != Some(&Cursor::First))
    {
        CURSORS.put(writes, &(member, tick), &kind);
    }
}

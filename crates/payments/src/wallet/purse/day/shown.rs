//! How the till has shown each line whose booking can still change. One that changes gets a new tick, so that whoever follows
//! the till by its ticks is told.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Tick;

use super::book::{Booking, DayLine, Entry};
use super::cursors::{CURSORS, Cursor, after};
use super::lines::rows_of;
use crate::turn::Turn;

pub(super) const SHOWN: Table<(MemberId, Entry), (Booking, Tick)> = Table::new(0x65);

pub(super) struct Shown {
    member: MemberId,
    lines: BTreeMap<Entry, (Booking, Tick)>,
    /// Since the start. They may not be on the disk yet.
    vacated: Vec<Tick>,
}

impl Shown {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { member, lines: rows_of(member, &SHOWN, disk)?, vacated: Vec::new() })
    }

    pub fn vacated(&self) -> &[Tick] {
        &self.vacated
    }

    pub fn has(&self, entry: Entry) -> bool {
        self.lines.contains_key(&entry)
    }

    /// The tick to show a line with. It calls `new_tick` if the line was last shown with another booking.
    pub fn tick_of(
        &mut self,
        turn: &mut Turn,
        line: &DayLine,
        new_tick: impl FnOnce(&mut Turn) -> Tick,
    ) -> Tick {
        let tick = match self.lines.get(&line.entry) {
            Some(&(booking, tick)) if booking == line.booking => return tick,
            Some(&(_, tick)) => {
                CURSORS.put(turn.writes(), &(self.member, after(tick)), &Cursor::Vacated);
                self.vacated.push(after(tick));
                new_tick(turn)
            }
            None => line.tick,
        };
        self.lines.insert(line.entry, (line.booking, tick));
        SHOWN.put(turn.writes(), &(self.member, line.entry), &(line.booking, tick));
        tick
    }

    /// For the lines of a day that has ended.
    pub fn forget(&mut self, writes: &mut Writes, lines: &[DayLine]) {
        for line in lines.iter().filter(|line| self.lines.remove(&line.entry).is_some()) {
            SHOWN.remove(writes, &(self.member, line.entry));
        }
    }
}

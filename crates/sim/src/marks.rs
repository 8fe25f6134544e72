//! The few bytes of memory beside a node's clock, which hold its disk's [mark](continuity).

use harrow_base::Start;
use harrow_base::disk::{Disk, Writes};
use harrow_node::continuity::{self, DiskMark, Verdict};
use harrow_node::{doubt_seats, rows};

#[derive(Default)]
pub struct MarkMemory {
    holds: Option<DiskMark>,
    /// It is never put back, so it does for random bytes.
    commits: u128,
}

impl MarkMemory {
    pub fn blank(&mut self) {
        self.holds = None;
    }

    /// How the node starts from this disk. One that is known to be old is first marked so.
    pub fn admit(&self, disk: &mut Disk, is_relay: bool) -> Start {
        let verdict = continuity::judge(disk, self.holds);
        // The start itself reports a damaged disk.
        match verdict {
            Verdict::Old if is_relay => drop(doubt_seats(disk)),
            Verdict::Old => drop(rows::mark_as_old(disk)),
            Verdict::Current | Verdict::Unknown => {}
        }
        verdict.start()
    }

    /// `is_cut` if the power fails between the commit and the write to this memory.
    pub fn commit(&mut self, mut writes: Writes, disk: &mut Disk, is_cut: bool) {
        self.commits += 1;
        let fresh = DiskMark(self.commits.to_le_bytes());
        continuity::stamp(&mut writes, self.holds, fresh);
        writes.apply_to(disk);
        self.holds = if is_cut { self.holds } else { Some(fresh) };
    }
}

//! The latest edition of the charter under which each seat is known to have held its past.
//!
//! For a peer, that tells a wiped relay from a new one in its seat. For the witness itself it dates the disk: whatever that
//! lacks was signed under this edition or a later one. The charter will not tell, since an old image may be given today's.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{MemberId, SEATS, WardId};

use crate::Context;
use crate::papers::Seat;

/// Each one's amendment, and its member.
type EarlyCurbs = BTreeSet<(u32, MemberId)>;

const EDITIONS: Table<WardId, ([u32; SEATS], EarlyCurbs)> = Table::new(0x08);

pub struct Editions {
    ward: WardId,
    by_seat: [u32; SEATS],
    /// Those that the witness held beside its own edition.
    early_curbs: EarlyCurbs,
}

impl Editions {
    /// A disk from an earlier release has only its charter to go by.
    pub fn load(context: &mut Context, ward: WardId, seat: Seat, disk: &Disk) -> Result<Self, Damaged> {
        if let Some((by_seat, early_curbs)) = EDITIONS.load::<BTreeMap<_, _>>(disk)?.remove(&ward) {
            return Ok(Self { ward, by_seat, early_curbs });
        }
        let mut editions = Self { ward, by_seat: [0; SEATS], early_curbs: EarlyCurbs::new() };
        editions.note_own(context, seat);
        editions.save(context);
        Ok(editions)
    }

    pub fn of(&self, seat: Seat) -> u32 {
        self.by_seat[seat]
    }

    pub fn had_early_curb(&self, amendment: u32, member: MemberId) -> bool {
        self.early_curbs.contains(&(amendment, member))
    }

    pub fn note(&mut self, context: &mut Context, seat: Seat) {
        if self.by_seat[seat] != context.charter.edition() {
            self.by_seat[seat] = context.charter.edition();
            self.save(context);
        }
    }

    pub fn note_own(&mut self, context: &mut Context, seat: Seat) {
        self.note(context, seat);
        let early_curbs = context.charter.curbs_ahead().map(|it| (it.number, it.member)).collect();
        if self.early_curbs != early_curbs {
            self.early_curbs = early_curbs;
            self.save(context);
        }
    }

    fn save(&self, context: &mut Context) {
        EDITIONS.put(context.writes, &self.ward, &(self.by_seat, self.early_curbs.clone()));
    }
}

//! The latest edition of the charter under which each seat is known to have held its past.
//!
//! For a peer, that tells a wiped relay from a new one in its seat. For the witness itself it dates the disk: whatever that
//! lacks was signed under this edition or a later one. The charter will not tell, since an old image may be given today's.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{SEATS, WardId};

use crate::Context;
use crate::papers::Seat;

const EDITIONS: Table<WardId, [u32; SEATS]> = Table::new(0x08);

pub struct Editions {
    ward: WardId,
    by_seat: [u32; SEATS],
}

impl Editions {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { ward, by_seat: EDITIONS.load::<BTreeMap<_, _>>(disk)?.remove(&ward).unwrap_or_default() })
    }

    pub fn of(&self, seat: Seat) -> u32 {
        self.by_seat[seat]
    }

    pub fn note(&mut self, context: &mut Context, seat: Seat) {
        if self.by_seat[seat] != context.charter.edition() {
            self.by_seat[seat] = context.charter.edition();
            EDITIONS.put(context.writes, &self.ward, &self.by_seat);
        }
    }
}

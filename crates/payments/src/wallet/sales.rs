//! The counter that orders a till's sales, links, takings and refunds, whatever its clock does.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Tick;

use crate::turn::Turn;

/// Each till's next tick.
pub const TICKS: Table<MemberId, Tick> = Table::new(0x28);

/// A till keeps so many sales, and at least so many of the takings that name one, however old they are.
/// It is five market days at the busiest stall.
pub const SALES_KEPT: usize = 10_000;

pub struct Ticker {
    member: MemberId,
    /// The first since the start.
    pub first: Tick,
    pub next: Tick,
}

impl Ticker {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let next = TICKS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
        Ok(Self { member, first: next, next })
    }

    /// It always counts up. It also keeps up with the clock, only so that housemates' takings can share a list.
    pub fn tick(&mut self, turn: &mut Turn) -> Tick {
        let tick = self.next.max(Tick(turn.now.as_micros()));
        self.next = Tick(tick.0 + 1);
        TICKS.put(turn.writes(), &self.member, &self.next);
        tick
    }
}

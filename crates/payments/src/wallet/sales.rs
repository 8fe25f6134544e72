//! Whether a payment was made for a sale, or before it.
//!
//! A payer with altered firmware can link any order of theirs to a sale, so the certificate must be one that the till
//! had never held. The till numbers what it hears, which tells that for all that is on its disk. Where the disk may
//! have forgotten a taking, the sale's number is a *challenge*, and the order must bear it as its tag.
//!
//! So it is at a till that may share its key with a lost handset, which holds takings of its own. That one may know of no
//! other, so an order that bears a challenge pays no sale that is not one.
//!
//! An earlier release could open a sale that goes by the certificate's stamp instead: see [`SaleOpening::goes_by_stamps`].

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Tick;
use serde::{Deserialize, Serialize};

use super::links::LinkedOrder;
use crate::papers::{SaleNumber, Stamp};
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

/// What a till knows of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It holds every taking that it ever had.
    Whole,
    InDoubt,
    /// This and the next are [`Self::ByStamps`] as formats 2 and 12 saved it. Those called such a sale paid, and it stays so.
    Unchecked(Time),
    Lacking {
        started_on: Time,
        until: Stamp,
    },
    /// It started at this date by radio. Nothing suggests that it has forgotten any taking, but for those that statements
    /// have counted, none of which is stamped after `until`.
    ByStamps {
        started_on: Time,
        until: Option<Stamp>,
    },
}

/// How the till stood when a sale was opened. It is kept with the sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleOpening {
    /// What the till hears afterwards has this tick or a later one.
    pub tick: Tick,
    pub memory: Memory,
}

impl SaleOpening {
    /// `random` must be one that no payer can foresee.
    pub fn number(self, random: u16) -> SaleNumber {
        SaleNumber::new(random, self.memory == Memory::InDoubt)
    }

    /// For an order whose link names the sale: whether it was certified, and is no earlier payment.
    /// `recovered_from` is the date of a taking that may be an old one, which the handset had forgotten.
    pub fn is_paid_by(self, linked: &LinkedOrder, recovered_from: Option<Time>, stamp: Stamp) -> bool {
        let is_since = |started_on| recovered_from.is_none_or(|date| started_on <= date);
        let is_unseen = match self.memory {
            Memory::Whole => true,
            Memory::InDoubt => linked.sale().is_some_and(|number| number.is_borne_by(&linked.order)),
            Memory::Unchecked(started_on) => is_since(started_on),
            Memory::Lacking { started_on, until } => is_since(started_on) && until < stamp,
            Memory::ByStamps { started_on, until } => is_since(started_on) && until < Some(stamp),
        };
        is_unseen && self.precedes(linked)
    }

    /// For such an order, if it does not pay the sale: whether only its stamp speaks against it, which its clerk chose.
    pub fn may_be_paid_by(self, linked: &LinkedOrder) -> bool {
        !matches!(self.memory, Memory::Whole | Memory::InDoubt) && self.precedes(linked)
    }

    /// If so, the till cannot prove that a payment is new to the account, and must not call the sale paid.
    pub fn goes_by_stamps(self) -> bool {
        matches!(self.memory, Memory::ByStamps { .. })
    }

    fn precedes(self, linked: &LinkedOrder) -> bool {
        linked.certified.is_some_and(|certified| self.tick <= certified)
    }
}

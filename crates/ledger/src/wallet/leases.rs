//! How a till numbers its sales, so that no two lives of it ever give out one number.
//!
//! No till can know that it is the only one with its key, or that its disk is the latest. Without a lease it therefore
//! draws each number at random, which makes a long order. A [`Lease`] gives it short ones. Three rules keep those apart:
//!
//! 1. A lease is an order at the till's own account. It is chosen [after](Latest::after) all that earlier numbers hold, so
//!    no two certified leases overlap.
//! 2. Only the life that drew the order's mark holds the lease. A life lasts through [resumed](crate::continuity) starts,
//!    and no copy of the disk goes on with it.
//! 3. The holder counts what it has given out, in the same write as the sale.

use alloc::collections::BTreeMap;

use harrow_base::Start;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

use crate::continuity::{RunTable, run_table};
use crate::papers::{Hour, Lease, Leased, Order, SaleNumber};
use crate::rules::Seq;

/// An hour, and a class of price.
type Series = (Hour, u32);

const LATEST: Table<MemberId, Latest> = Table::new(0x4e);
/// The lease that is held, under `None`, and how many numbers of each hour and class it has given out.
const HELD: Table<(MemberId, Option<Series>), (Lease, u32)> = run_table(RunTable::HeldLeases);

/// These lanes are given out in turn, afresh in each term. Each further one belongs to one of the account's numbers.
const SHARED_LANES: u32 = 16;
/// A till that draws so many numbers in one hour is busy enough to gain by a lease, which is as long as two of them.
const DRAWS_BEFORE_LEASE: u32 = 3;

/// The latest lease of a shared lane before the account's open number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Latest {
    #[default]
    None,
    Seen(Lease),
    /// It may be at a number that no witness in reach remembers.
    Unseen,
}

impl Latest {
    /// The lease for this hour, to be signed at this number. The terms of the shared lanes only move forward.
    fn after(self, hour: Hour, seq: Seq) -> Lease {
        match self {
            Self::None => Lease { from: hour, lane: 0 },
            Self::Seen(last) if hour >= last.from && !last.covers(hour) => Lease { from: hour, lane: 0 },
            Self::Seen(last) if last.covers(hour) && last.lane + 1 < SHARED_LANES => {
                Lease { lane: last.lane + 1, ..last }
            }
            Self::Seen(_) | Self::Unseen => Lease { from: hour, lane: SHARED_LANES.saturating_add(seq) },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leases {
    member: MemberId,
    latest: Latest,
    /// The order that this life has signed, until its number is over.
    signed: Option<Order>,
    held: Option<Lease>,
    /// How many numbers of each hour and class it has given out under that lease.
    given: BTreeMap<Series, u32>,
    /// The hour of the last sale that no lease covered, and how many such sales that hour has had.
    draws: (Hour, u32),
}

impl Leases {
    pub fn load(member: MemberId, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let latest = LATEST.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
        let mut rows: BTreeMap<_, _> = HELD.load(disk)?;
        rows.retain(|&(owner, _), _| owner == member && start == Start::Resume);
        let held = rows.get(&(member, None)).map(|&(lease, _)| lease);
        let given = rows.into_iter().filter_map(|((_, kind), (_, count))| Some((kind?, count))).collect();
        Ok(Self { member, latest, signed: None, held, given, draws: (0, 0) })
    }

    /// The next leased number for a sale of this price. With none, the till draws one.
    pub fn take_number(&mut self, writes: &mut Writes, hour: Hour, price: Amount) -> Option<SaleNumber> {
        let Some(lease @ Lease { lane, .. }) = self.held.filter(|lease| lease.covers(hour)) else {
            self.draws = (hour, if self.draws.0 == hour { self.draws.1.saturating_add(1) } else { 1 });
            return None;
        };
        let class = Leased::class_of(price);
        let given = self.given.entry((hour, class)).or_default();
        let number = Leased { hour, class, ordinal: *given, lane }.number()?;
        *given += 1;
        HELD.put(writes, &(self.member, Some((hour, class))), &(lease, *given));
        Some(number)
    }

    /// The lease to sign at the account's open number, if the till has use for one.
    pub fn wanted(&self, seq: Seq) -> Option<Lease> {
        let (hour, draws) = self.draws;
        (draws >= DRAWS_BEFORE_LEASE).then(|| self.latest.after(hour, seq))
    }

    /// The order's mark must have been drawn since the start.
    pub fn note_signed(&mut self, order: Order) {
        assert!(order.mark.is_some(), "another life could sign the same lease");
        self.signed = Some(order);
    }

    /// For each order that has settled the open number, whoever signed it.
    pub fn note_settled(&mut self, writes: &mut Writes, order: &Order) {
        let is_own = self.signed.take() == Some(*order);
        let Some(lease) = order.lease() else { return };
        if lease.lane < SHARED_LANES {
            self.save(writes, Latest::Seen(lease));
        }
        if is_own {
            tracing::info!(
                member = self.member.0,
                from = lease.from,
                lane = lease.lane,
                "the till holds a lease"
            );
            self.given.keys().for_each(|&kind| HELD.remove(writes, &(self.member, Some(kind))));
            HELD.put(writes, &(self.member, None), &(lease, 0));
            (self.held, self.given, self.draws) = (Some(lease), BTreeMap::new(), (0, 0));
        }
    }

    /// The device passes numbers that may hold leases, and cannot see which.
    pub fn note_unseen(&mut self, writes: &mut Writes) {
        self.save(writes, Latest::Unseen);
    }

    fn save(&mut self, writes: &mut Writes, latest: Latest) {
        self.latest = latest;
        LATEST.put(writes, &self.member, &latest);
    }
}

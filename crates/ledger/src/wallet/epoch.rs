//! Epochs, and how a request is tied to its order without an id on the air.
//!
//! A certified claim gives one run of one device an *epoch*. Its first order bears the claimed round. Its later ones are in
//! round 0, and it signs those only while each number is settled by its own order. So the account's history shows whose
//! every order without an id is, and that run knows which request it gave that number to.

use alloc::collections::BTreeMap;

use harrow_base::Start;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::continuity::{RunTable, run_table};
use crate::papers::Order;
use crate::rules::{Round, Seq};

/// With [`HeldEpoch::bound_until`].
const HELD: Table<MemberId, (Epoch, Seq)> = run_table(RunTable::HeldEpochs);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Epoch {
    /// From the opening of the account until an order follows a claim. All that earlier releases signed is in it.
    #[default]
    First,
    /// That of the claim to this round at this number.
    Claimed(Seq, Round),
    /// The device has passed numbers without seeing their orders.
    Unknown,
}

impl Epoch {
    /// The handset that drew the account's key holds this one with no claim. Its first order says so by not calling the
    /// orders before it receipted, though there are none. Any other handset's does, in every release.
    pub const NATIVE: Self = Self::Claimed(0, 0);

    /// That of the next order in the history, if this is that of the one before.
    pub fn after(self, order: &Order) -> Self {
        let is_native = order.seq == 0
            && !order.all_receipted
            && order.mark.is_none_or(|it| !it.is_guest && !it.is_legacy);
        if order.round > 0 || is_native { Self::Claimed(order.seq, order.round) } else { self }
    }

    /// The round in which its holder signs at this number.
    pub fn round_at(self, seq: Seq) -> Round {
        match self {
            Self::Claimed(first, round) if first == seq => round,
            _ => 0,
        }
    }
}

/// The epoch that a run holds, if any. Only the same disk's resumed run goes on with it, so no copy can hold it too.
pub(super) struct HeldEpoch {
    member: MemberId,
    epoch: Option<Epoch>,
    /// Requests may have been bound to its numbers before this one.
    bound_until: Seq,
}

impl HeldEpoch {
    pub fn load(member: MemberId, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let saved = HELD.load::<BTreeMap<_, _>>(disk)?.remove(&member).filter(|_| start == Start::Resume);
        Ok(Self { member, epoch: saved.map(|it| it.0), bound_until: saved.map_or(0, |it| it.1) })
    }

    pub fn none(member: MemberId) -> Self {
        Self { member, epoch: None, bound_until: 0 }
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    pub fn begin(&mut self, writes: &mut Writes, epoch: Epoch, from: Seq) {
        (self.epoch, self.bound_until) = (Some(epoch), from);
        HELD.put(writes, &self.member, &(epoch, from));
    }

    pub fn end(&mut self, writes: &mut Writes) {
        if self.epoch.take().is_some() {
            HELD.remove(writes, &self.member);
        }
    }

    /// Gives this number to a request, unless another may have it.
    pub fn bind(&mut self, writes: &mut Writes, seq: Seq) -> Binding {
        let Some(epoch) = self.epoch.filter(|_| seq >= self.bound_until) else { return Binding::Id };
        self.begin(writes, epoch, seq + 1);
        Binding::Slot(epoch, seq)
    }
}

/// Which order without an id may stand for a request. It is saved with the request, so every copy of the disk agrees on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Binding {
    /// Its order bears its id.
    Id,
    /// The one at this number in this epoch. No other request is ever bound to that.
    Slot(Epoch, Seq),
    /// It is a repeat, and has been ended by the order of its first try, which another disk made.
    FirstTry,
}

impl Binding {
    /// The number that it is bound to from before the account's first claim. Only then could a device sign with no epoch
    /// of its own.
    pub(super) fn slot_before_claims(self) -> Option<Seq> {
        if let Self::Slot(Epoch::First, seq) = self { Some(seq) } else { None }
    }
}

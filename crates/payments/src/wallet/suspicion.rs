//! Which of the takings that reach a till may have been refunded by payments that it has no record of.
//!
//! A refund is certified after its taking. So once the till has found such a payment it has itself checked, and a
//! taking is *new* if it comes after a check has shown that the till lacks none. No other is refunded.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use crate::papers::Stamp;

const SUSPICIONS: Table<MemberId, Suspicion> = Table::new(0x27);

/// What an earlier release's statement said of the takings that were final by then. A check leaves it all zero.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Horizon {
    /// The most that the till did not hold.
    unseen: i128,
    /// The most that the witnesses held no certificate for. Its payer can have it certified again, under a new stamp.
    open: i128,
    /// No stamp was later. That is so whatever the clerks' clocks said.
    until: Stamp,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Suspicion {
    /// Some of the payments were passed over unseen.
    is_of_anyone: bool,
    /// Whom the others went to.
    payees: BTreeSet<MemberId>,
    /// Of checks that were asked for after the last payment to their ward was found.
    horizons: BTreeMap<WardId, Horizon>,
}

impl Suspicion {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(SUSPICIONS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
    }

    pub fn of_anyone() -> Self {
        Self { is_of_anyone: true, ..Self::default() }
    }

    pub fn save(&self, member: MemberId, writes: &mut Writes) {
        SUSPICIONS.put(writes, &member, self);
    }

    /// `payee` is `None` if it is not known.
    pub fn add(&mut self, payee: Option<MemberId>, charter: &Charter) {
        self.is_of_anyone |= payee.is_none();
        self.payees.extend(payee);
        self.horizons.retain(|&ward, _| payee.is_some_and(|payee| charter.member(payee).ward != ward));
    }

    pub fn wants_check(&self, ward: WardId, charter: &Charter) -> bool {
        let is_of_ward =
            |payee: &MemberId| charter.members.get(payee.index()).is_some_and(|it| it.ward == ward);
        !self.is_cleared(ward) && (self.is_of_anyone || self.payees.iter().any(is_of_ward))
    }

    /// The till has been shown to be whole since the last such payment was found.
    pub fn clear(&mut self, charter: &Charter) {
        let horizon = Horizon { unseen: 0, open: 0, until: Stamp::default() };
        self.horizons = (0..charter.wards.len()).map(|ward| (WardId::at(ward), horizon)).collect();
    }

    pub fn may_have_paid(&self, payee: MemberId) -> bool {
        self.is_of_anyone || self.payees.contains(&payee)
    }

    pub fn is_cleared(&self, ward: WardId) -> bool {
        self.horizons.get(&ward).is_some_and(|it| it.unseen == 0)
    }
}

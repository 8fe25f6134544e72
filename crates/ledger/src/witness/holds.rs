//! A *hold* stops an account's payments while the curb that will forbid them is still in the desk's queue.
//!
//! That curb may never be decided, so the witness only abstains, which signs nothing and refuses no payment. Only the
//! steward ends a hold, by an amendment, which as a rule is the curb itself. So it outlasts a desk that is lost with its queue.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::stewardship::{Change, Curb, Membership, Move};
use harrow_charter::{Amount, Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::WitnessCore;
use crate::Context;
use crate::papers::{Order, Wire};

const HOLDS: Table<(WardId, Hold), ()> = Table::new(0x98);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    pub member: MemberId,
    /// No amendment up to this number ends it, so that a thaw which arrives late does not.
    pub after: u32,
    pub ban: Ban,
}

/// Which of the member's payments a hold stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ban {
    /// For a freeze or a move.
    Paying,
    /// For a lower limit.
    PayingBeyond(Amount),
    /// For a leaving.
    PayingAndBeingPaid,
}

impl Hold {
    /// For the curb that has this number in the desk's `draft`.
    pub fn until(number: u32, member: MemberId, ban: Ban, draft: &Charter) -> Self {
        let hold = Self { member, after: 0, ban };
        let earlier =
            draft.amendments().iter().rfind(|it| it.number < number && hold.is_ended_by(&it.change));
        Self { after: earlier.map_or(0, |it| it.number), ..hold }
    }

    /// A change of its own kind does, and so do a thaw and the member's going. A new limit says nothing of a thief.
    pub fn is_ended_by(&self, change: &Change) -> bool {
        let (member, does_end) = match *change {
            Change::Freeze { member, is_frozen } => (member, !is_frozen || self.ban == Ban::Paying),
            Change::Move(Move { member, .. }) => (member, self.ban == Ban::Paying),
            Change::Limit { member, .. } => (member, matches!(self.ban, Ban::PayingBeyond(_))),
            Change::Membership { member, membership } => {
                (member, membership == Membership::Left || self.ban == Ban::PayingAndBeingPaid)
            }
            _ => return false,
        };
        member == self.member && does_end
    }

    pub fn stands(&self, charter: &Charter) -> bool {
        !charter.amendments().iter().skip(self.after as usize).any(|it| self.is_ended_by(&it.change))
    }

    /// Whether it forbids the same as `other`, and for as long at least.
    pub(super) fn covers(&self, other: &Self) -> bool {
        (self.member, self.ban) == (other.member, other.ban) && self.after >= other.after
    }

    /// The curb that it amounts to for the payer of this order.
    pub(super) fn curb_on(&self, order: &Order) -> Option<Curb> {
        let is_paid = self.ban == Ban::PayingAndBeingPaid
            && order.payment().is_some_and(|(payee, _)| payee == self.member);
        let limit = if let Ban::PayingBeyond(limit) = self.ban { Some(limit) } else { None };
        (order.payer == self.member || is_paid).then_some(Curb {
            number: u32::MAX,
            member: order.payer,
            limit,
        })
    }
}

/// It lasts until the log reaches the curb.
impl From<Curb> for Hold {
    fn from(Curb { number, member, limit }: Curb) -> Self {
        Self { member, after: number.saturating_sub(1), ban: limit.map_or(Ban::Paying, Ban::PayingBeyond) }
    }
}

impl Wire for Hold {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        (self.member, self.after).emit(to, charter);
        to.flag(self.ban != Ban::Paying);
        if self.ban != Ban::Paying {
            to.flag(self.ban != Ban::PayingAndBeingPaid);
        }
        if let Ban::PayingBeyond(limit) = self.ban {
            to.number(limit.hundredths(), 12);
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (member, after) = Wire::parse(from, charter)?;
        let ban = if !from.flag()? {
            Ban::Paying
        } else if from.flag()? {
            Ban::PayingBeyond(from.small(12)?)
        } else {
            Ban::PayingAndBeingPaid
        };
        Ok(Self { member, after, ban })
    }
}

pub fn load(ward: WardId, disk: &Disk) -> Result<BTreeSet<Hold>, Damaged> {
    let rows = HOLDS.load::<Vec<_>>(disk)?.into_iter();
    Ok(rows.filter_map(|((of, hold), ())| (of == ward).then_some(hold)).collect())
}

impl WitnessCore {
    /// The caller has made sure that the steward's desk issued it. A waking witness takes it too.
    pub fn hold(&mut self, context: &mut Context, hold: Hold) {
        if hold.stands(context.charter) && self.holds.insert(hold) {
            tracing::info!(?hold, "holding an account's payments");
            HOLDS.put(context.writes, &(self.ward, hold), &());
        }
    }

    /// For the desk too, which may have lost their curbs.
    pub fn standing_holds(&self, charter: &Charter) -> impl Iterator<Item = Hold> {
        self.holds.iter().copied().filter(|it| it.stands(charter))
    }

    pub(super) fn drop_ended_holds(&mut self, context: &mut Context) {
        for hold in self.holds.extract_if(.., |it| !it.stands(context.charter)) {
            tracing::info!(?hold, "the log has ended a hold");
            HOLDS.remove(context.writes, &(self.ward, hold));
        }
    }
}

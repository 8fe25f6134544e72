//! Leaving takes two amendments. The first stops new payments from and to the account. The second follows
//! once the steward's desk has seen the balance at rest at zero. The number, the name and the key stay in the
//! charter for good, so old certificates and journals keep their meaning.

use alloc::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::amendment::AmendmentError::{self, *};
use super::amendment::demand;
use crate::{Charter, HandsetId, MemberId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    /// Also undoes either of the others.
    Staying,
    Leaving,
    Left,
}

impl Charter {
    pub fn membership(&self, member: MemberId) -> Membership {
        self.turnover.departures.get(&member).map_or(Membership::Staying, |&(_, membership)| membership)
    }

    pub fn has_left(&self, member: MemberId) -> bool {
        self.membership(member) == Membership::Left
    }

    /// Those who are leaving, each with the number of the amendment that said so.
    pub fn leavers(&self) -> impl Iterator<Item = (MemberId, u32)> {
        let departures = self.turnover.departures.iter();
        departures.filter(|(_, it)| it.1 == Membership::Leaving).map(|(&member, it)| (member, it.0))
    }

    /// Those who had left and have been brought back, each with the number of the last amendment that did so.
    pub fn returns(&self) -> BTreeMap<MemberId, u32> {
        let (mut gone, mut returns) = (BTreeSet::new(), BTreeMap::new());
        for amendment in self.amendments() {
            let Some((member, membership)) = amendment.change.membership() else { continue };
            if membership == Membership::Left {
                gone.insert(member);
            } else if gone.remove(&member) {
                returns.insert(member, amendment.number);
            }
        }
        returns
    }

    /// The members of a household who have not left.
    pub fn residents(&self, handset: HandsetId) -> impl Iterator<Item = MemberId> {
        let household = self.handset(handset).members.iter().copied();
        household.filter(|&member| self.is_member(member) && !self.has_left(member))
    }

    /// Whether a new payment between these two is forbidden, whatever its amount.
    pub fn bars(&self, payer: MemberId, payee: MemberId) -> bool {
        self.is_frozen(payer) || [payer, payee].iter().any(|it| self.turnover.departures.contains_key(it))
    }

    pub(super) fn set_membership(
        &mut self,
        amendment: u32,
        member: MemberId,
        membership: Membership,
    ) -> Result<(), AmendmentError> {
        demand(self.is_member(member), Unknown)?;
        match (self.membership(member), membership) {
            (Membership::Staying, Membership::Leaving) | (Membership::Leaving, Membership::Left) => {
                self.turnover.departures.insert(member, (amendment, membership));
            }
            (Membership::Leaving | Membership::Left, Membership::Staying) => {
                self.turnover.departures.remove(&member);
            }
            (Membership::Staying, Membership::Left) => return Err(NotLeaving),
            _ => return Err(NoChange),
        }
        demand(self.steward().is_none_or(|steward| self.is_staffed(steward.handset)), StewardLeaving)
    }

    /// Whether someone who is staying lives in this household.
    pub(super) fn is_staffed(&self, handset: HandsetId) -> bool {
        self.residents(handset).any(|member| self.membership(member) == Membership::Staying)
    }
}

//! Putting right an opening balance that has gone to the wrong account, or to none.
//!
//! One amendment takes it from one account and gives it to another, so the balances sum to zero in every edition.
//!
//! The desk signs it only while the account whose balance falls is frozen, and the wards have shown that its limit covers the
//! fall. A witness cannot check that, and one that lacks the freeze still goes by the old balance. So the limit that
//! [binds](Charter::binding_limit) the account rises by as much as the balance falls, and all that any edition allowed stays
//! lawful. The same amendment lowers the limit again, which binds once it has been heeded, as any lower limit does.

use super::amendment::AmendmentError::{self, *};
use super::amendment::demand;
use super::{Change, Membership};
use crate::{Amount, Charter, MemberId, OpeningBalance};

impl Charter {
    pub(super) fn reassign(
        &mut self,
        number: u32,
        from: MemberId,
        to: MemberId,
    ) -> Result<(), AmendmentError> {
        let opening = self.openings.get(from).filter(|it| it.hundredths != 0).ok_or(Unknown)?;
        demand(to.index() < self.members.len(), Unknown)?;
        demand(from != to, NoChange)?;
        demand(opening.kept_for.is_some() && !self.is_founder(to), Founder)?;
        demand(self.founding_balance(to) == 0, HasOpening)?;
        demand([from, to].iter().all(|&it| self.membership(it) == Membership::Staying), NotStaying)?;
        let is_covered = i128::from(self.member(to).credit_limit) + i128::from(opening.hundredths) >= 0;
        demand(is_covered || !self.is_member(to), LimitBelowDebt)?;
        let (member, hundredths) = self.fall_of(from, to);
        self.allow_fall(number, member, hundredths)?;
        // Earlier audits show the balance under the vacancy's number, so it keeps the name and is given to nobody else.
        let kept_for = opening.kept_for.clone().filter(|_| !self.is_member(from));
        self.openings.insert(from, OpeningBalance { hundredths: 0, kept_for });
        self.openings.insert(to, opening);
        Ok(())
    }

    /// The account whose balance a reassignment lowers, and by how many hundredths.
    pub fn fall_of(&self, from: MemberId, to: MemberId) -> (MemberId, u64) {
        let hundredths = self.openings.get(from).map_or(0, |it| it.hundredths);
        (if hundredths > 0 { from } else { to }, hundredths.unsigned_abs())
    }

    /// The members whose balances the desk may need to know, each with the amendment that stopped their payments: those who
    /// are leaving, and those who are frozen and whose opening balances may move.
    pub fn halted(&self) -> impl Iterator<Item = (MemberId, u32)> {
        let may_fall =
            |&&it: &&MemberId| self.membership(it) == Membership::Staying && self.opening_may_move(it);
        let frozen = self.stewardship.frozen.iter().filter(may_fall).filter_map(|&member| {
            let freeze = Change::Freeze { member, is_frozen: true };
            Some((member, self.amendments().iter().rfind(|it| it.change == freeze)?.number))
        });
        self.leavers().chain(frozen)
    }

    /// The account in which the founding put the opening balance that this one has.
    pub fn first_holder(&self, holder: MemberId) -> MemberId {
        self.amendments().iter().rev().fold(holder, |holder, it| match it.change {
            Change::Reassign { from, to } if to == holder => from,
            _ => holder,
        })
    }

    /// Whether a later edition may give the member another opening balance.
    pub fn opening_may_move(&self, member: MemberId) -> bool {
        !self.is_founder(member) && self.openings.iter().any(|(_, it)| it.kept_for.is_some())
    }

    pub fn is_founder(&self, id: MemberId) -> bool {
        let admits = |it: &Change| matches!(*it, Change::Admit { member, .. } | Change::Join { member, .. } if member == id);
        self.is_member(id) && !self.amendments().iter().any(|it| admits(&it.change))
    }

    /// What the account's founding balance was once this amendment had been made.
    pub fn opening_balance_after(&self, member: MemberId, amendment: u32) -> i128 {
        let later = self.amendments().iter().skip(amendment as usize);
        // The account that is given a balance had none, so each reassignment is an exchange of two.
        self.founding_balance(later.fold(member, |holder, it| match it.change {
            Change::Reassign { from, to } if holder == from => to,
            Change::Reassign { from, to } if holder == to => from,
            _ => holder,
        }))
    }

    /// By any edition up to this one.
    pub fn lowest_opening_balance(&self, member: MemberId) -> i128 {
        let changes = self.amendments().iter().filter(|it| matches!(it.change, Change::Reassign { .. }));
        changes
            .map(|it| self.opening_balance_after(member, it.number - 1))
            .fold(self.founding_balance(member), i128::min)
            + self.closure_postings(member).filter(|&it| it < 0).sum::<i128>()
    }

    fn allow_fall(&mut self, number: u32, member: MemberId, hundredths: u64) -> Result<(), AmendmentError> {
        let limit = self.member(member).credit_limit;
        let highest = self.binding_limit(member, None).hundredths();
        let raised = Amount::try_from(highest + hundredths).map_err(|_| OutOfRange)?;
        if self.is_member(member) {
            let limits = self.stewardship.limits.entry(member).or_insert([(0, limit)].into());
            limits.extend([(number, raised), (number, limit)]);
        } else if self.opening_balance(member) + i128::from(limit) < hundredths.into() {
            // Audits hold a vacancy to its limit too. Its admission sets another, which must cover the debt.
            self.members.at_mut(member.index()).credit_limit = raised;
        }
        Ok(())
    }
}

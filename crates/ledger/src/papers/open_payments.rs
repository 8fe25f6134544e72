//! The payments to one ward's members that have votes and no known certificate, in a size that fits a parcel.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::{Total, Wire};

/// In place of a payee's payments. No open payment is of nothing.
const UNLISTED: Total = Total::ZERO;

/// Each payment with its payee. If they are too many, the payees who have the most come last, in order and by name alone.
/// Nothing then bounds what those may have been paid, and nobody else is the worse for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenPayments(Vec<(MemberId, Total)>);

impl OpenPayments {
    /// Two such lists and a page of running totals fit a parcel.
    pub const LISTED_MAX: usize = 16;

    pub fn covers(&self, &(payee, total): &(MemberId, Total)) -> bool {
        self.0.contains(&(payee, total)) || self.0.contains(&(payee, UNLISTED))
    }

    /// `None` if the member's are not listed.
    pub fn to(&self, member: MemberId) -> Option<Total> {
        let own = self.0.iter().filter(|(payee, _)| *payee == member);
        own.map(|&(_, total)| (total != UNLISTED).then_some(total)).sum()
    }

    fn listed(&self) -> impl Iterator<Item = (MemberId, Total)> {
        self.0.iter().copied().filter(|&(_, total)| total != UNLISTED)
    }

    fn unlisted(&self) -> impl Iterator<Item = MemberId> {
        self.0.iter().filter(|&&(_, total)| total == UNLISTED).map(|&(payee, _)| payee)
    }
}

impl Extend<(MemberId, Total)> for OpenPayments {
    fn extend<I: IntoIterator<Item = (MemberId, Total)>>(&mut self, payments: I) {
        let mut by_payee = BTreeMap::<_, BTreeSet<_>>::new();
        for (payee, total) in self.listed().chain(payments.into_iter().filter(|it| !self.covers(it))) {
            by_payee.entry(payee).or_default().insert(total);
        }
        let mut fewest_first = Vec::from_iter(by_payee);
        fewest_first.sort_by_key(|(_, totals)| totals.len());
        let (mut listed, mut unlisted) = (Vec::new(), BTreeSet::from_iter(self.unlisted()));
        for (payee, totals) in fewest_first {
            if listed.len() + totals.len() <= Self::LISTED_MAX {
                listed.extend(totals.into_iter().map(|total| (payee, total)));
            } else {
                unlisted.insert(payee);
            }
        }
        self.0 = listed.into_iter().chain(unlisted.into_iter().map(|payee| (payee, UNLISTED))).collect();
    }
}

/// The unlisted payees are one flag for each member of their ward, up to the last of them.
impl Wire for OpenPayments {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let unlisted = BTreeSet::from_iter(self.unlisted());
        let flags = unlisted.last().map(|&last| {
            let ward = charter.member(last).ward;
            let members = charter.ward(ward).members.iter().take_while(|&&it| it <= last);
            (ward, Vec::from_iter(members.map(|it| unlisted.contains(it))))
        });
        (Vec::from_iter(self.listed()), flags).emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let mut open = Self(Wire::parse(from, charter)?);
        if open.unlisted().next().is_some() {
            return Err(Malformed);
        }
        if let Some((ward, flags)) = Option::<(WardId, Vec<bool>)>::parse(from, charter)? {
            for place in (0..flags.len()).filter(|&place| flags[place]) {
                open.0.push((*charter.ward(ward).members.get(place).ok_or(Malformed)?, UNLISTED));
            }
        }
        Ok(open)
    }
}

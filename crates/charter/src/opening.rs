//! What an exchange brings with it from its earlier books: balances, which are fixed at the founding and sum to zero, and
//! people who have yet to join.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::stewardship::Change;
use crate::{Amount, Charter, MemberId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpeningBalance {
    pub hundredths: i64,
    /// The name under which it was listed, unless it is a founding member's. A vacancy that has one is kept for them.
    pub kept_for: Option<String>,
}

/// Someone on the founding's list who had not applied by then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub limit: Amount,
}

impl Charter {
    /// The part of a balance that no payment has made: what it was founded with, and what closures have moved.
    pub fn opening_balance(&self, member: MemberId) -> i128 {
        self.founding_balance(member) + self.closure_postings(member).sum::<i128>()
    }

    /// The numbers of the amendments that have changed the member's opening balance, in order.
    pub fn opening_amendments(&self, member: MemberId) -> impl Iterator<Item = u32> {
        self.amendments().iter().filter_map(move |it| {
            let accounts = match &it.change {
                Change::Reassign { from, to } => [*from, *to],
                Change::Close { closure, .. } => [closure.member, closure.heir],
                _ => return None,
            };
            accounts.contains(&member).then_some(it.number)
        })
    }

    pub fn founding_balance(&self, member: MemberId) -> i128 {
        self.openings.get(member).map_or(0, |it| it.hundredths.into())
    }

    pub fn opening_balances(&self) -> BTreeMap<MemberId, i128> {
        let mut balances = self.founding_balances();
        for (member, sum) in self.closures().flat_map(|(_, it)| it.postings()) {
            *balances.entry(member).or_default() += sum;
        }
        balances
    }

    /// Of every member in the directory, and of any other account that has one.
    pub fn founding_balances(&self) -> BTreeMap<MemberId, i128> {
        let others = self.openings.iter().filter(|it| it.1.hundredths != 0).map(|it| it.0);
        let accounts = self.directory().map(|(member, _)| member).chain(others);
        accounts.map(|member| (member, self.founding_balance(member))).collect()
    }

    /// The accounts that have the balance of someone who was [listed](Listed), each with that listed name.
    pub fn listed_balances(&self) -> impl Iterator<Item = (MemberId, String)> {
        let held = self.openings.iter().filter(|it| it.1.hundredths != 0);
        held.filter_map(|(member, opening)| Some((member, opening.kept_for?)))
    }

    /// Those of them that are vacancies, in which the balance waits for someone to join.
    pub fn kept_vacancies(&self) -> impl Iterator<Item = (MemberId, String)> {
        self.listed_balances().filter(|&(member, _)| !self.is_member(member))
    }

    /// The member's name, or that of the one for whom the vacancy is kept. No vacancy is called as a member is.
    pub fn account_name(&self, member: MemberId) -> String {
        match self.openings.get(member).and_then(|it| it.kept_for).filter(|_| !self.is_member(member)) {
            Some(listed) if self.named(&listed).is_some() => format!("{listed} (opening balance)"),
            Some(listed) => listed,
            None => self.member(member).name.into(),
        }
    }
}

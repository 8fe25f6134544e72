//! The balances that an exchange brings with it from its earlier books. They are fixed at the founding, and sum to zero.

use alloc::collections::BTreeMap;
use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::{Charter, MemberId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpeningBalance {
    pub hundredths: i64,
    /// Whose it is, if the account was a vacancy at the founding. That vacancy is kept for them.
    pub kept_for: Option<String>,
}

impl Charter {
    pub fn opening_balance(&self, member: MemberId) -> i128 {
        self.openings.get(member).map_or(0, |it| it.hundredths.into())
    }

    /// Of every member in the directory, and of any other account that has one.
    pub fn opening_balances(&self) -> BTreeMap<MemberId, i128> {
        let accounts = self.directory().map(|(member, _)| member).chain(self.openings.iter().map(|it| it.0));
        accounts.map(|member| (member, self.opening_balance(member))).collect()
    }

    /// The vacancies in which a balance waits for someone to join, with their names.
    pub fn kept_vacancies(&self) -> impl Iterator<Item = (MemberId, String)> {
        let vacant = self.openings.iter().filter(|&(member, _)| !self.is_member(member));
        vacant.filter_map(|(member, opening)| Some((member, opening.kept_for?)))
    }

    /// The member's name, or that of the one for whom the vacancy is kept.
    pub fn account_name(&self, member: MemberId) -> String {
        let kept_for = self.openings.get(member).and_then(|it| it.kept_for);
        kept_for.filter(|_| !self.is_member(member)).unwrap_or_else(|| self.member(member).name.into())
    }
}

//! The holds that witnesses report, and that neither the log nor the queue ends. Their curbs were lost with an earlier desk's
//! queue. Only the steward can say whether each is still wanted, by making it again or by a thaw.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::stewardship::Change;
use harrow_charter::{Charter, MemberId, RelayId};
use harrow_ledger::rules::VOUCHERS;
use harrow_ledger::witness::{Ban, Hold};
use harrow_payments::Turn;

use crate::parameters::holds::PAGE_MAX;

/// What each relay last reported that it holds.
const REPORTED: Table<RelayId, Vec<Hold>> = Table::new(0x99);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostCurb {
    pub member: MemberId,
    pub ban: Ban,
    /// How many of the member's witnesses hold it.
    pub witnesses: usize,
}

pub struct LostCurbs {
    reported: BTreeMap<RelayId, Vec<Hold>>,
}

impl LostCurbs {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { reported: REPORTED.load(disk)? })
    }

    pub fn hear_report(&mut self, turn: &mut Turn, relay: RelayId, holds: &[Hold]) {
        if !holds.is_empty() {
            let holds = Vec::from_iter(holds.iter().copied().take(PAGE_MAX));
            REPORTED.put(turn.writes(), &relay, &holds);
            self.reported.insert(relay, holds);
        } else if self.reported.remove(&relay).is_some() {
            REPORTED.remove(turn.writes(), &relay);
        }
    }

    /// Each with the witness that has reported it.
    fn standing<'a>(&'a self, draft: &'a Charter) -> impl Iterator<Item = (RelayId, Hold)> {
        let all = self.reported.iter().flat_map(|(&relay, holds)| holds.iter().map(move |&it| (relay, it)));
        all.filter(|(relay, it)| {
            draft.is_member(it.member) && draft.witnesses(it.member).contains(relay) && it.stands(draft)
        })
    }

    fn count_holders(&self, draft: &Charter, is_wanted: impl Fn(&Hold) -> bool) -> usize {
        let mut relays = Vec::from_iter(self.standing(draft).filter(|(_, it)| is_wanted(it)).map(|it| it.0));
        relays.dedup();
        relays.len()
    }

    /// Those that forbid more than the `draft` does.
    pub fn list(&self, draft: &Charter) -> Vec<LostCurb> {
        let forbids_more = |&(member, ban): &(MemberId, Ban)| match ban {
            Ban::Paying => !draft.is_frozen(member),
            Ban::PayingBeyond(limit) => limit < draft.credit_limit(member),
            Ban::PayingAndBeingPaid => draft.leavers().all(|(it, _)| it != member),
        };
        let mut lost = Vec::from_iter(self.standing(draft).map(|(_, it)| (it.member, it.ban)));
        lost.sort();
        lost.dedup();
        let count = |(member, ban)| {
            let witnesses = self.count_holders(draft, |it| (it.member, it.ban) == (member, ban));
            LostCurb { member, ban, witnesses }
        };
        lost.into_iter().filter(forbids_more).map(count).collect()
    }

    /// The number up to which the log must be filled, if the change is to end the holds that it should.
    pub fn last_lost_number(&self, change: &Change, draft: &Charter) -> Option<u32> {
        let is_ahead = |it: &Hold| it.after > draft.edition() && it.is_ended_by(change);
        // A liar could name any number, and have the log filled up to it.
        let is_vouched_for =
            |&number: &u32| self.count_holders(draft, |it| is_ahead(it) && it.after >= number) >= VOUCHERS;
        self.standing(draft)
            .filter(|(_, it)| is_ahead(it))
            .map(|(_, it)| it.after)
            .filter(is_vouched_for)
            .max()
    }

    /// The charter takes no thaw of an account that is not frozen. So for one that is only held, these stand for it: the
    /// least curb that ends the holds, and its undoing.
    pub fn changes_for_thaw(&self, member: MemberId, draft: &Charter) -> Option<[Change; 2]> {
        let bans = Vec::from_iter(self.list(draft).iter().filter(|it| it.member == member).map(|it| it.ban));
        if bans.is_empty() || draft.is_frozen(member) {
            None
        } else if bans.iter().all(|it| matches!(it, Ban::PayingBeyond(_))) {
            let limit = draft.member(member).credit_limit;
            let lower = (limit.hundredths() - 1).try_into().expect("a listed limit is lower still");
            Some([lower, limit].map(|limit| Change::Limit { member, limit }))
        } else {
            Some([true, false].map(|is_frozen| Change::Freeze { member, is_frozen }))
        }
    }
}

//! Which members the steward and the deputy are. An appointment names a handset, and goes to whoever is its
//! candidate at that point of the log. It stays with them, whoever else of the household leaves or comes back.

use alloc::collections::{BTreeMap, BTreeSet};

use super::{Change, Membership};
use crate::{Charter, HandsetId, MemberId};

/// The offices of one household, as the log is replayed.
struct Offices<'a> {
    handset: HandsetId,
    household: &'a [MemberId],
    /// One who has yet to join counts as having left.
    memberships: BTreeMap<MemberId, Membership>,
    /// Who was last appointed, or else the first member, as the founder is.
    appointee: MemberId,
    is_steward: bool,
    is_deputy: bool,
    /// The appointee, or a housemate while the appointee has left.
    holder: MemberId,
    holders: BTreeSet<MemberId>,
    /// Who held the desk when the stewardship went to another handset, unless it has come back.
    former_steward: Option<MemberId>,
}

impl Offices<'_> {
    fn first(&self, before: Option<MemberId>, is_fit: impl Fn(Membership) -> bool) -> MemberId {
        let mut all = before.into_iter().chain(self.household.iter().copied());
        all.find(|it| is_fit(self.memberships[it])).unwrap_or(self.holder)
    }

    fn candidate(&self) -> MemberId {
        self.first((self.is_steward || self.is_deputy).then_some(self.holder), |it| it == Membership::Staying)
    }

    fn follow(&mut self, change: &Change) {
        if let Change::HandOver(to) | Change::Deputy(Some(to)) = change
            && to.handset == self.handset
        {
            self.appointee = self.candidate();
        }
        match *change {
            Change::HandOver(ref to) => {
                (self.is_steward, self.is_deputy) = (to.handset == self.handset, false);
                self.former_steward = self.former_steward.or(Some(self.holder)).filter(|_| !self.is_steward);
            }
            Change::Deputy(ref to) => {
                self.is_deputy = to.as_ref().is_some_and(|it| it.handset == self.handset)
            }
            Change::Join { member, .. } => self.note(member, Membership::Staying),
            _ if let Some((member, membership)) = change.membership() => self.note(member, membership),
            _ => return,
        }
        let is_present = |it| it != Membership::Left;
        self.holder = if is_present(self.memberships[&self.appointee]) {
            self.appointee
        } else {
            self.first(Some(self.holder), is_present)
        };
        self.holders.insert(self.holder);
    }

    fn note(&mut self, member: MemberId, membership: Membership) {
        self.memberships.entry(member).and_modify(|it| *it = membership);
    }
}

impl Charter {
    /// The member whose PIN opens a desk on this handset, and whose words open its records in a backup.
    pub fn desk_holder(&self, handset: HandsetId) -> MemberId {
        self.desk_holder_at(handset, self.edition())
    }

    /// The same just after that amendment, and so whom it appointed.
    pub fn desk_holder_at(&self, handset: HandsetId, edition: u32) -> MemberId {
        self.offices(handset, edition).holder
    }

    /// Whose the audits on this handset are: its steward's, or its last steward's though they have left since.
    pub fn records_keeper(&self, handset: HandsetId) -> MemberId {
        let offices = self.offices(handset, self.edition());
        offices.former_steward.unwrap_or(offices.holder)
    }

    /// Whether the member holds their handset's desk, or ever has.
    pub fn has_held_desk(&self, member: MemberId) -> bool {
        self.offices(self.member(member).handset, self.edition()).holders.contains(&member)
    }

    /// Whom an appointment of this handset would go to: its steward or deputy, or else its first member, but nobody
    /// who is leaving.
    pub fn candidate(&self, handset: HandsetId) -> MemberId {
        self.offices(handset, self.edition()).candidate()
    }

    /// The handset must have a member.
    fn offices(&self, handset: HandsetId, edition: u32) -> Offices<'_> {
        let household = self.handset(handset).members;
        let mut offices = Offices {
            handset,
            household,
            memberships: household.iter().map(|&it| (it, Membership::Staying)).collect(),
            appointee: household[0],
            is_steward: false,
            is_deputy: false,
            holder: household[0],
            holders: [household[0]].into(),
            former_steward: None,
        };
        for amendment in self.amendments() {
            if let Change::Join { member, .. } = amendment.change {
                offices.note(member, Membership::Left);
            }
        }
        self.amendments().iter().take(edition as usize).for_each(|it| offices.follow(&it.change));
        offices
    }
}

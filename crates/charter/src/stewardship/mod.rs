//! How a charter changes: by a numbered log of amendments under the steward's signature.
//!
//! No amendment changes the width of a field, or what a number means. New members fill vacancies, which are
//! made well ahead, so a node that lags can still read their batches. `docs/steward.md` has the reasoning.

mod amendment;
pub(crate) mod cards;
mod closure;
mod countersigning;
mod curb;
mod growth;
mod leaving;
mod offices;
mod reassignment;
mod slips;
mod succession;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;
use core::mem;

use serde::{Deserialize, Serialize};

pub use self::amendment::{Amendment, AmendmentError, Change, Move, NAME_BYTES_MAX, is_fit_name};
use self::cards::{Fingerprint, Words};
pub use self::closure::Closure;
pub use self::countersigning::{COUNTERSIGNING_WARD, Countersignatures, Release};
pub use self::curb::Curb;
pub use self::growth::{HOUSEHOLD_MAX, NewRelay};
pub use self::leaving::Membership;
pub use self::slips::{BadSlip, Slip};
pub use self::succession::{Candidacy, Successor};
use crate::keys::{PublicKey, Secret};
use crate::{Amount, ByMember, Charter, HandsetId, Member, MemberId, RelayId, SEATS, SiteId, WardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steward {
    /// It signs amendments and notices, and nothing of a member's.
    pub key: PublicKey,
    /// The radio that the steward works from.
    pub handset: HandsetId,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stewardship {
    /// With none, the charter can never be amended.
    steward: Option<Steward>,
    /// What the money is called.
    pub currency: String,
    /// An account with no entry here can never be moved.
    pub recovery: ByMember<Fingerprint>,
    log: Vec<Amendment>,
    /// Each limit of a member whose limit has changed, with the amendment that set it. The first has 0.
    limits: BTreeMap<MemberId, Vec<(u32, Amount)>>,
    frozen: BTreeSet<MemberId>,
    /// Oldest first.
    retired: Vec<Retired>,
    /// A node's own knowledge, which no file carries.
    #[serde(skip)]
    curbs_ahead: Vec<Curb>,
}

/// Who has come and gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turnover {
    /// Those who are leaving or have left, with the amendment that said so.
    departures: BTreeMap<MemberId, (u32, Membership)>,
    /// The keys of earlier stewards.
    former: Vec<PublicKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Holder {
    Member(MemberId),
    Relay(RelayId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Retired {
    amendment: u32,
    holder: Holder,
    key: PublicKey,
}

impl Member<'_> {
    pub fn is_vacant(&self) -> bool {
        self.name.is_empty()
    }
}

impl Charter {
    /// The last step of a founding. Each spot where members live gets room for so many more, each with
    /// a handset of their own and their neighbours' ward.
    pub fn appoint(&mut self, steward: Steward, vacancies_per_spot: usize) {
        let home = |member: Member| (self.handset(member.handset).home, member.ward);
        let homes: BTreeMap<SiteId, WardId> = self.members.iter().map(home).collect();
        for (&home, &ward) in (0..vacancies_per_spot).flat_map(|_| &homes) {
            self.add_vacancy(home, ward);
        }
        self.allow_growth();
        self.stewardship.steward = Some(steward);
    }

    pub fn steward(&self) -> Option<&Steward> {
        self.stewardship.steward.as_ref()
    }

    pub fn amendments(&self) -> &[Amendment] {
        &self.stewardship.log
    }

    /// How many amendments this copy holds.
    pub fn edition(&self) -> u32 {
        self.amendments().len() as u32
    }

    /// Whether the number is anyone's, even if they have left.
    pub fn is_member(&self, member: MemberId) -> bool {
        self.members.get(member.index()).is_some_and(|member| !member.is_vacant())
    }

    /// Everyone who has ever been a member.
    pub fn accounts(&self) -> impl Iterator<Item = (MemberId, Member<'_>)> {
        (0..).map(MemberId).zip(self.members.iter()).filter(|(_, member)| !member.is_vacant())
    }

    /// Those who have not left.
    pub fn directory(&self) -> impl Iterator<Item = (MemberId, Member<'_>)> {
        self.accounts().filter(|&(member, _)| !self.has_left(member))
    }

    pub fn named(&self, name: &str) -> Option<MemberId> {
        self.names().find(|&(_, known)| known == name).map(|(id, _)| id)
    }

    /// Every account's name, and then every name that has been corrected since.
    pub fn names(&self) -> impl Iterator<Item = (MemberId, &str)> {
        let former = self.amendments().iter().filter_map(|it| match &it.change {
            Change::Rename { member, former, .. } => Some((*member, former.as_str())),
            _ => None,
        });
        self.accounts().map(|(id, member)| (id, member.name)).chain(former)
    }

    /// Those that are not [kept](Self::kept_vacancies) for anyone, with the spot that each is for.
    pub fn vacancies(&self) -> impl Iterator<Item = (MemberId, SiteId)> {
        let vacant = (0..)
            .map(MemberId)
            .zip(self.members.iter())
            .filter(|(id, it)| it.is_vacant() && self.openings.get(*id).is_none());
        vacant.map(|(id, member)| (id, self.handset(member.handset).home))
    }

    /// Each limit that the member has had, with the amendment that set it. Empty if it never changed.
    pub fn limits(&self, member: MemberId) -> &[(u32, Amount)] {
        self.stewardship.limits.get(&member).map_or(&[], Vec::as_slice)
    }

    /// The limit that the balance is promised never to pass. The steward can raise it, but it comes down
    /// only when the account has `heeded` one of its [`limits`](Self::limits), at a number of its own.
    pub fn binding_limit(&self, member: MemberId, heeded: Option<(u32, Amount)>) -> Amount {
        let is_later = |limit: &(u32, Amount)| heeded.is_none_or(|heeded| limit.0 > heeded.0);
        let standing = self.limits(member).iter().copied().filter(is_later).chain(heeded);
        standing.map(|(_, limit)| limit).max().unwrap_or(self.member(member).credit_limit)
    }

    /// Which of the seeds of the member's words is in use.
    pub fn generation(&self, member: MemberId) -> u32 {
        let moved = |amendment: &Amendment| match &amendment.change {
            Change::Move(it) if it.member == member => Some(it.generation),
            _ => None,
        };
        self.amendments().iter().rev().find_map(moved).unwrap_or(0)
    }

    /// The seed of the member's everyday key, if these are their words.
    pub fn seed_from(&self, member: MemberId, words: &Words) -> Option<[u8; 32]> {
        let seed = words.seed(self.generation(member));
        (Secret::from_seed(&seed).enrol().key == *self.member(member).key).then_some(seed)
    }

    /// How often the account has been moved to a new key.
    pub fn moves(&self, member: MemberId) -> usize {
        self.moves_by(member, u32::MAX)
    }

    /// The same, as of this edition.
    pub fn moves_by(&self, member: MemberId, edition: u32) -> usize {
        let is_move = |it: &&Retired| it.holder == Holder::Member(member) && it.amendment <= edition;
        self.stewardship.retired.iter().filter(is_move).count()
    }

    /// How often a relay of the ward has been replaced. Witnesses sign this with all that they sign, so
    /// signatures from before and after a replacement never add up.
    pub fn bench(&self, ward: WardId) -> usize {
        self.stewardship.retired.iter().filter(|retired| self.sat_in(ward, retired.holder)).count()
    }

    pub fn was_replaced(&self, relay: RelayId) -> bool {
        self.stewardship.retired.iter().any(|retired| retired.holder == Holder::Relay(relay))
    }

    /// The keys retired by this amendment or later, which a relay that lacks it may still take for its own.
    pub fn relay_keys_retired_since(
        &self,
        relay: RelayId,
        amendment: u32,
    ) -> impl Iterator<Item = &PublicKey> {
        let is_since = move |it: &&Retired| it.holder == Holder::Relay(relay) && it.amendment >= amendment;
        self.stewardship.retired.iter().filter(is_since).map(|it| &it.key)
    }

    /// The keys in the ward's seats at each bench, from the founding one to today's.
    pub fn benches(&self, ward: WardId) -> Vec<[&PublicKey; SEATS]> {
        let seats = self.ward(ward).seats;
        let mut keys = seats.map(|relay| &self.relay(relay).key);
        let mut benches = Vec::from([keys]);
        for retired in self.stewardship.retired.iter().rev() {
            if let Some(seat) = seats.iter().position(|&relay| retired.holder == Holder::Relay(relay)) {
                keys[seat] = &retired.key;
                benches.insert(0, keys);
            }
        }
        benches
    }

    /// Whether `check` passes with today's keys, or with those that stood before some change of key among
    /// the ward's seats or these payers.
    pub fn ever(&self, ward: WardId, payers: &[MemberId], check: impl Fn(&Self) -> bool) -> bool {
        self.last_edition_when(ward, payers, check).is_some()
    }

    /// The same, with the last edition that had those keys.
    pub fn last_edition_when(
        &self,
        ward: WardId,
        payers: &[MemberId],
        check: impl Fn(&Self) -> bool,
    ) -> Option<u32> {
        let matters = |retired: &Retired| match retired.holder {
            Holder::Member(member) => payers.contains(&member),
            holder => self.sat_in(ward, holder),
        };
        let mut changes = self.stewardship.retired.iter().rev().filter(|retired| matters(retired));
        if check(self) {
            return Some(self.edition());
        }
        changes.find(|it| check(&self.with_keys_before(it.amendment))).map(|it| it.amendment - 1)
    }

    fn with_keys_before(&self, amendment: u32) -> Self {
        let mut earlier = self.clone();
        while let Some(retired) = earlier.stewardship.retired.pop_if(|it| it.amendment >= amendment) {
            *earlier.key_of(retired.holder) = retired.key;
        }
        earlier
    }

    fn sat_in(&self, ward: WardId, holder: Holder) -> bool {
        matches!(holder, Holder::Relay(relay) if self.ward(ward).seats.contains(&relay))
    }

    fn retire(&mut self, amendment: u32, holder: Holder, successor: PublicKey) {
        let key = mem::replace(self.key_of(holder), successor);
        self.stewardship.retired.push(Retired { amendment, holder, key });
    }

    fn key_of(&mut self, holder: Holder) -> &mut PublicKey {
        match holder {
            Holder::Member(member) => &mut self.members.at_mut(member.index()).key,
            Holder::Relay(relay) => &mut self.relays.to_mut()[relay.index()].key,
        }
    }
}

//! The changes that a steward can make, and the checks that every node makes of each.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::cards::{Application, Card, Fingerprint, Words};
use super::succession::deputy_after;
use super::{Closure, HOUSEHOLD_MAX, Holder, Membership, NewRelay, Successor};
use crate::keys::{Enrolment, PublicKey, Secret, SigningKey};
use crate::signature::{Signature, Verifier};
use crate::{Amount, Charter, HandsetId, MemberId, RelayId, SiteId, WardId};

pub const NAME_BYTES_MAX: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fills a vacancy.
    Admit {
        member: MemberId,
        name: String,
        limit: Amount,
        application: Application,
    },
    Limit {
        member: MemberId,
        limit: Amount,
    },
    Freeze {
        member: MemberId,
        is_frozen: bool,
    },
    /// Gives the account a new key, and ends any freeze.
    Move(Move),
    /// Gives a relay's number, site and seats to a new machine.
    Replace {
        relay: RelayId,
        card: Card,
    },
    /// Fills a vacancy with someone who shares a handset at the same spot.
    Join {
        member: MemberId,
        household: HandsetId,
        name: String,
        limit: Amount,
        application: Application,
    },
    /// Makes more vacancies.
    MakeRoom {
        home: SiteId,
        ward: WardId,
        count: u16,
    },
    AddRelay(NewRelay),
    Membership {
        member: MemberId,
        membership: Membership,
    },
    /// The deputy can sign it too, if it is to themselves.
    HandOver(Successor),
    /// Names the deputy, or dismisses them.
    Deputy(Option<Successor>),
    /// Corrects a name. The `former` one goes on meaning this member, so that no printed code can come to pay another.
    Rename {
        member: MemberId,
        former: String,
        name: String,
    },
    /// Gives a listed person's opening balance, whole, to an account that has none. Either may be a vacancy.
    Reassign {
        from: MemberId,
        to: MemberId,
    },
    /// Changes nothing. It fills the number of an amendment that was lost with a desk, so the deputy can sign it too.
    Lapse,
    /// Gives the balance of a member who is leaving to their heir, at this date. They have then left.
    Close {
        closure: Closure,
        date_s: u32,
    },
    /// Gives a household another home. Its members keep their witnesses.
    Relocate {
        handset: HandsetId,
        home: SiteId,
    },
}

impl Change {
    /// The member whom it has stay, begin to leave, or leave.
    pub fn membership(&self) -> Option<(MemberId, Membership)> {
        match *self {
            Self::Membership { member, membership } => Some((member, membership)),
            Self::Close { ref closure, .. } => Some((closure.member, Membership::Left)),
            _ => None,
        }
    }

    /// The member to whom it gives a key.
    pub fn keyed(&self) -> Option<MemberId> {
        match *self {
            Self::Admit { member, .. } | Self::Join { member, .. } | Self::Move(Move { member, .. }) => {
                Some(member)
            }
            _ => None,
        }
    }
}

/// A member's word, under their recovery key, that their account is to have a new everyday key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub member: MemberId,
    /// Later than that of the key in use, so that no move can be played again to bring a stolen key back.
    pub generation: u32,
    pub card: Card,
    pub recovery_key: Vec<u8>,
    pub signature: Signature,
}

impl Move {
    pub fn sign(member: MemberId, generation: u32, words: &Words, charter: &Charter) -> Self {
        let (card, recovery) =
            (Card::of(&Secret::from_seed(&words.seed(generation))), words.recovery_secret());
        let recovery_key = recovery.enrol().key.signing.compressed().into();
        let unsigned = Self { member, generation, card, recovery_key, signature: Signature::NONE };
        Self { signature: recovery.sign(&unsigned.message(charter)), ..unsigned }
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        let (member, generation) = (self.member.0.to_be_bytes(), self.generation.to_be_bytes());
        [&b"harrow move\0"[..], &charter.id, &member, &generation, &self.card.0].concat()
    }

    fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let is_signer = |key: SigningKey| key.has_signed(self.message(charter), &self.signature, verifier);
        charter.stewardship.recovery.get(self.member) == Some(Fingerprint::of(&self.recovery_key))
            && SigningKey::uncompress(&self.recovery_key).is_some_and(is_signer)
    }
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// Its place in the log, from 1.
    pub number: u32,
    pub change: Change,
    pub signature: Signature,
}

impl PartialEq for Amendment {
    fn eq(&self, other: &Self) -> bool {
        (self.number, &self.change, self.identity()) == (other.number, &other.change, other.identity())
    }
}

impl Amendment {
    /// What tells it from any other of its number. Two desks may each fill a number with a lapse, which is the same whoever
    /// signs it.
    pub fn identity(&self) -> &[u8] {
        if self.change == Change::Lapse { b"lapse" } else { &self.signature.0 }
    }

    /// The next in the charter's log.
    pub fn sign(change: Change, steward: &Secret, charter: &Charter) -> Self {
        let number = charter.edition() + 1;
        Self { signature: steward.sign(&message(number, &change, charter)), number, change }
    }
}

fn message(number: u32, change: &Change, charter: &Charter) -> Vec<u8> {
    let heading = [&b"harrow amendment\0"[..], &charter.id, &number.to_be_bytes()].concat();
    postcard::to_extend(change, heading).expect("a change is plain data")
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmendmentError {
    #[error(
        "it has an amendment that the steward did not sign, or lacks one: get today's charter from the steward"
    )]
    NotNext,
    #[error("there is no such member or relay: pick one from the list")]
    Unknown,
    #[error("that place in the directory is taken: admit them to a vacancy")]
    NotVacant,
    #[error(
        "a name is one line of 1 to {NAME_BYTES_MAX} letters, or fewer if they are not all plain Latin ones, with no space at either end: mend it"
    )]
    BadName,
    #[error(
        "a member has that name already, or had it and has left: if this is someone else, add something to tell them apart"
    )]
    NameTaken,
    #[error("the key comes without proof that they hold it: copy it again, or have them make a new one")]
    UnprovenKey,
    #[error(
        "that key is or was someone's already: check that the slip is the right one, or have them make a new one"
    )]
    KeyTaken,
    #[error("the proof is not from this member's recovery words: have them make it again")]
    UnprovenMove,
    #[error("that proof has been used, or overtaken: have them make a new one from today's charter")]
    StaleMove,
    #[error("that is how it stands already: there is nothing to do")]
    NoChange,
    #[error(
        "the exchange has numbers left for {0} more members: ask for no more than that, or found the exchange again"
    )]
    NoRoom(usize),
    #[error("a handset holds up to {HOUSEHOLD_MAX} members: admit them with one of their own")]
    HouseholdFull,
    #[error("a relay or a spot has that name already: pick another")]
    SiteNameTaken,
    #[error("every relay number that was set aside at the founding is in use: no more can be added")]
    NoSpareRelay,
    #[error("no other relay would hear one there: check its position, or add one on the way to it first")]
    OutOfReach,
    #[error("that member is not leaving: begin with that")]
    NotLeaving,
    #[error("the steward's handset would be left with no member: hand the stewardship over first")]
    StewardLeaving,
    #[error("they bring a debt with them that is more than that limit: give a limit that covers it")]
    LimitBelowDebt,
    #[error(
        "a founding member's opening balance was settled at the founding: pick a member who has joined since"
    )]
    Founder,
    #[error("that member has another opening balance: take that back first")]
    HasOpening,
    #[error("the balance of a member who is leaving, or has left, cannot change: let them stay first")]
    NotStaying,
    #[error("that would let a balance fall below the largest amount that there is")]
    OutOfRange,
    #[error("the deputy has not signed that: name one if there is none, and have them make the slip again")]
    NoConsent,
}

pub(super) fn demand(holds: bool, otherwise: AmendmentError) -> Result<(), AmendmentError> {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub fn is_fit_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.trim() == name && !name.contains(char::is_control)
}

impl Charter {
    pub fn is_stewards(&self, message: Vec<u8>, signature: &Signature, verifier: &dyn Verifier) -> bool {
        self.steward().is_some_and(|steward| steward.key.signing.has_signed(message, signature, verifier))
    }

    /// Whether the steward of the time signed it. For a number beyond the log, that is today's steward.
    pub fn was_signed(&self, amendment: &Amendment, verifier: &dyn Verifier) -> bool {
        let Amendment { number, change, signature } = amendment;
        let earlier = self.amendments().iter().take_while(|it| it.number < *number);
        let handovers = earlier.filter(|it| matches!(it.change, Change::HandOver(_))).count();
        let key = self.turnover.former.get(handovers).or(self.steward().map(|it| &it.key));
        key.is_some_and(|key| key.signing.has_signed(message(*number, change, self), signature, verifier))
            || self.is_deputys(amendment, verifier)
    }

    /// Whether the deputy of the time has signed it, and may: it is a handover to them, or a lapse.
    fn is_deputys(
        &self,
        Amendment { number, change, signature }: &Amendment,
        verifier: &dyn Verifier,
    ) -> bool {
        let log = self.amendments();
        let may_sign = |deputy: &&Successor| match change {
            Change::HandOver(to) => to == *deputy,
            _ => *change == Change::Lapse,
        };
        let deputy = deputy_after(&log[..log.partition_point(|it| it.number < *number)]).filter(may_sign);
        let key = deputy.and_then(|it| it.card.key());
        key.is_some_and(|it| it.signing.has_signed(message(*number, change, self), signature, verifier))
    }

    /// The charter with one more amendment.
    pub fn amended(&self, amendment: &Amendment, verifier: &dyn Verifier) -> Result<Self, AmendmentError> {
        let Amendment { number, change, signature } = amendment;
        let is_next = *number == self.edition() + 1
            && (self.is_stewards(message(*number, change, self), signature, verifier)
                || self.is_deputys(amendment, verifier));
        demand(is_next, AmendmentError::NotNext)?;
        let mut charter = self.clone();
        charter.change(*number, change, verifier)?;
        charter.stewardship.log.push(amendment.clone());
        Ok(charter)
    }

    /// Makes the change with no amendment. It is for a copy, to see whether a run of changes could be signed.
    pub fn try_out(&mut self, change: &Change, verifier: &dyn Verifier) -> Result<(), AmendmentError> {
        self.change(self.edition() + 1, change, verifier)
    }

    fn change(
        &mut self,
        number: u32,
        change: &Change,
        verifier: &dyn Verifier,
    ) -> Result<(), AmendmentError> {
        use AmendmentError::*;
        match *change {
            Change::Admit { member, ref name, limit, ref application } => {
                self.admit(member, name, limit, application, verifier)?;
                self.handsets.at_mut(self.member(member).handset.index()).name = name.clone();
            }
            Change::Join { member, household, ref name, limit, ref application } => {
                self.lodge(member, household)?;
                self.admit(member, name, limit, application, verifier)?;
            }
            Change::MakeRoom { home, ward, count } => self.make_room(home, ward, count.into())?,
            Change::AddRelay(ref relay) => self.add_relay(relay)?,
            Change::Membership { member, membership } => self.set_membership(number, member, membership)?,
            Change::HandOver(ref successor) => self.hand_over(successor, verifier)?,
            Change::Deputy(ref deputy) => {
                demand(deputy.as_ref() != deputy_after(self.amendments()), NoChange)?;
                deputy.as_ref().map(|deputy| self.vet(deputy, verifier)).transpose()?;
            }
            Change::Rename { member, ref former, ref name } => {
                demand(self.is_member(member) && self.member(member).name == *former, Unknown)?;
                demand(is_fit_name(name), BadName)?;
                demand(name != former, NoChange)?;
                demand(self.named(name).is_none_or(|holder| holder == member), NameTaken)?;
                self.members.at_mut(member.index()).name = name.clone();
            }
            Change::Lapse => {}
            Change::Close { ref closure, .. } => {
                closure.check(self, verifier)?;
                self.set_membership(number, closure.member, Membership::Left)?;
            }
            Change::Relocate { handset, home } => self.relocate(handset, home)?,
            Change::Reassign { from, to } => self.reassign(number, from, to)?,
            Change::Limit { member, limit } => {
                demand(self.is_member(member), Unknown)?;
                let before = core::mem::replace(&mut self.members.at_mut(member.index()).credit_limit, limit);
                demand(before != limit, NoChange)?;
                self.stewardship.limits.entry(member).or_insert([(0, before)].into()).push((number, limit));
            }
            Change::Freeze { member, is_frozen } => {
                demand(self.is_member(member), Unknown)?;
                let frozen = &mut self.stewardship.frozen;
                demand(if is_frozen { frozen.insert(member) } else { frozen.remove(&member) }, NoChange)?;
            }
            Change::Move(ref proof @ Move { member, generation, .. }) => {
                demand(proof.is_genuine(self, verifier), UnprovenMove)?;
                demand(generation > self.generation(member), StaleMove)?;
                let key = self.unused(proof.card.enrolment())?;
                self.stewardship.frozen.remove(&member);
                self.retire(number, Holder::Member(member), key);
            }
            Change::Replace { relay, ref card } => {
                demand(self.relays_in_service().any(|it| it == relay), Unknown)?;
                let key = self.unused(card.enrolment())?;
                self.retire(number, Holder::Relay(relay), key);
            }
        }
        Ok(())
    }

    fn admit(
        &mut self,
        member: MemberId,
        name: &str,
        limit: Amount,
        application: &Application,
        verifier: &dyn Verifier,
    ) -> Result<(), AmendmentError> {
        use AmendmentError::*;
        demand(self.members.get(member.index()).ok_or(Unknown)?.is_vacant(), NotVacant)?;
        demand(is_fit_name(name), BadName)?;
        demand(self.named(name).is_none(), NameTaken)?;
        demand(i128::from(limit) + self.opening_balance(member) >= 0, LimitBelowDebt)?;
        let key = self.unused(application.enrolment(verifier))?;
        self.stewardship.recovery.insert(member, application.recovery);
        let entry = self.members.at_mut(member.index());
        (entry.name, entry.credit_limit, entry.key) = (name.into(), limit, key);
        Ok(())
    }

    pub(super) fn unused(&self, enrolment: Option<Enrolment>) -> Result<PublicKey, AmendmentError> {
        let key = enrolment.ok_or(AmendmentError::UnprovenKey)?.key;
        let in_use = self.members.iter().map(|it| it.key).chain(self.relays.iter().map(|it| &it.key));
        let stewards = self.turnover.former.iter().chain(self.steward().map(|it| &it.key));
        let mut known = in_use.chain(stewards).chain(self.stewardship.retired.iter().map(|it| &it.key));
        demand(known.all(|known| known.signing != key.signing), AmendmentError::KeyTaken).map(|()| key)
    }
}

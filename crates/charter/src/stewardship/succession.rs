//! Handing the stewardship to a new key. The old key signs that amendment, and the new one every later one.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::amendment::AmendmentError::{self, *};
use super::amendment::{Amendment, Change, demand};
use super::cards::{Card, Words};
use super::{Membership, Steward};
use crate::keys::{PublicKey, Secret};
use crate::signature::{Signature, Verifier};
use crate::{Charter, HandsetId, MemberId};

/// A key's offer to be the steward's. A handover cannot be taken back, so the key itself signs for the exchange and
/// the handset: a slip that was mistyped, or meant for something else, cannot leave the exchange without a steward.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub handset: HandsetId,
    pub card: Card,
    pub signature: Signature,
}

impl Successor {
    pub fn sign(handset: HandsetId, secret: &Secret, charter: &Charter) -> Self {
        let card = Card::of(secret);
        Self { handset, signature: secret.sign(&message(handset, &card, charter)), card }
    }
}

/// A successor's slip. Anyone can make a key that names a member's handset, so the member's own key signs for it too.
/// Only the desk checks that, since a steward may hand over to whom they like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    pub successor: Successor,
    consent: Signature,
}

impl Candidacy {
    /// `member` is the key of the handset's [candidate](Charter::candidate).
    pub fn sign(successor: Successor, member: &Secret, charter: &Charter) -> Self {
        Self { consent: member.sign(&consent(&successor, charter)), successor }
    }

    /// The member who would work the desk, if they have agreed to it, by a key that is not known to be stolen.
    pub fn candidate(&self, charter: &Charter, verifier: &dyn Verifier) -> Option<MemberId> {
        let is_home =
            |&it: &HandsetId| it.index() < charter.handsets.len() && charter.residents(it).count() > 0;
        let member = charter.candidate(Some(self.successor.handset).filter(is_home)?);
        let key = &charter.member(member).key.signing;
        (!charter.is_frozen(member)
            && key.has_signed(consent(&self.successor, charter), &self.consent, verifier))
        .then_some(member)
    }
}

fn consent(Successor { handset, card, .. }: &Successor, charter: &Charter) -> Vec<u8> {
    [&b"harrow consent\0"[..], &charter.id, &handset.0.to_be_bytes(), &card.0].concat()
}

fn message(handset: HandsetId, card: &Card, charter: &Charter) -> Vec<u8> {
    [&b"harrow successor\0"[..], &charter.id, &handset.0.to_be_bytes(), &card.0].concat()
}

/// The deputy after this log. A handover ends the appointment.
pub(super) fn deputy_after(log: &[Amendment]) -> Option<&Successor> {
    log.iter().rev().find_map(|it| match &it.change {
        Change::Deputy(deputy) => Some(deputy.as_ref()),
        Change::HandOver(_) => Some(None),
        _ => None,
    })?
}

impl Charter {
    /// The successor who may sign the handover to themselves, without the steward's key. There is none while that
    /// member is frozen or leaving, or once they have left or moved to a new key: another may then hold their handset.
    pub fn deputy(&self) -> Option<&Successor> {
        self.deputy_member().and(deputy_after(self.amendments()))
    }

    /// The one whom the log names, even if they [may no longer act](Self::is_deputy_in_doubt).
    pub fn named_deputy(&self) -> Option<&Successor> {
        deputy_after(self.amendments())
    }

    /// Who the [`deputy`](Self::deputy) is.
    pub fn deputy_member(&self) -> Option<MemberId> {
        let log = self.amendments();
        let place = log.iter().rposition(|it| matches!(it.change, Change::Deputy(_)))?;
        let member = self.desk_holder_at(deputy_after(log)?.handset, log[place].number);
        let left = Some((member, Membership::Left));
        let has_ended =
            log[place..].iter().any(|it| it.change.keyed() == Some(member) || it.change.membership() == left);
        (!has_ended && !self.is_frozen(member) && self.membership(member) == Membership::Staying)
            .then_some(member)
    }

    /// Whether the log names a deputy who may no longer act. Their key can sign a takeover until they are dismissed,
    /// since a log that holds such a one must stay valid.
    pub fn is_deputy_in_doubt(&self) -> bool {
        deputy_after(self.amendments()).is_some() && self.deputy_member().is_none()
    }

    /// Every key that has been the steward's, oldest first.
    pub fn steward_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.turnover.former.iter().chain(self.steward().map(|it| &it.key))
    }

    /// Whether this is the steward's key, or ever was.
    pub fn has_had_steward(&self, key: &PublicKey) -> bool {
        self.steward_keys().any(|it| it == key)
    }

    /// The seed of the key that the holder of these words founds the exchange with, or offers to take it over with.
    /// It changes when their account is moved, so a key that was offered on a stolen handset is not offered again.
    pub fn next_steward_seed(&self, member: MemberId, words: &Words) -> [u8; 32] {
        let term = self.turnover.former.len() + usize::from(self.steward().is_some());
        self.steward_seed(words, term, self.generation(member))
    }

    /// The seed of today's steward's key, or of the deputy's, if it was made from this member's words.
    pub fn steward_seed_from(&self, member: MemberId, words: &Words) -> Option<[u8; 32]> {
        let (key, term) = (&self.steward()?.key, self.turnover.former.len());
        // A slip may have been made under any earlier steward, or on a handset that had not heard of the latest.
        let find = |key: &PublicKey| {
            let of_term =
                |term| (0..=self.generation(member)).map(move |it| self.steward_seed(words, term, it));
            let mut seeds = (0..=term + 1).flat_map(of_term);
            seeds.find(|seed| Secret::from_seed(seed).enrol().key == *key)
        };
        find(key).or_else(|| find(&self.deputy()?.card.key()?))
    }

    fn steward_seed(&self, words: &Words, term: usize, generation: u32) -> [u8; 32] {
        let parts = [&words.0[..], &self.id, &(term as u32).to_be_bytes(), &generation.to_be_bytes()];
        blake3::derive_key("harrow 2027 steward seed", &parts.concat())
    }

    /// The key that signed the last handover.
    pub fn former_steward(&self) -> Option<&PublicKey> {
        self.turnover.former.last()
    }

    pub(super) fn vet(&self, to: &Successor, verifier: &dyn Verifier) -> Result<Steward, AmendmentError> {
        let key = self.unused(to.card.enrolment())?;
        demand(
            key.signing.has_signed(message(to.handset, &to.card, self), &to.signature, verifier),
            UnprovenKey,
        )?;
        demand(to.handset.index() < self.handsets.len() && self.is_staffed(to.handset), Unknown)?;
        Ok(Steward { key, handset: to.handset })
    }

    pub(super) fn hand_over(
        &mut self,
        to: &Successor,
        verifier: &dyn Verifier,
    ) -> Result<(), AmendmentError> {
        let former = self.stewardship.steward.replace(self.vet(to, verifier)?);
        self.turnover.former.extend(former.map(|it| it.key));
        Ok(())
    }
}

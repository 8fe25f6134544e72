//! Closing the account of a member who has died or vanished, and so cannot pay their balance away.
//!
//! One amendment takes the balance from them and gives it to an heir, so the balances sum to zero in every edition. It
//! follows the one that began their leaving, and takes the deputy's signature as well as the steward's. It moves only a
//! credit, so nobody who stays can lose by it. Anyone can settle a debt by an ordinary payment.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::amendment::AmendmentError::{self, *};
use super::amendment::demand;
use super::{Change, Membership};
use crate::keys::Secret;
use crate::signature::{Signature, Verifier};
use crate::{Amount, Charter, MemberId};

/// The deputy's consent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    pub member: MemberId,
    /// The amendment that began their leaving. So a consent is good once, and lapses if they stay.
    pub since: u32,
    pub heir: MemberId,
    pub amount: Amount,
    signature: Signature,
}

impl Closure {
    /// `None` unless the member is leaving.
    pub fn sign(
        member: MemberId,
        heir: MemberId,
        amount: Amount,
        deputy: &Secret,
        charter: &Charter,
    ) -> Option<Self> {
        let (_, since) = charter.leavers().find(|it| it.0 == member)?;
        let unsigned = Self { member, since, heir, amount, signature: Signature::NONE };
        Some(Self { signature: deputy.sign(&unsigned.message(charter)), ..unsigned })
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        let heading = [&b"harrow closure\0"[..], &charter.id].concat();
        postcard::to_extend(&(self.member, self.since, self.heir, self.amount), heading)
            .expect("it is plain data")
    }

    /// What it adds to each of the two balances.
    pub fn postings(&self) -> [(MemberId, i128); 2] {
        [(self.member, -i128::from(self.amount)), (self.heir, self.amount.into())]
    }

    pub fn check(&self, charter: &Charter, verifier: &dyn Verifier) -> Result<(), AmendmentError> {
        demand(charter.leavers().any(|it| it == (self.member, self.since)), NotLeaving)?;
        demand(charter.is_member(self.heir), Unknown)?;
        demand(charter.membership(self.heir) == Membership::Staying, NotStaying)?;
        demand(self.amount > Amount::ZERO, NoChange)?;
        let key = charter.deputy().and_then(|it| it.card.key());
        demand(
            key.is_some_and(|it| it.signing.has_signed(self.message(charter), &self.signature, verifier)),
            NoConsent,
        )
    }
}

impl Charter {
    /// Each with its date in seconds, oldest first.
    pub fn closures(&self) -> impl Iterator<Item = (u32, &Closure)> {
        self.amendments().iter().filter_map(|it| match &it.change {
            Change::Close { closure, date_s } => Some((*date_s, closure)),
            _ => None,
        })
    }

    /// What they have added to the member's balance, or below zero have taken.
    pub(crate) fn closure_postings(&self, member: MemberId) -> impl Iterator<Item = i128> {
        self.closures().flat_map(|(_, it)| it.postings()).filter(move |it| it.0 == member).map(|it| it.1)
    }
}

//! Papers whose signatures have been checked.
//!
//! Only this file can make a [`Verified`], and nothing can change the paper inside one. So a rule that takes one
//! cannot be reached with a forgery, whatever the transport does.

use alloc::vec::Vec;
use core::ops::Deref;

use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};

use super::{Attestation, Bypass, Certificate, ClosedBooks, Endorsed, Opening, Record, Reports, Submission};

/// A paper, or a reference to one, that has passed its type's `verify`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verified<T> {
    paper: T,
    /// Of the charter by whose keys it was checked.
    edition: u32,
}

impl<T> Verified<T> {
    pub fn as_ref(&self) -> Verified<&T> {
        Verified { paper: &self.paper, edition: self.edition }
    }

    pub fn into_inner(self) -> T {
        self.paper
    }

    /// Whether no amendment has come since the check. One may have replaced a key that signed the paper.
    /// That matters only for papers that must be by today's keys: what five witnesses signed stays true.
    pub fn is_current(&self, charter: &Charter) -> bool {
        self.edition == charter.edition()
    }

    /// Whether it was checked by the key that this member has today.
    pub fn is_current_for(&self, member: MemberId, charter: &Charter) -> bool {
        self.is_current(charter) || charter.moves_by(member, self.edition) == charter.moves(member)
    }
}

impl<T: Clone> Verified<&T> {
    pub fn cloned(self) -> Verified<T> {
        Verified { paper: self.paper.clone(), edition: self.edition }
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.paper
    }
}

impl<T: Attestation> Endorsed<T> {
    /// Five witnesses signed it.
    pub fn verify(&self, charter: &Charter, verifier: &dyn Verifier) -> Option<Verified<&Self>> {
        self.is_proof(charter, verifier).then(|| Verified { paper: self, edition: charter.edition() })
    }
}

impl Submission {
    /// A batch has one signature for all its payers, which a move of any one spoils. So a batch for the first round also
    /// passes by the keys that stood before some move, if one of its payers still has that key.
    pub fn verify_in_part(&self, charter: &Charter, verifier: &dyn Verifier) -> Option<Verified<&Self>> {
        if self.batch.has_two_phases() {
            return self.verify(charter, verifier);
        }
        let payers = Vec::from_iter(self.batch.orders.iter().map(|it| it.payer));
        let edition =
            charter.last_edition_when(self.batch.ward, &payers, |then| self.is_genuine(then, verifier))?;
        let verified = Verified { paper: self, edition };
        payers.iter().any(|&it| verified.is_current_for(it, charter)).then_some(verified)
    }
}

macro_rules! verified_by {
    ($($(#[$meaning:meta])* $paper:ident::$check:ident;)*) => {$(
        impl $paper {
            $(#[$meaning])*
            pub fn verify(&self, charter: &Charter, verifier: &dyn Verifier) -> Option<Verified<&Self>> {
                self.$check(charter, verifier).then(|| Verified { paper: self, edition: charter.edition() })
            }
        }
    )*};
}

verified_by! {
    /// Every payer signed with today's key, or three witnesses report the order, and any reports and prevotes with it are genuine.
    Submission::is_genuine;
    /// The account's key of today signed it, for a round that is open to that key.
    Opening::is_genuine;
    /// Each seat's relay of today signed its report, however few they are.
    Reports::are_genuine;
    /// Each voter signed. [`Certificate::certified`] says which orders have five, which may be none.
    Certificate::is_genuine;
    /// Five witnesses signed something in it.
    Record::is_proof;
    /// Its reports are genuine, and enough to bypass the number.
    Bypass::is_proof;
    /// Five witnesses signed these totals.
    ClosedBooks::is_proof;
}

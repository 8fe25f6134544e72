//! The way past a number that no key can settle.
//!
//! Two orders that need no clearance may have three votes or more each, and either may have a certificate that liars
//! hide. The key holder then opens the last round, in which nobody votes, and the witnesses' reports on that are a
//! *bypass*. It certifies nothing. The account goes on at the next number with the largest *undecided* sum held back,
//! so a certificate that turns up later is covered, and is still the only one at its number.

use alloc::vec::Vec;

use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, Reports, SignedOrder};
use crate::rules::{self, Round, Seq};
use crate::wire_fields;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bypass(pub Reports);

impl Bypass {
    /// How many of an account's numbers may stand bypassed: one whole chain for each move to a new key. Each can keep
    /// two payees' balances unchecked for good, so a cheat must not be able to make them at will.
    pub fn allowance(payer: MemberId, charter: &Charter) -> usize {
        (1 + SignedOrder::AHEAD_MAX) * charter.moves(payer)
    }

    pub fn number(&self) -> (MemberId, Seq) {
        (self.0.payer, self.0.seq)
    }

    /// Like a certificate, it stays true when a relay is replaced.
    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        rules::undecided(&self.0.to_vec()).is_some()
            && charter.ever(charter.member(self.0.payer).ward, &[], |then| self.0.are_genuine(then, verifier))
    }

    /// Every order that a report shows.
    pub fn voted(&self) -> Vec<Order> {
        self.0.latest_votes().into_keys().map(|(_, order)| order).collect()
    }

    /// The orders that may have a certificate.
    pub fn undecided(&self) -> Vec<Order> {
        rules::undecided(&self.0.to_vec()).unwrap_or_default()
    }

    /// The most that the number can have paid.
    pub fn held(&self) -> i128 {
        self.undecided().iter().map(Order::amount).max().unwrap_or(0)
    }
}

wire_fields!(Bypass { 0 });

impl Reports {
    /// The round as of which they are [cause](rules::cause) to promise the last one, if they are.
    pub fn cause(&self) -> Option<Round> {
        rules::cause(&self.to_vec())
    }
}

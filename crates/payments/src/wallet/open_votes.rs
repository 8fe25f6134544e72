//! A payer who abandons a payment leaves its votes open, and every ordinary statement to its payee then has a gap
//! between its bounds. So the payee asks two narrower questions ([`Scope`]).
//!
//! Five witnesses that have not voted show that the payment was never certified, and the balance is then checked. With
//! fewer nobody can tell, so the second question has the voters finish the payment, which its payer did sign. If they
//! cannot, the balance stays unchecked. But money for which neither the till nor five witnesses have a certificate cannot
//! be spent. A payment that needs it waits, since the member may have that money, and lets those behind it go first.

use super::drawer::Drawer;
use crate::papers::{Figures, Scope};

/// By so many inexact statements in a row, the witnesses that have not voted have had their turn.
const INEXACT_BEFORE_FINISHING: u32 = 4;
/// By so many, the voters have had theirs, and a witness that only lagged has had most of an hour to catch up.
const INEXACT_BEFORE_GIVING_WAY: u32 = 8;

#[derive(Default)]
pub struct OpenVotes {
    /// Between the bounds of the last ordinary statement.
    gap: i128,
    /// Two in a row have had the same gap, which passing trade seldom gives.
    are_standing: bool,
    /// The most, beyond what the till holds, for which five witnesses had certificates.
    provable: Option<i128>,
}

impl OpenVotes {
    pub fn note_gap(&mut self, figures: &Figures) {
        let gap = figures.most - figures.least;
        self.are_standing |= gap > 0 && gap == self.gap;
        self.gap = gap;
    }
}

impl Drawer {
    /// Any of the three may go unanswered or be spoiled by a liar, so they take turns.
    pub fn next_scope(&self) -> Scope {
        match self.asks % 3 {
            1 if self.open_votes.are_standing => Scope::NonVoters,
            2 if self.open_votes.are_standing && self.inexact >= INEXACT_BEFORE_FINISHING => {
                Scope::Certificates
            }
            _ => Scope::Votes,
        }
    }

    pub fn note_provable(&mut self, unseen: i128) {
        self.open_votes.provable = (self.inexact >= INEXACT_BEFORE_GIVING_WAY).then_some(unseen);
    }

    /// The most of this ward's payments that the member could spend.
    pub fn spendable_at_most(&self) -> Option<i128> {
        self.open_votes.provable.map(|unseen| self.held_with(unseen)).into_iter().chain(self.at_most()).min()
    }
}

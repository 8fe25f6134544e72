//! What a member asks to pay, and how that can end.

use alloc::string::String;

use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

use crate::papers::{Memo, PaidFor, SaleNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    pub payer: MemberId,
    pub payee: MemberId,
    pub amount: Amount,
    /// Kept with the payment on the payer's handset, and told to the payee alone.
    pub note: String,
    pub paid_for: PaidFor,
}

impl Purchase {
    /// As [`Order::payment`](crate::papers::Order::payment) gives it.
    pub fn payment(&self) -> (MemberId, Amount) {
        (self.payee, self.amount)
    }

    pub fn sale(&self) -> Option<SaleNumber> {
        self.paid_for.sale()
    }

    /// What the payee is to be told, if anything.
    pub fn memo(&self) -> Option<Memo> {
        (self.paid_for != PaidFor::Anything || !self.note.is_empty())
            .then(|| Memo { paid_for: self.paid_for, note: self.note.clone() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Completed,
    Refused,
    Released,
}

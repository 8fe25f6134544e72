//! What a member asks to pay, and how that can end.

use alloc::string::String;

use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

use crate::papers::{Memo, SaleNumber};
use crate::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    pub payer: MemberId,
    pub payee: MemberId,
    pub amount: Amount,
    /// Kept with the payment on the payer's handset, and told to the payee alone.
    pub note: String,
    pub paid_for: PaidFor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PaidFor {
    /// Whatever the two members have agreed.
    Anything,
    /// A sale at the payee's till.
    Sale(SaleNumber),
    /// It gives back the payee's own payment at this number.
    Refund(Seq),
}

impl Purchase {
    pub fn sale(&self) -> Option<SaleNumber> {
        if let PaidFor::Sale(sale) = self.paid_for { Some(sale) } else { None }
    }

    /// What the payee is to be told, if anything.
    pub fn memo(&self) -> Option<Memo> {
        (self.sale().is_some() || !self.note.is_empty())
            .then(|| Memo { sale: self.sale(), note: self.note.clone() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Completed,
    Refused,
    Released,
}

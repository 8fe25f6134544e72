//! Where a member's account and payments stand.

use alloc::vec::Vec;

use harrow_charter::MemberId;
use harrow_charter::stewardship::Membership;
use harrow_node::{Handset, Outcome, Payment, Waiting};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub enum State {
    Pending,
    Completed,
    Refused,
    Released,
    /// It came back with a backup older than the witnesses' records. Only the payee may know whether it was paid.
    Lapsed,
    /// It is final and the money has moved, but its payee left the exchange without confirming it. Or another disk made
    /// it, and this one knows of no receipt.
    Unreceipted,
}

impl State {
    pub fn of(payment: &Payment) -> Self {
        match payment.outcome {
            Some(outcome) => outcome.into(),
            None if matches!(payment.waiting, Some(Waiting::Lapsed | Waiting::LapsedUnpaid)) => Self::Lapsed,
            None if payment.waiting == Some(Waiting::PayeeLeft) => Self::Unreceipted,
            None => Self::Pending,
        }
    }

    /// Of a payment that another device made. That may have had the receipt, and shown it as completed.
    pub fn of_past(handset: &Handset, member: MemberId, seq: u32) -> Self {
        if handset.awaits_receipt(member, seq) { Self::Unreceipted } else { Self::Completed }
    }

    pub fn is_paid(self) -> bool {
        matches!(self, Self::Completed | Self::Unreceipted)
    }
}

impl From<Outcome> for State {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Completed => Self::Completed,
            Outcome::Refused => Self::Refused,
            Outcome::Released => Self::Released,
        }
    }
}

/// In hundredths.
pub struct Funds {
    pub balance: i128,
    /// What pending payments would still take from the balance.
    pub pending: i128,
    /// The part of that which the funds cover.
    pub set_aside: i128,
    /// What is left to spend.
    pub room: i128,
}

impl Funds {
    /// `payments` are the member's.
    pub fn of(handset: &Handset, member: MemberId, payments: &[Payment]) -> Self {
        let (charter, balance) = (handset.charter(), handset.balance(member).unwrap_or_default());
        let unspent = || payments.iter().filter(|it| State::of(it) == State::Pending && !is_spent(it));
        let funds = balance + i128::from(charter.credit_limit(member));
        let set_aside = unspent()
            .map(|it| i128::from(it.purchase.amount))
            .fold(0, |aside, amount| if aside + amount <= funds { aside + amount } else { aside });
        let may_spend =
            !charter.is_frozen(member) && matches!(charter.membership(member), Membership::Staying);
        let room = if may_spend { (funds - set_aside).max(0) } else { 0 };
        Self { balance, pending: sum(unspent()), set_aside, room }
    }
}

pub fn payments_of(handset: &Handset, member: MemberId) -> Vec<Payment> {
    handset.payments().into_iter().filter(|payment| payment.purchase.payer == member).collect()
}

/// The balance falls when the witnesses sign, which is before the payee's receipt comes.
pub fn is_spent(payment: &Payment) -> bool {
    payment.outcome == Some(Outcome::Completed)
        || matches!(payment.waiting, Some(Waiting::Receipt | Waiting::PayeeLeft))
}

pub fn sum<'a>(payments: impl Iterator<Item = &'a Payment>) -> i128 {
    payments.map(|payment| i128::from(payment.purchase.amount)).sum()
}

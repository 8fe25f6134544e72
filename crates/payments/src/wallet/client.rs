//! What a member asks of their wallet, and what it shows them.

use harrow_base::{RequestId, Time};
pub use harrow_ledger::wallet::{Notice, Novelty, Outcome, Purchase, Taking};
use serde::{Deserialize, Serialize};

use crate::papers::NOTE_BYTES_MAX;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayError {
    #[error("this handset does not hold the payer's key: pay from their own handset")]
    NotOurMember,
    #[error("the payee is not in the directory: pick a name from it")]
    UnknownPayee,
    #[error("a note holds up to {NOTE_BYTES_MAX} bytes: shorten it")]
    NoteTooLong,
    #[error("too many payments are pending on this handset: wait for some to finish")]
    TooManyPending,
    #[error("that request number was used for a different payment: use a new one")]
    NumberReused,
    #[error(
        "this handset has lost the record of some of your payments, and one may have been this refund: ask the customer, and pay them by name if it is still owed"
    )]
    MayBeRefunded,
    #[error("that is more than is left of the payment: refund less")]
    RefundTooLarge,
    #[error(
        "this handset has yet to catch up with the account, so it cannot tell whether that was paid: ask again once the balance is checked"
    )]
    NotCaughtUp,
}

/// Why a payment was refused, as things stood then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// The payer had only so much left to spend.
    Funds {
        left: i128,
    },
    Frozen,
    /// The payer or the payee was leaving the exchange, or had left.
    Leaving,
    /// The payer had too little. How much is not known, since a taking was undecided.
    UnknownFunds,
}

/// What a pending payment is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    /// An earlier payment of the same member's.
    InLine,
    /// Room on the air, during or after a market that has more trade than the relays can carry.
    Market,
    /// The wards' word on what the member has been paid.
    Funds,
    /// Five votes, or three witnesses' word on whether it has been paid before.
    Witnesses,
    /// The witnesses' reports, to finish or release it.
    Unlocking,
    /// The steward, to move the account to a new key, which can [bypass](crate::papers::Bypass) a deadlocked number.
    Steward,
    /// It is final, and the payee has yet to say that they hold the certificate.
    Receipt,
    /// Nothing. It came back with a backup older than the witnesses' history.
    /// Or its number was bypassed while it may have had a certificate. It will not be paid now.
    Lapsed,
    /// Nothing. It is final, and its payee has left the exchange without saying that they hold the certificate.
    PayeeLeft,
    /// Nothing. It has lapsed, and the payee told an earlier release that it was not paid. Nothing bears that out, or nobody knows any more
    /// if it was refused or released.
    LapsedUnpaid,
    /// A relay's word on amendments. The terms that the handset knows would refuse it, and they may be old.
    Terms,
    /// The member, to confirm or release it. They may have made it again on another device.
    Confirmation,
}

/// What is known of the charter as a payment is keyed in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// A relay was asked for this payment's sake, and has no amendment that the handset lacks.
    Current,
    MayBeOld,
}

/// A payment that was keyed in on this handset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub request: RequestId,
    pub purchase: Purchase,
    /// If not, the purchase has only the sum that this try asked for.
    pub is_sum_known: bool,
    /// The payer's number for it, once it is paid. Releases before 0.6.0 kept none.
    pub seq: Option<u32>,
    pub keyed_at: Time,
    /// The same by radio. `None` while the handset has had no date for it, or if an earlier version kept none.
    pub keyed_on: Option<Time>,
    /// `None` while it is pending.
    pub outcome: Option<Outcome>,
    /// `None` once it has an outcome.
    pub waiting: Option<Waiting>,
    /// An earlier release let it go unasked, since the member may have made it again on another handset.
    pub is_overtaken: bool,
    /// The member has asked to release it, in time or not.
    pub is_release_asked: bool,
    /// No order that pays it can exist, so a release cannot fail.
    pub is_unsigned: bool,
    /// Of one that was refused, if this device knew the reason then.
    pub obstacle: Option<Obstacle>,
}

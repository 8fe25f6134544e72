//! A payee's word to a payer that it has counted their payment.

use core::ops::Deref;

use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, MemberId};

use crate::papers::{Nonce, Order};

/// A payment that [`Takings`](super::Takings) have counted. No other can be given a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Counted(pub(super) Order);

impl Counted {
    /// `has_link` if the payee also holds the order's sale link.
    pub fn receipt(&self, has_link: bool, payees_key: &AgreementKey, charter: &Charter) -> Nonce {
        let tags = ReceiptTags::of(self, payees_key, self.payer, charter);
        if has_link { tags.with_link } else { tags.without_link }
    }
}

impl Deref for Counted {
    type Target = Order;

    fn deref(&self) -> &Order {
        &self.0
    }
}

/// The two receipts that an order can have. Which one is sent acknowledges the sale link, at no cost in bytes.
#[derive(Clone, Copy)]
pub(super) struct ReceiptTags {
    without_link: Nonce,
    pub with_link: Nonce,
}

impl ReceiptTags {
    /// `key` is either party's, and `other` the other party.
    pub fn of(order: &Order, key: &AgreementKey, other: MemberId, charter: &Charter) -> Self {
        let key = key.shared_with(charter.member(other).key, "harrow 2027 receipt");
        let tag = |suffix: &[u8]| Nonce::tag(&key, &[&charter.id[..], &order.canonical(), suffix].concat());
        Self { without_link: tag(&[]), with_link: tag(&[1]) }
    }

    pub fn contains(self, tag: Nonce) -> bool {
        tag == self.without_link || tag == self.with_link
    }
}

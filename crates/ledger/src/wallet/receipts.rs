//! A payee's word to a payer that it has counted their payment.

use core::ops::Deref;

use harrow_charter::keys::AgreementKey;
use harrow_charter::{Charter, MemberId};

use crate::papers::{Memo, Nonce, Order};

/// A payment that [`Takings`](super::Takings) have counted. No other can be given a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Counted(pub(super) Order);

impl Counted {
    /// `link` is what the order's sale link says, if the payee holds that too.
    pub fn receipt(&self, link: Option<&Memo>, payees_key: &AgreementKey, charter: &Charter) -> Nonce {
        ReceiptTags::of(self, payees_key, self.payer, charter).0[extent(link)]
    }
}

impl Deref for Counted {
    type Target = Order;

    fn deref(&self) -> &Order {
        &self.0
    }
}

/// How much a receipt covers: the certificate alone, a link too, or a link with a note.
fn extent(link: Option<&Memo>) -> usize {
    link.map_or(0, |memo| 1 + usize::from(!memo.note.is_empty()))
}

/// The receipts that an order can have, by their [`extent`]. Which one is sent acknowledges the sale link, at no cost in bytes.
#[derive(Clone, Copy)]
pub(super) struct ReceiptTags([Nonce; 3]);

impl ReceiptTags {
    /// `key` is either party's, and `other` the other party.
    pub fn of(order: &Order, key: &AgreementKey, other: MemberId, charter: &Charter) -> Self {
        let key = key.shared_with(charter.member(other).key, "harrow 2027 receipt");
        let tag = |suffix: &[u8]| Nonce::tag(&key, &[&charter.id[..], &order.canonical(), suffix].concat());
        Self([tag(&[]), tag(&[1]), tag(&[2])])
    }

    pub fn contains(self, tag: Nonce) -> bool {
        self.0.contains(&tag)
    }

    /// Whether the receipt says that its payee holds this link.
    pub fn covers(self, tag: Nonce, link: Option<&Memo>) -> bool {
        self.0[extent(link)..].contains(&tag)
    }
}

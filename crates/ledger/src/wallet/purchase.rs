//! What a member asks to pay, and how that can end.

use alloc::string::String;

use harrow_base::RequestId;
use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

use crate::papers::{Mark, Memo, Order, PaidFor, SaleNumber};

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

    /// The mark that every device gives this request. Certified orders bear it, so the way to work it out must never change.
    pub(super) fn mark(&self, request: RequestId) -> u32 {
        // A client may leave a refund's sum to the disk, and two disks can differ.
        let amount = if self.paid_for.refund_of().is_some() { Amount::ZERO } else { self.amount };
        let fields = (request, self.payer, self.payee, amount, &self.note, self.paid_for);
        let bytes = postcard::to_allocvec(&fields).expect("a request is plain data");
        let [a, b, c, d, ..] = blake3::derive_key("harrow 2027 mark", &bytes);
        u32::from_be_bytes([a, b, c, d]) & !Mark::TAKEOVER
    }

    /// Whether another disk made this order for the same request.
    pub fn was_tried_by(&self, request: RequestId, order: &Order) -> bool {
        self.fits(order) && order.mark.is_some_and(|it| it.names(self.mark(request)))
    }

    /// Whether an order that names this request can stand for it: it pays what was asked, or pays nothing.
    pub(super) fn fits(&self, order: &Order) -> bool {
        order.payment().is_none_or(|it| it == self.payment())
            || order.names_its_request() && self.paid_for.refund_of().is_some() && self.has_subject_of(order)
    }

    /// Whether the order pays the same member for the same sale, or refunds the same taking.
    pub(super) fn has_subject_of(&self, order: &Order) -> bool {
        self.paid_for != PaidFor::Anything && order.paid_for == self.paid_for && order.pays(self.payee)
    }

    /// The sale that its order will name.
    pub(super) fn tag(&self) -> Option<SaleNumber> {
        self.sale().filter(|it| it.is_borne())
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

/// What is known of a request that is not on the disk, which may be an old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    /// It was first tried since the device started.
    New,
    /// Its id may have been given to another disk.
    MayBeRepeat,
}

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
    pub fn mark(&self, request: RequestId, novelty: Novelty) -> u32 {
        let (amount, note) = match novelty {
            Novelty::MayHaveChanged => (Amount::ZERO, ""),
            // A client may leave a refund's sum to the disk, and two disks can differ.
            _ if self.paid_for.refund_of().is_some() => (Amount::ZERO, &*self.note),
            _ => (self.amount, &*self.note),
        };
        let fields = (request, self.payer, self.payee, amount, note, self.paid_for);
        let bytes = postcard::to_allocvec(&fields).expect("a request is plain data");
        let [a, b, c, d, ..] = blake3::derive_key("harrow 2027 mark", &bytes);
        u32::from_be_bytes([a, b, c, d]) & !Mark::TAKEOVER
    }

    pub(super) fn is_named_by(&self, request: RequestId, mark: Mark) -> bool {
        [Novelty::MayBeRepeat, Novelty::MayHaveChanged].iter().any(|&it| mark.names(self.mark(request, it)))
    }

    /// Whether another disk made this order for the same request.
    pub fn was_tried_by(&self, request: RequestId, order: &Order) -> bool {
        self.fits(order) && order.mark.is_some_and(|it| self.is_named_by(request, it))
    }

    /// Whether it did so while the request had another sum.
    pub fn was_changed_since(&self, request: RequestId, order: &Order) -> bool {
        order.pays(self.payee)
            && !self.fits(order)
            && order.mark.is_some_and(|it| self.is_named_by(request, it))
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
    /// The same, and perhaps with another sum or note, since its id comes from what it is for: a month's rent, or a sheet's line.
    MayHaveChanged,
}

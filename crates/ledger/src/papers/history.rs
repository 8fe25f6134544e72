//! What a device that is behind asks its witnesses about its own account, and what each answers.
//!
//! Settled history never changes. So a page needs no signature and no nonce: three witnesses that give the same one
//! include an honest one, and an old answer is still true.

use alloc::vec::Vec;

use harrow_charter::keys::{AgreementKey, PublicKey};
use harrow_charter::{Charter, MemberId};

use super::{Nonce, Order, SaleNumber, Stamp, Wire};
use crate::rules::{Round, Seq};
use crate::wire_fields;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryQuery {
    pub member: MemberId,
    pub from: Seq,
    /// The page ends here at the latest.
    pub until: Option<Seq>,
    /// Every order before this number is wanted.
    pub all_until: Seq,
    /// Those of the device's pending requests.
    pub ids: Vec<Nonce>,
    /// Payments of these sums to these payees are wanted, unless they [name their requests](Order::names_its_request).
    pub alike: Vec<(MemberId, i128)>,
    /// So are all payments to these payees for the sales with these numbers.
    pub sales: Vec<(MemberId, SaleNumber)>,
    /// The last payment to each of these is wanted.
    pub payees: Vec<MemberId>,
}
wire_fields!(HistoryQuery { member, from, until, all_until, ids, alike, sales, payees });

impl HistoryQuery {
    /// To the head of the account, seeking nothing in particular.
    pub fn new(member: MemberId, from: Seq) -> Self {
        Self {
            member,
            from,
            until: None,
            all_until: 0,
            ids: Vec::new(),
            alike: Vec::new(),
            sales: Vec::new(),
            payees: Vec::new(),
        }
    }

    /// Whether the device must see this order: it may end or repeat one of its requests, or it is a refund or a lease, which
    /// must not be repeated.
    pub fn seeks(&self, order: &Order) -> bool {
        order.seq < self.all_until
            || order.paid_for.refund_of().is_some()
            || order.lease().is_some()
            || order.mark.is_some_and(|mark| self.ids.iter().any(|id| mark.names(id.0)))
            || self
                .sales
                .iter()
                .any(|&(payee, sale)| order.pays(payee) && order.paid_for.sale() == Some(sale))
            || order.payment().is_some_and(|(payee, sum)| self.alike.contains(&(payee, sum.into())))
                && !order.names_its_request()
    }
}

/// A stretch of the account's numbers, from the query's first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryPage {
    pub until: Seq,
    /// All that the account had paid before `until`.
    pub spent: i128,
    /// The payments from this number on may not have reached their payees. They are all listed.
    pub unreceipted_from: Seq,
    /// By number. All that the query seeks are among them.
    pub orders: Vec<Order>,
    /// The numbers of those whose payees have left, which the device may not have heard.
    pub paid_to_leavers: Vec<Seq>,
}
wire_fields!(HistoryPage { until, spent, unreceipted_from, orders, paid_to_leavers });

/// What one witness says. Only the page has to be the same as the others'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryAnswer {
    /// `None` if the witness lacks the query's first number.
    pub page: Option<HistoryPage>,
    /// The first number that it holds, from the query's first on.
    pub held_from: Seq,
    /// Whether it lacks any number before that which was settled since wards have kept history.
    pub has_lost: bool,
    /// Whether it has seen numbers settled beyond the page.
    pub has_more: bool,
    /// The latest claimed round where the page ends.
    pub claimed: Round,
    /// That of each order's certificate.
    pub stamps: Vec<Stamp>,
}
wire_fields!(HistoryAnswer { page, held_from, has_lost, has_more, claimed, stamps });

impl HistoryAnswer {
    /// Under the key that the member and the witness share.
    pub fn tag(
        &self,
        query: &HistoryQuery,
        secret: &AgreementKey,
        other: &PublicKey,
        charter: &Charter,
    ) -> Nonce {
        let message = [&charter.id[..], &query.to_bytes(charter), &self.to_bytes(charter)].concat();
        Nonce::tag(&secret.shared_with(other, "harrow 2027 history"), &message)
    }
}

//! When a device asks the member whether a pending request is still wanted.
//!
//! A device that was given up for lost can come back with requests that the member has made again elsewhere. An old backup
//! meets the same orders, from a life that it has forgotten, and there the requests are wanted. Only the member can tell which
//! it is. So the request is *held*: it stays pending, later ones pass it, and the device neither signs nor releases it unasked.
//!
//! The rule goes by numbers alone: a request is held for an order that the device had not passed when the request was keyed in
//! or confirmed. A stamp is an aggregator's word, and cannot show which came first.

use alloc::vec::Vec;

use harrow_base::RequestId;

use super::Payer;
use crate::papers::Order;
use crate::wallet::{Context, Keyed, Novelty, Stage};

/// What shows that the account has been used without this disk.
#[derive(Clone, Copy)]
pub(super) enum Elsewhere<'a> {
    /// An order that it does not know. That may be a second try at any request with the same payee.
    Order(&'a Order),
    /// Another disk's order for a request that has been repeated on this one.
    FirstTry(&'a Order),
    /// Any request may have been settled some other way: another handset has taken over, and shown the member a balance
    /// without it, or the device has passed numbers that no witness could show.
    Unknown,
}

impl Payer {
    pub(super) fn hold_doubtful(&mut self, cx: &mut Context, sign: Elsewhere) {
        let doubtful = self.payments.open().filter(|&(request, keyed)| match sign {
            Elsewhere::Order(order) => order.pays(keyed.purchase.payee),
            Elsewhere::FirstTry(order) => self.may_be_duplicate(request, keyed, order),
            Elsewhere::Unknown => true,
        });
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.hold(cx, request);
        }
    }

    /// Whether a client may have repeated it, and the member has not said otherwise.
    pub(super) fn may_be_repeat(&self, request: RequestId, keyed: &Keyed) -> bool {
        keyed.may_be_repeat(request) && !self.confirmed.contains(&request)
    }

    /// A sheet's lines are accepted together, against the funds that the device knew of. If it has since passed another's
    /// order and they no longer fit in `funds` beside the other requests, they are all held, so that the sheet is not paid in part.
    pub fn hold_uncovered_lines(&mut self, cx: &mut Context, funds: i128) {
        if !self.account.last_was_foreign {
            return;
        }
        let is_line = |&(request, keyed): &(RequestId, &Keyed)| {
            keyed.mark == keyed.purchase.mark(request, Novelty::MayHaveChanged)
                && !self.confirmed.contains(&request)
        };
        let waiting = || self.payments.open().filter(|(_, it)| it.stage != Stage::Held && !it.wants_release);
        let lines = Vec::from_iter(waiting().filter(is_line).map(|(request, _)| request));
        if lines.len() > 1 && waiting().map(|(_, it)| i128::from(it.purchase.amount)).sum::<i128>() > funds {
            lines.into_iter().for_each(|request| self.hold(cx, request));
        }
    }

    /// Takes a request out of line until the member [confirms](Self::confirm) or releases it.
    pub fn hold(&mut self, cx: &mut Context, request: RequestId) {
        if let Some(Stage::Tracing(mut trace)) = self.payments.get(request).map(|it| it.stage) {
            trace.is_doubtful = true;
            return self.payments.move_to(cx, request, Stage::Tracing(trace));
        }
        let may_be_paid =
            |it: &Keyed| matches!(it.stage, Stage::InLine | Stage::Rejoining) && !it.wants_release;
        if !self.payments.get(request).is_some_and(may_be_paid) {
            return;
        }
        // The device is then as if it had started on a backup from before it signed, and must claim.
        let is_signed = self.payments.line().take(self.chain().count()).any(|(it, _)| it == request);
        if is_signed && self.account.signed.is_some_and(|it| it.is_for_request()) {
            self.held.end(cx.writes);
            self.phase = None;
            self.account.forget_signed();
            self.save(cx);
        }
        self.payments.move_to(cx, request, Stage::Held);
        self.rejoin(cx);
    }

    /// The member still wants a held request paid, and so wants this handset to hold the account. Any other is left as it is.
    pub fn confirm(&mut self, cx: &mut Context, request: RequestId) {
        if self.payments.get(request).is_some_and(|it| it.stage == Stage::Held) {
            self.take_back(cx);
            self.confirmed.insert(request);
            self.payments.move_to(cx, request, Stage::Rejoining);
            self.rejoin(cx);
        }
    }

    pub(super) fn rejoin(&mut self, cx: &mut Context) {
        if self.account.signed.is_none() {
            self.payments.rejoin(cx);
        }
    }
}

//! When a device asks the member whether a pending request is still wanted.
//!
//! A device that was given up for lost can come back with requests that the member has made again elsewhere. An old backup
//! meets the same orders, from a life that it has forgotten, and there the requests are wanted. Only the member can tell which
//! it is. So the request is *held*: it stays pending, later ones pass it, and the device neither signs nor releases it unasked.

use alloc::vec::Vec;

use harrow_base::{Duration, RequestId, Time};

use super::Payer;
use super::tracing::may_be_first_try;
use crate::papers::{Mark, Order};
use crate::wallet::{Context, Keyed, Stage};

/// For this long after the member has keyed a request in or confirmed it, they are taken to be waiting for it.
const ATTENDED: Duration = Duration::from_secs(900);

/// What shows that the account has been used without this disk.
#[derive(Clone, Copy)]
pub(super) enum Elsewhere<'a> {
    /// An order that it does not know, with the date of its certificate if that was seen.
    Order(&'a Order, Option<Time>),
    /// Numbers whose orders it has not seen.
    Skipped,
}

impl Payer {
    pub(super) fn hold_doubtful(&mut self, cx: &mut Context, sign: Elsewhere) {
        let doubtful = self.payments.open().filter(|&(request, it)| self.is_doubtful(cx, request, it, sign));
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.hold(cx, request);
        }
    }

    /// Whether the member may have settled this request some other way.
    fn is_doubtful(&self, cx: &Context, request: RequestId, keyed: &Keyed, sign: Elsewhere) -> bool {
        let keyed_at = self.payments.is_fresh(keyed).then_some(keyed.keyed_at);
        let asked_at = self.confirmed.get(&request).copied().or(keyed_at);
        match (sign, asked_at.map(|at| cx.now.since(at)).filter(|&waited| waited < ATTENDED)) {
            (Elsewhere::Skipped, waited) => waited.is_none(),
            (Elsewhere::Order(order, _), _)
                if may_be_first_try(order, &keyed.purchase) && self.may_be_repeat(request, keyed) =>
            {
                true
            }
            // Another handset has taken over since, however soon, and has shown the member a balance without this request.
            (Elsewhere::Order(order, Some(date)), Some(waited))
                if self.may_be_rivals(order)
                    && order.mark.is_some_and(Mark::takes_over)
                    && cx.date.since(date) < waited =>
            {
                true
            }
            // Otherwise only the very same payment, and not if it is just the past that the device is catching up with.
            (Elsewhere::Order(order, date), Some(waited)) => {
                let span = if self.is_unfenced { waited } else { ATTENDED };
                order.payment() == Some(keyed.purchase.payment())
                    && date.map_or(!self.is_unfenced, |date| cx.date.since(date) <= span)
            }
            // The payee has been paid, or another handset has shown the member a balance without this request.
            (Elsewhere::Order(order, _), None) => {
                order.payment().is_some_and(|(payee, _)| payee == keyed.purchase.payee)
                    || order.is_unique() && self.may_be_rivals(order)
            }
        }
    }

    /// Whether a client may have repeated it, and the member has not said otherwise.
    pub(super) fn may_be_repeat(&self, request: RequestId, keyed: &Keyed) -> bool {
        keyed.may_be_repeat(request) && !self.confirmed.contains_key(&request)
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
            (self.held, self.phase) = (None, None);
            self.account.forget_signed();
            self.save(cx);
        }
        self.payments.move_to(cx, request, Stage::Held);
        self.rejoin(cx);
    }

    /// The member still wants a held request paid. Any other is left as it is.
    pub fn confirm(&mut self, cx: &mut Context, request: RequestId) {
        if self.payments.get(request).is_some_and(|it| it.stage == Stage::Held) {
            self.confirmed.insert(request, cx.now);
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

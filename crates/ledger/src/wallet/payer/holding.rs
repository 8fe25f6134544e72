//! When a device asks the member whether a pending request is still wanted.
//!
//! A device that was given up for lost can come back with requests that the member has made again elsewhere. An old backup
//! meets the same orders, from a life that it has forgotten, and there the requests are wanted. Only the member can tell which
//! it is. So the request is *held*: it stays pending, later ones pass it, and the device neither signs nor releases it unasked.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};

use super::Payer;
use crate::papers::{Order, Stamp};
use crate::rules::DATES_BELIEVED;
use crate::wallet::{Context, Keyed, Stage};

/// When something was done on this device, since its start.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    at: Time,
    /// The date by radio, if it had one.
    on: Option<Time>,
}

impl Moment {
    pub fn of(cx: &Context) -> Self {
        Self { at: cx.now, on: cx.has_date.then_some(cx.date) }
    }

    /// Whether a stamp of this date is from before it, whichever way the date has been set since.
    pub fn is_after(self, cx: &Context, stamped: Time) -> bool {
        let date = cx.date - cx.now.since(self.at);
        stamped + Stamp::UNIT <= self.on.map_or(date, |on| on.min(date))
    }
}

/// What shows that the account has been used without this disk.
#[derive(Clone, Copy)]
pub(super) enum Elsewhere<'a> {
    /// An order that it does not know, with the date of its certificate.
    Order(&'a Order, Time),
    /// Another disk's order for a request that has been repeated on this one.
    FirstTry(&'a Order),
    /// Numbers whose orders it has not seen. The history shows the latest that could hold a request, so these are older.
    Skipped,
}

impl Payer {
    pub(super) fn hold_doubtful(&mut self, cx: &mut Context, sign: Elsewhere) {
        let doubtful = self.payments.open().filter(|&(request, it)| self.is_doubtful(cx, request, it, sign));
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.hold(cx, request);
        }
    }

    /// Whether only the stamp of a payment at the open number would keep a request from being held. That is an
    /// aggregator's word, so the device passes the number by the history, which has the witnesses' own dates.
    pub fn must_have_dated(&self, cx: &Context, order: &Order, stamp: Stamp) -> bool {
        let hangs_on_stamp = |(request, keyed): (_, &Keyed)| {
            let is_doubtful = |date| self.is_doubtful(cx, request, keyed, Elsewhere::Order(order, date));
            keyed.stage != Stage::Held
                && !keyed.wants_release
                && is_doubtful(cx.date)
                && !is_doubtful(stamp.time())
        };
        order.payment().is_some()
            && self.account.signed != Some(*order)
            && self.request_for(order).is_none()
            && self.payments.open().any(hangs_on_stamp)
    }

    /// Whether the member may have settled this request some other way: since they made it, its payee may have been paid,
    /// or another handset may have shown them a balance without it.
    fn is_doubtful(&self, cx: &Context, request: RequestId, keyed: &Keyed, sign: Elsewhere) -> bool {
        let keyed_at =
            self.payments.is_fresh(keyed).then_some(Moment { at: keyed.keyed_at, on: keyed.keyed_on });
        let asked_at = self.confirmed.get(&request).copied().or(keyed_at);
        let asked_at = asked_at.filter(|it| cx.now.since(it.at) < DATES_BELIEVED);
        let (order, date) = match sign {
            Elsewhere::Order(order, date) => (order, date),
            Elsewhere::FirstTry(order) => return self.may_be_duplicate(request, keyed, order),
            Elsewhere::Skipped => return asked_at.is_none(),
        };
        let is_rivals = self.may_be_rivals(order);
        let may_replace = order.pays(keyed.purchase.payee) || is_rivals && order.takes_over();
        // A guest is the usual way to pay again, and the member's own handset seldom has to catch up on one. So its stamp
        // is never believed.
        let is_sign = match asked_at.filter(|_| self.is_guest || !order.is_from_guest()) {
            Some(asked_at) => may_replace && !asked_at.is_after(cx, date),
            None => may_replace || is_rivals && order.is_unique(),
        };
        is_sign || self.may_be_duplicate(request, keyed, order)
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
            self.confirmed.insert(request, Moment::of(cx));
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

//! What a device makes of a certificate for its open number, whoever signed the order.

use harrow_base::{RequestId, Time};

use super::holding::Elsewhere;
use super::{Account, DeviceState, Payer};
use crate::papers::{Certificate, Deed, Order, Reason, Verified};
use crate::wallet::{Context, Epoch, Keyed, Passed};

/// How a number was settled.
#[derive(Clone, Copy)]
pub struct Settled {
    pub order: Order,
    /// The date of its stamp.
    pub date: Time,
    /// The request that the order has ended, if this device knows it.
    pub request: Option<RequestId>,
    /// It was made on this device since the start.
    pub is_fresh: bool,
    /// Another device made it, or a life that this one has forgotten.
    pub is_foreign: bool,
    /// If it is a payment, it may be a refund that does not say so.
    pub may_hide_refund: bool,
}

impl Payer {
    /// Moves on by one number, if the certificate settles the open one.
    pub fn settle(&mut self, cx: &mut Context, certificate: Verified<&Certificate>) -> Option<Settled> {
        let (place, &order) = certificate.order_of(self.member, self.account.next)?;
        (!self.is_blank() && certificate.certifies(place))
            .then(|| self.pass(cx, order, Some(&certificate), certificate.batch.stamp.time(), false))
    }

    /// The open number is settled by this order, as its certificate or else the history has shown.
    pub(super) fn pass(
        &mut self,
        cx: &mut Context,
        order: Order,
        certificate: Option<&Certificate>,
        date: Time,
        has_payee_left: bool,
    ) -> Settled {
        let keeps_epoch = [self.account.signed, self.wish()].contains(&Some(order));
        // A repeated request has the mark that it had in a forgotten life.
        let is_of_this_run = |request, keyed: &Keyed| {
            self.payments.is_fresh(keyed)
                && (keeps_epoch && self.held.epoch().is_some() || !keyed.may_be_repeat(request))
        };
        let known =
            self.request_for(&order).map(|(request, keyed)| (request, is_of_this_run(request, keyed)));
        let request = known.map(|(request, _)| request);
        let is_own_fence =
            matches!(order.deed, Deed::Void(Reason::Fence) | Deed::Heed { .. } | Deed::Lease(_))
                && self.account.signed == Some(order);
        let bears_fence_mark = order.mark.zip(self.fence_mark).is_some_and(|(mark, drawn)| mark.names(drawn));
        let is_fresh = known.map_or(bears_fence_mark, |(_, is_fresh)| is_fresh);
        let is_foreign = known.is_none() && !is_own_fence;

        self.note_heeded(cx, &order);
        self.leases.note_settled(cx.writes, &order);
        if is_foreign {
            self.lapse_look_alikes(cx, &order);
            self.lapse_put_off(cx, &order);
            self.past.note(cx, order, date, has_payee_left);
        }
        // A handset that was given the same request signs it alike, unless an epoch tells the two apart.
        let may_be_repeat =
            request.is_some_and(|it| self.payments.get(it).is_some_and(|keyed| keyed.may_be_repeat(it)));
        let passed = if !order.takes_over() {
            (is_foreign && !order.is_from_guest()).then_some(Passed::Forgotten)
        } else if keeps_epoch {
            (self.held.epoch().is_some() || bears_fence_mark).then_some(Passed::OwnTakeover(order.seq))
        } else {
            // It may have signed that itself, and let go of it as the request was held. It then takes over afresh.
            (request.is_none() || !self.has_claimed_round_of(&order)).then_some(Passed::Takeover)
        };
        if is_foreign || order.takes_over() && !keeps_epoch {
            self.suspect_lag();
        } else if is_fresh && order.mark.is_some() && !self.is_blank() {
            self.set_state(DeviceState::Current);
        }
        if !keeps_epoch {
            self.held.end(cx.writes);
        }
        // Whoever signed it may be gone, so any device that is shown a payment's certificate sees it to the payee.
        if let Some(certificate) = order.payment().and(certificate) {
            self.owe(cx, request, order, certificate);
        }
        if let Some(request) = request.filter(|&it| !keeps_epoch && self.is_repeat_of(it, date)) {
            self.payments.note_first_try(cx, request, date);
        }
        request.inspect(|&request| self.payments.end_by(cx, request, &order));
        let may_hide_refund = is_foreign && self.may_be_unnamed_refund(&order);

        // What was signed ahead was signed on condition of this order, and lapses if another took its number.
        let mut ahead = core::mem::take(&mut self.account.ahead);
        ahead.truncate(if self.account.signed == Some(order) { ahead.len() } else { 0 });
        let account = Account {
            next: order.seq + 1,
            spent: self.account.spent + order.amount(),
            last_was_foreign: is_foreign,
            last: certificate.cloned(),
            signed: (!ahead.is_empty()).then(|| ahead.remove(0)),
            ahead,
            round: 0,
            epoch: self.account.epoch.after(&order),
            claimed: None,
        };
        self.move_on(cx, account);
        passed.inspect(|&passed| self.note_passed(cx, passed, Some(date)));
        // A guest works beside whichever handset holds the account.
        if passed == Some(Passed::Takeover) && !self.is_guest {
            self.hold_doubtful(cx, Elsewhere::Unknown);
        } else if is_foreign {
            self.hold_doubtful(cx, Elsewhere::Order(&order));
        } else if may_be_repeat && !keeps_epoch {
            self.hold_doubtful(cx, Elsewhere::FirstTry(&order));
        }
        Settled { order, date, request, is_fresh, is_foreign, may_hide_refund }
    }

    /// For an order at the open number. Before claims, a refund did not name its payment. A guest never made one.
    pub(super) fn may_be_unnamed_refund(&self, order: &Order) -> bool {
        self.account.epoch == Epoch::First && !order.is_extended() && !order.is_from_guest()
    }

    /// The request that a certified order stands for, if it is one that this device knows.
    pub(super) fn request_for(&self, order: &Order) -> Option<(RequestId, &Keyed)> {
        let epoch = self.account.epoch.after(order);
        self.payments.unended().find(|(_, it)| it.is_ended_by(order, epoch))
    }

    /// Owes a payment's certificate to its payee.
    pub(super) fn owe(
        &mut self,
        cx: &mut Context,
        request: Option<RequestId>,
        order: Order,
        certificate: &Certificate,
    ) {
        let memo = request.and_then(|request| self.payments.get(request)?.purchase.memo());
        self.deliveries.add(cx, (order, certificate.clone(), request, memo), &self.secret);
    }

    /// Leaves the open number behind.
    pub(super) fn move_on(&mut self, cx: &mut Context, account: Account) {
        (self.account, self.phase, self.claim) = (account, None, None);
        self.save(cx);
        self.rejoin(cx);
    }
}

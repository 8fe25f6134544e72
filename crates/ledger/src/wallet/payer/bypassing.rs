//! What a device makes of a [`Bypass`] of its open number. It counts the sum that is held back as spent.
//!
//! A request whose order is undecided lapses. Another copy of the disk may be shown a rival's certificate in the bypass's
//! place, or a bypass that rules the order out, and would sign the request again. So a void records the lapse, and the
//! request is pending until that is certified.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Charter, MemberId};

use super::holding::Elsewhere;
use super::tracing::may_be_first_try;
use super::{Account, Payer};
use crate::papers::{Bypass, Order};
use crate::wallet::{Binding, Context, Epoch, Keyed, Stage};

/// Each account's latest, for witnesses that missed it.
const BYPASSES: Table<MemberId, Bypass> = Table::new(0x4b);

pub(super) fn load_bypass(member: MemberId, disk: &Disk) -> Result<Option<Bypass>, Damaged> {
    Ok(BYPASSES.load::<BTreeMap<_, _>>(disk)?.remove(&member))
}

impl Payer {
    /// Moves on by one number, if this is a true bypass of the open one. Returns those who may have been refunded there by
    /// an order that this device does not know.
    pub fn hear_bypass(&mut self, cx: &mut Context, bypass: &Bypass) -> Option<Vec<MemberId>> {
        let is_open = bypass.number() == (self.member, self.account.next) && !self.is_blank();
        if !is_open || !bypass.is_proof(cx.charter, cx.verifier) {
            return None;
        }
        let (mut requests, mut unknown, mut refunded) = (Vec::new(), Vec::new(), Vec::new());
        let may_begin_epoch = bypass.undecided().iter().any(|order| order.round > 0);
        let mut epoch = if may_begin_epoch { Epoch::Unknown } else { self.account.epoch };
        for order in bypass.undecided() {
            let request = self.request_for(&order).map(|(it, _)| it);
            requests.extend(request);
            if request.is_some() {
                // An order that was chained to this one may yet be finished.
                epoch = self.account.epoch.after(&order);
            } else {
                let may_refund = order.paid_for.refund_of().is_some() || self.may_be_unnamed_refund(&order);
                refunded.extend(order.payment().filter(|_| may_refund).map(|(payee, _)| payee));
                self.lapse_look_alikes(cx, &order);
                unknown.push(order);
            }
        }
        if bypass.undecided().iter().any(|order| order.lease().is_some()) {
            self.leases.note_unseen(cx.writes);
        }
        // A request whose order may have a certificate is never signed again.
        requests.iter().for_each(|&request| self.payments.move_to(cx, request, Stage::Lapsing));
        BYPASSES.put(cx.writes, &self.member, bypass);
        self.held.end(cx.writes);
        self.bypass = Some(bypass.clone());
        let account = Account {
            next: self.account.next + 1,
            spent: self.account.spent + bypass.held(),
            last_was_foreign: requests.is_empty(),
            epoch,
            ..Account::default()
        };
        self.move_on(cx, account);
        self.suspect_lag();
        unknown.iter().for_each(|order| self.hold_doubtful(cx, Elsewhere::Order(order)));
        Some(refunded)
    }

    /// For an order that this device does not know. One that was chained to an undecided order is finished even if that
    /// loses its number, and the history then gives it the wrong epoch. So in an account that can have been bypassed, an
    /// order with no id may stand for any request with its number, payee and sum.
    pub(super) fn may_stand_for(&self, order: &Order, keyed: &Keyed, charter: &Charter) -> bool {
        matches!(keyed.binding, Binding::Slot(_, seq) if seq == order.seq)
            && order.mark.is_none()
            && order.payment() == Some(keyed.purchase.payment())
            && Bypass::allowance(self.member, charter) > 0
    }

    /// For a certified order that this device does not know.
    pub(super) fn lapse_put_off(&mut self, cx: &mut Context, order: &Order) {
        let put_off =
            self.payments.open().filter(|(_, keyed)| keyed.is_put_off_by(order, self.account.epoch));
        for request in Vec::from_iter(put_off.map(|(request, _)| request)) {
            self.payments.move_to(cx, request, Stage::Lapsing);
        }
    }

    pub(super) fn lapse_look_alikes(&mut self, cx: &mut Context, order: &Order) {
        let alike = self.payments.open().filter(|&(request, keyed)| {
            self.may_stand_for(order, keyed, cx.charter)
                || self.is_released_repeat(request, keyed) && may_be_first_try(order, &keyed.purchase)
        });
        for request in Vec::from_iter(alike.map(|(request, _)| request)) {
            self.payments.move_to(cx, request, Stage::Lapsing);
        }
    }
}

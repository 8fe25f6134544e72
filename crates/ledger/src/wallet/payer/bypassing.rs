//! What a device makes of a [`Bypass`] of its open number. It counts the sum that is held back as spent.
//!
//! A request whose order is undecided lapses. Another copy of the disk may be shown a rival's certificate in the bypass's
//! place, or a bypass that rules the order out, and would sign the request again. So a void records the lapse, and the
//! request is pending until that is certified.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;

use super::{Account, Payer};
use crate::papers::{Bypass, Order};
use crate::wallet::{Context, Stage};

/// Each account's latest, for witnesses that missed it.
const BYPASSES: Table<MemberId, Bypass> = Table::new(0x4b);

pub(super) fn load_bypass(member: MemberId, disk: &Disk) -> Result<Option<Bypass>, Damaged> {
    Ok(BYPASSES.load::<BTreeMap<_, _>>(disk)?.remove(&member))
}

/// What may have been paid at a bypassed number.
#[derive(Default)]
pub struct Bypassed {
    /// These are lapsing.
    pub requests: Vec<RequestId>,
    /// The payees of the orders that stand for no request of this device's.
    pub other_payees: Vec<MemberId>,
}

impl Payer {
    /// Moves on by one number, if this is a true bypass of the open one. `traced_as` finds an order's request among those that
    /// were [set aside](Self::set_aside).
    pub fn hear_bypass(
        &mut self,
        cx: &mut Context,
        bypass: &Bypass,
        traced_as: impl Fn(&Self, &Order) -> Option<RequestId>,
    ) -> Option<Bypassed> {
        let is_open = bypass.number() == (self.member, self.account.next) && !self.is_blank;
        if !is_open || !bypass.is_proof(cx.charter, cx.verifier) {
            return None;
        }
        let mut bypassed = Bypassed::default();
        for order in bypass.undecided() {
            let request = self.request_for(&order).map(|(it, _)| it).or_else(|| traced_as(self, &order));
            bypassed.requests.extend(request);
            if request.is_none() {
                bypassed.other_payees.extend(order.payment().map(|(payee, _)| payee));
                self.lapse_look_alikes(cx, &order);
            }
        }
        // A request whose order may have a certificate is never signed again.
        bypassed.requests.iter().for_each(|&request| self.move_unended(cx, request, Stage::Lapsing));
        BYPASSES.put(cx.writes, &self.member, bypass);
        (self.is_sole_signer, self.bypass) = (false, Some(bypass.clone()));
        let account = Account {
            next: self.account.next + 1,
            spent: self.account.spent + bypass.held(),
            // An unmarked order that was chained to the member's own is still known by its turn.
            last_was_foreign: bypassed.requests.is_empty(),
            must_read_first: true,
            ..Account::default()
        };
        self.move_on(cx, account);
        Some(bypassed)
    }

    /// For an order that this device does not know, and that was or may have been finished in a later round.
    /// An unmarked order is known only by its turn. But one that was chained to an undecided order is finished even if that
    /// loses its number, and then it is out of turn. So it may stand for any request with its payee and sum.
    pub(super) fn lapse_look_alikes(&mut self, cx: &mut Context, order: &Order) {
        if order.mark.is_some()
            || order.payment().is_none()
            || Bypass::allowance(self.member, cx.charter) == 0
        {
            return;
        }
        let alike = self.payments.line().filter(|(_, keyed)| !keyed.must_mark && keyed.fits(order));
        for request in Vec::from_iter(alike.map(|(request, _)| request)) {
            self.payments.move_to(cx, request, Stage::Lapsing);
        }
    }
}

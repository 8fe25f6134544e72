//! What a purse makes of a [`Bypass`] of its open number. It counts the sum that is held back as spent.
//!
//! A request whose order is undecided lapses. Another copy of the disk may be shown a rival's certificate in the bypass's
//! place, or a bypass that rules the order out, and would sign the request again. So a void records the lapse, and the
//! request is pending until that is certified.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Address, MemberId, Urgency};

use super::{Account, FENCE_DELAY, Purse};
use crate::papers::{Bypass, Order};
use crate::turn::Turn;
use crate::wallet::payments::Stage;

/// Each account's latest, for witnesses that missed it.
const BYPASSES: Table<MemberId, Bypass> = Table::new(0x4b);

pub(super) fn load_bypass(member: MemberId, disk: &Disk) -> Result<Option<Bypass>, Damaged> {
    Ok(BYPASSES.load::<BTreeMap<_, _>>(disk)?.remove(&member))
}

impl Purse {
    /// For an order that this device does not know, and that was or may have been finished in a later round.
    /// An unmarked order is known only by its turn. But one that was chained to an undecided order is finished even if that
    /// loses its number, and then it is out of turn. So it may stand for any request with its payee and sum.
    pub(super) fn lapse_look_alikes(&mut self, turn: &mut Turn, order: &Order) {
        if order.mark.is_some() || Bypass::allowance(self.member, turn.charter) == 0 {
            return;
        }
        let alike = self.payments.line().filter(|(_, keyed)| {
            !keyed.must_mark && order.payment() == Some((keyed.purchase.payee, keyed.purchase.amount))
        });
        for request in Vec::from_iter(alike.map(|(request, _)| request)) {
            self.payments.move_to(turn, request, Stage::Lapsing);
        }
    }

    pub(super) fn hear_bypass(&mut self, turn: &mut Turn, bypass: &Bypass) {
        let is_open = bypass.number() == (self.member, self.account.next) && !self.is_blank;
        if !is_open || !bypass.is_proof(turn.charter, turn.verifier) {
            return;
        }
        // A request whose order may have a certificate is never signed again.
        let mut requests = Vec::new();
        for order in bypass.undecided() {
            let request = self.request_for(&order).map(|(it, _)| it).or_else(|| self.traced_as(&order));
            if let Some((payee, _)) = order.payment().filter(|_| request.is_none()) {
                self.note_forgotten_payment(turn, Some(payee));
            }
            requests.extend(request);
            if request.is_none() {
                self.lapse_look_alikes(turn, &order);
            }
        }
        for &request in &requests {
            self.payments.move_to(turn, request, Stage::Lapsing);
            self.end_trace(turn, request);
        }
        self.account = Account {
            next: self.account.next + 1,
            spent: self.account.spent + bypass.held(),
            // An unmarked order that was chained to the member's own is still known by its turn.
            last_was_foreign: requests.is_empty(),
            must_read_first: true,
            ..Account::default()
        };
        (self.attempt, self.is_sole_signer, self.bypass) = (None, false, Some(bypass.clone()));
        if !self.is_guest {
            self.fence_at = self.fence_at.or_else(|| Some(turn.after_about(FENCE_DELAY)));
        }
        BYPASSES.put(turn.writes(), &self.member, bypass);
        self.save(turn);
        self.show_last(turn, Address::Ward(self.ward), Urgency::Payment);
    }
}

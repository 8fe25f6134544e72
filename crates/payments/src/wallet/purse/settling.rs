//! What a purse makes of a certificate for its open number, whoever signed the order.

use harrow_base::RequestId;

use super::{Account, FENCE_DELAY, Purse};
use crate::papers::{Certificate, Deed, Order, Reason};
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;
use crate::wallet::payments::Keyed;

impl Purse {
    /// Says whether the certificate concerned this member.
    pub(in crate::wallet) fn hear_certificate(
        &mut self,
        turn: &mut Turn,
        heard: &Heard,
        bustle: &Bustle,
    ) -> bool {
        // A receipt under a key that has been moved could only stop its payer from finding the member's new handset.
        let is_paid = !self.is_retired && self.till.hear_certificate(turn, heard, bustle);
        let (certificate, mut is_payer) = (heard.certificate, false);
        while let Some((place, order)) =
            certificate.order_of(self.member, self.account.next).filter(|_| !self.is_blank)
        {
            is_payer = true;
            if !certificate.certifies(place) {
                self.hear_refusal(turn, heard, place);
                break;
            } else if !heard.is_genuine(turn) {
                break;
            }
            self.settle(turn, *order, certificate, bustle);
        }
        // Another device has gone on with the account. An order that is signed will find that out for itself.
        let may_fence =
            !self.is_guest && !self.is_blank && self.account.signed.is_none() && self.fence_at.is_none();
        let is_later = |(_, order): (_, &Order)| order.payer == self.member && order.seq > self.account.next;
        let is_behind = may_fence && certificate.certified().any(is_later) && heard.is_genuine(turn);
        if is_behind {
            self.fence_at = Some(turn.now);
        }
        let is_found = !self.traces.is_empty() && self.find_traced(turn, heard, bustle);
        is_paid || is_payer || is_found || is_behind
    }

    /// The request that a certified order stands for, if it is one that this device knows.
    pub(super) fn request_for(&self, order: &Order) -> Option<(RequestId, &Keyed)> {
        let is_same_sum = |keyed: &Keyed| {
            order.payment().is_none_or(|sum| sum == (keyed.purchase.payee, keyed.purchase.amount))
        };
        match order.mark {
            Some(mark) => {
                let mut pending = self.payments.line().chain(self.payments.lapsing());
                pending.find(|(_, it)| mark.names(it.mark) && is_same_sum(it) || it.is_lapsed_by(order))
            }
            // Only a device that signed the order before, and has not restarted since, leaves one unmarked.
            None => self.payments.oldest_in_line().filter(|(_, keyed)| {
                order.payment().is_some()
                    && is_same_sum(keyed)
                    && !keyed.must_mark
                    && !self.account.last_was_foreign
            }),
        }
    }

    fn settle(&mut self, turn: &mut Turn, order: Order, certificate: &Certificate, bustle: &Bustle) {
        let known = self.request_for(&order).map(|(request, keyed)| (request, self.payments.is_fresh(keyed)));
        self.note_heeded(turn, &order);
        let is_own_fence = matches!(order.deed, Deed::Void(Reason::Fence) | Deed::Heed { .. })
            && self.account.signed == Some(order);
        let is_fresh = known
            .map_or(order.mark.is_some_and(|mark| mark.random == self.fence_mark), |(_, is_fresh)| is_fresh);
        let last_was_foreign = known.is_none() && !is_own_fence;
        // Another copy may have let it pass an older request. To a backup that holds only that one, it is foreign.
        let is_in_turn = known.is_none_or(|(it, _)| self.payments.oldest_in_line().unzip().0 == Some(it));
        self.is_sole_signer = is_fresh && is_in_turn && (order.mark.is_some() || self.is_sole_signer);
        if last_was_foreign && certificate.batch.round > 0 {
            self.lapse_look_alikes(turn, &order);
        }
        if last_was_foreign {
            self.meet_foreign_order(turn, &order, &certificate.batch);
        } else if is_fresh {
            self.lookout.note_own_order();
        }
        if last_was_foreign && !self.is_guest {
            self.fence_at = self.fence_at.or_else(|| Some(turn.after_about(FENCE_DELAY)));
        } else if is_fresh && order.mark.is_some() {
            (self.fence_at, self.scrub_fence_at) = (None, None);
            (self.appointment, self.is_unfenced) = (None, false);
            self.note_caught_up(turn);
        }

        let request = known.map(|(request, _)| request);
        // Whoever signed it may be gone, so any device with the key sees every payment to its payee.
        if order.payment().is_some() {
            let known =
                request.and_then(|request| Some((request, self.payments.get(request)?.purchase.memo())));
            self.deliveries.add(turn, &self.secret, order, certificate.clone(), known, bustle);
        }
        if let Some((payee, _)) = order.payment().filter(|_| request.is_none() && !order.is_from_guest()) {
            self.note_forgotten_payment(turn, Some(payee));
        }
        if order.payment().is_none() || request.is_none() {
            self.keep_spare(turn, certificate);
        }
        if let Some(request) = request {
            self.payments.end_by(turn, request, &order);
            self.end_trace(turn, request);
        }
        let (next, spent, last) =
            (order.seq + 1, self.account.spent + order.amount(), Some(certificate.clone()));
        // What was signed ahead was signed on condition of this order, and lapses if another took its number.
        let mut ahead = core::mem::take(&mut self.account.ahead);
        ahead.truncate(if self.account.signed == Some(order) { ahead.len() } else { 0 });
        let signed = (!ahead.is_empty()).then(|| ahead.remove(0));
        let must_read_first = last_was_foreign || self.account.must_read_first && !is_fresh;
        self.account =
            Account { next, spent, last_was_foreign, must_read_first, last, signed, ahead, round: 0 };
        self.attempt = None;
        if last_was_foreign && order.payment().is_some() {
            self.note_spending_elsewhere(turn, order.is_from_guest());
        }
        self.count_step(turn);
        self.evidence.trust();
        self.save(turn);
    }
}

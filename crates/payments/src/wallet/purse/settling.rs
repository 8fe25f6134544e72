//! What a purse does once a certificate or a bypass has ended its open number.

use harrow_charter::{Address, Urgency};
use harrow_ledger::wallet::Settled;

use super::{FENCE_DELAY, Purse};
use crate::papers::{Bypass, Certificate, Deed, Order, Reason, Verified};
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;

impl Purse {
    /// Says whether the certificate concerned this member.
    pub(in crate::wallet) fn hear_certificate(
        &mut self,
        turn: &mut Turn,
        heard: &Heard,
        bustle: &Bustle,
    ) -> bool {
        self.tend_day(turn);
        // A receipt under a key that has been moved could only stop its payer from finding the member's new handset.
        let is_paid = !self.payer.is_retired() && self.till.hear_certificate(turn, heard, bustle);
        let (certificate, mut is_payer) = (heard.certificate, self.hear_claim(turn, heard));
        while let Some((place, order)) =
            certificate.order_of(self.member, self.payer.account().next).filter(|_| !self.payer.is_blank())
        {
            is_payer = true;
            if !certificate.certifies(place) {
                if self.payer.account().signed.is_some() {
                    self.hear_refusal(turn, heard, place);
                }
                break;
            } else if !heard.verify(turn).is_some_and(|certificate| self.settle(turn, certificate, bustle)) {
                if self.payer.must_have_dated(&turn.context(), order, certificate.batch.stamp)
                    && heard.is_genuine(turn)
                {
                    self.catch_up(turn.now);
                }
                break;
            }
        }
        // Another device has gone on with the account. An order that is signed will find that out for itself.
        let may_fence = !self.is_guest && self.payer.is_open_number_free() && self.fence_at.is_none();
        let is_later =
            |(_, order): (_, &Order)| order.payer == self.member && order.seq > self.payer.account().next;
        let is_behind = may_fence && certificate.certified().any(is_later) && heard.is_genuine(turn);
        if is_behind {
            self.fence_at = Some(turn.now);
        }
        let is_found = self.hear_found(turn, heard, bustle);
        is_paid || is_payer || is_found || is_behind || self.has_come_unclaimed(turn, bustle)
    }

    /// Says whether the votes were on the pending claim.
    fn hear_claim(&mut self, turn: &mut Turn, heard: &Heard) -> bool {
        let is_pending = |entry: &Order| entry.is_claim() && self.payer.in_hand() == Some(*entry);
        let Some(place) = heard.certificate.batch.orders.iter().position(is_pending) else { return false };
        if !heard.certificate.certifies(place) {
            self.hear_refusal(turn, heard, place);
        } else if heard.verify(turn).is_some_and(|it| self.payer.hear_claim(&mut turn.context(), it)) {
            (self.attempt, self.fence_at, self.appointment) = (None, None, None);
            self.account_check.note_own_order();
            self.history.note_caught_up();
        }
        true
    }

    /// Whether the disk is known to have lacked no order of the account, at some time since the start.
    pub(in crate::wallet) fn is_current(&self) -> bool {
        !self.payer.is_unfenced() || self.is_checked()
    }

    /// Says whether the certificate settled the open number.
    fn settle(&mut self, turn: &mut Turn, certificate: Verified<&Certificate>, bustle: &Bustle) -> bool {
        let (was_current, was_walking) = (self.is_current(), self.is_walking());
        self.telling.note_orders(&self.payer);
        let Some(settled @ Settled { order, request, .. }) =
            self.payer.settle(&mut turn.context(), certificate)
        else {
            return false;
        };
        self.attempt = None;
        self.telling.retract_rivals_of(turn, &order, &certificate);
        self.deliveries.begin(turn, &self.payer, order.seq, self.finishing != Some(order), bustle);
        if order.payment().is_none() || request.is_none() {
            self.keep_spare(turn, &certificate);
        }
        self.follow_settling(turn, settled, was_current);
        if settled.is_foreign && was_walking {
            self.catch_up(turn.now);
        }
        true
    }

    /// For each number that the device has passed, by its certificate or by the history.
    pub(super) fn follow_settling(&mut self, turn: &mut Turn, settled: Settled, was_current: bool) {
        let Settled { order, date, request, is_fresh, is_foreign, is_rivals, may_hide_refund } = settled;
        if let Some(request) = request.filter(|_| !is_fresh) {
            self.date_refund(turn, request, date);
        }
        if is_rivals {
            self.meet_rival(turn, &order, was_current);
        }
        if is_foreign {
            self.seek_head(turn);
        } else if is_fresh {
            self.account_check.note_own_order();
            if order.mark.is_some() {
                (self.fence_at, self.appointment) = (None, None);
            }
        }
        // The amendment for which the witnesses turned it down may have come since.
        let refused = request.filter(|_| is_fresh && order.deed == Deed::Void(Reason::Refused));
        if let Some(request) = refused.filter(|it| !self.obstacles.contains_key(it)) {
            self.note_obstacle(turn, request, 0);
        }
        if let Some((payee, _)) = order.payment().filter(|_| is_foreign) {
            if may_hide_refund {
                self.note_unnamed_refund(turn, Some(payee));
            }
            self.release_doubtful_refunds(turn);
            self.note_spending_elsewhere(turn);
        }
        self.evidence.trust();
    }

    pub(super) fn hear_bypass(&mut self, turn: &mut Turn, bypass: &Bypass) {
        let Some(refunded) = self.payer.hear_bypass(&mut turn.context(), bypass) else { return };
        self.attempt = None;
        refunded.into_iter().for_each(|payee| self.note_unnamed_refund(turn, Some(payee)));
        self.fence_soon(turn);
        self.show_last(turn, Address::Ward(self.ward), Urgency::Payment);
    }

    /// Other devices have used the account, and may have gone further. One that has only met answers to its fence finds out
    /// by a check, since two claims at one number end in another fence.
    pub(super) fn seek_head(&mut self, turn: &mut Turn) {
        if self.payer.has_met_only_answers() {
            self.fence_at = None;
            self.ask_recheck(turn.now);
        } else {
            self.fence_soon(turn);
        }
    }

    pub(super) fn fence_soon(&mut self, turn: &mut Turn) {
        if !self.is_guest {
            self.fence_at = self.fence_at.or_else(|| Some(turn.after_about(FENCE_DELAY)));
        }
    }
}

//! What a purse does once a certificate or a bypass has ended its open number.

use harrow_charter::{Address, Urgency};
use harrow_ledger::wallet::Settled;

use super::Purse;
use super::gaps::show_last;
use crate::papers::{Bypass, Certificate, Deed, Order, Reason, Verified};
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::attempt::is_walking;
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
                    self.history.catch_up(turn.now);
                }
                break;
            }
        }
        // Another device has gone on with the account. An order that is signed will find that out for itself.
        let may_fence = !self.is_guest && self.payer.is_open_number_free() && !self.claims.is_wanted();
        let is_later =
            |(_, order): (_, &Order)| order.payer == self.member && order.seq > self.payer.account().next;
        let is_behind = may_fence && certificate.certified().any(is_later) && heard.is_genuine(turn);
        if is_behind {
            self.claims.want_now(turn.now);
        }
        let is_found = self.hear_found(turn, heard, bustle);
        is_paid
            || is_payer
            || is_found
            || is_behind
            || self.claims.has_come_unclaimed(turn, &self.payer, bustle)
    }

    /// Says whether the votes were on the pending claim.
    fn hear_claim(&mut self, turn: &mut Turn, heard: &Heard) -> bool {
        let is_pending = |entry: &Order| entry.is_claim() && self.payer.in_hand() == Some(*entry);
        let Some(place) = heard.certificate.batch.orders.iter().position(is_pending) else { return false };
        if !heard.certificate.certifies(place) {
            self.hear_refusal(turn, heard, place);
        } else if heard.verify(turn).is_some_and(|it| self.payer.hear_claim(&mut turn.context(), it)) {
            self.attempt = None;
            self.claims.note_certified();
            self.account_check.note_own_order();
            self.history.note_caught_up();
        }
        true
    }

    /// Says whether the certificate settled the open number.
    fn settle(&mut self, turn: &mut Turn, certificate: Verified<&Certificate>, bustle: &Bustle) -> bool {
        let (was_current, was_walking) = (self.is_current(), is_walking(&self.payer));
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
            self.gaps.keep_spare(turn, &certificate);
        }
        self.follow_settling(turn, settled, was_current);
        if settled.is_foreign && was_walking {
            self.history.catch_up(turn.now);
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
                self.claims.note_certified();
            }
        }
        // The amendment for which the witnesses turned it down may have come since.
        let refused = request.filter(|_| is_fresh && order.deed == Deed::Void(Reason::Refused));
        if let Some(request) = refused.filter(|it| self.refusals.obstacle(*it).is_none()) {
            self.refusals.note_obstacle(turn, &self.payer, &self.till, request, 0);
        }
        if let Some((payee, _)) = order.payment().filter(|_| is_foreign) {
            if may_hide_refund {
                self.note_unnamed_refund(turn, Some(payee));
            }
            self.release_doubtful_refunds(turn);
            self.rivals.note_spending_elsewhere(turn, &self.payer, &mut self.till);
        }
        self.evidence.trust();
    }

    pub(super) fn hear_bypass(&mut self, turn: &mut Turn, bypass: &Bypass) {
        let Some(refunded) = self.payer.hear_bypass(&mut turn.context(), bypass) else { return };
        self.attempt = None;
        refunded.into_iter().for_each(|payee| self.note_unnamed_refund(turn, Some(payee)));
        self.claims.want_soon(turn);
        show_last(turn, &self.payer, Address::Ward(self.ward), Urgency::Payment);
    }
}

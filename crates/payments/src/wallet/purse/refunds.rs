//! The refunds of a taking never pass its sum, even on a handset that is blank, was restored from a backup, or shares its key with another.
//!
//! A refund names its payment in its order. A new order is certified only once the device has passed every number before it,
//! and so has seen every refund. It makes no other of a payment that has one which this disk did not make.
//!
//! A refund from before claims names nothing, and the ward may have lost some history. The payees who may have had such a refund
//! are refunded only what `suspicion.rs` proves new. A guest makes no refund, whatever takings a backup has given it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_charter::{Amount, MemberId, WardId};
use harrow_ledger::wallet::Stage;

use super::Purse;
use crate::papers::PaidFor;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::client::{Outcome, Payment, Purchase, Taking};

/// The refunds that have moved money or still may, by the payee, payer and number of the taking that they give back.
pub struct Refunds(BTreeMap<(MemberId, MemberId, Seq), Vec<Payment>>);

impl Refunds {
    pub fn among(payments: Vec<Payment>) -> Self {
        let mut refunds = BTreeMap::<_, Vec<_>>::new();
        for payment in payments.into_iter().filter(|it| matches!(it.outcome, None | Some(Outcome::Completed)))
        {
            if let Purchase { payer, payee, paid_for: PaidFor::Refund(seq), .. } = payment.purchase {
                refunds.entry((payer, payee, seq)).or_default().push(payment);
            }
        }
        Self(refunds)
    }

    /// Oldest first.
    pub fn of(&self, taking: &Taking) -> &[Payment] {
        self.0.get(&(taking.payee, taking.payer, taking.seq)).map_or(&[], Vec::as_slice)
    }

    /// What can still be refunded.
    pub fn left_of(&self, taking: &Taking) -> Amount {
        let given: u64 = self.of(taking).iter().map(|refund| refund.purchase.amount.hundredths()).sum();
        taking.amount.hundredths().saturating_sub(given).try_into().unwrap_or(Amount::ZERO)
    }
}

impl Purse {
    /// Whether a payment that this device has no record of may have been the refund of this taking.
    pub(in crate::wallet) fn may_have_refunded(&self, payer: MemberId, seq: Seq) -> bool {
        self.is_guest
            || self.payer.has_past_refund(payer, seq)
            || self.till.held(payer, seq).is_none_or(|held| held.may_be_refunded)
    }

    pub(super) fn may_refund_twice(&self, purchase: &Purchase) -> bool {
        matches!(purchase.paid_for, PaidFor::Refund(seq) if self.may_have_refunded(purchase.payee, seq))
    }

    /// For one that is held.
    pub(super) fn is_doubtful_refund(&self, purchase: &Purchase) -> bool {
        self.may_refund_twice(purchase) || self.refunds_pass_taking(purchase, purchase.amount)
    }

    /// Whether the refunds of the same taking that are not held, and so much more, would. Since they were keyed in, a repeat
    /// may have turned out to have given back more.
    fn refunds_pass_taking(&self, purchase: &Purchase, more: Amount) -> bool {
        let PaidFor::Refund(seq) = purchase.paid_for else { return false };
        let all = self.payer.payments().oldest_first().into_iter().map(|(_, it)| it);
        let unheld = all.filter(|it| {
            (it.purchase.payee, it.purchase.paid_for) == (purchase.payee, purchase.paid_for)
                && (it.is_paid() || !matches!(it.stage, Stage::Held | Stage::Done(_)))
        });
        let given: i128 = unheld.map(|it| it.purchase.amount).chain([more]).map(i128::from).sum();
        self.till.held(purchase.payee, seq).is_some_and(|it| given > it.taking.amount.into())
    }

    /// Whether it is a refund that would, with those that this device knows of, give back more than was paid.
    pub(super) fn refunds_too_much(&self, purchase: &Purchase) -> bool {
        let PaidFor::Refund(seq) = purchase.paid_for else { return false };
        let refunds = Refunds::among(self.list_payments());
        self.till.held(purchase.payee, seq).is_none_or(|held| purchase.amount > refunds.left_of(&held.taking))
    }

    /// A payment that is not on this disk may have been a refund to this member, or if `None` to anyone.
    /// A guest notes it too, since a till may be restored from its disk.
    pub(super) fn note_unnamed_refund(&mut self, turn: &mut Turn, payee: Option<MemberId>) {
        self.till.suspicion.add(payee, turn.charter);
        self.till.suspicion.save(self.member, turn.writes());
        self.till.drawers.iter_mut().for_each(|drawer| drawer.held.suspect_refunds(turn.writes(), payee));
        self.till.forget_ceilings(turn.now);
        self.release_doubtful_refunds(turn);
    }

    pub(in crate::wallet) fn release_doubtful_refunds(&mut self, turn: &mut Turn) {
        let doubtful = self.payer.payments().open().filter(|(_, it)| {
            it.stage != Stage::Held
                && (self.may_refund_twice(&it.purchase)
                    || self.refunds_pass_taking(&it.purchase, Amount::ZERO))
        });
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.payer.hold(&mut turn.context(), request);
        }
    }

    /// Has the till checked, which will tell new takings from old. It waits until no more payments are being found.
    pub(super) fn tend_suspicion(&mut self, turn: &mut Turn) {
        let mut wards = (0..turn.charter.wards.len()).map(WardId::at);
        if self.is_guest || !wards.any(|ward| self.till.suspicion.wants_check(ward, turn.charter)) {
        } else if self.till.is_whole() {
            self.till.suspicion.clear(turn.charter);
            self.till.suspicion.save(self.member, turn.writes());
        } else {
            self.till.checker.want(crate::wallet::checker::Demand::Fresh, turn.now);
        }
    }
}

//! A taking is refunded once, even by a handset that is blank, was restored from a backup, or shares its key with another.
//!
//! On the air a refund is a payment like any other, so a handset that finds a payment which it did not make cannot tell
//! whether that gave a taking back. It then refunds its payee only what `suspicion.rs` proves new. It need not know of
//! the payment in advance: a new order is certified only once the device has passed every number before it, and so has found it.
//!
//! A till does not suspect a guest's orders, so a guest makes no refund, whatever takings a backup has given it.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::{MemberId, WardId};

use super::Purse;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::client::{PaidFor, Purchase};

impl Purse {
    /// Whether a payment that this device has no record of may have been the refund of this taking.
    pub(in crate::wallet) fn may_have_refunded(&self, payer: MemberId, seq: Seq) -> bool {
        self.is_guest || self.till.held(payer, seq).is_none_or(|held| held.may_be_refunded)
    }

    pub(super) fn may_refund_twice(&self, purchase: &Purchase) -> bool {
        matches!(purchase.paid_for, PaidFor::Refund(seq) if self.may_have_refunded(purchase.payee, seq))
    }

    /// The account has made a payment that was keyed in on a handset of the member's own, and is not on this disk.
    /// `payee` is `None` if the device has passed over it unseen. A guest notes it too, since a till may be restored from its disk.
    pub(super) fn note_forgotten_payment(&mut self, turn: &mut Turn, payee: Option<MemberId>) {
        let questions = self.till.drawers.iter().filter_map(|drawer| drawer.question.as_ref());
        let asked = questions.filter(|question| question.held.is_some()).map(|question| question.challenge);
        self.till.suspicion.add(payee, asked.collect(), turn.charter);
        self.till.suspicion.save(self.member, turn.writes());
        self.till.drawers.iter_mut().for_each(|drawer| drawer.held.suspect_refunds(turn.writes(), payee));
        self.release_doubtful_refunds(turn);
    }

    pub(super) fn release_doubtful_refunds(&mut self, turn: &mut Turn) {
        let doubtful = self.payable().filter(|(_, keyed)| self.may_refund_twice(&keyed.purchase));
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.payer.release(&mut turn.context(), request);
        }
    }

    /// Asks for the statements that will tell new takings from old. It waits until no more payments are being found,
    /// since each would need another.
    pub(super) fn tend_suspicion(&mut self, turn: &mut Turn) {
        let may_ask = !self.is_guest && !self.is_walking();
        for (ward, drawer) in (0..).map(WardId).zip(&mut self.till.drawers) {
            if may_ask && self.till.suspicion.wants_statement(ward, turn.charter) {
                drawer.doubt(turn, Duration::ZERO);
            }
        }
    }
}

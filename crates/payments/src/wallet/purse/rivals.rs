//! Another of the member's own handsets has taken the account over, and this one, which was thought lost, is back.
//!
//! The other handset showed the member a balance without the payments that were pending here, so the member may have
//! made them again. They are released. But an old backup also meets orders that it does not know: its own, from a life
//! that it has forgotten. A payment that is keyed in on it must go ahead. No date is used to tell the two apart:
//!
//! - A device that was at the head of the account has no forgotten life ahead of it but the rest of that run's epoch.
//!   Any other marked order is a rival's.
//! - Any other cannot be sure of that. But a device that knows that it is behind, as every replacement does, says so in
//!   its marks. A lost handset meets such an order first of all, and an old backup meets its own forgotten ones first.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_ledger::wallet::{Binding, Epoch, Keyed, Rival};

use super::Purse;
use crate::papers::{DAY, Order};
use crate::turn::Turn;

/// A member cannot give a handset up for lost, pay from another and find the first again in less than this.
const TAKEOVER_MIN: Duration = Duration::from_secs(900);

impl Purse {
    /// The account has gone on by many numbers elsewhere. A request that has waited here for over a day may be a lost device's,
    /// which the member has made again.
    pub(super) fn release_old_requests(&mut self, turn: &mut Turn) {
        let payments = self.payer.payments();
        let is_old = |keyed: &Keyed| {
            (self.is_guest || !payments.is_fresh(keyed)) && turn.now.since(keyed.keyed_at) > DAY
        };
        for request in
            Vec::from_iter(payments.line().filter(|(_, it)| is_old(it)).map(|(request, _)| request))
        {
            self.payer.overtake(&mut turn.context(), request);
        }
    }

    fn is_recent(&self, turn: &Turn, keyed: &Keyed) -> bool {
        self.payer.payments().is_fresh(keyed) && turn.now.since(keyed.keyed_at) < TAKEOVER_MIN
    }

    /// The account has spent more on another device, perhaps from takings that came after this one's upper bound.
    /// A guest sees no takings, so it always asks again.
    pub(super) fn note_spending_elsewhere(&mut self, turn: &mut Turn, is_by_guest: bool) {
        if self.is_guest {
            self.till.forget_ceilings(turn.now);
        } else {
            self.has_guest_paid |= is_by_guest;
            self.doubt_takings_if_short(turn, 0);
        }
    }

    /// The member's own handset asks again only once its known funds do not cover what is pending, and so much more.
    pub(super) fn doubt_takings_if_short(&mut self, turn: &mut Turn, more: i128) {
        let pending =
            || self.payer.payments().line().map(|(_, it)| i128::from(it.purchase.amount)).sum::<i128>();
        if self.has_guest_paid && pending() + more > self.credit_left(turn) + self.till.at_least() {
            self.has_guest_paid = false;
            self.till.doubt(turn.now);
        }
    }

    /// The open number has been settled by an order from another of the member's handsets. It may be from a forgotten life of
    /// this one instead, unless the disk `was_current`.
    pub(super) fn meet_rival(&mut self, turn: &mut Turn, order: &Order, rival: Rival, was_current: bool) {
        let Rival { takes_over, ends_epoch, epoch, behind_from } = rival;
        if order.is_unique() && was_current {
            self.payer.suspect_rival(&mut turn.context());
            // Payers may have given their certificates to that other handset.
            self.till.doubt(turn.now);
        }

        let is_overtaken = |keyed: &Keyed| {
            let is_of_same_run = !takes_over
                && !ends_epoch
                && matches!(keyed.binding, Binding::Slot(own @ Epoch::Claimed(..), _) if own == epoch);
            !self.is_recent(turn, keyed)
                && !is_of_same_run
                && ((ends_epoch || keyed.binding.was_at_head()) && order.is_unique()
                    || takes_over && keyed.place < behind_from)
        };
        let overtaken = self.payer.payments().line().filter(|(_, keyed)| is_overtaken(keyed));
        for request in Vec::from_iter(overtaken.map(|(request, _)| request)) {
            self.payer.overtake(&mut turn.context(), request);
        }
    }
}

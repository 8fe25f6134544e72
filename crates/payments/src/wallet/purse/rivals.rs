//! What a purse must doubt once another device has used the account.

use super::Purse;
use crate::papers::Order;
use crate::turn::Turn;

impl Purse {
    /// The account has spent more on another device, perhaps from takings that came after this one's upper bound.
    /// A guest sees no takings, so it always asks again.
    pub(super) fn note_spending_elsewhere(&mut self, turn: &mut Turn) {
        if self.is_guest {
            self.till.forget_ceilings(turn.now);
        } else {
            self.has_another_paid = true;
            self.doubt_takings_if_short(turn, 0);
        }
    }

    /// The member's own handset asks again only once its known funds do not cover what is pending, and so much more.
    pub(super) fn doubt_takings_if_short(&mut self, turn: &mut Turn, more: i128) {
        let pending =
            || self.payer.payments().open().map(|(_, it)| i128::from(it.purchase.amount)).sum::<i128>();
        if self.has_another_paid && pending() + more > self.credit_left(turn) + self.till.at_least() {
            self.has_another_paid = false;
            self.till.doubt(turn.now);
        }
    }

    /// The open number has been settled by an order from another of the member's handsets. It may be from a forgotten life of
    /// this one instead, unless the disk `was_current`.
    pub(super) fn meet_rival(&mut self, turn: &mut Turn, order: &Order, was_current: bool) {
        if order.is_unique() && was_current {
            self.payer.suspect_rival(&mut turn.context());
            // Payers may have given their certificates to that other handset.
            self.till.doubt(turn.now);
        }
    }
}

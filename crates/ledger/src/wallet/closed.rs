//! A device so far behind that the ward has closed the books on the numbers that it would have to walk.
//!
//! It goes on from a number that the ward's statement gives. Whatever it may have signed at the numbers that it
//! skips can no longer be traced. Such a request *lapses*: it is never signed again, and never shown as paid or
//! unpaid.

use alloc::vec::Vec;

use super::payments::Stage;
use super::purse::Purse;
use crate::papers::Closing;
use crate::turn::Turn;

impl Purse {
    /// The ward calls the open number settled, or is silent about it, and shows no certificate.
    pub(super) fn ask_if_closed(&mut self, turn: &mut Turn) {
        let known_until = self.account.last.as_ref().map(|last| last.batch.stamp).unwrap_or_default();
        if known_until < Closing::latest_at(turn.date) {
            self.till.hurry(turn, self.ward);
        }
    }

    /// Spares only what is too young to be in closed books, and will be known by its mark on the rest of the walk.
    pub(super) fn lapse_untraceable(&mut self, turn: &mut Turn) {
        let lapsed: Vec<_> = (self.payments.line())
            .filter(|(_, keyed)| !keyed.must_mark || self.payments.may_be_closed(turn, keyed))
            .map(|(request, _)| request)
            .collect();
        lapsed.into_iter().for_each(|request| self.payments.move_to(turn, request, Stage::Lapsed));
    }
}

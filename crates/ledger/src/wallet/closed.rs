//! A device so far behind that the ward has closed the books on the numbers that it would have to walk.
//!
//! It goes on from the ward's statement, as a blank one does. Whatever it may have signed at the numbers that it
//! skips can no longer be traced. Such a request *lapses*: it is never signed again, and never shown as paid or unpaid.

use alloc::vec::Vec;

use super::payments::Stage;
use super::purse::Purse;
use crate::papers::{Closing, Stamp};
use crate::turn::Turn;

impl Purse {
    /// The ward calls the open number settled, or is silent about it, and shows no certificate.
    pub(super) fn ask_if_closed(&mut self, turn: &mut Turn) {
        let known_until = self.account.last.as_ref().map(|last| last.batch.stamp).unwrap_or_default();
        if known_until < Closing::latest_at(turn.now) {
            self.till.hurry(turn, self.ward);
        }
    }

    /// Spares only what was keyed in since the start, and is either unsigned or too young to be in closed books.
    pub(super) fn lapse_untraceable(&mut self, turn: &mut Turn) {
        let closed_until = Closing::latest_at(turn.now);
        let lapsed: Vec<_> = (self.payments.line().enumerate())
            .filter(|(ahead, (_, keyed))| {
                keyed.place < self.first_fresh || *ahead == 0 && Stamp::at(keyed.keyed_at) < closed_until
            })
            .map(|(_, (request, _))| request)
            .collect();
        lapsed.into_iter().for_each(|request| self.payments.move_to(turn, request, Stage::Lapsed));
    }
}

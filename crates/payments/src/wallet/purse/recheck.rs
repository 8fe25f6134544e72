//! A balance is true as of a moment. This says which, and fetches proof of a later one when the member asks.
//!
//! A handset hears nothing of a payment whose payer has died, or of what a second handset with its key does. So it can
//! never know that its balance is still current.

use harrow_base::{Duration, Time};

use super::Purse;
use crate::turn::Turn;

/// A check takes a fence and a statement from every ward. It waits out a crowd or a jam, and looks again this often.
const PUT_OFF: Duration = Duration::from_secs(240);

impl Purse {
    /// The balance has every payment, in or out, that was final by this reading of the handset's clock.
    pub(in crate::wallet) fn checked_at(&self) -> Option<Time> {
        let proven_at = self.leases().map(|lease| lease.proven_at).min()?;
        // The check after a start vouches for no later moment than the start.
        self.is_checked().then_some(proven_at.max(self.till.started_at))
    }

    /// A guest's balance, or one under a retired key, is never checked.
    pub(in crate::wallet) fn ask_recheck(&mut self, now: Time) {
        self.recheck_at = (!self.is_guest && !self.payer.is_retired()).then_some(now);
    }

    pub(in crate::wallet) fn is_checking(&self) -> bool {
        self.recheck_at.is_some() || !self.is_guest && !self.payer.is_retired() && !self.is_checked()
    }

    pub(super) fn tend_recheck(&mut self, turn: &mut Turn) {
        if self.recheck_at.take_if(|at| *at <= turn.now).is_none() {
            return;
        }
        if turn.carrier.is_in_crowd() || turn.is_any_jam_on() {
            return self.recheck_at = Some(turn.after_about(PUT_OFF));
        }
        // Proof makes the summaries needless.
        self.check = None;
        self.fence_at.get_or_insert(turn.now);
        for drawer in self.till.drawers.iter_mut().filter(|drawer| drawer.is_certain()) {
            drawer.forget_ceiling();
            drawer.doubt(turn, Duration::ZERO);
        }
    }
}

//! What a purse does about a disk that may be behind its account. `history.rs` reads what it lacks, `shared_fence.rs` times
//! its claims, and `checking.rs` has the balance borne out.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_ledger::wallet::CaughtUp;

use super::Purse;
use crate::message::Nonce;
use crate::papers::{HistoryAnswer, Order};
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;

impl Purse {
    /// The balance has every payment, in or out, that was final by this reading of the handset's clock.
    pub(in crate::wallet) fn checked_at(&self) -> Option<Time> {
        self.account_check.checked_at(&self.payer, &self.till, &self.claims)
    }

    pub fn is_checked(&self) -> bool {
        self.checked_at().is_some()
    }

    /// Answers are tagged for the account's present key, so a retired one is never checked, and never waits to be.
    pub(in crate::wallet) fn is_checking(&self) -> bool {
        !self.is_guest && !self.payer.is_retired() && !self.is_checked()
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.claims.is_wanted() || self.is_checking()
    }

    /// Whether the disk is known to have lacked no order of the account, at some time since the start.
    pub(super) fn is_current(&self) -> bool {
        !self.payer.is_unfenced() || self.is_checked()
    }

    pub(in crate::wallet) fn catch_up(&mut self, now: Time) {
        self.history.catch_up(now);
    }

    pub(in crate::wallet) fn ask_recheck(&mut self, now: Time) {
        self.account_check.recheck(now, &self.payer, &mut self.till);
    }

    /// Whether its payments wait, by a witness's word, for the certificate of an earlier one.
    pub(in crate::wallet) fn awaits_lost_record(&self) -> bool {
        self.is_stuck() && self.gaps.is_named(&self.payer)
    }

    pub(super) fn hear_history(&mut self, turn: &mut Turn, answer: &HistoryAnswer, tag: Nonce) {
        let was_current = self.is_current();
        let Some(CaughtUp { settled, has_skipped, may_hide_refunds, .. }) =
            self.history.hear(turn, &mut self.payer, answer, tag)
        else {
            return;
        };
        settled.into_iter().for_each(|it| self.follow_settling(turn, it, was_current));
        if has_skipped {
            self.rivals.note_spending_elsewhere(turn, &self.payer, &mut self.till);
            self.seek_head(turn);
        }
        if may_hide_refunds {
            self.note_unnamed_refund(turn, None);
        }
        self.attempt.take_if(|_| self.payer.in_hand().is_none());
    }

    /// Says whether the certificate is that of a payment which the history has shown.
    pub(super) fn hear_found(&mut self, turn: &mut Turn, heard: &Heard, bustle: &Bustle) -> bool {
        let found = self.payer.found_paid().keys();
        let numbers = Vec::from_iter(found.copied().filter(|&it| {
            heard
                .certificate
                .order_of(self.member, it)
                .is_some_and(|(place, _)| heard.certificate.certifies(place))
        }));
        let Some(certificate) = numbers.first().and_then(|_| heard.verify(turn)) else { return false };
        self.payer.deliver_found(&mut turn.context(), certificate);
        self.history.note_found();
        numbers.into_iter().for_each(|seq| self.deliveries.begin(turn, &self.payer, seq, true, bustle));
        true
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

    /// Other devices have used the account, and may have gone further. One that has only met answers to its fence finds out
    /// by a check, since two claims at one number end in another fence.
    pub(super) fn seek_head(&mut self, turn: &mut Turn) {
        if self.payer.has_met_only_answers() {
            self.claims.leave_to_check();
            self.ask_recheck(turn.now);
        } else {
            self.claims.want_soon(turn);
        }
    }
}

//! What a purse does about a disk that may be behind its account. `history.rs` reads what it lacks, `shared_fence.rs` times
//! its claims, and `checking.rs` has the balance borne out.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::Tenancy;
use harrow_ledger::wallet::{CaughtUp, DeviceState};

use super::Purse;
use crate::message::Nonce;
use crate::papers::HistoryAnswer;
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;

impl Purse {
    /// The balance has every payment, in or out, that was final by this reading of the handset's clock.
    pub(in crate::wallet) fn checked_at(&self) -> Option<Time> {
        self.account_check.checked_at(&self.payer, &self.till)
    }

    pub fn is_checked(&self) -> bool {
        self.checked_at().is_some()
    }

    /// Only the holder's balance is ever checked, so no other device waits for that.
    pub(in crate::wallet) fn is_checking(&self) -> bool {
        self.payer.is_holder() && !self.account_check.is_put_off() && !self.is_checked()
    }

    /// Whether the disk is known to lack no order of the account.
    pub(super) fn is_current(&self) -> bool {
        self.payer.state() == DeviceState::Current || self.is_checked()
    }

    pub(in crate::wallet) fn suspect_takeover(&mut self, now: Time) {
        // An order that is in hand will find that out for itself.
        if self.payer.is_holder() && self.payer.is_open_number_free() && self.watch.heeds_hint(now) {
            self.history.catch_up(now);
        }
    }

    /// Whether it has been told of an order that it lacks, which may be a takeover, and is finding out.
    pub(in crate::wallet) fn is_following_up(&self) -> bool {
        self.payer.is_holder() && self.watch.is_warned() && self.history.is_catching_up()
    }

    /// Whether the ward has given no word of the open number since then, and the relays could carry a question.
    pub(in crate::wallet) fn lacks_word_since(&self, turn: &Turn, since: Time) -> bool {
        self.payer.is_holder() && !self.watch.has_answer_since(since) && !super::watch::is_too_busy(turn)
    }

    pub(in crate::wallet) fn ask_if_replaced(&mut self, now: Time) {
        self.watch.ask(now);
    }

    pub(in crate::wallet) fn note_balance_shown(&mut self, turn: &Turn) {
        if self.account_check.is_put_off() {
            self.account_check.want(turn, &self.payer, &mut self.till);
        } else {
            self.watch.note_shown(turn.now);
        }
    }

    pub(super) fn follow_tenancy(&mut self, turn: &Turn) {
        match (core::mem::replace(&mut self.tenancy, self.payer.tenancy()), self.tenancy) {
            (before, now) if before == now => {}
            // Payers may have given their certificates to another handset, or to a life that this one has forgotten.
            (_, Tenancy::TakingOver) => self.ask_recheck(turn.now),
            // It signs nothing more, so only the history can show which of its requests have ended.
            (_, Tenancy::StoodDown) => self.history.catch_up(turn.now),
            (_, Tenancy::Holds(_)) => {}
        }
    }

    pub(in crate::wallet) fn ask_recheck(&mut self, now: Time) {
        self.account_check.recheck(now, &self.payer, &mut self.till);
    }

    /// Whether its payments wait, by a witness's word, for the certificate of an earlier one.
    pub(in crate::wallet) fn awaits_lost_record(&self) -> bool {
        self.is_stuck() && self.gaps.is_named(&self.payer)
    }

    pub(super) fn hear_history(&mut self, turn: &mut Turn, answer: &HistoryAnswer, tag: Nonce) {
        if self.watch.hear(turn.now, &self.payer, answer) {
            return self.history.catch_up(turn.now);
        }
        let Some(CaughtUp { settled, has_skipped, may_hide_refunds, has_more }) =
            self.history.hear(turn, &mut self.payer, answer, tag)
        else {
            return;
        };
        if !has_more {
            self.watch.note_caught_up();
        }
        settled.into_iter().for_each(|it| self.follow_settling(turn, it));
        if has_skipped {
            self.rivals.note_spending_elsewhere(turn, &self.payer, &mut self.till);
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
}

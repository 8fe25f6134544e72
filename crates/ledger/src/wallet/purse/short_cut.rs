//! A device that is far behind skips to where a blank one would resume, unless a request in its line may lie in between.
//!
//! Each number of a walk costs an order and a delivery, so at 1% duty a hundred of them take hours.

use harrow_base::Time;

use super::{Account, Purse};
use crate::papers::Figures;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::payments::Keyed;

/// A device asks for a statement after so many unknown orders in a row, and skips no fewer. A short walk is better,
/// since it shows whom the forgotten payments went to, and so which takings can still be refunded.
const WALK_MAX: Seq = 6;

#[derive(Default)]
pub(super) struct ShortCut {
    walked: Seq,
    /// From the ward's statement that goes furthest, and when that came.
    offered: Option<(Figures, Time)>,
}

impl ShortCut {
    pub fn offer(&mut self, figures: Figures, now: Time) {
        if self.offered.is_none_or(|(known, _)| known.resume_at < figures.resume_at) {
            self.offered = Some((figures, now));
        }
    }
}

impl Purse {
    /// The open number has been settled.
    pub(super) fn count_step(&mut self, turn: &mut Turn) {
        self.short_cut.walked = if self.is_walking() { self.short_cut.walked.saturating_add(1) } else { 0 };
        if self.short_cut.walked == WALK_MAX {
            self.till.hurry(turn, self.ward);
        }
    }

    /// Only while nothing is signed, so that whatever this run has sent has lost its number.
    pub(super) fn take_short_cut(&mut self, turn: &mut Turn) {
        let Some((figures, heard_at)) = self.short_cut.offered else { return };
        // One from before the statement may have been ended by a forgotten life, or by another device with a copy of this disk.
        let is_new = |keyed: &Keyed| self.payments.is_fresh(keyed) && keyed.keyed_at >= heard_at;
        // One that is being traced is most likely among the first open numbers, if at any. Failing that its payee is asked.
        let has_searched = (self.short_cut.walked / WALK_MAX) as usize >= self.traces.len();
        if figures.resume_at.saturating_sub(self.account.next) >= WALK_MAX
            && self.is_walking()
            && has_searched
            && self.payments.line().all(|(_, keyed)| is_new(keyed))
        {
            self.note_unseen_orders(turn);
            self.skip_to(turn, figures.resume_at, figures.spent);
        }
    }

    /// `spent` is all that was paid at the numbers before `next`.
    pub(super) fn skip_to(&mut self, turn: &mut Turn, next: Seq, spent: i128) {
        if spent > self.account.spent {
            self.note_forgotten_payment(turn, None);
        }
        self.account =
            Account { next, spent, last_was_foreign: true, must_read_first: true, ..Account::default() };
        (self.is_blank, self.is_sole_signer) = (false, false);
        self.save(turn);
    }
}

//! What a purse must doubt once another device has used the account.

use harrow_base::Time;
use harrow_ledger::wallet::Payer;

use crate::parameters::checks::{RIVAL_INTERVAL, RIVAL_INTERVAL_PER_MEMBER, RIVAL_INTERVALS_MAX};
use crate::turn::Turn;
use crate::wallet::checker::{Demand, Standing};
use crate::wallet::till::Till;

#[derive(Default)]
pub(super) struct Rivals {
    /// Another device has paid since the till's upper bounds were last forgotten.
    has_another_paid: bool,
    /// When a handset that may have a rival next asks.
    check_at: Option<Time>,
}

impl Rivals {
    pub fn due(&self) -> Option<Time> {
        self.check_at
    }

    /// The account has spent more on another device, perhaps from takings that came after this one's upper bound.
    /// A guest sees no takings, so it always asks again.
    pub fn note_spending_elsewhere(&mut self, turn: &Turn, payer: &Payer, till: &mut Till) {
        if till.is_guest {
            till.forget_ceilings(turn.now);
        } else {
            self.has_another_paid = true;
            self.doubt_takings_if_short(turn, payer, till, 0);
        }
    }

    /// The member's own handset asks again only once its known funds do not cover what is pending, and so much more.
    pub fn doubt_takings_if_short(&mut self, turn: &Turn, payer: &Payer, till: &mut Till, more: i128) {
        let pending = || payer.payments().open().map(|(_, it)| i128::from(it.purchase.amount)).sum::<i128>();
        if self.has_another_paid && pending() + more > payer.credit_left(turn.charter) + till.at_least() {
            self.has_another_paid = false;
            till.doubt(turn.now);
        }
    }

    /// A handset that has been replaced takes payments until it learns of that, so its replacement asks now and then.
    pub fn handle_timeout(&mut self, turn: &mut Turn, payer: &Payer, till: &mut Till) {
        let due = &mut self.check_at;
        if !payer.may_have_rival() || !payer.is_holder() {
            return *due = None;
        } else if due.is_some_and(|due| turn.now < due) {
            return;
        }
        let interval = RIVAL_INTERVAL
            + turn.per_member(turn.charter.member(till.member).ward, RIVAL_INTERVAL_PER_MEMBER);
        let checker = &mut till.checker;
        if due.replace(turn.after_about(interval)).is_none() {
        } else if !checker.is_pending() {
            checker.recheck(turn.now, Demand::Any);
        } else if turn.now.since(checker.ended_at) >= interval * RIVAL_INTERVALS_MAX {
            checker.standing = checker.standing.max(Standing::Unchecked);
            till.drawers.iter_mut().for_each(|drawer| drawer.evidence.dispute());
        }
    }
}

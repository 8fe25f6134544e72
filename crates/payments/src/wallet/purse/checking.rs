//! When a purse has its balance checked, and what a check says of the account's own numbers. `checker.rs` has the takings.
//!
//! A balance is true as of a moment. A handset hears nothing of what a second one with its key does, so it can never know
//! that its balance is still current.

use harrow_base::Time;
use harrow_charter::{Address, Urgency};
use harrow_ledger::balance::{AccountEvidence, checked_at};

use super::Purse;
use super::shared_fence::has_large_market;
use crate::message::{Message, news_for, noted_tag, notifying_seats};
use crate::papers::{Check, Total};
use crate::parameters::checks::*;
use crate::rules::VOUCHERS;
use crate::turn::Turn;
use crate::wallet::checker::{Demand, Standing};

#[derive(Default)]
pub(super) struct AccountCheck {
    evidence: AccountEvidence,
    /// When the device last signed at its open number.
    pub signed_at: Time,
    /// When a handset that may have a rival next asks.
    pub rival_check_at: Option<Time>,
}

impl AccountCheck {
    /// An order that no other device can have signed is settled.
    pub fn note_own_order(&mut self) {
        self.evidence.note_own_order(self.signed_at);
    }
}

impl Purse {
    /// For the member's own handset, after a start.
    pub(super) fn begin_check(&mut self, turn: &Turn) {
        self.account_check.evidence.doubt(turn.now);
        let members = &turn.charter.ward(self.ward).members;
        let limits: i128 = members.iter().map(|&it| i128::from(turn.charter.member(it).credit_limit)).sum();
        let is_low =
            (self.credit_left(turn) * members.len() as i128) as f64 <= limits as f64 * LOW_CREDIT_SHARE;
        let is_pressing = is_low || self.till.is_known_stale || self.till.has_sales;
        let checker = &mut self.till.checker;
        checker.standing = if self.till.is_known_stale { Standing::InDoubt } else { Standing::Unchecked };
        let query =
            checker.want(if is_pressing { Demand::Fresh } else { Demand::Routine }, self.listens_until);
        // The member has just recovered the account, and its balance is wrong until the answer comes.
        if self.till.is_known_stale {
            query.hurry(self.listens_until);
        }
    }

    pub fn is_checked(&self) -> bool {
        self.checked_at().is_some()
    }

    /// Answers are tagged for the account's present key, so a retired one is never checked, and never waits to be.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.fence_at.is_some() || self.is_checking()
    }

    /// The balance has every payment, in or out, that was final by this reading of the handset's clock.
    /// Takings go to the member's own handset, so a guest's balance is never checked.
    pub(in crate::wallet) fn checked_at(&self) -> Option<Time> {
        let wards = self.till.drawers.iter().map(|drawer| (&drawer.held, &drawer.evidence));
        checked_at(&self.payer, &self.account_check.evidence, wards)
            .filter(|_| !self.is_guest && self.fence_at.is_none())
    }

    pub(in crate::wallet) fn ask_recheck(&mut self, now: Time) {
        if !self.is_guest && !self.payer.is_retired() {
            self.account_check.evidence.doubt(now);
            self.till.doubt(now);
        }
    }

    pub(in crate::wallet) fn is_checking(&self) -> bool {
        !self.is_guest && !self.payer.is_retired() && !self.is_checked()
    }

    /// Whether a payment that waits for a check is to let later ones pass at once. While a large market
    /// trades, fresh totals may be hours away.
    pub(super) fn spares_check(&self, turn: &Turn) -> bool {
        let is_busy = turn.carrier.is_in_crowd() || !turn.are_relays_idle();
        !self.is_guest
            && self.till.checker.standing < Standing::InDoubt
            && is_busy
            && has_large_market(turn, self.member)
    }

    pub(super) fn hear_check(&mut self, turn: &mut Turn, check: &Check) {
        if !self.till.hear_check(turn, check, self.payer.key()) || self.is_guest {
            return;
        }
        let (views, next) = (&self.till.checker.views, self.payer.account().next);
        self.account_check.evidence.hear(views, &self.payer);
        if views.count_using(next + self.payer.chain().count() as u32) >= VOUCHERS {
            self.fence_at = Some(turn.now);
        }
    }

    /// The till stops asking once its takings are borne out. If the account's numbers are not by then, it takes a claim.
    fn fence_if_unconfirmed(&mut self, now: Time) {
        if self.till.is_borne_out() && self.account_check.evidence.current_at(&self.payer).is_none() {
            self.fence_at = Some(self.fence_at.map_or(now, |at| at.min(now)));
        }
    }

    /// A notice is one witness's word and is not authenticated, so it puts nothing in doubt.
    pub(super) fn hear_notice(&mut self, turn: &mut Turn, takings: &[Total]) {
        let drawers = self.till.drawers.iter_mut().zip(takings);
        if drawers.fold(true, |is_held, (drawer, &total)| drawer.make_up(turn.now, total) && is_held) {
            let (member, sum) = (self.member, news_for(self.member, takings, turn.charter));
            for relay in notifying_seats(member).map(|seat| turn.charter.ward(self.ward).seats[seat]) {
                let tag = noted_tag(self.payer.key(), &turn.charter.relay(relay).key, sum, turn.charter);
                turn.send(Address::Relay(relay), Urgency::Errand, &Message::Noted { member, tag });
            }
        }
    }

    /// The witnesses cannot tell two handsets with one key apart, so one that may have a rival asks now and then.
    pub(super) fn tend_rival_check(&mut self, turn: &mut Turn) {
        if self.is_checking() {
            self.fence_if_unconfirmed(turn.now);
        }
        let due = &mut self.account_check.rival_check_at;
        if !self.payer.may_have_rival() || self.payer.is_retired() || self.is_guest {
            return *due = None;
        } else if due.is_some_and(|due| turn.now < due) {
            return;
        }
        let interval = RIVAL_INTERVAL + turn.per_member(self.ward, RIVAL_INTERVAL_PER_MEMBER);
        let checker = &mut self.till.checker;
        if due.replace(turn.after_about(interval)).is_none() {
        } else if !checker.is_pending() {
            checker.recheck(turn.now, Demand::Any);
        } else if turn.now.since(checker.ended_at) >= interval * RIVAL_INTERVALS_MAX {
            checker.standing = checker.standing.max(Standing::Unchecked);
            self.till.drawers.iter_mut().for_each(|drawer| drawer.evidence.dispute());
        }
    }
}

//! When a purse has its balance checked, and what a check says of the account's own numbers. `checker.rs` has the takings.
//!
//! A balance is true as of a moment. A handset hears nothing of what a second one with its key does, so it can never know
//! that its balance is still current.

use harrow_base::Time;
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, Urgency};
use harrow_ledger::balance::{AccountEvidence, TakingsEvidence, Whole, checked_at, note_whole};
use harrow_ledger::wallet::Payer;

use super::shared_fence::has_large_market;
use crate::message::{Message, news_for, noted_tag, notifying_seats};
use crate::papers::{Check, Total};
use crate::parameters::checks::*;
use crate::rules::VOUCHERS;
use crate::turn::Turn;
use crate::wallet::checker::{Demand, Standing};
use crate::wallet::till::Till;

pub(super) struct AccountCheck {
    evidence: AccountEvidence,
    /// When the device last signed at its open number.
    signed_at: Time,
    /// The last amendment that brought the member back after they had left.
    returned_by: Option<u32>,
    /// The disk is known to have forgotten nothing of the account, and says so for the next run.
    is_whole: bool,
    /// An earlier run knew that, so nothing is asked until the balance is wanted.
    is_put_off: bool,
}

impl AccountCheck {
    pub fn new(turn: &Turn, member: MemberId) -> Self {
        let returned_by = turn.charter.returns().remove(&member);
        Self {
            evidence: AccountEvidence::default(),
            signed_at: Time::ZERO,
            returned_by,
            is_whole: false,
            is_put_off: false,
        }
    }

    pub fn note_signing(&mut self, now: Time) {
        self.signed_at = now;
    }

    /// An order that no other device can have signed is settled.
    pub fn note_own_order(&mut self) {
        self.evidence.note_own_order(self.signed_at);
    }

    /// Payers give up on a member who has left, so one who is brought back may lack a certificate that nobody will show.
    /// A start needs no such rule, since every balance is checked after one.
    pub fn handle_amendment(&mut self, turn: &Turn, till: &mut Till) {
        let returned_by = turn.charter.returns().remove(&till.member);
        if core::mem::replace(&mut self.returned_by, returned_by) != returned_by && !till.is_guest {
            till.doubt(turn.now);
        }
    }

    /// After a start from a disk that is still whole.
    pub fn resume(&mut self, turn: &mut Turn, till: &mut Till) {
        let now = turn.now;
        note_whole(till.member, Some(Whole::Used), turn.writes());
        self.evidence.doubt(now);
        (self.is_whole, self.is_put_off, till.checker.standing) = (true, true, Standing::Unchecked);
        till.drawers.iter_mut().for_each(|it| it.evidence = TakingsEvidence::resumed(now, &it.held));
    }

    pub fn is_put_off(&self) -> bool {
        self.is_put_off
    }

    /// Begins the check that was put off, if any.
    pub fn want(&mut self, turn: &Turn, payer: &Payer, till: &mut Till) {
        if core::mem::take(&mut self.is_put_off) && payer.is_holder() {
            Self::ask(turn, payer, till, turn.now);
        }
    }

    /// Saves whether the disk is whole. A check shows that it is, and any cause for doubt ends that.
    pub fn review(&mut self, turn: &mut Turn, payer: &Payer, till: &mut Till) {
        let is_in_doubt = || {
            !payer.is_holder()
                || payer.doubts_disk()
                || !till.is_whole()
                || till.checker.standing == Standing::InDoubt
        };
        let is_whole = (self.is_whole || self.checked_at(payer, till).is_some()) && !is_in_doubt();
        if core::mem::replace(&mut self.is_whole, is_whole) != is_whole {
            note_whole(till.member, is_whole.then_some(Whole::Used), turn.writes());
        }
        if !is_whole {
            self.want(turn, payer, till);
        }
    }

    /// For the member's own handset, after any other start.
    pub fn begin(&mut self, turn: &Turn, payer: &Payer, till: &mut Till, not_before: Time) {
        self.evidence.doubt(turn.now);
        till.checker.standing = if till.is_known_stale { Standing::InDoubt } else { Standing::Unchecked };
        Self::ask(turn, payer, till, not_before);
    }

    fn ask(turn: &Turn, payer: &Payer, till: &mut Till, not_before: Time) {
        let members = &turn.charter.ward(turn.charter.member(till.member).ward).members;
        let limits: i128 = members.iter().map(|&it| i128::from(turn.charter.member(it).credit_limit)).sum();
        let is_low = (payer.credit_left(turn.charter) * members.len() as i128) as f64
            <= limits as f64 * LOW_CREDIT_SHARE;
        let is_pressing = is_low || till.is_known_stale || till.has_sales;
        let query = till.checker.want(if is_pressing { Demand::Fresh } else { Demand::Routine }, not_before);
        // The member has just recovered the account, and its balance is wrong until the answer comes.
        if till.is_known_stale {
            query.hurry(not_before);
        }
    }

    /// The balance has every payment, in or out, that was final by this reading of the handset's clock.
    /// Takings go to the handset that holds the account, so no other's balance is ever checked.
    pub fn checked_at(&self, payer: &Payer, till: &Till) -> Option<Time> {
        let wards = till.drawers.iter().map(|drawer| (&drawer.held, &drawer.evidence));
        checked_at(payer, &self.evidence, wards)
    }

    /// No other device had got further with the account by this time.
    pub fn confirmed_at(&self, payer: &Payer) -> Option<Time> {
        self.evidence.current_at(payer)
    }

    pub fn recheck(&mut self, now: Time, payer: &Payer, till: &mut Till) {
        if payer.is_holder() {
            self.evidence.doubt(now);
            till.doubt(now);
        }
    }

    /// Says whether the witnesses have seen the account's open number used.
    pub fn hear(&mut self, turn: &mut Turn, payer: &Payer, till: &mut Till, check: &Check) -> bool {
        if !till.hear_check(turn, check, payer.key()) || till.is_guest {
            return false;
        }
        let views = &till.checker.views;
        self.evidence.hear(views, payer);
        views.count_using(payer.account().next + payer.chain().count() as u32) >= VOUCHERS
    }

    /// The till stops asking once its takings are borne out. If the account's numbers are not by then, it takes a claim.
    pub fn needs_claim(&self, payer: &Payer, till: &Till) -> bool {
        till.is_borne_out() && self.evidence.current_at(payer).is_none()
    }
}

impl Till {
    /// Whether a payment that waits for a check is to let later ones pass at once. While a large market
    /// trades, fresh totals may be hours away.
    pub(super) fn spares_check(&self, turn: &Turn) -> bool {
        let is_busy = turn.carrier.is_in_crowd() || !turn.are_relays_idle();
        !self.is_guest
            && self.checker.standing < Standing::InDoubt
            && is_busy
            && has_large_market(turn, self.member)
    }

    /// A notice is one witness's word and is not authenticated, so it puts nothing in doubt.
    pub(super) fn hear_notice(&mut self, turn: &mut Turn, key: &AgreementKey, takings: &[Total]) {
        let drawers = self.drawers.iter_mut().zip(takings);
        if drawers.fold(true, |is_held, (drawer, &total)| drawer.make_up(turn.now, total) && is_held) {
            let (member, sum) = (self.member, news_for(self.member, takings, turn.charter));
            for relay in notifying_seats(member).map(|seat| turn.charter.witnesses(member)[seat]) {
                let tag = noted_tag(key, &turn.charter.relay(relay).key, sum, turn.charter);
                turn.send(Address::Relay(relay), Urgency::Errand, &Message::Noted { member, tag });
            }
        }
    }
}

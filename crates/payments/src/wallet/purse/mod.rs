//! One member's money on a handset. The ledger's [`Payer`] decides what is signed and what is paid. The purse gets it the papers
//! that it needs, and chooses when to ask for them.

mod checking;
pub(super) mod day;
mod gaps;
mod history;
pub(super) mod refunds;
mod refusals;
pub(super) mod restoring;
mod rivals;
mod settling;
pub(super) mod shared_fence;
mod signing;
mod telling;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_base::{Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, MemberId, Urgency, WardId};
use harrow_ledger::wallet::{Keyed, Payer, Stage};

use self::checking::AccountCheck;
use self::shared_fence::Appointment;
use super::admission::Hold;
use super::attempt::{Attempt, ask_nearby};
use super::bustle::Bustle;
use super::clerk::Handover;
use super::client::{Novelty, Obstacle, Outcome, PayError, Payment, Purchase, Terms, Waiting};
use super::deliveries::Deliveries;
use super::evidence::Evidence;
use super::till::Till;
use crate::message::{Draft, Message, Nonce};
use crate::papers::{Bypass, Certificate, Deed, Order, Reason, Record};
use crate::query::Query;
use crate::rules::Seq;
use crate::turn::{Turn, earliest};

/// Enough to pay every member of a large exchange at once.
const LINE_MAX: usize = 8192;
/// A claim that no payment needs waits about this long, so that one which comes meanwhile can be the takeover.
const FENCE_DELAY: Duration = Duration::from_secs(90);
/// A device that has just started earns its first frame in about this long, and meanwhile hears whether it is at a market.
const FIRST_LISTEN: Duration = Duration::from_secs(35);
/// A nudge is not authenticated, so it is heeded only this often.
const NUDGE_GAP: Duration = Duration::from_secs(240);
/// In a jam the nudges of all seven seats come hours late, and a certificate that reaches one seat serves them all. So the
/// same one is shown only this often.
const JAM_SHOW_GAP: Duration = Duration::from_secs(12 * 3600);

pub struct Purse {
    pub member: MemberId,
    pub(super) ward: WardId,
    pub(super) payer: Payer,
    pub(super) is_guest: bool,
    /// The last amendment that brought the member back after they had left.
    pub(super) returned_by: Option<u32>,
    /// The latest that no payee can be asked for, oldest first.
    spare_certificates: Vec<Certificate>,
    /// The account's next number when a witness last said that it lacks an earlier one.
    gap_named_at: Option<Seq>,
    pub(super) attempt: Option<Attempt>,
    /// What is ready for the handset's clerk to take.
    pub(super) handover: Option<Handover>,
    history: history::HistoryQueries,
    telling: telling::Telling,
    pub(super) deliveries: Deliveries,
    pub till: Till,
    days: day::Days,
    obstacles: BTreeMap<RequestId, Obstacle>,
    /// While a request that would be refused waits for the witnesses.
    refusal_query: Option<Query>,
    pub(super) evidence: Evidence,
    /// Another device has paid since the till's upper bounds were last forgotten.
    has_another_paid: bool,
    /// When to claim, if there is cause to think that the disk lacks an order.
    fence_at: Option<Time>,
    /// No request in line could be decided in the last turn, so a claim or a fence may go first.
    is_line_stalled: bool,
    /// The next chance to share one with the neighbours, until the first since the start is made.
    pub(super) appointment: Option<Appointment>,
    account_check: AccountCheck,
    /// Another device's order, which this one has had to put forward.
    pub(super) finishing: Option<Order>,
    nudged_at: Option<Time>,
    /// When a nudge was last answered with a certificate, and the account's next number then.
    shown_for_nudge: Option<(Time, Seq)>,
    /// It orders nothing before this.
    pub(super) listens_until: Time,
    /// The next payment waits for the market to have room for it.
    pub(super) hold: Option<Hold>,
}

impl Purse {
    pub fn load(
        turn: &mut Turn,
        member: MemberId,
        secret: Secret,
        is_guest: bool,
        disk: &Disk,
        start: Start,
    ) -> Result<Self, Damaged> {
        let ward = turn.charter.member(member).ward;
        let is_restart = start == Start::Restart || is_guest;
        let payer = Payer::load(&mut turn.context(), member, secret, is_guest, disk, is_restart)?;
        let spare_certificates = gaps::load_spares(member, disk, turn.charter)?;
        let mut till = Till::load(turn, member, is_guest, disk, is_restart)?;
        // The disk is blank, or was marked as restored, or has met an order that it did not know.
        let is_known_stale = is_restart && !is_guest && payer.account().must_read_first;
        till.is_known_stale = is_known_stale;
        let mut purse = Self {
            member,
            ward,
            is_guest,
            returned_by: turn.charter.returns().remove(&member),
            spare_certificates,
            gap_named_at: None,
            attempt: None,
            handover: None,
            deliveries: Deliveries::default(),
            till,
            days: day::Days::load(member, disk, payer.is_behind())?,
            obstacles: refusals::load(member, disk)?,
            refusal_query: None,
            evidence: Evidence::default(),
            payer,
            has_another_paid: false,
            is_line_stalled: false,
            fence_at: is_known_stale.then(|| turn.after_about(FENCE_DELAY)),
            appointment: Appointment::first(turn, member)
                .filter(|_| is_restart && !is_guest && !is_known_stale),
            account_check: AccountCheck::default(),
            finishing: None,
            nudged_at: None,
            shown_for_nudge: None,
            history: history::HistoryQueries::default(),
            telling: telling::Telling::default(),
            listens_until: if turn.is_dry() { turn.now + FIRST_LISTEN } else { turn.now },
            hold: None,
        };
        if is_restart && !is_guest {
            purse.begin_check(turn);
        }
        if is_guest {
            purse.release_doubtful_refunds(turn);
        }
        Ok(purse)
    }

    pub fn balance(&self) -> i128 {
        self.till.at_least() + self.payer.balance_before_takings()
    }

    /// What may be spent without any takings.
    pub(super) fn credit_left(&self, turn: &Turn) -> i128 {
        self.payer.credit_left(turn.charter)
    }

    pub(super) fn is_surely_refused(&self, turn: &Turn, payee: MemberId, amount: i128) -> bool {
        self.payer.is_surely_refused(payee, amount, self.till.bounds(), turn.charter)
    }

    pub fn pay(
        &mut self,
        turn: &mut Turn,
        request: RequestId,
        purchase: Purchase,
        terms: Terms,
        novelty: Novelty,
    ) -> Result<(), PayError> {
        let is_repeat = self.payer.first_try(request, &purchase).is_some();
        if self.payer.payments().count_unended() >= LINE_MAX {
            return Err(PayError::TooManyPending);
        } else if is_repeat {
            // It moves no more money, so the bounds on refunds do not concern it.
        } else if self.may_refund_twice(&purchase) {
            return Err(PayError::MayBeRefunded);
        } else if self.refunds_too_much(&purchase) {
            return Err(PayError::RefundTooLarge);
        }
        self.tend_day(turn);
        if self.is_guest {
            self.till.forget_ceilings(turn.now);
        }
        self.doubt_takings_if_short(turn, purchase.amount.into());
        if terms == Terms::Current {
            self.weigh_views(turn);
            self.payer.inquiry.vouch_for(self.payer.payments().count());
        }
        let takings = self.till.bounds();
        if novelty == Novelty::New && !is_repeat {
            self.payer.key_in(&mut turn.context(), request, purchase, takings, self.fence_at.is_some());
        } else {
            self.payer.key_in_repeatable(&mut turn.context(), request, purchase, takings);
        }
        if self.payer.payments().get(request).is_some_and(|it| it.stage == Stage::Done(Outcome::Refused)) {
            self.note_obstacle(turn, request, 0);
        }
        Ok(())
    }

    pub fn release(&mut self, turn: &mut Turn, request: RequestId) {
        if self.payer.release(&mut turn.context(), request) {
            self.attempt = Some(Attempt::new(turn.now));
        }
    }

    pub fn confirm(&mut self, turn: &mut Turn, request: RequestId) -> Result<(), PayError> {
        let held = self.payer.payments().get(request).filter(|it| it.stage == Stage::Held);
        if held.is_some_and(|it| self.is_doubtful_refund(&it.purchase)) {
            return Err(PayError::MayBeRefunded);
        }
        self.payer.confirm(&mut turn.context(), request);
        self.doubt_takings_if_short(turn, 0);
        Ok(())
    }

    /// Does whatever is due.
    pub fn advance(&mut self, turn: &mut Turn, bustle: &Bustle) {
        self.tend_day(turn);
        // The hold goes by the first in line, so one that cannot be decided gives way before that.
        if self.payer.is_open_number_free() && self.payer.payments().line().len() > 1 {
            self.give_way(turn);
        }
        self.review_hold(turn, bustle);
        self.tend_refusals(turn, bustle);
        self.is_line_stalled = false;
        if self.payer.is_blank() {
            self.catch_up(turn.now.max(self.listens_until));
        } else if self.payer.is_open_number_free() && self.hold.is_none() {
            self.sign_next(turn, bustle);
        }
        self.tend_rival_check(turn);
        self.refuse_if_curbed(turn);
        if self.hold.is_none() {
            self.tend_attempt(turn, bustle);
        }
        self.telling.handle_timeout(turn, self.payer.account().next, bustle.is_thronged(turn));
        self.deliveries.handle_timeout(turn, &mut self.payer, bustle);
        self.tend_suspicion(turn);
        self.tend_history(turn);
        self.evidence.vouchers.handle_timeout(turn, self.member);
        self.till.handle_timeout(turn, self.payer.key(), !self.payer.is_retired());
    }

    pub fn due(&self) -> Option<Time> {
        let is_free = || self.payer.is_open_number_free() && self.payer.payments().first_in_line().is_none();
        let attempt = self.hold.map(|hold| hold.until).or(self.attempt.as_ref().map(Attempt::due));
        earliest([
            self.fence_at.filter(|_| self.is_line_stalled || is_free()),
            self.appointment.map(|it| it.offer_at).filter(|_| is_free()),
            self.evidence.vouchers.due(),
            self.history.due(),
            self.refusal_query.map(|it| it.due),
            self.account_check.rival_check_at,
            attempt,
            self.telling.due(),
            self.deliveries.due(),
            self.till.due(),
        ])
    }

    /// A claim that nothing gave cause for is upkeep, and counts only once it has had to be tried again.
    pub fn is_settled(&self) -> bool {
        let is_upkeep = |order: Order| {
            matches!(order.deed, Deed::Claim | Deed::Void(Reason::Fence))
                && !self.attempt.as_ref().is_some_and(Attempt::is_repeated)
        };
        let is_idle =
            self.payer.payments().first_in_line().is_none() && self.payer.in_hand().is_none_or(is_upkeep);
        is_idle
            && self.payer.deliveries().is_empty()
            && self.payer.found_paid().is_empty()
            && !self.payer.is_tracing()
            && !self.is_in_doubt()
    }

    /// Says whether the message was for this member.
    pub fn handle_message(&mut self, turn: &mut Turn, from: Address, message: &Message) -> bool {
        match message {
            Message::Receipt { tag } => self.hear_receipt(turn, *tag),
            Message::Receipts { paid } if paid.iter().any(|it| it.payer == self.member) => {
                let member = self.member;
                paid.iter().filter(|it| it.payer == member).for_each(|it| self.hear_receipt(turn, it.tag));
            }
            Message::Link { order, link, wants_receipt }
                if order.payment().is_some_and(|(payee, _)| payee == self.member) && !self.is_guest =>
            {
                self.till.hear_link(turn, self.payer.key(), order, link);
                if *wants_receipt {
                    self.till.hear_want_receipt(turn, from, order.payer, order.seq);
                } else {
                    self.till.acknowledge_link(turn, from, order);
                }
            }
            Message::History { member, answer, tag } if *member == self.member => {
                self.hear_history(turn, answer, *tag)
            }
            Message::Reported { reports } if reports.payer == self.member => {
                self.hear_bypass(turn, &Bypass(reports.clone()));
                self.hear_reports(turn, reports);
            }
            Message::Show { record: Record::Bypass(bypass) } if bypass.0.payer == self.member => {
                self.hear_bypass(turn, bypass);
            }
            Message::Paper { submission } => return self.hear_paper(turn, submission),
            Message::Signed { draft: Draft::Check(check), .. } if check.member == self.member => {
                self.hear_check(turn, check);
            }
            Message::Notice { member, takings, .. }
                if *member == self.member && !self.is_guest && takings.len() == self.till.drawers.len() =>
            {
                self.hear_notice(turn, takings);
            }
            &Message::Owed { payer, seq, payee } if payee == self.member && !self.is_guest => {
                self.till.hear_owed(turn, self.payer.key(), payer, seq);
            }
            Message::Listed { ward, listing } if listing.member == self.member => {
                self.till.drawers[ward.index()].hear_listing(turn, self.payer.key(), from, listing);
            }
            Message::Signed { draft: Draft::BroughtForward(paper), .. }
                if paper.body.member == self.member =>
            {
                self.till.drawers[paper.ward.index()].hear_brought_forward(turn, paper);
            }
            Message::Page { ward, name, page, bytes } => {
                if self.till.drawers[ward.index()].hear_page(turn, *name, *page, bytes) {
                    self.till.review_check(turn);
                }
            }
            Message::Show { record: Record::Voucher(voucher) } => {
                return self.evidence.hear_voucher(turn, from, &self.till, voucher);
            }
            Message::Lacking { payer, seq } if !matches!(from, Address::Relay(_)) => {
                self.till.show_to_ward(turn, *payer, *seq)
            }
            Message::Lacking { payer, seq } if *payer == self.member => self.fill_gap(turn, *seq),
            Message::Nudge { payer, seq } if *payer == self.member => self.hear_nudge(turn, from, *seq),
            _ => return false,
        }
        true
    }

    fn hear_receipt(&mut self, turn: &mut Turn, tag: Nonce) {
        if let Some(receipted) = self.payer.hear_receipt(&mut turn.context(), tag) {
            self.deliveries.note_receipt(turn.now, &self.payer, receipted);
        } else if let Some(order) = self.payer.receipted_unseen(tag, turn.charter) {
            ask_nearby(turn, &order);
        }
    }

    fn hear_nudge(&mut self, turn: &mut Turn, witness: Address, seq: Seq) {
        if self.is_guest || self.nudged_at.is_some_and(|at| turn.now.since(at) < NUDGE_GAP) {
            return;
        }
        self.nudged_at = Some(turn.now);
        if seq == self.payer.account().next && self.payer.in_hand().is_some() {
            // This device is at work on that number already, and will hear of any rival from the ward.
        } else if seq >= self.payer.account().next {
            self.fence_at = Some(turn.now);
        } else if matches!(witness, Address::Relay(_)) && !self.is_last_in_queue(turn) {
            let account = self.payer.account();
            let follows_guest = account.last_order(self.member).is_some_and(|it| it.is_from_guest());
            if self.shown_for_nudge.take_if(|(_, next)| follows_guest && *next == account.next).is_some() {
                // Showing did not help, so a guest has claimed the open number since, and gone.
                self.fence_at = Some(turn.now);
            } else {
                self.shown_for_nudge = Some((turn.now, account.next));
                self.show_last(turn, witness, Urgency::Errand);
            }
        }
    }

    fn is_last_in_queue(&self, turn: &Turn) -> bool {
        let is_recent = |(at, next)| next == self.payer.account().next && turn.now.since(at) < JAM_SHOW_GAP;
        turn.is_any_jam_on() && self.shown_for_nudge.is_some_and(is_recent)
    }

    pub(super) fn show_last(&self, turn: &mut Turn, to: Address, urgency: Urgency) {
        for record in self.payer.last_records() {
            turn.send(to, urgency, &Message::Show { record });
        }
    }

    /// Whether the device is most likely still behind, and only signs to be told the next certificate.
    pub(super) fn is_walking(&self) -> bool {
        self.payer.account().last_was_foreign && self.payer.account().claimed.is_none()
    }

    pub fn list_payments(&self) -> Vec<Payment> {
        let first = self.payer.payments().first_in_line().map(|(request, _)| request);
        let describe = |(request, keyed): (RequestId, &Keyed)| {
            let (outcome, waiting) = match keyed.stage {
                Stage::Done(outcome) => (Some(outcome), None),
                Stage::Lapsed => (None, Some(Waiting::Lapsed)),
                Stage::LapsedUnpaid => (None, Some(Waiting::LapsedUnpaid)),
                Stage::Lapsing if self.is_deadlocked() => (None, Some(Waiting::Steward)),
                Stage::Lapsing => (None, Some(Waiting::Unlocking)),
                Stage::PayeeLeft => (None, Some(Waiting::PayeeLeft)),
                Stage::Certified => (None, Some(Waiting::Receipt)),
                Stage::Held => (None, Some(Waiting::Confirmation)),
                Stage::Tracing(_) => (None, Some(Waiting::Witnesses)),
                Stage::Rejoining => (None, Some(Waiting::InLine)),
                Stage::InLine if first != Some(request) => (None, Some(Waiting::InLine)),
                Stage::InLine if self.is_deadlocked() => (None, Some(Waiting::Steward)),
                Stage::InLine if self.hold.is_some() => (None, Some(Waiting::Market)),
                Stage::InLine if self.payer.is_unlocking() => (None, Some(Waiting::Unlocking)),
                Stage::InLine if self.attempt.is_some() || self.payer.is_blank() => {
                    (None, Some(Waiting::Witnesses))
                }
                Stage::InLine if self.payer.inquiry.holds_up(keyed.place) => (None, Some(Waiting::Terms)),
                Stage::InLine => (None, Some(Waiting::Funds)),
            };
            let is_overtaken =
                outcome == Some(Outcome::Released) && self.payer.payments().overtaken.contains_key(&request);
            let (purchase, keyed_at, keyed_on) = (keyed.purchase.clone(), keyed.keyed_at, keyed.keyed_on);
            let (is_release_asked, obstacle) = (keyed.wants_release, self.obstacles.get(&request).copied());
            let obstacle = obstacle.filter(|_| outcome == Some(Outcome::Refused));
            Payment {
                request,
                purchase,
                keyed_at,
                keyed_on,
                outcome,
                waiting,
                is_overtaken,
                is_release_asked,
                obstacle,
            }
        };
        self.payer.payments().oldest_first().into_iter().map(describe).collect()
    }
}

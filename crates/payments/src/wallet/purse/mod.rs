//! One member's account, as their device walks along it one number at a time.
//!
//! The device may be an old backup, or one of several with the key, and cannot tell. Five habits make
//! that harmless:
//!
//! - It only ever signs at the first number that it has not seen settled. If that number is in fact taken,
//!   the ward answers with the certificate, and the device moves on by one.
//! - It leaves an order unmarked, or chains one on, only if the number before is settled by an order that it has made since its
//!   start. So at each number one device at most does, and all others' orders need a clearance, which cannot split the votes.
//! - When it knows that it replaces another handset or a forgotten life, it reads before it writes: it
//!   opens a round and hears five reports. Any other device does that only when the ward objects.
//! - Once a request is on disk as pending, only a certificate ends it: a payment, or a void that bears its
//!   mark. So a backup that brings the request back also finds out what became of it.
//! - After every start it marks its orders until one of them is settled. Nothing that it signed before and has
//!   forgotten can be certified after that. With nothing to pay, it signs a *fence* once `freshness.rs` says so.

mod bypassing;
mod checking;
mod closed;
mod gaps;
mod lookout;
mod refunds;
pub(super) mod restoring;
pub(super) mod rivals;
mod settling;
pub(super) mod shared_fence;
mod short_cut;
mod signing;
mod telling;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Amount, MemberId, Urgency, WardId};
use rand::Rng;
use serde::{Deserialize, Serialize};

use self::checking::Check;
pub(super) use self::checking::is_idle;
use self::shared_fence::Appointment;
use super::admission::Hold;
use super::attempt::{Attempt, ask_nearby};
use super::bustle::Bustle;
use super::clerk::Handover;
use super::client::{Outcome, PayError, Payment, Purchase, Terms, Waiting};
use super::deliveries::Deliveries;
use super::evidence::Evidence;
use super::payments::{Keyed, Means, Payments, Stage};
use super::receipts::ReceiptTags;
use super::terms::Inquiry;
use super::till::Till;
use crate::message::{Message, Nonce};
use crate::papers::{Bypass, Certificate, Deed, Order, Reason, Record, Statement};
use crate::rules::{Round, Seq};
use crate::turn::{Turn, earliest};

const ACCOUNTS: Table<MemberId, Account> = Table::new(0x21);

/// Enough to pay every member of a large exchange at once.
const LINE_MAX: usize = 8192;
/// A fence waits this long in case a payment comes, which does as well.
const FENCE_DELAY: Duration = Duration::from_secs(90);
/// A device that has just started earns its first frame in about this long, and meanwhile hears whether it is at a market.
const FIRST_LISTEN: Duration = Duration::from_secs(35);
/// A nudge is not authenticated, so it is heeded only this often.
const NUDGE_GAP: Duration = Duration::from_secs(240);
/// In a jam the nudges of all seven seats come hours late, and a certificate that reaches one seat serves them all. So the
/// same one is shown only this often.
const JAM_SHOW_GAP: Duration = Duration::from_secs(12 * 3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub next: Seq,
    /// All that was paid at the numbers before `next`.
    spent: i128,
    /// Whether some other device, or forgotten life, signed the last order.
    last_was_foreign: bool,
    /// Whether the witnesses may hold an order at `next` that this device does not know of.
    pub must_read_first: bool,
    /// The certificate of the number before `next`, for witnesses that missed it.
    pub last: Option<Certificate>,
    /// What this device signed at `next` for the first round.
    pub signed: Option<Order>,
    /// And at the numbers after that, for the next payments in line, to go in the same batch.
    pub ahead: Vec<Order>,
    /// The last round that it has opened or signed in at `next`.
    pub round: Round,
}

/// Sets up the first handset of a member who has never had one. It is then like a backup from the day that the
/// account was opened, and is trusted no further. Without this a handset is blank, and reads before it writes.
pub fn open_account(member: MemberId, writes: &mut Writes) {
    ACCOUNTS.put(writes, &member, &Account::default());
}

pub struct Purse {
    pub member: MemberId,
    pub(super) ward: WardId,
    pub(super) secret: Secret,
    pub(super) is_guest: bool,
    pub(super) heeded: Option<(u32, Amount)>,
    /// The number at which a curb has overtaken the payment that was signed.
    pub(super) curbed_at: Option<Seq>,
    pub(super) inquiry: Inquiry,
    /// The last amendment that brought the member back after they had left.
    pub(super) returned_by: Option<u32>,
    pub(super) account: Account,
    /// The latest that this device has met.
    bypass: Option<Bypass>,
    /// The latest that no payee can be asked for, oldest first.
    spare_certificates: Vec<Certificate>,
    pub payments: Payments,
    pub(super) attempt: Option<Attempt>,
    /// What is ready for the handset's clerk to take.
    pub(super) handover: Option<Handover>,
    /// Whether the clerk has taken anything since the start.
    pub(super) has_ordered: bool,
    /// The requests whose orders may be in closed books.
    traces: BTreeMap<RequestId, closed::Trace>,
    short_cut: short_cut::ShortCut,
    telling: telling::Telling,
    pub(super) deliveries: Deliveries,
    pub till: Till,
    pub(super) evidence: Evidence,
    /// A blank device asks its ward where to resume, rather than walk from the first number.
    is_blank: bool,
    /// No order that was marked since the start has been settled.
    is_unfenced: bool,
    /// The number before `next` was settled by an order that no other device or life can take for its own.
    is_sole_signer: bool,
    /// A guest has paid since the till's upper bounds were last forgotten.
    has_guest_paid: bool,
    /// Until proof that the disk is current has been sent for.
    check: Option<Check>,
    /// When to put up a fence, if there is cause for one.
    fence_at: Option<Time>,
    /// The same for a scrub of a disk that summaries have borne out, which puts nothing in doubt.
    scrub_fence_at: Option<Time>,
    /// The next chance to share one with the neighbours, until a marked order is settled.
    pub(super) appointment: Option<Appointment>,
    fence_mark: u32,
    rivals: rivals::Rivals,
    lookout: lookout::Lookout,
    /// Another device's order, which this one has had to put forward.
    pub(super) finishing: Option<Order>,
    /// The account has been moved to a key that this device does not have.
    pub(super) is_retired: bool,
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
        let saved = ACCOUNTS.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member);
        let payments = Payments::load(member, disk)?;
        let bypass = bypassing::load_bypass(member, disk)?;
        let spare_certificates = gaps::load_spares(member, disk)?;
        let certificates = saved.iter().flat_map(|(_, it)| &it.last).chain(&spare_certificates);
        let mut shown =
            certificates.flat_map(|it| it.batch.orders.clone()).chain(bypass.iter().flat_map(Bypass::voted));
        if payments.oldest_first().iter().any(|(_, keyed)| !turn.charter.is_member(keyed.purchase.payee))
            || shown.any(|order| !order.is_listed(turn.charter))
        {
            return Err(ACCOUNTS.damaged());
        }
        let is_restart = start == Start::Restart || is_guest;
        let is_blank = is_restart && saved.is_none() && payments.first_in_line().is_none();
        let rivals = match is_restart && saved.is_none() && !is_guest {
            true => rivals::Rivals::of_replacement(member, disk, turn.writes())?,
            false => rivals::Rivals::load(member, disk)?,
        };
        let mut till = Till::load(turn, member, is_guest, disk, is_restart)?;
        let account = saved
            .map_or(Account { must_read_first: is_restart, ..Account::default() }, |(_, account)| account);
        // The disk is blank, or was marked as restored, or has met an order that it did not know.
        let is_known_stale = is_restart && !is_guest && account.must_read_first;
        if is_known_stale {
            till.prove_all(turn);
        }
        till.is_known_stale = is_known_stale;
        let credit_left = i128::from(turn.charter.member(member).credit_limit) - account.spent;
        let mut purse = Self {
            member,
            ward,
            is_guest,
            heeded: super::terms::load_heeded(member, disk)?,
            curbed_at: None,
            inquiry: Inquiry::default(),
            returned_by: turn.charter.returns().remove(&member),
            account,
            bypass,
            spare_certificates,
            payments,
            attempt: None,
            handover: None,
            has_ordered: false,
            traces: closed::load_traces(member, disk)?,
            deliveries: Deliveries::load(turn, member, &secret, disk)?,
            till,
            evidence: Evidence::default(),
            secret,
            is_blank,
            is_unfenced: is_restart,
            is_sole_signer: !is_restart,
            has_guest_paid: false,
            check: (is_restart && !is_guest && !is_known_stale)
                .then(|| Check::new(turn, member, credit_left)),
            fence_at: is_known_stale.then(|| turn.after_about(FENCE_DELAY)),
            scrub_fence_at: None,
            appointment: Appointment::first(turn, member)
                .filter(|_| is_restart && !is_guest && !is_known_stale),
            fence_mark: turn.dice.random(),
            rivals,
            lookout: lookout::Lookout::default(),
            finishing: None,
            is_retired: false,
            nudged_at: None,
            shown_for_nudge: None,
            short_cut: short_cut::ShortCut::default(),
            telling: telling::Telling::default(),
            listens_until: if turn.is_dry() { turn.now + FIRST_LISTEN } else { turn.now },
            hold: None,
        };
        purse.review_key(turn);
        purse.drop_baseless_heed(turn);
        purse.lapse_traced(turn);
        if is_guest {
            purse.release_doubtful_refunds(turn);
        }
        Ok(purse)
    }

    pub(super) fn review_key(&mut self, turn: &Turn) {
        self.is_retired = turn.charter.moves(self.member) > 0
            && self.secret.enrol().key != turn.charter.member(self.member).key;
    }

    pub fn balance(&self) -> i128 {
        self.till.at_least() - self.account.spent
    }

    /// What may be spent without any takings.
    pub(super) fn credit_left(&self, turn: &Turn) -> i128 {
        i128::from(turn.charter.member(self.member).credit_limit) - self.account.spent
    }

    pub(super) fn is_surely_refused(&self, turn: &Turn, payee: MemberId, amount: i128) -> bool {
        turn.charter.bars(self.member, payee)
            || self.till.at_most().is_some_and(|takings| amount > self.credit_left(turn) + takings)
    }

    pub fn pay(
        &mut self,
        turn: &mut Turn,
        request: RequestId,
        purchase: Purchase,
        terms: Terms,
    ) -> Result<(), PayError> {
        if self.payments.line().len() >= LINE_MAX {
            return Err(PayError::TooManyPending);
        } else if self.may_refund_twice(&purchase) {
            return Err(PayError::MayBeRefunded);
        }
        if self.is_guest {
            self.till.forget_ceilings();
        }
        self.doubt_takings_if_short(turn, purchase.amount.into());
        let place = self.payments.count();
        if terms == Terms::Current {
            self.inquiry.vouch_for(place);
        }
        let is_refused = self.is_surely_refused(turn, purchase.payee, purchase.amount.into())
            && self.seek_terms_for(turn, place);
        let mark = self.draw_mark(turn);
        let must_mark = self.is_guest || self.is_unfenced || self.fence_at.is_some();
        let funds = i128::from(turn.charter.member(self.member).credit_limit) + self.till.at_least();
        let means = Means { funds, edition: turn.charter.edition() };
        self.payments.key_in(turn, request, purchase, mark, must_mark, means);
        self.short_cut.note_keyed_in(request);
        // This refusal is saved with the request itself, so no backup can hold one without the other.
        if is_refused {
            self.payments.move_to(turn, request, Stage::Done(Outcome::Refused));
        }
        Ok(())
    }

    pub fn release(&mut self, turn: &mut Turn, request: RequestId) {
        if self.payments.ask_release(turn, request) && self.wish() != self.account.signed {
            self.attempt = Some(Attempt::unlocking(turn.now));
        }
    }

    /// Does whatever is due.
    pub fn advance(&mut self, turn: &mut Turn, bustle: &Bustle) {
        self.tend_traces(turn);
        self.review_hold(turn, bustle);
        if self.is_blank {
            if !self.marks_to_seek().is_empty() || self.nudged_at.is_some() {
                self.till.hurry(turn, self.ward);
            }
        } else if self.account.signed.is_none() && self.hold.is_none() && !self.awaits_payee() {
            self.take_short_cut(turn);
            self.sign_next(turn);
        }
        self.tend_check(turn);
        self.tend_lookout(turn);
        self.refuse_if_curbed(turn);
        if self.hold.is_none() {
            self.tend_attempt(turn, bustle);
        }
        self.telling.handle_timeout(turn, self.account.next, bustle.is_thronged(turn));
        self.deliveries.handle_timeout(turn, bustle);
        for request in self.deliveries.give_up_on_leavers(turn) {
            self.payments.move_to(turn, request, Stage::PayeeLeft);
        }
        self.tend_suspicion(turn);
        self.till.drawers[self.ward.index()].sought = self.marks_to_seek();
        self.till.handle_timeout(turn, &self.secret);
    }

    pub fn due(&self) -> Option<Time> {
        let is_free =
            || !self.is_blank && self.account.signed.is_none() && self.payments.first_in_line().is_none();
        let attempt = self.hold.map(|hold| hold.until).or(self.attempt.as_ref().map(Attempt::due));
        earliest([
            self.fence_at.or(self.scrub_fence_at).filter(|_| is_free()),
            self.appointment.map(|it| it.offer_at).filter(|_| is_free()),
            self.check.as_ref().map(Check::due),
            self.lookout.due,
            attempt,
            self.trace_due(),
            self.telling.due(),
            self.deliveries.due(),
            self.till.due(),
        ])
    }

    /// Takings go to the member's own handset, so a guest's balance never is.
    pub fn is_checked(&self) -> bool {
        !self.is_guest && !self.is_blank && !self.is_retired && !self.is_in_doubt()
    }

    fn is_in_doubt(&self) -> bool {
        self.awaits_summaries() || self.has_cause()
    }

    /// A fence that nothing gave cause for is upkeep, and counts only once it has had to be tried again.
    pub fn is_settled(&self) -> bool {
        let is_upkeep = |order: Order| {
            order.deed == Deed::Void(Reason::Fence)
                && !self.attempt.as_ref().is_some_and(Attempt::is_repeated)
        };
        let is_idle = self.payments.first_in_line().is_none() && self.account.signed.is_none_or(is_upkeep);
        is_idle && self.deliveries.is_empty() && self.traces.is_empty() && !self.is_in_doubt()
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
                self.till.hear_link(turn, &self.secret, order, link);
                if *wants_receipt {
                    self.till.hear_want_receipt(turn, from, order.payer, order.seq);
                } else {
                    self.till.acknowledge_link(turn, from, order);
                }
            }
            Message::Trace { sought, challenge }
                if sought.order.payment().is_some_and(|(payee, _)| payee == self.member)
                    && !self.is_guest =>
            {
                self.answer_trace(turn, from, sought, *challenge);
            }
            Message::Traced { payer, is_unpaid, sure_min, tag } if *payer == self.member => {
                self.hear_traced(turn, *tag, *is_unpaid, *sure_min);
            }
            Message::Reported { reports } if reports.payer == self.member => {
                self.hear_bypass(turn, &Bypass(reports.clone()));
                self.hear_reports(turn, reports);
            }
            Message::Show { record: Record::Bypass(bypass) } if bypass.0.payer == self.member => {
                self.hear_bypass(turn, bypass);
            }
            Message::Paper { submission } => return self.hear_paper(turn, submission),
            Message::Summary { member, tag, summary } if *member == self.member => {
                self.hear_summary(turn, from, *tag, summary);
                self.hear_lookouts_summary(turn, from, *tag, summary);
            }
            Message::Remind { ward, payee, payments }
                if *payee == self.member && !self.is_guest && !payments.is_empty() =>
            {
                self.till.hear_reminder(turn, &self.secret, from, *ward, payments);
            }
            Message::Lacking { payer, seq } if !matches!(from, Address::Relay(_)) => {
                self.till.show_to_ward(turn, *payer, *seq)
            }
            Message::Lacking { payer, seq } if *payer == self.member => self.fill_gap(turn, *seq),
            Message::Nudge { payer, seq } if *payer == self.member => self.hear_nudge(turn, from, *seq),
            Message::Show { record: Record::Statement(statement) } if statement.member == self.member => {
                self.hear_statement(turn, statement);
            }
            _ => return false,
        }
        true
    }

    fn hear_receipt(&mut self, turn: &mut Turn, tag: Nonce) {
        let is_for = |order: &Order| {
            order.payment().is_some_and(|(payee, _)| {
                ReceiptTags::of(order, &self.secret, payee, turn.charter).contains(tag)
            })
        };
        match self.deliveries.hear_receipt(turn, tag) {
            Some(Some(request)) => self.payments.move_to(turn, request, Stage::Done(Outcome::Completed)),
            Some(None) => {}
            // The payee has heard the certificate, and this handset has missed it.
            None => self.account.signed.filter(is_for).iter().for_each(|order| ask_nearby(turn, order)),
        }
    }

    fn hear_statement(&mut self, turn: &mut Turn, statement: &Statement) {
        if self.till.hear_statement(turn, statement) && statement.ward == self.ward {
            self.resume_by(turn, statement);
        }
    }

    fn hear_nudge(&mut self, turn: &mut Turn, witness: Address, seq: Seq) {
        if self.is_guest || self.nudged_at.is_some_and(|at| turn.now.since(at) < NUDGE_GAP) {
            return;
        }
        self.nudged_at = Some(turn.now);
        if seq == self.account.next && self.account.signed.is_some() {
            // This device is at work on that number already, and will hear of any rival from the ward.
        } else if seq >= self.account.next {
            self.fence_at = Some(turn.now);
            self.account.must_read_first = true;
        } else if matches!(witness, Address::Relay(_)) && !self.is_last_in_queue(turn) {
            self.shown_for_nudge = Some((turn.now, self.account.next));
            self.show_last(turn, witness, Urgency::Errand);
        }
    }

    fn is_last_in_queue(&self, turn: &Turn) -> bool {
        let is_recent = |(at, next)| next == self.account.next && turn.now.since(at) < JAM_SHOW_GAP;
        turn.is_any_jam_on() && self.shown_for_nudge.is_some_and(is_recent)
    }

    pub(super) fn show_last(&self, turn: &mut Turn, to: Address, urgency: Urgency) {
        let bypass =
            || self.bypass.clone().filter(|it| it.0.seq + 1 == self.account.next).map(Record::Bypass);
        if let Some(record) = self.account.last.clone().map(Record::Certificate).or_else(bypass) {
            turn.send(to, urgency, &Message::Show { record });
        }
    }

    /// Whether the device is most likely still behind, and only signs to be told the next certificate.
    pub(super) fn is_walking(&self) -> bool {
        self.account.last_was_foreign
    }

    pub(super) fn save(&self, turn: &mut Turn) {
        ACCOUNTS.put(turn.writes(), &self.member, &self.account);
    }

    pub fn list_payments(&self) -> Vec<Payment> {
        let first = self.payments.first_in_line().map(|(request, _)| request);
        let describe = |(request, keyed): (RequestId, &Keyed)| {
            let (outcome, waiting) = match keyed.stage {
                Stage::Done(outcome) => (Some(outcome), None),
                Stage::Lapsed if self.traces.contains_key(&request) => (None, Some(Waiting::Payee)),
                Stage::Lapsed => (None, Some(Waiting::Lapsed)),
                Stage::LapsedUnpaid => (None, Some(Waiting::LapsedUnpaid)),
                Stage::Lapsing if self.is_deadlocked() => (None, Some(Waiting::Steward)),
                Stage::Lapsing => (None, Some(Waiting::Unlocking)),
                Stage::PayeeLeft => (None, Some(Waiting::PayeeLeft)),
                Stage::Certified => (None, Some(Waiting::Receipt)),
                Stage::InLine if self.traces.contains_key(&request) => (None, Some(Waiting::Payee)),
                Stage::InLine if first != Some(request) => (None, Some(Waiting::InLine)),
                Stage::InLine if self.is_deadlocked() => (None, Some(Waiting::Steward)),
                Stage::InLine if self.hold.is_some() => (None, Some(Waiting::Market)),
                Stage::InLine if self.attempt.as_ref().is_some_and(Attempt::is_unlocking) => {
                    (None, Some(Waiting::Unlocking))
                }
                Stage::InLine if self.attempt.is_some() => (None, Some(Waiting::Witnesses)),
                Stage::InLine if self.inquiry.holds_up(keyed.place) => (None, Some(Waiting::Terms)),
                Stage::InLine => (None, Some(Waiting::Funds)),
            };
            let is_overtaken =
                outcome == Some(Outcome::Released) && self.payments.overtaken.contains_key(&request);
            let (purchase, keyed_at, keyed_on) = (keyed.purchase.clone(), keyed.keyed_at, keyed.keyed_on);
            Payment { request, purchase, keyed_at, keyed_on, outcome, waiting, is_overtaken }
        };
        self.payments.oldest_first().into_iter().map(describe).collect()
    }
}

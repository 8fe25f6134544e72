//! Seeing a certificate to its payee when its payer does not. The payer's handset may die at any time after the quorum has
//! signed, and the payee then has no cause to ask anything.
//!
//! A witness cannot tell that from a payer who has had the receipt and bought nothing since. So it asks the payee about
//! every payment that no later order has called receipted, and shows the certificates that they lack. Nearly every answer
//! is that none is lacking, so the question is short, names all of one payee's payments, and waits for idle relays.
//! It is upkeep, and does not keep a witness from being settled.
//!
//! A member who has left and is brought back may lack a payment of which no seat has a copy. Their handset fetches statements
//! once it knows of the return, so the seats of its own ward remind it of that too.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, QUORUM, SEATS, Urgency, WardId};

use super::{RECORDS_PER_ANSWER, Witness};
use crate::message::{Message, Nonce, news_of_return, reminder_tag};
use crate::papers::{Batch, DAY, Record};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

/// By payer and number.
type Payment = (MemberId, Seq);

/// The payments whose payees have said that they hold the certificate, until a later order says so too.
const CONFIRMED: Table<(WardId, Payment), ()> = Table::new(0x1a);
/// The payee and certificate of each unconfirmed payment to a member who has left. Its payer gives up on them and calls it
/// receipted, and the books then drop it. But the steward can bring them back.
const KEPT: Table<(WardId, Payment), (MemberId, Record)> = Table::new(0x1b);

/// So many seats look after each payee, which is one more than can be faulty.
const SEATS_PER_PAYEE: usize = SEATS - QUORUM + 1;
/// The first of them waits this long after the ward's last payment to the payee, beside a share for each member of the
/// ward. The second waits twice as long, and so on. In a large ward that outlasts a market.
const WAIT: Duration = Duration::from_secs(1800);
const WAIT_PER_MEMBER: Duration = Duration::from_secs(15);
/// Further payments put a reminder off to so many waits at most.
const WAITS_MAX: u32 = 4;
/// A witness sends one reminder in this long at most.
const PACE: Duration = Duration::from_secs(120);
/// While relays are busy it sends only those that are overdue by this much, since some relays are never idle.
const PUT_OFF_MAX: Duration = DAY;
/// In a jam it sends one of those in this long. After a market there are thousands, and nearly all find nothing lacking.
const JAM_PACE: Duration = Duration::from_secs(3600);
/// A payee whose tag was wrong has this long to fetch amendments before it is asked again.
const AMENDING: Duration = Duration::from_secs(600);
/// So many fit a frame.
const PAYMENTS_MAX: usize = 40;
/// A member who has left is asked so often, in case their handset is still on, and then not until they are back.
const PARTING_TRIES: u32 = 6;

pub struct Reminders {
    confirmed: BTreeSet<Payment>,
    kept: BTreeMap<Payment, (MemberId, Record)>,
    payees: BTreeMap<MemberId, Reminder>,
    has_reviewed: bool,
    sent_at: Option<Time>,
    pub due: Option<Time>,
    /// The charter's, when this was last tended.
    edition: u32,
}

#[derive(Default)]
struct Reminder {
    since: Time,
    due: Time,
    /// A restart begins the wait again. So for payments that were on the disk at the start, the first question is also due at
    /// this date by radio, when the longest wait from the oldest one's stamp has ended. News of a return has no stamp, and counts as old.
    due_date: Option<Time>,
    tries: u32,
    /// It stays the same until it is answered, so that a slow answer still counts.
    question: Vec<Payment>,
    has_left: bool,
    /// The question is what the payee has just said that it lacks.
    is_follow_up: bool,
    /// A wrong tag is ignored up to this try, since anyone can send one.
    warned_until: u32,
}

impl Reminder {
    /// A payee is in reach and known to lack certificates, so this goes before the questions that are routine.
    fn is_pressing(&self) -> bool {
        self.is_follow_up && self.tries == 0
    }
}

impl Reminders {
    pub fn load(now: Time, ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let (confirmed, kept) = (CONFIRMED.load::<Vec<_>>(disk)?, KEPT.load::<Vec<_>>(disk)?);
        Ok(Self {
            confirmed: confirmed
                .into_iter()
                .filter_map(|((of, it), ())| (of == ward).then_some(it))
                .collect(),
            kept: kept.into_iter().filter_map(|((of, it), row)| (of == ward).then_some((it, row))).collect(),
            payees: BTreeMap::new(),
            has_reviewed: false,
            sent_at: None,
            due: Some(now + PACE),
            edition: 0,
        })
    }
}

impl Witness {
    /// `None` if other seats look after this payee.
    fn wait_to_remind(&self, turn: &Turn, payee: MemberId) -> Option<Duration> {
        let place = (self.seat + payee.index()) % SEATS;
        let wait = WAIT + WAIT_PER_MEMBER * turn.charter.ward(self.ward).members.len() as u32;
        (place < SEATS_PER_PAYEE).then(|| wait * (place as u32 + 1))
    }

    /// One of the ward's batches has been certified.
    pub(super) fn note_payees(&mut self, turn: &Turn, batch: &Batch) {
        self.reminders.due.get_or_insert(turn.now + PACE);
        for (payee, _) in batch.orders.iter().filter_map(|order| order.payment()) {
            if let Some(wait) = self.wait_to_remind(turn, payee)
                && let Some(reminder) = self.reminders.payees.get_mut(&payee)
                && reminder.tries == 0
                && !reminder.is_follow_up
            {
                reminder.due = (turn.now + wait).min(reminder.since + wait * WAITS_MAX);
            }
        }
    }

    /// The payments that this seat has yet to have confirmed, by payee. It brings both tables up to date on the way.
    fn review_unconfirmed(&mut self, turn: &mut Turn) -> BTreeMap<MemberId, BTreeSet<Payment>> {
        let (mut unconfirmed, mut confirmed) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        let payments =
            self.core.books().unreceipted().filter_map(|(it, _)| Some((it.payment()?.0, (it.payer, it.seq))));
        let returns = (turn.charter.returns().into_iter())
            .filter(|&(member, _)| turn.charter.member(member).ward == self.ward)
            .map(|(member, amendment)| (member, news_of_return(member, amendment)));
        for (payee, payment) in payments.chain(returns) {
            if self.wait_to_remind(turn, payee).is_none() {
                continue;
            }
            if self.reminders.confirmed.remove(&payment) {
                confirmed.insert(payment);
                continue;
            }
            unconfirmed.entry(payee).or_default().insert(payment);
        }
        for payment in core::mem::replace(&mut self.reminders.confirmed, confirmed) {
            CONFIRMED.remove(turn.writes(), &(self.ward, payment));
        }
        self.keep_for_leavers(turn);
        for (&payment, (payee, _)) in &self.reminders.kept {
            if !turn.charter.has_left(*payee) {
                unconfirmed.entry(*payee).or_default().insert(payment);
            }
        }
        unconfirmed
    }

    /// Even what is called receipted is kept: a seat that has been off cannot tell whether the payer only gave up.
    /// The books also hold other wards' orders, as proof of takings. A till would never find those under this ward.
    fn keep_for_leavers(&mut self, turn: &mut Turn) {
        let (charter, ward) = (turn.charter, self.ward);
        let is_own = |payer: MemberId| charter.members.get(payer.index()).is_some_and(|it| it.ward == ward);
        for (payment, _) in self.reminders.kept.extract_if(.., |&(payer, _), _| !is_own(payer)) {
            KEPT.remove(turn.writes(), &(ward, payment));
        }
        for order in self.core.books().settled_orders().filter(|order| is_own(order.payer)) {
            let payment = (order.payer, order.seq);
            if let Some((payee, _)) = order.payment()
                && turn.charter.has_left(payee)
                && self.wait_to_remind(turn, payee).is_some()
                && !self.reminders.confirmed.contains(&payment)
                && !self.reminders.kept.contains_key(&payment)
                && let Some(record) = self.core.books().certificate(order.payer, order.seq)
            {
                let row = (payee, record.clone());
                KEPT.put(turn.writes(), &(self.ward, payment), &row);
                self.reminders.kept.insert(payment, row);
            }
        }
    }

    pub(super) fn tend_reminders(&mut self, turn: &mut Turn) {
        let now = turn.now;
        if core::mem::replace(&mut self.reminders.edition, turn.charter.edition()) != turn.charter.edition() {
            self.reminders.due.get_or_insert(now);
        }
        if self.reminders.due.is_none_or(|due| now < due) {
            return;
        }
        let unconfirmed = self.review_unconfirmed(turn);
        // One that is not awake may yet learn of a leaving.
        let is_done = unconfirmed.is_empty() && self.reminders.kept.is_empty() && self.is_awake();
        self.reminders.due = (!is_done).then_some(now + PACE);
        self.reminders.payees.retain(|payee, it| {
            unconfirmed.contains_key(payee) && it.has_left == turn.charter.has_left(*payee)
        });
        let is_start = !core::mem::replace(&mut self.reminders.has_reviewed, true);
        for (&payee, payments) in unconfirmed.iter().filter(|&(&payee, _)| turn.charter.is_member(payee)) {
            let (wait, has_left) =
                (self.wait_to_remind(turn, payee).unwrap_or(WAIT), turn.charter.has_left(payee));
            let stamp = |&it| self.record_to_show(it).map_or(Time::ZERO, |it| it.key().stamp.time());
            let stamps = payments.iter().map(stamp);
            let due_date = is_start.then(|| stamps.min()).flatten().map(|oldest| oldest + wait * WAITS_MAX);
            let first = Reminder { since: now, due: now + wait, due_date, has_left, ..Reminder::default() };
            self.reminders.payees.entry(payee).or_insert(first);
        }

        if turn.is_any_jam_on() && self.reminders.sent_at.is_some_and(|at| now.since(at) < JAM_PACE) {
            return;
        }
        let put_off =
            if turn.are_relays_idle() && !turn.is_any_jam_on() { Duration::ZERO } else { PUT_OFF_MAX };
        let is_due = |it: &Reminder| {
            (it.due + put_off <= now || it.due_date.is_some_and(|date| date + put_off <= turn.date()))
                && !(it.has_left && it.tries >= PARTING_TRIES)
        };
        let next = self
            .reminders
            .payees
            .iter()
            .filter(|(_, it)| is_due(it))
            .min_by_key(|(_, it)| (!it.is_pressing(), it.due));
        let Some((&payee, _)) = next else { return };
        let again = Backoff { first: self.wait_to_remind(turn, payee).unwrap_or(WAIT), longest: DAY };
        let Some(reminder) = self.reminders.payees.get_mut(&payee) else { return };
        if reminder.question.is_empty() {
            reminder.question = unconfirmed[&payee].iter().copied().take(PAYMENTS_MAX).collect();
        }
        (reminder.due, reminder.tries) = (now + again.after(reminder.tries), reminder.tries + 1);
        (reminder.due_date, self.reminders.sent_at) = (None, Some(now));
        let message = Message::Remind { ward: self.ward, payee, payments: reminder.question.clone() };
        turn.send(Address::Handset(turn.charter.member(payee).handset), Urgency::Errand, &message);
    }

    fn record_to_show(&self, payment @ (payer, seq): Payment) -> Option<&Record> {
        let kept = self.reminders.kept.get(&payment).map(|(_, record)| record);
        kept.or_else(|| self.core.books().certificate(payer, seq))
    }

    /// What is lacking is asked about again at once, for as long as each answer lacks less than the last.
    pub(super) fn hear_reminded(
        &mut self,
        turn: &mut Turn,
        payee: MemberId,
        lacking: &[Payment],
        tag: Nonce,
    ) {
        let member = turn.charter.member(payee);
        let Some(asked) = self.reminders.payees.get_mut(&payee).filter(|it| it.tries > 0) else { return };
        if tag != reminder_tag(&self.agreement, &member.key, &asked.question, lacking, turn.charter) {
            // The payee may have missed this relay's replacement, and nothing else would tell it.
            if asked.tries > asked.warned_until {
                (asked.due, asked.warned_until) = (asked.due.min(turn.now + AMENDING), asked.tries + 1);
                let warning = Message::Remind { ward: self.ward, payee, payments: Vec::new() };
                turn.send(Address::Handset(member.handset), Urgency::Errand, &warning);
            }
            return;
        }
        let Some(reminder) = self.reminders.payees.remove(&payee) else { return };
        let kept_before = self.reminders.kept.len();
        let (mut records, mut question) = (BTreeMap::new(), Vec::new());
        for &payment in &reminder.question {
            if lacking.contains(&payment) {
                question.push(payment);
                records.extend(self.record_to_show(payment).map(|it| (it.key(), it.clone())));
                continue;
            }
            CONFIRMED.put(turn.writes(), &(self.ward, payment), &());
            self.reminders.confirmed.insert(payment);
            if self.reminders.kept.remove(&payment).is_some() {
                KEPT.remove(turn.writes(), &(self.ward, payment));
            }
        }
        if !records.is_empty() && (!reminder.is_follow_up || question.len() < reminder.question.len()) {
            let due = turn.now + PACE;
            let next = Reminder { due, question, is_follow_up: true, tries: 0, warned_until: 0, ..reminder };
            self.reminders.payees.insert(payee, next);
        } else if self.reminders.kept.len() < kept_before && !reminder.has_left {
            // A member who is back may have many copies to confirm before the one that it lacks.
            let next = Reminder { since: turn.now, due: turn.now + PACE, ..Reminder::default() };
            self.reminders.payees.insert(payee, next);
        }
        for record in records.into_values().take(RECORDS_PER_ANSWER) {
            turn.send(Address::Handset(member.handset), Urgency::Errand, &Message::Show { record });
        }
    }
}

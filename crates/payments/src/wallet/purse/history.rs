//! When a purse asks its witnesses for the account's history, and whom. The ledger's `Payer` makes the queries and judges the answers.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, SEATS};
use harrow_ledger::wallet::{CaughtUp, HistoryReader, Payer};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::message::{Message, Nonce, Request, Try};
use crate::papers::{Bypass, HistoryAnswer, SignedOrder};
use crate::parameters::checks::{CONGESTED_GAP, TRIES_BEFORE_PASSING};
use crate::parameters::history::{LISTING_GAP, RECOUNT_GAP, REQUERY_DELAY};
use crate::query::{self, Query};
use crate::rules::VOUCHERS;
use crate::turn::{Turn, earliest};
use crate::wallet::deliveries::Deliveries;
use crate::wallet::till::Till;

#[derive(Default)]
pub(super) struct HistoryQueries {
    /// For the numbers between the device's open one and the account's.
    catching_up: Option<Query>,
    /// For the orders of pending requests, among the numbers that it has skipped.
    tracing: Option<Query>,
    /// For the payments that it has skipped.
    listing: Option<Query>,
    /// For the certificates of the payments that it has found there and must see receipted.
    certificates: Option<Query>,
    recount_at: Option<Time>,
}

/// In a jam, a query that has gone unanswered for most of an hour is repeated as seldom as a check, however urgent.
fn poll(turn: &mut Turn, query: &mut Query) -> Option<Try> {
    let attempt = query.poll(turn)?;
    if attempt.number >= TRIES_BEFORE_PASSING && turn.is_any_jam_on() {
        query.due = turn.after_about(CONGESTED_GAP);
    }
    Some(attempt)
}

/// The first try goes to the three nearest witnesses, and later ones to all that have not answered. Among busy relays
/// two tries in three go to one witness, who answers for three. A liar can swallow those, but not the third.
/// Seven copies of that would crowd each other out in a queue, so there it goes to three at most.
fn ask(turn: &mut Turn, reader: &mut HistoryReader, attempt: Try) {
    if attempt.number > 1 {
        reader.narrow();
    }
    reader.take_change();
    let (charter, member, answered) = (turn.charter, reader.query().member, reader.answered());
    let (home, witnesses) = (charter.handset(charter.member(member).handset).home, charter.witnesses(member));
    let km = |seat: &usize| charter.survey.km(home, witnesses[*seat].into());
    let mut seats = Vec::from_iter((0..SEATS).filter(|&it| !answered.contains(it) || attempt.number > 1));
    seats.sort_by(|one, other| km(one).total_cmp(&km(other)));
    let is_for_three = (turn.is_queueing() || turn.carrier.is_in_crowd()) && attempt.number % 3 < 2;
    let question = Message::AskHistory { query: reader.query().clone(), attempt, is_for_three };
    if is_for_three {
        let seat = seats.iter().filter(|_| attempt.number > 0).choose(turn.dice);
        let to = seat.map_or(Address::Ward(charter.member(member).ward), |&it| Address::Relay(witnesses[it]));
        return turn.send(to, attempt.urgency(), &question);
    }
    if attempt.number == 0 {
        seats.truncate(VOUCHERS);
    } else if turn.is_queueing() {
        seats.shuffle(turn.dice);
        seats.sort_by_key(|&it| answered.contains(it));
        seats.truncate((1 + VOUCHERS.saturating_sub(answered.count()).max(1)).min(VOUCHERS));
    }
    for seat in seats {
        turn.send(Address::Relay(witnesses[seat]), attempt.urgency(), &question);
    }
}

impl HistoryQueries {
    pub fn due(&self) -> Option<Time> {
        let queries = earliest(
            [self.catching_up, self.tracing, self.listing, self.certificates].map(|it| Some(it?.due)),
        );
        earliest([queries, self.recount_at])
    }

    pub fn is_catching_up(&self) -> bool {
        self.catching_up.is_some()
    }

    /// A claim or an order of this run is certified, so the device is at the head of the account.
    pub fn note_caught_up(&mut self) {
        self.catching_up = None;
    }

    /// The device is blank, or seems to be more than a number behind, or behind numbers whose certificates have been dropped.
    pub fn catch_up(&mut self, now: Time) {
        self.catching_up.get_or_insert(Query::at(now)).hurry(now);
    }

    /// The sum that a bypass holds back is freed if a certificate for less turns up, at a number that the device has passed or
    /// never saw. So where there may be a bypass, it reads the sum spent from the history now and then.
    fn recount(&mut self, turn: &mut Turn, payer: &Payer, till: &Till) {
        let Self { catching_up, recount_at, .. } = self;
        if till.is_guest || payer.is_retired() || Bypass::allowance(till.member, turn.charter) == 0 {
            *recount_at = None;
        } else if recount_at.is_none() {
            *recount_at = Some(turn.now + RECOUNT_GAP.mul_f32(turn.dice.random()));
        } else if *recount_at <= Some(turn.now) {
            *recount_at = Some(turn.now + RECOUNT_GAP);
            if payer.is_open_number_free() && !turn.carrier.is_in_crowd() {
                catching_up.get_or_insert(Query::at(turn.now));
            }
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, payer: &mut Payer, till: &Till, not_before: Time) {
        self.recount(turn, payer, till);
        let Self { catching_up, tracing, listing, .. } = self;
        let (last_trace, is_trace_urgent) = (tracing.take(), payer.is_trace_urgent());
        // Answers are tagged for the account's present key.
        if payer.is_retired() {
            (*catching_up, *listing) = (None, None);
        } else if let Some(query) = catching_up {
            let reader = payer.catch_up();
            if reader.take_change() {
                query.follow_up(not_before.max(turn.now + REQUERY_DELAY));
            }
            poll(turn, query).inspect(|&attempt| ask(turn, reader, attempt));
            *listing = None;
        } else if let Some(reader) = payer.trace() {
            let last = last_trace.filter(|it| it.is_urgent() == is_trace_urgent);
            let query = tracing.insert(last.unwrap_or(Query::at(turn.now.max(not_before))));
            if is_trace_urgent {
                query.hurry(query.due);
                if reader.take_change() {
                    query.follow_up(not_before.max(turn.now + REQUERY_DELAY));
                }
            }
            poll(turn, query).inspect(|&attempt| ask(turn, reader, attempt));
            *listing = None;
        } else if let Some(reader) = payer.list_past().filter(|_| !till.is_guest) {
            let is_busy = turn.carrier.is_in_crowd() || !turn.are_relays_idle() || turn.is_any_jam_on();
            let query = listing.get_or_insert(Query::at(turn.now + LISTING_GAP));
            query.poll_unless(turn, is_busy).inspect(|&attempt| ask(turn, reader, attempt));
        } else {
            *listing = None;
        }
    }

    /// Asks for the certificates of the payments that the history has shown.
    pub fn fetch_found(&mut self, turn: &mut Turn, member: MemberId, payer: &Payer, deliveries: &Deliveries) {
        let ward = turn.charter.member(member).ward;
        let certificates = &mut self.certificates;
        let found = payer.found_paid();
        let is_pending = found.values().any(Option::is_some);
        if is_pending || !found.is_empty() && deliveries.is_yielding(turn.now, payer) {
            certificates.get_or_insert(Query::at(turn.now)).hurry(turn.now);
        }
        if found.is_empty() {
            *certificates = None;
        } else if let Some(attempt) = poll(turn, certificates.get_or_insert(Query::at(turn.now))) {
            // By chance, since one that nobody can supply must not hide the rest.
            let (&seq, &request) = found.iter().choose(turn.dice).expect("there is one");
            let missed = Message::Missed { payer: member, seq };
            if attempt.number == 0 {
                return turn.send(Address::Ward(ward), attempt.urgency(), &missed);
            }
            // The ward may have dropped the certificate, and fewer than five witnesses may still hold the order.
            let chain = found.range(seq..).take(1 + SignedOrder::AHEAD_MAX).map(|(&seq, _)| (member, seq));
            query::ask(turn, ward, Request::Reissue((chain.collect(), None)), attempt);
            if let Some(keyed) = request.and_then(|it| payer.payments().get(it)) {
                let payee = Address::Handset(turn.charter.member(keyed.purchase.payee).handset);
                turn.send(payee, attempt.urgency(), &missed);
            }
        }
    }

    /// Returns what the device has learned, once the answers have taken it further.
    pub fn hear(
        &mut self,
        turn: &mut Turn,
        payer: &mut Payer,
        answer: &HistoryAnswer,
        tag: Nonce,
    ) -> Option<CaughtUp> {
        if self.catching_up.is_some() {
            let caught_up = payer.hear_history(&mut turn.context(), answer, tag)?;
            self.catching_up = None;
            if caught_up.has_more {
                self.catch_up(turn.now);
            }
            return Some(caught_up);
        } else if payer.is_tracing() {
            self.tracing.take_if(|_| payer.hear_trace(&mut turn.context(), answer, tag));
        } else {
            self.listing.take_if(|_| payer.hear_past(&mut turn.context(), answer, tag));
        }
        None
    }

    /// The certificate of a payment which the history has shown has come.
    pub fn note_found(&mut self) {
        self.certificates = None;
    }
}

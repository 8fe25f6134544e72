//! When a purse asks its witnesses for the account's history, and whom. The ledger's `Payer` makes the queries and judges the answers.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, SEATS};
use harrow_ledger::wallet::{CaughtUp, HistoryReader};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Purse;
use crate::message::{Message, Nonce, Request, Try};
use crate::papers::{Bypass, HistoryAnswer, SignedOrder};
use crate::parameters::checks::{CONGESTED_GAP, TRIES_BEFORE_PASSING};
use crate::parameters::history::{LISTING_GAP, RECOUNT_GAP, REQUERY_DELAY};
use crate::query::{self, Query};
use crate::rules::VOUCHERS;
use crate::turn::{Turn, earliest};
use crate::wallet::Heard;
use crate::wallet::bustle::Bustle;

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

impl HistoryQueries {
    pub fn due(&self) -> Option<Time> {
        let queries = earliest(
            [self.catching_up, self.tracing, self.listing, self.certificates].map(|it| Some(it?.due)),
        );
        earliest([queries, self.recount_at])
    }

    /// A claim or an order of this run is certified, so the device is at the head of the account.
    pub fn note_caught_up(&mut self) {
        self.catching_up = None;
    }
}

/// In a jam, a query that has gone unanswered for most of an hour is repeated as seldom as a check, however urgent.
fn poll(turn: &mut Turn, query: &mut Query) -> Option<Try> {
    let attempt = query.poll(turn)?;
    if attempt.number >= TRIES_BEFORE_PASSING && turn.is_any_jam_on() {
        query.due = turn.after_about(CONGESTED_GAP);
    }
    Some(attempt)
}

/// The first try goes to the three nearest witnesses, and later ones to all that have not answered.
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
    let question = Message::AskHistory { query: reader.query().clone(), attempt };
    for seat in seats.into_iter().take(if attempt.number == 0 { VOUCHERS } else { SEATS }) {
        turn.send(Address::Relay(witnesses[seat]), attempt.urgency(), &question);
    }
}

impl Purse {
    /// The device is blank, or seems to be more than a number behind, or behind numbers whose certificates have been dropped.
    pub(in crate::wallet) fn catch_up(&mut self, now: Time) {
        self.history.catching_up.get_or_insert(Query::at(now)).hurry(now);
    }

    /// The sum that a bypass holds back is freed if a certificate for less turns up, at a number that the device has passed or
    /// never saw. So where there may be a bypass, it reads the sum spent from the history now and then.
    fn recount(&mut self, turn: &mut Turn) {
        let HistoryQueries { catching_up, recount_at, .. } = &mut self.history;
        if self.is_guest || self.payer.is_retired() || Bypass::allowance(self.member, turn.charter) == 0 {
            *recount_at = None;
        } else if recount_at.is_none() {
            *recount_at = Some(turn.now + RECOUNT_GAP.mul_f32(turn.dice.random()));
        } else if *recount_at <= Some(turn.now) {
            *recount_at = Some(turn.now + RECOUNT_GAP);
            if self.payer.is_open_number_free() && !turn.carrier.is_in_crowd() {
                catching_up.get_or_insert(Query::at(turn.now));
            }
        }
    }

    pub(super) fn tend_history(&mut self, turn: &mut Turn) {
        self.recount(turn);
        let HistoryQueries { catching_up, tracing, listing, .. } = &mut self.history;
        let (last_trace, is_trace_urgent) = (tracing.take(), self.payer.is_trace_urgent());
        // Answers are tagged for the account's present key.
        if self.payer.is_retired() {
            (*catching_up, *listing) = (None, None);
        } else if let Some(query) = catching_up {
            let reader = self.payer.catch_up();
            if reader.take_change() {
                query.follow_up(self.listens_until.max(turn.now + REQUERY_DELAY));
            }
            poll(turn, query).inspect(|&attempt| ask(turn, reader, attempt));
            *listing = None;
        } else if let Some(reader) = self.payer.trace() {
            let last = last_trace.filter(|it| it.is_urgent() == is_trace_urgent);
            let query = tracing.insert(last.unwrap_or(Query::at(turn.now.max(self.listens_until))));
            if is_trace_urgent {
                query.hurry(query.due);
                if reader.take_change() {
                    query.follow_up(self.listens_until.max(turn.now + REQUERY_DELAY));
                }
            }
            poll(turn, query).inspect(|&attempt| ask(turn, reader, attempt));
            *listing = None;
        } else if let Some(reader) = self.payer.list_past().filter(|_| !self.is_guest) {
            let is_busy = turn.carrier.is_in_crowd() || !turn.are_relays_idle() || turn.is_any_jam_on();
            let query = listing.get_or_insert(Query::at(turn.now + LISTING_GAP));
            query.poll_unless(turn, is_busy).inspect(|&attempt| ask(turn, reader, attempt));
        } else {
            *listing = None;
        }
        self.fetch_found(turn);
    }

    fn fetch_found(&mut self, turn: &mut Turn) {
        let certificates = &mut self.history.certificates;
        let found = self.payer.found_paid();
        let is_pending = found.values().any(Option::is_some);
        if is_pending || !found.is_empty() && self.deliveries.is_yielding(turn.now, &self.payer) {
            certificates.get_or_insert(Query::at(turn.now)).hurry(turn.now);
        }
        if found.is_empty() {
            *certificates = None;
        } else if let Some(attempt) = poll(turn, certificates.get_or_insert(Query::at(turn.now))) {
            // By chance, since one that nobody can supply must not hide the rest.
            let (&seq, &request) = found.iter().choose(turn.dice).expect("there is one");
            let missed = Message::Missed { payer: self.member, seq };
            if attempt.number == 0 {
                return turn.send(Address::Ward(self.ward), attempt.urgency(), &missed);
            }
            // The ward may have dropped the certificate, and fewer than five witnesses may still hold the order.
            let chain =
                found.range(seq..).take(1 + SignedOrder::AHEAD_MAX).map(|(&seq, _)| (self.member, seq));
            query::ask(turn, self.ward, Request::Reissue((chain.collect(), None)), attempt);
            if let Some(keyed) = request.and_then(|it| self.payer.payments().get(it)) {
                let payee = Address::Handset(turn.charter.member(keyed.purchase.payee).handset);
                turn.send(payee, attempt.urgency(), &missed);
            }
        }
    }

    pub(super) fn hear_history(&mut self, turn: &mut Turn, answer: &HistoryAnswer, tag: Nonce) {
        let was_current = self.is_current();
        if self.history.catching_up.is_none() && self.payer.is_tracing() {
            self.history.tracing.take_if(|_| self.payer.hear_trace(&mut turn.context(), answer, tag));
        } else if self.history.catching_up.is_none() {
            self.history.listing.take_if(|_| self.payer.hear_past(&mut turn.context(), answer, tag));
        } else if let Some(CaughtUp { settled, has_skipped, may_hide_refunds, has_more }) =
            self.payer.hear_history(&mut turn.context(), answer, tag)
        {
            settled.into_iter().for_each(|it| self.follow_settling(turn, it, was_current));
            if has_skipped {
                self.note_spending_elsewhere(turn);
                self.seek_head(turn);
            }
            if may_hide_refunds {
                self.note_unnamed_refund(turn, None);
            }
            self.attempt.take_if(|_| self.payer.in_hand().is_none());
            self.history.catching_up = None;
            if has_more {
                self.catch_up(turn.now);
            }
        }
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
        self.history.certificates = None;
        numbers.into_iter().for_each(|seq| self.deliveries.begin(turn, &self.payer, seq, true, bustle));
        true
    }
}

//! How an idle handset learns that it has been replaced, if its replacement's notices have not reached it: it asks.
//!
//! One witness is asked whether the account has gone past the open number. That answer proves nothing, and only has the
//! handset read the history.

use harrow_base::Time;
use harrow_charter::Address;
use harrow_ledger::wallet::Payer;
use rand::seq::IteratorRandom;

use crate::message::Message;
use crate::papers::{HistoryAnswer, HistoryQuery};
use crate::parameters::history::{HINT_GAP, WATCH_GAP_OF_TILL, WATCH_GAP_WHEN_SHOWN};
use crate::parameters::queries::BUSY_POLL;
use crate::query::Query;
use crate::turn::Turn;
use crate::wallet::till::Till;

pub(super) struct Watch {
    /// When the ward last gave its word on the open number.
    answered_at: Time,
    query: Option<Query>,
    hinted_at: Option<Time>,
    /// It has been told that it lacks an order, and has yet to read the history to its end.
    is_warned: bool,
}

impl Watch {
    pub fn new(now: Time) -> Self {
        Self { answered_at: now, query: None, hinted_at: None, is_warned: false }
    }

    /// A handset that was lost may have been found and put on charge, and would take its replacement's texts.
    pub fn resume(&mut self, at: Time) {
        self.query = Some(Query::at(at));
    }

    pub fn due(&self) -> Option<Time> {
        self.query.map(|query| query.due)
    }

    /// A check or an order of its own has shown that the disk lacked nothing at this time.
    pub fn note_answer(&mut self, at: Time) {
        if at > self.answered_at {
            (self.answered_at, self.query) = (at, None);
        }
    }

    /// The member is looking at the balance.
    pub fn note_shown(&mut self, now: Time) {
        if now.since(self.answered_at) >= WATCH_GAP_WHEN_SHOWN {
            self.ask(now);
        }
    }

    pub fn ask(&mut self, now: Time) {
        self.query.take_if(|query| query.tries() == 0);
        self.query.get_or_insert(Query::at(now));
    }

    pub fn has_answer_since(&self, since: Time) -> bool {
        self.answered_at > since
    }

    pub fn is_warned(&self) -> bool {
        self.is_warned
    }

    pub fn note_caught_up(&mut self) {
        self.is_warned = false;
    }

    /// Any member can say that the handset has been replaced. Says whether to read the history for it.
    pub fn heeds_hint(&mut self, now: Time) -> bool {
        self.hinted_at.take_if(|at| now.since(*at) >= HINT_GAP);
        let is_heeded = self.hinted_at.is_none() && self.hinted_at.replace(now).is_none();
        self.is_warned |= is_heeded;
        is_heeded
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, payer: &Payer, till: &Till) {
        // A device that is claiming or paying finds out by that.
        if !payer.is_holder() || !payer.is_open_number_free() || payer.doubts_disk() {
            return self.query = None;
        } else if till.has_sales {
            self.query.get_or_insert(Query::at(self.answered_at + WATCH_GAP_OF_TILL));
        }
        let Some(query) = self.query.as_mut().filter(|query| query.due <= turn.now) else { return };
        if is_too_busy(turn) {
            return query.due = turn.after_about(BUSY_POLL);
        }
        let Some(attempt) = query.poll(turn) else { return };
        // The nearest seat may be the trouble, so later tries go to any.
        let ward = turn.charter.member(till.member).ward;
        let seat = turn.charter.ward(ward).seats.into_iter().filter(|_| attempt.number > 0).choose(turn.dice);
        let question = Message::AskHistory {
            query: HistoryQuery::new(till.member, payer.account().next),
            attempt,
            is_for_three: false,
        };
        turn.send(seat.map_or(Address::Ward(ward), Address::Relay), attempt.urgency(), &question);
    }

    /// Says whether it is the answer, and tells of an order that the device lacks.
    pub fn hear(&mut self, now: Time, payer: &Payer, answer: &HistoryAnswer) -> bool {
        if self.query.take_if(|query| query.tries() > 0).is_none() {
            return false;
        }
        self.answered_at = now;
        let is_behind =
            answer.has_more || answer.page.as_ref().is_none_or(|page| page.until > payer.account().next);
        self.is_warned |= is_behind;
        is_behind
    }
}

/// Thousands of handsets would ask at once, and the relays have no airtime for that.
pub(super) fn is_too_busy(turn: &Turn) -> bool {
    turn.is_too_busy_for_check(true) || turn.carrier.is_in_crowd()
}

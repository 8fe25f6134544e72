//! The retry timer of one request to a ward.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, WardId};
use rand::seq::IteratorRandom;

use crate::message::{Message, Request, Try};
use crate::parameters::queries::*;
use crate::turn::Turn;

#[derive(Clone, Copy)]
pub struct Query {
    pub due: Time,
    deferred_since: Option<Time>,
    /// When the last try was made, while that is unanswered.
    asked_at: Option<Time>,
    /// How far the backoff has got.
    waits: u32,
    next: Try,
}

impl Query {
    pub fn at(due: Time) -> Self {
        Self::from_try(due, Try::default())
    }

    pub fn from_try(due: Time, next: Try) -> Self {
        Self { due, deferred_since: None, asked_at: None, next, waits: 0 }
    }

    /// From the first try, and as urgent as it was.
    pub fn anew(self, due: Time) -> Self {
        Self::from_try(due, Try { number: 0, ..self.next })
    }

    pub fn tries(&self) -> u16 {
        self.next.number
    }

    pub fn is_urgent(&self) -> bool {
        self.next.is_urgent
    }

    pub fn has_asked_within(&self, now: Time, span: Duration) -> bool {
        self.asked_at.is_some_and(|at| now.since(at) < span)
    }

    /// The last try was answered, and the next question goes at once, by the same way.
    pub fn follow_up(&mut self, now: Time) {
        self.asked_at = None;
        if self.due > now {
            (self.due, self.next.number) = (now, self.next.number.saturating_sub(1));
            self.waits = self.waits.saturating_sub(1);
        }
    }

    /// The ward has given something that was wanted, so its earlier silences no longer lengthen the waits.
    pub fn end_backoff(&mut self) {
        self.waits = self.waits.min(1);
    }

    /// A payment is waiting for the answer.
    pub fn hurry(&mut self, by: Time) {
        if !self.next.is_urgent {
            (self.due, self.waits, self.next.is_urgent) = (self.due.min(by), 0, true);
        }
    }

    /// The try to make now, if one is due. One that no payment waits for stays out of relays' queues.
    pub fn poll(&mut self, turn: &mut Turn) -> Option<Try> {
        self.poll_unless(turn, turn.is_queueing() || turn.is_any_jam_on())
    }

    pub fn poll_unless(&mut self, turn: &mut Turn, is_busy: bool) -> Option<Try> {
        let attempt = (self.due <= turn.now).then_some(self.next)?;
        // A node with no airtime most likely has the last try in its own queue.
        if self.waits > 0 && turn.is_dry() {
            self.due = turn.after_about(URGENT_RETRY.first);
            return None;
        }
        self.deferred_since =
            self.deferred_since.or(Some(turn.now)).filter(|_| is_busy && !attempt.is_urgent);
        let deferral = (DEFERRAL + DEFERRAL_PER_MEMBER * turn.charter.members.len() as u32).min(DEFERRAL_MAX);
        // Tries differ, so no queue merges them. In a jam that outlasts the deferral they would pile up.
        let may_be_queued = turn.is_any_jam_on() && self.has_asked_within(turn.now, deferral);
        if self.deferred_since.is_some_and(|since| turn.now.since(since) < deferral || may_be_queued) {
            self.due = turn.after_about(BUSY_POLL);
            return None;
        }
        let retry = if attempt.is_urgent { URGENT_RETRY } else { RETRY };
        let wait = turn.allow_for_queues(retry.after(self.waits)).min(retry.longest);
        (self.due, self.waits) = (turn.after_about(wait), self.waits.saturating_add(1));
        (self.next.number, self.asked_at) = (attempt.number.wrapping_add(1), Some(turn.now));
        Some(attempt)
    }
}

/// The nearest seat may be the trouble, so later tries go to any.
pub fn ask(turn: &mut Turn, ward: WardId, request: Request, attempt: Try) {
    let seat = attempt.left_out().others().iter().filter(|_| attempt.number > 0).choose(turn.dice);
    let to = seat.map_or(Address::Ward(ward), |seat| Address::Relay(turn.charter.ward(ward).seats[seat]));
    turn.send(to, attempt.urgency(), &Message::Ask { ward, request, attempt });
}

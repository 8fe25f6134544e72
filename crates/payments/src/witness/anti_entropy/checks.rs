//! A member's question about their account. It is answered within the ward, from the other wards' totals that the seats
//! hold. If those are older than the handset would like and a refresh can be had soon, the question waits for that.
//!
//! When many ask, the questions queue at the seat. It sends a frame of them round the ward as one draft, and the next when
//! that is back. So a backlog makes each cheaper, and nothing piles up in the relays.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::AntiEntropy;
use crate::message::{AskCheck, Asker, Draft, Message, Nonce, Route, Try};
use crate::papers::{Check, Checks, Wire};
use crate::parameters::checks::*;
use crate::parameters::queries::BUSY_POLL;
use crate::turn::{TokenBucket, Turn, earliest};
use crate::witness::replica::Replica;

#[derive(Clone, Copy)]
struct Question {
    ask: AskCheck,
    route: Route,
    heard_at: Time,
    /// It has been in a draft of this seat's.
    has_set_out: bool,
}

impl Question {
    /// When it is answered from whatever totals there are.
    fn deadline(&self) -> Time {
        self.heard_at + if self.ask.needs_fresh { HOLD_FOR_FRESH } else { HOLD }
    }

    /// Whether it is urgent, but has waited so long that in a jam it may also wait for company. Hundreds of refusals are
    /// asked about as a market closes.
    fn is_left_over(&self, turn: &Turn) -> bool {
        let is_old = self.ask.age_max_s.is_some_and(|it| u64::from(it) >= CONGESTED_GAP.as_secs());
        let is_for_all = self.ask.needs_fresh && !self.ask.is_for_one_seat;
        self.route.attempt.is_urgent && is_for_all && is_old && turn.is_any_jam_on()
    }

    /// Whether the totals will do for a seat that learns of it at this time.
    fn has_totals(&self, turn: &Turn, me: &Replica, at: Time) -> bool {
        let age = me.core.age_of_totals(at, self.ask.nonce, turn.charter);
        age.is_some_and(|age_s| self.ask.age_max_s.is_none_or(|age_max_s| age_s <= age_max_s))
    }
}

#[derive(Default)]
pub struct HeldChecks {
    /// Those that wait for a refresh.
    questions: Vec<Question>,
    /// When to look whether the totals that have come will do.
    review_at: Option<Time>,
    /// For those that go round alone while no payment waits.
    bucket: TokenBucket,
    /// The rest, oldest first, until they are answered. It holds one for each member at most.
    queue: Vec<Question>,
    /// When the next draft of those sets out, and how many in a row have not come back.
    next_draft: (Time, u16),
}

impl HeldChecks {
    pub fn due(&self) -> Option<Time> {
        let deadline = self.questions.iter().map(Question::deadline).min();
        earliest([deadline, self.review_at, self.queue.first().map(|_| self.next_draft.0)])
    }

    pub fn note_totals(&mut self, now: Time) {
        self.review_at = (!self.questions.is_empty()).then_some(now + SPREADING);
    }

    pub fn add_nonces_to(&self, nonces: &mut Vec<Nonce>) {
        nonces.extend(Vec::from_iter(
            self.questions.iter().map(|it| it.ask.nonce).filter(|it| !nonces.contains(it)),
        ));
        nonces.truncate(HELD_MAX);
    }

    /// A peer's draft is passing. A question often reaches two seats, and the first to send it round answers it.
    pub fn leave_to_peer(&mut self, Checks(checks): &Checks) {
        self.queue.retain(|it| it.has_set_out || checks.iter().all(|check| check.member != it.ask.member));
    }

    /// This seat's draft has been round the ward.
    pub fn hand_out(&mut self, turn: &mut Turn, me: &Replica, Checks(checks): Checks) {
        for check in checks {
            if let Some(place) = self.queue.iter().position(|it| it.ask.member == check.member) {
                let answer = Message::Signed { ward: me.ward, draft: Draft::Check(check) };
                turn.send(self.queue.remove(place).route.asker.0, Urgency::Text, &answer);
                self.next_draft = (turn.now + SHARED_GAP, 0);
            }
        }
    }
}

impl AntiEntropy {
    pub(super) fn hear_ask_check(&mut self, turn: &mut Turn, me: &mut Replica, ask: AskCheck, route: Route) {
        let question = Question { ask, route, heard_at: turn.now, has_set_out: false };
        let is_left_over = question.is_left_over(turn);
        let is_queued = is_left_over || !route.attempt.is_urgent && !self.held_checks.queue.is_empty();
        let seen_at = turn.now + SHARED_TRIP * is_queued.into();
        if turn.charter.member(ask.member).ward != me.ward {
            return;
        } else if question.has_totals(turn, me, seen_at) || !me.is_awake() || me.core.is_lying() {
            return self.answer_check(turn, me, question);
        }
        let allowed_at = self.refresh_allowed_at(turn, me, ask.needs_fresh, route.attempt.is_urgent);
        if !ask.needs_fresh && allowed_at > turn.now {
            return self.answer_check(turn, me, question);
        }
        let since = turn.now.min(seen_at - Duration::from_secs(ask.age_max_s.unwrap_or(0).into()));
        let refresh_at =
            self.demand_refresh(turn, me, (since, allowed_at), route.attempt, ask.is_for_one_seat);
        let held = &mut self.held_checks.questions;
        held.retain(|it| (it.ask.member, it.route.asker) != (ask.member, route.asker));
        if is_left_over {
            self.queue_check(question);
        } else if refresh_at < question.deadline() && held.len() < HELD_MAX {
            held.push(question);
        } else if !ask.needs_fresh {
            self.answer_check(turn, me, question);
        } else if !route.attempt.is_urgent {
            self.queue_check(question);
        }
    }

    pub(super) fn tend_checks(&mut self, turn: &mut Turn, me: &mut Replica) {
        if self.held_checks.due().is_none_or(|due| turn.now < due) {
            return;
        }
        self.held_checks.review_at = None;
        let is_ready = |it: &mut Question| it.deadline() <= turn.now || it.has_totals(turn, me, it.heard_at);
        for question in Vec::from_iter(self.held_checks.questions.extract_if(.., is_ready)) {
            self.answer_check(turn, me, question);
        }
        if self.held_checks.next_draft.0 <= turn.now && !self.held_checks.queue.is_empty() {
            self.share_checks(turn, me);
        }
    }

    fn answer_check(&mut self, turn: &mut Turn, me: &mut Replica, question: Question) {
        let (Question { ask, mut route, .. }, HeldChecks { bucket, queue, .. }) =
            (question, &mut self.held_checks);
        if question.is_left_over(turn) {
            return self.queue_check(question);
        } else if !route.attempt.is_urgent && !ask.is_for_one_seat {
            if turn.now < bucket.next_token_at(INTERVAL, BURST) {
                return self.queue_check(question);
            }
            bucket.draw(turn.now, INTERVAL, BURST);
            route.attempt.is_urgent = !turn.is_too_busy_for_check(true);
        }
        let mut check = Check::new(ask.member, ask.nonce);
        if !ask.is_for_one_seat {
            queue.retain(|it| it.ask.member != ask.member);
            self.begin_draft(turn, me, Draft::Check(check), route);
        } else if me.core.add_view(&turn.context(), &mut check) {
            self.deliver_draft(turn, me, Draft::Check(check), route);
        }
    }

    /// A member who asks again keeps their place.
    fn queue_check(&mut self, question: Question) {
        let queue = &mut self.held_checks.queue;
        match queue.iter_mut().find(|it| it.ask.member == question.ask.member) {
            Some(earlier) => *earlier = Question { ask: question.ask, route: question.route, ..*earlier },
            None => queue.push(question),
        }
    }

    /// A question that needs later totals stays until a refresh has brought them, or the handset asks again.
    /// One draft at a time can lengthen no queue by much, so word of a jam further off does not stop it.
    fn share_checks(&mut self, turn: &mut Turn, me: &mut Replica) {
        let (HeldChecks { queue, next_draft, .. }, mut checks) = (&mut self.held_checks, Checks::default());
        let (seen_at, is_busy) = (turn.now + SHARED_TRIP, turn.carrier.is_market_day() || turn.is_queueing());
        // Where several wait, more will come, and the peers need time to fetch the totals too.
        let urgent = Vec::from_iter(queue.iter().filter(|it| it.route.attempt.is_urgent));
        let is_ripe =
            urgent.len() == 1 || urgent.iter().any(|it| turn.now.since(it.heard_at) >= URGENT_GATHERING);
        let is_urgent = is_ripe && !turn.carrier.is_market_day();
        for question in
            queue.iter_mut().filter(|it| if it.route.attempt.is_urgent { is_urgent } else { !is_busy })
        {
            if !question.ask.needs_fresh || question.has_totals(turn, me, seen_at) {
                let mut check = Check::new(question.ask.member, question.ask.nonce);
                me.core.add_view(&turn.context(), &mut check);
                checks.0.push(check);
                question.has_set_out = true;
            }
            if checks.to_bytes(turn.charter).len() + SHARED_GROWTH_BYTES > turn.carrier.piece_bytes() {
                break;
            }
        }
        if checks.0.is_empty() {
            return next_draft.0 = turn.after_about(BUSY_POLL);
        }
        let attempt = Try { number: next_draft.1, is_urgent };
        *next_draft = (turn.now + SHARED_RETRY.after(attempt.number.into()), attempt.number.wrapping_add(1));
        self.begin_draft(turn, me, Draft::Checks(checks), Route::new(Asker(me.address_of(me.seat)), attempt));
    }
}

//! A member's question about their account. It is answered within the ward, from the other wards' totals that the seats
//! hold. If those are older than the handset would like and a refresh can be had soon, the question waits for that.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use super::AntiEntropy;
use crate::message::{AskCheck, Draft, Nonce, Route};
use crate::papers::Check;
use crate::parameters::checks::*;
use crate::turn::{TokenBucket, Turn};
use crate::witness::replica::Replica;

struct Question {
    ask: AskCheck,
    route: Route,
    heard_at: Time,
}

impl Question {
    /// When it is answered from whatever totals there are.
    fn deadline(&self) -> Time {
        self.heard_at + if self.ask.needs_fresh { HOLD_FOR_FRESH } else { HOLD }
    }
}

#[derive(Default)]
pub struct HeldChecks {
    questions: Vec<Question>,
    /// When to look whether the totals that have come will do.
    review_at: Option<Time>,
    bucket: TokenBucket,
    busy_bucket: TokenBucket,
}

impl HeldChecks {
    pub fn due(&self) -> Option<Time> {
        self.questions.iter().map(Question::deadline).chain(self.review_at).min()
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
}

impl AntiEntropy {
    /// A question that needs a refresh which is far off gets no answer. The handset asks again.
    pub(super) fn hear_ask_check(&mut self, turn: &mut Turn, me: &mut Replica, ask: AskCheck, route: Route) {
        let question = Question { ask, route, heard_at: turn.now };
        if turn.charter.member(ask.member).ward != me.ward {
            return;
        } else if self.has_totals_for(turn, me, &question) || !me.is_awake() || me.core.is_lying() {
            return self.answer_check(turn, me, &question);
        }
        let allowed_at = self.refresh_allowed_at(turn, me, ask.needs_fresh, route.attempt.is_urgent);
        if !ask.needs_fresh && allowed_at > turn.now {
            return self.answer_check(turn, me, &question);
        }
        let since = turn.now - Duration::from_secs(ask.age_max_s.unwrap_or(0).into());
        let refresh_at =
            self.demand_refresh(turn, me, (since, allowed_at), route.attempt, ask.is_for_one_seat);
        let held = &mut self.held_checks.questions;
        held.retain(|it| (it.ask.member, it.route.asker) != (ask.member, route.asker));
        if refresh_at < question.deadline() && held.len() < HELD_MAX {
            held.push(question);
        } else if !ask.needs_fresh {
            self.answer_check(turn, me, &question);
        }
    }

    fn has_totals_for(&self, turn: &Turn, me: &Replica, Question { ask, heard_at, .. }: &Question) -> bool {
        let age = me.core.age_of_totals(*heard_at, ask.nonce, turn.charter);
        age.is_some_and(|age_s| ask.age_max_s.is_none_or(|age_max_s| age_s <= age_max_s))
    }

    pub(super) fn tend_checks(&mut self, turn: &mut Turn, me: &mut Replica) {
        if self.held_checks.due().is_none_or(|due| turn.now < due) {
            return;
        }
        self.held_checks.review_at = None;
        let mut held = core::mem::take(&mut self.held_checks.questions);
        let ready = held.extract_if(.., |it| it.deadline() <= turn.now || self.has_totals_for(turn, me, it));
        let ready = Vec::from_iter(ready);
        self.held_checks.questions = held;
        ready.iter().for_each(|question| self.answer_check(turn, me, question));
    }

    fn answer_check(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        &Question { ask, mut route, .. }: &Question,
    ) {
        let mut check = Check::new(ask.member, ask.nonce);
        let HeldChecks { bucket, busy_bucket, .. } = &mut self.held_checks;
        let is_busy = !turn.are_relays_idle();
        let is_rationed = turn.now < bucket.next_token_at(INTERVAL, BURST)
            || is_busy && turn.now < busy_bucket.next_token_at(BUSY_INTERVAL, BUSY_BURST);
        if is_rationed && !route.attempt.is_urgent {
            return;
        } else if is_busy {
            busy_bucket.draw(turn.now, BUSY_INTERVAL, BUSY_BURST);
        }
        // Errands are for when many ask. One that is alone need not wait for spare airtime.
        route.attempt.is_urgent |=
            bucket.next_token_at(INTERVAL, 1) <= turn.now && !turn.is_too_busy_for_check(true);
        bucket.draw(turn.now, INTERVAL, BURST);
        if !ask.is_for_one_seat {
            self.begin_draft(turn, me, Draft::Check(check), route);
        } else if me.core.add_view(&turn.context(), &mut check) {
            self.deliver_draft(turn, me, Draft::Check(check), route);
        }
    }
}

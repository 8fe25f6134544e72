//! The time by radio. A frame opens only for a hearer whose *date* is within a minute of its speaker's, so all go by
//! the median of the relays that they hear. One wrong or lying relay cannot pull that outside the spread of the others.
//!
//! Every frame of a relay's that opens is a vote. A node whose date is too far out for that asks for the time.
//! Timers and the duty cycle run on the node's own clock, and the seal has no nonce, so no rule rests on the date.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9, Sf10};
use harrow_base::{Duration, Start, Time};
use harrow_charter::RelayId;

const VOTES_MAX: usize = 7;
/// A vote is dropped once another is this much newer.
const VOTE_MEMORY: Duration = Duration::from_secs(3600);
/// A clock that reads less than this after a restart has lost the date, and has begun again from its epoch.
const LOST_BEFORE: Time = Time::from_secs(60);
/// The date is left alone while it is this near to the median.
const TOLERANCE_MS: i64 = 1000;
/// Two dates this near can talk, with a good margin.
const AGREEMENT_MS: i64 = 30_000;
/// A round of questions goes at each of these in turn, and the pause after it doubles with each round.
const QUESTIONS: [SpreadingFactor; 6] = [Sf7, Sf7, Sf7, Sf8, Sf9, Sf10];
const QUESTION_GAP: Duration = Duration::from_secs(12);
/// A relay asks if it has been able to read no other for this long after a restart. Few of them send beacons.
const FIRST_QUESTION: Duration = Duration::from_secs(120);
const ROUND_PAUSE: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: usize = 7;
/// Relays spread their answers over this, and the asker listens a little longer.
pub const ANSWER_SPREAD: Duration = Duration::from_secs(3);
const ANSWER_WAIT: Duration = Duration::from_secs(4);

/// One relay's word on the time.
struct Vote {
    relay: RelayId,
    /// By this node's own clock.
    heard_at: Time,
    /// How far ahead of that it was.
    lead_ms: i64,
    /// If not, it stems only from clocks that have lost the date.
    is_known: bool,
}

pub struct Clock {
    pub started_at: Time,
    is_relay: bool,
    is_lost: bool,
    /// The latest first.
    votes: VecDeque<Vote>,
    lead_ms: i64,
    /// Whether it wants to ask, when it next may, and how often it has since the last answer.
    is_in_doubt: bool,
    ask_at: Time,
    asked: usize,
    /// The last question's challenge and spreading factor, and when it was asked.
    question: Option<(u32, SpreadingFactor, Time)>,
}

impl Clock {
    pub fn new(is_relay: bool, start: Start, now: Time) -> Self {
        let is_lost = start == Start::Restart && now < LOST_BEFORE;
        let votes = VecDeque::new();
        Self {
            started_at: now,
            is_relay,
            is_lost,
            votes,
            lead_ms: 0,
            is_in_doubt: is_lost || is_relay && start == Start::Restart,
            ask_at: if is_lost || !is_relay { now } else { now + FIRST_QUESTION },
            asked: 0,
            question: None,
        }
    }

    /// The date at which this node's own clock has this reading.
    pub fn date(&self, reading: Time) -> Time {
        shifted(reading, self.lead_ms)
    }

    /// The other way round. If the clock has begun again from zero since that date, it is zero.
    pub fn reading(&self, date: Time) -> Time {
        shifted(date, -self.lead_ms)
    }

    /// Whether the date stems from any relay's clock that has not lost it.
    pub fn is_known(&self) -> bool {
        self.is_relay && !self.is_lost || self.votes.iter().any(|vote| vote.is_known)
    }

    /// Whether a relay, other than this node, bears the date out.
    pub fn is_confirmed(&self) -> bool {
        self.agreeing().next().is_some()
    }

    fn agreeing(&self) -> impl Iterator<Item = &Vote> {
        self.votes.iter().filter(|vote| (vote.lead_ms - self.lead_ms).abs() < AGREEMENT_MS)
    }

    /// A relay's frame has opened. It began at `began` by this node's own clock, and at `date` by the relay's.
    pub fn hear_frame(&mut self, began: Time, relay: RelayId, date: Time) {
        let last = self.votes.iter().find(|vote| vote.relay == relay);
        // One that is no later than the last is a replay. Most of the rest only say the same again.
        if last.is_some_and(|last| {
            let date_then = shifted(last.heard_at, last.lead_ms);
            (date_then - Duration::from_millis(2 * AGREEMENT_MS as u64)..date_then + QUESTION_GAP)
                .contains(&date)
        }) {
            return;
        }
        // What agrees with a clock that has lost the date has lost it too.
        let is_known = self.is_known() || !self.is_lost;
        self.vote(began, relay, date, is_known);
        self.is_in_doubt &= !(is_known && self.is_confirmed());
    }

    /// A frame in a relay's name has not opened. That is noise if the relay's date is known, and does not matter
    /// if two others agree with this node's. `wait` keeps all who heard it from asking at once.
    pub fn hear_unreadable(&mut self, now: Time, relay: RelayId, wait: impl FnOnce() -> Duration) -> bool {
        let is_recent = |vote: &&Vote| now.since(vote.heard_at) < VOTE_MEMORY;
        let is_settled = self.votes.iter().filter(is_recent).any(|vote| vote.relay == relay)
            || self.agreeing().filter(is_recent).count() >= 2;
        if is_settled || self.is_in_doubt && self.is_confirmed() {
            return false;
        }
        // It may have backed off while no relay was there.
        if !self.is_confirmed() {
            self.ask_at = self.ask_at.min(now + ROUND_PAUSE);
        }
        if !core::mem::replace(&mut self.is_in_doubt, true) {
            self.ask_at = self.ask_at.max(now + wait());
        }
        true
    }

    /// No relay answers. If none has been heard for long either, the date may be why.
    pub fn suspect(&mut self, now: Time) {
        self.is_in_doubt |= self.votes.front().is_none_or(|vote| now.since(vote.heard_at) > VOTE_MEMORY);
    }

    pub fn next_question(&self) -> Option<(Time, SpreadingFactor)> {
        self.is_in_doubt.then_some((self.ask_at, QUESTIONS[self.asked % QUESTIONS.len()]))
    }

    /// `share` is a draw from 0 to 1.
    pub fn note_question(&mut self, now: Time, challenge: u32, share: f32) {
        self.question = Some((challenge, QUESTIONS[self.asked % QUESTIONS.len()], now));
        self.asked += 1;
        let wait = match (self.asked / QUESTIONS.len(), self.asked % QUESTIONS.len()) {
            (rounds, 0) => ROUND_PAUSE * (1 << rounds.min(DOUBLINGS_MAX)),
            _ => QUESTION_GAP,
        };
        self.ask_at = now + wait.mul_f32(0.5 + share / 2.0);
        // A node that can talk asks again only if it again has cause.
        self.is_in_doubt = !(self.is_confirmed() && self.is_known());
    }

    /// The challenge that an answer must bear, the spreading factor that it will have, and until when it may come.
    pub fn awaited(&self, now: Time) -> Option<(u32, SpreadingFactor, Time)> {
        self.question.map(|(challenge, sf, at)| (challenge, sf, at + ANSWER_WAIT)).filter(|it| now < it.2)
    }

    pub fn hear_answer(&mut self, began: Time, relay: RelayId, date: Time, is_known: bool) {
        self.vote(began, relay, date, is_known);
        if is_known && self.is_confirmed() {
            (self.is_in_doubt, self.asked) = (false, 0);
        }
    }

    fn vote(&mut self, heard_at: Time, relay: RelayId, date: Time, is_known: bool) {
        let lead_ms = (date.as_micros() / 1000) as i64 - (heard_at.as_micros() / 1000) as i64;
        self.votes.retain(|vote| vote.relay != relay && heard_at.since(vote.heard_at) < VOTE_MEMORY);
        self.votes.truncate(VOTES_MAX - 1);
        self.votes.push_front(Vote { relay, heard_at, lead_ms, is_known });
        let median_ms = self.median_ms();
        if self.is_relay && !self.is_lost {
            // Relays repeat each other, so any bias would add up without end. Stopping a little short of the median
            // ties the date to their own clocks.
            self.lead_ms = median_ms - median_ms.clamp(-TOLERANCE_MS, TOLERANCE_MS);
        } else if (median_ms - self.lead_ms).abs() > TOLERANCE_MS {
            self.lead_ms = median_ms;
        }
    }

    /// Clocks that have lost the date count only where there are no others, or several that restarted together would
    /// outvote the rest. A relay's own has a vote too. Of two middle values, the one nearer to the own clock is taken,
    /// or with the date lost, to the date so far.
    fn median_ms(&self) -> i64 {
        let (own, is_known) = (self.is_relay.then_some((0, !self.is_lost)), self.is_known());
        let votes = self.votes.iter().map(|vote| (vote.lead_ms, vote.is_known)).chain(own);
        let mut leads: Vec<_> = votes.filter(|vote| vote.1 == is_known).map(|vote| vote.0).collect();
        leads.sort_unstable();
        let middles = [leads[(leads.len() - 1) / 2], leads[leads.len() / 2]];
        let near_ms = if self.is_lost { self.lead_ms } else { 0 };
        middles.into_iter().min_by_key(|lead| (lead - near_ms).abs()).unwrap_or(0)
    }
}

fn shifted(time: Time, by_ms: i64) -> Time {
    Time::from_micros(time.as_micros().saturating_add_signed(by_ms.saturating_mul(1000)))
}

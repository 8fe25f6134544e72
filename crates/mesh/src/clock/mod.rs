//! The time by radio. A frame opens only for a hearer who knows its speaker's *date* to within a minute, so all must come
//! to one date. Relays take it from their [seniors](seniority), and handsets from the median of the relays that they hear.
//! One wrong or lying relay cannot pull it outside the spread of the others.
//!
//! Every frame of a relay's that opens is a vote. A frame can be recorded, so a relay learns no new date from one: it
//! [asks](asking), and the answer is sealed with its challenge.
//! Timers and the duty cycle run on the node's own clock, and the seal has no nonce, so no rule rests on the date.

mod asking;
mod choice;
mod seniority;

use alloc::collections::VecDeque;
use alloc::vec::Vec;

pub use asking::{ANSWER_SPREAD, Question};
use asking::{Asking, QUESTION_GAP, ROUND_PAUSE};
use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Start, Time};
use harrow_charter::RelayId;
pub use seniority::Seniority;

use crate::wire::{TimeAnswer, TimeQuestion};

/// A handset's. A relay keeps the vote of every relay that it hears.
const VOTES_MAX: usize = 7;
/// Two beacons have been missed.
const VOTE_STALE: Duration = Duration::from_secs(1000);
/// A vote is dropped once another is this much newer.
const VOTE_MEMORY: Duration = Duration::from_secs(1500);
/// A clock that reads less than this after a restart has lost the date, and has begun again from its epoch.
const LOST_BEFORE: Time = Time::from_secs(60);
/// The date is left alone while it is this near to the one that the votes give.
const TOLERANCE_MS: i64 = 1000;
/// Between relays, a difference of more than this is no drift: it is another date.
const STEP_MS: i64 = 10_000;
/// Two dates this near can talk, with a good margin.
const AGREEMENT_MS: i64 = 30_000;
/// A relay asks if it has been able to read no other for this long after a restart. Few of them send beacons.
const FIRST_QUESTION: Duration = Duration::from_secs(120);

/// One relay's word on the time.
#[derive(Clone, Copy)]
struct Vote {
    relay: RelayId,
    /// By this node's own clock.
    heard_at: Time,
    /// How far ahead of that it was.
    lead_ms: i64,
    /// If not, it stems only from clocks that have lost the date.
    is_known: bool,
    /// When it last [answered](TimeAnswer), and what only an answer says.
    answered_at: Time,
    clock_ms: Option<i64>,
    is_from_senior: bool,
}

pub struct Clock {
    pub started_at: Time,
    /// `None` in a handset.
    relay: Option<RelayId>,
    is_lost: bool,
    /// The latest first.
    votes: VecDeque<Vote>,
    lead_ms: i64,
    /// Whether that stems from any relay's clock that has not lost the date.
    is_known: bool,
    asking: Asking,
    /// It has no date that it can rely on.
    is_in_doubt: bool,
    /// Since the last vote, a relay has been heard at some date that this node does not know.
    has_unread: bool,
    /// A relay weighs the answers to a question together, once all have had time to come.
    is_weighing: bool,
    /// The lead as of the last look for a step.
    told_ms: i64,
}

impl Clock {
    pub fn new(relay: Option<RelayId>, start: Start, now: Time) -> Self {
        let is_lost = start != Start::Founding && now < LOST_BEFORE;
        let mut asking = Asking::default();
        asking.round_at = if is_lost || relay.is_none() { now } else { now + FIRST_QUESTION };
        Self {
            started_at: now,
            relay,
            is_lost,
            votes: VecDeque::new(),
            lead_ms: 0,
            is_known: relay.is_some() && !is_lost,
            asking,
            is_in_doubt: is_lost || relay.is_some() && start != Start::Founding,
            has_unread: false,
            is_weighing: false,
            told_ms: 0,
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

    /// The date by the relay that was heard last, from which this node's own date may be a second or two out.
    pub fn date_last_heard(&self, reading: Time) -> Time {
        shifted(reading, self.votes.front().map_or(self.lead_ms, |vote| vote.lead_ms))
    }

    /// The dates that relays in earshot have, and this node has not. Frames open at those too, so that neighbours can talk
    /// before they agree.
    pub fn other_dates(&self, now: Time) -> Vec<Time> {
        self.votes.iter().filter(|vote| !self.agrees(vote)).map(|vote| shifted(now, vote.lead_ms)).collect()
    }

    /// Whether a relay, other than this node, bears the date out.
    pub fn is_confirmed(&self) -> bool {
        self.votes.iter().any(|vote| self.agrees(vote))
    }

    fn agrees(&self, vote: &Vote) -> bool {
        (vote.lead_ms - self.lead_ms).abs() < AGREEMENT_MS
    }

    fn vote_of(&self, relay: RelayId) -> Option<Vote> {
        self.votes.iter().find(|vote| vote.relay == relay).copied()
    }

    /// A relay's frame has opened. It began at `began` by this node's own clock, and at `date` by the relay's.
    /// `false` if that date is not believed: either the relay has changed its date, or this is a recording.
    pub fn hear_frame(&mut self, seniority: &Seniority, began: Time, relay: RelayId, date: Time) -> bool {
        let (last, lead_ms) = (self.vote_of(relay), lead_ms(began, date));
        let is_near = |other_ms: i64| (lead_ms - other_ms).abs() < STEP_MS;
        let same = last.filter(|last| is_near(last.lead_ms));
        let is_later = last.is_none_or(|it| date >= shifted(it.heard_at, it.lead_ms) + QUESTION_GAP);
        if same.is_some() && !is_later {
            return true;
        }
        // A relay believes a step forward to a date that it knows already. A step back may be a recording, even if another
        // neighbour has that date. A handset takes a frame's word for more, but not for a step back to an unknown date while it
        // has a fresh vote from that relay.
        let like = same.or_else(|| self.votes.iter().find(|vote| is_near(vote.lead_ms)).copied());
        let is_stale = last.is_some_and(|last| began.since(last.heard_at) >= VOTE_STALE);
        let is_believed = match self.relay {
            Some(_) => like.is_some() && is_later,
            None => like.is_some() || is_later || is_stale,
        };
        if !is_believed && !is_near(self.lead_ms) {
            return false;
        }
        // What agrees with a clock that has lost the date has lost it too.
        let is_known = like.map_or(self.is_known || !self.is_lost, |like| like.is_known);
        self.note(Vote {
            relay,
            heard_at: began,
            lead_ms,
            is_known,
            answered_at: last.map_or(Time::ZERO, |last| last.answered_at),
            clock_ms: last.and_then(|last| last.clock_ms),
            is_from_senior: same.is_some_and(|same| same.is_from_senior),
        });
        if !self.is_weighing {
            self.choose(seniority);
        }
        true
    }

    /// A frame in a relay's name was at no date that is believed. `wait` keeps all who heard it from asking at once.
    pub fn hear_unreadable(
        &mut self,
        seniority: &Seniority,
        now: Time,
        relay: RelayId,
        sf: SpreadingFactor,
        wait: Duration,
    ) {
        self.has_unread = true;
        if self.relay.is_some() && !self.votes.is_empty() {
            // A relay that hears no senior may have only this link to one, however faint.
            let again = if self.is_orphan(seniority) { SpreadingFactor::Sf10 } else { sf };
            return self.asking.name(now + wait, relay, [sf, again]);
        }
        // A handset with good reason to believe its date waits until it finds that it is not heard.
        let fresh = || self.votes.iter().filter(|vote| now.since(vote.heard_at) < VOTE_STALE);
        let agreeing = fresh().filter(|it| self.agrees(it)).count();
        if fresh().any(|it| it.relay == relay) || agreeing >= 2 {
            return;
        }
        // It may have backed off while no relay was there. Its votes from before say nothing of the relays' date now.
        if agreeing == 0 {
            self.asking.round_at = self.asking.round_at.min(now + ROUND_PAUSE);
        }
        if !core::mem::replace(&mut self.is_in_doubt, true) {
            self.asking.round_at = self.asking.round_at.max(now + wait);
        }
    }

    /// No relay answers a handset. The date may be why, unless the relays that it has heard of late all have that date.
    pub fn suspect(&mut self, now: Time) {
        self.is_in_doubt |= self.votes.front().is_none_or(|vote| now.since(vote.heard_at) > 2 * VOTE_MEMORY)
            || self.has_unread
            || !self.votes.iter().all(|vote| self.agrees(vote));
    }

    pub fn next_question(&self, seniority: &Seniority, now: Time) -> Option<Question> {
        let Asking { round_at, asked_at, .. } = self.asking;
        let check_at = || Some(self.check_at(seniority)?.max(round_at.min(asked_at + VOTE_STALE)));
        let of_round =
            self.is_in_doubt.then_some(round_at).or_else(check_at).map(|due| self.asking.next_of_round(due));
        let next = of_round.into_iter().chain(self.asking.next_by_name()).min_by_key(|it| it.due.max(now))?;
        Some(Question { due: self.awaited(now).map_or(next.due, |(.., until)| next.due.max(until)), ..next })
    }

    /// When a relay makes sure of a date that is not its own clock's, or that no senior has. So a date that was forged does
    /// not last.
    fn check_at(&self, seniority: &Seniority) -> Option<Time> {
        let this = self.relay?;
        let mut seniors = self.seniors(seniority, this);
        let has_seniors = !seniors.is_empty();
        seniors.retain(|vote| (vote.lead_ms - self.lead_ms).abs() < STEP_MS);
        let is_apart = if has_seniors { seniors.is_empty() } else { self.has_strayed() };
        if is_apart || self.correction_ms(seniority, this).is_some() {
            return Some(Time::ZERO);
        }
        // Only an answer tells of a relay's own clock, or whether a junior still stands in for a senior.
        seniors.retain(|vote| seniority.rank(vote.relay) < seniority.rank(this));
        let answered_at = Some(self.asking.asked_at).filter(|_| self.has_clocks() || !self.is_known);
        let sure_at = seniors.iter().map(|vote| vote.heard_at).max().or(answered_at);
        (self.lead_ms.abs() >= STEP_MS).then_some(sure_at.map_or(Time::ZERO, |at| at + VOTE_STALE))
    }

    /// `share` is a draw from 0 to 1.
    pub fn note_question(&mut self, now: Time, question: Question, challenge: u32, share: f32) {
        self.asking.note_question(now, question, challenge, share);
        self.is_weighing = self.relay.is_some();
        // A node that can talk asks again only if it again has cause.
        // But a true date may be a faint link away, so a relay that has none goes on.
        self.is_in_doubt = !self.is_confirmed() || !self.is_known && self.relay.is_some();
    }

    /// A relay that goes on asking for a true date wants no answer from those who share its false one. Among many, their
    /// answers would leave none for the handsets.
    pub fn address(&self, now: Time, question: Question) -> TimeQuestion {
        match question.to {
            Some(relay) => TimeQuestion::To(relay),
            None if self.relay.is_some() && !self.is_known && self.is_confirmed() => {
                TimeQuestion::ToAllBut(self.date(now))
            }
            None => TimeQuestion::ToAll,
        }
    }

    /// Whether this node has that date, and only from clocks that have lost the true one.
    pub fn shares_lost_date(&self, now: Time, date: Time) -> bool {
        !self.is_known && lead_ms(self.date(now), date).abs() < STEP_MS
    }

    /// The challenge that an answer must bear, the spreading factor that it will have, and until when it may come.
    pub fn awaited(&self, now: Time) -> Option<(u32, SpreadingFactor, Time)> {
        self.asking.awaited(now)
    }

    /// `asker` is `None` for a handset.
    pub fn answer(&self, seniority: &Seniority, now: Time, asker: Option<RelayId>) -> TimeAnswer {
        let is_above = |vote: &Vote| asker.is_some_and(|it| seniority.rank(vote.relay) < seniority.rank(it));
        TimeAnswer {
            date: self.date(now),
            is_known: self.is_known,
            is_from_senior: self.counted().any(|vote| is_above(vote) && self.agrees(vote)),
            clock: asker.filter(|_| !self.is_lost).map(|_| now),
        }
    }

    pub fn hear_answer(&mut self, seniority: &Seniority, began: Time, relay: RelayId, answer: TimeAnswer) {
        let TimeAnswer { date, is_known, is_from_senior, clock } = answer;
        let (lead_ms, clock_ms) = (lead_ms(began, date), clock.map(|clock| lead_ms(began, clock)));
        self.note(Vote {
            relay,
            heard_at: began,
            lead_ms,
            is_known,
            answered_at: began,
            clock_ms,
            is_from_senior,
        });
        if self.relay.is_none() {
            self.choose(seniority);
            if !self.is_in_doubt {
                self.asking.begin_afresh();
            }
        }
    }

    /// `None` if it stems only from clocks that have lost the date.
    pub fn known_date(&self, now: Time) -> Option<Time> {
        self.is_known.then(|| self.date(now))
    }

    pub fn has_vote_of(&self, relay: RelayId) -> bool {
        self.vote_of(relay).is_some()
    }

    /// Whether a relay that hears others has a senior's date, or if it is the first, anyone's.
    pub fn is_led(&self, seniority: &Seniority) -> bool {
        let Some(this) = self.relay.filter(|_| !self.votes.is_empty()) else { return true };
        let is_near = |vote: &Vote| (vote.lead_ms - self.lead_ms).abs() < STEP_MS;
        match seniority.rank(this) {
            0 => self.votes.iter().any(is_near),
            _ => self.seniors(seniority, this).into_iter().any(is_near),
        }
    }

    /// Whether it is a relay with seniors, and hears none of them.
    pub fn is_orphan(&self, seniority: &Seniority) -> bool {
        self.relay.is_some_and(|this| seniority.rank(this) > 0 && self.seniors(seniority, this).is_empty())
    }

    /// A relay beyond earshot has proved that it had this date, at about `at` by this node's own clock.
    pub fn hear_arbiter(&mut self, seniority: &Seniority, at: Time, relay: RelayId, date: Time) {
        self.hear_answer(
            seniority,
            at,
            relay,
            TimeAnswer { date, is_known: true, is_from_senior: false, clock: None },
        );
        if !self.is_weighing {
            self.choose(seniority);
        }
    }

    pub fn weigh_answers(&mut self, seniority: &Seniority, now: Time) {
        if !self.is_weighing || self.awaited(now).is_some() {
            return;
        }
        self.is_weighing = false;
        self.choose(seniority);
        // Until the loudest question has been answered, a fainter relay's clock may yet bear the date out.
        if let Some(this) = self.relay.filter(|_| self.asking.has_run_its_round()) {
            self.lead_ms = self.correction_ms(seniority, this).unwrap_or(self.lead_ms);
        }
        if !self.is_in_doubt && self.check_at(seniority).is_none_or(|at| now < at) {
            self.asking.end_round();
        }
    }

    /// Whether the date has changed to another since this was last called.
    pub fn take_step(&mut self) -> bool {
        (self.lead_ms - core::mem::replace(&mut self.told_ms, self.lead_ms)).abs() >= STEP_MS
    }

    fn note(&mut self, vote: Vote) {
        self.has_unread = false;
        self.asking.hear_from(vote.relay);
        self.votes.retain(|old| old.relay != vote.relay && vote.heard_at.since(old.heard_at) < VOTE_MEMORY);
        if self.relay.is_none() {
            self.votes.truncate(VOTES_MAX - 1);
        }
        self.votes.push_front(vote);
        for old in self.votes.iter_mut().filter(|old| vote.heard_at.since(old.answered_at) >= VOTE_MEMORY) {
            (old.clock_ms, old.is_from_senior) = (None, false);
        }
    }

    fn choose(&mut self, seniority: &Seniority) {
        let choice_ms = match self.relay {
            Some(this) => self.relays_choice_ms(seniority, this),
            None => self.handsets_choice_ms(),
        };
        if (choice_ms - self.lead_ms).abs() > TOLERANCE_MS {
            self.lead_ms = choice_ms;
        }
        self.is_known = self.has_known_date();
        let is_sure = self.votes.iter().any(|vote| vote.is_known && self.agrees(vote));
        self.is_in_doubt &= !is_sure;
    }
}

fn lead_ms(reading: Time, date: Time) -> i64 {
    (date.as_micros() / 1000) as i64 - (reading.as_micros() / 1000) as i64
}

fn shifted(time: Time, by_ms: i64) -> Time {
    Time::from_micros(time.as_micros().saturating_add_signed(by_ms.saturating_mul(1000)))
}

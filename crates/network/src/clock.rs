//! The time by radio. Each report carries its relay's idea of the time, and a node goes by the median of those that
//! it has heard, so one wrong or lying relay cannot pull it outside the spread of the others.
//!
//! Only what is dated uses it. Timers and the duty cycle run on the node's own clock, and no frame depends on either.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::SiteId;

use crate::params::{CLOCK_TOLERANCE, TIME_ASK_GAP, TIME_ASK_WAIT, TIME_VOTE_MEMORY};
use crate::wire::Date;

const VOTES_MAX: usize = 7;
/// A clock that reads less than this at the start has lost the date, and has started again from its epoch.
const LOST_BEFORE: Time = Time::from_secs(60);
const MILLIS_PER_S: i64 = 1000;
/// Nothing that is dated minds an error of less than this.
const AGREEMENT_MS: i64 = 3600 * MILLIS_PER_S;

/// One relay's word on the time.
struct Vote {
    relay: SiteId,
    heard_at: Time,
    /// How far ahead of this node's own clock it was.
    lead_ms: i64,
    is_known: bool,
}

pub struct Clock {
    is_relay: bool,
    is_lost: bool,
    /// The latest first.
    votes: VecDeque<Vote>,
    lead_ms: i64,
    /// When a handset that has heard no report asks for one, and how often it has asked.
    ask: Option<(Time, u32)>,
}

impl Clock {
    /// `share` is a draw from 0 to 1, so that handsets which start together do not ask together.
    pub fn new(now: Time, is_relay: bool, share: f32) -> Self {
        let is_lost = now < LOST_BEFORE;
        let wait = TIME_ASK_WAIT.mul_f32(if is_lost { 0.1 * share } else { 1.0 + 0.3 * share });
        Self {
            is_relay,
            is_lost,
            votes: VecDeque::new(),
            lead_ms: 0,
            ask: (!is_relay).then_some((now + wait, 0)),
        }
    }

    /// `sent_at` is when the frame began, by this node's own clock.
    pub fn note_report(&mut self, sent_at: Time, relay: SiteId, date: Date) {
        // The report gives whole seconds, so it was half a second later on average.
        let lead_ms =
            i64::from(date.time_s) * MILLIS_PER_S + MILLIS_PER_S / 2 - (sent_at.as_micros() / 1000) as i64;
        self.votes.retain(|vote| vote.relay != relay && sent_at.since(vote.heard_at) < TIME_VOTE_MEMORY);
        self.votes.truncate(VOTES_MAX - 1);
        self.votes.push_front(Vote { relay, heard_at: sent_at, lead_ms, is_known: date.is_known });
        (self.lead_ms, self.ask) = (self.agreed_lead_ms(), None);
    }

    /// Clocks that have lost the date count only where there are no others, or several that restarted together would
    /// outvote the rest. A relay's own has a vote too. Of two middle values, the one nearer to the own clock is taken.
    fn agreed_lead_ms(&self) -> i64 {
        let own = self.is_relay.then_some((0, !self.is_lost));
        let votes = self.votes.iter().map(|vote| (vote.lead_ms, vote.is_known)).chain(own);
        let mut leads: Vec<_> = votes.filter(|vote| vote.1 == self.is_known()).map(|vote| vote.0).collect();
        leads.sort_unstable();
        let middles = [leads.get(leads.len().saturating_sub(1) / 2), leads.get(leads.len() / 2)];
        let lead_ms = middles.into_iter().flatten().copied().min_by_key(|lead| lead.abs()).unwrap_or(0);
        // Relays repeat each other, so any bias would add up without end. Stopping a little short of the median
        // ties the agreed time to their own clocks, unless those have lost the date.
        let tolerance_ms = CLOCK_TOLERANCE.as_millis() as i64;
        match lead_ms {
            _ if lead_ms.abs() <= tolerance_ms => 0,
            _ if self.is_relay && !self.is_lost => lead_ms - tolerance_ms * lead_ms.signum(),
            _ => lead_ms,
        }
    }

    pub fn time(&self, now: Time) -> Time {
        Time::from_micros(now.as_micros().saturating_add_signed(self.lead_ms.saturating_mul(1000)))
    }

    /// What a relay says in its report.
    pub fn date(&self, now: Time) -> Date {
        Date {
            time_s: u32::try_from(self.time(now).as_secs()).unwrap_or(u32::MAX),
            is_known: self.is_known(),
        }
    }

    /// Whether the time stems from any relay's clock that has not lost the date.
    fn is_known(&self) -> bool {
        self.is_relay && !self.is_lost || self.votes.iter().any(|vote| vote.is_known)
    }

    /// Whether another relay that knows the date bears this node's time out.
    pub fn is_confirmed(&self) -> bool {
        self.votes.iter().any(|vote| vote.is_known && (vote.lead_ms - self.lead_ms).abs() < AGREEMENT_MS)
    }

    pub fn ask_due(&self) -> Time {
        self.ask.map_or(Time::NEVER, |(due, _)| due)
    }

    /// A relay that is heard can answer, so a handset that had backed off asks soon.
    pub fn note_relay(&mut self, now: Time) -> bool {
        let Some((due, _)) = self.ask.as_mut().filter(|(due, _)| *due > now + TIME_ASK_WAIT) else {
            return false;
        };
        *due = now + TIME_ASK_WAIT;
        true
    }

    pub fn note_asked(&mut self, now: Time, share: f32) {
        if let Some((due, asked)) = &mut self.ask {
            let wait: Duration = TIME_ASK_GAP * (1 << (*asked / 2).min(8));
            (*due, *asked) = (now + wait.mul_f32(1.0 + 0.3 * share), *asked + 1);
        }
    }
}

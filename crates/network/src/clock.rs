//! The time by radio. Each load report carries its relay's idea of the time, and a node goes by the median of
//! those that it has heard, so one wrong or lying relay cannot pull it outside the spread of the others.
//!
//! Only what is dated uses it. Timers and the duty cycle run on the node's own clock, and no frame depends on either.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::SiteId;

const RELAYS_MAX: usize = 7;

/// How far ahead of this node's own clock each of the latest relays was, in seconds.
#[derive(Default)]
pub struct Clock(VecDeque<(SiteId, i64)>);

impl Clock {
    pub fn note_report(&mut self, now: Time, relay: SiteId, time_s: u32) {
        self.0.retain(|&(other, _)| other != relay);
        self.0.truncate(RELAYS_MAX - 1);
        self.0.push_front((relay, i64::from(time_s) - now.as_secs() as i64));
    }

    /// A relay's own clock has a vote too. Of two middle values, the one nearer to the own clock is taken.
    pub fn time(&self, now: Time, is_relay: bool) -> Time {
        let mut leads: Vec<_> = self.0.iter().map(|&(_, lead)| lead).chain(is_relay.then_some(0)).collect();
        leads.sort_unstable();
        let middles = [leads.get(leads.len().saturating_sub(1) / 2), leads.get(leads.len() / 2)];
        let lead_s = middles.into_iter().flatten().copied().min_by_key(|lead| lead.abs()).unwrap_or(0);
        Time::from_micros(now.as_micros().saturating_add_signed(lead_s.saturating_mul(1_000_000)))
    }

    pub fn is_set(&self) -> bool {
        !self.0.is_empty()
    }
}

//! Counts the visitors that a relay hears in a market's square, to tell whether a market is on, how large it is, and whether
//! its crowd has passed its peak.

use alloc::collections::{BTreeSet, VecDeque};

use harrow_base::Time;
use harrow_charter::HandsetId;

use crate::parameters::backpressure::{
    CENSUS_SPAN, FULL_SHARE, IDLE_CROWD_MAX, LARGE_VISITORS_MIN, VISITORS_MIN, VISITORS_SPAN,
};

#[derive(Default)]
pub struct Visitors {
    /// The last few from other villages who were heard in a market's square, oldest first.
    heard: VecDeque<(HandsetId, Time)>,
    /// When the crowd gathered or last traded, and when it was last heard.
    crowd: Option<(Time, Time)>,
    census: Census,
}

impl Visitors {
    /// Whether they make a market. A crowd that stays on and does not trade is none, and its mail must not wait for ever.
    pub fn hear(&mut self, now: Time, visitor: HandsetId) -> bool {
        self.heard.retain(|&(other, at)| other != visitor && now.since(at) < VISITORS_SPAN);
        self.heard.push_back((visitor, now));
        if self.heard.len() < VISITORS_MIN {
            return false;
        }
        self.heard.drain(..self.heard.len().saturating_sub(LARGE_VISITORS_MIN));
        let same_crowd = self.crowd.filter(|&(_, heard_at)| now.since(heard_at) < IDLE_CROWD_MAX);
        if same_crowd.is_none() {
            self.census = Census::default();
        }
        self.census.hear(now, visitor);
        let active_at = same_crowd.map_or(now, |(active_at, _)| active_at);
        self.crowd = Some((active_at, now));
        now.since(active_at) < IDLE_CROWD_MAX
    }

    pub fn is_large(&self) -> bool {
        self.heard.len() == LARGE_VISITORS_MIN
    }

    /// A relay that has never heard many has too rough a count to say so.
    pub fn is_full(&self) -> bool {
        let Census { last, peak, .. } = self.census;
        (self.is_large() || peak >= LARGE_VISITORS_MIN) && last as f32 >= FULL_SHARE * peak as f32
    }

    pub fn hear_batch(&mut self, now: Time) {
        self.crowd.iter_mut().for_each(|(active_at, _)| *active_at = now);
    }
}

/// How many of one crowd were heard in each span.
#[derive(Default)]
struct Census {
    heard: BTreeSet<HandsetId>,
    since: Time,
    last: usize,
    peak: usize,
}

impl Census {
    fn hear(&mut self, now: Time, visitor: HandsetId) {
        if now.since(self.since) >= CENSUS_SPAN {
            (self.since, self.last) = (now, core::mem::take(&mut self.heard).len());
            self.peak = self.peak.max(self.last);
        }
        self.heard.insert(visitor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_market_is_full_until_its_crowd_thins_and_the_next_is_judged_by_its_own_peak() {
        let (mut visitors, mut now) = (Visitors::default(), Time::from_secs(86_400));
        for peak in [1000, 300] {
            let fullness = [50, 100, 90, 70, 50, 100, 100].map(|percent| {
                now += CENSUS_SPAN;
                (0..peak * percent / 100).for_each(|index| _ = visitors.hear(now, HandsetId::at(index)));
                visitors.is_full()
            });
            // Each count is known once its span is over.
            assert_eq!(fullness, [true, true, true, true, false, false, true]);
            now += 2 * IDLE_CROWD_MAX;
        }
    }
}

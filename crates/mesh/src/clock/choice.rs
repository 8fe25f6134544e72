//! Which date a node takes, given the votes that it has. Every date here is a *lead*: how far it is ahead of the node's
//! own clock.

use alloc::vec::Vec;

use harrow_charter::RelayId;

use super::{Clock, STEP_MS, Seniority, VOTE_MEMORY, Vote};

impl Clock {
    pub(super) fn has_known_date(&self) -> bool {
        self.relay.is_some() && !self.is_lost || self.votes.iter().any(|vote| vote.is_known)
    }

    /// Clocks that have lost the date count only where there are no others, or several that restarted together would
    /// outvote the rest.
    pub(super) fn counted(&self) -> impl Iterator<Item = &Vote> {
        let is_known = self.has_known_date();
        self.votes.iter().filter(move |vote| vote.is_known == is_known)
    }

    /// A handset takes the median. Of two middle values it takes the one nearer to its own clock, or with the date lost,
    /// to its date so far.
    pub(super) fn handsets_choice_ms(&self) -> i64 {
        let near_ms = if self.is_lost { self.lead_ms } else { 0 };
        median(self.counted().map(|vote| vote.lead_ms), near_ms).unwrap_or(self.lead_ms)
    }

    /// The votes that a relay follows, the most senior first. If all its seniors are gone, a junior that hears another of
    /// them stands in.
    pub(super) fn seniors(&self, seniority: &Seniority, this: RelayId) -> Vec<&Vote> {
        let is_senior = |vote: &&Vote| seniority.rank(vote.relay) < seniority.rank(this);
        let mut seniors: Vec<_> = self.counted().filter(is_senior).collect();
        if seniors.is_empty() {
            seniors.extend(self.counted().filter(|vote| vote.is_from_senior));
        }
        seniors.sort_by_key(|vote| seniority.rank(vote.relay));
        seniors
    }

    /// A relay takes the median of its seniors, if a second relay bears that out. If not, it takes the median of all.
    pub(super) fn relays_choice_ms(&self, seniority: &Seniority, this: RelayId) -> i64 {
        let (usual_ms, seniors) = (self.usual_ms(), self.seniors(seniority, this));
        let Some(first) = seniors.first() else {
            // Its juniors repeat its own date, and a frame that is handled late seems earlier. To follow their frames
            // would take the whole valley back without end. An answer is never very late, and brings its speaker's clock.
            let is_echo = (usual_ms - self.lead_ms).abs() < STEP_MS || self.has_strayed();
            return if is_echo || self.is_beyond_clocks(usual_ms) {
                self.lead_ms
            } else {
                self.borne_out_ms(usual_ms)
            };
        };
        let seniors_ms = median(seniors.iter().map(|vote| vote.lead_ms), first.lead_ms).unwrap_or(usual_ms);
        // No second relay can speak for those beyond a gateway, which could cut this one off in any case.
        if seniority.gateway(this) == Some(first.relay) || !self.has_known_date() {
            return seniors_ms;
        }
        let nearest_ms = self.borne_out_ms(seniors_ms);
        if (nearest_ms - seniors_ms).abs() < STEP_MS { nearest_ms } else { self.borne_out_ms(usual_ms) }
    }

    fn usual_ms(&self) -> i64 {
        let leads = self.counted().map(|vote| vote.lead_ms).chain((!self.is_lost).then_some(0));
        median(leads, self.lead_ms).unwrap_or(self.lead_ms)
    }

    /// Whether most relays in earshot seem to have another date, and none of them has lately said so in an answer.
    pub(super) fn has_strayed(&self) -> bool {
        let usual_ms = self.usual_ms();
        let is_usual = |lead_ms: i64| (lead_ms - usual_ms).abs() < STEP_MS;
        let is_answered = |vote: &Vote| vote.heard_at.since(vote.answered_at) < VOTE_MEMORY;
        !is_usual(self.lead_ms) && !self.counted().any(|vote| is_usual(vote.lead_ms) && is_answered(vote))
    }

    /// The date begins at a relay with no senior, and relays that only repeated each other would keep a false one for ever.
    /// So if the date is beyond all the clocks around that relay, it takes their median.
    pub(super) fn correction_ms(&self, seniority: &Seniority, this: RelayId) -> Option<i64> {
        let is_due = self.is_beyond_clocks(self.lead_ms) && self.seniors(seniority, this).is_empty();
        median(self.clocks_ms(), 0).filter(|_| is_due)
    }

    fn is_beyond_clocks(&self, lead_ms: i64) -> bool {
        self.has_clocks()
            && [1, -1]
                .into_iter()
                .any(|way| self.clocks_ms().all(|clock_ms| way * (lead_ms - clock_ms) >= STEP_MS))
    }

    /// Two are not enough, since one may be a liar's.
    pub(super) fn has_clocks(&self) -> bool {
        self.clocks_ms().count() > 2
    }

    fn clocks_ms(&self) -> impl Iterator<Item = i64> {
        self.counted().filter_map(|vote| vote.clock_ms).chain((!self.is_lost).then_some(0))
    }

    /// The nearest to this that one liar could not have brought about. Each relay speaks for all between its date and
    /// its own clock, and so does this one unless it has lost the date.
    fn borne_out_ms(&self, lead_ms: i64) -> i64 {
        let others = self.counted().map(|vote| (vote.lead_ms, vote.clock_ms.unwrap_or(vote.lead_ms)));
        let words: Vec<_> = others.chain((!self.is_lost).then_some((self.lead_ms, 0))).collect();
        match within_two(&words, lead_ms) {
            Some(borne_out_ms) => borne_out_ms,
            None if self.is_lost => lead_ms,
            None => self.lead_ms,
        }
    }
}

fn median(leads: impl Iterator<Item = i64>, near_ms: i64) -> Option<i64> {
    let mut leads: Vec<_> = leads.collect();
    leads.sort_unstable();
    let middles = [leads[leads.len().checked_sub(1)? / 2], leads[leads.len() / 2]];
    middles.into_iter().min_by_key(|lead_ms| (lead_ms - near_ms).abs())
}

/// The nearest to `lead_ms` that two of these spans reach up to, and two down to.
fn within_two(spans: &[(i64, i64)], lead_ms: i64) -> Option<i64> {
    let (mut lows, mut highs): (Vec<_>, Vec<_>) = spans.iter().map(|&(a, b)| (a.min(b), a.max(b))).unzip();
    lows.sort_unstable();
    highs.sort_unstable();
    let (low, high) = (*lows.get(1)?, highs[highs.len() - 2]);
    (low <= high).then(|| lead_ms.clamp(low, high))
}

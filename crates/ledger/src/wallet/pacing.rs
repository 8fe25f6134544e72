//! The batch interval: the one controller of how much payments ask of the relays.
//!
//! A batch costs the relays about the same whatever its size. So congestion sets a *patience*, which is how long a
//! lone order waits for company, and a batch leaves when the root of the sum of its orders' squared waits reaches
//! that. The more orders there are, the sooner that is, and the less each costs. A quiet day, a rush, a storm and a
//! narrow band are points on this one curve.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Congestion, WardId};

use crate::params::{CONGESTED_PATIENCE, CONGESTION_GAIN, CONGESTION_MEMORY, MARKET_PATIENCE};
use crate::turn::Turn;

/// The congestion that each ward's latest replies were marked with, as a moving average.
#[derive(Default)]
pub struct Pacing(BTreeMap<WardId, (f32, Time)>);

impl Pacing {
    pub fn note_reply(&mut self, now: Time, ward: WardId, mark: Congestion) {
        let (level, at) = self.0.entry(ward).or_insert((mark.share(), now));
        let kept = (1.0 - CONGESTION_GAIN) * freshness(now, *at);
        (*level, *at) = (*level * kept + mark.share() * (1.0 - kept), now);
    }

    /// The average, for telling others.
    pub fn congestion(&self, now: Time, ward: WardId) -> Option<Congestion> {
        self.0.get(&ward).map(|&(level, at)| Congestion::from_share(level * freshness(now, at)))
    }

    /// Another aggregator's average, which has taken in all the replies that this handset missed.
    pub fn adopt(&mut self, now: Time, ward: WardId, congestion: Congestion) {
        self.0.insert(ward, (congestion.share(), now));
    }

    pub fn patience(&self, turn: &Turn, ward: WardId) -> Duration {
        if turn.carrier.is_at_market() && harrow_base::knob(1, 0.0) > 0.0 {
            return Duration::from_secs_f32(harrow_base::knob(1, 0.0));
        } // PROBE
        // As the replies' marks grow old, what the relays nearby say of themselves takes over.
        let (marked, fresh) =
            self.0.get(&ward).map_or((0.0, 0.0), |&(level, at)| (level, freshness(turn.now, at)));
        let reported = turn.carrier.path(Address::Ward(ward)).congestion.share();
        let congestion = marked * fresh + reported * (1.0 - fresh);
        let floor = if turn.carrier.is_at_market() { MARKET_PATIENCE.mul_f32(harrow_base::knob(7, 1.0)) } else { Duration::ZERO };
        floor + CONGESTED_PATIENCE.mul_f32(congestion * congestion * harrow_base::knob(8, 1.0))
    }
}

fn freshness(now: Time, at: Time) -> f32 {
    libm::expf(-now.since(at).div_duration_f32(CONGESTION_MEMORY))
}

/// When a batch whose orders came at these times leaves, if no more come.
pub fn departure(now: Time, arrivals: impl Iterator<Item = Time>, patience: Duration) -> Time {
    arrivals.min().unwrap_or(now) + patience
}

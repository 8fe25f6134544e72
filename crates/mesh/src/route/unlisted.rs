//! A relay that was added by an amendment which this node lacks. It may be the only way to fetch that amendment, so a piece
//! that ends there is sent to it directly. Nothing else is routed through it, since its links and its key are unknown.

use harrow_base::radio::{Heard, SpreadingFactor};
use harrow_base::{Duration, Time};
use harrow_charter::RelayId;

use super::KEEPER_SILENCE_MAX;

/// Any member can speak under a spare number, so one is kept at a time, and for at least this long.
const KEPT_MIN: Duration = Duration::from_secs(300);
/// One frame says little of a link, which is taken to be this much weaker.
const MARGIN_DB: f32 = 6.0;
/// A poser acks nothing and is heard faintly, which makes each piece cost seconds. So what is sent to unlisted relays has a token
/// bucket of airtime, which earns a tenth of a 1% duty cycle and which each amendment refills. A true one is soon the source of one.
const REST_PER_AIRTIME: u32 = 1000;
/// That is four seconds of airtime.
const REST_OWED_MAX: Duration = Duration::from_secs(4000);

#[derive(Default)]
pub struct Unlisted {
    kept: Option<(RelayId, SpreadingFactor, Time)>,
    /// When the bucket will be full again.
    rested: Time,
}

impl Unlisted {
    /// Whether it is taken up afresh.
    pub fn hear(&mut self, now: Time, relay: RelayId, heard: Heard) -> bool {
        let is_enough = |sf: &SpreadingFactor| heard.snr_db - MARGIN_DB >= sf.snr_floor_db();
        let sf = SpreadingFactor::ALL.into_iter().find(is_enough).unwrap_or(SpreadingFactor::Sf10);
        let is_due = self.kept.is_none_or(|(.., at)| now.since(at) >= KEPT_MIN);
        if is_due {
            self.kept = Some((relay, sf, now));
        }
        is_due
    }

    /// The spreading factor that reaches this relay, if it is the one that is kept and it was heard lately.
    pub fn sf_to(&self, now: Time, relay: RelayId) -> Option<SpreadingFactor> {
        self.kept
            .filter(|&(kept, _, at)| kept == relay && now.since(at) < KEEPER_SILENCE_MAX)
            .map(|(_, sf, _)| sf)
    }

    pub fn has_airtime(&self, now: Time) -> bool {
        self.rested.since(now) < REST_OWED_MAX
    }

    pub fn spend(&mut self, now: Time, airtime: Duration) {
        self.rested = self.rested.max(now) + airtime * REST_PER_AIRTIME;
    }

    pub fn refill(&mut self) {
        self.rested = Time::ZERO;
    }
}

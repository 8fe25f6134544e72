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

#[derive(Default)]
pub struct Unlisted(Option<(RelayId, SpreadingFactor, Time)>);

impl Unlisted {
    /// Whether it is taken up afresh.
    pub fn hear(&mut self, now: Time, relay: RelayId, heard: Heard) -> bool {
        let is_enough = |sf: &SpreadingFactor| heard.snr_db - MARGIN_DB >= sf.snr_floor_db();
        let sf = SpreadingFactor::ALL.into_iter().find(is_enough).unwrap_or(SpreadingFactor::Sf10);
        let is_due = self.0.is_none_or(|(.., at)| now.since(at) >= KEPT_MIN);
        if is_due {
            self.0 = Some((relay, sf, now));
        }
        is_due
    }

    /// The spreading factor that reaches this relay, if it is the one that is kept and it was heard lately.
    pub fn sf_to(&self, now: Time, relay: RelayId) -> Option<SpreadingFactor> {
        self.0
            .filter(|&(kept, _, at)| kept == relay && now.since(at) < KEEPER_SILENCE_MAX)
            .map(|(_, sf, _)| sf)
    }
}

//! When a market's next batch may go to the relays.
//!
//! A relay that has run dry makes everything dearer: tours break, acks come late and pieces travel twice. So
//! the queue stands on the clerks' handsets instead. Each says aloud when its batch leaves, and the rest
//! keep a distance behind it that grows as the relays' reserves go.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::WardId;

use crate::papers::Stamp;
use crate::turn::Turn;

/// The least time between two batches, from each scarcity on. At the third the relays earn about what they spend.
const GAP_FREE: Duration = Duration::from_secs(2);
const GAP_LOW: Duration = Duration::from_secs(14);
const GAP_SHORT: Duration = Duration::from_secs(26);
const GAP_DRY: Duration = Duration::from_secs(50);
const SCARCITIES: [f32; 3] = [1.25, 1.35, 1.45];
/// A ward whose last batch has not come back has a dry relay on the way to it, and is left alone this long.
const WARD_WAIT: Duration = Duration::from_secs(90);
/// A batch waits a second more for each this many seconds that it is younger than the last, so the oldest goes first.
const YOUTH_PER_WAIT: u32 = 25;
const YOUTH_WAIT_MAX: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct Turnstile {
    /// When the batches that have left will have been paid for. Two that leave together put it off twice.
    clear_at: Time,
    /// When the last to leave had been gathered.
    last: Stamp,
    /// Each ward's batch that is away, and when it left.
    away: BTreeMap<WardId, (Time, Stamp)>,
}

impl Turnstile {
    pub fn hear_departure(&mut self, turn: &Turn, ward: WardId, stamp: Stamp) {
        let is_repeat = |(at, away): (Time, Stamp)| away == stamp && turn.now.since(at) < GAP_LOW;
        if !self.away.insert(ward, (turn.now, stamp)).is_some_and(is_repeat) {
            self.clear_at = self.clear_at.clamp(turn.now, turn.now + WARD_WAIT) + gap(turn);
            self.last = stamp;
        }
    }

    pub fn hear_return(&mut self, ward: WardId, stamp: Stamp) {
        if self.away.get(&ward).is_some_and(|&(_, away)| away == stamp) {
            self.away.remove(&ward);
        }
    }

    /// When a batch with this stamp may leave, unless another does first. Before `listening_since` the
    /// handset was on another channel, and may have missed a departure.
    pub fn opens_at(&self, turn: &Turn, ward: WardId, stamp: Stamp, listening_since: Time) -> Time {
        let gap = gap(turn);
        let youth = (stamp.time().since(self.last.time()) / YOUTH_PER_WAIT).min(YOUTH_WAIT_MAX).min(gap);
        let ward_is_free_at = self.away.get(&ward).map_or(Time::ZERO, |&(left_at, _)| left_at + WARD_WAIT);
        (self.clear_at + youth).max(ward_is_free_at).max(listening_since + (gap - GAP_FREE) * 3 / 2)
    }
}

fn gap(turn: &Turn) -> Duration {
    let step = SCARCITIES.iter().filter(|&&step| turn.carrier.scarcity() >= step).count();
    [GAP_FREE, GAP_LOW, GAP_SHORT, GAP_DRY][step]
}

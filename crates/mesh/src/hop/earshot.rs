//! For how long a node has been in reach of the relays, and so would have had whatever was sent to it.

use harrow_base::{Duration, Time};

use crate::Mesh;

/// Five beacons in a row are seldom all lost.
const SILENCE_MAX: Duration = Duration::from_secs(2700);

pub struct Earshot {
    since: Time,
    heard_at: Time,
}

impl Earshot {
    pub fn new(now: Time) -> Self {
        Self { since: now, heard_at: now }
    }

    pub fn hear_relay(&mut self, now: Time) {
        (self.since, self.heard_at) = (self.since(now).unwrap_or(now), now);
    }

    fn since(&self, now: Time) -> Option<Time> {
        (now.since(self.heard_at) < SILENCE_MAX).then_some(self.since)
    }
}

impl Mesh {
    /// When it started, or heard a relay again after a long silence. `None` during such a silence.
    pub fn in_reach_since(&self, now: Time) -> Option<Time> {
        self.core().earshot.since(now)
    }
}

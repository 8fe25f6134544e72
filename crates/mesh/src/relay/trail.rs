//! Who was heard to send which payment's piece lately.

use alloc::collections::VecDeque;

use harrow_base::Time;
use harrow_charter::{RelayId, Urgency};

use crate::hop::patience;

const TRACKS_MAX: usize = 128;

pub struct Track {
    pub name: u64,
    pub speaker: RelayId,
    /// Whether it was sent to the handset that it is for.
    pub is_last_hop: bool,
    pub at: Time,
}

#[derive(Default)]
pub struct Trail(VecDeque<Track>);

impl Trail {
    /// A speaker that sends a piece again has not been rid of it, whatever it tried before.
    pub fn forget(&mut self, name: u64, speaker: RelayId) {
        self.0.retain(|track| (track.name, track.speaker) != (name, speaker));
    }

    pub fn add(&mut self, track: Track) {
        self.0.truncate(TRACKS_MAX - 1);
        self.0.push_front(track);
    }

    /// A name comes round again once its sender has forgotten it, so older tracks say nothing.
    pub fn of(&self, now: Time, name: u64) -> impl Iterator<Item = &Track> {
        let fresh =
            self.0.iter().take_while(move |track| now.since(track.at) < patience::memory(Urgency::Payment));
        fresh.filter(move |track| track.name == name)
    }
}

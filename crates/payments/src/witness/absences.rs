//! Which seats seem to be off. Nothing is sent to find out: a seat that lets a step drop is absent, and is called on last
//! until it is heard again.

use harrow_base::{Duration, Time};
use harrow_charter::SEATS;

use crate::papers::Seat;

/// A seat that was only cut off comes back without a word, so it is given another chance after this long.
const ABSENCE: Duration = Duration::from_secs(300);

/// Until when each seat is absent.
#[derive(Default)]
pub struct Absences([Time; SEATS]);

impl Absences {
    pub fn note_silence(&mut self, now: Time, seat: Seat) {
        self.0[seat] = now + ABSENCE;
    }

    pub fn note_life(&mut self, seat: Seat) {
        self.0[seat] = Time::ZERO;
    }

    pub fn is_absent(&self, now: Time, seat: Seat) -> bool {
        now < self.0[seat]
    }
}

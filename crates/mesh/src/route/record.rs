//! Closed-loop rate control: how each way of sending to a relay has lately fared, against what its link promised. Strength alone does not tell of
//! collisions, of a poor way back for the acks, or of a crowd that does not echo. And a relay that is too busy to
//! advertise its measurements is the one to which a repeat costs most.

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor;

use crate::parameters::record::{MEMORY, PRIOR_FRAMES};

/// One for each spreading factor, and one for frames that are echoed.
#[derive(Clone, Copy, Default)]
pub struct Record([Way; SpreadingFactor::ALL.len() + 1]);

/// How many frames should have been acked, and how many were.
#[derive(Clone, Copy, Default)]
struct Way {
    expected: f32,
    acked: f32,
    at: Time,
}

impl Way {
    fn as_of(self, now: Time) -> Self {
        let kept = libm::expf(-now.since(self.at).div_duration_f32(MEMORY));
        Self { expected: kept * self.expected, acked: kept * self.acked, at: now }
    }
}

fn index(sf: SpreadingFactor, is_echoed: bool) -> usize {
    if is_echoed { SpreadingFactor::ALL.len() } else { sf as usize - SpreadingFactor::Sf7 as usize }
}

impl Record {
    /// `chance` is that which the frame and its ack were thought to have.
    pub fn note(&mut self, now: Time, sf: SpreadingFactor, is_echoed: bool, chance: f32, is_acked: bool) {
        let way = &mut self.0[index(sf, is_echoed)];
        *way = way.as_of(now);
        way.expected += chance;
        way.acked += f32::from(u8::from(is_acked));
    }

    /// How many times as many sendings a piece takes as its link promises.
    pub fn excess(&self, now: Time, sf: SpreadingFactor, is_echoed: bool) -> f32 {
        let way = self.0[index(sf, is_echoed)];
        if way.acked >= way.expected {
            return 1.0;
        }
        let Way { expected, acked, .. } = way.as_of(now);
        (expected + PRIOR_FRAMES) / (acked + PRIOR_FRAMES)
    }
}

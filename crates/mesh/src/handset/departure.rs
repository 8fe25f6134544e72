//! Noticing that the handset has been carried out of a busy market.
//!
//! An aggregator listens in a room, and then on the answer channel, where silence means nothing. So after a silence it
//! listens on the common channel, which a busy market never leaves quiet for long. If that is silent too, it hails.

use harrow_base::Time;
use harrow_base::radio::Heard;

use super::Handset;
use crate::Event;
use crate::channels::COMMON;
use crate::parameters::departure::{BUSY_LOAD, BUSY_MEMORY, PROBE, SILENCE};

#[derive(Default)]
pub struct Departure {
    /// When a market's common channel was last busy, unless the handset has left since.
    busy_at: Option<Time>,
    /// From when it listens on the common channel, unless the market is heard first. `None` while it listens there anyway.
    probe_from: Option<Time>,
    /// It has heard nothing of a market since it found that it had left one.
    pub has_left: bool,
}

impl Departure {
    /// `load` is the share of the last seconds that the handset has heard frames for.
    pub fn hear_market(&mut self, now: Time, heard: Heard, load: f32) {
        if heard.tuning.channel == COMMON && load > BUSY_LOAD {
            self.busy_at = Some(now);
        }
        (self.probe_from, self.has_left) = (self.probe_from.map(|_| now + SILENCE), false);
    }

    pub fn is_probing(&self, now: Time) -> bool {
        self.probe_from.is_some_and(|from| from <= now)
    }
}

impl Handset {
    pub(super) fn tend_departure(&mut self, now: Time) {
        let was_busy = self.departure.busy_at.is_some_and(|at| now.since(at) < BUSY_MEMORY);
        if !was_busy || self.room.is_none() && now >= self.answer_due {
            return self.departure.probe_from = None;
        }
        let from = *self.departure.probe_from.get_or_insert(now + SILENCE);
        if now < from + PROBE {
            return self.core.wake_at(if now < from { from } else { from + PROBE });
        }
        self.departure = Departure { has_left: true, ..Departure::default() };
        (self.access.crowd_heard, self.answer_due) = (None, now);
        self.locator.lose_way(now);
        self.core.tell(Event::LeftMarket);
        self.core.wake_at(now);
    }
}

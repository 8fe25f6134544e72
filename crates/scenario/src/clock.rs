//! A node's own clock, as a function of the scenario's time. Both runners use it.

use harrow_base::{Duration, Time};

use crate::scenario::derive;
use crate::{NodeId, Scenario};

/// About 140 years. Below this, a float holds every microsecond.
const SPAN_MICROS_MAX: u64 = 1 << 52;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeClock {
    /// When it was last set, in the scenario's time.
    pub set_at: Time,
    /// What it read then.
    pub set_to: Time,
    /// The seconds that it gains in each second. Below zero, it loses.
    pub drift: f64,
}

impl NodeClock {
    pub fn reading(&self, now: Time) -> Time {
        let micros = now.as_micros().saturating_sub(self.set_at.as_micros());
        let counted = micros.saturating_add_signed((micros as f64 * self.drift) as i64);
        Time::from_micros(self.set_to.as_micros().saturating_add(counted))
    }

    /// The scenario's time at which it has reached `reading`.
    pub fn time_of(&self, reading: Time) -> Time {
        let counted = reading.as_micros().saturating_sub(self.set_to.as_micros());
        if counted > SPAN_MICROS_MAX {
            return Time::NEVER;
        }
        let mut time = self.set_at + Duration::from_micros((counted as f64 / (1.0 + self.drift)) as u64);
        // Rounding must not wake a node before its clock shows the time that it asked for.
        while self.reading(time) < reading {
            time += Duration::from_micros(1);
        }
        time
    }

    /// The same clock, put forward or back.
    pub fn shifted(self, seconds: f64) -> Self {
        let micros = self.set_to.as_micros().saturating_add_signed((seconds * 1e6).round() as i64);
        Self { set_to: Time::from_micros(micros), ..self }
    }
}

impl Scenario {
    /// This node's clock, if it is set at `at` to the true time plus `error_s`. Its rate is its own for life.
    pub fn clock(&self, node: NodeId, at: Time, error_s: f64) -> NodeClock {
        let [low, high, ..] = derive(self.seed, "drift", &self.node(node).name);
        let share = f64::from(i16::from_le_bytes([low, high])) / 32_768.0;
        let set_to = self.clock_at_start + at.since(Time::ZERO);
        NodeClock { set_at: at, set_to, drift: share * self.clock_drift_ppm / 1e6 }.shifted(error_s)
    }
}

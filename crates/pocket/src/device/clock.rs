//! When the board's clock is set by radio, which is the only way to set it.
//!
//! Once set, it only repeats the relays' word, and cannot [bear that out](harrow_base::Readings). So a clock that has kept time
//! gives way only to a date that lasts. Meanwhile the handset talks by the relays' date, as any does.

use harrow_base::{Duration, Time};

/// A clock that is further than this from the relays' date disagrees with it.
const ERROR_MAX: Duration = Duration::from_secs(600);
/// For so long the relays must disagree with a clock. Setting it restarts the machine, so that is no more often either.
const STEPOUT: Duration = Duration::from_secs(86_400);

pub struct Stepout {
    /// The clock has lately begun again from zero, and has no word of its own.
    is_lost: bool,
    /// By that clock.
    apart_since: Option<Time>,
}

impl Stepout {
    pub fn new(now: Time) -> Self {
        Self { is_lost: now.since(Time::ZERO) < STEPOUT, apart_since: None }
    }

    /// Says whether the clock is to be set to the relays' date.
    pub fn hear(&mut self, now: Time, date: Time) -> bool {
        let was_lost = core::mem::take(&mut self.is_lost);
        self.apart_since = (date.abs_diff(now) > ERROR_MAX).then(|| self.apart_since.unwrap_or(now));
        self.apart_since.take_if(|since| was_lost || now.since(*since) >= STEPOUT).is_some()
    }
}

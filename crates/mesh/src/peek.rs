//! A handset that listens above SF7 would never hear a market, so it *peeks*: it turns to SF7 for a moment now and then.
//! The moments are set by the date, so a relay knows them. It sends such a handset nothing slow meanwhile, and where their link
//! allows, it then reaches the handset at SF7 for a fraction of the airtime.

use harrow_base::radio::{SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};

use crate::channels::COMMON;
use crate::parameters::peek::{GUARD, LENGTH, PERIOD, SLOW_FRAME};

pub const TUNING: Tuning = Tuning { channel: COMMON, sf: SpreadingFactor::Sf7 };

fn phase(date: Time) -> Duration {
    Duration::from_micros(date.as_micros() % PERIOD.as_micros() as u64)
}

pub fn is_on(date: Time) -> bool {
    phase(date) < LENGTH
}

/// How long until a peek begins or ends.
pub fn until_change(date: Time) -> Duration {
    if is_on(date) { LENGTH } else { PERIOD }.saturating_sub(phase(date))
}

/// How long a frame at SF7 must wait, to lie well within a peek.
pub fn wait_to_meet(date: Time) -> Duration {
    match phase(date) {
        phase if phase < LENGTH - 2 * GUARD => GUARD.saturating_sub(phase),
        phase => PERIOD + GUARD - phase,
    }
}

/// How long a slower frame must wait, to lie clear of one.
pub fn wait_to_miss(date: Time) -> Duration {
    (SLOW_FRAME + LENGTH + GUARD).saturating_sub(phase(date + SLOW_FRAME))
}

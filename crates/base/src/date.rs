//! One word is not a date.
//!
//! A node's own clock can be set wrong, and so can a relay's. Relays take the date from each other, so all of them together
//! are one word. Whatever is signed for good or cannot be undone takes a [`Date`], or an age from [`Readings::since`].

use crate::{Duration, Time};

/// A clock that is further than this from the relays' has not drifted: one of the two was set wrong.
const APART_MAX: Duration = Duration::from_secs(3600);

/// What a node's own clock and the relays say of one moment. Either may be false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Readings {
    pub by_clock: Time,
    pub by_relays: Time,
}

/// The relays' reading, where the node's own clock bears it out. Only [`Readings::borne_out`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date(Time);

impl Readings {
    pub fn borne_out(self) -> Option<Date> {
        (self.by_clock.abs_diff(self.by_relays) <= APART_MAX).then_some(Date(self.by_relays))
    }

    /// As much time as both say has passed. Neither has to be right for that.
    pub fn since(self, earlier: Self) -> Duration {
        self.by_clock.since(earlier.by_clock).min(self.by_relays.since(earlier.by_relays))
    }
}

impl Date {
    pub fn time(self) -> Time {
        self.0
    }
}

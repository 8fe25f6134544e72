//! When to acknowledge, ask and send again. Nothing here bears on safety.
//! The measurements are in `journal/texts.md`.

use harrow_base::Duration;

/// How long an ack waits for a reply to ride on, or for a further text to cover as well.
pub const ACK_HOLD: Duration = Duration::from_secs(120);

/// How long a missing text may trail the parcel that revealed it before it is reported.
pub const REORDER_WAIT: Duration = Duration::from_secs(20);

/// The least time between two reports, or two challenges, in one conversation.
pub const REPEAT_GAP: Duration = Duration::from_secs(30);

/// From a text to the first probe, and from each probe to the next. The first wait outlasts [`ACK_HOLD`]
/// and still repairs a loss within five minutes.
pub const PROBE: Backoff = Backoff { first_s: 200, factor: 3, most_s: 1800 };

/// From a text's second sending to its third, and so on, however often it is reported missing.
pub const RESEND: Backoff = Backoff { first_s: 60, factor: 2, most_s: 900 };

/// From a parcel that found no relay to the next try. Only this handset pays for these.
pub const STRANDED: Backoff = Backoff { first_s: 20, factor: 2, most_s: 600 };

pub struct Backoff {
    first_s: u64,
    factor: u64,
    most_s: u64,
}

impl Backoff {
    pub fn after(&self, tries: u32) -> Duration {
        Duration::from_secs(self.first_s.saturating_mul(self.factor.saturating_pow(tries)).min(self.most_s))
    }
}

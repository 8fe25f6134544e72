//! When to acknowledge, ask and send again. Nothing here bears on safety.
//!
//! The network passes a text on by custody and repairs each hop's loss itself, so one that is late is far likelier
//! to be in a queue than lost. Every wait is therefore a share of one retransmission timeout, which grows with the
//! relays' load as their queues do. The measurements are in `journal/second-texts.md`.

use harrow_base::Duration;

/// The timeout while the relays are idle, and the most that it grows to. A probe that is too early costs little,
/// since it is a bulk parcel and stays in its sender's queue while the way is busy.
const TIMEOUT_MIN: Duration = Duration::from_secs(200);
const TIMEOUT_MAX: Duration = Duration::from_secs(3000);
const PROBE_WAIT_MAX: Duration = Duration::from_secs(4 * 3600);
/// The timeout doubles with each such step of the load. The load is a mean over the relays around, and the busiest
/// relay on a text's way is full when that is about a half.
const LOAD_PER_DOUBLING: f32 = 0.15;
/// How many timeouts pass before the first probe, the second, and so on. The last is repeated.
const PROBE_TIMEOUTS: [u32; 4] = [1, 2, 6, 15];
/// After so many unanswered probes, the next and its answer travel as fast as texts. Bulk parcels can starve, and the
/// promise must not.
pub const BULK_PROBES_MAX: u32 = 3;
/// A probe that the load has put off is considered again this often.
pub const PROBE_REVIEW: Duration = Duration::from_secs(200);

/// How long an ack that needs no relay waits for a further text to cover.
const DIRECT_ACK_HOLD: Duration = Duration::from_secs(5);

/// The least time between two reports, or two challenges, in one conversation.
pub const REPEAT_GAP: Duration = Duration::from_secs(30);

/// How a parcel came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// From a member of the same household.
    SameHandset,
    /// From a handset that can be answered without a relay.
    Direct,
    Relayed,
}

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    timeout: Duration,
}

impl Pace {
    /// `load` is the share of their airtime that the relays around are using.
    pub fn new(load: f32) -> Self {
        let doublings = (load / LOAD_PER_DOUBLING).clamp(0.0, 8.0);
        let timeout = (TIMEOUT_MIN * (1 << doublings as u32)).mul_f32(1.0 + doublings % 1.0);
        Self { timeout: timeout.min(TIMEOUT_MAX) }
    }

    /// How long an ack waits for a reply to ride on, or for a further text to cover as well.
    pub fn ack_hold(self, reach: Reach) -> Duration {
        match reach {
            Reach::SameHandset => Duration::ZERO,
            Reach::Direct => DIRECT_ACK_HOLD,
            Reach::Relayed => self.timeout / 3,
        }
    }

    /// How long a missing text may trail the parcel that revealed it before it is reported, and the least time
    /// between two sendings of a text that reports ask for.
    pub fn reorder_wait(self) -> Duration {
        self.timeout * 3 / 10
    }

    /// Whether the relays have cleared so much since then that silence at that time says nothing now.
    pub fn has_eased_since(self, earlier: Self) -> bool {
        self.timeout * 2 < earlier.timeout
    }

    /// From the last sign of progress, after so many unanswered probes.
    pub fn probe_wait(self, probes: u32) -> Duration {
        (self.timeout * PROBE_TIMEOUTS[(probes as usize).min(PROBE_TIMEOUTS.len() - 1)]).min(PROBE_WAIT_MAX)
    }
}

//! When to acknowledge, ask and send again. Nothing here bears on safety.
//!
//! The mesh passes a text on by custody and repairs each hop's loss itself, so one that is late is far likelier to be in
//! a queue than lost. Every wait is therefore a share of one retransmission timeout, which grows with the relays' load
//! as their queues do. The measurements are in `journal/texts.md`.

use harrow_base::Duration;

/// The timeout while the relays are idle, and the most that any wait grows to.
const TIMEOUT_MIN: Duration = Duration::from_secs(200);
const TIMEOUT_MAX: Duration = Duration::from_secs(8 * 3600);
/// The timeout doubles with each such step of the scarcity. That is a mean over the relays in earshot, and the busiest
/// relay on a text's way is spent well before the mean is high.
const SCARCITY_PER_DOUBLING: f32 = 0.14;
/// A probe waits one more timeout for each such distance between the two homes, which is about two hops each way.
const KM_PER_TIMEOUT: f32 = 5.0;
/// How many timeouts pass before the first probe, the second, and so on. The last is repeated.
const PROBE_TIMEOUTS: [u32; 4] = [1, 2, 6, 15];
/// After so many unanswered probes, the next and its answer travel as fast as texts. Errands can starve, and the
/// promise must not.
pub const ERRAND_PROBES_MAX: u32 = 3;
/// A recipient who has left the exchange is probed so often, which is most of a day, in case their handset is still on.
pub const PARTING_PROBES: u32 = 12;
/// A probe that is not yet due is considered again this often, in case the load has fallen.
pub const PROBE_REVIEW: Duration = Duration::from_secs(300);

/// The most that an ack waits for a reply to ride on. Within a village it seldom needs a relay.
const VILLAGE_ACK_HOLD_MAX: Duration = Duration::from_secs(180);
const ACK_HOLD_MAX: Duration = Duration::from_secs(1200);

/// A second copy of a text often arrives before a first that is stuck, and frees those behind it. A jam
/// cannot afford to send it this soon.
const REORDER_WAIT_MAX: Duration = Duration::from_secs(300);

/// The least time between two reports, or two challenges, in one conversation.
pub const REPEAT_GAP: Duration = Duration::from_secs(30);

/// When a handset that has stood down tells those whose texts it took. Nothing tells it that one has heard.
pub const STANDING_DOWN_GAPS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(900), Duration::from_secs(3 * 3600), Duration::from_secs(24 * 3600)];

/// From a parcel that the mesh has given back to the next try. Only this handset pays for these.
pub const STRANDED_WAIT: Duration = Duration::from_secs(20);
/// A text that leaves this long after it was written says so, for about two bytes.
pub const LATE_DEPARTURE: Duration = Duration::from_secs(600);
/// A reader is told when a text was written only if it is this late. The mesh rounds a parcel's age up by one to three
/// minutes at each hop, so a prompt text from the far end of a valley can seem half as late.
pub const LATE_ARRIVAL: Duration = Duration::from_secs(3600);

/// What the mesh knows of the relays' queues.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// How much of their airtime the relays in earshot have spent, from 0 to about 1.
    pub scarcity: f32,
    /// Whether some relay, however far off, has a long backlog of texts.
    pub is_jammed: bool,
    /// Whether a market is on, so that even a neighbour's texts may be waiting for a traveller.
    pub is_market_day: bool,
}

/// How far apart two members live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Apart {
    SameHandset,
    SameVillage,
    Farther,
}

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    apart: Apart,
    km: f32,
    timeout: Duration,
    /// A jam, or a journey, may lie between the two members.
    is_jammed: bool,
}

impl Pace {
    pub fn new(apart: Apart, km: f32, Load { scarcity, is_jammed, is_market_day }: Load) -> Self {
        let doublings = (scarcity / SCARCITY_PER_DOUBLING).clamp(0.0, 8.0);
        let timeout = (TIMEOUT_MIN * (1 << doublings as u32)).mul_f32(1.0 + doublings % 1.0);
        let is_jammed = match apart {
            Apart::SameHandset => false,
            Apart::SameVillage => is_market_day,
            _ => is_jammed || is_market_day,
        };
        Self { apart, km, timeout: if is_jammed { TIMEOUT_MAX } else { timeout.min(TIMEOUT_MAX) }, is_jammed }
    }

    /// How long an ack waits for a reply to ride on, or for a further text to cover as well.
    pub fn ack_hold(self) -> Duration {
        (self.timeout / 2).min(match self.apart {
            Apart::SameHandset => Duration::ZERO,
            Apart::SameVillage => VILLAGE_ACK_HOLD_MAX,
            Apart::Farther => ACK_HOLD_MAX,
        })
    }

    /// How long a missing text may trail the parcel that revealed it before it is reported, and the least time
    /// between two sendings of a text that reports ask for.
    pub fn reorder_wait(self) -> Duration {
        let wait = self.timeout * 3 / 10;
        if self.is_jammed { wait } else { wait.min(REORDER_WAIT_MAX) }
    }

    /// Whether the relays have cleared so much since then that silence at that time says nothing now.
    pub fn has_eased_since(self, earlier: Self) -> bool {
        self.timeout * 2 < earlier.timeout
    }

    /// From the last sign of progress, after so many unanswered probes.
    pub fn probe_wait(self, probes: u32) -> Duration {
        (self.timeout.mul_f32(1.0 + self.km / KM_PER_TIMEOUT)
            * PROBE_TIMEOUTS[(probes as usize).min(PROBE_TIMEOUTS.len() - 1)])
        .min(TIMEOUT_MAX)
    }
}

//! When to acknowledge, ask and send again. Nothing here bears on safety.
//! The measurements are in `journal/texts.md`.

use harrow_base::Duration;

/// The scarcity at which the waits are at their longest. It is a mean over the relays in earshot, and the
/// busiest relay on a text's way is nearly spent well before that mean is high.
const SCARCITY_FULL: f32 = 0.25;

/// With airtime free, "delivered" shows in half a minute, and a lost text is repaired within five.
const IDLE: Pace = Pace::from_secs(30, 200);
/// Within a village an ack seldom needs a relay: holding it for 2 minutes, not 30, cost them 2% more.
const BUSY_IN_VILLAGE: Pace = Pace::from_secs(180, 3000);
/// Against 120 s and 200 s, waits like these cut the relays' airtime on a busy evening by 37%.
const BUSY_FARTHER: Pace = Pace::from_secs(1200, 3000);
/// On a narrow band a market leaves queues of many hours, which need not be in earshot. Probes, their answers and second
/// copies of texts that were still on their way took more of that night's airtime than the texts did.
const NARROW_FARTHER: Pace = Pace::from_secs(1200, 6 * 3600);
const NARROW_REORDER_WAIT: Duration = Duration::from_secs(3 * 3600);
/// Each wait for a probe is this many times the last, up to the most.
const PROBE_FACTOR: u32 = 3;
pub const PROBE_WAIT_MAX: Duration = Duration::from_secs(3000);
/// Past busy relays it is also at least half the text's age, up to this.
const OLD_PROBE_WAIT_MAX: Duration = Duration::from_secs(12_000);

/// Above this scarcity the relays are queueing, and an unacknowledged text is far likelier slow than lost. Probes
/// for such texts were half of all traffic by the evening of a market day, so they are put off, but not for ever.
const SCARCITY_QUEUEING: f32 = 0.65;
pub const PROBE_PUT_OFF: Duration = Duration::from_secs(600);
pub const PROBE_PUT_OFFS_MAX: u32 = 84;

/// How long a missing text may trail the parcel that revealed it before it is reported. It outlasts one retry
/// on a hop.
pub const REORDER_WAIT: Duration = Duration::from_secs(60);

/// A text this old has its probes, and their answers, travel as fast as texts. Errands can starve, and the
/// promise must not.
pub const OVERDUE: Duration = Duration::from_secs(5400);

/// The least time between two reports, or two challenges, in one conversation.
pub const REPEAT_GAP: Duration = Duration::from_secs(30);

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

/// How far apart two members live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Apart {
    SameHandset,
    SameVillage,
    Farther,
    FartherOnNarrowBand,
}

/// The waits of one conversation that depend on what airtime is worth just now.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How long an ack waits for a reply to ride on, or for a further text to cover as well.
    pub ack_hold: Duration,
    first_probe: Duration,
    pub reorder_wait: Duration,
    /// Once the relays are not, a wait beyond the most is cut short.
    pub is_busy: bool,
    pub is_queueing: bool,
}

impl Pace {
    const fn from_secs(ack_hold: u64, first_probe: u64) -> Self {
        Self {
            ack_hold: Duration::from_secs(ack_hold),
            first_probe: Duration::from_secs(first_probe),
            reorder_wait: REORDER_WAIT,
            is_busy: false,
            is_queueing: false,
        }
    }

    pub fn new(apart: Apart, scarcity: f32) -> Self {
        let busy = match apart {
            Apart::SameHandset => return Self { ack_hold: Duration::ZERO, ..IDLE },
            Apart::SameVillage => BUSY_IN_VILLAGE,
            Apart::Farther => BUSY_FARTHER,
            Apart::FartherOnNarrowBand => NARROW_FARTHER,
        };
        let percent = ((100.0 * scarcity / SCARCITY_FULL) as u32).min(100);
        let between = |idle: Duration, busy: Duration| idle + (busy - idle) * percent / 100;
        let is_queueing = scarcity > SCARCITY_QUEUEING;
        let is_jammed = is_queueing && apart == Apart::FartherOnNarrowBand;
        Self {
            ack_hold: between(IDLE.ack_hold, busy.ack_hold),
            first_probe: between(IDLE.first_probe, busy.first_probe),
            reorder_wait: if is_jammed { NARROW_REORDER_WAIT } else { REORDER_WAIT },
            is_busy: scarcity > SCARCITY_FULL / 2.0,
            is_queueing,
        }
    }

    pub fn first_probe_wait(self) -> Duration {
        self.first_probe
    }

    /// After so many unanswered probes for a text of this age.
    pub fn probe_wait(self, probes: u32, age: Duration) -> Duration {
        let by_probes = self.first_probe.saturating_mul(PROBE_FACTOR.saturating_pow(probes));
        by_probes.min(PROBE_WAIT_MAX).max((age / 2).min(OLD_PROBE_WAIT_MAX))
    }
}

//! Clock discipline: the system clock says what time it is, but it can be stepped or can glitch, and a
//! state machine's time must never go back. So the monotonic clock keeps the time, and follows the system clock
//! as NTP does: a small offset is slewed, and a large one is stepped to only once it has lasted.
//!
//! No state machine lives through a step, in either direction. It would take a step forward for time in which it had
//! earned airtime.

use std::time::{Duration, Instant};

use crate::Clock;

/// The largest offset that is believed at once. Nodes' clocks may be this far out in any case.
const STEP_THRESHOLD: Duration = Duration::from_secs(2);
/// Small steps forward are followed up to [`STEP_THRESHOLD`] in this long, which the duty cycle has room for.
const GAIN_SPAN: Duration = Duration::from_secs(3600);
/// How long a larger offset must last. A machine that wakes from suspend is behind for so long.
const STEPOUT: Duration = Duration::from_secs(30);

/// A rehearsal's nodes are started up to this long before its clock, and wait for it.
const EARLY_START_MAX: Duration = Duration::from_secs(3600);

/// Both of the machine's clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub monotonic: Instant,
    pub unix: Duration,
}

impl Reading {
    pub fn now() -> Self {
        Self { monotonic: Instant::now(), unix: Clock::unix_now() }
    }
}

/// A machine with a flat clock battery wakes long before the founding, where the exchange's clock would stand still
/// and no timer would run. Until someone sets it, it counts from the founding instead.
pub fn from_epoch_if_lost(clock: Clock, read: impl Fn() -> Reading) -> impl Fn() -> Reading {
    let (epoch, booted) = (Duration::from_secs(clock.start_unix_s), read().monotonic);
    move || match read() {
        Reading { monotonic, unix } if unix + EARLY_START_MAX < epoch => {
            Reading { monotonic, unix: epoch + monotonic.duration_since(booted) }
        }
        reading => reading,
    }
}

pub struct Timekeeper {
    read: Box<dyn Fn() -> Reading>,
    /// The disciplined time, when it was last asked for.
    kept: Reading,
    /// Since when the system clock has been beyond the threshold.
    offset_since: Option<Instant>,
    /// What the system clock read at `kept`, if it has stayed beyond the threshold.
    step_to: Option<Duration>,
    /// A token bucket: how much the time may yet gain on the monotonic clock.
    gain_left: Duration,
}

impl Timekeeper {
    pub fn new(read: impl Fn() -> Reading + 'static) -> Self {
        Self {
            kept: read(),
            read: Box::new(read),
            offset_since: None,
            step_to: None,
            gain_left: STEP_THRESHOLD,
        }
    }

    /// The Unix time. Only [`Self::step`] makes it jump or go back.
    pub fn now(&mut self) -> Duration {
        let Reading { monotonic, unix: system } = (self.read)();
        let elapsed = monotonic.duration_since(self.kept.monotonic);
        let expected = self.kept.unix + elapsed;
        let is_near = system.abs_diff(expected) <= STEP_THRESHOLD;
        self.offset_since = (!is_near).then(|| self.offset_since.unwrap_or(monotonic));
        let has_lasted = self.offset_since.is_some_and(|since| monotonic.duration_since(since) >= STEPOUT);
        self.step_to = has_lasted.then_some(system);
        let earned = STEP_THRESHOLD.mul_f64(elapsed.div_duration_f64(GAIN_SPAN));
        let gain_max = (self.gain_left + earned).min(STEP_THRESHOLD);
        // A clock that is a little ahead runs at half speed until it is right.
        let unix = if is_near { system.clamp(expected - elapsed / 2, expected + gain_max) } else { expected };
        self.gain_left = gain_max - unix.saturating_sub(expected);
        self.kept = Reading { monotonic, unix };
        unix
    }

    /// Whether the system clock has stayed far from the time, which should therefore be set.
    pub fn must_step(&self) -> bool {
        self.step_to.is_some()
    }

    /// Sets the time if it must be. No state machine may be running.
    pub fn step(&mut self) {
        if let Some(system) = self.step_to.take() {
            (self.kept.unix, self.offset_since) = (system, None);
        }
    }
}

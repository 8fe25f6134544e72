pub(crate) mod zone;

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use harrow_base::Time;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Turns the machine's time into the exchange's. Every node of an exchange has the same one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Clock {
    /// When the clock starts, which is the midnight before the exchange's founding. Until then it stands still.
    pub start_unix_s: u64,
    /// What it reads then. Not 0 only in rehearsals, which start at any time of day and may set a clock wrong.
    #[serde(default)]
    pub start_reading_s: f64,
    /// Above 1 only in rehearsals, where the radio is `harrow air`.
    #[serde(default = "real_time")]
    pub speed: f64,
    /// Only in rehearsals, which may hurry through the quiet hours and play the busy ones in real time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slowdown: Option<Slowdown>,
}

/// A stretch in which a clock runs `factor` times slower. Its times are the machine's, from the clock's start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Slowdown {
    pub after_s: f64,
    pub length_s: f64,
    pub factor: f64,
}

impl Slowdown {
    /// How long a clock that never slowed would have taken to get as far.
    fn apply(self, elapsed_s: f64) -> f64 {
        let slowed_s = (elapsed_s - self.after_s).clamp(0.0, self.length_s);
        elapsed_s - slowed_s + slowed_s / self.factor
    }

    fn inverse(self) -> Self {
        Self { length_s: self.length_s / self.factor, factor: self.factor.recip(), ..self }
    }

    pub(crate) fn is_sane(self) -> bool {
        Clock::SPEEDS.contains(&self.factor) && self.after_s >= 0.0 && self.length_s >= 0.0
    }
}

fn real_time() -> f64 {
    1.0
}

impl Clock {
    pub const SPEEDS: RangeInclusive<f64> = 0.01..=10_000.0;

    pub fn unix_now() -> Duration {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// The Unix time at which today began, in the machine's time zone.
    pub fn local_midnight_s() -> anyhow::Result<u64> {
        let zone = jiff::tz::TimeZone::system();
        let today = zone.to_datetime(jiff::Timestamp::now()).date();
        Ok(zone.to_timestamp(today.into())?.as_second().try_into()?)
    }

    pub fn now(&self) -> Time {
        self.at(Self::unix_now())
    }

    /// What it reads at this Unix time.
    pub fn at(&self, unix: Duration) -> Time {
        let elapsed_s = unix.saturating_sub(self.start()).as_secs_f64();
        let unslowed_s = self.slowdown.map_or(elapsed_s, |it| it.apply(elapsed_s));
        Time::from_secs_f64(self.start_reading_s + unslowed_s * self.speed)
    }

    /// How long the machine must sleep for this clock to reach `time`.
    pub fn until(&self, time: Time) -> Duration {
        self.unix_at(time).saturating_sub(Self::unix_now())
    }

    /// The Unix time at which it reads `time`.
    pub fn unix_at(&self, time: Time) -> Duration {
        self.date(time.as_secs_f64()).duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// The machine's time at one of this clock's readings.
    pub fn date(&self, reading_s: f64) -> SystemTime {
        let unslowed_s = (reading_s - self.start_reading_s) / self.speed;
        let elapsed_s = self.slowdown.map_or(unslowed_s, |it| it.inverse().apply(unslowed_s));
        UNIX_EPOCH + self.start() + Duration::try_from_secs_f64(elapsed_s).unwrap_or_default()
    }

    /// Whether it has a slowdown, and reads `time` before or after that.
    pub fn hurries_at(&self, time: Time) -> bool {
        self.slowdown.is_some_and(|it| {
            let elapsed_s = self.unix_at(time).saturating_sub(self.start()).as_secs_f64();
            !(it.after_s..it.after_s + it.length_s).contains(&elapsed_s)
        })
    }

    fn start(&self) -> Duration {
        Duration::from_secs(self.start_unix_s)
    }
}

/// How often the machine, and not the radio, was what something waited for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Lag {
    pub steps: u64,
    pub late: u64,
    /// Of `steps` and of `late`, how many fell outside a rehearsal's real-time stretch.
    #[serde(default)]
    pub hurried: (u64, u64),
}

impl Lag {
    /// In the exchange's time. It is about the time on air of one short frame.
    pub const LATE: Duration = Duration::from_millis(100);

    pub fn note(&mut self, clock: &Clock, due: Time, done: Time) {
        let late = u64::from(done.since(due) > Self::LATE);
        *self += Self { steps: 1, late, hurried: if clock.hurries_at(due) { (1, late) } else { (0, 0) } };
    }

    pub fn hurried(self) -> Self {
        Self { steps: self.hurried.0, late: self.hurried.1, ..self }
    }

    pub fn unhurried(self) -> Self {
        Self { steps: self.steps - self.hurried.0, late: self.late - self.hurried.1, hurried: (0, 0) }
    }

    pub fn late_share(self) -> f64 {
        self.late as f64 / self.steps.max(1) as f64
    }
}

impl std::ops::AddAssign for Lag {
    fn add_assign(&mut self, other: Self) {
        self.steps += other.steps;
        self.late += other.late;
        self.hurried = (self.hurried.0 + other.hurried.0, self.hurried.1 + other.hurried.1);
    }
}

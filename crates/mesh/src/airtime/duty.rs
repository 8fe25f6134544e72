//! The duty cycle, kept without a disk.
//!
//! A node cannot tell that its disk was put back, so it cannot trust a record of what it sent. Instead
//! it keeps what it sent in *every* trailing span `x` of the window under `burst + rate * x`, which at
//! the whole window is the budget. After a restart it assumes the worst past that this rule allows.

use alloc::collections::VecDeque;

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_base::{Duration, Start, Time};

/// The share of the budget that can be spent at once. The hour after a restart is short by as much.
const BURST_SHARE: f64 = 0.3;
/// Left unspent, against a medium that rounds differently.
const SPARE_SHARE: f64 = 0.002;
/// How far a frame may leave later than planned, or a clock be set back by a restart.
const SLIP: Duration = Duration::from_secs(6);
/// Frames that end in one such share of the window are one entry, which bounds the record.
const SLOTS: u32 = 360;

pub struct Duty {
    window: Duration,
    budget: Duration,
    burst: Duration,
    /// When each entry ended and how long it took, oldest first.
    sent: VecDeque<(Time, Duration)>,
    /// When the unknown past ended, and what has been sent since.
    restart: Option<(Time, Duration)>,
}

impl Duty {
    pub fn new(band: &Band, start: Start, now: Time) -> Self {
        let window = Duration::from_secs(band.duty_window_s.into());
        let budget = window.mul_f64(band.duty_cycle * (1.0 - SPARE_SHARE));
        let longest = SpreadingFactor::Sf10.time_on_air(band.max_frame_bytes);
        Self {
            window: window + SLIP,
            budget,
            burst: budget.mul_f64(BURST_SHARE).max(longest).min(budget.mul_f64(0.9)),
            sent: VecDeque::new(),
            restart: (start == Start::Restart).then_some((now + SLIP, Duration::ZERO)),
        }
    }

    /// The longest frame that may start now.
    pub fn headroom(&self, now: Time) -> Duration {
        let mut headroom = self.burst;
        let mut spent = Duration::ZERO;
        for (age, airtime) in self.recent(now) {
            spent += airtime;
            headroom = headroom.min((self.burst + self.earned_in(age)).saturating_sub(spent));
        }
        match self.restart {
            Some((at, spent)) if now.since(at) < self.window => {
                headroom.min(self.earned_in(now.since(at)).saturating_sub(spent))
            }
            _ => headroom,
        }
    }

    pub fn spend(&mut self, now: Time, airtime: Duration) {
        let end = now + airtime;
        let slot = |time: Time| u128::from(time.as_micros()) / (self.window / SLOTS).as_micros();
        match self.sent.back_mut() {
            Some(last) if slot(last.0) >= slot(end) => *last = (last.0.max(end), last.1 + airtime),
            _ => self.sent.push_back((end, airtime)),
        }
        while self.sent.front().is_some_and(|&(end, _)| now.since(end) > self.window) {
            self.sent.pop_front();
        }
        if let Some((_, spent)) = &mut self.restart {
            *spent += airtime;
        }
    }

    pub fn burst(&self) -> Duration {
        self.burst
    }

    /// What the law allows in `span`, at an even pace.
    pub fn even_share(&self, span: Duration) -> Duration {
        self.budget.mul_f64(span.div_duration_f64(self.window))
    }

    /// The share of the budget that was spent in the last window.
    pub fn spent_share(&self, now: Time) -> f32 {
        self.recent(now).map(|(_, airtime)| airtime).sum::<Duration>().div_duration_f32(self.budget)
    }

    /// Each entry's age and length, newest first.
    fn recent(&self, now: Time) -> impl Iterator<Item = (Duration, Duration)> {
        let ages = self.sent.iter().rev().map(move |&(end, airtime)| (now.since(end), airtime));
        ages.take_while(|&(age, _)| age <= self.window)
    }

    fn earned_in(&self, span: Duration) -> Duration {
        let share = span.as_secs_f64() / self.window.as_secs_f64();
        Duration::from_micros(((self.budget - self.burst).as_secs_f64() * share * 1e6) as u64)
    }
}

//! How a radio shares its duty cycle among the traffic classes, and how loaded it says that it is.
//!
//! Expedited packets may spend all that the law allows. The others stop at a reserve, which grows with the
//! expedited traffic, so that a rush finds airtime in hand.

use harrow_base::duty::Duty;
use harrow_base::radio::Band;
use harrow_base::{Duration, Start, Time};
use harrow_charter::parcel::Class;

use crate::params::{ACK_RESERVE, BACKLOG_UNIT_S, LOAD_MEMORY, RESERVE_FULL_PACE, RESERVE_MAX, RESERVE_MIN};
use crate::wire::Load;

/// What a backlog is taken to drain at, at the least, as a share of the budget.
const DRAIN_SHARE_MIN: f32 = 0.15;

pub struct Airtime {
    duty: Duty,
    has_reserve: bool,
    /// Moving averages, as shares of the budget, and when they were last brought up to date.
    pace: f32,
    expedited_pace: f32,
    reckoned_at: Time,
    started_at: Time,
}

impl Airtime {
    pub fn new(band: &Band, is_relay: bool, start: Start, now: Time) -> Self {
        let duty = Duty::new(band, start, now);
        Self {
            duty,
            has_reserve: is_relay,
            pace: 0.0,
            expedited_pace: 0.0,
            reckoned_at: now,
            started_at: now,
        }
    }

    pub fn spend(&mut self, now: Time, airtime: Duration, expedited_share: f32) {
        let (kept, added) = (self.kept(now), airtime.div_duration_f32(LOAD_MEMORY) / self.duty.even_share());
        self.pace = self.pace * kept + added;
        self.expedited_pace = self.expedited_pace * kept + added * expedited_share;
        self.reckoned_at = now;
        self.duty.spend(now, airtime);
    }

    fn kept(&self, now: Time) -> f32 {
        libm::expf(-now.since(self.reckoned_at).div_duration_f32(LOAD_MEMORY))
    }

    /// What the law allows this radio to send at once.
    pub fn headroom(&self, now: Time) -> Duration {
        self.duty.headroom(now)
    }

    /// What a class must leave of the headroom.
    pub fn reserve(&self, now: Time, class: Class) -> Duration {
        if !self.has_reserve {
            return Duration::ZERO;
        } else if class == Class::Expedited {
            // A relay that has just started has nothing, and must be heard before anyone will send to it.
            let earned = now.since(self.started_at).mul_f32(self.duty.even_share());
            return ACK_RESERVE.min(earned / 8);
        }
        let share = (self.expedited_pace * self.kept(now) / RESERVE_FULL_PACE).min(1.0);
        #[rustfmt::skip] let share = (self.expedited_pace * self.kept(now) / harrow_base::knob(67, RESERVE_FULL_PACE)).min(1.0) * (harrow_base::knob(66, 8.0) - 2.0) / 6.0 + 0.0 * share; // PROBE
        (RESERVE_MIN + (RESERVE_MAX - RESERVE_MIN).mul_f32(share)).min(self.duty.burst().mul_f32(0.9))
    }

    /// How long it takes, at the least, to earn this much more.
    pub fn time_to_earn(&self, airtime: Duration) -> Duration {
        airtime.div_f32(self.duty.even_share())
    }

    pub fn debt(&self, now: Time) -> Duration {
        self.time_to_earn(self.duty.burst().saturating_sub(self.headroom(now)))
    }

    /// The share of the last window's budget that has been spent.
    pub fn spent(&self, now: Time) -> f32 {
        self.duty.pace(now, 1.0)
    }

    /// From 0 to 1. The expedited pace takes it up to half way, which spreads steady trade among the relays. The rest
    /// comes as the reserve is spent, and it is 1 when none is left.
    pub fn congestion(&self, now: Time) -> f32 {
        let pace = (self.expedited_pace * self.kept(now)).min(1.0) / 2.0;
        let left = self.headroom(now).div_duration_f32(self.reserve(now, Class::Standard).max(RESERVE_MIN));
        pace + (1.0 - pace) * (1.0 - left).max(0.0)
    }

    /// `backlog` is the airtime of the standard packets that are ready to go.
    pub fn load(&self, now: Time, backlog: Duration) -> Load {
        let kept = self.kept(now);
        let drain = (1.0 - self.expedited_pace * kept).max(DRAIN_SHARE_MIN) * self.duty.even_share();
        let wait_s = backlog.as_secs_f32() / drain;
        let is_spent = self.headroom(now) < self.reserve(now, Class::Standard) + Duration::from_millis(400);
        let level = if is_spent {
            f32::from(Load::FULL) + libm::log2f(wait_s / BACKLOG_UNIT_S).max(0.0)
        } else {
            f32::from(Load::FULL) * (self.pace * kept).min(1.0)
        };
        Load::new(level as u8, self.congestion(now))
    }
}

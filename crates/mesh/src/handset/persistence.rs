//! Adaptive p-persistent carrier sense, for the offers that a rush brings to one channel. `journal/offers.md` has the trials.
//!
//! A channel carries most with about five idle slots to each frame, however many wait for it. So each waiting handset
//! samples it, and steers its own contention window towards that. An older offer aims at a busier channel, so the young give
//! way to it. Exponential backoff does the reverse, and leaves the channel idle while a backlog sleeps.

use harrow_base::radio::{Answer, SpreadingFactor};
use harrow_base::{Duration, Time};
use rand::Rng;

use crate::hop::Core;

/// The mean time between two samples,
const LOOK_GAP: Duration = Duration::from_millis(100);
/// and for a handset that listens elsewhere, where each costs it the frame that it is hearing.
const VISITORS_LOOK_GAP: Duration = Duration::from_millis(700);
/// An offer's time on the air, and the idle slots beside each that a new one aims at, and an old one. It is halfway at this age.
const OFFER: Duration = Duration::from_millis(140);
const IDLE_SLOTS: (f32, f32) = (10.0, 5.0);
/// The same where certificates and relays need the channel too.
const NARROW_IDLE_SLOTS: (f32, f32) = (22.0, 9.0);
const HALF_AGE: Duration = Duration::from_secs(8);
/// Of the window's logarithm, for each sample.
const GAIN: f32 = 0.5;
const WINDOW_MAX: Duration = Duration::from_secs(200);
/// An offer that follows another within this is a repeat, and keeps that one's age and window.
const MEMORY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Persistence {
    /// The mean time between two attempts.
    window: Duration,
    first_look: Time,
    last_look: Option<Time>,
    /// Whether it listens on the common channel until its offer has gone.
    pub is_visiting: bool,
}

impl Persistence {
    /// When to look again, unless the offer may go now.
    pub fn handle_answer(&mut self, core: &mut Core, now: Time, answer: Answer) -> Option<Time> {
        if self.last_look.replace(now).is_none_or(|at| now.since(at) > MEMORY) {
            (self.window, self.first_look) = (2 * LOOK_GAP, now);
        }
        let gap = if self.is_visiting { VISITORS_LOOK_GAP } else { LOOK_GAP };
        if answer == Answer::Clear && self.window.mul_f32(core.dice.random()) < gap {
            // The window serves again only if this offer is lost, most likely in a collision.
            self.window = WINDOW_MAX.min(self.window * 2);
            return None;
        }
        let age = now.since(self.first_look);
        let (young, old) = if core.atlas.charter().band.is_narrow() { NARROW_IDLE_SLOTS } else { IDLE_SLOTS };
        let slots = young + (old - young) * age.div_duration_f32(age + HALF_AGE);
        let aim = OFFER.div_duration_f32(OFFER + core.atlas.slot(SpreadingFactor::Sf7).mul_f32(slots));
        let excess = f32::from(answer != Answer::Clear) - aim;
        self.window = self.window.mul_f32(libm::expf(GAIN * excess)).clamp(LOOK_GAP, WINDOW_MAX);
        Some(now + core.jitter(gap * 2))
    }
}

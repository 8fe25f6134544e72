//! Congestion notification for the whole valley. The relays in a village can be idle while those on the way to the next
//! have hours of pieces waiting. A sender there would take a late answer for a lost one, and lengthen the queue by
//! asking again. So word of a long backlog rides on every relay's frames, a step older at each telling, until it dies.

use harrow_base::{Duration, Time};

use crate::Port;
use crate::wire::JamAges;

const LIFE: Duration = JamAges::STEP.saturating_mul(JamAges::AGES as u32);
/// Word of a jam that only a piece's wait has shown is for a small valley, and has few relays to pass. Whatever was put off
/// for it waits this long after the queue has gone.
const SHORT_LIFE: Duration = Duration::from_secs(1200);

const MARKET: usize = 2;

/// When the word of each port's jam dies, and then that of a market.
#[derive(Default)]
pub struct Jams([Time; 3]);

impl Jams {
    pub fn is_on(&self, now: Time, port: Port) -> bool {
        now < self.0[port as usize]
    }

    /// Whether a crowd has lately been heard in a market anywhere in the valley.
    pub fn is_market_on(&self, now: Time) -> bool {
        now < self.0[MARKET]
    }

    /// This relay hears such a crowd itself.
    pub fn note_market(&mut self, now: Time) {
        self.0[MARKET] = now + LIFE;
    }

    /// This relay has such a backlog itself.
    pub fn note(&mut self, now: Time, port: Port) {
        self.0[port as usize] = now + LIFE;
    }

    /// It has a backlog that is short, and slow to move.
    pub fn note_slow(&mut self, now: Time, port: Port) {
        self.0[port as usize] = self.0[port as usize].max(now + SHORT_LIFE);
    }

    pub fn hear(&mut self, now: Time, ages: JamAges) {
        for (until, age) in self.0.iter_mut().zip(ages.0) {
            let left = age.map(|age| LIFE.saturating_sub(JamAges::STEP * (u32::from(age) + 1)));
            *until = left.map_or(*until, |left| (now + left).max(*until));
        }
    }

    pub fn ages(&self, now: Time) -> JamAges {
        let age = |until: Time| LIFE.saturating_sub(until.since(now)).div_duration_f32(JamAges::STEP) as u8;
        JamAges(self.0.map(|until| Some(age(until)).filter(|&age| age < JamAges::AGES)))
    }
}

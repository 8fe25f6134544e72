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
const FULL_MARKET: usize = 3;

#[derive(Default)]
pub struct Jams {
    /// When the word of each port's jam dies, and then that of a market and of a full one.
    until: [Time; 4],
    /// Whether that market has been known to be large since it began.
    is_large: bool,
}

impl Jams {
    pub fn is_on(&self, now: Time, port: Port) -> bool {
        now < self.until[port as usize]
    }

    /// Whether a crowd has lately been heard in a market anywhere in the valley.
    pub fn is_market_on(&self, now: Time) -> bool {
        now < self.until[MARKET]
    }

    pub fn is_market_large(&self, now: Time) -> bool {
        self.is_large && self.is_market_on(now)
    }

    /// Whether a large market's crowd has long been past its peak. Few are still to come, and no great rush is left in it.
    /// One relay that hears a full market, or has restarted and cannot tell, outweighs all the others.
    pub fn is_market_ebbing(&self, now: Time) -> bool {
        self.is_market_large(now) && now >= self.until[FULL_MARKET]
    }

    /// This relay hears such a crowd itself.
    pub fn note_market(&mut self, now: Time, is_large: bool, is_full: bool) {
        self.is_large = is_large || self.is_market_large(now);
        self.until[MARKET] = now + LIFE;
        if is_full {
            self.until[FULL_MARKET] = now + LIFE;
        }
    }

    /// This relay has such a backlog itself.
    pub fn note(&mut self, now: Time, port: Port) {
        self.until[port as usize] = now + LIFE;
    }

    /// It has a backlog that is short, and slow to move.
    pub fn note_slow(&mut self, now: Time, port: Port) {
        self.until[port as usize] = self.until[port as usize].max(now + SHORT_LIFE);
    }

    pub fn hear(&mut self, now: Time, ages: JamAges) {
        self.is_large = ages.is_market_large || self.is_market_large(now);
        for (until, age) in self.until.iter_mut().zip(ages.ages) {
            let left = age.map(|age| LIFE.saturating_sub(JamAges::STEP * (u32::from(age) + 1)));
            *until = left.map_or(*until, |left| (now + left).max(*until));
        }
    }

    pub fn ages(&self, now: Time) -> JamAges {
        let age = |until: Time| LIFE.saturating_sub(until.since(now)).div_duration_f32(JamAges::STEP) as u8;
        JamAges {
            ages: self.until.map(|until| Some(age(until)).filter(|&age| age < JamAges::AGES)),
            is_market_large: self.is_market_large(now),
        }
    }
}

//! Congestion notification for the whole valley. The relays in a village can be idle while those on the way to the next
//! have hours of pieces waiting. A sender there would take a late answer for a lost one, and lengthen the queue by
//! asking again. So word of a long backlog rides on every relay's frames, a step older at each telling, until it dies.
//!
//! Any member can forge that word. So beyond a short trial, a relay believes it only while it is [attested](Attestation).

use harrow_base::{Duration, Time};

use crate::Port;
use crate::wire::{Ages, Attestation, JamAges};

const LIFE: Duration = JamAges::STEP.saturating_mul(JamAges::AGES as u32);
/// Word of a jam that only a piece's wait has shown is for a small valley, and has few relays to pass. Whatever was put off
/// for it waits this long after the queue has gone.
const SHORT_LIFE: Duration = Duration::from_secs(1200);

/// For how long a relay believes word that is not attested. An attestation crosses a valley well within this.
const TRIAL: Duration = Duration::from_secs(2 * 3600);
/// The pause after a trial that no attestation bore out.
const TRIAL_PAUSE: Duration = Duration::from_secs(22 * 3600);

const MARKET: usize = 2;
const FULL_MARKET: usize = 3;

#[derive(Default)]
pub struct Jams {
    /// When the word of each port's jam dies, and then that of a market and of a full one.
    until: [Time; 4],
    /// Whether that market has been known to be large since it began.
    is_large: bool,
    /// Relays only: when the attestation of each word dies,
    attested_until: [Time; 4],
    /// and when its last trial ends.
    trial_until: [Option<Time>; 4],
}

fn extend(untils: &mut [Time; 4], now: Time, ages: Ages, step: Duration) {
    for (until, age) in untils.iter_mut().zip(ages) {
        let left = age.map(|age| step * JamAges::AGES.saturating_sub(age + 1).into());
        *until = left.map_or(*until, |left| (now + left).max(*until));
    }
}

fn ages_of(untils: [Time; 4], now: Time, step: Duration) -> Ages {
    let age = |until: Time| {
        (step * JamAges::AGES.into()).saturating_sub(until.since(now)).div_duration_f32(step) as u8
    };
    untils.map(|until| Some(age(until)).filter(|&age| age < JamAges::AGES))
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
        self.originate(now, MARKET, LIFE);
        if is_full {
            self.originate(now, FULL_MARKET, LIFE);
        }
    }

    /// This relay has such a backlog itself.
    pub fn note(&mut self, now: Time, port: Port) {
        self.originate(now, port as usize, LIFE);
    }

    /// It has a backlog that is short, and slow to move.
    pub fn note_slow(&mut self, now: Time, port: Port) {
        self.originate(now, port as usize, SHORT_LIFE);
    }

    fn originate(&mut self, now: Time, word: usize, life: Duration) {
        self.until[word] = self.until[word].max(now + life);
        self.attested_until[word] = now + Attestation::STEP * JamAges::AGES.into();
    }

    /// A handset has no way to check the word, and does not pass it on.
    pub fn hear(&mut self, now: Time, ages: JamAges) {
        self.is_large = ages.is_market_large || self.is_market_large(now);
        extend(&mut self.until, now, ages.ages, JamAges::STEP);
    }

    /// `attested` is what the same frame has proved to this relay.
    pub fn hear_as_relay(&mut self, now: Time, ages: JamAges, attested: Ages) {
        self.hear(now, ages);
        extend(&mut self.attested_until, now, attested, Attestation::STEP);
        for word in (0..self.until.len()).filter(|&word| ages.ages[word].is_some()) {
            let (attested_until, trial) = (self.attested_until[word], &mut self.trial_until[word]);
            if attested_until <= now
                && trial.is_none_or(|end| end - TRIAL < attested_until || end + TRIAL_PAUSE <= now)
            {
                *trial = Some(now + TRIAL);
            }
            self.until[word] = self.until[word].min(attested_until.max(trial.unwrap_or_default()));
        }
    }

    pub fn ages(&self, now: Time) -> JamAges {
        JamAges { ages: ages_of(self.until, now, JamAges::STEP), is_market_large: self.is_market_large(now) }
    }

    pub fn attested_ages(&self, now: Time) -> Ages {
        ages_of(self.attested_until, now, Attestation::STEP)
    }
}

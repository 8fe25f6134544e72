//! Word of relays that are gone. Only a relay's close neighbours can tell, but those who name it as a taker may be too
//! far off ever to hear it, and a clerk waits for no ack. So the word rides on frames that leave anyway, a step older at
//! each telling, and dies a few hops out. `journal/market-storms.md` has what it saves.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::RelayId;

use crate::wire::Outage;

const LIFE: Duration = Outage::AGE_STEP.saturating_mul(Outage::AGES as u32);
/// Ages are rounded at every hop, so word that a relay is back counts as this much younger than word that it is gone.
const BENEFIT_OF_DOUBT: Duration = Outage::AGE_STEP.saturating_mul(2);
/// A relay passes each word on this often at most.
const TELLING_GAP: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Word {
    is_over: bool,
    /// When it was last known to be true. `None` where this node is the one that misses the relay.
    as_of: Option<Time>,
    told_at: Time,
}

impl Word {
    fn age(self, now: Time) -> Duration {
        self.as_of.map_or(Duration::ZERO, |at| now.since(at))
    }
}

/// At most one word for each relay of the charter.
#[derive(Default)]
pub struct Outages(BTreeMap<RelayId, Word>);

impl Outages {
    pub fn is_gone(&self, now: Time, relay: RelayId) -> bool {
        self.0.get(&relay).is_some_and(|word| !word.is_over && word.age(now) < LIFE)
    }

    pub fn gone(&self, now: Time) -> impl Iterator<Item = RelayId> {
        self.0.keys().copied().filter(move |&relay| self.is_gone(now, relay))
    }

    /// It stays gone until it is heard: if it is there, it will hear this said of it, and answer.
    pub fn miss(&mut self, relay: RelayId) {
        let told_at = self.0.get(&relay).map_or(Time::ZERO, |word| word.told_at);
        self.0.insert(relay, Word { is_over: false, as_of: None, told_at });
    }

    pub fn hear_relay(&mut self, now: Time, relay: RelayId) {
        if self.is_gone(now, relay) {
            self.0.insert(relay, Word { is_over: true, as_of: Some(now), told_at: Time::ZERO });
        }
    }

    pub fn hear_word(&mut self, now: Time, Outage { relay, is_over, age }: Outage) {
        let age = Outage::AGE_STEP * (u32::from(age) + 1);
        let known = self.0.get(&relay).filter(|word| word.age(now) < LIFE);
        let is_later = |known: &Word| match (known.is_over, is_over) {
            (false, true) => age < known.age(now) + BENEFIT_OF_DOUBT,
            (true, false) => age + BENEFIT_OF_DOUBT < known.age(now),
            _ => age < known.age(now),
        };
        // One who never heard that the relay was gone need not hear that it is back.
        if known.map_or(!is_over, is_later) {
            let told_at = known.map_or(Time::ZERO, |word| word.told_at);
            self.0.insert(relay, Word { is_over, as_of: Some(now - age), told_at });
        }
    }

    /// The word that has gone longest untold.
    pub fn next_word(&self, now: Time) -> Option<Outage> {
        let is_due =
            |word: &Word| word.age(now) + Outage::AGE_STEP < LIFE && now.since(word.told_at) >= TELLING_GAP;
        let (&relay, word) = self.0.iter().filter(|(_, it)| is_due(it)).min_by_key(|(_, it)| it.told_at)?;
        let age = word.age(now).div_duration_f32(Outage::AGE_STEP) as u8;
        Some(Outage { relay, is_over: word.is_over, age })
    }

    pub fn note_told(&mut self, now: Time, relay: RelayId) {
        self.0.entry(relay).and_modify(|word| word.told_at = now);
    }
}

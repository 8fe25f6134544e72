//! A piece that has been offered to a crowd is *parked*: its holder keeps it back from the relays while it waits
//! for word that a traveller has brought it by hand.

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::{Core, Held, patience};
use crate::airtime::Scarcity;
use crate::route::Journey;
use crate::wire::{Manifest, Mark, Piece};

/// How long a crowd keeps what was offered to it.
pub const OFFER_LIFE: Duration = Duration::from_secs(3000);
/// How long a text is parked when the relays on its way are spending all that they have.
const PARKING: Duration = Duration::from_secs(1000);
/// Below this scarcity the relays are left to carry everything.
const OFFER_SCARCITY: f32 = 0.4;
/// And how many times longer at most, when they have a backlog.
const JAM_FACTOR: f32 = 2.0;
/// Errands are in no manifest. One is taken to have been brought once so many have gone its way.
const TRAVELLERS: u8 = 2;
/// A traveller has left about this long before the date of its word.
const NOTICING: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug)]
pub struct Parked {
    pub journey: Journey,
    pub offered: Time,
    pub until: Time,
    travellers: u8,
}

impl Parked {
    /// `scarcity` is that of the relays on the piece's way.
    pub fn new(now: Time, journey: Journey, urgency: Urgency, scarcity: Scarcity) -> Self {
        let share = (scarcity.share() - OFFER_SCARCITY)
            / (Scarcity::from_level(Scarcity::BUSY).share() - OFFER_SCARCITY);
        let span = if urgency == Urgency::Errand {
            OFFER_LIFE
        } else {
            PARKING.mul_f32(share.clamp(0.0, JAM_FACTOR))
        };
        Self { journey, offered: now, until: now + span, travellers: 0 }
    }

    pub fn is_worth_it(scarcity: Scarcity) -> bool {
        scarcity.share() > OFFER_SCARCITY
    }

    /// Counts the sender of a word if it was there for the offer. Whether enough have been.
    pub fn count(&mut self, now: Time, word: &Piece) -> bool {
        let left = word.as_of.map_or(Time::ZERO, |at| at.time(now)) - NOTICING;
        self.travellers += u8::from((self.offered..self.offered + OFFER_LIFE).contains(&left));
        self.travellers >= TRAVELLERS
    }
}

impl Core {
    /// Lets go of what a traveller has brought. `None` if this is not fresh word of a journey.
    pub fn hear_traveller(&mut self, now: Time, word: &Piece) -> Option<(Journey, Manifest)> {
        let made = Journey::of_word(&self.atlas, word)?;
        self.seen.insert(now, !word.gist(), patience::memory(Urgency::Text)).then_some(())?;
        let manifest = Manifest::parse(&word.bytes);
        self.custody.let_go(|held| {
            let suits =
                || held.parked.map_or_else(|| made.suits(&self.atlas, &held.piece), |it| it.journey == made);
            held.piece.is_offered && manifest.marks.contains(&Mark::of(held.gist)) && suits()
        });
        self.custody.waiting.retain_mut(|Held { parked, urgency, .. }| {
            let errand = parked.as_mut().filter(|it| it.journey == made && *urgency == Urgency::Errand);
            !errand.is_some_and(|parked| parked.count(now, word))
        });
        Some((made, manifest))
    }
}

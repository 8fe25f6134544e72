//! A piece that has been handed out to a crowd is *parked*: its holder keeps it back from the relays while it waits
//! for word that a traveller has brought it by hand.

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::{Core, patience};
use crate::Atlas;
use crate::airtime::Scarcity;
use crate::route::Journey;
use crate::wire::{Manifest, Mark, Piece};

/// How long a crowd keeps what was handed out to it.
pub const BAG_LIFE: Duration = Duration::from_secs(3000);
/// How long a text is parked when the relays on its way are spending all that they have. Between 12 and 23 minutes,
/// longer was a little better.
const PARKING: Duration = Duration::from_secs(1000);
/// And how many times longer when they have a backlog. In a small valley no traveller may come for hours, and the piece
/// would still be parked long after the backlog had gone.
const JAM_FACTOR: f32 = 4.0;
/// Below this scarcity the relays are left to carry everything.
const BY_HAND_SCARCITY: f32 = 0.4;
/// A nearer village is parked for in proportion, since its texts take fewer hops.
const FAR_KM: f32 = 5.0;

#[derive(Clone, Copy, Debug)]
pub struct Parked {
    pub journey: Journey,
    pub until: Time,
}

impl Parked {
    /// `scarcity` is that of the relays on the piece's way.
    pub fn new(atlas: &Atlas, now: Time, journey: Journey, scarcity: Scarcity) -> Self {
        let share = (scarcity.share() - BY_HAND_SCARCITY)
            / (Scarcity::from_level(Scarcity::BUSY).share() - BY_HAND_SCARCITY);
        let share = if scarcity.level() > Scarcity::BUSY + 1 { JAM_FACTOR } else { share };
        let most = if atlas.has_travellers() { JAM_FACTOR } else { 1.0 };
        let span = PARKING.mul_f32(share.clamp(0.0, most) * (journey.km(atlas) / FAR_KM).min(1.0));
        Self { journey, until: now + span }
    }

    pub fn is_worth_it(scarcity: Scarcity) -> bool {
        scarcity.share() > BY_HAND_SCARCITY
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
            held.piece.is_handed_out && manifest.marks.contains(&Mark::of(held.gist)) && suits()
        });
        Some((made, manifest))
    }
}

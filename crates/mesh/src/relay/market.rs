//! What a relay carries for payments while a market is on. A batch and its seal speak for thirty payers, so when
//! airtime is short all else gives way to them. `journal/overload.md` has the trials.

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::hop::{Held, patience};
use crate::wire::{End, Piece};

/// A market's batches queue on their clerks' handsets, which send them again. One that came out of a relay's queue any
/// later than this would be a twin, and so would its seal.
const QUEUE_LIFE: Duration = Duration::from_secs(60);
/// With less airtime than this a relay carries nothing at a payment's urgency that is for one payer alone.
const SINGLES_RESERVE: Duration = Duration::from_secs(5);

const LOUD_CHANCE: f32 = 0.85;

impl Relay {
    /// Says whether the piece is worth carrying at all.
    pub(super) fn sort_for_market(&self, now: Time, held: &mut Held) -> bool {
        if held.urgency != Urgency::Payment || !self.core.shares.is_market_on(now) {
            return true;
        }
        let is_short = self.core.shares.allowance(now, false).headroom < SINGLES_RESERVE;
        match (held.piece.from, held.piece.to) {
            (from, End::Ward(_) | End::Relay(_)) if self.is_at_market(from) => held.stale = now + QUEUE_LIFE,
            // Shoppers who went home unpaid would otherwise see to it that the rest did too.
            (End::Pocket(..), End::Pocket(..))
                if is_short && held.piece.bytes.len() <= patience::BATCH_BYTES =>
            {
                (held.urgency, held.piece.urgency) = (Urgency::Text, Urgency::Text)
            }
            // A whole certificate costs the way in what three seals do, and is nearly always to be had there already.
            (End::Relay(_), to) if is_short && self.is_at_market(to) => {
                return held.piece.bytes.len() <= patience::BATCH_BYTES
                    || !self.core.atlas.is_in_square(self.id.into());
            }
            _ => {}
        }
        true
    }

    pub(super) fn is_market_answer(&self, now: Time, piece: &Piece) -> bool {
        piece.urgency == Urgency::Payment
            && matches!(piece.from, End::Relay(_))
            && self.is_at_market(piece.to)
            && self.core.shares.is_market_on(now)
    }

    /// Whether a miss there is no reason to let another relay try.
    pub(super) fn is_loud_at(&self, end: End) -> bool {
        matches!(end, End::Pocket(_, place) if self.core.atlas.chance(self.id, place.spot, place.sf) > LOUD_CHANCE)
    }

    fn is_at_market(&self, end: End) -> bool {
        matches!(end, End::Pocket(_, place) if self.core.atlas.markets.contains(&place.spot))
    }
}

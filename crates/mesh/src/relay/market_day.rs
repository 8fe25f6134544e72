//! While a large market trades, its shoppers send no word of their moves. A relay learns that one is away by missing it,
//! and that it is back by hearing it.

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::Port;
use crate::hop::Held;
use crate::route::Journey;
use crate::wire::{End, Piece, Place, Pocket};

/// From the last early comer's word to the first homecomer's news is about an hour.
const OUTWARD_MEMORY: Duration = Duration::from_secs(5400);
const HOMEWARD_MEMORY: Duration = Duration::from_secs(2400);
const MISSES_TO_BE_AWAY: u8 = 2;
/// One who was only overheard at a market may go home without a word. Texts follow it there for this long.
const UNTOLD_LIFE: Duration = Duration::from_secs(900);

impl Relay {
    pub(super) fn is_market_day(&self, now: Time) -> bool {
        let atlas = &self.core.atlas;
        // A handset in the market town takes itself to have moved to the square on any day.
        let is_from_town =
            |it: Journey| atlas.markets.iter().any(|&market| atlas.village(market) == it.village);
        let is_travel_on = self.travel.journeys().any(|(journey, at)| {
            now.since(at) < if journey.is_homeward { HOMEWARD_MEMORY } else { OUTWARD_MEMORY }
                && !is_from_town(journey)
        });
        atlas.has_travellers() && (self.core.shares.is_market_on(now) || is_travel_on)
    }

    /// For a handset that was last known to be at this place, and when.
    pub(super) fn may_have_gone_home(&self, now: Time, pocket: Pocket, place: Place, as_of: Time) -> bool {
        self.core.atlas.has_travellers()
            && self.core.atlas.markets.contains(&place.spot)
            && !self.whereabouts.is_told(pocket)
            && now.since(as_of) > UNTOLD_LIFE
    }

    /// The journey that would bring a piece to the market, for its reader or for the reader's neighbours.
    pub(super) fn journey_in_trade(&self, now: Time, piece: &Piece) -> Option<Journey> {
        let atlas = &self.core.atlas;
        let is_from_village = matches!(piece.from, End::Pocket(_, from) if !atlas.is_in_square(from.spot));
        let journey = |&village| {
            let by_market = || Journey::by_way_of_market(atlas, village, piece).filter(|_| is_from_village);
            Journey::of_piece(atlas, village, piece).or_else(by_market)
        };
        let is_trade_on = atlas.has_travellers() && self.core.shares.is_market_on(now);
        atlas.parish(self.id).iter().filter(|_| is_trade_on).find_map(journey)
    }

    /// Before a miss is counted. A reader who misses two tries is most likely at the market, and so is one who has missed
    /// another piece.
    pub(super) fn miss_on_market_day(&mut self, now: Time, held: &mut Held) {
        let End::Pocket(pocket, place) = held.piece.to else { return };
        let is_missed =
            |other: &Held| other.piece.to.pocket() == Some(pocket) && other.pocket_misses > MISSES_TO_BE_AWAY;
        if held.pocket_misses + 1 < MISSES_TO_BE_AWAY && !self.core.custody.waiting.iter().any(is_missed) {
            return;
        }
        held.pocket_misses = held.pocket_misses.max(MISSES_TO_BE_AWAY);
        if (held.piece.port, held.urgency) == (Port::Post, Urgency::Text) && !held.piece.is_handed_out {
            held.piece.is_handed_out = true;
            let market = self.core.atlas.nearest_market(place.spot).unwrap_or(place);
            self.say_to_village(now, held, End::Pocket(pocket, market));
        }
    }
}

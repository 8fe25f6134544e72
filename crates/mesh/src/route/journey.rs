//! People go to market and come home again, and their handsets can bring texts *by hand*.

use harrow_charter::{SiteId, Urgency};

use crate::wire::{End, Piece};
use crate::{Atlas, Port};

/// While a market trades, the relays carry texts no further than this.
const NEAR_KM: f64 = 5.5;

/// A way that people go, between a village and its market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Journey {
    pub village: SiteId,
    pub is_homeward: bool,
}

impl Journey {
    /// `None` unless one of the spots is the other's market.
    pub fn between(atlas: &Atlas, from: SiteId, to: SiteId) -> Option<Self> {
        let is_homeward = atlas.markets.contains(&from);
        let (home, market) = if is_homeward { (to, from) } else { (from, to) };
        let village = atlas.village(home);
        (!atlas.markets.contains(&home) && atlas.nearest_market(village)?.spot == market)
            .then_some(Self { village, is_homeward })
    }

    /// The journey that would take a piece from `here` to where it is going. From a market that is its
    /// handset's home, wherever it was thought to be. One who lives beside a market is reached from it.
    pub fn of_piece(atlas: &Atlas, here: SiteId, piece: &Piece) -> Option<Self> {
        let End::Pocket(_, place) = piece.to else { return None };
        let to = if atlas.markets.contains(&here) {
            piece.to.home(atlas)?.spot
        } else {
            atlas.market_in_earshot(place.spot).unwrap_or(place.spot)
        };
        let is_text = piece.port == Port::Post && piece.urgency != Urgency::Payment;
        Self::between(atlas, here, to).filter(|_| is_text)
    }

    /// The journey from `here` to its market, where a text for someone far away can change hands.
    pub fn by_way_of_market(atlas: &Atlas, here: SiteId, piece: &Piece) -> Option<Self> {
        let (End::Pocket(_, place), Some(market)) = (piece.to, atlas.nearest_market(here)) else {
            return None;
        };
        let is_far =
            atlas.markets.contains(&place.spot) || atlas.charter().survey.km(here, place.spot) > NEAR_KM;
        let is_text = (piece.port, piece.urgency) == (Port::Post, Urgency::Text);
        let is_worth_it = is_text && is_far && atlas.nearest_market(place.spot) == Some(market);
        Self::between(atlas, here, market.spot).filter(|_| is_worth_it)
    }

    pub fn km(self, atlas: &Atlas) -> f32 {
        let market = atlas.nearest_market(self.village);
        market.map_or(0.0, |market| atlas.charter().survey.km(self.village, market.spot) as f32)
    }

    /// Whether a piece that was handed out somewhere may have been handed out to those who make this journey.
    pub fn suits(self, atlas: &Atlas, piece: &Piece) -> bool {
        let End::Pocket(_, place) = piece.to else { return false };
        let is_of_village =
            |end: End| end.home(atlas).is_some_and(|home| atlas.village(home.spot) == self.village);
        atlas.market_in_earshot(place.spot).is_some() != self.is_homeward
            && (is_of_village(piece.to) || !self.is_homeward && is_of_village(piece.from))
    }

    /// The journey that this is word of.
    pub fn of_word(atlas: &Atlas, word: &Piece) -> Option<Self> {
        let (End::Pocket(_, place), End::Around(left)) = (word.from, word.to) else { return None };
        Self::between(atlas, left.spot, place.spot)
    }
}

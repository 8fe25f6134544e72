//! While a large market trades, the relays all along the valley have next to nothing for texts. Handsets then leave them
//! alone: they send no word of their moves, and hand out in their own villages what travellers can bring.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Start, Time};
use harrow_charter::Urgency;

use super::Handset;
use crate::Port;
use crate::hop::{BAG_LIFE, Held};
use crate::route::Journey;
use crate::wire::{End, Place};

/// A neighbour who hears this well, and misses every try, is not at home.
const SURE_CHANCE: f32 = 0.7;
/// A market in trade calls something out every few seconds.
const TRADE_MEMORY: Duration = Duration::from_secs(60);
/// Once people have begun to go home, they do so until the close.
const HOMECOMING_MEMORY: Duration = Duration::from_secs(5 * 3600);

/// When the signs of such a day were last heard.
#[derive(Default)]
pub struct MarketDay {
    /// A relay handed a piece out.
    pub hand_out_heard: Option<Time>,
    /// Something was called out for a payment.
    pub trade_heard: Option<Time>,
    /// Someone had gone home.
    pub homecoming_heard: Option<Time>,
    /// While the handset is at a market, whether it sent word of coming.
    is_visit_told: Option<bool>,
}

impl MarketDay {
    /// A handset that restarts in a market may have sent word of coming, so it must send word when it leaves.
    pub fn new(start: Start) -> Self {
        Self { is_visit_told: (start == Start::Restart).then_some(true), ..Self::default() }
    }
}

fn is_within(at: Option<Time>, now: Time, span: Duration) -> bool {
    at.is_some_and(|at| now.since(at) < span)
}

impl Handset {
    pub(super) fn is_trade_on(&self, now: Time) -> bool {
        self.core.atlas.has_travellers()
            && is_within(self.day.trade_heard, now, TRADE_MEMORY)
            && self.was_in_crowd(now)
    }

    pub(super) fn is_homeward_travel_on(&self, now: Time) -> bool {
        is_within(self.day.homecoming_heard, now, HOMECOMING_MEMORY)
    }

    /// The journey that would bring a text on a market day to a neighbour who does not answer, or to someone far away.
    pub(super) fn way_to_market(&self, now: Time, held: &Held) -> Option<Journey> {
        let (atlas, here) = (&self.core.atlas, self.locator.place().spot);
        let End::Pocket(_, place) = held.piece.to else { return None };
        let may_hand_out = atlas.has_travellers()
            && is_within(self.day.hand_out_heard, now, BAG_LIFE)
            && (held.piece.port, held.urgency) == (Port::Post, Urgency::Text)
            && self.square().is_none()
            && atlas.parish(here).contains(&atlas.village(here));
        if !may_hand_out {
            None
        } else if place.sf == Sf7 && atlas.chance(here, place.spot, Sf7) > SURE_CHANCE {
            Journey::between(atlas, here, atlas.nearest_market(here)?.spot)
        } else {
            Journey::by_way_of_market(atlas, here, &held.piece).filter(|_| held.own)
        }
    }

    /// Word of a move costs the relays about as much as the texts that it guides. So none is sent by one who comes to a
    /// market in trade, nor when it goes home again. `told` is the place whose relays would have had it.
    pub(super) fn keeps_move_quiet(&mut self, now: Time, told: Place) -> bool {
        let (atlas, here) = (&self.core.atlas, self.locator.place());
        let home = self.end().home(atlas);
        let was_told = self.day.is_visit_told.take();
        if atlas.markets.contains(&here.spot) && Some(told) == home {
            let is_told = was_told == Some(true) || !self.is_trade_on(now);
            self.day.is_visit_told = Some(is_told);
            !is_told
        } else {
            was_told == Some(false) && Some(here) == home && atlas.markets.contains(&told.spot)
        }
    }

    /// Someone has been heard to arrive. Whether a piece that was parked for them can now be sent.
    pub(super) fn welcome(&mut self, now: Time, newcomer: End) -> bool {
        let is_theirs =
            |held: &&mut Held| held.parked.is_some() && held.piece.to.pocket() == newcomer.pocket();
        self.core.custody.waiting.iter_mut().filter(is_theirs).map(|held| held.unpark(now)).count() > 0
    }
}

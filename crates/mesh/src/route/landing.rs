//! The last hop into a market by way of its lookouts (`handset/lookout.rs`). Dozens listen, each with its own fading,
//! so a relay that one handset would seldom hear can make it, and the few relays in the square need not.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{Link, RelayId, SiteId};

use super::cost::{CHANCE_MIN, USUAL_BYTES, airtime_ms};
use super::{OVERHEAD_BYTES, Route, Sender};
use crate::crowds::{ECHO_STRENGTHS, Hearer};
use crate::hop::patience;
use crate::parameters::lookouts::{CONFIRMED_CHANCE, PER_SPOT};
use crate::wire::{Echo, End, Hop, Piece};

impl Sender<'_> {
    /// Each relay that could land this piece, and the airtime that it would spend on one of the usual size.
    pub(super) fn landings(&self, piece: &Piece) -> impl Iterator<Item = (RelayId, f32)> {
        self.watched_market(piece).into_iter().flat_map(move |market| {
            let cost = move |it: Hearer| {
                Some((it.relay, airtime_ms(Sf7, USUAL_BYTES) / self.landing_of(market, it)?.1))
            };
            self.atlas.crowds.hearers(market).filter_map(cost)
        })
    }

    pub(super) fn landing(&self, piece: &Piece, size: f32) -> Option<Route> {
        let market = self.watched_market(piece)?;
        let hearer = self.atlas.crowds.hearer(market, self.atlas.relay_at(self.site)?)?;
        let (echo, chance) = self.landing_of(market, hearer)?;
        let chance = chance * self.neighbours.echo_record(self.now, market).min(1.0);
        let retry_ms = self.wait_ms(patience::echo_wait(echo, piece.bytes.len() + OVERHEAD_BYTES));
        Some(Route {
            echo: Some(echo),
            channel: Some(self.atlas.channels.answer()),
            chance,
            cost_ms: (self.price * size * airtime_ms(Sf7, USUAL_BYTES) + (1.0 - chance) * retry_ms) / chance,
            ..Route::direct(Hop::Pocket, Sf7)
        })
    }

    /// That lookouts hear this relay's frame, and that it hears one of their copies.
    pub fn landing_chance(&self, market: SiteId, relay: RelayId) -> Option<f32> {
        Some(self.landing_of(market, self.atlas.crowds.hearer(market, relay)?)?.1)
    }

    fn watched_market(&self, piece: &Piece) -> Option<SiteId> {
        let (End::Pocket(_, place), true) = (piece.to, piece.is_answer()) else { return None };
        (self.is_market_on && self.atlas.channels.echoes().is_some()).then_some(())?;
        self.atlas.market_in_earshot(place.spot)
    }

    fn landing_of(&self, market: SiteId, hearer: Hearer) -> Option<(Echo, f32)> {
        let (odds, link) = (self.odds(), hearer.best_link()?);
        let any = |sf, tries: u8, clear: f32| {
            1.0 - libm::powf(1.0 - clear * self.atlas.chance_over(link, sf, odds.weaker_db), tries.into())
        };
        let heard = odds.trunk_clear(hearer.relay.into(), &Link { to: market, ..*link }, Sf7)
            * any(Sf7, PER_SPOT, 1.0);
        let mut ways =
            ECHO_STRENGTHS.into_iter().map(|(sf, copies)| (sf, copies, any(sf, copies, odds.echo_clear())));
        let strongest = ways.next_back()?;
        let (sf, copies, confirmed) = ways.find(|way| way.2 >= CONFIRMED_CHANCE).unwrap_or(strongest);
        let echo = Echo { spot: market, sf, copies, is_ack: true };
        Some((echo, heard * confirmed)).filter(|&(_, chance)| chance >= CHANCE_MIN)
    }
}

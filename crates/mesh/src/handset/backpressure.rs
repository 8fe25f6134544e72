//! While a market is on, its payments need the relays and the square's channels. So mail waits at its source wherever a
//! traveller, or its reader's return, will deliver it for nothing.

use harrow_base::Time;
use harrow_charter::{RelayId, SiteId};

use super::Handset;
use super::carrying::Stop;
use crate::Port;
use crate::airtime::Scarcity;
use crate::hop::{Held, Lodging, patience};
use crate::parameters::backpressure::{BUSY_SHARE, FAR_KM, FAR_WAIT, PASSAGE, REVIEW, WAIT_MAX};
use crate::route::Route;
use crate::wire::Hop;

impl Handset {
    /// The market whose crowd this handset is in, or lives beside.
    pub(super) fn square(&self) -> Option<SiteId> {
        self.core.atlas.market_in_earshot(self.locator.place().spot)
    }

    pub fn is_in_square(&self) -> bool {
        self.core.atlas.markets.contains(&self.locator.place().spot)
    }

    pub(super) fn is_text_in_market(&self, now: Time, held: &Held) -> bool {
        held.piece.port == Port::Post && (self.is_in_square() || self.was_in_crowd(now))
    }

    /// Whether a market is on, and the relays have nothing to spare.
    fn are_relays_needed(&self, now: Time) -> bool {
        let is_busy = || self.core.neighbours.usual_scarcity(now).share() > BUSY_SHARE;
        self.core.jams.is_market_on(now) && (self.core.jams.is_on(now, Port::Post) || is_busy())
    }

    fn is_passing_through(&self, now: Time) -> bool {
        self.journey.stop == Stop::Elsewhere
            && now.since(self.journey.since) < PASSAGE
            && self.core.jams.is_market_on(now)
    }

    /// Word of a move costs the relays about as much as the parcels that it guides, and a shopper's is soon out of date.
    pub(super) fn keeps_move_quiet(&self, now: Time) -> bool {
        let is_trade_on = self.trade_heard.is_some_and(|at| now.since(at) < PASSAGE);
        self.is_passing_through(now)
            || is_trade_on && self.square().is_some() && self.core.jams.is_market_on(now)
    }

    /// Whether a text is for travellers to take to the market, and there to hand over to its reader's village.
    pub(super) fn goes_by_market(&self, now: Time, held: &Held) -> bool {
        let (atlas, here) = (&self.core.atlas, self.locator.place().spot);
        // The town's people need no second traveller, and the relays round them are the busiest.
        let is_worth_it = |home: SiteId| {
            (atlas.charter().survey.km(here, home) > FAR_KM || held.piece.to.is_of_market_town(atlas))
                && atlas.nearest_market(home) == atlas.nearest_market(here)
        };
        held.own
            && held.piece.is_text()
            && self.journey.stop == Stop::Home
            && now.since(held.since) < FAR_WAIT
            && self.are_relays_needed(now)
            && !self.is_narrow()
            && !self.end().is_of_market_town(atlas)
            && held.piece.to.home(atlas).is_some_and(|home| is_worth_it(home.spot))
    }

    /// Puts off a piece that must give way. Whether it did.
    pub(super) fn hold_back(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        let is_by_market = self.is_text_in_market(now, held) || self.is_text_by_market(held, route);
        let from = if route.channel.is_some() { self.access.rush_until } else { self.access.texts_from };
        let pause = match route.hop {
            Hop::Relay { near, .. } if held.piece.is_mail() && self.spares(now, held, near) => {
                // At the market, a stranger's neighbours will bring it home. Nothing would tell this handset when they have.
                let is_handed_over = self.was_in_crowd(now) && !self.is_neighbour(held.piece.to);
                if held.lodging != Lodging::None && (is_handed_over || !held.own) {
                    (held.own, held.stale) = (false, now);
                }
                REVIEW
            }
            _ if is_by_market && now < from => from.since(now) * 3 / 2 + patience::SLACK,
            _ => return false,
        };
        held.put_off(now + pause / 2 + self.core.jitter(pause));
        true
    }

    /// Whether mail that has had its direct tries is kept from this relay.
    fn spares(&self, now: Time, held: &Held, relay: RelayId) -> bool {
        let has_backlog = self.core.neighbours.scarcity_of(now, relay).level() > Scarcity::BUSY;
        // The market's own townspeople make no journey.
        let may_travel = !held.piece.to.is_of_market_town(&self.core.atlas);
        let is_lodged = held.lodging != Lodging::None;
        held.lodging == Lodging::Elsewhere
            || now.since(held.since) < WAIT_MAX
                && if self.was_in_crowd(now) || self.journey.stop == Stop::Market {
                    has_backlog || may_travel && (self.are_relays_needed(now) || !held.own)
                } else {
                    may_travel && is_lodged && (self.core.jams.is_market_on(now) || !held.own)
                        || self.is_passing_through(now)
                        || held.piece.is_shared() && self.goes_by_market(now, held)
                }
    }
}

//! While a market is on, its payments need the relays and the square's channels. So mail waits at its source wherever a
//! traveller, or its reader's return, will deliver it for nothing.

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{RelayId, SiteId};

use super::Handset;
use super::carrying::Stop;
use crate::Port;
use crate::airtime::Scarcity;
use crate::hop::{Held, Lodging, Sending, patience};
use crate::parameters::backpressure::{
    FAR_KM, JOURNEY_WAIT, NEIGHBOUR_WAIT, PASSAGE, RETRY_MAX, REVIEW, WAIT_MAX,
};
use crate::parameters::forwarding::HELPED_CHANCE_MIN;
use crate::route::Route;
use crate::wire::{Hop, Sharing};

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

    /// Whether a market is on, and the relays have nothing to spare for this piece.
    fn are_relays_needed(&self, now: Time, held: &Held) -> bool {
        self.core.market_holds(now, held) && self.core.are_relays_busy(now)
    }

    fn is_passing_through(&self, now: Time) -> bool {
        self.journey.stop == Stop::Elsewhere
            && now.since(self.journey.since) < PASSAGE
            && self.core.jams.is_market_large(now)
    }

    /// Word of a move costs the relays about as much as the parcels that it guides, and a shopper's is soon out of date.
    pub(super) fn keeps_move_quiet(&self, now: Time) -> bool {
        self.core.address.is_vacant()
            || self.is_passing_through(now)
            || self.square().is_some() && self.core.jams.is_market_large(now)
    }

    /// Whether a text that goes by the market is kept from the relays meanwhile. Few still set out for one that is ebbing.
    fn awaits_travellers(&self, now: Time, held: &Held) -> bool {
        held.piece.is_shared()
            && !self.core.jams.is_market_ebbing(held.since)
            && self.goes_by_market(now, held)
    }

    /// Whether a text is for travellers to take to the market, and there to hand over to its reader's village.
    pub(super) fn goes_by_market(&self, now: Time, held: &Held) -> bool {
        let (atlas, here) = (&self.core.atlas, self.locator.place().spot);
        // The town's people need no second traveller, and the relays round them are the busiest.
        let towns = [self.end(), held.piece.to].map(|end| end.is_of_market_town(atlas));
        let is_worth_it = |home: SiteId| {
            (atlas.charter().survey.km(here, home) > FAR_KM || towns[0] != towns[1])
                && atlas.nearest_market(home) == atlas.nearest_market(here)
        };
        let may_hear = |&square: &SiteId| {
            self.locator.place().sf == Sf7 && atlas.chance(here, square, Sf7) >= HELPED_CHANCE_MIN
        };
        held.own
            && held.piece.is_text()
            && self.journey.stop == Stop::Home
            && now.since(held.since) < JOURNEY_WAIT * if towns[0] == towns[1] { 2 } else { 1 }
            && self.are_relays_needed(now, held)
            && !self.is_narrow()
            && !self.was_in_crowd(now)
            && (!towns[0] || atlas.markets.iter().any(may_hear))
            && held.piece.to.home(atlas).is_some_and(|home| is_worth_it(home.spot))
    }

    /// Puts off a piece that must give way. Whether it did.
    pub(super) fn hold_back(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        let is_by_market = self.is_text_in_market(now, held) || self.is_text_by_market(held, route);
        let from = if route.channel.is_some() { self.access.rush_until } else { self.access.texts_from };
        let pause = match route.hop {
            Hop::Relay { near, .. } if held.piece.is_mail() && self.spares(now, held, near) => {
                // At a large market, a stranger's neighbours will bring it home. Nothing would tell this handset when they have.
                let is_handed_over = self.core.jams.is_market_large(now)
                    && self.was_in_crowd(now)
                    && !self.is_neighbour(held.piece.to);
                if held.lodging != Lodging::None && (is_handed_over || !held.own) {
                    (held.own, held.stale) = (false, now);
                }
                if self.is_due_direct_try(now, held) {
                    (held.pocket_misses, held.sendings, held.last) = (0, 0, None);
                    patience::SLACK
                } else {
                    now.since(held.since).clamp(REVIEW / 4, REVIEW)
                }
            }
            _ if is_by_market && now < from => from.since(now) * 3 / 2 + patience::SLACK,
            _ => return false,
        };
        held.put_off(now + pause / 2 + self.core.jitter(pause));
        true
    }

    /// A reader who is near may only have been listening elsewhere. So its writer tries it again, with exponential backoff.
    fn is_due_direct_try(&self, now: Time, held: &Held) -> bool {
        let is_near = self.journey.stop == Stop::Home && self.is_neighbour(held.piece.to)
            || self.was_in_crowd(now) && self.is_reader_here(held);
        let is_due = |last: Sending| {
            now.since(last.ended) > (2 * last.ended.since(held.since)).clamp(REVIEW / 8, RETRY_MAX)
        };
        held.own && is_near && held.last.is_some_and(is_due)
    }

    /// Whether mail that has had its direct tries is kept from this relay.
    fn spares(&self, now: Time, held: &Held, relay: RelayId) -> bool {
        let has_backlog = self.core.neighbours.scarcity_of(now, relay).level() > Scarcity::BUSY;
        // The market's own townspeople make no journey.
        let may_travel = !held.piece.to.is_of_market_town(&self.core.atlas);
        // Nine in ten that travellers took for another village have arrived, and their acks are the last to leave a jam.
        let awaits_ack = self.core.jams.is_on(now, Port::Post)
            && held.piece.sharing == Sharing::Carry
            && !self.is_neighbour(held.piece.to);
        let is_lodged = held.lodging != Lodging::None;
        // The square's relays have lulls, and what a large market's crowd has been given is most likely on its way.
        let is_with_travellers = held.piece.sharing == Sharing::Carry && self.core.jams.is_market_large(now);
        // A copy may use a relay only to cross its reader's village. Its writer's own will go the whole way if need be.
        let is_astray = !(held.own || self.journey.stop == Stop::Home && self.is_neighbour(held.piece.to));
        held.lodging == Lodging::Elsewhere
            || is_astray
            || self.is_neighbour(held.piece.to)
                && self.are_relays_needed(now, held)
                && now.since(held.since) < NEIGHBOUR_WAIT
            || now.since(held.since) < WAIT_MAX
                && if self.was_in_crowd(now) || self.journey.stop == Stop::Market {
                    has_backlog
                        || may_travel
                            && (self.are_relays_needed(now, held) || is_with_travellers || !held.own)
                } else {
                    may_travel && is_lodged && (self.core.market_holds(now, held) || awaits_ack || !held.own)
                        || self.is_passing_through(now)
                        || self.awaits_travellers(now, held)
                }
    }
}

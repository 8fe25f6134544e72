//! A text in a market. It is tried on the crowd, then *handed out* to those who live where its reader does, then
//! parked. Here the common channel and the relays are needed for payments, so it takes either only when there is room.

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId, Urgency};

use super::Handset;
use super::roll::{self, ROLL_WAIT};
use crate::Port;
use crate::airtime::Scarcity;
use crate::hop::{BAG_LIFE, Held, Parked, patience};
use crate::route::{Journey, Route};
use crate::wire::Hop;

/// How often a piece is tried on a reader who should be in earshot, and on one who may be.
pub(super) const NEAR_TRIES: u8 = 4;
const BLIND_TRIES: u8 = 3;
/// A relay this short of airtime is not given a text, or an errand.
const CHOKED_LEVELS: (u8, u8) = (10, 7);
/// How long a piece is then kept back, and at most in all.
const HOLD_BACK: Duration = Duration::from_secs(240);
const HOLD_BACK_MAX: Duration = Duration::from_secs(4 * 3600);
/// While a market trades, a parked piece is handed out again after this, and then whenever its age has doubled.
const TRADE_PARKING: Duration = Duration::from_secs(600);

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

    /// The journey that would bring a text home, and how busy the relays are on that way.
    fn way_home(&self, now: Time, held: &Held) -> Option<(Journey, Scarcity)> {
        let is_text = self.is_text_in_market(now, held) && held.urgency == Urgency::Text;
        let journey = Journey::of_piece(&self.core.atlas, self.square().filter(|_| is_text)?, &held.piece)?;
        let here = self.core.neighbours.usual_scarcity(now);
        let way = self.ways.get(&journey).filter(|(at, _)| now.since(*at) < BAG_LIFE / 2);
        Some((journey, way.map_or(here, |&(_, way)| way.max(here))))
    }

    /// `is_near` is what is known of the reader. A hand-out is a try too, which its reader may still answer.
    pub(super) fn market_tries(&self, now: Time, held: &Held, is_near: Option<bool>) -> u8 {
        let is_errand = held.urgency == Urgency::Errand;
        let blind_tries = if is_errand { 1 } else { BLIND_TRIES - u8::from(self.is_for_hand(now, held)) };
        is_near.map_or(blind_tries, |is_near| if is_near { NEAR_TRIES - u8::from(is_errand) } else { 0 })
            + u8::from(held.piece.is_handed_out)
    }

    fn is_for_hand(&self, now: Time, held: &Held) -> bool {
        // Before anyone has been heard to go home, the relays are tried if they can be.
        let is_worth_it = |it: Scarcity| {
            self.is_trade_on(now)
                || Parked::is_worth_it(it)
                    && (self.is_homeward_travel_on(now) || it.level() >= CHOKED_LEVELS.0)
        };
        held.piece.is_handed_out
            || self.way_home(now, held).is_some_and(|(_, it)| is_worth_it(it))
            || self.way_to_market(now, held).is_some()
    }

    /// For a piece that has had its tries.
    pub(super) fn hand_out(&self, now: Time, held: &mut Held) {
        held.piece.is_handed_out = self.is_for_hand(now, held);
    }

    /// For one that has been handed out too.
    pub(super) fn park(&self, now: Time, held: &mut Held) {
        let way = self.way_home(now, held).filter(|_| held.piece.is_handed_out);
        held.parked = match (way, self.way_to_market(now, held)) {
            (Some((journey, _)), _) if self.is_trade_on(now) => {
                Some(Parked { journey, until: now + TRADE_PARKING.max(now.since(held.since)) })
            }
            (Some((journey, scarcity)), _) => Some(Parked::new(&self.core.atlas, now, journey, scarcity)),
            (_, journey) => journey
                .filter(|_| held.piece.is_handed_out)
                .map(|journey| Parked { journey, until: now + BAG_LIFE }),
        };
    }

    /// Puts off a piece that must give way. Whether it did.
    pub(super) fn hold_back(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        if !self.is_text_in_market(now, held) && !self.is_text_by_market(held, route) {
            return false;
        }
        let awaits_roll =
            !held.own && !held.is_for_earshot && self.core.custody.waiting.iter().any(roll::is_call);
        let from = if route.channel.is_some() { self.access.rush_until } else { self.access.texts_from };
        let pause = match route.hop {
            _ if now < from => from.since(now) * 3 / 2 + patience::SLACK,
            _ if awaits_roll => ROLL_WAIT,
            Hop::Relay { near, .. } if !held.piece.is_word() && self.is_choked(now, held, near) => {
                if held.parked.take().is_some() {
                    // It is handed out again: the crowd may have missed it, or this handset the word.
                    held.pocket_misses = held.pocket_misses.saturating_sub(1);
                    ROLL_WAIT
                } else {
                    HOLD_BACK
                }
            }
            _ => return false,
        };
        held.put_off(now + pause / 2 + self.core.jitter(pause));
        true
    }

    fn is_choked(&self, now: Time, held: &Held, relay: RelayId) -> bool {
        let level = if held.urgency == Urgency::Text { CHOKED_LEVELS.0 } else { CHOKED_LEVELS.1 };
        let is_on_its_way =
            held.piece.is_handed_out && self.is_trade_on(now) && self.is_homeward_travel_on(now);
        (is_on_its_way || self.core.neighbours.scarcity_of(now, relay).level() >= level)
            && now.since(held.since) < HOLD_BACK_MAX
    }
}

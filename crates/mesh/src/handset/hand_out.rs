//! A text in a market. It is tried on the crowd, then *handed out* to those who live where its reader does, then
//! parked. It goes to the relays only when they have room, since here they are needed for payments.

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Handset;
use super::roll::{self, ROLL_WAIT};
use crate::Port;
use crate::airtime::Scarcity;
use crate::hop::{BAG_LIFE, Held, Parked};
use crate::route::{Journey, Route};
use crate::wire::Hop;

/// How often a piece is tried on a reader who should be in earshot, and on one who may be.
const NEAR_TRIES: u8 = 3;
const BLIND_TRIES: u8 = 1;
/// How often it is handed out. Any one frame is missed by many, and its reader may still answer.
const HAND_OUTS: u8 = 1;
const LOAD_MAX: f32 = 0.33;
const BRISK_LOAD_MAX: f32 = 0.42;
const LOAD_PAUSE: Duration = Duration::from_secs(15);
/// A relay this short of airtime is not given a text.
const CHOKED_LEVEL: u8 = 10;
/// How long a piece is then kept back, and at most in all.
const HOLD_BACK: Duration = Duration::from_secs(240);
const HOLD_BACK_MAX: Duration = Duration::from_secs(4 * 3600);

/// `is_near` is what is known of the reader.
pub(super) fn tries(held: &Held, is_near: Option<bool>) -> u8 {
    is_near.map_or(BLIND_TRIES, |is_near| if is_near { NEAR_TRIES } else { 0 })
        + if held.piece.is_handed_out { HAND_OUTS } else { 0 }
}

impl Handset {
    pub(super) fn is_text_in_market(&self, held: &Held) -> bool {
        held.piece.port == Port::Post
            && held.piece.to.pocket().is_some()
            && self.core.atlas.markets.contains(&self.locator.place().spot)
    }

    /// The journey that would bring a text home, and how busy the relays are on that way.
    fn way_home(&self, now: Time, held: &Held) -> Option<(Journey, Scarcity)> {
        let journey = Journey::of_piece(&self.core.atlas, self.locator.place().spot, &held.piece)?;
        let here = self.core.neighbours.usual_scarcity(now);
        let way = self.ways.get(&journey).filter(|(at, _)| now.since(*at) < BAG_LIFE / 2);
        let is_text = journey.is_homeward && held.urgency == Urgency::Text;
        is_text.then(|| (journey, way.map_or(here, |&(_, way)| way.max(here))))
    }

    /// For a piece that has had its tries.
    pub(super) fn hand_out(&self, now: Time, held: &mut Held) {
        held.piece.is_handed_out |= self.way_home(now, held).is_some_and(|(_, it)| Parked::is_worth_it(it));
    }

    /// For one that has had those too.
    pub(super) fn park(&self, now: Time, held: &mut Held) {
        let way = self.way_home(now, held).filter(|_| held.piece.is_handed_out);
        held.parked = way.map(|(journey, scarcity)| Parked::new(&self.core.atlas, now, journey, scarcity));
    }

    /// Puts off a piece that must give way. Whether it did.
    pub(super) fn hold_back(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        let is_in_market = self.core.atlas.markets.contains(&self.locator.place().spot);
        if held.piece.port != Port::Post || !is_in_market || now.since(held.since) > HOLD_BACK_MAX {
            return false;
        }
        let is_calling =
            !held.own && !held.is_for_earshot && self.core.custody.waiting.iter().any(roll::is_call);
        let pause = match route.hop {
            _ if is_calling => ROLL_WAIT * 2,
            Hop::Relay { near, .. } if held.piece.to.pocket().is_some() => {
                if let Some(parked) = held.parked.take()
                    && self.is_choked(now, held, near)
                {
                    // Its word may have been missed, or it may have been missed itself.
                    held.pocket_misses = held.pocket_misses.saturating_sub(1);
                    now.since(parked.until).min(ROLL_WAIT)
                } else if self.is_choked(now, held, near) {
                    HOLD_BACK
                } else {
                    return false;
                }
            }
            // An answer to a roll saves far more than it takes.
            Hop::All if !roll::is_call(held) => return false,
            Hop::Pocket | Hop::All => {
                let is_brisk =
                    held.is_for_earshot || held.urgency == Urgency::Text && held.own && held.sendings == 0;
                if self.access.load(now) < if is_brisk { BRISK_LOAD_MAX } else { LOAD_MAX } {
                    return false;
                }
                if held.is_for_earshot { ROLL_WAIT / 4 } else { LOAD_PAUSE }
            }
            _ => return false,
        };
        held.put_off(now + pause / 2 + self.core.jitter(pause));
        true
    }

    fn is_choked(&self, now: Time, held: &Held, relay: RelayId) -> bool {
        let level = if held.urgency == Urgency::Text { CHOKED_LEVEL } else { Scarcity::BUSY - 2 };
        self.core.neighbours.scarcity_of(now, relay).level() >= level
    }
}

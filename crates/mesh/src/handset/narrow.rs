//! A market on a narrow band, where every ward's room is the common channel. `journal/one-channel.md` has the trials.

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Handset;
use crate::Port;
use crate::hop::Held;
use crate::route::Route;
use crate::wire::{End, Hop, Opened, Piece, Speaker};

/// The square is never silent for this long, and a clerk must know soon that it has left.
pub const CROWD_MEMORY: Duration = Duration::from_secs(20);
/// Texts keep out of the square for this long after the room was heard with the channel this busy.
const TRADE_MEMORY: Duration = Duration::from_secs(180);
const TRADE_LOAD: f32 = 0.1;
/// A relay at which a market is this loud is one that its payments come and go by.
const BY_MARKET_DB: f32 = -22.0;
/// Time for the next relay's ack and forward, or for a few votes.
const RELAYS_TURN: Duration = Duration::from_millis(700);
/// How long an offer, and a roll call, may wait for the channel.
const OFFER_LIFE: Duration = Duration::from_secs(3000);
const ROLL_LIFE: Duration = Duration::from_secs(12);

impl Handset {
    pub(super) fn is_narrow(&self) -> bool {
        self.core.atlas.charter().band.is_narrow()
    }

    /// A market's frame for the room has been heard, and need not have been opened.
    pub(super) fn hear_room(&mut self, now: Time) {
        if self.access.load(now) > TRADE_LOAD {
            self.access.texts_from = self.access.texts_from.max(now + TRADE_MEMORY);
        }
    }

    /// Virtual carrier sense. A relay that passes a payment on is answered by another, which the square may not sense but would drown.
    pub(super) fn yield_to_relays(&mut self, now: Time, frame: &Opened) {
        let draws_answer =
            |(hop, piece): &(Hop, Piece)| piece.urgency == Urgency::Payment && *hop != Hop::Pocket;
        if self.core.atlas.channels.is_single()
            && matches!(frame.speaker, Speaker::Relay { .. })
            && self.was_in_crowd(now)
            && frame.body.pieces.iter().any(draws_answer)
        {
            self.access.reserved_until = now + RELAYS_TURN;
        }
    }

    /// Whether a text is for a relay that a market drowns or needs, though it is not sent from the square.
    pub(super) fn is_text_by_market(&self, held: &Held, route: Route) -> bool {
        let is_by_market = |relay: RelayId| self.core.atlas.chatter_db(relay.into()) > BY_MARKET_DB;
        self.is_narrow() && held.piece.port == Port::Post && route.hop.relays().any(is_by_market)
    }

    /// A piece for the room may have long to wait. Offers are made all together, so they replace any that still do.
    pub(super) fn prepare_for_room(&mut self, now: Time, held: &mut Held) {
        if matches!(held.piece.to, End::Room(_)) && self.is_narrow() {
            held.stale = now + if held.piece.is_offer() { OFFER_LIFE } else { ROLL_LIFE };
            let is_replaced =
                |old: &Held| old.piece.is_offer() && old.piece.to == held.piece.to && old.since < now;
            self.core.custody.waiting.retain(|old| !(held.piece.is_offer() && is_replaced(old)));
        }
    }
}

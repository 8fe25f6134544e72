//! The ways in which a node can put one frame on the air, and which relays each would reach.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9};
use harrow_charter::{Link, RelayId};

use super::Sender;
use super::cost::{ACK_FRAME_BYTES, RIDING_ACK_MS, airtime_ms};
use crate::crowds::{ECHO_STRENGTHS, Hearer};
use crate::wire::Echo;

/// The share of frames on the common channel that a relay hears, and one beside a market.
const CLEAR: (f32, f32) = (0.92, 0.6);
/// However many copies there are, a relay may be down.
const RELAY_UP: f32 = 0.98;
/// A spot is not asked unless its echo is this likely to be sent and heard.
const CONFIRMED_MIN: f32 = 0.45;
/// What a millisecond of an echo is worth. It delays the piece, so idle relays do without,
const ECHO_DELAY_PRICE: f32 = 0.03;
/// and it fills a channel and drains a battery, which counts beside the price of relays' airtime.
const ECHO_AIRTIME_PRICE: f32 = 0.005;

pub struct Reach {
    pub sf: SpreadingFactor,
    pub echo: Option<Echo>,
    /// The frame and its copies, at their prices.
    pub cost_ms: f32,
    /// That the echo is sent, and that the sender knows it.
    pub confirmed: f32,
    /// For each relay that may hear, the chance that it does, given the echo.
    chances: Vec<(RelayId, f32)>,
}

impl Reach {
    pub fn chance(&self, relay: RelayId) -> f32 {
        self.chances.binary_search_by_key(&relay, |it| it.0).map_or(0.0, |found| self.chances[found].1)
    }
}

impl Sender<'_> {
    pub(super) fn reaches(&self, bytes: usize) -> Vec<Reach> {
        let plain = self.plain(bytes, Sf7);
        let mut reaches = Vec::new();
        for link in self.atlas.spot_links(self.site).iter().filter(|link| link.to != self.site) {
            let sent = self.neighbours.echo_chance(self.atlas, self.now, self.site, link);
            let echoes = ECHO_STRENGTHS.map(|(sf, copies)| Echo { spot: link.to, sf, copies });
            let echoes = echoes.into_iter().filter(|_| sent >= CONFIRMED_MIN);
            reaches.extend(echoes.filter_map(|echo| self.echoed(bytes, echo, sent, &plain)));
        }
        if self.is_relay() {
            reaches.extend([plain, self.plain(bytes, Sf8), self.plain(bytes, Sf9)]);
        } else {
            // A lone frame can be lost at every taker at once, by one collision.
            let strengths = ECHO_STRENGTHS.into_iter().filter(|&(_, frames)| frames > 1);
            reaches.extend(strengths.map(|(sf, frames)| self.repeated(bytes, sf, frames)));
        }
        reaches
    }

    /// What it costs a taker whose airtime has this price to have an ack echoed that rides on its forward.
    pub fn ack_echo_ms(&self, price: f32) -> f32 {
        let Echo { sf, copies, .. } = Echo::of_acks(self.site);
        price * RIDING_ACK_MS / 2.0 + self.echo_price() * airtime_ms(sf, ACK_FRAME_BYTES) * f32::from(copies)
    }

    pub(super) fn is_relay(&self) -> bool {
        self.atlas.relay_at(self.site).is_some()
    }

    fn plain(&self, bytes: usize, sf: SpreadingFactor) -> Reach {
        let chance = |link: &Link| {
            (
                RelayId(link.to.0),
                self.neighbours.chances(self.atlas, self.now, link)[sf as usize - Sf7 as usize].1,
            )
        };
        let chances = self.atlas.relay_links(self.site).iter().map(chance).collect();
        Reach { sf, echo: None, cost_ms: self.price * airtime_ms(sf, bytes), confirmed: 1.0, chances }
    }

    fn echoed(&self, bytes: usize, echo: Echo, sent: f32, plain: &Reach) -> Option<Reach> {
        let copy_chance = |relay| self.atlas.copy_chance(echo, relay, self.neighbours.weather_db());
        // A handset cannot hear the echo, and so never learns that there was none.
        let (confirmed, sent) = match self.atlas.relay_at(self.site) {
            Some(this) => (sent * copy_chance(this), 1.0),
            None => (1.0, sent * CLEAR.0),
        };
        let chance = |hearer: &Hearer| {
            let is_drowned = self.is_relay() && self.atlas.market_drowns(self.site, hearer.relay);
            let mut direct = plain.chance(hearer.relay) * if is_drowned { CLEAR.1 } else { CLEAR.0 };
            if !self.is_relay() {
                // Its own copy, at least, does not fail together with the crowd's.
                direct = direct.max(self.atlas.copy_chance(
                    Echo { spot: self.site, copies: 1, ..echo },
                    hearer.relay,
                    self.neighbours.weather_db(),
                ));
            }
            (hearer.relay, RELAY_UP * (1.0 - (1.0 - direct) * (1.0 - sent * copy_chance(hearer.relay))))
        };
        (confirmed >= CONFIRMED_MIN).then(|| Reach {
            sf: Sf7,
            echo: Some(echo),
            cost_ms: plain.cost_ms + self.echo_price() * airtime_ms(echo.sf, bytes) * f32::from(echo.copies),
            confirmed,
            chances: self.atlas.crowds.hearers(echo.spot).iter().map(chance).collect(),
        })
    }

    /// A handset can be its own echo.
    fn repeated(&self, bytes: usize, sf: SpreadingFactor, frames: u8) -> Reach {
        let all = Echo { spot: self.site, sf, copies: frames };
        let chance = |hearer: &Hearer| {
            (hearer.relay, RELAY_UP * self.atlas.copy_chance(all, hearer.relay, self.neighbours.weather_db()))
        };
        Reach {
            sf,
            echo: Some(Echo { copies: frames - 1, ..all }),
            cost_ms: self.echo_price() * airtime_ms(sf, bytes) * f32::from(frames),
            confirmed: 1.0,
            chances: self.atlas.crowds.hearers(self.site).iter().map(chance).collect(),
        }
    }

    fn echo_price(&self) -> f32 {
        ECHO_DELAY_PRICE + ECHO_AIRTIME_PRICE * self.usual_price
    }
}

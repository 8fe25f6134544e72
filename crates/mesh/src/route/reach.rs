//! The ways in which a node can put one frame on the air, and which relays each would reach.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9};
use harrow_charter::{Link, RelayId};

use super::Sender;
use super::cost::airtime_ms;
use crate::crowds::{ECHO_STRENGTHS, Hearer};
use crate::wire::Echo;

/// The share of copies that are not lost to a collision, or to a relay that is sending.
const COPY_CLEAR: f32 = 0.92;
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
        if self.atlas.relay_at(self.site).is_none() {
            return self.repeats(bytes);
        }
        let mut reaches: Vec<_> = [Sf7, Sf8, Sf9].into_iter().map(|sf| self.plain(bytes, sf)).collect();
        for link in self.atlas.spot_links(self.site) {
            let sent = self.neighbours.echo_chance(self.atlas, self.now, self.site, link);
            let echoes = ECHO_STRENGTHS.map(|(sf, copies)| Echo { spot: link.to, sf, copies });
            for echo in echoes.into_iter().filter(|_| sent >= CONFIRMED_MIN) {
                reaches.extend(self.echoed(bytes, echo, sent, &reaches[0]));
            }
        }
        reaches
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
        let hearers = self.atlas.crowds.hearers(echo.spot);
        let this = hearers.iter().find(|hearer| self.site == hearer.relay.into())?;
        let confirmed = sent * self.hears_any(this, echo.sf, echo.copies);
        let chance = |hearer: &Hearer| {
            // The frame itself is on the common channel.
            let clear = if self.atlas.market_drowns(self.site, hearer.relay) { 0.6 } else { COPY_CLEAR };
            let missed = (1.0 - clear * plain.chance(hearer.relay))
                * (1.0 - self.hears_any(hearer, echo.sf, echo.copies));
            (hearer.relay, RELAY_UP * (1.0 - missed))
        };
        (confirmed >= CONFIRMED_MIN).then(|| Reach {
            sf: Sf7,
            echo: Some(echo),
            cost_ms: plain.cost_ms + self.echo_price() * airtime_ms(echo.sf, bytes) * f32::from(echo.copies),
            confirmed,
            chances: hearers.iter().map(chance).collect(),
        })
    }

    /// A handset is its own echo.
    fn repeats(&self, bytes: usize) -> Vec<Reach> {
        let reach = |(sf, frames): (SpreadingFactor, u8)| {
            let chance = |hearer: &Hearer| (hearer.relay, RELAY_UP * self.hears_any(hearer, sf, frames));
            Reach {
                sf,
                echo: Some(Echo { spot: self.site, sf, copies: frames - 1 }),
                cost_ms: self.echo_price() * airtime_ms(sf, bytes) * f32::from(frames),
                confirmed: 1.0,
                chances: self.atlas.crowds.hearers(self.site).iter().map(chance).collect(),
            }
        };
        ECHO_STRENGTHS.into_iter().chain([(Sf7, 2)]).map(reach).collect()
    }

    fn hears_any(&self, hearer: &Hearer, sf: SpreadingFactor, frames: u8) -> f32 {
        hearer.chance(frames, |link| {
            COPY_CLEAR * self.atlas.chance_over(link, sf, self.neighbours.weather_db())
        })
    }

    fn echo_price(&self) -> f32 {
        ECHO_DELAY_PRICE + ECHO_AIRTIME_PRICE * self.usual_price
    }
}

//! A taker must *hush* the later takers, and a sender that waits, or they send the piece too. Its forward
//! does that for nothing. Where that may be missed, a short ack of its own costs less than the risk.

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9};
use harrow_charter::{RelayId, SiteId};

use super::cost::{ACK_FRAME_BYTES, airtime_ms};
use crate::Atlas;

const ACK_FACTORS: [SpreadingFactor; 3] = [Sf7, Sf8, Sf9];
/// A second copy of a piece goes on for a hop or so, and must then be hushed itself.
const FORK_FRAMES: f32 = 1.6;
/// The share of forwards that get through other relays' frames, and through a market's chatter.
const THROUGH_RELAYS: f32 = 0.93;
const THROUGH_CHATTER: f32 = 0.65;

/// How often a taker is heard at one site.
#[derive(Clone, Copy, Default)]
pub struct Earshot {
    forward: f32,
    acks: [f32; ACK_FACTORS.len()],
}

impl Earshot {
    pub fn of(atlas: &Atlas, taker: RelayId, site: SiteId, weaker_db: f32) -> Self {
        let Some(link) = atlas.link(taker, site) else { return Self::default() };
        let acks = ACK_FACTORS.map(|sf| atlas.chance_over(link, sf, weaker_db));
        let through = if atlas.market_drowns(taker, site) { THROUGH_CHATTER } else { THROUGH_RELAYS };
        Self { forward: through * acks[0], acks }
    }

    /// For a taker at the end of the piece's way.
    pub fn without_forward(self) -> Self {
        Self { forward: 0.0, ..self }
    }

    pub fn of_ack(self, sf: SpreadingFactor) -> f32 {
        self.acks.get(sf as usize - Sf7 as usize).copied().unwrap_or_default()
    }

    /// The forward, or the ack if there is one.
    pub fn of_either(self, ack_sf: Option<SpreadingFactor>) -> f32 {
        1.0 - (1.0 - self.forward) * (1.0 - ack_sf.map_or(0.0, |sf| self.of_ack(sf)))
    }
}

/// The airtime that others will waste, with no ack and with each kind.
#[derive(Default)]
pub struct Hush {
    without_ms: f32,
    with_ms: [f32; ACK_FACTORS.len()],
}

impl Hush {
    pub fn fork_ms(bytes: usize) -> f32 {
        FORK_FRAMES * airtime_ms(Sf7, bytes)
    }

    /// Someone who wastes `stake_ms` unless it hears.
    pub fn add(&mut self, earshot: Earshot, stake_ms: f32) {
        let risk_ms = stake_ms * (1.0 - earshot.forward);
        self.without_ms += risk_ms;
        for (with_ms, chance) in self.with_ms.iter_mut().zip(earshot.acks) {
            *with_ms += risk_ms * (1.0 - chance);
        }
    }

    /// How to ack, if at all, and what is spent and wasted then. `price` is that of the taker's airtime.
    pub fn cheapest(&self, price: f32) -> (Option<SpreadingFactor>, f32) {
        let acks = ACK_FACTORS.into_iter().zip(self.with_ms);
        acks.map(|(sf, with_ms)| (Some(sf), with_ms + price * airtime_ms(sf, ACK_FRAME_BYTES)))
            .fold((None, self.without_ms), |best, other| if other.1 < best.1 { other } else { best })
    }
}

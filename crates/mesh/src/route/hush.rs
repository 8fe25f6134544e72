//! A taker must *hush* the later takers, and a sender that waits, or they send the piece too. Its forward
//! does that for nothing. Where that may be missed, an ack costs less than the risk, and least of all if it
//! rides on the forward and a crowd echoes it.

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9};
use harrow_charter::{RelayId, SiteId};

use super::Odds;
use super::cost::{ACK_FRAME_BYTES, airtime_ms};

const ACK_FACTORS: [SpreadingFactor; 3] = [Sf7, Sf8, Sf9];
/// A second copy of a piece goes on for a hop or two, and must then be hushed itself.
const FORK_FRAMES: f32 = 2.5;

/// How often a taker is heard at one site.
#[derive(Clone, Copy, Default)]
pub struct Earshot {
    pub forward: f32,
    pub acks: [f32; ACK_FACTORS.len()],
    /// An ack that is echoed.
    pub echo: f32,
}

impl Earshot {
    /// With a forward at SF7 on the common channel, and no echo.
    pub fn of(odds: Odds, taker: RelayId, site: SiteId) -> Self {
        let Some(link) = odds.atlas.link(taker, site) else { return Self::default() };
        let chances = ACK_FACTORS.map(|sf| odds.atlas.chance_over(link, sf, odds.weaker_db));
        let forward = odds.common_clear(taker.into(), link) * chances[0];
        let ack = |way: usize| odds.trunk_clear(taker.into(), link, ACK_FACTORS[way]) * chances[way];
        Self { forward, acks: core::array::from_fn(ack), echo: 0.0 }
    }

    /// That the forward or the ack is heard.
    pub fn of_either(self, ack: Option<Ack>) -> f32 {
        let acked = match ack {
            None => 0.0,
            Some(Ack::Plain(sf)) => self.acks[sf as usize - Sf7 as usize],
            Some(Ack::Echoed) => self.echo,
        };
        1.0 - (1.0 - self.forward) * (1.0 - acked)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ack {
    Plain(SpreadingFactor),
    Echoed,
}

/// The airtime that others will waste, with no ack and with each kind.
#[derive(Default)]
pub struct Hush {
    without_ms: f32,
    plain_ms: [f32; ACK_FACTORS.len()],
    echoed_ms: f32,
}

impl Hush {
    pub fn fork_ms(bytes: usize) -> f32 {
        FORK_FRAMES * airtime_ms(Sf7, bytes)
    }

    /// Someone who wastes `stake_ms` unless it hears.
    pub fn add(&mut self, earshot: Earshot, stake_ms: f32) {
        let risk_ms = stake_ms * (1.0 - earshot.forward);
        self.without_ms += risk_ms;
        self.echoed_ms += risk_ms * (1.0 - earshot.echo);
        for (plain_ms, chance) in self.plain_ms.iter_mut().zip(earshot.acks) {
            *plain_ms += risk_ms * (1.0 - chance);
        }
    }

    /// How to ack, if at all, and what is spent and wasted then. `price` is that of the taker's airtime, and
    /// `echo_ms` the cost of an echoed ack.
    pub fn cheapest(&self, price: f32, echo_ms: f32) -> (Option<Ack>, f32) {
        let plain =
            |(sf, plain_ms)| (Some(Ack::Plain(sf)), plain_ms + price * airtime_ms(sf, ACK_FRAME_BYTES));
        (ACK_FACTORS.into_iter().zip(self.plain_ms).map(plain))
            .chain([(Some(Ack::Echoed), self.echoed_ms + echo_ms)])
            .fold((None, self.without_ms), |best, other| if other.1 < best.1 { other } else { best })
    }
}

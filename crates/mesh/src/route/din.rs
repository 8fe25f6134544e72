//! How busy the air is. In a rush an echo that would otherwise be sure of its takers is lost one time in five.

use harrow_base::radio::Heard;
use harrow_base::{Duration, Time};

use crate::wire::{Opened, Speaker};

/// Short enough to know of a rush before its first seals come back.
const MEMORY: Duration = Duration::from_secs(20);
/// A market is taken to be this busy at least, since most relays cannot hear whether it is on.
const MARKET_MIN: f32 = 0.2;
const MARKET_MAX: f32 = 0.9;
/// How much busier the market's common channel is than relays are with its payments.
const MARKET_PER_TRADE: f32 = 3.0;

/// The share of the time that each kind of frame is on the air, over all channels.
#[derive(Clone, Copy, Debug, Default)]
pub struct Din {
    pub relays: f32,
    /// Those of the relays' frames that carry payments.
    pub trade: f32,
    pub copies: f32,
}

impl Din {
    /// What a handset in a market makes of the share of the time that its own channel is busy.
    pub fn in_market(load: f32) -> Self {
        let trade = (load - MARKET_MIN).max(0.0) / MARKET_PER_TRADE;
        Self { relays: 2.0 * trade, trade, copies: load }
    }

    /// The share of the time that a market keeps the common channel busy.
    pub fn market(self) -> f32 {
        (MARKET_MIN + MARKET_PER_TRADE * self.trade).min(MARKET_MAX)
    }
}

#[derive(Default)]
pub struct DinMeter(Din, Time);

impl DinMeter {
    pub fn read(&self, now: Time) -> Din {
        let (Din { relays, trade, copies }, kept) =
            (self.0, libm::expf(-now.since(self.1).div_duration_f32(MEMORY)));
        Din { relays: kept * relays, trade: kept * trade, copies: kept * copies }
    }

    pub fn hear(&mut self, now: Time, heard: Heard, frame: &Opened, is_trade: bool) {
        let mut din = self.read(now);
        let share = heard.tuning.sf.time_on_air(heard.bytes.len()).div_duration_f32(MEMORY);
        if frame.copies_left.is_some() {
            din.copies += share;
        } else if let Speaker::Relay { .. } = frame.speaker {
            din.relays += share;
            din.trade += if is_trade { share } else { 0.0 };
        }
        *self = Self(din, now);
    }
}

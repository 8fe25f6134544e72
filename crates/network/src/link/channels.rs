//! The channel plan. Of eight channels, 0 is the common one, 1 is for trade, 2 is the relays' trunk, and the
//! rest are the wards' rendezvous channels. A narrower band shares them.

use harrow_base::Dice;
use harrow_charter::{Channel, SiteId};
use rand::Rng;

use crate::Atlas;

pub const COMMON: u8 = 0;
const TRADE: u8 = 1;
const TRUNK: u8 = 2;
const FIRST_RENDEZVOUS: u8 = 3;
/// A frame survives a market's chatter on its channel if it is this far above it, by spreading factor.
const CHATTER_MARGINS_DB: [f32; 4] = [12.0, -3.0, -5.0, -9.0];

pub fn number(atlas: &Atlas, channel: Channel) -> u8 {
    let last = atlas.band().channels - 1;
    match channel {
        Channel::Common => COMMON,
        Channel::Trade => TRADE.min(last),
        Channel::Rendezvous(ward) => {
            let first = FIRST_RENDEZVOUS.min(last);
            first + (ward.0 % u16::from(last - first + 1)) as u8
        }
    }
}

/// A channel for a frame that only relays need to hear: any but the common and the trade channel, or the
/// trunk where a market's chatter would drown the frame.
pub fn for_relay(atlas: &Atlas, from: SiteId, to: SiteId, sf_step: usize, dice: &mut Dice) -> u8 {
    let last = atlas.band().channels - 1;
    let trunk = TRUNK.min(last);
    let is_drowned = |market: SiteId| {
        atlas.snr_db(from, to) < atlas.snr_db(market, to) + CHATTER_MARGINS_DB[sf_step]
            || sf_step == 0 && atlas.is_in_earshot(from, market)
    };
    if atlas.nearest_market(to).is_some_and(is_drowned) { trunk } else { dice.random_range(trunk..=last) }
}

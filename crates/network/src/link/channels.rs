//! The channel plan. Of eight channels, 0 is the common one, 1 is for trade, 2 is the relays' trunk, and the
//! rest are the wards' rendezvous channels. A narrower band shares them.

use harrow_base::Dice;
use harrow_charter::parcel::Channel;
use harrow_charter::{HandsetId, SiteId};
use rand::Rng;

use crate::Atlas;
use crate::wire::{Entry, Packet};

pub const COMMON: u8 = 0;
const TRADE: u8 = 1;
const TRUNK: u8 = 2;
const FIRST_RENDEZVOUS: u8 = 3;
/// A frame survives a market's chatter on its channel if it is this far above it, by spreading factor.
const CHATTER_MARGINS_DB: [f32; 4] = [12.0, -3.0, -5.0, -9.0];

/// A sender that hears a market this well would disturb it, or miss its own ack.
const CHATTER_HEARD_DB: f32 = -5.0;

/// At a market this one handset in so many stays on the common channel, as a *lookout* for relays' frames. The rest
/// talk on the trade channel, where they cannot drown those.
const LOOKOUT_ONE_IN: u32 = 4;

pub fn is_lookout(handset: HandsetId) -> bool {
    handset.0 % LOOKOUT_ONE_IN == LOOKOUT_ONE_IN - 1
}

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

/// The channel for one of the copies that crowds make of a multicast. The crowds cannot sense each other, so the
/// copies of one parcel take the channels in turn.
pub fn for_copy(atlas: &Atlas, packet: &Packet, copy: usize) -> u8 {
    let last = atlas.band().channels - 1;
    let first = FIRST_RENDEZVOUS.min(last);
    let start = match packet.fragment {
        Some(it) => usize::from(it.parcel) + usize::from(it.index) * Entry::REPEATERS_MAX,
        None => usize::from(packet.id() as u16),
    };
    first + ((start + copy) % usize::from(last - first + 1)) as u8
}

/// A channel for a frame that only relays need to hear.
///
/// Relays keep to the trunk, and to the trade channel where no market would drown them. A handset's frames are long
/// and are loud at the relay next to it, so they go on the rendezvous channels unless a market would drown those.
pub fn for_relay(atlas: &Atlas, from: SiteId, to: SiteId, sf_step: usize, dice: &mut Dice) -> u8 {
    let last = atlas.band().channels - 1;
    let is_drowned = |market: SiteId| {
        atlas.snr_db(from, to) < atlas.snr_db(market, to) + CHATTER_MARGINS_DB[sf_step]
            || sf_step == 0 && atlas.snr_db(market, from) > CHATTER_HEARD_DB
    };
    match atlas.nearest_market(to).is_some_and(is_drowned) {
        true => TRUNK.min(last),
        false if atlas.is_relay(from) => dice.random_range(TRADE..=TRUNK).min(last),
        false => dice.random_range(FIRST_RENDEZVOUS.min(last)..=last),
    }
}

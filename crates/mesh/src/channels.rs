//! What each channel of the band is for.

use core::ops::Range;

use harrow_base::Dice;
use harrow_charter::WardId;
use rand::Rng;

use crate::wire::Pocket;

/// Where handsets listen when they are not in a room or waiting for an ack.
pub const COMMON: u8 = 0;

/// A market's handsets are far louder at the relays around it than other relays are, so the two never
/// share a channel unless the band leaves no choice.
pub struct Channels {
    rooms: Range<u8>,
    uplinks: Range<u8>,
    trunks: Range<u8>,
}

impl Channels {
    pub fn new(count: u8) -> Self {
        match count {
            0 | 1 => Self { rooms: 0..1, uplinks: 0..1, trunks: 0..1 },
            2 => Self { rooms: 0..1, uplinks: 1..2, trunks: 1..2 },
            3 => Self { rooms: 1..2, uplinks: 2..3, trunks: 2..3 },
            _ => {
                let quarter = count / 4;
                let (uplinks, trunks) = (count - 2 * quarter, count - quarter);
                Self { rooms: 1..trunks, uplinks: uplinks..trunks, trunks: trunks..count }
            }
        }
    }

    pub fn is_single(&self) -> bool {
        self.trunks.contains(&COMMON)
    }

    pub fn room(&self, ward: WardId) -> u8 {
        nth(&self.rooms, ward.0)
    }

    /// For a handset's frame to a relay.
    pub fn uplink(&self, dice: &mut Dice) -> u8 {
        dice.random_range(self.uplinks.clone())
    }

    pub fn uplinks(&self) -> Range<u8> {
        self.uplinks.clone()
    }

    /// An echo is long and loud, so it needs channels on which relays are not spoken to.
    pub fn echoes(&self) -> Option<Range<u8>> {
        (self.rooms.start != COMMON).then(|| self.rooms.start..self.rooms.end.min(self.uplinks.start))
    }

    pub fn is_uplink(&self, channel: u8) -> bool {
        self.uplinks.contains(&channel)
    }

    /// For a relay's frame that no handset needs to hear. Relays cannot sense each other, so the more
    /// channels they spread over the better, and away from a market they have the uplinks too.
    pub fn trunks(&self, is_near_market: bool) -> Range<u8> {
        if is_near_market {
            self.trunks.clone()
        } else {
            self.echoes().map_or(self.rooms.start, |echoes| echoes.end)..self.trunks.end
        }
    }

    /// Where a handset in a market waits for a ward's answer. On the common channel half of them were lost.
    pub fn answer(&self, pocket: Pocket) -> u8 {
        nth(
            &self.trunks,
            match pocket {
                Pocket::Handset(id) => id.0 as u16,
                Pocket::Guest(number) => number,
            },
        )
    }

    /// Where a handset waits for a relay's prompt ack of the frame with this tag. The ack can then ride on the
    /// forward, clear of a market's chatter.
    pub fn prompt_ack(&self, tag: u16) -> u8 {
        nth(&self.trunks, tag)
    }

    /// Where a handset acks the frame with this tag, which keeps acks off the common channel.
    pub fn ack(&self, tag: u16) -> u8 {
        nth(&self.uplinks, tag)
    }
}

fn nth(channels: &Range<u8>, number: u16) -> u8 {
    channels.start + (usize::from(number) % channels.len()) as u8
}

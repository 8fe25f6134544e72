//! What each channel of the band is for.

use alloc::vec::Vec;
use core::ops::Range;

use harrow_base::Dice;
use harrow_base::radio::SpreadingFactor::{Sf7, Sf8};
use harrow_base::radio::Tuning;
use harrow_charter::{Charter, WardId};
use rand::Rng;

/// Where handsets listen when they are not in a room or waiting for an ack.
pub const COMMON: u8 = 0;

/// A market's handsets are far louder at the relays around it than other relays are, so the two never
/// share a channel unless the band leaves no choice.
#[derive(Clone)]
pub struct Channels {
    rooms: Range<u8>,
    /// Each ward's place in order of size among those of its market, the largest first.
    ward_ranks: Vec<u16>,
    uplinks: Range<u8>,
    trunks: Range<u8>,
}

impl Channels {
    pub fn new(charter: &Charter) -> Self {
        let (rooms, uplinks, trunks) = match charter.band.channels {
            0 | 1 => (0..1, 0..1, 0..1),
            count if charter.band.is_narrow() => (0..1, 1..2, count - 1..count),
            count => {
                let (uplinks, trunks) = (count - 2 * (count / 4), count - count / 4);
                (1..trunks, uplinks..trunks, trunks..count)
            }
        };
        let size = |ward| (charter.founded_size(ward), ward);
        let rank = |ward| charter.fellow_wards(ward).filter(|&other| size(other) > size(ward)).count() as u16;
        let ward_ranks = (0..charter.wards.len()).map(WardId::at).map(rank).collect();
        Self { rooms, ward_ranks, uplinks, trunks }
    }

    pub fn is_single(&self) -> bool {
        self.trunks.contains(&COMMON)
    }

    /// In a rush a large ward fills a channel. So it is the smallest that share one, with each other or with the uplinks.
    /// The second on a side channel speaks at SF8, which the first neither senses nor collides with.
    pub fn room(&self, ward: WardId) -> Tuning {
        let (rank, count) = (self.ward_ranks[ward.index()], self.rooms.len() as u16);
        let is_second = rank / count % 2 == 1;
        let channel = nth(&self.rooms, if is_second { count - 1 - rank % count } else { rank });
        Tuning { channel, sf: if is_second && channel != COMMON { Sf8 } else { Sf7 } }
    }

    /// For a handset's frame to a relay.
    pub fn uplink(&self, dice: &mut Dice) -> u8 {
        dice.random_range(self.uplinks.clone())
    }

    /// Where a village's people listen for texts in a market. The uplinks have only the smallest wards' rooms, and no echoes.
    pub fn corners(&self) -> Option<Range<u8>> {
        (self.rooms.start != COMMON).then(|| self.uplinks())
    }

    pub fn rooms(&self) -> Range<u8> {
        self.rooms.clone()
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
        if is_near_market { self.trunks.clone() } else { self.uplinks.start..self.trunks.end }
    }

    /// Where a handset in a market waits for a ward's answer. On the common channel half of them were lost.
    pub fn answer(&self) -> u8 {
        self.trunks.start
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

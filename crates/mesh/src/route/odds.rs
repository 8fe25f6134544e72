//! The chance that a frame is heard, with the weather and the other frames that are about.

use harrow_base::radio::SpreadingFactor::{self, Sf7};
use harrow_charter::{Link, RelayId, SiteId};

use super::Din;
use crate::Atlas;
use crate::wire::Echo;

/// How often a frame is lost, for each unit of din: on the common channel and on a trunk to other relays, and
/// on the common channel to a market that is louder.
const COMMON_LOSS: f32 = 0.5;
const TRUNK_LOSS: f32 = 0.25;
const CHATTER_LOSS: f32 = 1.5;
/// On a single channel, to all the market's talk. At half this, half of the batches were sent again at SF7.
const SQUARE_LOSS: f32 = 7.0;
/// A market's handsets sense a relay that hears them this well, which leaves this share of that loss.
const SENSED_DB: f32 = -3.0;
const SENSED_SHARE: f32 = 0.1;
/// And a copy: to other copies, and to the rooms of a market that is far louder.
const COPY_LOSS: f32 = 0.5;
const ROOM_LOSS: f32 = 5.0;
/// What is lost to local talk, however quiet the relays are.
const QUIET_LOSS: f32 = 0.03;
/// A frame must be this much louder than another at its own spreading factor.
const CAPTURE_DB: f32 = 6.0;
/// A frame this loud survives half of the other relays' frames that it meets, and they are spread this widely.
const RIVAL_DB: f32 = 4.0;
const RIVAL_SCALE_DB: f32 = 5.0;
/// The scale of the difference between two frames' fading, as a logistic curve.
const FADING_SCALE_DB: f32 = 2.5;

#[derive(Clone, Copy)]
pub struct Odds<'a> {
    pub atlas: &'a Atlas,
    pub weaker_db: f32,
    pub din: Din,
}

impl<'a> Odds<'a> {
    pub fn surveyed(atlas: &'a Atlas) -> Self {
        Self { atlas, weaker_db: 0.0, din: Din::default() }
    }

    /// The share of frames over a link that find a trunk clear.
    pub fn trunk_clear(self, from: SiteId, link: &Link, sf: SpreadingFactor) -> f32 {
        if self.atlas.channels.is_single() {
            return self.single_clear(from, link, sf);
        }
        libm::expf(-TRUNK_LOSS * self.rivalry(link))
    }

    /// On a single channel a market drowns the relays round it, but far less at another spreading factor. Its handsets
    /// make way for a frame at their own, if they hear it.
    fn single_clear(self, from: SiteId, link: &Link, sf: SpreadingFactor) -> f32 {
        let margin_db = if sf == Sf7 { -CAPTURE_DB } else { rejection_db(sf) };
        let share = if sf == Sf7 && self.atlas.chatter_db(from) > SENSED_DB { SENSED_SHARE } else { 1.0 };
        let chatter = share * SQUARE_LOSS * self.din.market() * self.drowning(link, margin_db);
        libm::expf(-QUIET_LOSS - COMMON_LOSS * self.rivalry(link) - chatter)
    }

    /// The share of copies that other copies spare.
    pub fn echo_clear(self) -> f32 {
        libm::expf(-COPY_LOSS * self.din.copies)
    }

    /// The share of frames that find the common channel clear. A market's handsets take turns, so they seldom drown each other.
    pub fn common_clear(self, from: SiteId, link: &Link) -> f32 {
        if self.atlas.channels.is_single() {
            return self.single_clear(from, link, Sf7);
        }
        let share = if self.atlas.relay_at(from).is_some() { 1.0 } else { self.din.market() / 4.0 };
        let chatter = share * CHATTER_LOSS * self.din.market() * self.drowning(link, -CAPTURE_DB);
        libm::expf(-QUIET_LOSS - COMMON_LOSS * self.rivalry(link) - chatter)
    }

    /// That some resident of the spot at the end of a link hears a frame and can echo it.
    pub fn crowd(self, from: SiteId, link: &Link) -> f32 {
        if !self.atlas.can_echo(link.to) {
            return 0.0;
        }
        let chance = self.atlas.chance_over(link, Sf7, self.weaker_db);
        self.common_clear(from, link) * self.atlas.crowds.any_hears(link.to, chance)
    }

    /// That a relay hears at least one copy of an echo that is sent.
    pub fn copies(self, echo: Echo, relay: RelayId) -> f32 {
        let chance = |link: &Link| {
            let drowning = self.drowning(link, rejection_db(echo.sf));
            let rooms = ROOM_LOSS * self.din.market() * self.din.market() * drowning;
            let clear = self.echo_clear() * libm::expf(-QUIET_LOSS - rooms);
            clear * self.atlas.chance_over(link, echo.sf, self.weaker_db)
        };
        self.atlas.crowds.hearer(echo.spot, relay).map_or(0.0, |hearer| hearer.chance(echo.copies, chance))
    }

    /// The din of other relays, as far as it can spoil a frame over this link. A loud frame survives most.
    fn rivalry(self, link: &Link) -> f32 {
        2.0 * self.din.relays / (1.0 + libm::expf((link.snr_db - RIVAL_DB) / RIVAL_SCALE_DB))
    }

    /// That a market's frame is more than `margin_db` louder than one that comes over this link.
    fn drowning(self, link: &Link, margin_db: f32) -> f32 {
        let excess_db = self.atlas.chatter_db(link.to) - link.snr_db - margin_db;
        1.0 / (1.0 + libm::expf(-excess_db / FADING_SCALE_DB))
    }
}

/// How far a frame may lie below one at another spreading factor.
fn rejection_db(sf: SpreadingFactor) -> f32 {
    [8.0, 11.0, 13.0, 17.0][sf as usize - Sf7 as usize]
}

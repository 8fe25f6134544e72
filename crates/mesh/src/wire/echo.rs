//! A frame may ask to be *echoed*: sent again by a handset, byte for byte, at a higher spreading factor.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::radio::{SpreadingFactor, TURNAROUND};
use harrow_charter::SiteId;

use super::end::{emit_sf, emit_site, parse_sf, parse_site};
use crate::Atlas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// Whose residents are asked. A handset that names its own spot makes the copies itself.
    pub spot: SiteId,
    pub sf: SpreadingFactor,
    pub copies: u8,
    /// Whether the speaker lets go without hearing from a taker.
    pub is_ack: bool,
}

impl Echo {
    pub const COPIES_MAX: u8 = 3;
    /// How many a handset makes itself when it asks a crowd, which may have lost the frame to a collision.
    pub const OWN_COPIES: u8 = 2;
    /// A copy ends in one more byte, outside the seal: how many are still to come.
    pub const MARK_BYTES: usize = 1;

    /// How acks alone are echoed.
    pub fn of_acks(spot: SiteId) -> Self {
        Self { spot, sf: SpreadingFactor::Sf10, copies: 2, is_ack: true }
    }

    /// How long so many copies of a frame take, with the search for a clear channel before each.
    pub fn span(self, frame_bytes: usize, copies: u8) -> Duration {
        (self.sf.time_on_air(frame_bytes + Self::MARK_BYTES) + 4 * TURNAROUND) * copies.into()
    }

    /// Whether a frame of this length can be copied so.
    pub(crate) fn is_sound(self, atlas: &Atlas, frame_bytes: usize) -> bool {
        self.copies > 0 && frame_bytes + Self::MARK_BYTES <= atlas.charter().band.max_frame_bytes
    }

    pub(super) fn emit(self, atlas: &Atlas, speaker: SiteId, out: &mut Writer) {
        if atlas.relay_at(speaker).is_none() {
            out.flag(self.spot == speaker);
        }
        if self.spot != speaker {
            emit_spot(atlas, speaker, self.spot, out);
        }
        out.flag(self.is_ack);
        emit_sf(self.sf, out);
        out.index(self.copies.into(), usize::from(Self::COPIES_MAX) + 1);
    }

    pub(super) fn parse(atlas: &Atlas, speaker: SiteId, input: &mut Reader) -> Result<Self, Malformed> {
        let is_own = atlas.relay_at(speaker).is_none() && input.flag()?;
        let spot = if is_own { speaker } else { parse_spot(atlas, speaker, input)? };
        let is_ack = input.flag()?;
        Ok(Self {
            spot,
            is_ack,
            sf: parse_sf(input)?,
            copies: input.index(usize::from(Self::COPIES_MAX) + 1)? as u8,
        })
    }
}

pub(super) fn emit_spot(atlas: &Atlas, speaker: SiteId, spot: SiteId, out: &mut Writer) {
    emit_site(atlas, spot, usual_spots(atlas, speaker), out);
}

pub(super) fn parse_spot(atlas: &Atlas, speaker: SiteId, input: &mut Reader) -> Result<SiteId, Malformed> {
    let site = parse_site(atlas, usual_spots(atlas, speaker), input)?;
    atlas.relay_at(site).map_or(Ok(site), |_| Err(Malformed))
}

/// The spots that hear a speaker by the survey. An added relay has none, since a node that lags does not know its links.
fn usual_spots(atlas: &Atlas, speaker: SiteId) -> impl Iterator<Item = SiteId> + Clone {
    let is_founding = atlas.relay_at(speaker).is_none_or(|relay| atlas.was_surveyed(relay));
    atlas.surveyed().spot_links(speaker).iter().filter(move |_| is_founding).map(|link| link.to)
}

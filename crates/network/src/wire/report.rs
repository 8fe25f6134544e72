//! What a relay tells its neighbours about itself and the relays around it.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::SiteId;
use harrow_charter::parcel::Congestion;

use super::{emit_site, parse_site};
use crate::Atlas;
use crate::params::{HOLD_MAX, HOLD_MIN};
use harrow_base::Duration;

/// How busy a relay is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// Up to [`Self::FULL`], the tenths of its budget that it is using. Above that, its backlog doubles with each level.
    pub level: u8,
    /// Its congestion for expedited packets, in fifteenths.
    expedited: u8,
}

impl Load {
    pub const FULL: u8 = 10;
    pub const DOWN: Self = Self { level: 15, expedited: 15 };
    /// In a report, a relay that the speaker has no news of.
    const UNKNOWN: Self = Self { level: 15, expedited: 0 };

    pub fn new(level: u8, congestion: f32) -> Self {
        Self { level: level.min(Self::DOWN.level - 1), expedited: Congestion::from_share(congestion).0 }
    }

    /// 1 when the budget is just spent.
    pub fn share(self) -> f32 {
        f32::from(self.level) / f32::from(Self::FULL)
    }

    /// How long a relay with this load holds an ack or a standard packet, so that it shares a frame.
    pub fn hold(self) -> Duration {
        let share = self.share().min(1.0);
        HOLD_MIN + HOLD_MAX.mul_f32(share * share)
    }

    pub fn congestion(self) -> f32 {
        Congestion(self.expedited).share()
    }

    pub(super) fn emit(self, to: &mut Writer) {
        to.fixed(self.level.into(), 4);
        to.fixed(self.expedited.into(), Congestion::BITS);
    }

    pub(super) fn parse(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { level: from.fixed(4)? as u8, expedited: from.fixed(Congestion::BITS)? as u8 })
    }
}

/// A link of the speaker's that costs two to the power `doublings` times what the survey says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WeakLink {
    pub to: SiteId,
    pub doublings: u8,
}

/// The speaker's idea of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date {
    /// In seconds since the founding.
    pub time_s: u32,
    /// If not, it stems only from clocks that have lost the date.
    pub is_known: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub date: Date,
    /// Whether the market that is nearest to the speaker is open.
    pub is_market_open: bool,
    /// One for each of the relays nearest to the speaker, in an order that all work out from the charter.
    pub loads: Vec<Option<Load>>,
    pub weak_links: Vec<WeakLink>,
}

impl Report {
    pub const WEAK_LINKS_MAX: usize = 3;

    pub(super) fn emit(&self, to: &mut Writer, atlas: &Atlas) {
        to.fixed(self.date.time_s.into(), 32);
        to.flag(self.date.is_known);
        to.flag(self.is_market_open);
        self.loads.iter().for_each(|load| load.unwrap_or(Load::UNKNOWN).emit(to));
        to.index(self.weak_links.len(), Self::WEAK_LINKS_MAX + 1);
        for link in &self.weak_links {
            emit_site(to, link.to, atlas);
            to.fixed(link.doublings.into(), 3);
        }
    }

    pub(super) fn parse(from: &mut Reader, speaker: SiteId, atlas: &Atlas) -> Result<Self, Malformed> {
        let date = Date { time_s: from.fixed(32)? as u32, is_known: from.flag()? };
        let is_market_open = from.flag()?;
        let load = |_| Ok(Some(Load::parse(from)?).filter(|&load| load != Load::UNKNOWN));
        let loads = atlas.reported_by(speaker).iter().map(load).collect::<Result<_, _>>()?;
        let count = from.index(Self::WEAK_LINKS_MAX + 1)?;
        let link = |_| Ok(WeakLink { to: parse_site(from, atlas)?, doublings: from.fixed(3)? as u8 });
        Ok(Self { date, is_market_open, loads, weak_links: (0..count).map(link).collect::<Result<_, _>>()? })
    }
}

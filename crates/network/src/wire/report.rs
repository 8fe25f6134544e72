//! What a relay tells its neighbours about itself and the relays around it.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::SiteId;
use harrow_charter::parcel::Congestion;

use super::{emit_site, parse_site};
use crate::Atlas;
use crate::params::{BACKLOG_UNIT_S, HOLD_MAX, HOLD_MIN};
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
        #[rustfmt::skip] let share = libm::powf(share, harrow_base::knob(55, 2.0) / 2.0) * libm::sqrtf(harrow_base::knob(54, 1.0)); // PROBE
        HOLD_MIN + HOLD_MAX.mul_f32(share * share)
    }

    /// About how long a standard packet waits for this relay to earn its airtime.
    pub fn queueing_s(self) -> f32 {
        self.level.checked_sub(Self::FULL).map_or(0.0, |above| BACKLOG_UNIT_S * f32::from(1u8 << above))
    }

    /// The load of one relay at which a packet would wait about this long.
    pub fn with_queueing(queueing_s: f32) -> Self {
        let above = libm::log2f(queueing_s.max(1.0) / BACKLOG_UNIT_S);
        Self::new(if above < 0.0 { 0 } else { Self::FULL + (above + 0.5) as u8 }, 0.0)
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

/// A relay's word on those of its links that are not as surveyed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advertisement {
    pub relay: SiteId,
    pub age_minutes: u8,
    /// The other end of each, in rising order, and how much stronger than surveyed the link is.
    pub offsets_db: Vec<(SiteId, i8)>,
}

impl Advertisement {
    pub const LINKS_MAX: usize = 20;

    fn emit(&self, to: &mut Writer, atlas: &Atlas) {
        emit_site(to, self.relay, atlas);
        to.number(self.age_minutes.into(), 3);
        to.number(self.offsets_db.len() as u64, 1);
        let mut next = 0;
        for &(site, offset_db) in &self.offsets_db {
            to.number((site.index() - next) as u64, 1);
            to.flag(offset_db < 0);
            to.number(offset_db.unsigned_abs().into(), 3);
            next = site.index() + 1;
        }
    }

    fn parse(from: &mut Reader, atlas: &Atlas) -> Result<Self, Malformed> {
        let (relay, age_minutes, count) = (parse_site(from, atlas)?, from.small(3)?, from.small::<usize>(1)?);
        let (mut offsets_db, mut next) = (Vec::new(), 0);
        for _ in 0..count {
            let index = next + usize::from(from.small::<u16>(1)?);
            let (is_weaker, size_db) = (from.flag()?, from.small::<i8>(3)?);
            if index >= atlas.site_count() || SiteId::at(index) == relay {
                return Err(Malformed);
            }
            offsets_db.push((SiteId::at(index), if is_weaker { -size_db } else { size_db }));
            next = index + 1;
        }
        let is_sound = atlas.is_relay(relay) && count <= Self::LINKS_MAX;
        is_sound.then_some(Self { relay, age_minutes, offsets_db }).ok_or(Malformed)
    }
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
    /// If the market that is nearest to the speaker is open, the queues on the way there, as if they were one relay's.
    pub to_market: Option<Load>,
    /// One for each of the relays nearest to the speaker, in an order that all work out from the charter.
    pub loads: Vec<Option<Load>>,
    pub advertisements: Vec<Advertisement>,
}

impl Report {
    pub const ADVERTISEMENTS_MAX: usize = 3;

    pub(super) fn emit(&self, to: &mut Writer, atlas: &Atlas) {
        to.fixed(self.date.time_s.into(), 32);
        to.flag(self.date.is_known);
        to.flag(self.to_market.is_some());
        self.to_market.inspect(|load| load.emit(to));
        self.loads.iter().for_each(|load| load.unwrap_or(Load::UNKNOWN).emit(to));
        to.index(self.advertisements.len(), Self::ADVERTISEMENTS_MAX + 1);
        self.advertisements.iter().for_each(|advertisement| advertisement.emit(to, atlas));
    }

    pub(super) fn parse(from: &mut Reader, speaker: SiteId, atlas: &Atlas) -> Result<Self, Malformed> {
        let date = Date { time_s: from.fixed(32)? as u32, is_known: from.flag()? };
        let to_market = from.flag()?.then(|| Load::parse(from)).transpose()?;
        let load = |_| Ok(Some(Load::parse(from)?).filter(|&load| load != Load::UNKNOWN));
        let loads = atlas.reported_by(speaker).iter().map(load).collect::<Result<_, _>>()?;
        let count = from.index(Self::ADVERTISEMENTS_MAX + 1)?;
        let advertisements =
            (0..count).map(|_| Advertisement::parse(from, atlas)).collect::<Result<_, _>>()?;
        Ok(Self { date, to_market, loads, advertisements })
    }
}

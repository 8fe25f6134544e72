//! The clear start of a frame: who speaks, and enough for a handset to see that it is not meant.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, MemberId, RelayId, SiteId};

use super::Pocket;
use crate::Atlas;
use crate::airtime::Scarcity;

/// Frames are stamped in this unit. No frame is as short, so no two of one radio share a stamp.
pub const TICK: Duration = Duration::from_micros(31_250);
/// A stamp is read as the nearest tick that fits it, so dates may be a minute apart.
const STAMP_BITS: u32 = 12;
pub const STAMP_CYCLE: Duration = TICK.saturating_mul(1 << STAMP_BITS);
const HINT_BITS: u32 = 7;

/// A radio, by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    Relay(RelayId),
    Pocket(Pocket),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speaker {
    Relay { id: RelayId, scarcity: Scarcity },
    Handset { id: HandsetId, spot: SiteId, hint: Hint },
    Guest { member: MemberId, number: u16, spot: SiteId, hint: Hint },
}

impl Speaker {
    pub fn pocket(self) -> Option<Pocket> {
        if let Who::Pocket(pocket) = self.who() { Some(pocket) } else { None }
    }

    pub fn who(self) -> Who {
        match self {
            Self::Relay { id, .. } => Who::Relay(id),
            Self::Handset { id, .. } => Who::Pocket(Pocket::Handset(id)),
            Self::Guest { number, .. } => Who::Pocket(Pocket::Guest(number)),
        }
    }

    pub fn site(self) -> SiteId {
        match self {
            Self::Relay { id, .. } => id.into(),
            Self::Handset { spot, .. } | Self::Guest { spot, .. } => spot,
        }
    }
}

/// Which handsets should trouble to open a handset's frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint(u8);

impl Hint {
    pub const ALL: Self = Self(0);
    pub const NONE: Self = Self(1);
    /// For all who are in a room that is on the common channel. The few whose own hint it is open it for nothing.
    pub const ROOM: Self = Self(2);

    /// For all who live in one village.
    pub fn of_village(village: SiteId) -> Self {
        Self::of(Pocket::Guest(village.0))
    }

    pub fn of(pocket: Pocket) -> Self {
        let number = match pocket {
            Pocket::Handset(id) => id.0,
            Pocket::Guest(number) => number.into(),
        };
        Self(2 + (number % ((1 << HINT_BITS) - 2)) as u8)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub speaker: Speaker,
    stamp: u16,
}

impl Header {
    pub fn new(speaker: Speaker, now: Time) -> Self {
        Self { speaker, stamp: (ticks(now) % (1 << STAMP_BITS)) as u16 }
    }

    /// The speaker's date, in ticks. For a frame that is replayed late this is wrong, and the seal fails.
    pub fn ticks(self, now: Time) -> u64 {
        let earliest = ticks(now).saturating_sub(1 << (STAMP_BITS - 1));
        earliest + u64::from(self.stamp).wrapping_sub(earliest) % (1 << STAMP_BITS)
    }

    pub fn emit(self, atlas: &Atlas) -> Vec<u8> {
        let charter = atlas.charter();
        let mut out = Writer::new();
        out.index(self.speaker.site().index(), charter.survey.sites.len());
        out.fixed(self.stamp.into(), STAMP_BITS);
        match self.speaker {
            Speaker::Relay { scarcity, .. } => out.fixed(scarcity.level().into(), Scarcity::BITS),
            Speaker::Handset { id, hint, .. } => {
                out.fixed(hint.0.into(), HINT_BITS);
                out.flag(false);
                out.index(id.index(), charter.capacity().handsets);
            }
            Speaker::Guest { member, number, hint, .. } => {
                out.fixed(hint.0.into(), HINT_BITS);
                out.flag(true);
                out.index(member.index(), charter.capacity().members);
                out.fixed(number.into(), 16);
            }
        }
        out.finish()
    }

    /// The header, and how many bytes it took.
    pub fn parse(atlas: &Atlas, bytes: &[u8]) -> Result<(Self, usize), Malformed> {
        let charter = atlas.charter();
        let mut input = Reader::new(bytes);
        let site = SiteId::at(input.index(charter.survey.sites.len())?);
        let stamp = input.fixed(STAMP_BITS)? as u16;
        let speaker = if let Some(id) = atlas.relay_at(site) {
            Speaker::Relay { id, scarcity: Scarcity::from_level(input.fixed(Scarcity::BITS)? as u8) }
        } else {
            let hint = Hint(input.fixed(HINT_BITS)? as u8);
            if input.flag()? {
                let member = MemberId::at(input.listed(charter.capacity().members, charter.members.len())?);
                Speaker::Guest { member, number: input.fixed(16)? as u16, spot: site, hint }
            } else {
                Speaker::Handset {
                    id: HandsetId::at(input.listed(charter.capacity().handsets, charter.handsets.len())?),
                    spot: site,
                    hint,
                }
            }
        };
        Ok((Self { speaker, stamp }, bytes.len() - input.bits_left() / 8))
    }
}

fn ticks(now: Time) -> u64 {
    now.as_micros() / TICK.as_micros() as u64
}

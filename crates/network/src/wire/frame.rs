//! A frame: who speaks, the acks that it owes, perhaps a load report, and any number of packets.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::radio::SpreadingFactor;
use harrow_charter::parcel::Class;
use harrow_charter::{FRAME_VERSION, SiteId};

use super::{Load, Packet, Report, TAG_BYTES, emit_site, parse_site};
use crate::Atlas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speaker {
    Relay(Load),
    /// A handset that `solicits` asks any relay for a beacon.
    Handset {
        listens: SpreadingFactor,
        solicits: bool,
    },
}

/// Names one packet on one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AckId(pub u16);

impl AckId {
    /// A crowd that repeats a packet has not taken custody, so it claims it under another name. It is its own inverse.
    pub fn for_repeater(self) -> Self {
        Self(self.0 ^ 1)
    }

    const BITS: u32 = 14;

    pub fn of(packet_id: u64, sender: SiteId, detours: u8) -> Self {
        let hop = u64::from(sender.0) << 8 | u64::from(detours);
        // Mixed twice, or two packets that share a name on one hop would share one on most hops.
        let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self((mix(mix(packet_id ^ hop << 16)) >> (64 - Self::BITS)) as u16)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub id: AckId,
    /// A crowd that is to say it again, since the one handset that waits for it would seldom hear the speaker.
    pub repeater: Option<SiteId>,
}

/// A packet, and who is to act on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub packet: Packet,
    /// Forwarding candidates, best first. The first that hears the packet takes custody of it.
    pub candidates: Vec<SiteId>,
    /// Crowds that are to broadcast it again, loudly enough for relays far off to hear.
    pub repeaters: Vec<SiteId>,
}

impl Entry {
    pub const CANDIDATES_MAX: usize = 3;
    pub const REPEATERS_MAX: usize = 2;

    fn emit(&self, to: &mut Writer, atlas: &Atlas) {
        self.packet.emit(to, atlas);
        let is_usual = self.candidates.len() == 1 && self.repeaters.is_empty();
        to.flag(is_usual);
        if !is_usual {
            to.index(self.candidates.len(), Self::CANDIDATES_MAX + 1);
            to.index(self.repeaters.len(), Self::REPEATERS_MAX + 1);
        }
        self.candidates.iter().chain(&self.repeaters).for_each(|&site| emit_site(to, site, atlas));
    }

    fn parse(from: &mut Reader, atlas: &Atlas) -> Result<Self, Malformed> {
        let packet = Packet::parse(from, atlas)?;
        let counts = match from.flag()? {
            true => (1, 0),
            false => (from.index(Self::CANDIDATES_MAX + 1)?, from.index(Self::REPEATERS_MAX + 1)?),
        };
        let mut sites = |count| (0..count).map(|_| parse_site(from, atlas)).collect::<Result<Vec<_>, _>>();
        Ok(Self { packet, candidates: sites(counts.0)?, repeaters: sites(counts.1)? })
    }

    pub fn bits(&self, atlas: &Atlas) -> usize {
        let mut writer = Writer::new();
        self.emit(&mut writer, atlas);
        1 + writer.len_bits()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The relay, or the spot where the handset thinks that it is.
    pub site: SiteId,
    pub speaker: Speaker,
    pub report: Option<Report>,
    pub acks: Vec<Ack>,
    pub entries: Vec<Entry>,
}

impl Frame {
    fn emit(&self, atlas: &Atlas) -> Writer {
        let mut to = Writer::new();
        to.number(atlas.charter().frame_version.into(), 0);
        emit_site(&mut to, self.site, atlas);
        match self.speaker {
            Speaker::Relay(load) => {
                load.emit(&mut to);
                to.flag(self.report.is_some());
                self.report.iter().for_each(|report| report.emit(&mut to, atlas));
            }
            Speaker::Handset { listens, solicits } => {
                to.number(listens as u64 - SpreadingFactor::Sf7 as u64, 0);
                to.flag(solicits);
            }
        }
        for ack in &self.acks {
            to.flag(true);
            to.fixed(ack.id.0.into(), AckId::BITS);
            to.flag(ack.repeater.is_some());
            ack.repeater.inspect(|&site| emit_site(&mut to, site, atlas));
        }
        to.flag(false);
        for entry in &self.entries {
            to.flag(true);
            entry.emit(&mut to, atlas);
        }
        to.flag(false);
        to
    }

    /// Reads a frame that has been opened.
    pub fn parse(plain: &[u8], atlas: &Atlas) -> Result<Self, Malformed> {
        let mut from = Reader::new(plain);
        if from.number(0)? > FRAME_VERSION.into() {
            return Err(Malformed);
        }
        let site = parse_site(&mut from, atlas)?;
        let (speaker, report) = if atlas.is_relay(site) {
            let speaker = Speaker::Relay(Load::parse(&mut from)?);
            (speaker, from.flag()?.then(|| Report::parse(&mut from, site, atlas)).transpose()?)
        } else {
            let listens = *SpreadingFactor::ALL.get(from.small::<usize>(0)?).ok_or(Malformed)?;
            (Speaker::Handset { listens, solicits: from.flag()? }, None)
        };
        let mut frame = Self { site, speaker, report, acks: Vec::new(), entries: Vec::new() };
        while from.flag()? {
            let id = AckId(from.fixed(AckId::BITS)? as u16);
            let repeater = from.flag()?.then(|| parse_site(&mut from, atlas)).transpose()?;
            frame.acks.push(Ack { id, repeater });
        }
        // A packet may name a handset of a later edition of the charter. What came before it still counts.
        while from.flag()? {
            let Ok(entry) = Entry::parse(&mut from, atlas) else { break };
            frame.entries.push(entry);
        }
        Ok(frame)
    }

    pub fn seal(&self, atlas: &Atlas) -> Vec<u8> {
        atlas.key.seal(self.emit(atlas).finish())
    }

    pub fn open(sealed: &[u8], atlas: &Atlas) -> Result<Self, Malformed> {
        Self::parse(atlas.key.open(sealed, &mut [0; 256])?, atlas)
    }

    /// Whether these bytes are a frame of this exchange, in a later version than this software reads.
    pub fn is_newer(sealed: &[u8], atlas: &Atlas) -> bool {
        let version = atlas.key.open(sealed, &mut [0; 256]).and_then(|plain| Reader::new(plain).number(0));
        version.is_ok_and(|version| version > FRAME_VERSION.into())
    }

    /// Its length on the air.
    pub fn bits(&self, atlas: &Atlas) -> usize {
        self.emit(atlas).len_bits() + 8 * TAG_BYTES
    }

    pub fn class(&self) -> Option<Class> {
        self.entries.iter().map(|entry| entry.packet.class).min()
    }
}

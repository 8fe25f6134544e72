//! A packet is a parcel, or a fragment of one, with what the network needs to carry it.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::parcel::{Class, Congestion};
use harrow_charter::{HandsetId, RelayId, SEATS, SiteId, WardId};

use super::{emit_site, parse_site};
use crate::{Atlas, Port};

const PORTS: [Port; 3] = [Port::Payments, Port::Texts, Port::Location];
const CLASSES: [Class; 3] = [Class::Expedited, Class::Standard, Class::Bulk];

/// A packet's source or destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    /// With the spot where it is thought to be.
    Handset(HandsetId, SiteId),
    /// Both ends of a broadcast.
    Anyone,
    Relay(RelayId),
    /// Any one of these seats.
    Seats(WardId, u8),
    Guest(u16, SiteId),
    /// Everyone at a spot.
    Spot(SiteId),
}

impl End {
    /// Where a handset or a crowd is.
    pub fn spot(self) -> Option<SiteId> {
        match self {
            Self::Handset(_, spot) | Self::Guest(_, spot) | Self::Spot(spot) => Some(spot),
            Self::Anyone | Self::Relay(_) | Self::Seats(..) => None,
        }
    }

    /// The same for one device, wherever it is.
    pub fn name(self) -> u64 {
        match self {
            Self::Handset(handset, _) => handset.0.into(),
            Self::Anyone => 1 << 32,
            Self::Relay(relay) => 2 << 32 | u64::from(relay.0),
            Self::Seats(ward, seats) => 3 << 32 | u64::from(ward.0) << 8 | u64::from(seats),
            Self::Guest(number, _) => 4 << 32 | u64::from(number),
            Self::Spot(spot) => 5 << 32 | u64::from(spot.0),
        }
    }

    fn emit(self, to: &mut Writer, atlas: &Atlas) {
        let charter = atlas.charter();
        to.flag(!matches!(self, Self::Handset(..)));
        match self {
            Self::Handset(handset, spot) => {
                to.index(handset.index(), charter.capacity().handsets);
                // A handset is nearly always at home or at its market.
                let home = atlas.home(handset);
                to.flag(spot != home);
                if spot != home {
                    let is_elsewhere = Some(spot) != atlas.nearest_market(home);
                    to.flag(is_elsewhere);
                    if is_elsewhere {
                        emit_site(to, spot, atlas);
                    }
                }
            }
            Self::Anyone => to.index(0, 5),
            Self::Relay(relay) => {
                to.index(1, 5);
                to.index(relay.index(), charter.relays.len());
            }
            Self::Seats(ward, seats) => {
                to.index(2, 5);
                to.index(ward.index(), charter.wards.len());
                to.fixed(seats.into(), SEATS as u32);
            }
            Self::Guest(number, spot) => {
                to.index(3, 5);
                to.fixed(number.into(), 16);
                emit_site(to, spot, atlas);
            }
            Self::Spot(spot) => {
                to.index(4, 5);
                emit_site(to, spot, atlas);
            }
        }
    }

    fn parse(from: &mut Reader, atlas: &Atlas) -> Result<Self, Malformed> {
        let charter = atlas.charter();
        let spot = |from: &mut Reader| {
            parse_site(from, atlas).ok().filter(|&it| !atlas.is_relay(it)).ok_or(Malformed)
        };
        if !from.flag()? {
            let handset = HandsetId::at(from.listed(charter.capacity().handsets, charter.handsets.len())?);
            let home = atlas.home(handset);
            let spot = match from.flag()? {
                false => home,
                true if from.flag()? => spot(from)?,
                true => atlas.nearest_market(home).ok_or(Malformed)?,
            };
            return Ok(Self::Handset(handset, spot));
        }
        Ok(match from.index(5)? {
            0 => Self::Anyone,
            1 => Self::Relay(RelayId::at(from.index(charter.relays.len())?)),
            2 => Self::Seats(WardId::at(from.index(charter.wards.len())?), from.fixed(SEATS as u32)? as u8),
            3 => Self::Guest(from.fixed(16)? as u16, spot(from)?),
            _ => Self::Spot(spot(from)?),
        })
    }
}

/// Which part of a longer parcel a packet holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// A hash of the whole parcel, so fragments of two sendings make one.
    pub parcel: u16,
    pub index: u8,
    pub count: u8,
}

impl Fragment {
    pub const COUNT_MAX: usize = 32;
    pub const PARCEL_BITS: u32 = 10;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    pub port: Port,
    pub class: Class,
    pub source: End,
    pub destination: End,
    /// Tells a parcel from an earlier sending of the same bytes, which forwarders would take for a duplicate.
    pub serial: u8,
    pub fragment: Option<Fragment>,
    /// How many hops have taken it no nearer. Every loop has one, so a packet that comes again with no more of
    /// them is a duplicate.
    pub detours: u8,
    /// Its recipient was not found away from home, so older word of their place is not to be followed.
    pub was_missed: bool,
    pub congestion: Congestion,
    pub payload: Vec<u8>,
}

impl Packet {
    pub const SERIALS: u8 = 4;
    pub const DETOURS_MAX: u8 = 30;

    /// The same at every hop.
    pub fn id(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.source.name().to_be_bytes()).update(&self.destination.name().to_be_bytes());
        // Two parcels can have a fragment's bytes in common, and each needs its own.
        let (parcel, index) = self.fragment.map_or((0, 0), |fragment| (fragment.parcel, fragment.index));
        hasher.update(&parcel.to_be_bytes());
        let hash =
            hasher.update(&[self.port as u8, self.class as u8, index]).update(&self.payload).finalize();
        let content = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        content / u64::from(Self::SERIALS) * u64::from(Self::SERIALS) + u64::from(self.serial)
    }

    pub(super) fn emit(&self, to: &mut Writer, atlas: &Atlas) {
        let is_text = (self.port, self.class) == (Port::Texts, Class::Standard);
        to.flag(is_text);
        if !is_text {
            to.index(self.port as usize, PORTS.len());
            to.index(self.class as usize, CLASSES.len());
        }
        self.destination.emit(to, atlas);
        if self.destination != End::Anyone {
            self.source.emit(to, atlas);
            to.number(self.detours.into(), 0);
        }
        if self.class == Class::Expedited {
            to.fixed(self.congestion.0.into(), Congestion::BITS);
        }
        let is_rare = self.serial > 0 || self.was_missed || self.fragment.is_some();
        to.flag(is_rare);
        if is_rare {
            to.index(self.serial.into(), Self::SERIALS.into());
            to.flag(self.was_missed);
            to.flag(self.fragment.is_some());
        }
        if let Some(Fragment { parcel, index, count }) = self.fragment {
            to.fixed(parcel.into(), Fragment::PARCEL_BITS);
            to.number((count - 2).into(), 0);
            to.index(index.into(), count.into());
        }
        to.number(self.payload.len() as u64, 4);
        to.bytes(&self.payload);
    }

    pub(super) fn parse(from: &mut Reader, atlas: &Atlas) -> Result<Self, Malformed> {
        let (port, class) = match from.flag()? {
            true => (Port::Texts, Class::Standard),
            false => (PORTS[from.index(PORTS.len())?], CLASSES[from.index(CLASSES.len())?]),
        };
        let destination = End::parse(from, atlas)?;
        let (source, detours) = match destination {
            End::Anyone => (End::Anyone, 0),
            _ => (End::parse(from, atlas)?, from.small(0)?),
        };
        let congestion =
            Congestion(if class == Class::Expedited { from.fixed(Congestion::BITS)? as u8 } else { 0 });
        let (mut serial, mut was_missed, mut fragment) = (0, false, None);
        if from.flag()? {
            (serial, was_missed) = (from.index(Self::SERIALS.into())? as u8, from.flag()?);
            if from.flag()? {
                let parcel = from.fixed(Fragment::PARCEL_BITS)? as u16;
                let count =
                    Some(2 + usize::from(from.small::<u8>(0)?)).filter(|&it| it <= Fragment::COUNT_MAX);
                let count = count.ok_or(Malformed)?;
                fragment = Some(Fragment { parcel, index: from.index(count)? as u8, count: count as u8 });
            }
        }
        let length = from.small(4)?;
        let payload = from.bytes(length)?;
        if detours > Self::DETOURS_MAX || payload.len() > atlas.payload_bytes_max {
            return Err(Malformed);
        }
        Ok(Self {
            port,
            class,
            source,
            destination,
            serial,
            fragment,
            detours,
            was_missed,
            congestion,
            payload,
        })
    }
}

//! The encrypted part of a frame: acks, then the label of each piece, then the pieces' bytes, then perhaps a head.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::radio::SpreadingFactor;
use harrow_charter::{RelayId, SiteId};

use super::echo::{emit_spot, parse_spot};
use super::end::{emit_sf, emit_site, parse_sf, parse_site};
use super::{Attestation, Echo, End, Exit, Head, JamAges, Outage, Piece, Place, Speaker, TAG_BYTES, Who};
use crate::Atlas;

/// A lost frame is taken for heard about once in 10,000 hops, which the ends then mend.
pub const RECEIPT_BITS: u32 = 14;
pub const PROOF_BITS: u32 = 16;
/// Five bits for the length of an ack, seven for most texts.
const LENGTH_ORDER: u32 = 4;

/// Names a frame by the start of its tag. Saying it means "I have every piece of that frame that named me".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt(pub u16);

impl Receipt {
    pub(super) fn of(tag: [u8; TAG_BYTES]) -> Self {
        Self(u16::from_be_bytes([tag[0], tag[1]]) >> (16 - RECEIPT_BITS))
    }
}

/// One to four relays, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Takers([Option<RelayId>; Self::MAX]);

impl Takers {
    pub const MAX: usize = 4;

    pub fn iter(self) -> impl Iterator<Item = RelayId> {
        self.0.into_iter().flatten()
    }

    pub fn place_of(self, relay: RelayId) -> Option<usize> {
        self.iter().position(|taker| taker == relay)
    }

    pub(super) fn emit(self, atlas: &Atlas, speaker: SiteId, echo: Option<Echo>, out: &mut Writer) {
        out.index(self.iter().count() - 1, Self::MAX);
        self.iter().for_each(|taker| emit_relay(atlas, speaker, echo, taker, out));
    }

    pub(super) fn parse(
        atlas: &Atlas,
        speaker: SiteId,
        echo: Option<Echo>,
        input: &mut Reader,
    ) -> Result<Self, Malformed> {
        (0..=input.index(Self::MAX)?).map(|_| parse_relay(atlas, speaker, echo, input)).collect()
    }
}

impl FromIterator<RelayId> for Takers {
    fn from_iter<I: IntoIterator<Item = RelayId>>(relays: I) -> Self {
        let mut relays = relays.into_iter();
        Self(core::array::from_fn(|_| relays.next()))
    }
}

/// Who is to take a piece from this frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    /// `far` takes it if it hears it. `near` takes it too, and lets go once it hears `far`'s ack.
    Relay { near: RelayId, far: Option<RelayId> },
    /// The first of these that hears it.
    Any(Takers),
    /// The handset that it is for.
    Pocket,
    /// Whoever hears it. Nobody acks.
    All,
}

impl Hop {
    /// Those that it names, in the order of a handset's proofs.
    pub fn relays(self) -> impl Iterator<Item = RelayId> {
        match self {
            Self::Relay { near, far } => Takers([Some(near), far, None, None]).iter(),
            Self::Any(takers) => takers.iter(),
            Self::Pocket | Self::All => Takers([None; Takers::MAX]).iter(),
        }
    }

    /// A relay is named by its place among those that hear the speaker, and a taker among those that hear the echo.
    fn emit(self, atlas: &Atlas, speaker: SiteId, echo: Option<Echo>, out: &mut Writer) {
        out.flag(matches!(self, Self::Relay { .. }));
        let (near, far) = match self {
            Self::Relay { near, far } => (near, far),
            Self::Any(takers) => {
                out.fixed(0b01, 2);
                return takers.emit(atlas, speaker, echo, out);
            }
            Self::Pocket => return out.fixed(0b1, 1),
            _ => return out.fixed(0b00, 2),
        };
        emit_relay(atlas, speaker, None, near, out);
        out.flag(far.is_some());
        if let Some(far) = far {
            emit_relay(atlas, speaker, None, far, out);
        }
    }

    fn parse(
        atlas: &Atlas,
        speaker: SiteId,
        echo: Option<Echo>,
        input: &mut Reader,
    ) -> Result<Self, Malformed> {
        if !input.flag()? {
            if input.flag()? {
                return Ok(Self::Pocket);
            } else if !input.flag()? {
                return Ok(Self::All);
            }
            return Takers::parse(atlas, speaker, echo, input).map(Self::Any);
        }
        let near = parse_relay(atlas, speaker, None, input)?;
        let far = if input.flag()? { Some(parse_relay(atlas, speaker, None, input)?) } else { None };
        Ok(Self::Relay { near, far })
    }
}

/// Those that the survey has as hearers of a frame or of its echo. Only founding relays count, so that all editions agree.
fn usual_takers(atlas: &Atlas, speaker: SiteId, echo: Option<Echo>) -> impl Iterator<Item = SiteId> + Clone {
    let atlas = atlas.surveyed();
    let is_founding = |site: &SiteId| atlas.relay_at(*site).is_none_or(|relay| atlas.was_surveyed(relay));
    let links = if echo.is_none() && is_founding(&speaker) { atlas.relay_links(speaker) } else { &[] };
    let hearers = echo.into_iter().flat_map(|echo| atlas.crowds.hearers(echo.spot));
    links.iter().map(|link| link.to).chain(hearers.map(|it| it.relay.into())).filter(is_founding)
}

fn emit_relay(atlas: &Atlas, speaker: SiteId, echo: Option<Echo>, relay: RelayId, out: &mut Writer) {
    emit_site(atlas, relay.into(), usual_takers(atlas, speaker, echo), out);
}

fn parse_relay(
    atlas: &Atlas,
    speaker: SiteId,
    echo: Option<Echo>,
    input: &mut Reader,
) -> Result<RelayId, Malformed> {
    atlas.relay_at(parse_site(atlas, usual_takers(atlas, speaker, echo), input)?).ok_or(Malformed)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wariness {
    /// The speaker wants a code in every frame that it is to heed.
    pub is_wary: bool,
    /// For the hearers that have said the same.
    pub codes: Vec<u8>,
}

impl Wariness {
    pub const CODES_MAX: usize = 7;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Body {
    /// Handsets only: the spreading factor that the speaker listens at.
    pub listening: SpreadingFactor,
    /// Handsets only: asks any relay to say something, so that the speaker can tell where it is.
    pub hail: bool,
    /// Handsets only: shows each relay that is named whose share the frame draws on.
    pub proofs: Vec<u16>,
    /// Relays only, and only once someone has posed as one.
    pub wariness: Option<Wariness>,
    /// Relays only.
    pub outage: Option<Outage>,
    /// Relays only.
    pub exit: Option<Exit>,
    /// Relays only.
    pub jams: JamAges,
    /// Only beside word of a jam or a market.
    pub attestation: Option<Attestation>,
    pub echo: Option<Echo>,
    /// Relays only: the spot that is to echo the acks alone, in a frame of its own.
    pub ack_echo: Option<SiteId>,
    pub acks: Vec<Receipt>,
    pub pieces: Vec<(Hop, Piece)>,
    pub head: Option<Head>,
}

impl Default for Body {
    fn default() -> Self {
        let (proofs, acks, pieces) = Default::default();
        Self {
            listening: SpreadingFactor::Sf7,
            hail: false,
            proofs,
            wariness: None,
            outage: None,
            exit: None,
            jams: JamAges::default(),
            attestation: None,
            echo: None,
            ack_echo: None,
            acks,
            pieces,
            head: None,
        }
    }
}

impl Body {
    /// The speaker, as the end that its own pieces come from.
    pub fn speakers_end(&self, speaker: Speaker) -> End {
        match speaker.who() {
            Who::Pocket(pocket) => End::Pocket(pocket, Place { spot: speaker.site(), sf: self.listening }),
            _ => End::Relay(RelayId(speaker.site().0)),
        }
    }

    pub fn len(&self, atlas: &Atlas, speaker: Speaker) -> usize {
        let bytes: usize = self.pieces.iter().map(|(_, piece)| piece.bytes.len()).sum();
        self.emit_labels(atlas, speaker).len()
            + bytes
            + self.head.map_or(0, |it| it.emit(atlas, speaker).len())
    }

    pub fn emit(&self, atlas: &Atlas, speaker: Speaker) -> Vec<u8> {
        let mut bytes = self.emit_labels(atlas, speaker);
        bytes.extend(self.pieces.iter().flat_map(|(_, piece)| &piece.bytes));
        bytes.extend(self.head.into_iter().flat_map(|it| it.emit(atlas, speaker)));
        bytes
    }

    fn emit_labels(&self, atlas: &Atlas, speaker: Speaker) -> Vec<u8> {
        let mut out = Writer::new();
        if let Speaker::Relay { scarcity, .. } = speaker {
            scarcity.emit_shortage(&mut out);
        }
        if let Who::Pocket(_) = speaker.who() {
            emit_sf(self.listening, &mut out);
            out.flag(self.hail);
            out.index(self.proofs.len(), Takers::MAX + 1);
            for &proof in &self.proofs {
                out.fixed(proof.into(), PROOF_BITS);
            }
        } else {
            out.flag(self.wariness.is_some());
            if let Some(Wariness { is_wary, codes }) = &self.wariness {
                out.flag(*is_wary);
                out.index(codes.len(), Wariness::CODES_MAX + 1);
                out.bytes(codes);
            }
            out.flag(self.outage.is_some());
            self.outage.into_iter().for_each(|outage| outage.emit(atlas, &mut out));
            out.flag(self.exit.is_some());
            self.exit.into_iter().for_each(|exit| exit.emit(atlas, &mut out));
            self.jams.emit(&mut out);
            if self.jams != JamAges::default() {
                out.flag(self.attestation.is_some());
                self.attestation.iter().for_each(|it| it.emit(&mut out));
            }
        }
        out.flag(self.echo.is_some());
        if let Some(echo) = self.echo {
            echo.emit(atlas, speaker.site(), &mut out);
        }
        for receipt in &self.acks {
            out.flag(true);
            out.fixed(receipt.0.into(), RECEIPT_BITS);
        }
        out.flag(false);
        if !self.acks.is_empty() && atlas.relay_at(speaker.site()).is_some() {
            out.flag(self.ack_echo.is_some());
            self.ack_echo.into_iter().for_each(|spot| emit_spot(atlas, speaker.site(), spot, &mut out));
        }
        self.emit_piece_labels(atlas, speaker, &mut out);
        out.finish()
    }

    /// A hop that is the same as the one before is not named again, and the piece that ends the frame needs no length.
    fn emit_piece_labels(&self, atlas: &Atlas, speaker: Speaker, out: &mut Writer) {
        let mut before = None;
        for (index, (hop, piece)) in self.pieces.iter().enumerate() {
            out.flag(true);
            before.into_iter().for_each(|before| out.flag(before == hop));
            if before.replace(hop) != Some(hop) {
                hop.emit(atlas, speaker.site(), self.echo, out);
            }
            piece.emit_label(atlas, self.speakers_end(speaker), out);
            let ends_frame = index + 1 == self.pieces.len() && self.head.is_none();
            out.flag(ends_frame);
            if ends_frame {
                return;
            }
            out.number(piece.bytes.len() as u64, LENGTH_ORDER);
        }
        out.flag(false);
    }

    /// Also completes the speaker's scarcity, for all of which the header has no room.
    pub fn parse(atlas: &Atlas, speaker: &mut Speaker, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        if let Speaker::Relay { scarcity, .. } = speaker {
            scarcity.parse_shortage(&mut input)?;
        }
        let speaker = *speaker;
        let mut body = Self::default();
        if let Who::Pocket(_) = speaker.who() {
            body.listening = parse_sf(&mut input)?;
            body.hail = input.flag()?;
            for _ in 0..input.index(Takers::MAX + 1)? {
                body.proofs.push(input.fixed(PROOF_BITS)? as u16);
            }
        } else {
            if input.flag()? {
                let (is_wary, count) = (input.flag()?, input.index(Wariness::CODES_MAX + 1)?);
                let codes = (0..count).map(|_| Ok(input.fixed(8)? as u8)).collect::<Result<_, _>>()?;
                body.wariness = Some(Wariness { is_wary, codes });
            }
            body.outage = input.flag()?.then(|| Outage::parse(atlas, &mut input)).transpose()?;
            body.exit = input.flag()?.then(|| Exit::parse(atlas, &mut input)).transpose()?;
            body.jams = JamAges::parse(&mut input)?;
            if body.jams != JamAges::default() && input.flag()? {
                body.attestation = Some(Attestation::parse(&mut input)?);
            }
        }
        if input.flag()? {
            body.echo = Some(Echo::parse(atlas, speaker.site(), &mut input)?);
        }
        while input.flag()? {
            body.acks.push(Receipt(input.fixed(RECEIPT_BITS)? as u16));
        }
        if !body.acks.is_empty() && atlas.relay_at(speaker.site()).is_some() && input.flag()? {
            body.ack_echo = Some(parse_spot(atlas, speaker.site(), &mut input)?);
        }
        let mut lengths = Vec::new();
        while lengths.last() != Some(&None) && input.flag()? {
            let hop = match body.pieces.last() {
                Some(&(before, _)) if input.flag()? => before,
                _ => Hop::parse(atlas, speaker.site(), body.echo, &mut input)?,
            };
            body.pieces.push((hop, Piece::parse_label(atlas, body.speakers_end(speaker), &mut input)?));
            lengths.push(if input.flag()? { None } else { Some(input.small(LENGTH_ORDER)?) });
        }
        let mut rest = &bytes[bytes.len() - input.bits_left() / 8..];
        for ((_, piece), length) in body.pieces.iter_mut().zip(lengths) {
            piece.bytes = rest.split_off(..length.unwrap_or(rest.len())).ok_or(Malformed)?.into();
        }
        body.head = (!rest.is_empty()).then(|| Head::parse(atlas, speaker, rest)).transpose()?;
        Ok(body)
    }
}

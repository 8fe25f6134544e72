//! What goes on the air. A frame is a clear [`Header`], an encrypted [`Body`] and a four-byte tag.

mod advertisement;
mod age;
mod body;
mod echo;
mod end;
mod exit;
mod head;
mod header;
mod jam;
mod outage;
mod piece;
mod reserve;
mod seal;
mod summary;
mod time;

pub use advertisement::{Advertisement, Levels};
pub use age::Age;
pub use body::{Body, Hop, PROOF_BITS, RECEIPT_BITS, Receipt, Takers, Wariness};
pub use echo::Echo;
pub use end::{End, Place, Pocket};
pub use exit::Exit;
use harrow_base::bits::{Malformed, width};
use harrow_charter::{Charter, HandsetId, SiteId};
pub use head::Head;
pub use header::{Header, Hint, STAMP_CYCLE, Speaker, TICK, Who};
pub use jam::{Ages, Attestation, JamAges};
pub use outage::Outage;
pub use piece::{AVOID_MAX, Moment, PLACE_PROOF_BITS, Part, Piece, Sharing};
pub use reserve::LeastReserve;
pub(crate) use seal::NetworkKey;
pub use seal::{Opened, Preopened, TAG_BYTES, VERSION, open, open_copy, seal, seal_as, version_of};
pub use summary::{Digest, Summary};
pub use time::{
    TimeAnswer, TimeQuestion, is_about_time, open_time_answer, open_time_question, seal_time_answer,
    seal_time_question,
};

use crate::Atlas;
use crate::airtime::Scarcity;

/// The most that a piece's [`Part`] adds to it.
pub(crate) const PART_BYTES: usize = 5;

/// What a handset's frame to those nearby has to spare, since it names no far end and no relay.
pub(crate) const ONE_HOP_BYTES: usize = 9;

/// Reads a frame that is not encrypted and has no tag, which lets a fuzzer get behind the seal.
pub fn parse_unsealed(atlas: &Atlas, bytes: &[u8]) -> Result<(Header, Body), Malformed> {
    let (mut header, header_bytes) = Header::parse(atlas, bytes)?;
    let body = Body::parse(atlas, &mut header.speaker, &bytes[header_bytes..])?;
    Ok((header, body))
}

/// Whether a piece would fit in a frame of its own from this site.
pub(crate) fn fits_alone(atlas: &Atlas, site: SiteId, hop: Hop, echo: Option<Echo>, piece: &Piece) -> bool {
    let speaker = match (atlas.relay_at(site), piece.from.pocket()) {
        (Some(id), _) => {
            Speaker::Relay { id, scarcity: Scarcity::from_level(Scarcity::BUSY).with_reserve(0.0) }
        }
        (_, Some(Pocket::Guest(number))) => {
            Speaker::Guest { member: harrow_charter::MemberId(0), number, spot: site, hint: Hint::NONE }
        }
        (_, Some(Pocket::Handset(id))) => Speaker::Handset { id, spot: site, hint: Hint::NONE },
        (_, None) => Speaker::Handset { id: HandsetId(0), spot: site, hint: Hint::NONE },
    };
    let proofs = hop.relays().map(|_| 0).filter(|_| atlas.relay_at(site).is_none()).collect();
    let body = Body { echo, proofs, pieces: [(hop, piece.clone())].into(), ..Body::default() };
    frame_bytes(atlas, speaker, &body) <= atlas.charter().band.max_frame_bytes
}

/// The length of a frame, or of its copies if it has any.
pub(crate) fn frame_bytes(atlas: &Atlas, speaker: Speaker, body: &Body) -> usize {
    let header = Header::new(speaker, harrow_base::Time::ZERO).emit(atlas).len();
    header + body.len(atlas, speaker) + TAG_BYTES + body.echo.map_or(0, |_| Echo::MARK_BYTES)
}

/// The room that is left for a parcel on the hop with the longest headers, if so many of its two ends are relays or wards.
pub(crate) fn one_frame_bytes(charter: &Charter, fixed_ends: u32) -> usize {
    let (site, relay) = (width(charter.survey.sites.len()), width(charter.relays.len()));
    let pocket_end = (1 + width(charter.capacity().handsets)).max(5 + 16) + 4 + site;
    let piece = 2 + 2 * relay.min(6) + 26 + pocket_end;
    let from_handset = 20 + site + width(charter.capacity().members) + 16 + 9 + 9 + 2 * PROOF_BITS + piece;
    let from_relay = 20 + site + 8 + 4 + piece + pocket_end + 20 + AVOID_MAX as u32 * relay;
    let saved = fixed_ends * pocket_end.saturating_sub(3 + relay.max(width(charter.wards.len())));
    let bits = from_handset.max(from_relay) - saved;
    charter.band.max_frame_bytes.saturating_sub(TAG_BYTES + bits.div_ceil(8) as usize)
}

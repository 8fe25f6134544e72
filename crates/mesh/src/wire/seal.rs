//! AES-CCM under the network key, with a four-byte tag.
//!
//! The nonce is the speaker's name and clock. It needs no counter on disk, so a restore cannot repeat it.

use alloc::vec::Vec;

use aes::Aes128;
use ccm::aead::{AeadInPlace, KeyInit};
use ccm::consts::{U4, U13};
use harrow_base::Time;
use harrow_base::bits::Malformed;

use super::{Body, Header, Receipt, Speaker};
use crate::Atlas;

pub const TAG_BYTES: usize = 4;

pub struct NetworkKey(ccm::Ccm<Aes128, U4, U13>);

impl NetworkKey {
    pub fn new(network_key: &[u8; 32]) -> Self {
        let key = blake3::derive_key("harrow 2027 frame key", network_key);
        Self(ccm::Ccm::new(key[..16].into()))
    }
}

/// A frame whose seal was sound.
pub struct Opened {
    pub speaker: Speaker,
    pub ticks: u64,
    pub receipt: Receipt,
    pub body: Body,
    /// For a copy, how many more are to come.
    pub copies_left: Option<u8>,
}

impl Opened {
    /// The same for a frame, its copies and its replays.
    pub(crate) fn name(&self) -> u64 {
        self.ticks << 32 | u64::from(self.speaker.site().0) << 16 | u64::from(self.receipt.0)
    }
}

/// The frame's bytes, and the receipt by which it will be acknowledged.
pub fn seal(atlas: &Atlas, now: Time, speaker: Speaker, body: &Body) -> (Vec<u8>, Receipt) {
    let header = Header::new(speaker, now);
    let mut bytes = header.emit(atlas);
    let mut hidden = body.emit(atlas, speaker);
    let nonce = nonce(speaker, header.ticks(now));
    let tag = atlas.key.0.encrypt_in_place_detached(&nonce.into(), &bytes, &mut hidden);
    let tag = tag.expect("a frame is far shorter than CCM's limit");
    bytes.extend(hidden);
    bytes.extend(tag);
    (bytes, Receipt::of(tag.into()))
}

/// Opens a copy that an echo made.
pub fn open_copy(atlas: &Atlas, now: Time, bytes: &[u8]) -> Result<Opened, Malformed> {
    let (&left, bytes) = bytes.split_last().ok_or(Malformed)?;
    let frame = open(atlas, now, bytes)?;
    let is_asked_for = frame.body.echo.is_some_and(|echo| left < echo.copies);
    is_asked_for.then_some(Opened { copies_left: Some(left), ..frame }).ok_or(Malformed)
}

pub fn open(atlas: &Atlas, now: Time, bytes: &[u8]) -> Result<Opened, Malformed> {
    let (bytes, &tag) = bytes.split_last_chunk::<TAG_BYTES>().ok_or(Malformed)?;
    let (header, header_bytes) = Header::parse(atlas, bytes)?;
    let (clear, hidden) = bytes.split_at(header_bytes);
    let mut buffer = [0; 255];
    let plain = buffer.get_mut(..hidden.len()).ok_or(Malformed)?;
    plain.copy_from_slice(hidden);
    let (speaker, ticks) = (header.speaker, header.ticks(now));
    let nonce = nonce(speaker, ticks);
    atlas.key.0.decrypt_in_place_detached(&nonce.into(), clear, plain, &tag.into()).map_err(|_| Malformed)?;
    Ok(Opened {
        speaker,
        ticks,
        receipt: Receipt::of(tag),
        body: Body::parse(atlas, speaker, plain)?,
        copies_left: None,
    })
}

fn nonce(speaker: Speaker, ticks: u64) -> [u8; 13] {
    let (kind, id, number) = match speaker {
        Speaker::Relay { id, .. } => (0, id.0.into(), 0),
        Speaker::Handset { id, .. } => (1, id.0, 0),
        Speaker::Guest { member, number, .. } => (2, member.0, number),
    };
    let mut nonce = [kind; 13];
    nonce[1..5].copy_from_slice(&id.to_le_bytes());
    nonce[5..7].copy_from_slice(&number.to_le_bytes());
    nonce[7..].copy_from_slice(&ticks.to_le_bytes()[..6]);
    nonce
}

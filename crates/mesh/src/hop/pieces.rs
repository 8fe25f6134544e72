//! Long parcels are cut where they start and put together where they end.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Parcel};

use crate::Port;
use crate::wire::{End, PART_BYTES, Part, Piece};

/// How many parcels can be half here at once. The one that has waited longest makes room.
const HALVES_MAX: usize = 48;

/// Empty if the parcel is too long to send at all.
pub fn cut(port: Port, from: End, to: End, parcel: &Parcel, one_frame_bytes: usize) -> Vec<Piece> {
    let piece =
        |part, bytes: &[u8]| Piece { part, ..Piece::new(port, parcel.urgency, from, to, bytes.into()) };
    if parcel.bytes.len() <= one_frame_bytes {
        return [piece(None, &parcel.bytes)].into();
    }
    let chunks = parcel.bytes.chunks(one_frame_bytes.saturating_sub(PART_BYTES).max(1));
    let (Ok(count), true) = (u8::try_from(chunks.len()), parcel.bytes.len() <= Parcel::BYTES_MAX) else {
        return Vec::new();
    };
    let check = Part::check_of(&parcel.bytes);
    chunks.zip(0..).map(|(bytes, index)| piece(Some(Part { check, index, count }), bytes)).collect()
}

#[derive(Default)]
pub struct Halves(BTreeMap<(Option<Address>, Port, u32), Half>);

#[derive(Default)]
struct Half {
    touched: Time,
    parts: BTreeMap<u8, Vec<u8>>,
}

impl Halves {
    /// The whole parcel, if this piece completes it.
    pub fn add(&mut self, now: Time, piece: Piece) -> Option<Vec<u8>> {
        let Some(Part { check, index, count }) = piece.part else { return Some(piece.bytes) };
        let key = (piece.from.address(), piece.port, check);
        let mut half = self.0.remove(&key).unwrap_or_default();
        half.touched = now;
        half.parts.insert(index, piece.bytes);
        if half.parts.values().map(Vec::len).sum::<usize>() > Parcel::BYTES_MAX {
            return None;
        }
        if half.parts.len() >= count.into() {
            let whole: Vec<u8> = half.parts.into_values().flatten().collect();
            return (Part::check_of(&whole) == check).then_some(whole);
        }
        if self.0.len() >= HALVES_MAX {
            let oldest = *self.0.iter().min_by_key(|(_, half)| half.touched)?.0;
            self.0.remove(&oldest);
        }
        self.0.insert(key, half);
        None
    }
}

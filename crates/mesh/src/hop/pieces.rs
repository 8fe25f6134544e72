//! Long parcels are cut where they start and put together where they end. A relay may [halve](Piece::halves) a piece on the way.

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
    let piece = |part, bytes: &[u8]| Piece {
        part,
        class: parcel.class,
        ..Piece::new(port, parcel.urgency, from, to, bytes.into())
    };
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
    /// In order, and none overlaps another.
    parts: Vec<(Part, Vec<u8>)>,
}

impl Half {
    /// A piece takes the place of its own halves.
    fn insert(&mut self, part: Part, bytes: Vec<u8>) {
        let start = self.parts.partition_point(|(other, _)| other.is_before(part));
        let end = self.parts.partition_point(|(other, _)| !part.is_before(*other));
        if self.parts[start..end].iter().all(|(other, _)| other.count >= part.count) {
            self.parts.splice(start..end, [(part, bytes)]);
        }
    }

    fn is_whole(&self) -> bool {
        let finest = self.parts.iter().map(|(part, _)| part.count).max().unwrap_or(1);
        self.parts.iter().map(|(part, _)| finest / part.count).sum::<u8>() == finest
    }
}

impl Halves {
    /// The whole parcel, if this piece completes it.
    pub fn add(&mut self, now: Time, piece: Piece) -> Option<Vec<u8>> {
        let Some(part) = piece.part else { return Some(piece.bytes) };
        let key = (piece.from.address(), piece.port, part.check);
        let mut half = self.0.remove(&key).unwrap_or_default();
        half.touched = now;
        half.insert(part, piece.bytes);
        if half.parts.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > Parcel::BYTES_MAX {
            return None;
        }
        if half.is_whole() {
            let whole: Vec<u8> = half.parts.into_iter().flat_map(|(_, bytes)| bytes).collect();
            return (Part::check_of(&whole) == part.check).then_some(whole);
        }
        if self.0.len() >= HALVES_MAX {
            let oldest = *self.0.iter().min_by_key(|(_, half)| half.touched)?.0;
            self.0.remove(&oldest);
        }
        self.0.insert(key, half);
        None
    }
}

//! Long parcels are cut where they start and put together where they end. A relay may [halve](Piece::halves) a piece on the way.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Parcel};

use crate::Port;
use crate::wire::{End, PART_BYTES, Part, Piece};

/// The memory for parcels that are half here, which is 48 of the longest. The one that has waited longest makes room. Behind
/// two backlogged relays a parcel's pieces come hours apart, so a busy payee has over a hundred short halves at once.
const HALVES_BYTES_MAX: usize = 48 * (Parcel::BYTES_MAX + HALF_BYTES);
/// What one takes beside its pieces' bytes.
const HALF_BYTES: usize = 96;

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

    fn bytes(&self) -> usize {
        self.parts.iter().map(|(_, bytes)| bytes.len()).sum()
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
        if half.bytes() > Parcel::BYTES_MAX {
            return None;
        }
        if half.is_whole() {
            let whole: Vec<u8> = half.parts.into_iter().flat_map(|(_, bytes)| bytes).collect();
            return (Part::check_of(&whole) == part.check).then_some(whole);
        }
        while self.0.values().chain([&half]).map(|it| it.bytes() + HALF_BYTES).sum::<usize>()
            > HALVES_BYTES_MAX
        {
            let oldest = *self.0.iter().min_by_key(|(_, half)| half.touched)?.0;
            self.0.remove(&oldest);
        }
        self.0.insert(key, half);
        None
    }
}

#[cfg(test)]
mod tests {
    use harrow_base::radio::Purpose;
    use harrow_charter::{Class, Urgency};

    use super::*;

    /// How many parcels of two pieces come whole, if all the first pieces come before any second.
    fn whole_of(parcels: u16) -> usize {
        let pieces = Vec::from_iter((0..parcels).map(|number| {
            let (to, bytes) = (Address::Nearby, number.to_le_bytes().repeat(150));
            let (urgency, class, purpose) = (Urgency::Text, Class::Certificate, Purpose::Certificates);
            cut(Port::Ledger, End::Nearby, End::Nearby, &Parcel { to, urgency, class, purpose, bytes }, 180)
        }));
        let mut halves = Halves::default();
        let in_turn = pieces.iter().map(|it| &it[0]).chain(pieces.iter().rev().map(|it| &it[1]));
        in_turn.zip(0..).filter_map(|(it, at)| halves.add(Time::from_secs(at), it.clone())).count()
    }

    #[test]
    fn two_hundred_short_parcels_can_be_half_here_at_once_and_a_thousand_cannot() {
        assert_eq!(whole_of(200), 200);
        assert!(whole_of(1000) < 300);
    }
}

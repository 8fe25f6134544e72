//! A parcel that is longer than a frame travels as fragments, each a packet of its own, and is put together
//! again where it ends.

use alloc::collections::VecDeque;
use alloc::vec;
use alloc::vec::Vec;

use crate::wire::{Fragment, Packet};

const PARCELS_MAX: usize = 24;

/// Into equal parts, since a long frame is likelier to collide.
pub fn split(bytes: &[u8], bytes_max: usize) -> Vec<(Option<Fragment>, Vec<u8>)> {
    let count = bytes.len().div_ceil(bytes_max);
    if count <= 1 {
        return vec![(None, bytes.into())];
    }
    let parcel = name(bytes);
    let fragment = |(index, part): (usize, &[u8])| {
        (Some(Fragment { parcel, index: index as u8, count: count as u8 }), part.into())
    };
    bytes.chunks(bytes.len().div_ceil(count)).enumerate().map(fragment).collect()
}

fn name(bytes: &[u8]) -> u16 {
    let [high, low, ..] = *blake3::hash(bytes).as_bytes();
    u16::from_be_bytes([high, low]) >> (16 - Fragment::PARCEL_BITS)
}

/// The source, the parcel's name and its count of fragments.
type Key = (u64, u16, u8);

/// Parcels that are not whole yet, oldest first.
#[derive(Default)]
pub struct Reassembly(VecDeque<(Key, Vec<Option<Vec<u8>>>)>);

impl Reassembly {
    /// The whole parcel, if this packet completes it.
    pub fn add(&mut self, packet: &Packet) -> Option<Vec<u8>> {
        let Some(Fragment { parcel, index, count }) = packet.fragment else {
            return Some(packet.payload.clone());
        };
        let key = (packet.source.name(), parcel, count);
        let known = self.0.iter().position(|(other, _)| *other == key).and_then(|place| self.0.remove(place));
        let mut parts = known.map_or_else(|| vec![None; count.into()], |(_, parts)| parts);
        parts[usize::from(index)] = Some(packet.payload.clone());
        if parts.iter().all(Option::is_some) {
            return Some(parts.into_iter().flatten().flatten().collect::<Vec<_>>())
                .filter(|it| name(it) == parcel);
        }
        if self.0.len() == PARCELS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((key, parts));
        None
    }
}

//! The payload of a roll: a list of pieces that have been brought by hand.

use alloc::vec::Vec;

use super::Mark;

const HOMEWARD: u16 = 1 << 15;

/// Names a piece and the way that it went. It is longer than a mark, since it is held against many.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry(u16);

impl Entry {
    pub fn of(gist: u64, is_homeward: bool) -> Self {
        Self(gist as u16 & !HOMEWARD | if is_homeward { HOMEWARD } else { 0 })
    }

    pub fn is_homeward(self) -> bool {
        self.0 & HOMEWARD != 0
    }

    pub fn mark(self) -> Mark {
        Mark::of(self.0.into())
    }

    pub fn emit(entries: &[Self]) -> Vec<u8> {
        entries.iter().flat_map(|entry| entry.0.to_le_bytes()).collect()
    }

    pub fn parse(bytes: &[u8]) -> Vec<Self> {
        bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes).map(Self).collect()
    }
}

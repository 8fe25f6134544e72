//! What a traveller has brought by hand. It is the payload of a handset's word of its move.

use alloc::vec::Vec;

use harrow_base::bits::{Reader, Writer};
use harrow_charter::SiteId;

use crate::airtime::Scarcity;

/// A mark is held only against the few pieces that wait to go the traveller's way, and it most likely had those.
const MARK_BITS: u32 = 10;

/// Names a piece in a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u16);

impl Mark {
    pub fn of(gist: u64) -> Self {
        Self((gist % (1 << MARK_BITS)) as u16)
    }

    /// For knowing it again among those of other villages.
    pub fn name(self, village: SiteId) -> u64 {
        u64::from(village.0) << MARK_BITS | u64::from(self.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// That of the busiest relay that the word has passed. It comes back along the way that the pieces would go.
    pub scarcity: Scarcity,
    pub marks: Vec<Mark>,
}

impl Manifest {
    pub fn emit(&self) -> Vec<u8> {
        let mut out = Writer::new();
        out.fixed(self.scarcity.level().into(), Scarcity::BITS);
        self.marks.iter().for_each(|mark| out.fixed(mark.0.into(), MARK_BITS));
        out.finish()
    }

    pub fn parse(bytes: &[u8]) -> Self {
        let mut input = Reader::new(bytes);
        let scarcity = Scarcity::from_level(input.fixed(Scarcity::BITS).unwrap_or_default() as u8);
        let marks = core::iter::from_fn(|| input.fixed(MARK_BITS).ok()).map(|mark| Mark(mark as u16));
        Self { scarcity, marks: marks.collect() }
    }
}

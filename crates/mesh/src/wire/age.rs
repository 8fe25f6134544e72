//! How long a text has been on its way. Each node adds the time for which it held the piece, by its own timer, so no two
//! clocks are compared. The post uses it to tell a fresh text from a delayed one without a handshake.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};

use super::STAMP_CYCLE;

/// An upper bound, in units of [`STAMP_CYCLE`]. The greatest, a day and a half, stands for any age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age(u16);

impl Age {
    pub const UNKNOWN: Self = Self(1019);
    /// The most that it adds to a label.
    pub(crate) const BYTES_MAX: usize = 3;
    /// Three bits for the first three hops, and five for the next eight.
    const ORDER: u32 = 2;

    /// Once it has been held for this long and then sent. A frame opens for up to half a cycle after it was stamped.
    pub fn after_hop(self, held: Duration) -> Self {
        let units = (held + STAMP_CYCLE / 2).as_secs() / STAMP_CYCLE.as_secs() + 1;
        Self((u64::from(self.0) + units).min(Self::UNKNOWN.0.into()) as u16)
    }

    pub fn at_most(self) -> Option<Duration> {
        (self != Self::UNKNOWN).then(|| STAMP_CYCLE * self.0.into())
    }

    pub(super) fn emit(self, out: &mut Writer) {
        out.number(self.0.into(), Self::ORDER);
    }

    pub(super) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        Some(input.small(Self::ORDER)?).filter(|&units| units <= Self::UNKNOWN.0).map(Self).ok_or(Malformed)
    }
}

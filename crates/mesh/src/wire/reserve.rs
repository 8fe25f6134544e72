//! Explicit congestion notification. A ward's answer carries the least airtime that any relay on its way had in hand,
//! and the market paces that ward's next batches by it.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeastReserve(u8);

impl LeastReserve {
    const BITS: u32 = 5;
    const UNIT: Duration = Duration::from_millis(500);
    /// Before any relay has sent the piece, and for a piece that is no answer.
    pub const PLENTY: Self = Self((1 << Self::BITS) - 1);

    /// After a hop by a relay that has so much in hand.
    pub fn after_hop(self, reserve: Duration) -> Self {
        self.min(Self(reserve.div_duration_f32(Self::UNIT) as u8))
    }

    /// `None` if no relay had too little to tell.
    pub fn at_least(self) -> Option<Duration> {
        (self < Self::PLENTY).then(|| Self::UNIT * self.0.into())
    }

    pub(super) fn emit(self, out: &mut Writer) {
        out.fixed(self.0.into(), Self::BITS);
    }

    pub(super) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self(input.fixed(Self::BITS)? as u8))
    }
}

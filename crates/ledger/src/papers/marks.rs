//! A set of requests, by their marks: those that a device has pending, or those that closed books have ended.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Charter;
use serde::{Deserialize, Serialize};

use super::{Mark, Order, Wire};

/// A Bloom filter of marks. A false match makes a walk longer, or stops a request. With ten marks, one in a hundred is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(pub(super) u128);

impl Marks {
    /// It rules nothing out.
    pub const ANY: Self = Self(u128::MAX);

    /// A sale's challenge fills half of a mark, so its bits are mixed first.
    pub fn of(mark: u32) -> Self {
        let mixed = u64::from(mark | Mark::KEPT).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self([57, 50, 43].iter().fold(0, |bits, shift| bits | 1 << (mixed >> shift & 127)))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn covers(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether the order may have paid, refused or released one of the requests.
    pub fn may_be_ended_by(self, order: &Order) -> bool {
        order.is_for_request() && order.mark.is_some_and(|mark| self.covers(Self::of(mark.random)))
    }
}

impl FromIterator<u32> for Marks {
    fn from_iter<T: IntoIterator<Item = u32>>(marks: T) -> Self {
        Self(marks.into_iter().fold(0, |bits, mark| bits | Self::of(mark).0))
    }
}

impl Wire for Marks {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.flag(!self.is_empty());
        if !self.is_empty() {
            to.fixed((self.0 >> 64) as u64, 64);
            to.fixed(self.0 as u64, 64);
        }
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        if !from.flag()? {
            return Ok(Self::default());
        }
        let marks = Self(u128::from(from.fixed(64)?) << 64 | u128::from(from.fixed(64)?));
        (!marks.is_empty()).then_some(marks).ok_or(Malformed)
    }
}

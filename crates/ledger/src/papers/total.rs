//! A set of payments in a few bytes.

use core::iter::Sum;
use core::ops::{Add, AddAssign, Sub};

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Amount, Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, Wire};
use crate::rules::Seq;

/// What some payments come to, and an additive hash of which they are. Equal sums alone would not show that two nodes
/// hold the same, since each could lack a different payment of one price. Payments of nothing leave no trace.
///
/// A till holds one total against thousands of its own, so the hash must be long. Releases up to 0.4 kept only its low
/// [`SHORT_DIGEST_BITS`], and a ward goes on from what their last checkpoint says. So the totals of a ward that they
/// began are off by a constant for each payee, which a till learns with its base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Total {
    pub sum: i128,
    pub digest: u64,
}

pub(super) const SHORT_DIGEST_BITS: u32 = 16;

impl Total {
    pub const ZERO: Self = Self { sum: 0, digest: 0 };

    pub fn of(payer: MemberId, seq: Seq, amount: Amount) -> Self {
        let number = u64::from(payer.0) << 32 | u64::from(seq);
        let [a, b, c, d, e, f, g, h, ..] = *blake3::hash(&number.to_be_bytes()).as_bytes();
        let digest = if amount == Amount::ZERO {
            0
        } else {
            u64::from_be_bytes([a, b, c, d, e, f, g, h]).rotate_left(SHORT_DIGEST_BITS)
        };
        Self { sum: amount.into(), digest }
    }

    /// The later of two totals that a ward has signed for one payee. Two of one sum stand for the same payments, and
    /// differ only if they go on from different checkpoints of an earlier release. The ward sends its own until it is taken.
    pub fn updated_by(self, other: Self) -> Self {
        core::cmp::max_by_key(self, other, |it| (it.sum, it.digest >> SHORT_DIGEST_BITS != 0))
    }
}

impl Order {
    /// Its payee, and what it adds to their total.
    pub fn credit(&self) -> Option<(MemberId, Total)> {
        self.payment().map(|(payee, amount)| (payee, Total::of(self.payer, self.seq, amount)))
    }
}

impl Add for Total {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sum: self.sum + other.sum, digest: self.digest.wrapping_add(other.digest) }
    }
}

impl Sub for Total {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { sum: self.sum - other.sum, digest: self.digest.wrapping_sub(other.digest) }
    }
}

impl AddAssign for Total {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Total {
    fn sum<I: Iterator<Item = Self>>(totals: I) -> Self {
        totals.fold(Self::ZERO, Add::add)
    }
}

impl Wire for Total {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(*self != Self::ZERO);
        if *self != Self::ZERO {
            self.sum.emit(to, charter);
            to.fixed(self.digest, u64::BITS);
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        if !from.flag()? {
            return Ok(Self::ZERO);
        }
        let total = Self { sum: i128::parse(from, charter)?, digest: from.fixed(u64::BITS)? };
        (total != Self::ZERO).then_some(total).ok_or(Malformed)
    }
}

const LOW_BITS: u32 = 60;

/// A sum of payments is never negative. It can outgrow any one amount, so it has a high and a low part. Stored totals
/// have this form too, so it must not change.
pub(super) fn emit_sum(sum: i128, to: &mut Writer) {
    to.number((sum >> LOW_BITS) as u64, 0);
    to.number(sum as u64 % (1 << LOW_BITS), 12);
}

pub(super) fn parse_sum(from: &mut Reader) -> Result<i128, Malformed> {
    let (high, low): (u32, _) = (from.small(0)?, from.number(12)?);
    // A low part that ran over into the high one could make a sum that cannot be passed on.
    (low < 1 << LOW_BITS).then_some((i128::from(high) << LOW_BITS) + i128::from(low)).ok_or(Malformed)
}

impl Wire for i128 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        emit_sum(*self, to);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        parse_sum(from)
    }
}

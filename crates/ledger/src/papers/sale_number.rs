//! The numbers of sales, and the leases under which a till gives out those that are short on the air.
//!
//! No two sales of one account ever have the same number, and an order bears the whole number of the sale that it pays.
//! `wallet/leases.rs` has the rule that keeps leased numbers apart.

use harrow_base::Time;
use harrow_base::bits::{Malformed, Reader, Writer, number_bits};
use harrow_charter::{Amount, Charter};
use serde::{Deserialize, Serialize};

use super::{Order, Wire};

/// Hours since the radio's date began. Here it only names a range of numbers, so a false one costs bits and no more.
pub type Hour = u32;

/// What a till calls one of its sales, in the code or the request that it gives the customer.
///
/// | from | kind |
/// |---|---|
/// | 0 | An earlier release's, which no order bears |
/// | 2^15 | An earlier release's *tag*: orders bear it, and other sales may have had it |
/// | 2^16 | [Leased] |
/// | 2^49 | Drawn, with 48 random bits |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct SaleNumber(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no till gives a sale so large a number")]
pub struct NoSuchSale;

impl TryFrom<u64> for SaleNumber {
    type Error = NoSuchSale;

    fn try_from(number: u64) -> Result<Self, NoSuchSale> {
        if number < Self::DRAWN + (1 << Self::DRAWN_BITS) { Ok(Self(number)) } else { Err(NoSuchSale) }
    }
}

impl SaleNumber {
    const TAGS: u64 = 1 << 15;
    const LEASED: u64 = 1 << 16;
    const DRAWN: u64 = 1 << 49;
    const BITS: u32 = 50;
    pub(super) const DRAWN_BITS: u32 = 48;
    /// The Golomb order that suits a leased number whose lane and ordinal are 0.
    const LEASED_ORDER: u32 = 27;

    /// For a till with no lease. It takes the low bits of `random`.
    pub fn drawn(random: u64) -> Self {
        Self(Self::DRAWN + random % (1 << Self::DRAWN_BITS))
    }

    pub fn is_drawn(self) -> bool {
        self.0 >= Self::DRAWN
    }

    /// Whether no other sale of its account has it.
    pub fn is_unique(self) -> bool {
        self.0 >= Self::LEASED
    }

    /// Whether an order that pays the sale bears it.
    pub fn is_borne(self) -> bool {
        self.0 >= Self::TAGS
    }

    /// The number that the order bears. A release from before claims put it in the lower half of the mark.
    pub fn borne_by(order: &Order) -> Option<Self> {
        let in_mark = order.mark.filter(|mark| mark.is_legacy).map(|mark| Self((mark.random as u16).into()));
        order.paid_for.sale().or(in_mark).filter(|number| number.is_borne())
    }

    pub fn leased(self) -> Option<Leased> {
        let mut rest = self.0.checked_sub(Self::LEASED).filter(|_| !self.is_drawn())?;
        let [hour, class, ordinal] = Leased::BOUNDS.map(|bound| {
            let digit = rest % u64::from(bound);
            rest /= u64::from(bound);
            digit as u32
        });
        Some(Leased { hour, class, ordinal, lane: rest as u32 })
    }
}

impl Wire for SaleNumber {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        let is_long = number_bits(self.0, Self::LEASED_ORDER) > Self::BITS;
        to.flag(is_long);
        if is_long { to.fixed(self.0, Self::BITS) } else { to.number(self.0, Self::LEASED_ORDER) }
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        let number = if from.flag()? { from.fixed(Self::BITS) } else { from.number(Self::LEASED_ORDER) }?;
        number.try_into().map_err(|_| Malformed)
    }
}

/// The parts of a leased number. A batch can nearly always guess the hour from its stamp and the class from the order's
/// sum, and the other two are mostly 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leased {
    pub hour: Hour,
    /// That of the sale's price.
    pub class: u32,
    /// How many sales of that hour and class came before it in its lane.
    pub ordinal: u32,
    pub lane: u32,
}

impl Leased {
    /// A prime, so that round prices fall into all of them.
    pub(super) const CLASSES: u32 = 127;
    /// Of the hour, the class and the ordinal. Hours last until 2089.
    const BOUNDS: [u32; 3] = [1 << 20, Self::CLASSES, 512];

    pub fn hour_of(date: Time) -> Hour {
        (date.as_secs() / 3600).try_into().unwrap_or(Hour::MAX)
    }

    pub fn class_of(price: Amount) -> u32 {
        (price.hundredths() % u64::from(Self::CLASSES)) as u32
    }

    /// `None` if a part is too large.
    pub fn number(self) -> Option<SaleNumber> {
        let mut digits = [self.hour, self.class, self.ordinal].into_iter().zip(Self::BOUNDS).rev();
        let packed = digits.try_fold(u64::from(self.lane), |high, (digit, bound)| {
            high.checked_mul(bound.into())?.checked_add(digit.into()).filter(|_| digit < bound)
        })?;
        packed.checked_add(SaleNumber::LEASED).map(SaleNumber).filter(|it| !it.is_drawn())
    }
}

/// The sole right to one lane's numbers, in the hours of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub from: Hour,
    pub lane: u32,
}

impl Lease {
    /// Longer than a market, and over by the next morning's start.
    pub const TERM_HOURS: Hour = 12;

    pub fn covers(self, hour: Hour) -> bool {
        hour.checked_sub(self.from).is_some_and(|age| age < Self::TERM_HOURS)
    }
}

impl Wire for Lease {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number(self.from.into(), 20);
        to.number(self.lane.into(), 0);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self { from: from.small(20)?, lane: from.small(0)? })
    }
}

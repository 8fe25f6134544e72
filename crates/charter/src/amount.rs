use alloc::format;
use alloc::string::String;

use serde::{Deserialize, Serialize};

/// A sum of money in hundredths of the unit, below 2^53 so that any client can hold it exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct Amount(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an amount must be below 2^53 hundredths: give a smaller one")]
pub struct TooLarge;

impl Amount {
    pub const ZERO: Self = Self(0);

    pub const fn hundredths(self) -> u64 {
        self.0
    }
}

/// As people write it: 1,250 hundredths are `12.50`.
pub fn show_money(hundredths: impl Into<i128>) -> String {
    let hundredths = hundredths.into();
    let (sign, size) = (if hundredths < 0 { "-" } else { "" }, hundredths.unsigned_abs());
    format!("{sign}{}.{:02}", size / 100, size % 100)
}

impl TryFrom<u64> for Amount {
    type Error = TooLarge;

    fn try_from(hundredths: u64) -> Result<Self, TooLarge> {
        if hundredths < 1 << 53 { Ok(Self(hundredths)) } else { Err(TooLarge) }
    }
}

/// Totals and balances are `i128`, which no run of amounts can overflow.
impl From<Amount> for i128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

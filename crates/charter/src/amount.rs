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

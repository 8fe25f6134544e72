//! A relay's frame may bear word that some relay, anywhere, has a long backlog of one port's pieces, or hears a market.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JamAges {
    /// How many whole steps ago there was known to be a jam of the ledger's, one of the post's, a market, and a full market.
    pub ages: [Option<u8>; 4],
    pub is_market_large: bool,
}

impl JamAges {
    pub const STEP: Duration = Duration::from_secs(90);
    pub const AGES: u8 = 32;

    /// One bit while there is no jam.
    pub(super) fn emit(self, out: &mut Writer) {
        out.flag(self != Self::default());
        for age in self.ages.into_iter().filter(|_| self != Self::default()) {
            out.flag(age.is_some());
            age.into_iter().for_each(|age| out.index(age.into(), Self::AGES.into()));
        }
        self.ages[2].into_iter().for_each(|_| out.flag(self.is_market_large));
    }

    pub(super) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        if !input.flag()? {
            return Ok(Self::default());
        }
        let mut age = || input.flag()?.then(|| Ok(input.index(Self::AGES.into())? as u8)).transpose();
        let ages = [age()?, age()?, age()?, age()?];
        let is_market_large = ages[2].is_some() && input.flag()?;
        Some(Self { ages, is_market_large }).filter(|it| *it != Self::default()).ok_or(Malformed)
    }
}

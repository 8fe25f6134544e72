//! A relay's frame may bear word that some relay, anywhere, has a long backlog of one port's pieces, or hears a market.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};

/// How many whole steps ago there was known to be a jam of the ledger's, one of the post's, a market, and a full market.
pub type Ages = [Option<u8>; 4];

fn emit_ages(ages: Ages, out: &mut Writer) {
    for age in ages {
        out.flag(age.is_some());
        age.into_iter().for_each(|age| out.index(age.into(), JamAges::AGES.into()));
    }
}

fn parse_ages(input: &mut Reader) -> Result<Ages, Malformed> {
    let mut age = || input.flag()?.then(|| Ok(input.index(JamAges::AGES.into())? as u8)).transpose();
    Ok([age()?, age()?, age()?, age()?])
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JamAges {
    pub ages: Ages,
    pub is_market_large: bool,
}

impl JamAges {
    pub const STEP: Duration = Duration::from_secs(90);
    pub const AGES: u8 = 32;

    /// One bit while there is no jam.
    pub(super) fn emit(self, out: &mut Writer) {
        out.flag(self != Self::default());
        if self != Self::default() {
            emit_ages(self.ages, out);
        }
        self.ages[2].into_iter().for_each(|_| out.flag(self.is_market_large));
    }

    pub(super) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        if !input.flag()? {
            return Ok(Self::default());
        }
        let ages = parse_ages(input)?;
        let is_market_large = ages[2].is_some() && input.flag()?;
        Some(Self { ages, is_market_large }).filter(|it| *it != Self::default()).ok_or(Malformed)
    }
}

/// The same word as far as it has come from relay to relay under the keys that each two share, which no member has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    pub ages: Ages,
    /// One for each of some hearers, who are not named.
    pub codes: Vec<u32>,
}

impl Attestation {
    /// It is passed on far less often than the word itself, and so lives four times as long.
    pub const STEP: Duration = Duration::from_secs(360);
    pub const CODES_MAX: usize = 7;
    pub const CODE_BITS: u32 = 24;

    pub(super) fn emit(&self, out: &mut Writer) {
        emit_ages(self.ages, out);
        out.index(self.codes.len(), Self::CODES_MAX + 1);
        self.codes.iter().for_each(|&code| out.fixed(code.into(), Self::CODE_BITS));
    }

    pub(super) fn parse(input: &mut Reader) -> Result<Self, Malformed> {
        let (ages, count) = (parse_ages(input)?, input.index(Self::CODES_MAX + 1)?);
        let codes = (0..count).map(|_| Ok(input.fixed(Self::CODE_BITS)? as u32)).collect::<Result<_, _>>()?;
        Ok(Self { ages, codes })
    }
}

//! A relay's frame may bear word that another relay is gone, or is back.

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::RelayId;

use crate::Atlas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    pub relay: RelayId,
    pub is_over: bool,
    /// How many whole steps ago one of that relay's own neighbours knew it.
    pub age: u8,
}

impl Outage {
    pub const AGE_STEP: Duration = Duration::from_secs(45);
    pub const AGES: u8 = 8;

    pub(super) fn emit(self, atlas: &Atlas, out: &mut Writer) {
        out.index(self.relay.index(), atlas.charter().relays.len());
        out.flag(self.is_over);
        out.index(self.age.into(), Self::AGES.into());
    }

    pub(super) fn parse(atlas: &Atlas, input: &mut Reader) -> Result<Self, Malformed> {
        let relay = RelayId::at(input.index(atlas.charter().relays.len())?);
        Ok(Self { relay, is_over: input.flag()?, age: input.index(Self::AGES.into())? as u8 })
    }
}

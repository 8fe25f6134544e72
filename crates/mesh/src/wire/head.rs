//! A frame may end in the head of the steward's log, as some relay has it. It follows the pieces' bytes, so a frame
//! without one spends no bit on saying so.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::RelayId;

use super::Speaker;
use crate::Atlas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// The speaker, unless that is a handset which repeats it.
    pub relay: RelayId,
    /// The mesh does not read it.
    pub bits: u16,
    /// The relay said it at most so many steps ago.
    pub age: u8,
}

impl Head {
    pub const STEP: Duration = Duration::from_secs(1);
    pub const AGES: u8 = 32;

    pub(super) fn emit(self, atlas: &Atlas, speaker: Speaker) -> Vec<u8> {
        let mut out = Writer::new();
        out.fixed(self.bits.into(), u16::BITS);
        if atlas.relay_at(speaker.site()).is_none() {
            out.index(self.relay.index(), atlas.charter().capacity().relays);
            out.index(self.age.into(), Self::AGES.into());
        }
        out.finish()
    }

    pub(super) fn parse(atlas: &Atlas, speaker: Speaker, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let bits = input.fixed(u16::BITS)? as u16;
        let (relay, age) = match atlas.relay_at(speaker.site()) {
            Some(relay) => (relay, 0),
            None => (
                RelayId::at(input.index(atlas.charter().capacity().relays)?),
                input.index(Self::AGES.into())? as u8,
            ),
        };
        (input.bits_left() < 8).then_some(Self { relay, bits, age }).ok_or(Malformed)
    }
}

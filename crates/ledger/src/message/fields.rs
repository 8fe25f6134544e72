//! The plain fields that many messages have.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Address, Charter, HandsetId, SiteId};

use crate::papers::Wire;

/// 32 bits that cannot be guessed: a random number, or a tag under a shared key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Nonce(pub u32);

impl Nonce {
    /// A forger gets one guess in four thousand million for each frame that it can send.
    pub fn tag(key: &[u8; 32], message: &[u8]) -> Self {
        let [a, b, c, d, ..] = *blake3::keyed_hash(key, message).as_bytes();
        Self(if cfg!(fuzzing) { 0 } else { u32::from_be_bytes([a, b, c, d]) })
    }
}

impl Wire for Nonce {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed(self.0.into(), 32);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(from.fixed(32)? as u32))
    }
}

impl Wire for u32 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number((*self).into(), 4);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.small(4)
    }
}

impl Wire for u16 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number((*self).into(), 1);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.small(1)
    }
}

impl Wire for u8 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed((*self).into(), 8);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(from.fixed(8)? as Self)
    }
}

impl Wire for bool {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.flag(*self);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.flag()
    }
}

/// Whether an address is one that a member's device can have. Only those are ever put in a message.
pub fn is_device(address: Address) -> bool {
    matches!(address, Address::Handset(_) | Address::HandsetAt { .. } | Address::Guest { .. })
}

impl Wire for Address {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let (handset, near, number) = match *self {
            Self::Handset(handset) => (Some(handset), charter.handset(handset).home, 0),
            Self::HandsetAt { handset, near } => (Some(handset), near, 0),
            Self::Guest { near, number } => (None, near, number),
            _ => unreachable!("only a device's address is passed on"),
        };
        to.index(near.index(), charter.survey.sites.len());
        to.flag(handset.is_some());
        match handset {
            Some(handset) => to.index(handset.index(), charter.capacity().handsets),
            None => to.fixed(number.into(), 16),
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let near = SiteId::at(from.index(charter.survey.sites.len())?);
        Ok(if from.flag()? {
            Self::HandsetAt {
                handset: HandsetId::at(from.listed(charter.capacity().handsets, charter.handsets.len())?),
                near,
            }
        } else {
            Self::Guest { near, number: from.fixed(16)? as u16 }
        })
    }
}

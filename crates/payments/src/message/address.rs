//! The address of a member's device, as a message carries it.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Address, Charter, HandsetId, SiteId};

/// Whether an address is one that a member's device can have. Only those are ever put in a message.
pub fn is_device(address: Address) -> bool {
    matches!(address, Address::Handset(_) | Address::Guest { .. })
}

/// The methods of `Wire`, which the ledger does not implement for an address, since it knows of none.
pub(super) trait AddressWire: Sized {
    fn emit(&self, to: &mut Writer, charter: &Charter);
    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed>;
}

impl AddressWire for Address {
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

//! A relay's advice to a market's handsets on the first hop towards a ward. Only relays have measured the links.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{SiteId, WardId};

use super::{Echo, Takers};
use crate::Atlas;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit {
    pub ward: WardId,
    /// As a handset in the ward's market would put them in its frame.
    pub echo: Echo,
    pub takers: Takers,
}

impl Exit {
    pub(crate) fn market(atlas: &Atlas, ward: WardId) -> Option<SiteId> {
        Some(atlas.place(atlas.charter().ward(ward).market?).spot)
    }

    pub(super) fn emit(self, atlas: &Atlas, out: &mut Writer) {
        let market = Self::market(atlas, self.ward).expect("only a ward with a market has an exit");
        out.index(self.ward.index(), atlas.charter().wards.len());
        self.echo.emit(atlas, market, out);
        self.takers.emit(atlas, market, Some(self.echo), out);
    }

    pub(super) fn parse(atlas: &Atlas, input: &mut Reader) -> Result<Self, Malformed> {
        let ward = WardId::at(input.index(atlas.charter().wards.len())?);
        let market = Self::market(atlas, ward).ok_or(Malformed)?;
        let echo = Echo::parse(atlas, market, input)?;
        Ok(Self { ward, echo, takers: Takers::parse(atlas, market, Some(echo), input)? })
    }
}

//! A relay's word on those of its links that are not as surveyed. It travels as a text from that relay to all nearby.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::SiteId;

use crate::Atlas;

/// The other end of each link, in rising order, and how many decibels stronger than surveyed it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advertisement(pub Vec<(SiteId, i8)>);

impl Advertisement {
    pub const LINKS_MAX: usize = 20;

    pub fn emit(&self) -> Vec<u8> {
        let (mut out, mut next) = (Writer::new(), 0);
        out.index(self.0.len(), Self::LINKS_MAX + 1);
        for &(site, offset_db) in &self.0 {
            out.number((site.index() - next) as u64, 1);
            out.flag(offset_db < 0);
            out.number(offset_db.unsigned_abs().into(), 3);
            next = site.index() + 1;
        }
        out.finish()
    }

    pub fn parse(atlas: &Atlas, bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut input, mut next, mut links) = (Reader::new(bytes), 0, Vec::new());
        for _ in 0..input.index(Self::LINKS_MAX + 1)? {
            let index = next + usize::from(input.small::<u16>(1)?);
            let (is_weaker, size_db) = (input.flag()?, input.small::<i8>(3)?);
            if index >= atlas.charter().survey.sites.len() {
                return Err(Malformed);
            }
            links.push((SiteId::at(index), if is_weaker { -size_db } else { size_db }));
            next = index + 1;
        }
        Ok(Self(links))
    }
}

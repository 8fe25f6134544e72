//! A link-state advertisement: a relay's signed list of the links to it that are not as surveyed.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Time;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_charter::{RelayId, SiteId};

use crate::Atlas;

const DATE_BITS: u32 = 28;
const LEVEL_BITS: u32 = 5;

/// The mean SNR in decibels at which a relay hears each site, or `None` if it does not.
pub type Levels = BTreeMap<SiteId, Option<i8>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advertisement {
    /// The date on which it was made, in minutes.
    pub minute: u32,
    pub levels: Levels,
    pub signature: Signature,
}

impl Advertisement {
    /// As many as fit in one frame.
    pub const LINKS_MAX: usize = 64;
    /// A link is useless below this range, and perfect above it.
    pub const LEVELS_DB: RangeInclusive<i8> = -23..=7;

    pub fn new(atlas: &Atlas, date: Time, levels: Levels, secret: &Secret) -> Self {
        let minute = (date.as_secs() / 60 % (1 << DATE_BITS)) as u32;
        let unsigned = Self { minute, levels, signature: Signature::NONE };
        Self { signature: secret.sign(&unsigned.message(atlas)), ..unsigned }
    }

    pub fn date(&self) -> Time {
        Time::from_secs(60 * u64::from(self.minute))
    }

    pub fn is_signed_by(&self, atlas: &Atlas, relay: RelayId) -> bool {
        let signers = [&atlas.charter().relay(relay).key.signing].into();
        Pairings.verify(&[Claim { signers, message: self.message(atlas) }], &self.signature)
    }

    pub fn emit(&self) -> Vec<u8> {
        [&self.emit_unsigned()[..], &self.signature.0].concat()
    }

    pub fn parse(atlas: &Atlas, bytes: &[u8]) -> Result<Self, Malformed> {
        let (bytes, &signature) = bytes.split_last_chunk().ok_or(Malformed)?;
        let (mut input, mut next, mut levels) = (Reader::new(bytes), 0, Levels::new());
        let minute = input.fixed(DATE_BITS)? as u32;
        for _ in 0..input.index(Self::LINKS_MAX + 1)? {
            let index = next + usize::from(input.small::<u16>(0)?);
            if index >= atlas.charter().survey.sites.len() {
                return Err(Malformed);
            }
            levels.insert(SiteId::at(index), Self::LEVELS_DB.clone().nth(input.fixed(LEVEL_BITS)? as usize));
            next = index + 1;
        }
        Ok(Self { minute, levels, signature: Signature(signature) })
    }

    fn emit_unsigned(&self) -> Vec<u8> {
        let (mut out, mut next) = (Writer::new(), 0);
        out.fixed(self.minute.into(), DATE_BITS);
        out.index(self.levels.len(), Self::LINKS_MAX + 1);
        for (site, &level_db) in &self.levels {
            out.number((site.index() - next) as u64, 0);
            out.fixed(Self::LEVELS_DB.take_while(|&it| Some(it) != level_db).count() as u64, LEVEL_BITS);
            next = site.index() + 1;
        }
        out.finish()
    }

    /// A relay signs votes with the same key, so this begins with a heading of its own.
    fn message(&self, atlas: &Atlas) -> Vec<u8> {
        [&b"harrow links\0"[..], &atlas.charter().id, &self.emit_unsigned()].concat()
    }
}

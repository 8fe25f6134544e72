//! A charter laid out for a microcontroller's flash, where its long lists are read in place.
//!
//! An image is a run of tables, each as `length:4 ‖ bytes` padded to four, and then a hash. The first table is the charter's
//! file without those lists. An image is made from a charter's file by one release, and no other reads it.

use alloc::borrow::Cow;
use alloc::vec::Vec;
use core::{fmt, mem};

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Charter, Link};

const HASH_CONTEXT: &str = concat!("harrow 2027 flash image of release ", env!("CARGO_PKG_VERSION"));
/// Of an image's address, and of each table and row in it.
pub(crate) const ALIGNMENT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the charter's image is damaged, misaligned or another release's: make it again from the charter")]
pub struct BadImage;

/// Those of an image's tables that have yet to be read.
#[derive(Clone, Default)]
pub struct Tables(&'static [u8]);

impl Tables {
    pub(crate) fn read<T: FromBytes + Immutable>(&mut self) -> Result<&'static [T], BadImage> {
        let (length, rest) = u32::read_from_prefix(self.0).map_err(|_| BadImage)?;
        let length = length as usize;
        self.0 = rest.get(length.next_multiple_of(ALIGNMENT)..).ok_or(BadImage)?;
        FromBytes::ref_from_bytes(&rest[..length]).map_err(|_| BadImage)
    }
}

/// Where a charter lies is no part of what it says.
impl PartialEq for Tables {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} bytes", self.0.len())
    }
}

pub struct ImageWriter(Vec<u8>);

impl ImageWriter {
    /// Begins with the charter's own tables. Any that are added after them are for [`Charter::intern`].
    pub fn new(charter: &Charter) -> Self {
        let (mut rest, mut lists, mut image) = (charter.clone(), Self(Vec::new()), Self(Vec::new()));
        mem::take(&mut rest.members).write(&mut lists);
        mem::take(&mut rest.handsets).write(&mut lists);
        mem::take(&mut rest.openings).write(&mut lists);
        mem::take(&mut rest.listed).write(&mut lists);
        mem::take(&mut rest.stewardship.recovery).write(&mut lists);
        lists.add(mem::take(&mut rest.language).bytes());
        lists.add(&mem::take(&mut rest.relays));
        rest.wards.iter_mut().for_each(|ward| lists.add(&mem::take(&mut ward.members)));
        rest.survey.sites.iter_mut().for_each(|site| lists.add_links(&mem::take(&mut site.links)));
        image.add(&rest.to_file());
        image.0.append(&mut lists.0);
        image
    }

    pub fn add<T: IntoBytes + Immutable>(&mut self, table: &[T]) {
        self.0.extend((size_of_val(table) as u32).as_bytes());
        self.0.extend(table.as_bytes());
        self.0.resize(self.0.len().next_multiple_of(ALIGNMENT), 0);
    }

    /// A link has padding after its first field, which is written as zeros.
    pub fn add_links(&mut self, links: &[Link]) {
        let words = |link: &Link| [link.to.0.into(), link.snr_db.to_bits(), link.loss.to_bits()];
        self.add(&Vec::from_iter(links.iter().map(words)));
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.0.extend(blake3::derive_key(HASH_CONTEXT, &self.0));
        self.0
    }
}

impl Charter {
    /// Reads what an [`ImageWriter`] made. An amendment copies only the rows that it changes.
    pub fn in_place(image: &'static [u8]) -> Result<Self, BadImage> {
        let (body, hash) = image.split_last_chunk::<32>().ok_or(BadImage)?;
        if cfg!(target_endian = "big") || blake3::derive_key(HASH_CONTEXT, body) != *hash {
            return Err(BadImage);
        }
        let mut tables = Tables(body);
        let mut charter = Self::from_file(tables.read()?).map_err(|_| BadImage)?;
        charter.members.read(&mut tables)?;
        charter.handsets.read(&mut tables)?;
        charter.openings.read(&mut tables)?;
        charter.listed.read(&mut tables)?;
        charter.stewardship.recovery.read(&mut tables)?;
        charter.language = harrow_language::Model::from_bytes(tables.read()?.into()).map_err(|_| BadImage)?;
        charter.relays = tables.read()?.into();
        for ward in &mut charter.wards {
            ward.members = tables.read()?.into();
        }
        for site in &mut charter.survey.sites {
            site.links = tables.read()?.into();
        }
        Ok(Self { derived: tables, ..charter })
    }

    /// The image's copy of a table that was worked out from the charter, if it has one that is still the same.
    pub fn intern<T: FromBytes + Immutable + Clone + PartialEq>(
        &self,
        mut table: Vec<T>,
    ) -> Cow<'static, [T]> {
        let mut tables = self.derived.clone();
        while let Ok(bytes) = tables.read() {
            if let Some(same) = <[T]>::ref_from_bytes(bytes).ok().filter(|found| **found == table) {
                return same.into();
            }
        }
        table.shrink_to_fit();
        table.into()
    }
}

//! Bytes that are too many for a parcel. A signed paper names them by their hash, and they are fetched a page at a time.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Charter;
use serde::{Deserialize, Serialize};

use super::{Reference, Wire};

/// Four frames for each question.
pub const PAGE_BYTES: usize = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub length: u32,
    pub digest: [u8; 32],
}

impl Manifest {
    pub fn of(bytes: &[u8]) -> Self {
        Self { length: bytes.len() as u32, digest: blake3::hash(bytes).into() }
    }

    pub fn name(&self) -> Reference {
        Reference::of(&self.digest)
    }
}

impl Wire for Manifest {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number(self.length.into(), 12);
        to.bytes(&self.digest);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self { length: from.small(12)?, digest: from.array()? })
    }
}

/// Empty beyond the last page.
pub fn page_of(bytes: &[u8], page: u32) -> Vec<u8> {
    bytes.chunks(PAGE_BYTES).nth(page as usize).unwrap_or_default().into()
}

/// The bytes of a manifest, as far as their pages have come.
pub struct Download {
    pub manifest: Manifest,
    bytes: Vec<u8>,
}

impl Download {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, bytes: Vec::new() }
    }

    pub fn next_page(&self) -> u32 {
        (self.bytes.len() / PAGE_BYTES) as u32
    }

    /// Says whether it was the page that is wanted.
    pub fn add(&mut self, name: Reference, page: u32, bytes: &[u8]) -> bool {
        let length = (self.manifest.length as usize - self.bytes.len()).min(PAGE_BYTES);
        let is_wanted = (name, page, bytes.len()) == (self.manifest.name(), self.next_page(), length);
        self.bytes.extend(bytes.iter().filter(|_| is_wanted));
        is_wanted
    }

    pub fn is_whole(&self) -> bool {
        self.bytes.len() == self.manifest.length as usize
    }

    /// `None` if some page was false. The download then starts again.
    pub fn finish(&mut self) -> Option<Vec<u8>> {
        Some(core::mem::take(&mut self.bytes)).filter(|bytes| Manifest::of(bytes) == self.manifest)
    }
}

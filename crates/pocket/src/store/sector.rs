//! What is in one sector of flash: a header, and then records. The second half of a sector repeats the first, so that
//! a flipped bit loses nothing. Numbers have their little end first.
//!
//! ```text
//! header = "HP" ‖ version:1 ‖ is_checkpoint:1 ‖ number:4 ‖ previous:4 ‖ previous_end:4 ‖ CRC-32:4
//! record = length:2 ‖ is_first:1 ‖ is_last:1 ‖ CRC-32:4 ‖ payload ‖ padding to four
//! ```

use alloc::vec::Vec;

use crate::SECTOR_BYTES;

pub const HALF: usize = SECTOR_BYTES / 2;
pub const HEADER_BYTES: usize = 20;
pub const RECORD_HEAD_BYTES: usize = 8;
const MAGIC: [u8; 3] = *b"HP\x01";

#[derive(Clone, Copy)]
pub struct Header {
    /// It is higher than that of any sector before it. The first is 1.
    pub number: u32,
    /// It holds part of a checkpoint, which counts only once an ordinary sector follows on from it.
    pub is_checkpoint: bool,
    /// The number of the sector that this one continues, or 0.
    pub previous: u32,
    /// Where that one's last record ends. Anything beyond was cut short or did not read back.
    pub previous_end: usize,
}

impl Header {
    pub fn emit(&self) -> Vec<u8> {
        let mut bytes = Vec::from(MAGIC);
        bytes.push(self.is_checkpoint.into());
        bytes.extend(
            [self.number, self.previous, self.previous_end as u32].iter().flat_map(|it| it.to_le_bytes()),
        );
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let &[kind, number, previous, previous_end, crc] = bytes.as_chunks::<4>().0 else { return None };
        let is_whole = kind[..3] == MAGIC && crc32fast::hash(&bytes[..HEADER_BYTES - 4]).to_le_bytes() == crc;
        is_whole.then(|| Self {
            number: u32::from_le_bytes(number),
            is_checkpoint: kind[3] != 0,
            previous: u32::from_le_bytes(previous),
            previous_end: u32::from_le_bytes(previous_end) as usize,
        })
    }
}

/// A transaction, or as much of one as the sector had room for.
pub struct Record<'a> {
    pub is_first: bool,
    pub is_last: bool,
    pub payload: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn length(&self) -> usize {
        RECORD_HEAD_BYTES + self.payload.len().next_multiple_of(4)
    }

    pub fn emit(&self, sector_number: u32) -> Vec<u8> {
        let mut bytes = [&self.head()[..], &self.crc(sector_number), self.payload].concat();
        bytes.resize(self.length(), 0);
        bytes
    }

    pub fn parse(bytes: &'a [u8], sector_number: u32) -> Option<Self> {
        let (head @ &[low, high, is_first, is_last], rest) = bytes.split_first_chunk()?;
        let (crc, rest) = rest.split_first_chunk()?;
        let payload = rest.get(..u16::from_le_bytes([low, high]).into())?;
        let record = Self { is_first: is_first != 0, is_last: is_last != 0, payload };
        (record.head() == *head && record.crc(sector_number) == *crc).then_some(record)
    }

    fn head(&self) -> [u8; 4] {
        let [low, high] = (self.payload.len() as u16).to_le_bytes();
        [low, high, self.is_first.into(), self.is_last.into()]
    }

    /// It covers the sector's number, so that nothing from before a failed erasure passes.
    fn crc(&self, sector_number: u32) -> [u8; 4] {
        let mut crc = crc32fast::Hasher::new_with_initial(sector_number);
        crc.update(&self.head());
        crc.update(self.payload);
        crc.finalize().to_le_bytes()
    }
}

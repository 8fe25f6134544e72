//! A charter as a file: `"harrow charter\0" ‖ format:2 ‖ the charter in postcard ‖ BLAKE3 of all that:32`.
//! Only the third part may differ between formats, so any version can tell a newer file from a damaged one.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::TURNAROUND_MS;

use crate::stewardship::Turnover;
use crate::{Charter, Listed, MemberId, OpeningBalance};

/// Raise it with any change to the charter's fields, or to the kinds of amendment.
pub const FORMAT: u16 = 5;
const MAGIC: &[u8] = b"harrow charter\0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("it is not a charter, or is damaged: get a copy from the steward")]
    Damaged,
    #[error("the charter has format {0}, and this version of Harrow reads up to {FORMAT}: upgrade Harrow")]
    Newer(u16),
    #[error("the charter is from a trial version of Harrow, before format 1: found the exchange again")]
    Unversioned,
}

impl Charter {
    pub fn to_file(&self) -> Vec<u8> {
        let heading = [MAGIC, &FORMAT.to_be_bytes()].concat();
        let mut bytes = postcard::to_extend(self, heading).expect("a charter is plain data");
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    pub fn from_file(file: &[u8]) -> Result<Self, FileError> {
        let whole = file.split_last_chunk::<32>().filter(|(body, hash)| blake3::hash(body) == **hash);
        let (body, _) = whole.ok_or(FileError::Damaged)?;
        let body = body.strip_prefix(MAGIC).ok_or(FileError::Unversioned)?;
        let (format, body) = body.split_first_chunk().ok_or(FileError::Damaged)?;
        let mut body = body.to_vec();
        match u16::from_be_bytes(*format) {
            0 => return Err(FileError::Damaged),
            format if format > FORMAT => return Err(FileError::Newer(format)),
            format => (format + 1..=FORMAT).for_each(|later| body.extend(defaults_added_by(later))),
        }
        postcard::from_bytes(&body).map_err(|_| FileError::Damaged)
    }
}

/// The fields that a format has added at the end, as an older file is taken to have them.
fn defaults_added_by(format: u16) -> Vec<u8> {
    let encoded = match format {
        2 => postcard::to_allocvec(&Turnover::default()),
        3 => postcard::to_allocvec(&(BTreeMap::<MemberId, OpeningBalance>::new(), TURNAROUND_MS)),
        4 => postcard::to_allocvec(&BTreeMap::<MemberId, Listed>::new()),
        5 => postcard::to_allocvec(&harrow_language::Model::default()),
        _ => Ok(Vec::new()),
    };
    encoded.expect("it is plain data")
}

//! Where a node keeps its disk's [mark](harrow_node::continuity): a few bytes that no image of its card includes.
//!
//! A battery clock's RAM or an FRAM lasts through a power cut. Linux shows either as a file. A copy in a folder in memory
//! serves a machine that has neither, through crashes and upgrades.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use harrow_node::continuity::DiskMark;

use super::StoreError;

/// The mark, and then this much of its hash. Whatever else the memory holds, as after a torn write, is blank.
const CHECK_BYTES: usize = 4;
const RECORD_BYTES: usize = size_of::<DiskMark>() + CHECK_BYTES;

#[derive(Clone, Debug, Default)]
pub struct MarkMemory {
    device: Option<PathBuf>,
    copy: Option<PathBuf>,
}

impl MarkMemory {
    /// `volatile` is a folder that the machine empties when it starts. Several nodes may share it.
    pub fn new(folder: &Path, device: Option<&Path>, volatile: Option<&Path>) -> io::Result<Self> {
        let name = blake3::hash(folder.canonicalize()?.as_os_str().as_encoded_bytes());
        Ok(Self {
            device: device.map(|device| folder.join(device)),
            copy: volatile.map(|volatile| volatile.join(format!("mark-{}", &name.to_hex()[..16]))),
        })
    }

    pub fn is_fitted(&self) -> bool {
        self.device.is_some() || self.copy.is_some()
    }

    /// The device is written first, so it is never behind the copy.
    pub fn read(&self) -> Result<Option<DiskMark>, StoreError> {
        for path in self.device.iter().chain(&self.copy) {
            let mut record = [0; RECORD_BYTES];
            match self.open(path).and_then(|file| file.read_exact_at(&mut record, 0)) {
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(failure(path, &error)),
                _ => {}
            }
            let mark = DiskMark(*record.first_chunk().expect("a record begins with a mark"));
            if record == encode(mark) {
                return Ok(Some(mark));
            }
        }
        Ok(None)
    }

    pub fn write(&self, mark: DiskMark) -> Result<(), StoreError> {
        self.device.iter().chain(&self.copy).try_for_each(|path| {
            let written = self.open(path).and_then(|file| file.write_all_at(&encode(mark), 0));
            written.map_err(|error| failure(path, &error))
        })
    }

    /// A device that is missing is never made, since that would be a file on the card.
    fn open(&self, path: &PathBuf) -> io::Result<File> {
        let is_copy = self.copy.as_ref() == Some(path);
        File::options().read(true).write(true).create(is_copy).truncate(false).open(path)
    }
}

fn encode(DiskMark(mark): DiskMark) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    let (own, check) = record.split_at_mut(mark.len());
    own.copy_from_slice(&mark);
    check.copy_from_slice(&blake3::hash(&mark).as_bytes()[..CHECK_BYTES]);
    record
}

fn failure(path: &Path, error: &io::Error) -> StoreError {
    StoreError::MarkMemory(format!("{}: {error}", path.display()))
}

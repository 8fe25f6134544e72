//! redb verifies its checksums only as it opens a file. A page that rotted afterwards would be believed, and its next
//! copy would get a sound checksum. So every read is held against what that page held when it was last seen.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::{Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};
use twox_hash::XxHash3_128;

use super::pages::{PAGE_BYTES, prefer_the_later_commit};

#[derive(Debug)]
pub struct Watched<B> {
    backend: B,
    /// The checksum of each page that has been read or written, by its offset.
    seen: Mutex<BTreeMap<u64, u128>>,
}

impl<B> Watched<B> {
    pub fn new(backend: B) -> Self {
        Self { backend, seen: Mutex::default() }
    }

    fn seen(&self) -> MutexGuard<'_, BTreeMap<u64, u128>> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// redb moves whole pages, but for its header, which is shorter than one and which it reads only as it opens the file.
fn checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u128)> {
    let pages = (offset..).step_by(PAGE_BYTES).zip(bytes.chunks_exact(PAGE_BYTES).map(XxHash3_128::oneshot));
    pages.filter(|&(offset, _)| offset > 0)
}

impl<B: StorageBackend> StorageBackend for Watched<B> {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let mut seen = self.seen();
        self.backend.read(offset, out)?;
        if offset == 0 {
            prefer_the_later_commit(out);
        }
        if checksums(offset, out).any(|(page, sum)| *seen.entry(page).or_insert(sum) != sum) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a page has changed on the disk").into());
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let mut seen = self.seen();
        seen.extend(checksums(offset, bytes));
        self.backend.write(offset, bytes)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.backend.set_len(length)?;
        self.seen().split_off(&length);
        Ok(())
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.backend.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.query_lock_range(start, end)
    }
}

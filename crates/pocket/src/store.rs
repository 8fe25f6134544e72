//! A node's rows in NOR flash. Each save is whole or absent after a power cut, and has been read back before it returns.
//!
//! The flash holds a write-ahead `log`, and memory holds the rows that it adds up to. When the log has nearly filled the
//! flash, a *checkpoint* writes those rows as the start of a new one. `journal/pocket-store.md` has the alternatives.

mod log;
mod sector;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::iter;

use harrow_base::disk::{Disk, Writes};

use self::log::Log;
use crate::{Flash, FlashError, SECTOR_BYTES};

/// One sector in so many is kept free, for those that turn out to be worn during a checkpoint.
const SPARE_PARTS: usize = 16;
/// The rows may fill this share of the good sectors. As many are for the next checkpoint, and the rest for the log.
const ROWS_PARTS: (usize, usize) = (3, 8);
/// What is kept free beyond that, so that a flash which has refused to grow still has room to delete.
const SLACK_SECTORS: usize = 2;
/// The most that a row's encoding adds to its key and value.
const ROW_OVERHEAD_BYTES: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the flash is full")]
    Full,
    #[error("the flash is worn out")]
    Worn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Sound,
    /// Nothing is lost, but something has only one good copy until the next checkpoint.
    Frayed,
    /// The rows may be older ones, and may lack some. They must be [replaced](Store::replace) before any save.
    Damaged,
}

pub struct Store {
    log: Log,
    rows: Disk,
    /// The most that the rows take in a checkpoint.
    bytes: usize,
    health: Health,
    /// Nothing is written after a failure, since that could spoil what the next start would find.
    failure: Option<StoreError>,
}

fn size((key, value): (&[u8], &[u8])) -> usize {
    key.len() + value.len() + ROW_OVERHEAD_BYTES
}

impl Store {
    pub fn open(flash: Box<dyn Flash>) -> Result<Self, FlashError> {
        let mut rows = Disk::new();
        let apply =
            |bytes: &[u8]| postcard::from_bytes(bytes).map(|it| Writes(it).apply_to(&mut rows)).is_ok();
        let (log, health) = Log::open(flash, apply)?;
        let bytes = rows.iter().map(size).sum();
        tracing::info!(bytes, ?health, "the store is open");
        Ok(Self { log, bytes, rows, health, failure: None })
    }

    pub fn rows(&self) -> &Disk {
        &self.rows
    }

    pub fn health(&self) -> Health {
        self.health
    }

    pub fn failure(&self) -> Option<StoreError> {
        self.failure
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What the rows should stay within. Saves go on for some way beyond it, with more and more checkpoints.
    pub fn capacity(&self) -> usize {
        self.log.good_sectors().saturating_sub(5 * SLACK_SECTORS) * ROWS_PARTS.0 / ROWS_PARTS.1 * sector::HALF
    }

    pub fn save(&mut self, writes: Writes) -> Result<(), StoreError> {
        assert!(self.health != Health::Damaged || self.failure.is_some(), "damaged rows are replaced first");
        let transaction = postcard::to_allocvec(&writes.0).expect("rows are plain data");
        let old = writes.0.keys().filter_map(|key| Some(size((key, self.rows.get(key)?))));
        let new = writes.0.iter().filter_map(|(key, value)| Some(size((key, value.as_ref()?))));
        let bytes = self.bytes - old.sum::<usize>() + new.sum::<usize>();
        self.attempt(|store| {
            let slack = if bytes > store.bytes { SLACK_SECTORS } else { 0 };
            let needed = |store: &Self| Log::sectors_for(transaction.len()) + slack + store.reserve(bytes);
            if store.log.free_sectors() < needed(store) {
                store.checkpoint()?;
            }
            if store.log.free_sectors() < needed(store) {
                return Err(if store.log.is_worn() { StoreError::Worn } else { StoreError::Full });
            }
            store.log.append(&transaction)
        })?;
        writes.apply_to(&mut self.rows);
        self.bytes = bytes;
        Ok(())
    }

    /// Puts other rows in the place of all that it holds, in one step.
    pub fn replace(&mut self, change: impl FnOnce(Disk) -> Disk) -> Result<(), StoreError> {
        self.rows = change(core::mem::take(&mut self.rows));
        self.bytes = self.rows.iter().map(size).sum();
        self.attempt(Self::checkpoint)
    }

    /// Leaves no trace of any row. After a power cut the rows are all there, or all gone but for traces.
    pub fn erase(&mut self) -> Result<(), StoreError> {
        self.replace(|_| Disk::new())?;
        self.log.scrub()
    }

    /// Whether a checkpoint will soon be needed. It stops the handset for some seconds, so it is best made while that is idle.
    pub fn is_untidy(&self) -> bool {
        let soon = self.reserve(self.bytes) + self.log.good_sectors() / SPARE_PARTS;
        self.health == Health::Frayed || self.log.free_sectors() < soon && self.bytes <= self.capacity()
    }

    /// A failure is kept.
    pub fn tidy(&mut self) {
        let _ = self.attempt(Self::checkpoint);
    }

    /// The sectors that must stay free for a checkpoint.
    fn reserve(&self, bytes: usize) -> usize {
        Log::sectors_for(bytes) + 1 + self.log.good_sectors() / SPARE_PARTS
    }

    fn attempt(&mut self, write: impl FnOnce(&mut Self) -> Result<(), StoreError>) -> Result<(), StoreError> {
        if self.failure.is_none() {
            self.failure =
                write(self).inspect_err(|error| tracing::error!(%error, "saving has stopped")).err();
        }
        self.failure.map_or(Ok(()), Err)
    }

    fn checkpoint(&mut self) -> Result<(), StoreError> {
        tracing::info!(bytes = self.bytes, "a checkpoint is begun");
        let mut rows = self.rows.iter();
        self.log.restart_with(iter::from_fn(|| {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some(row) = (bytes < SECTOR_BYTES / 4).then(|| rows.next()).flatten() {
                bytes += size(row);
                batch.push((row.0, Some(row.1)));
            }
            (bytes > 0).then(|| postcard::to_allocvec(&batch).expect("rows are plain data"))
        }))?;
        self.health = Health::Sound;
        Ok(())
    }
}

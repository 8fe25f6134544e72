//! A handset's waiting texts are nowhere else, so they are kept in a second file too. Two tables of one file would still
//! share its header and its root.

use std::path::{Path, PathBuf};
use std::{fs, io};

use harrow_base::disk::{Damaged, Disk};
use harrow_node::rows::Spare;

use super::{Change, Store, StoreError};

const FILE: &str = "waiting.redb";

pub(super) struct SecondCopy {
    path: PathBuf,
    exchange: [u8; 16],
    spare: Spare,
    /// There is no file until the first text is written.
    store: Option<Box<Store>>,
}

impl SecondCopy {
    /// A file that cannot be used is removed. It is made again from the first copy.
    pub fn open(folder: &Path, exchange: [u8; 16]) -> Result<Self, StoreError> {
        let mut copy = Self { path: folder.join(FILE), exchange, spare: Spare::default(), store: None };
        if copy.path.try_exists()? {
            match copy.store().and_then(Store::disk) {
                Ok(rows) => copy.spare.rows = rows,
                Err(StoreError::Damaged(_) | StoreError::Foreign | StoreError::Format(_)) => {
                    copy.store = None;
                    fs::remove_file(&copy.path)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(copy)
    }

    pub fn erase(folder: &Path) -> io::Result<()> {
        let path = folder.join(FILE);
        if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
    }

    pub fn is_empty(&self) -> bool {
        self.spare.rows.is_empty()
    }

    fn store(&mut self) -> Result<&Store, StoreError> {
        Ok(match &mut self.store {
            Some(store) => store,
            missing => {
                let store = Store::open(&self.path)?;
                store.dedicate(self.exchange)?;
                missing.insert(Box::new(store))
            }
        })
    }

    /// Mends what is left of the first copy.
    pub fn refill(self, rows: &mut Disk) -> Result<(), Damaged> {
        self.spare.refill(rows)
    }

    /// For a first copy that has changed in any way but by a running post's writes. No post starts from rows that cannot be
    /// read, so the copy then stays as it is.
    pub fn catch_up(&mut self, rows: &Disk) -> Result<(), StoreError> {
        if let Ok(spare) = Spare::of(rows) {
            if self.store.is_some() || !spare.rows.is_empty() {
                self.store()?.change_to(&spare.rows)?;
            }
            self.spare = spare;
        }
        Ok(())
    }

    /// The first copy has committed these changes.
    pub fn follow<'a>(&mut self, changes: impl Iterator<Item = Change<'a>>) -> Result<(), StoreError> {
        let writes = self.spare.follow(changes).map_err(StoreError::Unusable)?;
        if writes.is_empty() { Ok(()) } else { self.store()?.keep(&writes) }
    }
}

//! A node's disk is a map from keys to values. A machine reads it once, at its start, and from then
//! on only says what to change.

pub mod fates;
mod map;
mod shelf;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::fates::Fate;
pub use self::map::Disk;
pub use self::shelf::Shelf;

/// A row on the disk cannot be read, or names a member whom the charter lacks. No machine can start from that disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a row of table {table} is damaged")]
pub struct Damaged {
    pub table: u8,
}

/// Brings some tables up to date. It has its own copy of each row's type, since the live ones go on changing.
/// Only plain numbers, such as ids, times and amounts, are shared.
pub type Rewrite = fn(&mut Disk) -> Result<(), Damaged>;

/// Leaves the rows that are wanted, asking of each in order. After an error the disk is of no further use.
pub fn try_retain(
    disk: &mut Disk,
    mut is_wanted: impl FnMut(&[u8], &[u8]) -> Result<bool, Damaged>,
) -> Result<(), Damaged> {
    let mut done = Ok(());
    disk.retain(|key, value| is_wanted(key, value).inspect_err(|&error| done = Err(error)).unwrap_or(false));
    done
}

/// Changes that reach the disk all together or not at all. `None` removes the row.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Writes(pub BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl Writes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn apply_to(self, disk: &mut Disk) {
        for (key, value) in self.0 {
            match value {
                Some(value) => disk.insert(key, value),
                None => drop(disk.remove(&key)),
            }
        }
    }
}

/// The rows whose key starts with one byte. [`fates`] lists them all.
pub struct Table<K, V> {
    pub prefix: u8,
    row: PhantomData<fn(K, V)>,
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Table<K, V> {
    pub const fn new(prefix: u8) -> Self {
        assert!(Fate::of(prefix).is_some(), "state this table's fate in crates/base/src/disk/fates.rs");
        Self { prefix, row: PhantomData }
    }

    pub fn put(&self, writes: &mut Writes, key: &K, value: &V) {
        writes.0.insert(self.key(key), Some(encode(value, Vec::new())));
    }

    /// Straight into rows that no machine is running on.
    pub fn insert(&self, disk: &mut Disk, key: &K, value: &V) {
        disk.insert(self.key(key), encode(value, Vec::new()));
    }

    pub fn remove(&self, writes: &mut Writes, key: &K) {
        writes.0.insert(self.key(key), None);
    }

    /// Every row, in no useful order.
    pub fn load<C: FromIterator<(K, V)>>(&self, disk: &Disk) -> Result<C, Damaged> {
        self.rows(disk).collect()
    }

    /// The same, one at a time.
    pub fn rows(&self, disk: &Disk) -> impl Iterator<Item = Result<(K, V), Damaged>> {
        disk.iter_from(&[self.prefix]).map_while(|(key, value)| self.read(key, value).transpose())
    }

    /// One at a time, in the order of their keys.
    pub fn sorted(&self, disk: &Disk) -> Result<impl Iterator<Item = Result<(K, V), Damaged>>, Damaged>
    where
        K: Ord,
    {
        let rows = disk.iter_from(&[self.prefix]).take_while(|(key, _)| key[0] == self.prefix);
        let index: Result<BTreeMap<K, _>, _> =
            rows.map(|(key, value)| Ok((self.decode(&key[1..])?, value))).collect();
        Ok(index?.into_iter().map(|(key, value)| Ok((key, self.decode(value)?))))
    }

    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, Damaged> {
        postcard::from_bytes(bytes).map_err(|_| self.damaged())
    }

    /// One row of the disk, or `None` if it is another table's.
    pub fn read(&self, key: &[u8], value: &[u8]) -> Result<Option<(K, V)>, Damaged> {
        let Some(key) = key.strip_prefix(&[self.prefix]) else { return Ok(None) };
        Ok(Some((self.decode(key)?, self.decode(value)?)))
    }

    /// The error for a row that can be read but makes no sense.
    pub const fn damaged(&self) -> Damaged {
        Damaged { table: self.prefix }
    }

    fn key(&self, key: &K) -> Vec<u8> {
        encode(key, alloc::vec![self.prefix])
    }
}

fn encode(value: &impl Serialize, onto: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, onto).expect("rows are plain data")
}

//! The charter's lists that have a row for each member or handset. The rows lie on the heap, or in an
//! [image](crate::image) with only those that were amended since on the heap.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::MemberId;
use crate::image::{ALIGNMENT, BadImage, ImageWriter, Tables};

const HASHED: &str = "an image whose hash is right was written by this release";

/// Rows of any length, in an image.
#[derive(Clone, Copy, Default)]
struct Packed {
    ends: &'static [u32],
    bytes: &'static [u8],
}

impl Packed {
    fn write(rows: impl Iterator<Item = Vec<u8>>, image: &mut ImageWriter) {
        let (mut ends, mut bytes) = (Vec::new(), Vec::new());
        for row in rows {
            bytes.extend(row);
            bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
            ends.push(bytes.len() as u32);
        }
        image.add(&ends);
        image.add(&bytes);
    }

    fn read(tables: &mut Tables) -> Result<Self, BadImage> {
        Ok(Self { ends: tables.read()?, bytes: tables.read()? })
    }

    /// With its padding.
    fn get(&self, index: usize) -> Option<&'static [u8]> {
        let end = *self.ends.get(index)?;
        let start = self.ends[..index].last().copied().unwrap_or(0);
        Some(&self.bytes[start as usize..end as usize])
    }
}

/// A row that can be read in place, through a view that serialises as the row does.
pub trait Row: for<'a> From<Self::View<'a>> {
    type View<'a>: Copy + fmt::Debug + PartialEq + Serialize;

    fn view(&self) -> Self::View<'_>;
    fn emit(view: Self::View<'_>) -> Vec<u8>;
    fn parse(bytes: &[u8]) -> Option<Self::View<'_>>;
}

/// A list that only grows.
#[derive(Clone)]
pub struct Roster<T> {
    packed: Packed,
    changed: BTreeMap<usize, T>,
    /// Those that follow the packed ones.
    added: Vec<T>,
}

impl<T: Row> Roster<T> {
    pub fn len(&self) -> usize {
        self.packed.ends.len() + self.added.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<T::View<'_>> {
        match index.checked_sub(self.packed.ends.len()) {
            Some(beyond) => self.added.get(beyond).map(T::view),
            None => Some(self.in_place(index)),
        }
    }

    #[cold]
    fn in_place(&self, index: usize) -> T::View<'_> {
        let packed = || self.packed.get(index).and_then(|bytes| T::parse(bytes)).expect(HASHED);
        self.changed.get(&index).map_or_else(packed, T::view)
    }

    /// Panics if there is no such row, as indexing does.
    #[inline]
    pub(crate) fn at(&self, index: usize) -> T::View<'_> {
        self.get(index).expect("the charter lists that number")
    }

    /// Panics if there is no such row, as indexing does.
    pub fn at_mut(&mut self, index: usize) -> &mut T {
        if let Some(beyond) = index.checked_sub(self.packed.ends.len()) {
            return &mut self.added[beyond];
        }
        let row = self.in_place(index).into();
        self.changed.entry(index).or_insert(row)
    }

    pub fn push(&mut self, row: T) {
        self.added.push(row);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = T::View<'_>> + DoubleEndedIterator + Clone {
        (0..self.len()).map(|index| self.at(index))
    }

    pub(crate) fn write(&self, image: &mut ImageWriter) {
        Packed::write(self.iter().map(T::emit), image);
    }

    pub(crate) fn read(&mut self, tables: &mut Tables) -> Result<(), BadImage> {
        Packed::read(tables).map(|packed| self.packed = packed)
    }
}

impl<T> From<Vec<T>> for Roster<T> {
    fn from(added: Vec<T>) -> Self {
        Self { packed: Packed::default(), changed: BTreeMap::new(), added }
    }
}

impl<T> Default for Roster<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Row> PartialEq for Roster<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Row> fmt::Debug for Roster<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_list().entries(self.iter()).finish()
    }
}

impl<T: Row> Serialize for Roster<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Roster<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

/// A map that only grows, of small values that some members have.
#[derive(Clone)]
pub struct ByMember<T> {
    /// Each as an `Option<T>` in postcard.
    packed: Packed,
    changed: BTreeMap<MemberId, T>,
}

impl<T: Clone + Serialize + DeserializeOwned> ByMember<T> {
    pub fn get(&self, member: MemberId) -> Option<T> {
        let packed = || postcard::from_bytes(self.packed.get(member.index())?).expect(HASHED);
        self.changed.get(&member).cloned().or_else(packed)
    }

    pub fn insert(&mut self, member: MemberId, value: T) {
        self.changed.insert(member, value);
    }

    /// In the order of the members' numbers.
    pub fn iter(&self) -> impl Iterator<Item = (MemberId, T)> {
        let beyond = MemberId::at(self.packed.ends.len());
        let members = (0..beyond.0).map(MemberId).chain(self.changed.range(beyond..).map(|it| *it.0));
        members.filter_map(|member| Some((member, self.get(member)?)))
    }

    pub(crate) fn write(&self, image: &mut ImageWriter) {
        let count = self.iter().last().map_or(0, |(last, _)| last.0 + 1);
        let row = |member| postcard::to_allocvec(&self.get(MemberId(member))).expect("it is plain data");
        Packed::write((0..count).map(row), image);
    }

    pub(crate) fn read(&mut self, tables: &mut Tables) -> Result<(), BadImage> {
        Packed::read(tables).map(|packed| self.packed = packed)
    }
}

impl<T> FromIterator<(MemberId, T)> for ByMember<T> {
    fn from_iter<I: IntoIterator<Item = (MemberId, T)>>(values: I) -> Self {
        Self { packed: Packed::default(), changed: values.into_iter().collect() }
    }
}

impl<T> Default for ByMember<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<T: Clone + Serialize + DeserializeOwned + PartialEq> PartialEq for ByMember<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Clone + Serialize + DeserializeOwned + fmt::Debug> fmt::Debug for ByMember<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_map().entries(self.iter()).finish()
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Serialize for ByMember<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(Vec::from_iter(self.iter()))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByMember<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

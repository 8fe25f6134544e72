//! An ordered map of byte strings, packed into pages. A map of vectors takes over twice the memory, and a handset holds
//! its whole disk when it starts, and two when it adds a backup.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::{Bound, Range};
use core::{fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A page of several rows is split when it grows past this. A look-up reads through one page.
const PAGE_BYTES_MAX: usize = 2048;

/// Everything that was saved.
#[derive(Clone, Default)]
pub struct Disk {
    /// Each under a key that is above all those of the page before, and above none of its own. None is empty.
    pages: BTreeMap<Vec<u8>, Page>,
}

/// Rows in the order of their keys, each as a pair of byte strings in postcard.
#[derive(Clone, Default)]
struct Page(Vec<u8>);

struct Row<'a> {
    place: Range<usize>,
    key: &'a [u8],
    value: &'a [u8],
}

impl Page {
    fn rows(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        let mut start = 0;
        iter::from_fn(move || {
            let ((key, value), rest) = postcard::take_from_bytes(&self.0[start..]).ok()?;
            let place = start..self.0.len() - rest.len();
            start = place.end;
            Some(Row { place, key, value })
        })
    }

    /// Where the row is, or the empty place where it would be.
    fn place_of(&self, key: &[u8]) -> Range<usize> {
        match self.rows().find(|row| row.key >= key) {
            Some(row) if row.key == key => row.place,
            Some(later) => later.place.start..later.place.start,
            None => self.0.len()..self.0.len(),
        }
    }

    /// Returns a page that is to follow this one, with its first key, if there is no room here.
    fn insert(&mut self, key: &[u8], value: &[u8]) -> Option<(Vec<u8>, Self)> {
        let mut row = Vec::with_capacity(key.len() + value.len() + 4);
        for bytes in [key, value] {
            row = super::encode(&bytes.len(), row);
            row.extend_from_slice(bytes);
        }
        let place = self.place_of(key);
        // Rows that come in order fill each page, and leave no gaps in the heap.
        if place.start == self.0.len() && place.start > 0 && place.start + row.len() > PAGE_BYTES_MAX {
            row.reserve_exact(PAGE_BYTES_MAX.saturating_sub(row.len()));
            return Some((key.into(), Self(row)));
        }
        self.0.reserve_exact(row.len().saturating_sub(place.len()));
        self.0.splice(place, row);
        self.split()
    }

    /// The later half and its first key, if the page is too large and has more than one row.
    fn split(&mut self) -> Option<(Vec<u8>, Self)> {
        let middle = (self.0.len() > PAGE_BYTES_MAX).then_some(self.0.len() / 2)?;
        let Row { place, key, .. } =
            self.rows().skip(1).min_by_key(|row| row.place.start.abs_diff(middle))?;
        let later = (key.to_vec(), Self(self.0.split_off(place.start)));
        self.0.shrink_to_fit();
        Some(later)
    }
}

fn up_to(key: &[u8]) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Unbounded, Bound::Included(key))
}

impl Disk {
    pub const fn new() -> Self {
        Self { pages: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.iter_from(key).next().filter(|row| row.0 == key).map(|row| row.1)
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let key = key.as_ref();
        let page = match self.pages.range_mut::<[u8], _>(up_to(key)).next_back() {
            Some((_, page)) => page,
            None => self.pages.entry(Vec::new()).or_default(),
        };
        let later = page.insert(key, value.as_ref());
        self.pages.extend(later);
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        let (least, page) = self.pages.range_mut::<[u8], _>(up_to(key)).next_back()?;
        let (place, value) =
            page.rows().find(|row| row.key == key).map(|row| (row.place, row.value.into()))?;
        page.0.drain(place);
        if page.0.is_empty() {
            let least = least.clone();
            self.pages.remove(&least);
        }
        Some(value)
    }

    pub fn clear(&mut self) {
        self.pages.clear();
    }

    /// Asks of each row in order.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&[u8], &[u8]) -> bool) {
        self.pages.retain(|_, page| {
            let unwanted = page.rows().filter(|row| !is_wanted(row.key, row.value)).map(|row| row.place);
            Vec::from_iter(unwanted).into_iter().rev().for_each(|place| drop(page.0.drain(place)));
            !page.0.is_empty()
        });
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.iter_from(&[])
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.iter().map(|(key, _)| key)
    }

    /// The rows whose keys are this one or later.
    pub fn iter_from<'a>(
        &'a self,
        key: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone + use<'a> {
        let first = self.pages.range::<[u8], _>(up_to(key)).next_back();
        let earlier = first.map_or(0, |(_, page)| page.rows().take_while(|row| row.key < key).count());
        let from = Bound::Included(first.map_or(key, |(least, _)| least));
        let rows = self.pages.range::<[u8], _>((from, Bound::Unbounded)).flat_map(|(_, page)| page.rows());
        rows.skip(earlier).map(|row| (row.key, row.value))
    }

    /// Adds those of the other's rows whose keys this one lacks.
    pub fn fill_from(&mut self, other: Self) {
        for (key, value) in other {
            if !self.contains_key(&key) {
                self.insert(key, value);
            }
        }
    }

    /// Takes out the rows whose keys start with this byte.
    pub fn take_table(&mut self, prefix: u8) -> Self {
        let rows = self.iter_from(&[prefix]).take_while(|(key, _)| key[0] == prefix).collect();
        self.retain(|key, _| key.first() != Some(&prefix));
        rows
    }
}

/// Each page is freed as it is passed.
impl IntoIterator for Disk {
    type Item = (Vec<u8>, Vec<u8>);
    type IntoIter = Box<dyn Iterator<Item = Self::Item>>;

    fn into_iter(self) -> Self::IntoIter {
        let copies = |page: Page| Vec::from_iter(page.rows().map(|row| (row.key.into(), row.value.into())));
        Box::new(self.pages.into_values().flat_map(copies))
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> Extend<(K, V)> for Disk {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, rows: I) {
        rows.into_iter().for_each(|(key, value)| self.insert(key, value));
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, V)> for Disk {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut disk = Self::new();
        disk.extend(rows);
        disk
    }
}

impl PartialEq for Disk {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Disk {}

impl fmt::Debug for Disk {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for Disk {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Disk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(Vec<u8>, Vec<u8>)>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Dice;

    #[test]
    fn it_does_as_a_plain_map_does() {
        let (mut dice, mut disk) = (Dice::seed_from_u64(1), Disk::new());
        let mut plain = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        for step in 0..20_000 {
            let key = Vec::from_iter((0..dice.random_range(0..5)).map(|_| dice.random_range(0..5u8)));
            let is_draining = step / 2500 % 2 == 1;
            if dice.random_ratio(1, 500) {
                disk.retain(|other, _| !other.starts_with(&key));
                plain.retain(|other, _| !other.starts_with(&key));
            } else if dice.random_bool(if is_draining { 0.95 } else { 0.2 }) {
                assert_eq!(disk.remove(&key), plain.remove(&key));
            } else {
                let value = alloc::vec![dice.random(); 5000 >> dice.random_range(0..14)];
                disk.insert(&key, &value);
                plain.insert(key.clone(), value);
            }
            assert_eq!(disk.get(&key), plain.get(&key).map(Vec::as_slice));
            assert_eq!(disk.is_empty(), plain.is_empty());
            for from in [Vec::new(), key] {
                assert!(
                    disk.iter_from(&from).eq(plain.range(from..).map(|(key, value)| (&key[..], &value[..])))
                );
            }
        }
    }
}

//! Lets a client keep a long list up to date by fetching only its end.

use std::hash::{DefaultHasher, Hash, Hasher};

use serde::Serialize;

/// The client keeps the first `keep` items of its copy, and puts `items` after them.
#[derive(Debug, Serialize)]
pub struct Changes<T> {
    pub keep: usize,
    pub items: Vec<T>,
    /// To be sent with the next request.
    pub cursor: String,
}

impl<T> Changes<T> {
    /// `settled` identifies an item that will not change again, and is `None` for any other. A cursor is the length
    /// and the hash of the list's settled beginning. So the node keeps nothing for its clients, and one whose copy is
    /// stale for any reason gets the whole list.
    pub fn since<K: Hash>(cursor: &str, mut items: Vec<T>, settled: impl Fn(&T) -> Option<K>) -> Self {
        let cursor_of = |items: &[T]| {
            let mut hasher = DefaultHasher::new();
            let count = items.iter().map_while(&settled).inspect(|key| key.hash(&mut hasher)).count();
            format!("{count}-{:x}", hasher.finish())
        };
        let held = cursor.split('-').next().and_then(|count| items.get(..count.parse().ok()?));
        let keep = held.filter(|held| cursor_of(held) == cursor).map_or(0, <[T]>::len);
        Self { keep, cursor: cursor_of(&items), items: items.split_off(keep) }
    }

    pub fn map<U>(self, convert: impl FnMut(T) -> U) -> Changes<U> {
        Changes { keep: self.keep, items: self.items.into_iter().map(convert).collect(), cursor: self.cursor }
    }
}

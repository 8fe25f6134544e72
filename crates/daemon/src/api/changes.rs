//! Lets a client keep the end of a long list up to date by fetching only what is new.

use std::hash::{DefaultHasher, Hash, Hasher};

use schemars::JsonSchema;
use serde::Serialize;

/// The client keeps the first `keep` items of its copy, and puts `items` after them.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Changes<T> {
    pub keep: usize,
    pub items: Vec<T>,
    /// How many items of the list come before the client's copy.
    pub earlier: usize,
    /// To be sent with the next request.
    pub cursor: String,
}

impl<T> Changes<T> {
    /// The client's copy will hold at least the `last` so many of the list, and at most twice that. Only those are `read`.
    ///
    /// `settled` identifies an item that will not change again, and is `None` for any other. A cursor says where the copy
    /// begins, and gives the length and the hash of its settled beginning. So the node keeps nothing for its clients, and
    /// one whose copy is stale for any reason gets a new one.
    pub fn since<H, K: Hash>(
        cursor: &str,
        last: usize,
        list: &[H],
        read: impl Fn(&H) -> T,
        settled: impl Fn(&T) -> Option<K>,
    ) -> Self {
        let cursor_of = |earlier: usize, items: &[T]| {
            let mut hasher = DefaultHasher::new();
            let count = items.iter().map_while(&settled).inspect(|key| key.hash(&mut hasher)).count();
            format!("{earlier}-{count}-{:x}", hasher.finish())
        };
        let read_from = |earlier: usize| Vec::from_iter(list[earlier..].iter().map(&read));
        let fresh = list.len().saturating_sub(last);
        let continued = || {
            let mut numbers = cursor.split('-').map(|number| number.parse::<usize>().ok());
            let (earlier, keep) = (numbers.next()??, numbers.next()??);
            let items =
                (fresh.saturating_sub(last)..=fresh).contains(&earlier).then(|| read_from(earlier))?;
            (cursor_of(earlier, items.get(..keep)?) == cursor).then_some((earlier, keep, items))
        };
        let (earlier, keep, mut items) = continued().unwrap_or_else(|| (fresh, 0, read_from(fresh)));
        Self { keep, earlier, cursor: cursor_of(earlier, &items), items: items.split_off(keep) }
    }

    pub fn map<U>(self, convert: impl FnMut(T) -> U) -> Changes<U> {
        let Self { keep, items, earlier, cursor } = self;
        Changes { keep, items: items.into_iter().map(convert).collect(), earlier, cursor }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each number is settled, but for 0.
    fn since(cursor: &str, list: &[u8]) -> Changes<u8> {
        Changes::since(cursor, 2, list, |&it| it, |&it| (it > 0).then_some(it))
    }

    #[test]
    fn a_copy_grows_by_what_is_new_and_is_replaced_once_it_is_stale_or_twice_as_long_as_was_asked() {
        let first = since("", &[1, 2, 3, 0]);
        assert_eq!((first.earlier, first.keep, &first.items[..]), (2, 0, &[3, 0][..]));
        for (list, earlier, keep, items) in [
            (&[1, 2, 3, 4][..], 2, 1, &[4][..]),
            (&[1, 2, 3, 4, 5, 6], 2, 1, &[4, 5, 6]),
            (&[1, 2, 3, 4, 5, 6, 7], 5, 0, &[6, 7]),
            (&[1, 3, 4, 5], 2, 0, &[4, 5]),
            (&[1, 2, 3], 1, 0, &[2, 3]),
            (&[], 0, 0, &[]),
        ] {
            let next = since(&first.cursor, list);
            assert_eq!((next.earlier, next.keep, &next.items[..]), (earlier, keep, items), "{list:?}");
        }
    }

    #[test]
    fn a_made_up_cursor_gets_a_new_copy() {
        for cursor in ["1", "-", "1-99-0", "99-0-0", "18446744073709551615-18446744073709551615-0"] {
            assert_eq!(since(cursor, &[1, 2, 3]).items, [2, 3], "{cursor}");
        }
    }
}

//! The idempotency keys that a recipient has seen in one conversation.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::lineage::{Lineage, Origin};
use crate::store::IdempotencyKey;

/// Each key, with the text that bore it and all its repeats.
#[derive(Default)]
pub struct Keys(BTreeMap<IdempotencyKey, Vec<Origin>>);

impl Keys {
    pub fn contains(&self, key: IdempotencyKey) -> bool {
        self.0.contains_key(&key)
    }

    pub fn insert(&mut self, key: IdempotencyKey, origin: Origin) {
        let tries = self.0.entry(key).or_default();
        if !tries.contains(&origin) {
            tries.push(origin);
        }
    }

    /// Those of the request that wrote `text`, or none if it bore no key.
    pub fn tries_of(&self, text: Origin) -> &[Origin] {
        self.0.values().find(|tries| tries.contains(&text)).map_or(&[], Vec::as_slice)
    }

    /// Whether `lineage` holds, before `position`, another try of the request that wrote `text`.
    pub fn has_try_of(&self, text: Origin, lineage: &Lineage, position: u64) -> bool {
        self.tries_of(text).iter().any(|it| {
            it.position < position && lineage.run_at(it.position).is_some_and(|run| run.life == it.author)
        })
    }
}

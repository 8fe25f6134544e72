//! The idempotency keys that a recipient has stored from one sender.
//!
//! A keyed text may repeat a request that an earlier handset took. It then stands for that first try, and so overtakes
//! nothing that was written behind it. So a keyed text counts under the lowest tenure that any of its tries has had.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_charter::Tenure;

use crate::lineage::Origin;
use crate::store::IdempotencyKey;

#[derive(Default)]
pub struct Keys(BTreeMap<IdempotencyKey, Tries>);

struct Tries {
    origins: Vec<Origin>,
    lowest: Tenure,
}

impl Keys {
    pub fn contains(&self, key: IdempotencyKey) -> bool {
        self.0.contains_key(&key)
    }

    pub fn note(&mut self, origin: Origin, key: IdempotencyKey, tenure: Tenure) {
        let tries = self.0.entry(key).or_insert_with(|| Tries { origins: Vec::new(), lowest: tenure });
        tries.origins.push(origin);
        tries.lowest = tries.lowest.min(tenure);
    }

    /// Whether some request is known to have been first made in a later tenure than this.
    pub fn outrank(&self, tenure: Tenure) -> bool {
        self.0.values().any(|it| it.lowest > tenure)
    }

    /// Every try of the request that this text is a try of. There are none if it bore no key.
    pub fn tries_of(&self, text: Origin) -> &[Origin] {
        self.0.values().find(|it| it.origins.contains(&text)).map_or(&[], |it| &it.origins)
    }
}

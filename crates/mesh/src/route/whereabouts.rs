//! Where handsets were last known to be.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};

use crate::wire::{Place, Pocket};

/// A handset that stays away says so again well within this.
const LIFE: Duration = Duration::from_secs(10 * 3600);

pub struct Whereabouts {
    known: BTreeMap<Pocket, (Place, Time)>,
    capacity: usize,
}

impl Whereabouts {
    pub fn new(capacity: usize) -> Self {
        Self { known: BTreeMap::new(), capacity }
    }

    /// Whether that was news, and not older than what was known.
    pub fn learn(&mut self, pocket: Pocket, place: Place, as_of: Time) -> bool {
        if self.known.get(&pocket).is_some_and(|&(_, known)| known > as_of) {
            return false;
        }
        self.known.insert(pocket, (place, as_of));
        if self.known.len() > self.capacity {
            let oldest = self.known.iter().min_by_key(|(_, (_, as_of))| *as_of).map(|(&pocket, _)| pocket);
            oldest.map(|oldest| self.known.remove(&oldest));
        }
        true
    }

    pub fn find(&self, now: Time, pocket: Pocket) -> Option<(Place, Time)> {
        self.known.get(&pocket).copied().filter(|&(_, as_of)| now.since(as_of) < LIFE)
    }
}

//! Where other handsets were last known to be, from their location updates and from where their packets came.

use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, SiteId};
use hashbrown::HashMap;

const ENTRIES_MAX: usize = 4096;

/// Each place with the time until which it is believed.
#[derive(Default)]
pub struct Directory(HashMap<HandsetId, (SiteId, Time)>);

impl Directory {
    pub fn learn(&mut self, now: Time, handset: HandsetId, spot: SiteId, memory: Duration) {
        if let Some(known) = self.0.get_mut(&handset) {
            *known = (spot, if known.0 == spot { known.1.max(now + memory) } else { now + memory });
            return;
        }
        if self.0.len() >= ENTRIES_MAX {
            self.0.retain(|_, (_, until)| now < *until);
        }
        if self.0.len() < ENTRIES_MAX {
            self.0.insert(handset, (spot, now + memory));
        }
    }

    pub fn find(&self, now: Time, handset: HandsetId) -> Option<SiteId> {
        self.0.get(&handset).filter(|(_, until)| now < *until).map(|&(spot, _)| spot)
    }
}

//! Where handsets are, as in Mobile IP. A packet starts for its recipient's home. A handset that moves tells its
//! home and the place that it left, and whoever overhears that turns packets round.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::{HandsetId, SiteId};

use crate::params::LOCATION_MEMORY;

const ENTRIES_MAX: usize = 4096;

#[derive(Default)]
pub struct Directory(BTreeMap<HandsetId, (SiteId, Time)>);

impl Directory {
    pub fn learn(&mut self, now: Time, handset: HandsetId, spot: SiteId) {
        if self.0.len() >= ENTRIES_MAX {
            self.0.retain(|_, (_, at)| now.since(*at) < LOCATION_MEMORY / 2);
        }
        if self.0.len() < ENTRIES_MAX {
            self.0.insert(handset, (spot, now));
        }
    }

    /// With when that was learnt.
    pub fn find(&self, now: Time, handset: HandsetId) -> Option<(SiteId, Time)> {
        self.0.get(&handset).copied().filter(|&(_, at)| now.since(at) < LOCATION_MEMORY)
    }
}

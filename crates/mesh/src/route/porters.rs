//! Which spots have a porter now, as far as this node has heard.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::{HandsetId, SiteId};

use crate::wire::Porter;

/// How long one handset is porter. The busiest spend their whole burst in about this time.
pub const SHIFT: Duration = Duration::from_secs(60);
/// How many porters in a row a piece may pass.
pub const PORTERS_MAX: u8 = 2;
/// A porter is deaf while it sends, so one miss says little.
const MISSES_MAX: u8 = 2;

#[derive(Clone, Copy)]
struct Known {
    id: HandsetId,
    until: Time,
    misses: u8,
}

/// At most one entry for each spot of the survey.
#[derive(Default)]
pub struct Porters(BTreeMap<SiteId, Known>);

impl Porters {
    pub fn heard(&mut self, now: Time, spot: SiteId, id: HandsetId, porter: Porter) {
        let known = self.0.get(&spot).copied().filter(|known| now < known.until);
        // A call that comes just before a shift's start by this clock is for that shift.
        let shift = (now + SHIFT / 16).as_secs() / SHIFT.as_secs();
        let until = Time::from_secs((shift + 1) * SHIFT.as_secs()) + SHIFT / 30;
        match (porter, known.filter(|known| known.id == id)) {
            (Porter::Open, Some(known)) => self.0.insert(spot, Known { misses: 0, ..known }),
            (Porter::Open, None) => self.0.insert(spot, Known { id, until, misses: 0 }),
            (Porter::Full, Some(_)) => self.0.remove(&spot),
            (Porter::Full, None) => None,
        };
    }

    pub fn missed(&mut self, spot: SiteId) {
        self.0.entry(spot).and_modify(|known| known.misses = known.misses.saturating_add(1));
    }

    pub fn at(&self, now: Time, spot: SiteId) -> Option<HandsetId> {
        self.0.get(&spot).filter(|known| now < known.until && known.misses < MISSES_MAX).map(|known| known.id)
    }

    pub fn misses(&self, spot: SiteId) -> u8 {
        self.0.get(&spot).map_or(0, |known| known.misses)
    }
}

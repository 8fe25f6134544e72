//! Where handsets were last known to be.

use harrow_base::{Duration, Time};
use harrow_charter::SiteId;
use hashbrown::HashMap;

use crate::Atlas;
use crate::wire::{End, Place, Pocket};

/// A handset that stays away says so again within this.
const AWAY_LIFE: Duration = Duration::from_secs(5 * 3600);
/// That it is home again is worth knowing for as long as a piece for its last place may be on the way.
const LIFE: Duration = Duration::from_secs(20 * 3600);

#[derive(Clone, Copy)]
struct Known {
    place: Place,
    as_of: Time,
    /// Where it was before.
    left: Option<SiteId>,
    /// It sent word of coming here, and so will send word when it leaves.
    is_told: bool,
}

pub struct Whereabouts {
    known: HashMap<Pocket, Known>,
    capacity: usize,
}

impl Whereabouts {
    pub fn new(capacity: usize) -> Self {
        Self { known: HashMap::new(), capacity }
    }

    /// Whether that was news, and not older than what was known.
    pub fn learn(&mut self, pocket: Pocket, place: Place, as_of: Time) -> bool {
        let before = self.known.get(&pocket);
        if before.is_some_and(|known| known.as_of > as_of) {
            return false;
        }
        let left =
            before.and_then(
                |known| if known.place.spot == place.spot { known.left } else { Some(known.place.spot) },
            );
        let is_told = before.is_some_and(|known| known.is_told && known.place.spot == place.spot);
        self.known.insert(pocket, Known { place, as_of, left, is_told });
        if self.known.len() > self.capacity {
            // A tie must not go by the table's order, which differs from run to run.
            let oldest = self.known.iter().map(|(&pocket, known)| (known.as_of, pocket)).min();
            oldest.map(|(_, oldest)| self.known.remove(&oldest));
        }
        true
    }

    pub fn learn_left(&mut self, pocket: Pocket, spot: SiteId) {
        self.known.entry(pocket).and_modify(|known| known.left = Some(spot));
    }

    pub fn learn_told(&mut self, pocket: Pocket, place: Place) {
        self.known.entry(pocket).and_modify(|known| known.is_told |= known.place == place);
    }

    pub fn is_told(&self, pocket: Pocket) -> bool {
        self.known.get(&pocket).is_some_and(|known| known.is_told)
    }

    /// Whether it has left this spot, and would send word of coming back. A guest sends none.
    pub fn has_left(&self, pocket: Pocket, spot: SiteId) -> bool {
        matches!(pocket, Pocket::Handset(_))
            && self.known.get(&pocket).is_some_and(|known| known.left == Some(spot))
    }

    pub fn find(&self, atlas: &Atlas, now: Time, pocket: Pocket) -> Option<(Place, Time)> {
        let &Known { place, as_of, .. } = self.known.get(&pocket)?;
        let is_home = End::Pocket(pocket, place).home(atlas).is_some_and(|home| home.spot == place.spot);
        (now.since(as_of) < if is_home { LIFE } else { AWAY_LIFE }).then_some((place, as_of))
    }
}

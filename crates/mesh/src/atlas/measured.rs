//! A relay's own atlas: the survey, corrected by link-state advertisements.

use alloc::borrow::Cow;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_charter::{ESTIMATED_LOSS, Link, RelayId, SiteId, estimate_snr_db};

use super::{Atlas, UNHEARD_DB, USEFUL_DB_MIN, Way};
use crate::parameters::estimate::SILENT_DB;
use crate::wire::Levels;

/// A surveyed hop that has turned out useless costs this. It may be the only way downhill.
const USELESS_MS: f32 = 3000.0;

impl Atlas {
    /// All that nodes must agree on stays as surveyed: ranks, keepers, how spots listen, and the lists that frames index.
    pub(crate) fn measured(atlas: &Arc<Self>, advertised: &BTreeMap<RelayId, &Levels>) -> Self {
        let surveyed = atlas.surveyed.as_ref().unwrap_or(atlas);
        let mut atlas = Self { surveyed: Some(surveyed.clone()), ..Self::clone(surveyed) };
        let mut pairs = BTreeMap::<_, Vec<Option<f32>>>::new();
        for (&relay, levels) in advertised {
            for (&site, &level) in levels.iter().filter(|(site, _)| **site != relay.into()) {
                let (end, snr_db) = (SiteId::from(relay), level.map(f32::from));
                pairs.entry((end.min(site), end.max(site))).or_default().push(snr_db);
                atlas.crowds.set_level(site, relay, snr_db);
            }
        }
        // Where a spot's own keeper hears nobody and nobody else does, it is the residents who are silent and not the links.
        let heard: BTreeSet<_> = pairs.iter().filter(|it| it.1[0].is_some()).map(|it| it.0.1).collect();
        let is_empty = |spot| {
            !heard.contains(&spot)
                && surveyed.keeper(spot).is_some_and(|it| pairs.contains_key(&(it.into(), spot)))
        };
        for (&(relay, site), levels) in pairs.iter().filter(|it| !is_empty(it.0.1)) {
            // Links are about the same both ways.
            for (from, to) in [(relay, site), (site, relay)] {
                let old_db = surveyed.link(from, to).map_or(UNHEARD_DB, |link| link.snr_db);
                let least_db = old_db.min(SILENT_DB);
                let snr_db =
                    levels.iter().map(|it| it.unwrap_or(least_db)).sum::<f32>() / levels.len() as f32;
                // What is measured of a market is its best spot, and a handset may be at its worst.
                let snr_db = if atlas.markets.contains(&site) { snr_db.min(old_db) } else { snr_db };
                atlas.set_link(from, to, snr_db.max(least_db));
            }
        }
        atlas.markets_in_earshot = atlas.find_markets_in_earshot();
        atlas.hops_into = atlas.find_ways().into_iter().map(Cow::Owned).collect();
        for (ways, old_ways) in atlas.hops_into.iter_mut().map(Cow::to_mut).zip(&surveyed.hops_into) {
            ways.iter_mut().for_each(|way| way.fall = f32::INFINITY);
            for old in old_ways.iter() {
                match ways.binary_search_by_key(&old.from, |way| way.from) {
                    Ok(place) => ways[place].fall = old.fall,
                    Err(place) => {
                        ways.insert(place, Way { airtime_ms: USELESS_MS, echo_chance: 0.0, ..*old })
                    }
                }
            }
        }
        atlas
    }

    pub(crate) fn surveyed(&self) -> &Self {
        self.surveyed.as_deref().unwrap_or(self)
    }

    /// The survey's level for a link. For a market it is that of its best spot.
    pub(crate) fn surveyed_db(&self, from: SiteId, to: RelayId) -> Option<f32> {
        let links =
            self.groups[from.index()].iter().filter_map(|&spot| self.charter.survey.link(spot, to.into()));
        links.map(|link| link.snr_db).reduce(f32::max)
    }

    /// The first guess at a link over which a frame has been heard. A survey may have left it out.
    pub(crate) fn prior_db(&self, from: SiteId, to: RelayId) -> f32 {
        let roofs = 1 + usize::from(self.relay_at(from).is_some());
        let by_map = || estimate_snr_db(self.charter.survey.km(from, to.into()), roofs);
        self.surveyed_db(from, to).unwrap_or_else(by_map)
    }

    /// Every site, with each market as one.
    pub(crate) fn distinct_sites(&self) -> impl Iterator<Item = SiteId> {
        (0..self.groups.len()).map(SiteId::at).filter(|site| self.groups[site.index()][0] == *site)
    }

    fn set_link(&mut self, from: SiteId, to: SiteId, snr_db: f32) {
        let links = self.links[from.index()].to_mut();
        match links.binary_search_by_key(&to, |link| link.to) {
            Ok(place) => links[place].snr_db = snr_db,
            Err(place) if snr_db >= USEFUL_DB_MIN => {
                links.insert(place, Link { to, snr_db, loss: ESTIMATED_LOSS })
            }
            Err(_) => {}
        }
    }
}

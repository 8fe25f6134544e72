//! Links as the relays around have measured them, where that is not what the survey says.
//!
//! Each relay *advertises* its own links, and its neighbours pass that on with its age, as in OSPF. A node keeps the
//! advertisements of a fixed number of the nearest relays, so the cost does not grow with the network. Further off it
//! goes by the survey, and a packet's route is put right as it gets there (fisheye routing).

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::SiteId;

use crate::Atlas;
use crate::link::hop::Hop;
use crate::params::{ADVERTISEMENT_MEMORY, ADVERTISERS_MAX};
use crate::wire::Advertisement;

const MINUTE: Duration = Duration::from_secs(60);

struct Held {
    issued_at: Time,
    offsets_db: Vec<(SiteId, i8)>,
}

/// A link into some site, as measured.
struct Correction {
    from: SiteId,
    offset_db: f32,
    hop: Option<Hop>,
}

#[derive(Default)]
pub struct LinkState {
    advertisements: BTreeMap<SiteId, Held>,
    /// By the site that they lead to, and in the order of those that they come from.
    corrections: Vec<Vec<Correction>>,
}

impl LinkState {
    /// `own` is the site of this node.
    pub fn note(&mut self, atlas: &Atlas, now: Time, own: SiteId, heard: &Advertisement) {
        let Advertisement { relay, age_minutes, ref offsets_db } = *heard;
        let issued_at = now - MINUTE * age_minutes.into();
        let held = self.advertisements.get(&relay);
        if relay == own || held.is_some_and(|held| held.issued_at >= issued_at) {
            return;
        }
        if held.is_none() && self.advertisements.len() >= ADVERTISERS_MAX {
            let relays = self.advertisements.keys().copied().chain([relay]);
            match relays.max_by(|&one, &other| atlas.km(own, one).total_cmp(&atlas.km(own, other))) {
                Some(furthest) if furthest != relay => self.replace(atlas, furthest, None),
                _ => return,
            }
        }
        self.replace(atlas, relay, Some(Held { issued_at, offsets_db: offsets_db.clone() }));
    }

    pub fn expire(&mut self, atlas: &Atlas, now: Time) {
        let is_old = |held: &Held| now.since(held.issued_at) > ADVERTISEMENT_MEMORY;
        while let Some((&relay, _)) = self.advertisements.iter().find(|(_, held)| is_old(held)) {
            self.replace(atlas, relay, None);
        }
    }

    fn replace(&mut self, atlas: &Atlas, relay: SiteId, new: Option<Held>) {
        let after = new.as_ref().map_or(Vec::new(), |held| held.offsets_db.clone());
        let old = match new {
            Some(new) => self.advertisements.insert(relay, new),
            None => self.advertisements.remove(&relay),
        };
        let before = old.map_or(Vec::new(), |held| held.offsets_db);
        let gone = before.iter().filter(|it| after.iter().all(|other| other.0 != it.0));
        for &(site, _) in gone.chain(after.iter().filter(|it| !before.contains(it))) {
            self.correct(atlas, relay, site);
        }
    }

    /// A link is taken to be as far from the survey in one direction as in the other.
    fn correct(&mut self, atlas: &Atlas, one: SiteId, other: SiteId) {
        let said = |relay, site| {
            let offsets_db = &self.advertisements.get(&relay)?.offsets_db;
            offsets_db.iter().find(|it| it.0 == site).map(|it| f32::from(it.1))
        };
        let offset_db = match (said(one, other), said(other, one)) {
            (Some(first), Some(second)) => Some((first + second) / 2.0),
            (first, second) => first.or(second),
        };
        self.corrections.resize_with(atlas.site_count(), Vec::new);
        for (from, to) in [(one, other), (other, one)] {
            let corrections = &mut self.corrections[to.index()];
            corrections.retain(|it| it.from != from);
            if let Some(offset_db) = offset_db {
                let place = corrections.partition_point(|it| it.from < from);
                let hop = atlas.hop(from, to, offset_db, Sf7);
                corrections.insert(place, Correction { from, offset_db, hop });
            }
        }
    }

    fn corrections_into(&self, site: SiteId) -> &[Correction] {
        self.corrections.get(site.index()).map_or(&[], Vec::as_slice)
    }

    /// How much stronger than surveyed a link is.
    pub fn offset_db(&self, from: SiteId, to: SiteId) -> f32 {
        let corrections = self.corrections_into(to);
        corrections.binary_search_by_key(&from, |it| it.from).map_or(0.0, |it| corrections[it].offset_db)
    }

    /// Whether the survey's hop has been replaced by a measured one, or by none.
    pub fn is_corrected(&self, from: SiteId, to: SiteId) -> bool {
        self.corrections_into(to).iter().any(|it| it.from == from)
    }

    /// The measured hops that end at a site, each with the site that it starts from.
    pub fn hops_into(&self, site: SiteId) -> impl Iterator<Item = (SiteId, &Hop)> {
        self.corrections_into(site).iter().filter_map(|it| Some((it.from, it.hop.as_ref()?)))
    }

    /// When a relay was last known to be up, though this node may not hear it.
    pub fn issued_at(&self, relay: SiteId) -> Option<Time> {
        self.advertisements.get(&relay).map(|held| held.issued_at)
    }

    /// The advertisement that is passed on at this turn. Its age is rounded up, so that it cannot stay young by circling.
    pub fn in_turn(&self, now: Time, turn: usize) -> Option<Advertisement> {
        let (&relay, held) = self.advertisements.iter().nth(turn % self.advertisements.len().max(1))?;
        let age_minutes = u8::try_from(now.since(held.issued_at).as_secs() / MINUTE.as_secs() + 1).ok()?;
        Some(Advertisement { relay, age_minutes, offsets_db: held.offsets_db.clone() })
    }
}

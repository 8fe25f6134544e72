//! The tree along which relays pass things on, so that each sends a thing about once. Every relay works
//! out the same one from the survey: the spanning tree of the strongest links. A relay that is added hangs from
//! an earlier one, so no relay has to hear of it from that very relay, and all editions agree on the rest.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_charter::{Charter, Link, RelayId, SiteId};

/// What a link that the survey did not find counts as, less a decibel for each kilometre. The mesh finds
/// some way round.
const UNHEARD_DB: f32 = -100.0;
/// A relay stands in for a keeper only at spots that hear its loudest frames this often.
const HEARD_CHANCE: f32 = 0.75;

/// Each relay's neighbours.
pub struct Tree(Vec<Vec<RelayId>>);

impl Tree {
    pub fn new(charter: &Charter) -> Self {
        let count = charter.founded().relays;
        let strength = |a: RelayId, b: RelayId| {
            level(charter, a.into(), b.into()).min(level(charter, b.into(), a.into()))
        };
        let mut neighbours = alloc::vec![Vec::new(); charter.relays.len()];
        let root = RelayId(0);
        let mut outside: Vec<_> =
            (1..count).map(RelayId::at).map(|relay| (relay, root, strength(relay, root))).collect();
        while let Some(best) = (0..outside.len()).max_by(|&a, &b| outside[a].2.total_cmp(&outside[b].2)) {
            let (joined, to, _) = outside.swap_remove(best);
            neighbours[joined.index()].push(to);
            neighbours[to.index()].push(joined);
            for entry in outside.iter_mut().filter(|entry| strength(entry.0, joined) > entry.2) {
                *entry = (entry.0, joined, strength(entry.0, joined));
            }
        }
        for added in charter.relays_in_service().skip(count) {
            let earlier = (0..added.index()).map(RelayId::at);
            let parent =
                earlier.max_by(|&a, &b| strength(added, a).total_cmp(&strength(added, b))).unwrap_or(root);
            neighbours[added.index()].push(parent);
            neighbours[parent.index()].push(added);
        }
        Self(neighbours)
    }

    pub fn neighbours(&self, relay: RelayId) -> &[RelayId] {
        &self.0[relay.index()]
    }

    /// The neighbours of `relay` but for the one that leads towards `source`.
    pub fn beyond(&self, relay: RelayId, source: Option<RelayId>) -> impl Iterator<Item = RelayId> {
        let leads_back = move |next| source.is_some_and(|source| self.reaches(next, relay, source));
        self.neighbours(relay).iter().copied().filter(move |&next| !leads_back(next))
    }

    /// Every relay whose way to `root` passes through `relay`.
    pub fn subtree(&self, relay: RelayId, root: RelayId) -> Vec<RelayId> {
        let branch = |next| [next].into_iter().chain(self.subtree(next, relay));
        self.beyond(relay, Some(root)).flat_map(branch).collect()
    }

    fn reaches(&self, from: RelayId, not_by: RelayId, goal: RelayId) -> bool {
        from == goal
            || self.neighbours(from).iter().any(|&next| next != not_by && self.reaches(next, from, goal))
    }
}

fn level(charter: &Charter, from: SiteId, to: SiteId) -> f32 {
    let unheard = || UNHEARD_DB - charter.survey.km(from, to) as f32;
    charter.survey.link(from, to).map_or_else(unheard, |link| link.snr_db)
}

/// The relay that a spot hears best.
pub fn keeper(charter: &Charter, spot: SiteId) -> RelayId {
    let level = |relay: &RelayId| level(charter, (*relay).into(), spot);
    charter.relays_in_service().max_by(|a, b| level(a).total_cmp(&level(b))).expect("an exchange has relays")
}

/// The other relays that a spot hears well enough to be told something once, the loudest first.
pub fn stand_ins(charter: &Charter, spot: SiteId) -> Vec<RelayId> {
    let (keeper, level) = (keeper(charter, spot), |relay: &RelayId| level(charter, (*relay).into(), spot));
    let is_heard = |link: &Link| link.delivery(SpreadingFactor::Sf10, charter.band.fading_db) >= HEARD_CHANCE;
    let can_stand_in =
        |&relay: &RelayId| relay != keeper && charter.survey.link(relay.into(), spot).is_some_and(is_heard);
    let mut relays = Vec::from_iter(charter.relays_in_service().filter(can_stand_in));
    relays.sort_by(|a, b| level(b).total_cmp(&level(a)));
    relays
}

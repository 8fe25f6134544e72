//! The charter's survey, worked into the graph that routing needs.
//!
//! A node of the graph is a *site*: a relay, or the *crowd* of handsets at a spot. A crowd acts as one router.
//! It hears a faint frame far more often than one handset would, because each has its own luck with fading,
//! and its airtime is plentiful.

use alloc::collections::BinaryHeap;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::{Charter, HandsetId, RelayId, SiteId, estimate_snr_db};

use crate::link::hop::{Hop, Radios};
use crate::params::{EXPEDITED_DELAY_PRICE, REPORTED_RELAYS};
use crate::wire::{self, FrameKey};

/// What a link that the survey did not find counts as. A long one counts as less: the map's estimate, and this margin for hills.
const UNHEARD_DB: f32 = -24.0;
const HILLS_DB: f32 = 4.0;
/// Handsets at two spots this well linked hear nearly all that the others say.
const EARSHOT_DB: f32 = 2.0;
/// The share of a spot's residents that are taken to be at home and listening.
const AT_HOME_SHARE: f32 = 0.6;
/// How many are taken to be listening at a market.
const MARKET_LISTENERS: f32 = 30.0;
/// A smaller crowd is too often away to be routed through.
const TRANSIT_LISTENERS_MIN: f32 = 4.0;

/// A crowd that a market hears this well would drown the relays' frames to it.
const MARKET_NEIGHBOUR_DB: f32 = -8.0;
/// A long link that happens to be good would put its near end below all its neighbours, with no other way down. So
/// rank falls at least this much for each kilometre.
const DISTANCE_PER_KM: f32 = 0.06;

/// What every node works out from the charter alone. Nodes in one process can share it.
pub struct Atlas {
    charter: Arc<Charter>,
    sites: Vec<Site>,
    /// With one for each market.
    spots: Vec<SiteId>,
    /// The surveyed SNR of each link, by sender and then receiver.
    snr_db: Vec<f32>,
    /// What it costs an idle network to get from each site to each, by goal and then start.
    distances: Vec<f32>,
    /// For each site, what a second of its airtime is worth while it is idle.
    idle_prices: Vec<f32>,
    /// For each site, infinity if routes may pass through it, and otherwise zero.
    first_bounds: Vec<f32>,
    /// For each handset, its place among the residents of its spot.
    ranks: Vec<u32>,
    pub(crate) key: FrameKey,
    /// The most that a packet can hold, so that it fits a frame whatever its header grows to.
    pub(crate) payload_bytes_max: usize,
}

#[derive(Clone, Default)]
struct Site {
    /// A market's spots are too close for a handset to tell apart, so the first stands for them all.
    merged: Vec<SiteId>,
    residents: u32,
    is_transit: bool,
    /// The hops that end here, each with the site that it starts from.
    hops_in: Vec<(SiteId, Hop)>,
    /// The relays that this site's load reports cover.
    reported: Vec<RelayId>,
    nearest_market: Option<SiteId>,
    /// A market's: the SNR from each site at the best placed of its spots. Empty for any other site.
    best_snrs_db: Vec<f32>,
}

impl Atlas {
    pub fn new(charter: Arc<Charter>) -> Self {
        let count = charter.survey.sites.len();
        let mut atlas = Self {
            sites: (0..count).map(|it| Site { merged: vec![SiteId::at(it)], ..Site::default() }).collect(),
            spots: Vec::new(),
            snr_db: vec![UNHEARD_DB; count * count],
            distances: Vec::new(),
            idle_prices: Vec::new(),
            first_bounds: Vec::new(),
            ranks: Vec::new(),
            key: FrameKey::new(&charter.network_key),
            payload_bytes_max: wire::payload_bytes_max(&charter),
            charter: charter.clone(),
        };
        let markets = charter.survey.markets();
        for spots in &markets {
            spots.iter().for_each(|spot| atlas.sites[spot.index()].merged = spots.clone());
        }
        atlas.spots =
            (charter.relays.len()..count).map(SiteId::at).filter(|&it| atlas.merged(it) == it).collect();
        for handset in &charter.handsets {
            let home = atlas.merged(handset.home);
            let residents = &mut atlas.sites[home.index()].residents;
            atlas.ranks.push(*residents);
            *residents += u32::from(handset.members.iter().any(|&member| charter.is_member(member)));
        }
        let sites: Vec<_> = atlas.sites().collect();
        for (&from, &to) in sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to))) {
            let (sum, pairs) = atlas.pair_snrs(from, to).fold((0.0, 0.0), |(sum, n), db| (sum + db, n + 1.0));
            atlas.snr_db[from.index() * count + to.index()] = sum / pairs;
        }
        for &spot in markets.iter().flatten() {
            let best = |from| atlas.pair_snrs(SiteId::at(from), spot).fold(f32::MIN, f32::max);
            atlas.sites[spot.index()].best_snrs_db = (0..count).map(best).collect();
        }
        for &site in &sites {
            let hop = |&from: &SiteId| Some((from, atlas.hop(from, site, 0.0, SpreadingFactor::Sf7)?));
            let hops_in = sites.iter().filter(|&&from| from != site).filter_map(hop).collect();
            let by_distance = |a: &SiteId, b: &SiteId| atlas.km(site, *a).total_cmp(&atlas.km(site, *b));
            let nearest_market = markets.iter().map(|spots| spots[0]).min_by(by_distance);
            // Only relays of the founding, so that every edition of the charter reads a report alike.
            let mut reported: Vec<_> =
                (0..charter.founded().relays).map(RelayId::at).filter(|&it| site != it.into()).collect();
            reported.sort_by(|&a, &b| by_distance(&a.into(), &b.into()));
            reported.truncate(REPORTED_RELAYS);
            let is_loud =
                nearest_market.is_some_and(|market| atlas.snr_db(site, market) > MARKET_NEIGHBOUR_DB);
            let is_transit =
                atlas.is_relay(site) || !is_loud && atlas.listeners(site) >= TRANSIT_LISTENERS_MIN;
            let entry = &mut atlas.sites[site.index()];
            entry.is_transit = is_transit;
            (entry.hops_in, entry.reported, entry.nearest_market) = (hops_in, reported, nearest_market);
        }
        let all = (0..count).map(SiteId::at);
        atlas.idle_prices =
            all.clone().map(|it| atlas.radios(it, SpreadingFactor::Sf7).idle_price()).collect();
        atlas.first_bounds = all.map(|it| if atlas.is_transit(it) { f32::INFINITY } else { 0.0 }).collect();
        atlas.distances = (0..count).flat_map(|goal| atlas.distances_to(SiteId::at(goal))).collect();
        atlas
    }

    fn distances_to(&self, goal: SiteId) -> Vec<f32> {
        let price = |site: SiteId| self.idle_prices[site.index()];
        let mut distances = vec![f32::MAX; self.sites.len()];
        distances[goal.index()] = 0.0;
        let mut frontier = BinaryHeap::from([Reverse((0, goal))]);
        while let Some(Reverse((bits, site))) = frontier.pop() {
            if f32::from_bits(bits) > distances[site.index()] || site != goal && !self.is_transit(site) {
                continue;
            }
            for (from, hop) in self.hops_into(site) {
                let km = self.km(*from, site);
                let cost =
                    hop.cost(price(*from), price(site), EXPEDITED_DELAY_PRICE).max(DISTANCE_PER_KM * km);
                let distance = f32::from_bits(bits) + cost;
                if distance < distances[from.index()] {
                    distances[from.index()] = distance;
                    frontier.push(Reverse((distance.to_bits(), *from)));
                }
            }
        }
        distances
    }

    /// A site's routing rank for these goals. It comes from the survey alone, so all nodes agree on it, and a
    /// packet that only moves to lower ranks cannot loop.
    pub(crate) fn rank_for(&self, site: SiteId, goals: &[SiteId]) -> f32 {
        let distance = |goal: &SiteId| self.distances[goal.index() * self.sites.len() + site.index()];
        goals.iter().map(distance).fold(f32::MAX, f32::min)
    }

    /// [`Self::rank_for`] of every site.
    pub(crate) fn ranks_for(&self, goals: &[SiteId]) -> Vec<f32> {
        let mut ranks = vec![f32::MAX; self.sites.len()];
        for goal in goals {
            let distances = &self.distances[goal.index() * self.sites.len()..];
            ranks.iter_mut().zip(distances).for_each(|(rank, distance)| *rank = rank.min(*distance));
        }
        ranks
    }

    #[rustfmt::skip]    pub fn with_ranks(mut self, other: Self) -> Self { self.distances = other.distances; self } // PROBE
    pub(crate) fn idle_prices(&self) -> &[f32] {
        &self.idle_prices
    }

    /// What a search for a route starts from: the cost that a way from each site has to beat.
    pub(crate) fn first_bounds(&self) -> &[f32] {
        &self.first_bounds
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    pub(crate) fn band(&self) -> &Band {
        &self.charter.band
    }

    pub(crate) fn site_count(&self) -> usize {
        self.sites.len()
    }

    /// The relays in service and the spots, with one spot for each market.
    pub(crate) fn sites(&self) -> impl Iterator<Item = SiteId> {
        self.charter.relays_in_service().map(SiteId::from).chain(self.spots())
    }

    pub(crate) fn spots(&self) -> impl Iterator<Item = SiteId> {
        self.spots.iter().copied()
    }

    pub(crate) fn merged(&self, site: SiteId) -> SiteId {
        self.sites[site.index()].merged[0]
    }

    pub(crate) fn is_relay(&self, site: SiteId) -> bool {
        site.index() < self.charter.relays.len()
    }

    pub(crate) fn is_market(&self, site: SiteId) -> bool {
        self.charter.survey.site(site).is_market
    }

    /// Whether routes may pass through. A market is empty on most days, and its neighbours keep quiet for it.
    pub(crate) fn is_transit(&self, site: SiteId) -> bool {
        self.sites[site.index()].is_transit
    }

    pub(crate) fn nearest_market(&self, site: SiteId) -> Option<SiteId> {
        self.sites[site.index()].nearest_market
    }

    pub(crate) fn home(&self, handset: HandsetId) -> SiteId {
        self.merged(self.charter.handset(handset).home)
    }

    /// A handset's place among the residents of its home, and how many they are.
    pub(crate) fn rank(&self, handset: HandsetId) -> (u32, u32) {
        (self.ranks[handset.index()], self.sites[self.home(handset).index()].residents.max(1))
    }

    pub(crate) fn listeners(&self, spot: SiteId) -> f32 {
        let at_home = AT_HOME_SHARE * self.sites[spot.index()].residents as f32;
        if self.is_market(spot) { MARKET_LISTENERS } else { at_home.max(1.0) }
    }

    pub(crate) fn km(&self, from: SiteId, to: SiteId) -> f32 {
        self.charter.survey.km(from, to) as f32
    }

    pub(crate) fn snr_db(&self, from: SiteId, to: SiteId) -> f32 {
        self.snr_db[from.index() * self.sites.len() + to.index()]
    }

    /// The SNR at every spot, in the order of their numbers. It means nothing for those that are merged into another.
    pub(crate) fn snrs_at_spots_db(&self, from: SiteId) -> &[f32] {
        &self.snr_db[from.index() * self.sites.len()..][self.charter.relays.len()..self.sites.len()]
    }

    /// The relay that hears a spot best. It is the home agent while nobody is at home there.
    pub(crate) fn home_relay(&self, spot: SiteId) -> Option<SiteId> {
        let relays = self.charter.relays_in_service().map(SiteId::from);
        relays.max_by(|&one, &other| self.snr_db(spot, one).total_cmp(&self.snr_db(spot, other)))
    }

    /// Whether a handset at this spot will seldom hear any relay at SF7.
    pub(crate) fn is_faint(&self, spot: SiteId) -> bool {
        self.charter
            .relays_in_service()
            .all(|relay| self.snr_db(relay.into(), spot) < SpreadingFactor::Sf7.snr_floor_db())
    }

    pub(crate) fn is_in_earshot(&self, one: SiteId, other: SiteId) -> bool {
        one == other || self.snr_db(one, other) >= EARSHOT_DB
    }

    /// The SNR at the best placed of those who listen at `to`.
    pub(crate) fn best_snr_db(&self, from: SiteId, to: SiteId) -> f32 {
        self.sites[to.index()]
            .best_snrs_db
            .get(from.index())
            .copied()
            .unwrap_or_else(|| self.snr_db(from, to))
    }

    fn pair_snrs(&self, from: SiteId, to: SiteId) -> impl Iterator<Item = f32> {
        let (from, to) = (&self.sites[from.index()].merged, &self.sites[to.index()].merged);
        let snr_db = |from, to| {
            let roofs = usize::from(self.is_relay(from)) + usize::from(self.is_relay(to));
            let unheard_db = || UNHEARD_DB.min(estimate_snr_db(self.km(from, to).into(), roofs) + HILLS_DB);
            self.charter.survey.link(from, to).map_or_else(unheard_db, |link| link.snr_db)
        };
        from.iter().flat_map(move |&from| to.iter().map(move |&to| snr_db(from, to)))
    }

    pub(crate) fn radios(&self, site: SiteId, listens: SpreadingFactor) -> Radios {
        if self.is_relay(site) {
            Radios::Relay
        } else {
            Radios::Crowd { listeners: self.listeners(site), listens }
        }
    }

    /// The best way to make a hop whose link is `bias_db` stronger than surveyed. `listens` is for a crowd at either end.
    pub(crate) fn hop(
        &self,
        from: SiteId,
        to: SiteId,
        bias_db: f32,
        listens: SpreadingFactor,
    ) -> Option<Hop> {
        let (out_db, back_db) = (self.best_snr_db(from, to) + bias_db, self.best_snr_db(to, from) + bias_db);
        Hop::best(self.band(), self.radios(from, listens), self.radios(to, listens), out_db, back_db)
    }

    pub(crate) fn hops_into(&self, site: SiteId) -> &[(SiteId, Hop)] {
        &self.sites[site.index()].hops_in
    }

    pub(crate) fn reported_by(&self, site: SiteId) -> &[RelayId] {
        &self.sites[site.index()].reported
    }
}

//! What it costs to carry a frame from one place to another. A cost of one is one clean SF7 hop
//! between two relays that have nothing else to do.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::radio::{Band, SpreadingFactor};

use super::Home;
use crate::{SiteId, Survey};

/// The cost between places that cannot reach each other. It is finite so that it can be summed.
const UNREACHABLE: f32 = 1e4;
/// The size at which spreading factors are compared: between a vote's and a batch's.
const TYPICAL_BYTES: usize = 100;
/// A handset's airtime against an idle relay's. It is plentiful, but the channel is not.
const HANDSET_PRICE: f32 = 0.25;
/// The extra price of the relay that carries the most through traffic. See `journal/wards.md`.
const BOTTLENECK_PRICE: f32 = 1.5;
/// How often through traffic is routed again at the prices so far, to spread it as the mesh would.
const SPREADING_ROUNDS: usize = 16;
/// A way by other relays against a direct hop of the same airtime: nobody overhears it, and the
/// relay in the middle may be the very one that is off.
const DETOUR_PRICE: f32 = 1.5;

pub struct Ways<'a> {
    survey: &'a Survey,
    fading_db: f32,
    /// For each site, the relays that it can talk with and the airtime of one hop.
    hops: Vec<Vec<(usize, f32)>>,
    /// What each relay's airtime is worth.
    prices: Vec<f32>,
    between: Vec<Vec<f32>>,
    overhearing: Vec<Vec<f32>>,
}

/// The cheapest ways out from one place, to each relay.
struct Tree {
    costs: Vec<f32>,
    previous: Vec<Option<usize>>,
}

impl<'a> Ways<'a> {
    pub fn price(
        survey: &'a Survey,
        band: &Band,
        relays: usize,
        markets: &[Vec<SiteId>],
        homes: &[Home],
    ) -> Self {
        let mut ways = Self {
            survey,
            fading_db: band.fading_db,
            hops: Vec::new(),
            prices: vec![1.0; relays],
            between: Vec::new(),
            overhearing: Vec::new(),
        };
        ways.hops = (0..survey.sites.len()).map(|site| ways.hops_from(SiteId::at(site))).collect();
        ways.raise_bottlenecks(&markets.concat(), homes);
        ways.between = (0..relays).map(|relay| ways.costs_between(relay)).collect();
        ways.overhearing =
            (0..relays).map(|from| (0..relays).map(|to| ways.chance_at_sf7(from, to)).collect()).collect();
        ways
    }

    pub fn sites(&self) -> usize {
        self.hops.len()
    }

    pub fn relays(&self) -> usize {
        self.prices.len()
    }

    /// The cost from `site` to each relay.
    pub fn from(&self, site: SiteId) -> Vec<f32> {
        self.tree(&[site]).costs
    }

    /// The cost of passing a vote between two seats.
    pub fn between(&self, from: usize, to: usize) -> f32 {
        self.between[from][to]
    }

    /// The chance that one relay overhears another's SF7 frame.
    pub fn overhearing(&self, from: usize, to: usize) -> f32 {
        self.overhearing[from][to]
    }

    fn chance_at_sf7(&self, from: usize, to: usize) -> f32 {
        let link = self.survey.link(SiteId::at(from), SiteId::at(to));
        link.map_or(0.0, |link| link.delivery(SpreadingFactor::Sf7, self.fading_db))
    }

    /// A hop is repeated until it has been heard and so has its answer.
    fn hops_from(&self, site: SiteId) -> Vec<(usize, f32)> {
        let seconds = |sf: SpreadingFactor| sf.time_on_air(TYPICAL_BYTES).as_secs_f32();
        let links = self.survey.site(site).links.iter().filter(|link| link.to.index() < self.relays());
        let hops = links.filter_map(|out| {
            let back = self.survey.link(out.to, site)?;
            let chance = |sf| out.delivery(sf, self.fading_db) * back.delivery(sf, self.fading_db);
            let airtimes =
                SpreadingFactor::ALL.map(|sf| seconds(sf) / seconds(SpreadingFactor::Sf7) / chance(sf));
            Some((out.to.index(), airtimes.into_iter().fold(UNREACHABLE, f32::min)))
        });
        hops.collect()
    }

    /// Traffic goes both ways, so both ends of a hop pay for it.
    fn hop_cost(&self, from: usize, to: usize, airtime: f32) -> f32 {
        airtime * (self.prices.get(from).copied().unwrap_or(HANDSET_PRICE) + self.prices[to]) / 2.0
    }

    fn costs_between(&self, from: usize) -> Vec<f32> {
        let mut costs: Vec<_> = self.from(SiteId::at(from)).iter().map(|cost| cost * DETOUR_PRICE).collect();
        for &(to, airtime) in &self.hops[from] {
            costs[to] = costs[to].min(self.hop_cost(from, to, airtime));
        }
        costs
    }

    /// Dijkstra's search. Costs are never negative, so their bits sort as they do.
    fn tree(&self, sources: &[SiteId]) -> Tree {
        let mut tree = Tree { costs: vec![UNREACHABLE; self.relays()], previous: vec![None; self.relays()] };
        let mut frontier: BinaryHeap<_> = sources.iter().map(|site| Reverse((0, site.index()))).collect();
        while let Some(Reverse((bits, from))) = frontier.pop() {
            let so_far = f32::from_bits(bits);
            match tree.costs.get_mut(from) {
                Some(best) if *best < so_far => continue,
                Some(best) => *best = so_far,
                None => {}
            }
            for &(to, airtime) in &self.hops[from] {
                let cost = so_far + self.hop_cost(from, to, airtime);
                if cost < tree.costs[to] {
                    tree.costs[to] = cost;
                    tree.previous[to] = (from < self.relays()).then_some(from);
                    frontier.push(Reverse((cost.to_bits(), to)));
                }
            }
        }
        tree
    }

    /// Prices each relay by its share of the traffic between the markets and the members' homes.
    fn raise_bottlenecks(&mut self, markets: &[SiteId], homes: &[Home]) {
        let mut carried = vec![0.0; self.relays()];
        for _ in 0..SPREADING_ROUNDS {
            let tree = self.tree(markets);
            for home in homes {
                let site = home.site.index();
                let cost = |&&(relay, airtime): &&(usize, f32)| {
                    tree.costs[relay] + self.hop_cost(site, relay, airtime)
                };
                let last = self.hops[site].iter().min_by(|a, b| cost(a).total_cmp(&cost(b)));
                for relay in
                    core::iter::successors(last.map(|&(relay, _)| relay), |&relay| tree.previous[relay])
                {
                    carried[relay] += home.members.len() as f32;
                }
            }
            let most = carried.iter().copied().fold(1.0, f32::max);
            self.prices = carried.iter().map(|load| 1.0 + BOTTLENECK_PRICE * load / most).collect();
        }
    }
}

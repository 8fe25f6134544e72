//! Which relays take the date from which, as the strata of NTP do.
//!
//! Relays that each follow the majority around them can settle into two groups with two dates, for good. So they stand in
//! one order, which all work out from the survey, and the date spreads from the first of them outwards.

use alloc::collections::VecDeque;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::radio::SpreadingFactor;
use harrow_charter::RelayId;

use crate::Atlas;
use crate::route::cost;

/// Enough that some are up, whatever has died.
const ARBITERS_MAX: usize = 7;

#[derive(Clone, Default)]
pub struct Seniority {
    /// Each relay's place in the order. A lower one is senior.
    ranks: Vec<usize>,
    /// For each relay, the senior that is its only way to most of the others, if there is one.
    gateways: Vec<Option<RelayId>>,
    arbiters: Vec<RelayId>,
}

impl Seniority {
    /// The first is the most central relay. Each next is the one that hears those before it best, so that nearly every
    /// relay has several seniors in earshot.
    pub fn new(atlas: &Atlas) -> Self {
        let neighbours_of = |relay: RelayId| {
            let linked = atlas.relay_links(relay.into()).iter().map(|link| RelayId(link.to.0));
            linked.filter(|&other| other != relay && cost::hop_ms(atlas, other, relay).is_some()).collect()
        };
        let neighbours: Vec<Vec<RelayId>> = atlas.relays().map(neighbours_of).collect();
        let count = neighbours.len();
        let remoteness = |&relay: &RelayId| {
            let hops: usize = hops_from(&neighbours, relay, None).iter().map(|it| it.unwrap_or(count)).sum();
            (hops, Reverse(neighbours[relay.index()].len()))
        };
        let (mut ranks, mut earshot) = (vec![count; count], vec![0.0; count]);
        let first = atlas.relays().min_by_key(remoteness);
        let mut next = first;
        for rank in 0..count {
            let Some(relay) = next else { break };
            ranks[relay.index()] = rank;
            for &other in &neighbours[relay.index()] {
                let chances = SpreadingFactor::ALL.map(|sf| atlas.chance(relay, other, sf));
                earshot[other.index()] += chances.iter().sum::<f32>();
            }
            let unranked = atlas.relays().filter(|it| ranks[it.index()] == count);
            next = unranked.min_by(|a, b| earshot[b.index()].total_cmp(&earshot[a.index()]));
        }
        let gateway_of = |relay: RelayId| {
            let seniors =
                neighbours[relay.index()].iter().filter(|it| ranks[it.index()] < ranks[relay.index()]);
            let [&senior] = seniors.collect::<Vec<_>>()[..] else { return None };
            let behind = hops_from(&neighbours, relay, Some(senior)).iter().flatten().count();
            (2 * behind <= count).then_some(senior)
        };
        let gateways: Vec<_> = atlas.relays().map(gateway_of).collect();
        let mut arbiters: Vec<_> = atlas.relays().collect();
        for (relay, &gateway) in atlas.relays().zip(&gateways).filter(|(_, gateway)| gateway.is_some()) {
            let behind = hops_from(&neighbours, relay, gateway);
            arbiters.retain(|it| behind[it.index()].is_none());
        }
        let hops = first.map_or(Vec::new(), |first| hops_from(&neighbours, first, None));
        arbiters.sort_by_key(|it| (hops[it.index()].unwrap_or(count), ranks[it.index()]));
        arbiters.truncate(ARBITERS_MAX);
        Self { ranks, gateways, arbiters }
    }

    pub fn rank(&self, relay: RelayId) -> usize {
        self.ranks[relay.index()]
    }

    /// The first relay and those nearest to it, but for those behind a gateway, whose word would only repeat the gateway's.
    pub fn arbiters(&self) -> &[RelayId] {
        &self.arbiters
    }

    pub fn gateway(&self, relay: RelayId) -> Option<RelayId> {
        self.gateways[relay.index()]
    }
}

/// How many hops away each relay is, by ways that do not pass `shunned`.
fn hops_from(neighbours: &[Vec<RelayId>], start: RelayId, shunned: Option<RelayId>) -> Vec<Option<usize>> {
    let (mut hops, mut frontier) = (vec![None; neighbours.len()], VecDeque::from([(start, 0)]));
    hops[start.index()] = Some(0);
    while let Some((relay, so_far)) = frontier.pop_front() {
        for &other in &neighbours[relay.index()] {
            if Some(other) != shunned && hops[other.index()].is_none() {
                hops[other.index()] = Some(so_far + 1);
                frontier.push_back((other, so_far + 1));
            }
        }
    }
    hops
}

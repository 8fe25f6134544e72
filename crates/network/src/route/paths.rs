//! Shortest paths at the prices that a node has heard, and the forwarding candidates for the first hop.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor;
use harrow_charter::SiteId;
use harrow_charter::parcel::Class;

use super::link_state::LinkState;
use super::view::View;
use crate::Atlas;
use crate::link::estimator::Estimator;
use crate::link::hop::{Hop, Radios, TYPICAL_BYTES};
use crate::params::{
    CANDIDATE_SLOT, DOWN_PRICE, EXPEDITED_DELAY_PRICE, MARKET_SILENCE, PRICE_JITTER, PRICE_STEEPNESS,
    STANDARD_DELAY_PRICE,
};
use crate::wire::{Entry, Load};

/// A relay that is a packet's destination mostly answers it, with a frame of about this long.
const ANSWER_S: f32 = 0.15;
/// What it costs to send a packet back where it came from. That node's view differs, or it would not have sent it.
const RETURN_COST_S: f32 = 0.6;
/// What a hop to a higher rank costs besides. Prices alone are never worth one, and only a way that is cut is.
const UPHILL_COST_S: f32 = 5.0;
/// An expedited packet goes ahead of the others, so its price depends mostly on its own class.
const CONGESTION_WEIGHT: f32 = 1.3;
const LOAD_WEIGHT: f32 = 0.2;
/// The most that missed acks multiply the cost of a last hop by.
const LAST_HOP_DOUBT_MAX: f32 = 2.0;
/// What a second copy of a packet costs, in rests of its path. It may reach another seat, and be answered too.
const DUPLICATE_SHARE: f32 = 5.0;
/// From a try that no candidate heard to the next.
const RETRY_S: f32 = 2.0;

/// All that a node knows of the network, for working out one route.
pub struct Router<'a> {
    pub atlas: &'a Atlas,
    pub view: &'a View,
    pub links: &'a Estimator,
    pub link_state: &'a LinkState,
    pub now: Time,
    pub site: SiteId,
    /// For a relay, its own load.
    pub load: Load,
    /// For a handset, what it listens at.
    pub listens: SpreadingFactor,
}

pub struct Request<'a> {
    /// Any one of these will do.
    pub goals: &'a [SiteId],
    pub class: Class,
    /// Picks the jitter on prices. Every node takes the same for one packet.
    pub plane: u64,
    pub came_from: Option<SiteId>,
}

#[derive(Clone, Debug)]
pub struct Route {
    pub candidates: Vec<SiteId>,
    pub sf: SpreadingFactor,
    /// That the first candidate hears a try, and is heard to.
    pub chance: f32,
    /// Where the path ends.
    pub goal: SiteId,
    /// The worst of each kind among the relays on the path.
    pub level: u8,
    /// How long a standard packet would wait in the queues on the path, as far as this node has news of them.
    pub queueing_s: f32,
    pub congestion: f32,
    pub delay_s: f32,
}

/// The best path from some site onwards.
#[derive(Clone, Copy)]
struct Onward {
    cost: f32,
    goal: SiteId,
    level: u8,
    queueing_s: f32,
    congestion: f32,
    delay_s: f32,
}

/// A site's place in the search, the cheapest first. Costs are never negative, so their bits sort as they do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Turn(Reverse<u64>);

impl Turn {
    fn new(cost: f32, site: SiteId) -> Self {
        Self(Reverse(u64::from(cost.to_bits()) << 32 | u64::from(site.0)))
    }

    fn parts(self) -> (f32, SiteId) {
        (f32::from_bits((self.0.0 >> 32) as u32), SiteId(self.0.0 as u16))
    }
}

/// A neighbour that could be the next hop.
struct Neighbour {
    site: SiteId,
    hop: Hop,
    price: f32,
    onward: Onward,
    /// With the hop to it.
    cost: f32,
}

impl Router<'_> {
    pub fn route(&self, request: &Request) -> Option<Route> {
        let neighbours = self.neighbours(request);
        let best = neighbours.iter().min_by(|one, other| one.cost.total_cmp(&other.cost))?;
        let mut chosen = (best.cost, vec![best]);
        if request.class == Class::Expedited {
            let relays: Vec<_> = neighbours.iter().filter(|it| self.atlas.is_relay(it.site)).collect();
            let lists = (0..relays.len()).filter_map(|first| self.with_backups(request, &relays[first..]));
            chosen = lists.fold(chosen, |best, list| if list.0 < best.0 { list } else { best });
        }
        let (first, last) = (chosen.1[0], chosen.1[chosen.1.len() - 1]);
        let Onward { goal, level, queueing_s, congestion, delay_s, .. } = first.onward;
        Some(Route {
            candidates: chosen.1.iter().map(|it| it.site).collect(),
            sf: last.hop.sf,
            chance: first.hop.chance * first.hop.ack_chance,
            goal,
            level,
            queueing_s,
            congestion,
            delay_s: delay_s + first.hop.delay_s,
        })
    }

    /// Dijkstra's search, backwards from the goals, as far as this node. Those nearest the goal come first.
    fn neighbours(&self, request: &Request) -> Vec<Neighbour> {
        let (atlas, usual) = (self.atlas, self.view.usual_load(self.now));
        let delay_price = delay_price(request.class);
        let mut prices = atlas.idle_prices().to_vec();
        for (relay, price) in prices[..atlas.charter().relays.len()].iter_mut().enumerate() {
            *price = self.price(SiteId::at(relay), usual, request);
        }
        let price = |site: SiteId| prices[site.index()];
        // What a way from each site has to beat. Nothing does where a path may not pass through.
        let mut bounds = atlas.first_bounds().to_vec();
        bounds[self.site.index()] = 0.0;
        let ranks = atlas.ranks_for(request.goals);
        let uphill = |from: SiteId, to: SiteId| {
            if ranks[to.index()] < ranks[from.index()] { 0.0 } else { UPHILL_COST_S }
        };
        let mut onward: Vec<Option<Onward>> = vec![None; atlas.site_count()];
        let mut frontier = BinaryHeap::with_capacity(atlas.site_count());
        for &goal in request.goals {
            let cost = if atlas.is_relay(goal) { ANSWER_S * price(goal) } else { 0.0 };
            onward[goal.index()] =
                Some(Onward { cost, goal, level: 0, queueing_s: 0.0, congestion: 0.0, delay_s: 0.0 });
            bounds[goal.index()] = bounds[goal.index()].min(cost);
            frontier.push(Turn::new(cost, goal));
        }
        let (mut neighbours, mut least) = (Vec::new(), f32::INFINITY);
        while let Some((cost, site)) = frontier.pop().map(Turn::parts).filter(|&(cost, _)| cost < least) {
            let Some(mut here) = onward[site.index()].filter(|it| it.cost == cost) else {
                continue;
            };
            if let Some(load) = self.view.load(self.now, site).filter(|&load| load != Load::DOWN) {
                (here.level, here.congestion) =
                    (here.level.max(load.level), here.congestion.max(load.congestion()));
                here.queueing_s += load.queueing_s();
            }
            // A hop between two crowds gains little ground and costs next to nothing, so small differences of view
            // would make loops of them. A path has one only at either end.
            let follows_crowd = atlas.is_relay(site) || request.goals.contains(&site);
            let may_hop = follows_crowd
                || atlas.is_relay(self.site)
                || request.came_from.is_none_or(|it| it == self.site);
            if let Some(hop) = self.hop_to(site, None).filter(|_| may_hop) {
                let turning = if request.came_from == Some(site) { RETURN_COST_S * price(site) } else { 0.0 }
                    + uphill(self.site, site);
                // Where nobody answers at the last hop, it is far likelier that nobody is there than that the link is bad.
                // But a handset that cannot reach a neighbouring crowd has no better course than to leave that to a relay.
                // And a packet that can wait need not take silence for absence when the crowd has just been heard.
                let is_heard =
                    self.links.heard_at(site).is_some_and(|at| self.now.since(at) < MARKET_SILENCE);
                let is_last_hop = !atlas.is_relay(site)
                    && (request.class == Class::Expedited || !is_heard)
                    && request.goals.contains(&site)
                    && (atlas.is_relay(self.site) || atlas.is_market(site));
                let doubt = self.links.cost_factor(self.now, site).min(if is_last_hop {
                    LAST_HOP_DOUBT_MAX
                } else {
                    f32::MAX
                });
                let onward = Onward { cost: here.cost + turning, ..here };
                let cost = onward.cost + hop.cost(price(self.site), price(site), delay_price) * doubt;
                least = least.min(cost);
                neighbours.push(Neighbour { site, hop, price: price(site), onward, cost });
            }
            let surveyed = atlas.hops_into(site).iter().map(|(from, hop)| (*from, hop, true));
            let measured = self.link_state.hops_into(site).map(|(from, hop)| (from, hop, false));
            for (from, hop, is_surveyed) in surveyed.chain(measured) {
                let cost = here.cost + uphill(from, site) + hop.cost(price(from), price(site), delay_price);
                // Few hops pass the first test, so the dearer ones come after it.
                if cost < bounds[from.index()]
                    && cost < least
                    && (follows_crowd || atlas.is_relay(from))
                    && !(is_surveyed && self.link_state.is_corrected(from, site))
                {
                    bounds[from.index()] = cost;
                    onward[from.index()] = Some(Onward { cost, delay_s: here.delay_s + hop.delay_s, ..here });
                    frontier.push(Turn::new(cost, from));
                }
            }
        }
        neighbours
    }

    /// What a second of a site's airtime is worth.
    fn price(&self, site: SiteId, usual: Load, request: &Request) -> f32 {
        if !self.atlas.is_relay(site) {
            return self.atlas.radios(site, SpreadingFactor::Sf7).idle_price();
        }
        let load =
            if site == self.site { self.load } else { self.view.load(self.now, site).unwrap_or(usual) };
        if load == Load::DOWN {
            return DOWN_PRICE;
        }
        let pressure = match request.class {
            Class::Expedited => harrow_base::knob(15, 2.0) * load.congestion() + LOAD_WEIGHT * load.share(),
            Class::Standard | Class::Bulk => load.share(),
        };
        let draw = (request.plane ^ u64::from(site.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        libm::expf(PRICE_STEEPNESS * pressure + PRICE_JITTER * (draw as f32 / 128.0 - 1.0))
    }

    /// Any link, as its relay has advertised it or else as surveyed.
    pub fn snr_db(&self, from: SiteId, to: SiteId) -> f32 {
        self.atlas.snr_db(from, to) + self.link_state.offset_db(from, to)
    }

    /// What this node would believe of the link from a site, had it measured nothing itself. A relay advertises the
    /// result, so it must not start from what others advertise.
    pub fn prior_db(&self, site: SiteId) -> f32 {
        if self.atlas.is_relay(self.site) {
            self.atlas.snr_db(site, self.site)
        } else {
            self.snr_db(site, self.site)
        }
    }

    /// How much stronger than surveyed this node's own link with a site is.
    pub fn bias_db(&self, site: SiteId) -> f32 {
        self.links.snr_db(site, self.prior_db(site)) - self.atlas.snr_db(site, self.site)
    }

    /// This node's own hop to a site, as measured: at its best spreading factor, or at the one given.
    pub fn hop_to(&self, site: SiteId, sf: Option<SpreadingFactor>) -> Option<Hop> {
        let (atlas, bias_db) = (self.atlas, self.bias_db(site));
        let out_db = atlas.best_snr_db(self.site, site) + bias_db;
        if sf.is_none() && Hop::is_hopeless(atlas.band(), out_db) {
            return None;
        }
        let (from, to) =
            (atlas.radios(self.site, self.listens), atlas.radios(site, self.links.listens(site)));
        let back_db = atlas.best_snr_db(site, self.site) + bias_db;
        match sf {
            Some(sf) => Hop::at(sf, atlas.band(), from, to, out_db, back_db),
            None => Hop::best(atlas.band(), from, to, out_db, back_db),
        }
    }

    /// The cheapest list of candidates that starts with the first of `relays` and has a backup, and its cost.
    fn with_backups<'n>(
        &self,
        request: &Request,
        relays: &[&'n Neighbour],
    ) -> Option<(f32, Vec<&'n Neighbour>)> {
        let mut best: Option<(f32, Vec<&Neighbour>)> = None;
        let mut list = vec![relays[0]];
        while list.len() < Entry::CANDIDATES_MAX {
            let later = relays.iter().skip_while(|it| it.site != list[list.len() - 1].site).skip(1);
            let longer = later.map(|&backup| [&list[..], &[backup]].concat());
            let costed = longer.map(|list| (self.anypath_cost(request, &list), list));
            let Some(next) = costed.min_by(|one, other| one.0.total_cmp(&other.0)) else { break };
            if best.as_ref().is_some_and(|best| best.0 <= next.0) {
                break;
            }
            list.clone_from(&next.1);
            best = Some(next);
        }
        best
    }

    /// The expected cost when the first of the candidates that hears the packet carries it on.
    fn anypath_cost(&self, request: &Request, candidates: &[&Neighbour]) -> f32 {
        let (band, sf) = (self.atlas.band(), candidates[candidates.len() - 1].hop.sf);
        let delay_price = delay_price(request.class);
        let hops: Vec<_> = candidates.iter().map(|it| self.hop_to(it.site, Some(sf))).collect();
        let chance = |rank: usize| {
            hops[rank].map_or(0.0, |hop| hop.chance / self.links.cost_factor(self.now, candidates[rank].site))
        };
        if (0..candidates.len()).any(|rank| chance(rank) < harrow_base::knob(14, 0.15)) {
            return f32::INFINITY;
        }
        let (mut missed, mut acked, mut onward) = (1.0, 0.0, 0.0);
        for (rank, it) in candidates.iter().enumerate() {
            let (takes, mut unacked) =
                (missed * chance(rank), hops[rank].map_or(1.0, |hop| 1.0 - hop.ack_chance));
            let mut cost = it.onward.cost + rank as f32 * CANDIDATE_SLOT.as_secs_f32() * delay_price;
            for (later, backup) in candidates.iter().enumerate().skip(rank + 1) {
                let snr_db = self.snr_db(it.site, backup.site);
                let is_suppressed = Radios::Relay.chance(band, snr_db, SpreadingFactor::Sf7);
                cost += chance(later) * (1.0 - is_suppressed) * backup.onward.cost * DUPLICATE_SHARE;
                if later == candidates.len() - 1 && unacked > 1.0 - crate::receive::ACK_HELP_CHANCE {
                    cost += chance(later)
                        * band.time_on_air(SpreadingFactor::Sf7, 9).as_secs_f32()
                        * backup.price;
                    unacked *= 1.0 - chance(later) * backup.hop.ack_chance;
                }
            }
            (acked, onward, missed) =
                (acked + takes * (1.0 - unacked), onward + takes * cost, missed - takes);
        }
        let frame_s = band.time_on_air(sf, TYPICAL_BYTES).as_secs_f32();
        let own_price = self.price(self.site, self.load, request);
        let delay_s = (frame_s + RETRY_S) / (1.0 - missed) - RETRY_S;
        let risk = crate::link::hop::risk_s(acked) * own_price.max(candidates[0].price);
        let cost = frame_s * own_price / acked + onward / (1.0 - missed) + delay_s * delay_price + risk;
        if cost.is_nan() { f32::INFINITY } else { cost }
    }
}

fn delay_price(class: Class) -> f32 {
    if class == Class::Expedited {
        harrow_base::knob(16, EXPEDITED_DELAY_PRICE)
    } else {
        STANDARD_DELAY_PRICE
    }
}

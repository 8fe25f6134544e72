//! Routes the streams so that the busiest relays are as idle as can be, by the method of Frank and
//! Wolfe: price each relay by its load so far, route everything the cheapest way, blend, and repeat.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::demand::Demand;
use crate::streams::Streams;
use crate::valley::{Hop, Valley};

/// The sum of the loads to this power is what is made small. The higher, the more only the worst count.
const STRAIN_POWER: i32 = 6;
/// With 400 rounds, the peak falls by about 1% more in each of three valleys.
const ROUNDS: usize = 100;
/// The price of idle airtime, a handset's too, against the busiest relay's. It keeps ways short.
const IDLE_PRICE: f64 = 0.002;

/// Each relay's airtime, as a share of what it may use.
pub struct Loads(Vec<f64>);

impl Loads {
    pub fn peak(&self) -> f64 {
        self.0.iter().copied().fold(0.0, f64::max)
    }

    /// Like the peak, but it also falls when only one of several bottlenecks is eased.
    pub fn strain(&self) -> f64 {
        self.0.iter().map(|load| load.powi(STRAIN_POWER)).sum::<f64>().powf(1.0 / f64::from(STRAIN_POWER))
    }

    /// The relays that send anything, the busiest first.
    pub fn busiest(&self) -> Vec<(usize, f64)> {
        let mut relays: Vec<_> = self.0.iter().copied().enumerate().filter(|&(_, load)| load > 0.0).collect();
        relays.sort_by(|a, b| b.1.total_cmp(&a.1));
        relays
    }
}

/// What cannot reach its end at all is left out.
pub fn route(valley: &Valley, demand: &Demand) -> Loads {
    balance(valley, demand, ROUNDS)
}

/// Each stream takes the way that costs the least airtime, however busy that is.
pub fn route_directly(valley: &Valley, demand: &Demand) -> Loads {
    balance(valley, demand, 1)
}

fn balance(valley: &Valley, demand: &Demand, rounds: usize) -> Loads {
    let hops = valley.hops();
    let streams = Streams::of(valley, &hops, demand);
    let budget_s = valley.band.duty_cycle * f64::from(valley.band.duty_window_s);
    let mut loads = Loads(vec![0.0; valley.relays]);
    for round in 0..rounds {
        let peak = loads.peak().max(f64::MIN_POSITIVE);
        let prices: Vec<_> =
            loads.0.iter().map(|load| IDLE_PRICE + (load / peak).powi(STRAIN_POWER - 1)).collect();
        let seconds = carry(&streams, &hops, &prices, IDLE_PRICE);
        let step = 2.0 / (round + 2) as f64;
        for (load, seconds) in loads.0.iter_mut().zip(seconds) {
            *load += step * (seconds / budget_s - *load);
        }
    }
    loads
}

/// The seconds that each site sends for, if every stream takes its cheapest way. The sites beyond `prices`
/// do not forward, and send their own at `other_price`.
pub fn carry(streams: &Streams, hops: &[Vec<Hop>], prices: &[f64], other_price: f64) -> Vec<f64> {
    let mut seconds = vec![0.0; hops.len()];
    for (from, ends) in &streams.0 {
        let ways = cheapest_ways(hops, prices, other_price, from);
        for (to, bytes) in ends {
            let end = to.iter().map(|&site| &ways[site]).min_by(|a, b| a.cost.total_cmp(&b.cost));
            let last = end.and_then(|way| way.last_hop);
            for (sender, seconds_per_byte) in
                std::iter::successors(last, |&(sender, _)| ways[sender].last_hop)
            {
                seconds[sender] += bytes * seconds_per_byte;
            }
        }
    }
    seconds
}

#[derive(Clone)]
struct Way {
    cost: f64,
    /// Who sends it, and their seconds for each byte.
    last_hop: Option<(usize, f64)>,
}

/// Dijkstra's search. Only the sites that have a price forward. Costs are never negative, so
/// their bits sort as they do.
fn cheapest_ways(hops: &[Vec<Hop>], prices: &[f64], other_price: f64, sources: &[usize]) -> Vec<Way> {
    let mut ways = vec![Way { cost: f64::INFINITY, last_hop: None }; hops.len()];
    let mut frontier = BinaryHeap::new();
    for &source in sources {
        ways[source].cost = 0.0;
        frontier.push(Reverse((0, source)));
    }
    while let Some(Reverse((bits, from))) = frontier.pop() {
        let so_far = f64::from_bits(bits);
        if so_far > ways[from].cost {
            continue;
        }
        for hop in &hops[from] {
            let cost = so_far + hop.seconds_per_byte * prices.get(from).unwrap_or(&other_price);
            if cost < ways[hop.to].cost {
                ways[hop.to] = Way { cost, last_hop: Some((from, hop.seconds_per_byte)) };
                if hop.to < prices.len() {
                    frontier.push(Reverse((cost.to_bits(), hop.to)));
                }
            }
        }
    }
    ways
}

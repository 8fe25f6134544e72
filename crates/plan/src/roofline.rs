//! The least that the busiest relay could have spent in the hour with most payments, beside what it did spend.
//!
//! The model is kinder than any protocol. It knows the true links, repairs loss at its mean cost, and has no acks or
//! collisions. In each batch interval a ward gets one batch, passes four votes and returns their sum. Texts travel in
//! full frames to a reader whose place is known. Handsets' airtime is free.
//!
//! This is a multicommodity flow problem. Put any prices on the relays' airtime, summing to one: the cheapest routing
//! then costs no more than the busiest relay's load under the best. Multiplicative weights find prices that make this
//! bound tight.

use std::collections::BTreeSet;
use std::fmt;

use harrow_base::Duration;
use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::{Link, QUORUM, SEATS};
use harrow_scenario::{Record, Scenario};

use crate::demand::Demand;
use crate::flow::carry;
use crate::streams::{Streams, gatherings};
use crate::valley::{Hop, Valley};

const INTERVALS_S: [u64; 2] = [30, 60];
const INTERVAL_MAX_S: u64 = 127;
const HEADER_BYTES: f64 = 10.0;
const SIGNATURE_BYTES: f64 = 48.0;
const ORDER_BYTES: f64 = 3.4;
const TEXT_BYTES: f64 = 21.0;
/// Hops are priced for a frame of this size, and streams are counted in bytes of such frames.
const TYPICAL_BYTES: usize = 100;
const DELIVERY_MIN: f64 = 0.3;
/// How many of a crowd count as separate chances of hearing a frame.
const HEARERS_MAX: usize = 40;
const ROUNDS: usize = 300;

#[derive(Clone, Debug, PartialEq)]
pub struct Roofline {
    /// The share of its budget that the busiest relay used.
    pub spent: f64,
    pub bounds: [Bound; INTERVALS_S.len()],
    /// The shortest batch interval whose bound is within the budget, with handsets forwarding. A payment waits half of it
    /// on average. `None` if that is over two minutes.
    pub shortest_interval_s: Option<u64>,
}

/// The least share of its budget that some relay must use, if a ward takes a batch this often.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bound {
    pub interval_s: u64,
    pub relays_alone: f64,
    pub with_handsets_forwarding: f64,
}

impl Roofline {
    /// `None` if nobody pays.
    pub fn of(scenario: &Scenario, record: &Record) -> Option<Self> {
        let [_, demand] = Demand::peaks(scenario);
        demand.payments.first()?;
        let (band, relays) = (scenario.charter.band, scenario.charter.relays.len());
        let budget_s = band.duty_cycle * f64::from(band.duty_window_s);
        let hour = demand.from..demand.from + Duration::from_secs(band.duty_window_s.into());
        let mut spent_s = vec![0.0; relays];
        for frame in record.frames.iter().filter(|it| scenario.is_relay(it.node) && hour.contains(&it.at)) {
            spent_s[frame.node.index()] += frame.airtime(&band).as_secs_f64();
        }
        let least = |interval_s, forwarders| {
            let work = Work::of(scenario, &demand, interval_s);
            work.least_peak_s(&hops(scenario, &demand, forwarders), relays, forwarders) / budget_s
        };
        let all = scenario.terrain.sites.len();
        let bounds = INTERVALS_S.map(|interval_s| Bound {
            interval_s,
            relays_alone: least(interval_s, relays),
            with_handsets_forwarding: least(interval_s, all),
        });
        let intervals = Vec::from_iter(1..=INTERVAL_MAX_S);
        let shortest_interval_s =
            intervals.get(intervals.partition_point(|&it| least(it, all) > 1.0)).copied();
        Some(Self { spent: peak(&spent_s) / budget_s, bounds, shortest_interval_s })
    }
}

/// What must cross the valley in the hour.
struct Work {
    streams: Streams,
    /// The seats of a ward, and the seconds that each of those that vote must send for.
    votes: Vec<([usize; SEATS], f64)>,
}

impl Work {
    fn of(scenario: &Scenario, demand: &Demand, interval_s: u64) -> Self {
        // No wards are drawn here, so the distance to witnesses does not matter.
        let valley = Valley::of(&scenario.charter, 0.0);
        let (band, sites) = (&valley.band, &valley.survey.sites);
        let room_bytes = (band.max_frame_bytes as f64 - HEADER_BYTES).max(1.0);
        let seconds = |bytes: f64| {
            let frames = (bytes / room_bytes).ceil();
            frames
                * band
                    .time_on_air(SpreadingFactor::Sf7, (HEADER_BYTES + bytes / frames) as usize)
                    .as_secs_f64()
        };
        let typical_bytes = |bytes| seconds(bytes) / seconds_per_byte(band, SpreadingFactor::Sf7);
        let mut work = Self { streams: Streams::default(), votes: Vec::new() };
        for ((ward, place), times) in gatherings(&valley, demand) {
            let batches = BTreeSet::from_iter(times.iter().map(|at| at.as_secs() / interval_s)).len() as f64;
            let batch_bytes = SIGNATURE_BYTES + ORDER_BYTES * times.len() as f64 / batches;
            let seats = valley.wards[ward].seats.map(|seat| seat.index());
            work.streams.add(&place, &seats, batches * typical_bytes(batch_bytes));
            work.streams.add(&seats, &place, batches * typical_bytes(SIGNATURE_BYTES));
            work.votes.push((seats, batches * seconds(SIGNATURE_BYTES)));
        }
        let village = |spot| {
            let name = &sites[valley.site(spot)].village;
            Vec::from_iter((valley.relays..sites.len()).filter(|&site| sites[site].village == *name))
        };
        let text_bytes = typical_bytes(room_bytes) * TEXT_BYTES / room_bytes;
        for &(sender, recipient) in &demand.texts {
            work.streams.add(&village(sender), &village(recipient), text_bytes);
        }
        work
    }

    /// Each relay's seconds under the cheapest routing at these prices. The first `forwarders` sites forward.
    fn route(&self, hops: &[Vec<Hop>], prices: &[f64], forwarders: usize) -> Vec<f64> {
        let mut all_prices = prices.to_vec();
        all_prices.resize(forwarders, 0.0);
        let mut seconds = carry(&self.streams, hops, &all_prices, 0.0);
        for &(mut seats, vote_s) in &self.votes {
            seats.sort_by(|&one, &other| prices[one].total_cmp(&prices[other]));
            // The last vote is the first hop of the sum's way back.
            seats[..QUORUM - 1].iter().for_each(|&seat| seconds[seat] += vote_s);
        }
        seconds.truncate(prices.len());
        seconds
    }

    fn least_peak_s(&self, hops: &[Vec<Hop>], relays: usize, forwarders: usize) -> f64 {
        let (mut loads, mut mean_prices) = (vec![0.0; relays], vec![0.0; relays]);
        for round in 1..=ROUNDS {
            let (top, steepness) = (peak(&loads).max(f64::MIN_POSITIVE), 2.0 * (round as f64).sqrt());
            let prices = shares(loads.iter().map(|load| (steepness * (load / top - 1.0)).exp()).collect());
            for (relay, seconds) in self.route(hops, &prices, forwarders).into_iter().enumerate() {
                loads[relay] += seconds;
                // The early prices say little.
                mean_prices[relay] += prices[relay] * (round as f64).powi(2);
            }
        }
        let prices = shares(mean_prices);
        self.route(hops, &prices, forwarders)
            .iter()
            .zip(&prices)
            .map(|(seconds, price)| seconds * price)
            .sum()
    }
}

/// For each site with a radio, the true links to others, each at its cheapest spreading factor.
fn hops(scenario: &Scenario, demand: &Demand, forwarders: usize) -> Vec<Vec<Hop>> {
    let (band, sites) = (&scenario.charter.band, &scenario.terrain.sites);
    let mut radios = vec![0; sites.len()];
    demand.sites.iter().for_each(|site| radios[site.index()] += 1);
    let hop = |link: &Link| {
        let to = link.to.index();
        let hearers = usize::min(radios[to], if to < forwarders { HEARERS_MAX } else { 1 });
        let costs = SpreadingFactor::ALL.into_iter().filter_map(|sf| {
            let delivery = 1.0 - f64::from(1.0 - link.delivery(sf, band.fading_db)).powi(hearers as i32);
            (delivery > DELIVERY_MIN).then(|| seconds_per_byte(band, sf) / delivery)
        });
        Some(Hop { to, seconds_per_byte: costs.min_by(f64::total_cmp)? })
    };
    (sites.iter().zip(&radios))
        .map(|(site, &radios)| site.links.iter().filter(|_| radios > 0).filter_map(hop).collect())
        .collect()
}

fn seconds_per_byte(band: &Band, sf: SpreadingFactor) -> f64 {
    band.time_on_air(sf, TYPICAL_BYTES).as_secs_f64() / TYPICAL_BYTES as f64
}

fn peak(loads: &[f64]) -> f64 {
    loads.iter().copied().fold(0.0, f64::max)
}

fn shares(weights: Vec<f64>) -> Vec<f64> {
    let sum: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| weight / sum).collect()
}

impl fmt::Display for Roofline {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "busiest relay in the hour of most payments: {:.0}% of its budget", 100.0 * self.spent)?;
        self.bounds.iter().try_for_each(|bound| {
            let [alone, helped] = [bound.relays_alone, bound.with_handsets_forwarding].map(|it| 100.0 * it);
            let interval_s = bound.interval_s;
            write!(f, "\n  bound for a batch every {interval_s} s: {helped:.0}%, or {alone:.0}% if only relays forward")
        })?;
        self.shortest_interval_s
            .map_or(Ok(()), |it| write!(f, "\n  bound within the budget from a batch every {it} s"))
    }
}

//! The cheapest wards that leave no home out. That is a weighted set cover, so the search is bounded
//! and not exact.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;

use fixedbitset::FixedBitSet;

use super::Home;
use super::seating::{Seating, Seats};
use crate::{SEATS, Survey};

/// How many part-made drawings are carried on from each home. See `journal/wards.md`.
const BEAM: usize = 48;

/// Seats that could make a ward.
struct Candidate {
    seats: Seats,
    cost: f32,
    /// The homes that it may serve, by their place in the order of covering, and what each adds.
    homes: Vec<(usize, f32)>,
}

/// Wards for some of the homes.
#[derive(Clone)]
struct Drawing {
    wards: Vec<Seats>,
    /// What has been spent, and the least that the homes left out can cost.
    estimate: f32,
}

pub fn choose(survey: &Survey, seating: &Seating, homes: &[Home], seated: &[Seats]) -> Vec<Seats> {
    // Sweeping from one end keeps the part-made drawings alike, and so few.
    let farthest = |from: &Home| {
        let km = |home: &&Home| survey.km(from.site, home.site);
        homes.iter().max_by(|a, b| km(a).total_cmp(&km(b)))
    };
    let Some(end) = homes.first().and_then(farthest) else { return Vec::new() };
    let homes = by_distance(survey, homes.iter(), end);

    let seats: BTreeSet<_> = pools(survey, &homes).iter().map(|pool| seating.best(pool, &[])).collect();
    let candidates: Vec<_> = (seats.into_iter())
        .map(|seats| {
            let served = homes.iter().enumerate().filter(|(_, home)| home.admits(&seats));
            let served = served.map(|(place, home)| (place, seating.home_cost(&seats, home))).collect();
            Candidate { seats, cost: seating.cost(&seats) + Seating::sharing(&seats, seated), homes: served }
        })
        .collect();
    let mut wards = sweep(&candidates, homes.len());
    polish(seating, &mut wards, &homes, seated);
    wards
}

fn by_distance<'a>(survey: &Survey, homes: impl Iterator<Item = &'a Home>, from: &Home) -> Vec<&'a Home> {
    let mut homes: Vec<_> = homes.collect();
    homes.sort_by(|a, b| survey.km(from.site, a.site).total_cmp(&survey.km(from.site, b.site)));
    homes
}

/// The relays that may witness for all of a group of neighbours. Groups grow from each home: up the
/// valley, down it, and all around.
fn pools(survey: &Survey, homes: &[&Home]) -> BTreeSet<FixedBitSet> {
    let mut pools = BTreeSet::new();
    for (place, first) in homes.iter().enumerate() {
        for others in [&homes[place..], &homes[..=place], homes] {
            let mut pool = first.nearby.clone();
            for home in by_distance(survey, others.iter().copied(), first) {
                if pool.intersection_count(&home.nearby) >= SEATS {
                    pool.intersect_with(&home.nearby);
                    pools.insert(pool.clone());
                }
            }
        }
    }
    pools
}

/// A beam search, which always adds a ward for the first home that has none.
fn sweep(candidates: &[Candidate], homes: usize) -> Vec<Seats> {
    let mut serving = vec![Vec::new(); homes];
    let mut least = vec![f32::MAX; homes];
    for candidate in candidates {
        for &(home, cost) in &candidate.homes {
            serving[home].push(candidate);
            least[home] = least[home].min(cost + candidate.cost / candidate.homes.len() as f32);
        }
    }
    // Drawings wait by their first home without a ward, and only the best for each set of homes is kept.
    let mut waiting: Vec<BTreeMap<FixedBitSet, Drawing>> = vec![BTreeMap::new(); homes + 1];
    waiting[0].insert(
        FixedBitSet::with_capacity(homes),
        Drawing { wards: Vec::new(), estimate: least.iter().sum() },
    );
    for first in 0..homes {
        let mut drawings: Vec<_> = core::mem::take(&mut waiting[first]).into_iter().collect();
        drawings.sort_by(|a, b| a.1.estimate.total_cmp(&b.1.estimate));
        for (covered, drawing) in drawings.iter().take(BEAM) {
            for candidate in &serving[first] {
                let mut covered = covered.clone();
                let mut estimate =
                    drawing.estimate + candidate.cost + Seating::sharing(&candidate.seats, &drawing.wards);
                for &(home, cost) in &candidate.homes {
                    if !covered.put(home) {
                        estimate += cost - least[home];
                    }
                }
                let next = &mut waiting[covered.zeroes().next().unwrap_or(homes)];
                if next.get(&covered).is_none_or(|rival| estimate < rival.estimate) {
                    let wards = [&drawing.wards[..], &[candidate.seats]].concat();
                    next.insert(covered, Drawing { wards, estimate });
                }
            }
        }
    }
    waiting[homes].pop_first().expect("each home's own pool gives it a candidate").1.wards
}

/// Candidates were seated without regard to each other. Now each ward moves its seats out of its
/// neighbours' way, as far as the homes that depend on it allow.
fn polish(seating: &Seating, wards: &mut [Seats], homes: &[&Home], seated: &[Seats]) {
    for ward in 0..wards.len() {
        let neighbours = [&wards[..ward], &wards[ward + 1..]].concat();
        let cost = |seats: &Seats, home: &Home| home.admits(seats).then(|| seating.home_cost(seats, home));
        let mut dependants = homes.iter().filter(|home| {
            cost(&wards[ward], home).is_some_and(|own| {
                neighbours.iter().filter_map(|seats| cost(seats, home)).all(|other| own < other)
            })
        });
        let Some(first) = dependants.next() else { continue };
        let pool = dependants.fold(first.nearby.clone(), |pool, home| &pool & &home.nearby);
        wards[ward] = seating.improve(wards[ward], &pool, &[&neighbours, seated].concat()).1;
    }
}

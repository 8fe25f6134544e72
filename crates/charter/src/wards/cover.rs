//! The cheapest wards that leave no home out. That is a capacitated set cover, so the search is bounded
//! and not exact.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;

use fixedbitset::FixedBitSet;

use super::seating::{Seating, Seats};
use super::{Backbone, Home};
use crate::{MemberId, SEATS, Survey};

/// How many part-made drawings are carried on from each home. See `journal/wards.md`.
const BEAM: usize = 48;

/// Seats that could make a ward.
struct Candidate {
    seats: Seats,
    cost: f32,
    /// The homes that it may serve, by their place in the order of covering, and what each adds.
    homes: Vec<(usize, f32)>,
}

/// A ward, with its homes by their place in the order of covering.
#[derive(Clone)]
struct Draft {
    seats: Seats,
    homes: FixedBitSet,
}

/// Wards for some of the homes.
#[derive(Clone)]
struct Drawing {
    wards: Vec<Draft>,
    /// What has been spent, and the least that the homes left out can cost.
    estimate: f32,
}

/// Each ward's seats and members.
pub fn choose(
    survey: &Survey,
    backbone: &Backbone,
    seating: &Seating,
    homes: &[Home],
    seated: &[Seats],
) -> Vec<(Seats, Vec<MemberId>)> {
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
    let mut wards = sweep(seating, &candidates, &homes);
    rebalance(seating, &mut wards, &homes);
    reseat(&mut wards, &homes, seated, |ward, pool, others| seating.improve(ward.seats, pool, others).1);
    rebalance(seating, &mut wards, &homes);
    reseat(&mut wards, &homes, seated, |ward, pool, others| {
        let cost = |seats: &Seats| seating.cost(seats) + Seating::sharing(seats, others);
        without_weak_links(backbone, ward, &homes, pool, cost).unwrap_or(ward.seats)
    });
    let members = |ward: &Draft| BTreeSet::from_iter(ward.homes.ones().flat_map(|home| &homes[home].members));
    wards.iter().map(|ward| (ward.seats, members(ward).into_iter().copied().collect())).collect()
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
fn sweep(seating: &Seating, candidates: &[Candidate], homes: &[&Home]) -> Vec<Draft> {
    let mut serving = vec![Vec::new(); homes.len()];
    let mut least = vec![f32::MAX; homes.len()];
    for candidate in candidates {
        for &(home, cost) in &candidate.homes {
            serving[home].push(candidate);
            least[home] = least[home].min(cost + candidate.cost / candidate.homes.len() as f32);
        }
    }
    // Drawings wait by their first home without a ward, and only the best for each set of homes is kept.
    let mut waiting: Vec<BTreeMap<FixedBitSet, Drawing>> = vec![BTreeMap::new(); homes.len() + 1];
    let none = FixedBitSet::with_capacity(homes.len());
    waiting[0].insert(none.clone(), Drawing { wards: Vec::new(), estimate: least.iter().sum() });
    for first in 0..homes.len() {
        let mut drawings: Vec<_> = core::mem::take(&mut waiting[first]).into_iter().collect();
        drawings.sort_by(|a, b| a.1.estimate.total_cmp(&b.1.estimate));
        for (covered, drawing) in drawings.iter().take(BEAM) {
            for candidate in &serving[first] {
                let (mut ward, mut members) = (Draft { seats: candidate.seats, homes: none.clone() }, 0);
                let mut spent = drawing.estimate
                    + Seating::sharing(&ward.seats, drawing.wards.iter().map(|it| &it.seats));
                let mut open = candidate.homes.iter().filter(|(home, _)| !covered.contains(*home)).peekable();
                while let Some(&(home, cost)) = open.next() {
                    ward.homes.insert(home);
                    (members, spent) = (members + homes[home].members.len(), spent + cost - least[home]);
                    // A ward takes every home that makes it no dearer, and may stop at any other.
                    let weight_with = |next: usize| seating.weight(members + homes[next].members.len());
                    if open.peek().is_some_and(|next| weight_with(next.0) == seating.weight(members)) {
                        continue;
                    }
                    let (covered, estimate) =
                        (covered | &ward.homes, spent + candidate.cost * seating.weight(members));
                    let next = &mut waiting[covered.zeroes().next().unwrap_or(homes.len())];
                    if next.get(&covered).is_none_or(|rival| estimate < rival.estimate) {
                        let wards = drawing.wards.iter().chain([&ward]).cloned().collect();
                        next.insert(covered, Drawing { wards, estimate });
                    }
                }
            }
        }
    }
    waiting[homes.len()].pop_first().expect("each home's own pool gives it a candidate").1.wards
}

/// The sweep gives each home to the first ward that may serve it. Now each moves to the one where it adds least.
fn rebalance(seating: &Seating, wards: &mut Vec<Draft>, homes: &[&Home]) {
    let costs: Vec<_> = wards.iter().map(|ward| seating.cost(&ward.seats)).collect();
    for (place, home) in homes.iter().enumerate().rev() {
        wards.iter_mut().for_each(|ward| ward.homes.remove(place));
        let added = |(ward, cost): &(&mut Draft, &f32)| {
            let members: usize = ward.homes.ones().map(|other| homes[other].members.len()).sum();
            let heavier = seating.weight(members + home.members.len()) - seating.weight(members);
            seating.home_cost(&ward.seats, home) + *cost * heavier
        };
        let allowed = wards.iter_mut().zip(&costs).filter(|(ward, _)| home.admits(&ward.seats));
        let (best, _) = allowed.min_by(|a, b| added(a).total_cmp(&added(b))).expect("every home is covered");
        best.homes.insert(place);
    }
    wards.retain(|ward| !ward.homes.is_clear());
}

/// Candidates were seated without regard to each other. Now each ward chooses its seats again, from the relays
/// that its homes allow and beside its neighbours' seats.
fn reseat(
    wards: &mut [Draft],
    homes: &[&Home],
    seated: &[Seats],
    choose: impl Fn(&Draft, &FixedBitSet, &[Seats]) -> Seats,
) {
    for ward in 0..wards.len() {
        let others = wards[..ward].iter().chain(&wards[ward + 1..]).map(|other| other.seats);
        let others: Vec<_> = others.chain(seated.iter().copied()).collect();
        let pools = wards[ward].homes.ones().map(|home| homes[home].nearby.clone());
        let pool = pools.reduce(|pool, other| &pool & &other).expect("a ward has a home");
        wards[ward].seats = choose(&wards[ward], &pool, &others);
    }
}

/// Other seats for a ward that has weak links, unless they would put some home behind one instead.
fn without_weak_links(
    backbone: &Backbone,
    ward: &Draft,
    homes: &[&Home],
    pool: &FixedBitSet,
    cost: impl Fn(&Seats) -> f32,
) -> Option<Seats> {
    if backbone.shortfall(&ward.seats) == 0 {
        return None;
    }
    let sites = Vec::from_iter(ward.homes.ones().map(|home| homes[home].site));
    let harms_no_home = |seats: &Seats| {
        sites.iter().all(|&site| backbone.strandings(seats, site) <= backbone.strandings(&ward.seats, site))
    };
    // Swaps alone would always end on the side that has most seats now.
    let sides = backbone.sides(&ward.seats).map(|side| &side & pool);
    let starts = sides.filter_map(|side| {
        let outside = ward.seats.into_iter().filter(|&seat| !side.contains(seat));
        Vec::from_iter(side.ones().chain(outside)).first_chunk().copied()
    });
    let found = starts.map(|start| Seating::descend(start, pool, |it| (backbone.shortfall(it), cost(it))));
    let sound = found.filter(|((shortfall, _), seats)| *shortfall == 0 && harms_no_home(seats));
    sound.min_by(|a, b| a.0.1.total_cmp(&b.0.1)).map(|(_, seats)| seats)
}

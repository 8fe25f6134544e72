//! Which market each home is taken to use.
//!
//! It is the nearest, unless its village lies about halfway between two. Nobody can tell which those use, and one that
//! is given to the wrong side can cost a market a whole ward. So the border goes where the two need fewest.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use fixedbitset::FixedBitSet;

use super::Home;
use crate::{SEATS, SiteId, Survey};

/// A village is about halfway if its second market is no more than this many times as far as its first.
const HALFWAY_RATIO: f64 = 1.35;

struct Village<'a> {
    homes: Vec<&'a Home>,
    /// To each market.
    km: Vec<f64>,
    market: usize,
}

/// For each home, its market's place in `markets`, which must not be empty.
pub fn of(survey: &Survey, markets: &[Vec<SiteId>], homes: &[Home]) -> BTreeMap<SiteId, usize> {
    let mut by_name: BTreeMap<&str, Vec<&Home>> = BTreeMap::new();
    for home in homes {
        by_name.entry(&survey.site(home.site).village).or_default().push(home);
    }
    let mut villages: Vec<_> =
        by_name.into_values().map(|homes| Village::new(survey, markets, homes)).collect();
    for one in 0..markets.len() {
        for other in one + 1..markets.len() {
            move_border(survey, &mut villages, [one, other]);
        }
    }
    villages.iter().flat_map(|village| village.homes.iter().map(|home| (home.site, village.market))).collect()
}

impl<'a> Village<'a> {
    fn new(survey: &Survey, markets: &[Vec<SiteId>], homes: Vec<&'a Home>) -> Self {
        let sum_km =
            |spots: &Vec<SiteId>| homes.iter().map(|home| survey.km(home.site, spots[0])).sum::<f64>();
        let km: Vec<_> = markets.iter().map(|spots| sum_km(spots) / homes.len() as f64).collect();
        let market = (0..km.len()).min_by(|&a, &b| km[a].total_cmp(&km[b])).unwrap_or_default();
        Self { homes, km, market }
    }
}

/// Of borders that are as good, the one that takes fewest villages from their nearest market wins.
fn move_border(survey: &Survey, villages: &mut [Village], [one, other]: [usize; 2]) {
    let mut both: Vec<_> = villages.iter_mut().filter(|it| [one, other].contains(&it.market)).collect();
    let ratio = |village: &Village| village.km[one] / village.km[other];
    both.sort_by(|a, b| ratio(a).total_cmp(&ratio(b)));
    let [first, middle, last] =
        [1.0 / HALFWAY_RATIO, 1.0, HALFWAY_RATIO].map(|most| both.partition_point(|it| ratio(it) <= most));
    let cost = |&border: &usize| {
        let (near, far) = both.split_at(border);
        (wards_needed(survey, near) + wards_needed(survey, far), border.abs_diff(middle))
    };
    let border = (first..=last).min_by_key(cost).unwrap_or(middle);
    for (place, village) in both.into_iter().enumerate() {
        village.market = if place < border { one } else { other };
    }
}

/// A quick count: from one end, each ward takes in homes for as long as seven relays may witness for them all.
fn wards_needed(survey: &Survey, villages: &[&mut Village]) -> usize {
    let mut homes: Vec<_> = villages.iter().flat_map(|village| &village.homes).collect();
    for _ in 0..2 {
        let Some(end) = homes.last().map(|home| home.site) else { return 0 };
        homes.sort_by(|a, b| survey.km(end, a.site).total_cmp(&survey.km(end, b.site)));
    }
    let mut pools: Vec<FixedBitSet> = Vec::new();
    for home in homes {
        match pools.iter_mut().find(|pool| pool.intersection_count(&home.nearby) >= SEATS) {
            Some(pool) => pool.intersect_with(&home.nearby),
            None => pools.push(home.nearby.clone()),
        }
    }
    pools.len()
}

//! What the loss of one relay would cut off. Handsets may bridge such a gap, but nobody can count on it.

use std::collections::{BTreeMap, BTreeSet};

use harrow_charter::QUORUM;
use serde::Serialize;

use crate::valley::{Hop, Valley};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Loss {
    pub relay: String,
    /// The villages with homes that could no longer reach most of the valley.
    pub villages: BTreeSet<String>,
    pub members_cut_off: usize,
    /// Those who could no longer reach five of their witnesses, from home or from their market.
    pub members_without_quorum: usize,
}

/// The worst first.
pub fn find(valley: &Valley) -> Vec<Loss> {
    let hops = valley.hops();
    let before = Harm::without(valley, &hops, None);
    let mut losses: Vec<_> = (0..valley.relays)
        .map(|relay| {
            let after = Harm::without(valley, &hops, Some(relay));
            let cut_off = || after.cut_off.difference(&before.cut_off);
            let village =
                |&member: &usize| valley.survey.sites[valley.site(valley.homes[member])].village.clone();
            Loss {
                relay: valley.survey.sites[relay].name.clone(),
                villages: cut_off().map(village).collect(),
                members_cut_off: cut_off().count(),
                members_without_quorum: after.without_quorum.difference(&before.without_quorum).count(),
            }
        })
        .filter(|loss| loss.members_cut_off + loss.members_without_quorum > 0)
        .collect();
    losses.sort_by_key(|loss| std::cmp::Reverse((loss.members_without_quorum, loss.members_cut_off)));
    losses
}

/// Members, by their numbers.
#[derive(Default)]
struct Harm {
    cut_off: BTreeSet<usize>,
    without_quorum: BTreeSet<usize>,
}

impl Harm {
    fn without(valley: &Valley, hops: &[Vec<Hop>], lost: Option<usize>) -> Self {
        let islands = islands(valley.relays, hops, lost);
        let island = |relay: usize| islands.get(relay).copied().flatten();
        let reaches = |site: usize, goal| hops[site].iter().any(|hop| island(hop.to) == Some(goal));
        let mainland = commonest(islands.iter().copied().flatten()).map(|(island, _)| island);
        let markets = valley.survey.markets();

        let mut harm = Self::default();
        for ward in &valley.wards {
            let quorum = commonest(ward.seats.iter().filter_map(|seat| island(seat.index())));
            let quorum = quorum.filter(|&(_, seats)| seats >= QUORUM).map(|(island, _)| island);
            let km = |spots: &&Vec<_>| valley.survey.km(ward.seats[0].into(), spots[0]);
            let market = markets.iter().min_by(|a, b| km(a).total_cmp(&km(b)));
            for member in ward.members.iter().map(|member| member.index()) {
                let home = valley.site(valley.homes[member]);
                if !mainland.is_some_and(|mainland| reaches(home, mainland)) {
                    harm.cut_off.insert(member);
                }
                let mut places = market.into_iter().flatten().map(|spot| spot.index()).chain([home]);
                if !quorum.is_some_and(|quorum| places.all(|place| reaches(place, quorum))) {
                    harm.without_quorum.insert(member);
                }
            }
        }
        harm
    }
}

/// For each working relay, the lowest-numbered one that it can reach.
fn islands(relays: usize, hops: &[Vec<Hop>], lost: Option<usize>) -> Vec<Option<usize>> {
    let mut islands = vec![None; relays];
    for first in 0..relays {
        let mut waiting = vec![first];
        while let Some(site) = waiting.pop() {
            if site < relays && Some(site) != lost && islands[site].is_none() {
                islands[site] = Some(first);
                waiting.extend(hops[site].iter().map(|hop| hop.to));
            }
        }
    }
    islands
}

/// The island that comes up most, and how often.
fn commonest(islands: impl Iterator<Item = usize>) -> Option<(usize, usize)> {
    let mut counts = BTreeMap::new();
    for island in islands {
        *counts.entry(island).or_default() += 1;
    }
    counts.into_iter().max_by_key(|&(_, count)| count)
}

//! What the loss of one relay would cut off. Handsets may bridge such a gap, but nobody can count on it.

use std::collections::{BTreeMap, BTreeSet};

use harrow_charter::QUORUM;
use harrow_charter::wards::Backbone;
use serde::Serialize;

use crate::valley::Valley;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Loss {
    pub relay: String,
    /// The villages with homes that could no longer reach most of the valley.
    pub villages: BTreeSet<String>,
    pub members_cut_off: usize,
    /// Those who could no longer reach five of their witnesses, from home or from their market.
    pub members_without_quorum: usize,
    /// Those whose ward could not return by itself from a power cut.
    pub members_halted_by_a_power_cut: usize,
}

/// The worst first.
pub fn find(valley: &Valley) -> Vec<Loss> {
    let backbone = Backbone::of(&valley.survey, &valley.band, valley.relays);
    let before = Harm::without(valley, &backbone, None);
    let mut losses: Vec<_> = (0..valley.relays)
        .map(|relay| {
            let after = Harm::without(valley, &backbone, Some(relay));
            let cut_off = || after.cut_off.difference(&before.cut_off);
            let village =
                |&member: &usize| valley.survey.sites[valley.site(valley.homes[member])].village.clone();
            let fragile = valley
                .wards
                .iter()
                .filter(|ward| backbone.weak_links(&ward.seats).any(|it| it.index() == relay));
            Loss {
                relay: valley.survey.sites[relay].name.clone(),
                villages: cut_off().map(village).collect(),
                members_cut_off: cut_off().count(),
                members_without_quorum: after.without_quorum.difference(&before.without_quorum).count(),
                members_halted_by_a_power_cut: fragile.map(|ward| ward.members.len()).sum(),
            }
        })
        .filter(|loss| {
            loss.members_cut_off + loss.members_without_quorum + loss.members_halted_by_a_power_cut > 0
        })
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
    fn without(valley: &Valley, backbone: &Backbone, lost: Option<usize>) -> Self {
        let islands = backbone.islands(lost);
        let island = |relay: usize| islands.get(relay).copied().flatten();
        let reaches =
            |site: usize, goal| backbone.neighbours[site].iter().any(|&relay| island(relay) == Some(goal));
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

/// The island that comes up most, and how often.
fn commonest(islands: impl Iterator<Item = usize>) -> Option<(usize, usize)> {
    let mut counts = BTreeMap::new();
    for island in islands {
        *counts.entry(island).or_default() += 1;
    }
    counts.into_iter().max_by_key(|&(_, count)| count)
}

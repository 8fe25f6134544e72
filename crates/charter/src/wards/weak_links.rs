//! Relays whose loss would leave a ward unable to return from a power cut.
//!
//! That takes six seats in reach of each other. So no relay, with a seat or without, should be the only way between
//! two seats and the rest.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use fixedbitset::FixedBitSet;
use harrow_base::radio::{Band, SpreadingFactor};

use super::seating::Seats;
use crate::{QUORUM, RelayId, SEATS, SiteId, Survey};

/// So many seats must hear each other to wake, unless three have stayed awake.
pub const WAKING_SEATS: usize = SEATS - 1;
/// A link counts if at least this share of frames cross it, each way, at some spreading factor.
pub const DELIVERY_MIN: f32 = 0.5;

/// For each working relay, the lowest-numbered one that it can reach.
type Islands = Vec<Option<usize>>;

/// Who can talk with which relay.
pub struct Backbone {
    relays: usize,
    /// By site.
    pub neighbours: Vec<Vec<usize>>,
    /// What the loss of each relay would leave, if that parts any two others.
    partitions: Vec<(usize, Islands)>,
}

impl Backbone {
    pub fn of(survey: &Survey, band: &Band, relays: usize) -> Self {
        let crosses = |from, to| {
            survey
                .link(from, to)
                .is_some_and(|it| it.delivery(SpreadingFactor::Sf10, band.fading_db) >= DELIVERY_MIN)
        };
        let neighbours_of = |site: SiteId| {
            let heard = survey.site(site).links.iter().map(|link| link.to).filter(|to| to.index() < relays);
            heard.filter(|&to| crosses(site, to) && crosses(to, site)).map(SiteId::index).collect()
        };
        let neighbours = (0..survey.sites.len()).map(SiteId::at).map(neighbours_of).collect();
        let whole = Self { relays, neighbours, partitions: Vec::new() };
        let is_partition = |(lost, islands): &(usize, Islands)| {
            whole.neighbours[*lost].windows(2).any(|pair| islands[pair[0]] != islands[pair[1]])
        };
        let losses = (0..relays).map(|lost| (lost, whole.islands(Some(lost))));
        Self { partitions: losses.filter(is_partition).collect(), ..whole }
    }

    pub fn islands(&self, lost: Option<usize>) -> Islands {
        let mut islands = vec![None; self.relays];
        for first in 0..self.relays {
            let mut waiting = vec![first];
            while let Some(relay) = waiting.pop() {
                if Some(relay) != lost && islands[relay].is_none() {
                    islands[relay] = Some(first);
                    waiting.extend(&self.neighbours[relay]);
                }
            }
        }
        islands
    }

    /// The relays without any one of which these seats could not wake.
    pub fn weak_links(&self, seats: &[RelayId; SEATS]) -> impl Iterator<Item = RelayId> {
        let seats = seats.map(RelayId::index);
        let fatal = self.partitions.iter().filter(move |(_, it)| most_together(&seats, it).0 < WAKING_SEATS);
        fatal.map(|&(lost, _)| RelayId::at(lost))
    }

    /// The groups of relays among which the weak links would part these seats.
    pub(super) fn sides(&self, seats: &Seats) -> impl Iterator<Item = FixedBitSet> {
        let fatal = self.partitions.iter().filter(|(_, it)| most_together(seats, it).0 < WAKING_SEATS);
        let around = |islands: &Islands, seat: usize| {
            (0..self.relays).filter(|&it| islands[it] == islands[seat]).collect()
        };
        BTreeSet::from_iter(fatal.flat_map(|(_, it)| seats.map(|seat| around(it, seat)))).into_iter()
    }

    /// The seats that would be missing, summed over the weak links.
    pub(super) fn shortfall(&self, seats: &Seats) -> usize {
        self.partitions.iter().map(|(_, it)| WAKING_SEATS.saturating_sub(most_together(seats, it).0)).sum()
    }

    /// How many relays each stand between this home and a quorum.
    pub(super) fn strandings(&self, seats: &Seats, home: SiteId) -> usize {
        let strands = |(_, islands): &&(usize, Islands)| {
            let (count, island) = most_together(seats, islands);
            count < QUORUM || self.neighbours[home.index()].iter().all(|&relay| islands[relay] != island)
        };
        self.partitions.iter().filter(strands).count()
    }
}

/// The most seats on one island, and which that is.
fn most_together(seats: &Seats, islands: &Islands) -> (usize, Option<usize>) {
    let places = seats.map(|seat| islands[seat]);
    let count = |island| (places.iter().filter(|&&it| it == island).count(), island);
    places.map(count).into_iter().max().expect("there are seats")
}

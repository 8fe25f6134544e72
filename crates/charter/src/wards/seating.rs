//! What seven seats cost for each batch, in bytes times the cost of the ways that they travel, and
//! the best seven out of a pool of relays.

use alloc::vec;
use alloc::vec::Vec;
use core::cell::OnceCell;

use fixedbitset::FixedBitSet;

use super::Home;
use super::ways::Ways;
use crate::{QUORUM, RelayId, SEATS, SiteId};

/// Relays' numbers, in rising order.
pub type Seats = [usize; SEATS];

/// A batch of a dozen orders, and a sum of votes or a seal, each with its frame's overhead.
const BATCH_BYTES: f32 = 130.0;
const VOTE_BYTES: f32 = 75.0;
/// One member's part of a batch: six bytes a payment, and about one payment in a hundred batches.
const MEMBER_BYTES: f32 = 0.06;
/// The shares of batches that come in by the seats nearest the market. The others take over when
/// the first is off or out of airtime.
const ENTRY_SHARES: [f32; 3] = [0.6, 0.3, 0.1];
/// The weights of the best, the average and the worst five seats in the cost of a tour. Seats take
/// turns, and any two may be off.
const TOUR_WEIGHTS: [f32; 3] = [0.3, 0.55, 0.15];
/// What it costs, on average, to tell a seat something that it failed to overhear.
const MISSED_BYTES: f32 = 100.0;
/// A relay in two wards spends most of its hour on votes, and takes a seat from both when it fails.
const SHARED_SEAT_BYTES: f32 = 150.0;
/// A ward that costs no more than this to reach from home is near enough: about three good hops.
const HOME_COST_FREE: f32 = 5.0;
/// How much more the way from home counts beyond that, against the way from the market.
const HOME_WEIGHT: f32 = 2.0;
/// How many of a pool's relays, the nearest to the market, the search for seats starts from.
const STARTS: usize = 3;
/// The members whose rush one ward can carry. Its cost rises with the cube of any more, so a ward that would be
/// a quarter larger is split if its neighbours cannot take the excess.
const MEMBERS_CARRIED: usize = 870;
/// A ward of a few members seldom has a batch. It costs this share of a busy one in upkeep, and another whole for so many members.
/// So a stray hamlet gets a ward of its own, if that frees a large one to sit better. See `journal/hard-valleys.md`.
const IDLE_SHARE: f32 = 0.2;
const MEMBERS_BUSY: f32 = 220.0;

pub struct Seating<'a> {
    ways: &'a Ways<'a>,
    /// The cost to each relay. With no market, payments come from home and it is empty.
    from_market: Vec<f32>,
    from_homes: Vec<OnceCell<Vec<f32>>>,
    members_carried: usize,
    /// Whether the market is too large for one ward. If not, upkeep is most of any ward's cost.
    has_rush: bool,
}

impl<'a> Seating<'a> {
    /// `members` is the size of the whole exchange.
    pub fn new(ways: &'a Ways<'a>, market: Option<&[SiteId]>, members: usize) -> Self {
        let spots: Vec<_> = market.unwrap_or_default().iter().map(|&spot| ways.from(spot)).collect();
        let mean = |relay| spots.iter().map(|costs| costs[relay]).sum::<f32>() / spots.len() as f32;
        let from_market = market.map(|_| (0..ways.relays()).map(mean).collect()).unwrap_or_default();
        // There is no rush without a market, and more wards are no help once every relay has a seat.
        let members_carried =
            market.map_or(members, |_| MEMBERS_CARRIED.max(members * SEATS / ways.relays()));
        let from_homes = vec![OnceCell::new(); ways.sites()];
        Self { ways, from_market, from_homes, members_carried, has_rush: members > members_carried }
    }

    /// The factor by which so many members make a ward dearer. It is 1 from as many as fill every batch interval, up to as many
    /// as it can carry.
    pub fn weight(&self, members: usize) -> f32 {
        let load = (members as f32 / self.members_carried as f32).max(1.0);
        let use_made = if self.has_rush { IDLE_SHARE + members as f32 / MEMBERS_BUSY } else { 1.0 };
        load * load * load * use_made.min(1.0)
    }

    fn market_cost(&self, relay: usize) -> f32 {
        self.from_market.get(relay).copied().unwrap_or(0.0)
    }

    pub fn nearest_first(&self, seats: &Seats) -> [RelayId; SEATS] {
        let mut seats = *seats;
        seats.sort_by(|&a, &b| self.market_cost(a).total_cmp(&self.market_cost(b)));
        seats.map(RelayId::at)
    }

    /// What a ward costs before it has any members.
    pub fn cost(&self, seats: &Seats) -> f32 {
        // The batch is said once more among the seats, and the last vote goes back as the seal.
        let hop = self.tour(seats) / (QUORUM - 1) as f32;
        (BATCH_BYTES + VOTE_BYTES) * self.entry(seats)
            + (BATCH_BYTES + VOTE_BYTES * QUORUM as f32) * hop
            + MISSED_BYTES * self.missed(seats)
    }

    /// What one home's members add to that.
    pub fn home_cost(&self, seats: &Seats, home: &Home) -> f32 {
        let costs = self.from_homes[home.site.index()].get_or_init(|| self.ways.from(home.site));
        let from_home = seats.iter().map(|&seat| costs[seat]).fold(f32::MAX, f32::min);
        let free = if self.from_market.is_empty() { 0.0 } else { HOME_COST_FREE };
        MEMBER_BYTES
            * home.members.len() as f32
            * (self.entry(seats) + HOME_WEIGHT * (from_home - free).max(0.0))
    }

    /// The price of the seats that other wards hold too.
    pub fn sharing<'s>(seats: &Seats, others: impl IntoIterator<Item = &'s Seats>) -> f32 {
        let shared = others.into_iter().flatten().filter(|seat| seats.contains(seat)).count();
        SHARED_SEAT_BYTES * shared as f32
    }

    /// The cheapest seven that can be found in `pool`, beside the wards that are `seated` already.
    pub fn best(&self, pool: &FixedBitSet, seated: &[Seats]) -> Seats {
        let mut relays: Vec<_> = pool.ones().collect();
        relays.sort_by(|&a, &b| self.market_cost(a).total_cmp(&self.market_cost(b)));
        let starts = relays.iter().step_by(relays.len().div_ceil(STARTS)).map(|&centre| {
            let mut around = relays.clone();
            around.sort_by(|&a, &b| self.ways.between(centre, a).total_cmp(&self.ways.between(centre, b)));
            self.improve(core::array::from_fn(|seat| around[seat]), pool, seated)
        });
        starts.min_by(|a, b| a.0.total_cmp(&b.0)).expect("a pool has seven relays or more").1
    }

    /// Swaps one seat at a time for as long as that pays.
    pub fn improve(&self, seats: Seats, pool: &FixedBitSet, seated: &[Seats]) -> (f32, Seats) {
        Self::descend(seats, pool, |seats| self.cost(seats) + Self::sharing(seats, seated))
    }

    /// The same, by any cost.
    pub fn descend<C: PartialOrd>(
        mut seats: Seats,
        pool: &FixedBitSet,
        cost: impl Fn(&Seats) -> C,
    ) -> (C, Seats) {
        seats.sort_unstable();
        let mut best = (cost(&seats), seats);
        loop {
            let before = best.1;
            for relay in pool.ones().filter(|relay| !before.contains(relay)) {
                for seat in 0..SEATS {
                    let mut swapped = before;
                    swapped[seat] = relay;
                    swapped.sort_unstable();
                    let cost = cost(&swapped);
                    if cost < best.0 {
                        best = (cost, swapped);
                    }
                }
            }
            if best.1 == before {
                return best;
            }
        }
    }

    fn entry(&self, seats: &Seats) -> f32 {
        let mut costs = seats.map(|seat| self.market_cost(seat));
        costs.sort_unstable_by(f32::total_cmp);
        costs.iter().zip(ENTRY_SHARES).map(|(cost, share)| cost * share).sum()
    }

    /// The cost of joining up five of the seats, over every choice of the two left out.
    fn tour(&self, seats: &Seats) -> f32 {
        let between = seats.map(|from| seats.map(|to| self.ways.between(from, to)));
        let (mut best, mut sum, mut worst, mut count) = (f32::MAX, 0.0, 0.0f32, 0.0);
        for first in 0..SEATS {
            for second in first + 1..SEATS {
                let mut left = (0..SEATS).filter(|&seat| seat != first && seat != second);
                let cost = spanning(&between, core::array::from_fn(|_| left.next().expect("five are left")));
                (best, sum, worst, count) = (best.min(cost), sum + cost, worst.max(cost), count + 1.0);
            }
        }
        [best, sum / count, worst].iter().zip(TOUR_WEIGHTS).map(|(cost, weight)| cost * weight).sum()
    }

    /// How many seats, on average, miss what one of them says at SF7.
    fn missed(&self, seats: &Seats) -> f32 {
        let pairs = seats.iter().flat_map(|&from| seats.iter().map(move |&to| (from, to)));
        let missed =
            pairs.filter(|(from, to)| from != to).map(|(from, to)| 1.0 - self.ways.overhearing(from, to));
        missed.sum::<f32>() / SEATS as f32
    }
}

/// The cost of the cheapest tree that joins `five`, by Prim's method.
fn spanning(between: &[[f32; SEATS]; SEATS], mut five: [usize; QUORUM]) -> f32 {
    let mut reach = [f32::MAX; QUORUM];
    let mut total = 0.0;
    for joined in 1..QUORUM {
        let mut nearest = joined;
        for other in joined..QUORUM {
            reach[other] = reach[other].min(between[five[joined - 1]][five[other]]);
            if reach[other] < reach[nearest] {
                nearest = other;
            }
        }
        five.swap(joined, nearest);
        reach.swap(joined, nearest);
        total += reach[joined];
    }
    total
}

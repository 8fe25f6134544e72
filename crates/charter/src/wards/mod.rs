//! Which seven relays witness for whom.
//!
//! A ward costs one batch every half minute of a market, unless it is tiny. So the best drawing has
//! few busy wards, with seats that stand as near the market as the rule allows and hear each other well.
//! But a ward has one channel for its orders and seven relays for its votes, so none may be too large.
//! `ways` prices the air, `seating` picks the best seven out of a pool of relays, and `cover` picks
//! the cheapest sevens that leave no home out. A ward with `weak_links` then takes dearer seats that have none, if there are any.

mod cover;
mod seating;
mod ways;
mod weak_links;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use fixedbitset::FixedBitSet;
use harrow_base::radio::Band;

use crate::{MemberId, RelayId, SiteId, Survey, Ward};
use seating::{Seating, Seats};
use ways::Ways;
pub use weak_links::{Backbone, DELIVERY_MIN, WAKING_SEATS};

/// Where fewer relays than this stand within reach of a home, the nearest ones count as nearby.
const CHOICES_MIN: usize = 14;
/// A relay on the very edge of the reach is left out, so that nobody's rounding can put it outside.
const EDGE_KM: f64 = 1e-9;

/// A spot where members live.
struct Home {
    site: SiteId,
    members: Vec<MemberId>,
    /// The relays that may witness for them.
    nearby: FixedBitSet,
}

/// Puts each member, given by their home, into a ward whose relays all stand near that home. Each
/// ward's seats are in order of their distance from its market. There must be seven relays or more.
pub fn draw(survey: &Survey, band: &Band, relays: usize, nearby_km: f64, homes: &[SiteId]) -> Vec<Ward> {
    let (members, homes) = (homes.len(), gather(survey, relays, nearby_km, homes));
    let markets = survey.markets();
    let ways = Ways::price(survey, band, relays, &markets, &homes);
    let backbone = Backbone::of(survey, band, relays);

    // Batches gather at a market, so a ward that spanned two would only pay for two streams of them.
    let mut catchments: BTreeMap<Option<usize>, Vec<Home>> = BTreeMap::new();
    for home in homes {
        catchments.entry(market_of(survey, &markets, home.site)).or_default().push(home);
    }
    let mut seated = Vec::new();
    let mut wards = Vec::new();
    for (market, homes) in catchments {
        let spots = market.map(|market| &markets[market][..]);
        let seating = Seating::new(&ways, spots, members);
        for (seats, members) in cover::choose(survey, &backbone, &seating, &homes, &seated) {
            wards.push(Ward {
                seats: seating.nearest_first(&seats),
                members: members.into(),
                market: spots.map(|it| it[0]),
            });
            seated.push(seats);
        }
    }
    wards
}

/// The relays that may witness for those who live at `home`, nearest first.
pub fn nearby(survey: &Survey, relays: usize, nearby_km: f64, home: SiteId) -> Vec<RelayId> {
    let km = |relay: &RelayId| survey.km(home, (*relay).into());
    let mut all: Vec<_> = (0..relays).map(RelayId::at).collect();
    all.sort_by(|a, b| km(a).total_cmp(&km(b)));
    all.truncate(all.partition_point(|relay| km(relay) <= nearby_km - EDGE_KM).max(CHOICES_MIN));
    all
}

fn gather(survey: &Survey, relays: usize, nearby_km: f64, homes: &[SiteId]) -> Vec<Home> {
    let mut by_site: BTreeMap<SiteId, Vec<MemberId>> = BTreeMap::new();
    for (member, &site) in homes.iter().enumerate() {
        by_site.entry(site).or_default().push(MemberId::at(member));
    }
    let home = |(site, members)| {
        let mut allowed = FixedBitSet::with_capacity(relays);
        allowed.extend(nearby(survey, relays, nearby_km, site).into_iter().map(RelayId::index));
        Home { site, members, nearby: allowed }
    };
    by_site.into_iter().map(home).collect()
}

/// A village that is given to the wrong market sends its batches through both. See `journal/growth.md`.
fn market_of(survey: &Survey, markets: &[Vec<SiteId>], home: SiteId) -> Option<usize> {
    let km = |market: &usize| survey.km(home, markets[*market][0]);
    let is_named =
        |spots: &Vec<SiteId>| survey.site(home).market.as_ref() == Some(&survey.site(spots[0]).village);
    markets.iter().position(is_named).or_else(|| (0..markets.len()).min_by(|a, b| km(a).total_cmp(&km(b))))
}

impl Home {
    fn admits(&self, seats: &Seats) -> bool {
        seats.iter().all(|&seat| self.nearby.contains(seat))
    }
}

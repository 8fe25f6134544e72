//! Villages on both sides of a river, a relay in each and farms' relays between, and who lives where.

use std::collections::BTreeSet;
use std::f64::consts::TAU;

use itertools::Itertools;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::shape::Point;
use super::{Day, Drawer, Size, weighted};
use crate::draft::{HandsetRow, LinkRow, MemberRow, SiteKind, SiteRow};

/// A market's spots, and how far east of the middle each is where the market is spread out.
const MARKET_SPOTS: [(&str, f64); 3] = [("east", 0.15), ("square", 0.0), ("west", -0.15)];
/// What a dense crowd takes from every link that ends in it.
const CROWD_DB: f32 = 2.0;
/// Between the ends of a wide market: just below what SF7 needs.
const END_TO_END_DB: f32 = -8.0;
/// The sizes of nearly empty villages, where a usual one's is 1.
const HAMLET_SIZES: [f64; 3] = [0.0, 0.01, 0.04];
/// How far each of a village's spots is from its middle, and how many live there by comparison.
const QUARTERS: [(f64, f64); 4] = [(0.1, 4.0), (0.4, 3.0), (0.6, 2.0), (1.0, 1.0)];
/// The mean SNR at one kilometre, by how many of a link's ends stand on a roof.
const DB_AT_1_KM: [f64; 3] = [-13.0, -1.0, 8.0];
const DB_PER_DECADE: f64 = 35.0;
const HILLS_DB: f64 = 4.5;
const FAINTEST_DB: f64 = -20.0;
/// A link this strong both ways works three times in four at SF10.
const SOUND_DB: f32 = -12.5;
const MEMBERS_PER_STALL: usize = 27;
const STALLS_MIN: usize = 6;
/// Half of the stallholders can spend little but their takings.
const STALL_LIMITS: [u64; 2] = [500, 100_000];
const LIMITS: [u64; 5] = [10_000, 20_000, 20_000, 30_000, 50_000];

pub struct People {
    /// The first members keep stalls, each with the handset of the same number.
    pub stalls: usize,
    pub handset_of: Vec<usize>,
    /// For each handset.
    pub village_of: Vec<usize>,
    /// Each village's middle. The market towns come first.
    pub villages: Vec<Point>,
    pub towns: usize,
}

impl People {
    /// The town whose market this handset goes to.
    pub fn town_of(&self, handset: usize) -> usize {
        nearest(&self.villages[..self.towns], self.villages[self.village_of[handset]])
    }
}

pub fn nearest(places: &[Point], to: Point) -> usize {
    places.iter().position_min_by(|&&one, &&other| km(one, to).total_cmp(&km(other, to))).unwrap_or(0)
}

pub fn km(one: Point, other: Point) -> f64 {
    (one.0 - other.0).hypot(one.1 - other.1)
}

fn river(x_km: f64) -> f64 {
    1.8 * (x_km / 5.5).sin()
}

impl Drawer {
    pub(super) fn draw_valley(&mut self, day: &Day) -> People {
        loop {
            let villages = self.place_sites(day);
            self.survey();
            if self.hangs_together(day.size.relays) {
                return self.settle(day, villages);
            }
        }
    }

    fn place_sites(&mut self, day: &Day) -> Vec<Point> {
        let (Size { length_km, villages, relays, .. }, shape) = (day.size, day.shape);
        let on_river = |share: f64| (share * length_km, river(share * length_km));
        let towns = shape.towns(day.towns()).into_iter().map(on_river).collect_vec();
        let village = |(place, bank): (usize, f64)| {
            let x_km = length_km * place as f64 / (villages - towns.len() - 1) as f64;
            (x_km, river(x_km) + bank * self.dice.random_range(0.9..2.4))
        };
        let others = (0..villages - towns.len()).zip([1.0, -1.0].into_iter().cycle()).map(village);
        let mut villages: Vec<Point> = towns.iter().copied().chain(others).collect();

        let town_roofs = towns.iter().flat_map(|&town| [(town, 0.6); 2]);
        let mut roofs: Vec<_> = town_roofs.chain(villages.iter().map(|&at| (at, 0.25))).collect();
        let farms = relays - roofs.len();
        for farm in 0..farms {
            let x_km = length_km * (farm as f64 + 0.5) / farms as f64;
            roofs.push(((x_km, river(x_km) + self.dice.random_range(-1.8..1.8)), 0.2));
        }
        roofs.sort_by(|(one, _), (other, _)| one.0.total_cmp(&other.0));
        for point in roofs.iter_mut().map(|(at, _)| at).chain(&mut villages) {
            *point = shape.bend(*point, length_km);
        }

        self.draft.sites.clear();
        for (relay, around) in roofs.into_iter().enumerate() {
            self.place(format!("r{relay}"), SiteKind::Relay, around, &villages);
        }
        for ((village, &at), (quarter, (km, _))) in
            villages.iter().enumerate().cartesian_product(QUARTERS.into_iter().enumerate())
        {
            self.place(spot_name(village, quarter), SiteKind::Spot, (at, km), &villages);
        }
        for (town, &(x_km, y_km)) in villages[..towns.len()].iter().enumerate() {
            for (name, (_, east_km)) in market_spots(town).into_iter().zip(MARKET_SPOTS) {
                let around =
                    if day.is_market_spread() { ((x_km + east_km, y_km), 0.0) } else { ((x_km, y_km), 0.08) };
                self.place(name, SiteKind::Spot, around, &villages);
            }
        }
        villages
    }

    pub(super) fn any_market_spot(&mut self, town: usize) -> String {
        market_spots(town).choose(&mut self.dice).expect("a market has spots").clone()
    }

    /// Weakens the true links of the market. A survey, made on a quiet day, does not show this.
    pub(super) fn absorb_in_the_crowd(&mut self) {
        let spots =
            self.draft.sites.iter().filter(|site| site.is_market()).map(|site| &site.site).collect_vec();
        for link in &mut self.draft.links {
            if spots.contains(&&link.from) || spots.contains(&&link.to) {
                link.snr_db -= CROWD_DB;
            }
        }
    }

    /// Weakens the true links between the market's two ends.
    pub(super) fn part_the_ends(&mut self) {
        let [east, _, west] = market_spots(0);
        for link in &mut self.draft.links {
            if [(&east, &west), (&west, &east)].contains(&(&link.from, &link.to)) {
                link.snr_db = END_TO_END_DB;
            }
        }
    }

    fn place(&mut self, site: String, kind: SiteKind, (centre, radius_km): (Point, f64), villages: &[Point]) {
        let (north, east) = self.dice.random_range(0.0..TAU).sin_cos();
        let [x_km, y_km] = [centre.0 + radius_km * east, centre.1 + radius_km * north]
            .map(|km| (km * 1000.0).round() / 1000.0);
        self.draft.sites.push(SiteRow {
            site,
            kind,
            village: format!("v{}", nearest(villages, centre)),
            x_km,
            y_km,
            market: None,
        });
    }

    fn survey(&mut self) {
        self.draft.links.clear();
        let sites = self.draft.sites.clone();
        for (place, one) in sites.iter().enumerate() {
            // Handsets at one spot hear each other, but a relay has no link to itself.
            for other in &sites[place + usize::from(one.kind == SiteKind::Relay)..] {
                let km = km((one.x_km, one.y_km), (other.x_km, other.y_km)).max(0.15);
                let roofs = [one, other].iter().filter(|site| site.kind == SiteKind::Relay).count();
                let db = DB_AT_1_KM[roofs] - DB_PER_DECADE * km.log10() + self.normal(HILLS_DB * km.min(1.0));
                if db < FAINTEST_DB {
                    continue;
                }
                let loss = self.dice.random_range(20..=100) as f32 / 1000.0;
                for (from, to) in [(&one.site, &other.site), (&other.site, &one.site)].into_iter().dedup() {
                    let snr_db = ((db + self.normal(1.0)).min(20.0) * 10.0).round() as f32 / 10.0;
                    self.draft.links.push(LinkRow { from: from.clone(), to: to.clone(), snr_db, loss });
                }
            }
        }
    }

    /// Whether every site can be reached from the first relay, by way of relays and over sound links.
    fn hangs_together(&self, relays: usize) -> bool {
        let sound = self.draft.links.iter().filter(|link| link.snr_db >= SOUND_DB);
        let sound: BTreeSet<_> = sound.map(|link| (&link.from, &link.to)).collect();
        let (mut unreached, mut frontier) = (Vec::from_iter(1..self.draft.sites.len()), vec![0]);
        while let Some(relay) = frontier.pop() {
            let is_heard = |site: &mut usize| {
                let (one, other) = (&self.draft.sites[relay].site, &self.draft.sites[*site].site);
                sound.contains(&(one, other)) && sound.contains(&(other, one))
            };
            frontier.extend(unreached.extract_if(.., is_heard).filter(|&site| site < relays));
        }
        unreached.is_empty()
    }

    fn settle(&mut self, day: &Day, villages: Vec<Point>) -> People {
        let (Size { handsets, members, .. }, towns) = (day.size, day.towns());
        let size = |village| if village < towns { 3.0 } else { self.normal(0.45).exp() };
        let mut sizes = (0..villages.len()).map(size).collect_vec();
        if day.is_real {
            for village in (towns..villages.len()).choose_multiple(&mut self.dice, villages.len() / 4) {
                sizes[village] = *HAMLET_SIZES.choose(&mut self.dice).expect("there are sizes");
            }
        }
        let sizes = weighted(sizes);
        let quarters = weighted(QUARTERS.map(|(_, residents)| residents));
        let village_of: Vec<_> = (0..handsets).map(|_| self.dice.sample(&sizes)).collect();
        for (handset, &village) in village_of.iter().enumerate() {
            let home = spot_name(village, self.dice.sample(&quarters));
            self.draft.handsets.push(HandsetRow { handset: format!("h{handset}"), home });
        }
        let lodgers = (handsets..members).map(|_| self.dice.random_range(0..handsets));
        let handset_of: Vec<_> = (0..handsets).chain(lodgers).collect();
        let stalls = (members / MEMBERS_PER_STALL).max(STALLS_MIN);
        for (member, handset) in handset_of.iter().enumerate() {
            let limits = if member < stalls { &STALL_LIMITS[..] } else { &LIMITS };
            let credit_limit = *limits.choose(&mut self.dice).expect("there are limits to choose from");
            self.draft.members.push(MemberRow {
                member: format!("m{member}"),
                handset: format!("h{handset}"),
                credit_limit,
            });
        }
        People { stalls, handset_of, village_of, villages, towns }
    }
}

pub fn market_spots(town: usize) -> [String; 3] {
    let market = if town == 0 { "market".into() } else { format!("market{}", town + 1) };
    MARKET_SPOTS.map(|(side, _)| format!("{market}-{side}"))
}

pub fn spot_name(village: usize, quarter: usize) -> String {
    format!("v{village}{}", char::from(b'a' + quarter as u8))
}

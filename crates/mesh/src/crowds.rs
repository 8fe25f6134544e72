//! What the survey and the directory say of each spot as a place to echo a frame from.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_charter::{Charter, ESTIMATED_LOSS, HandsetId, Link, RelayId, SiteId};

/// A relay that hears a spot more faintly than this gets less than one echo in ten.
const HEARER_DB_MIN: f32 = -18.5;
/// The share of a spot's residents that are at home, listening and willing, on a market day.
const AT_HOME_SHARE: f32 = 0.6;

/// A relay that can hear a spot.
#[derive(Clone)]
pub struct Hearer {
    pub relay: RelayId,
    /// One for each spot of a market, since a handset cannot tell which it is at.
    links: Vec<Option<Link>>,
}

impl Hearer {
    pub fn best_link(&self) -> Option<&Link> {
        self.links.iter().flatten().max_by(|one, other| one.snr_db.total_cmp(&other.snr_db))
    }

    /// That it gets at least one of so many frames, each of which crosses a link with `chance`.
    pub fn chance(&self, frames: u8, chance: impl Fn(&Link) -> f32) -> f32 {
        let any = |link| 1.0 - core::iter::repeat_n(1.0 - chance(link), frames.into()).product::<f32>();
        self.links.iter().flatten().map(any).sum::<f32>() / self.links.len() as f32
    }
}

#[derive(Clone)]
pub struct Crowds {
    residents: Vec<u32>,
    /// For each handset, its place among the residents of its spot.
    ranks: Vec<u32>,
    /// For each site, how many spots it stands for.
    spots: Vec<u16>,
    hearers: Vec<Vec<Hearer>>,
}

impl Crowds {
    /// `groups` has, for each site, the spots of its market or itself alone.
    pub fn new(charter: &Charter, groups: &[Vec<SiteId>]) -> Self {
        let mut residents = alloc::vec![0; groups.len()];
        let rank = |handset: &harrow_charter::Handset| {
            let (count, is_vacant) = (
                &mut residents[handset.home.index()],
                handset.members.iter().all(|&it| charter.member(it).is_vacant()),
            );
            core::mem::replace(count, *count + u32::from(!is_vacant))
        };
        let ranks = charter.handsets.iter().map(rank).collect();
        let hearers_of = |spots: &Vec<SiteId>| {
            let hearer = |relay: RelayId| {
                let links = spots.iter().map(|&spot| charter.survey.link(spot, relay.into()).copied());
                let is_heard = links.clone().flatten().any(|link| link.snr_db >= HEARER_DB_MIN);
                is_heard.then(|| Hearer { relay, links: links.collect() })
            };
            (0..charter.relays.len()).map(RelayId::at).filter_map(hearer).collect()
        };
        let spots = groups.iter().map(|spots| spots.len() as u16).collect();
        Self { residents, ranks, spots, hearers: groups.iter().map(hearers_of).collect() }
    }

    /// Takes a relay's measurement of a spot, or of a market's best spot. `None` if it hears nothing from there.
    pub fn set_level(&mut self, spot: SiteId, relay: RelayId, snr_db: Option<f32>) {
        let (hearers, spots) = (&mut self.hearers[spot.index()], self.spots[spot.index()]);
        let old = hearers.extract_if(.., |hearer| hearer.relay == relay).next();
        let Some(snr_db) = snr_db.filter(|&snr_db| snr_db >= HEARER_DB_MIN) else { return };
        let mut links = old.map_or(alloc::vec![None; spots.into()], |old| old.links);
        links.iter_mut().flatten().for_each(|link| link.snr_db = link.snr_db.min(snr_db));
        let level = |link: &Option<Link>| link.map_or(f32::MIN, |link| link.snr_db);
        let best = links.iter_mut().max_by(|a, b| level(a).total_cmp(&level(b))).expect("it has a spot");
        best.get_or_insert(Link { to: relay.into(), snr_db, loss: ESTIMATED_LOSS }).snr_db = snr_db;
        hearers.insert(hearers.partition_point(|hearer| hearer.relay < relay), Hearer { relay, links });
    }

    pub fn residents(&self, spot: SiteId) -> u32 {
        self.residents[spot.index()]
    }

    pub fn rank(&self, handset: HandsetId) -> u32 {
        self.ranks[handset.index()]
    }

    pub fn hearers(&self, spot: SiteId) -> &[Hearer] {
        &self.hearers[spot.index()]
    }

    pub fn hearer(&self, spot: SiteId, relay: RelayId) -> Option<&Hearer> {
        let hearers = self.hearers(spot);
        hearers.binary_search_by_key(&relay, |hearer| hearer.relay).ok().map(|found| &hearers[found])
    }

    /// That one resident is there and hears a frame that gets to the spot with `chance`.
    pub fn one_hears(chance: f32) -> f32 {
        AT_HOME_SHARE * chance
    }

    /// That any does. Each has its own luck with fading, so a crowd hears what a handset seldom would.
    pub fn any_hears(&self, spot: SiteId, chance: f32) -> f32 {
        1.0 - libm::powf(1.0 - Self::one_hears(chance), self.residents(spot) as f32)
    }
}

/// The spreading factors and counts of copies that are worth weighing for an echo.
pub const ECHO_STRENGTHS: [(SpreadingFactor, u8); 6] = {
    use SpreadingFactor::{Sf8, Sf9, Sf10};
    [(Sf8, 2), (Sf9, 1), (Sf9, 2), (Sf10, 1), (Sf10, 2), (Sf10, 3)]
};

//! What the survey and the directory say of each spot as a place to echo a frame from.

use alloc::borrow::Cow;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_charter::{Charter, ESTIMATED_LOSS, HandsetId, ImageWriter, Link, RelayId, SiteId};

/// A relay that hears a spot more faintly than this gets less than one echo in ten.
const HEARER_DB_MIN: f32 = -18.5;
/// The share of a spot's residents that are at home, listening and willing, on a market day.
const AT_HOME_SHARE: f32 = 0.6;

/// A relay that can hear a spot.
#[derive(Clone, Copy)]
pub struct Hearer<'a> {
    pub relay: RelayId,
    /// One for each spot of a market, since a handset cannot tell which it is at.
    links: &'a [Link],
}

impl<'a> Hearer<'a> {
    fn of(links: &'a [Link]) -> Self {
        Self { relay: RelayId(links[0].to.0), links }
    }

    fn known_links(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(|link| link.snr_db > f32::NEG_INFINITY)
    }

    pub fn best_link(&self) -> Option<&Link> {
        self.known_links().max_by(|one, other| one.snr_db.total_cmp(&other.snr_db))
    }

    /// That it gets at least one of so many frames, each of which crosses a link with `chance`.
    pub fn chance(&self, frames: u8, chance: impl Fn(&Link) -> f32) -> f32 {
        let any = |link| 1.0 - core::iter::repeat_n(1.0 - chance(link), frames.into()).product::<f32>();
        self.known_links().map(any).sum::<f32>() / self.links.len() as f32
    }
}

#[derive(Clone)]
pub struct Crowds {
    residents: Vec<u32>,
    /// For each handset, its place among the residents of its spot.
    ranks: Cow<'static, [u32]>,
    /// For each site, how many spots it stands for.
    spots: Vec<u16>,
    /// For each site, its hearers' links end to end.
    hearers: Vec<Cow<'static, [Link]>>,
}

impl Crowds {
    /// `groups` has, for each site, the spots of its market or itself alone.
    pub fn new(charter: &Charter, groups: &[Vec<SiteId>]) -> Self {
        let mut residents = alloc::vec![0; groups.len()];
        let rank = |handset: harrow_charter::Handset| {
            let (count, is_vacant) = (
                &mut residents[handset.home.index()],
                handset.members.iter().all(|&it| charter.member(it).is_vacant()),
            );
            core::mem::replace(count, *count + u32::from(!is_vacant))
        };
        let ranks = charter.intern(charter.handsets.iter().map(rank).collect());
        let hearers_of = |spots: &Vec<SiteId>| {
            let links_to = |to| {
                spots.iter().map(move |&spot| charter.survey.link(spot, to).copied().unwrap_or(no_link(to)))
            };
            let all = (0..charter.relays.len()).map(SiteId::at).map(links_to);
            let heard = all.filter(|links| links.clone().any(|link| link.snr_db >= HEARER_DB_MIN));
            charter.intern(heard.flatten().collect())
        };
        let spots = groups.iter().map(|spots| spots.len() as u16).collect();
        Self { residents, ranks, spots, hearers: groups.iter().map(hearers_of).collect() }
    }

    /// Takes a relay's measurement of a spot, or of a market's best spot. `None` if it hears nothing from there.
    pub fn set_level(&mut self, spot: SiteId, relay: RelayId, snr_db: Option<f32>) {
        let (all, spots) = (self.hearers[spot.index()].to_mut(), self.spots[spot.index()]);
        let to = SiteId::from(relay);
        let mut links = Vec::from_iter(all.extract_if(.., |link| link.to == to));
        let Some(snr_db) = snr_db.filter(|&snr_db| snr_db >= HEARER_DB_MIN) else { return };
        links.resize(spots.into(), no_link(to));
        links.iter_mut().for_each(|link| link.snr_db = link.snr_db.min(snr_db));
        links.iter_mut().max_by(|a, b| a.snr_db.total_cmp(&b.snr_db)).expect("it has a spot").snr_db = snr_db;
        let place = all.partition_point(|link| link.to < to);
        all.splice(place..place, links);
    }

    pub fn write(&self, image: &mut ImageWriter) {
        image.add(&self.ranks);
        self.hearers.iter().for_each(|links| image.add_links(links));
    }

    pub fn residents(&self, spot: SiteId) -> u32 {
        self.residents[spot.index()]
    }

    pub fn rank(&self, handset: HandsetId) -> u32 {
        self.ranks[handset.index()]
    }

    pub fn hearers(&self, spot: SiteId) -> impl ExactSizeIterator<Item = Hearer<'_>> + Clone {
        self.hearers[spot.index()].chunks_exact(self.spots[spot.index()].into()).map(Hearer::of)
    }

    pub fn hearer(&self, spot: SiteId, relay: RelayId) -> Option<Hearer<'_>> {
        let (all, spots) = (&self.hearers[spot.index()], usize::from(self.spots[spot.index()]));
        let first = all.partition_point(|link| link.to < relay.into());
        all.get(first..first + spots).map(Hearer::of).filter(|hearer| hearer.relay == relay)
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

/// Stands for a link that one of a market's spots lacks.
fn no_link(to: SiteId) -> Link {
    Link { to, snr_db: f32::NEG_INFINITY, loss: ESTIMATED_LOSS }
}

/// The spreading factors and counts of copies that are worth weighing for an echo.
pub const ECHO_STRENGTHS: [(SpreadingFactor, u8); 6] = {
    use SpreadingFactor::{Sf8, Sf9, Sf10};
    [(Sf8, 2), (Sf9, 1), (Sf9, 2), (Sf10, 1), (Sf10, 2), (Sf10, 3)]
};

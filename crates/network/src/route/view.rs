//! What a node believes about the relays and links around it, from frames' headers and from load reports.
//!
//! News of a relay only ever travels away from it, so it cannot circle and needs no sequence number. A report
//! covers a fixed number of relays, so its cost does not grow with the network.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId};

use crate::Atlas;
use crate::params::{NEWS_MEMORY, REPORT_GAP};
use crate::wire::{Load, Report};

/// A nearer informant is preferred for this long.
const INFORMANT_MEMORY: Duration = REPORT_GAP.saturating_mul(2);
const WEAK_LINKS_MAX: usize = 256;

#[derive(Clone, Copy)]
struct News {
    load: Load,
    at: Time,
    /// How far from that relay its informant stands.
    informant_km: f32,
}

#[derive(Default)]
pub struct View {
    news: Vec<Option<News>>,
    /// Both directions of each link that was reported weak, with how many times its cost is doubled.
    weak_links: BTreeMap<(SiteId, SiteId), (u8, Time)>,
}

impl View {
    pub fn note_load(&mut self, now: Time, relay: SiteId, load: Load, informant_km: f32) {
        if self.news.len() <= relay.index() {
            self.news.resize(relay.index() + 1, None);
        }
        let news = &mut self.news[relay.index()];
        if news.is_none_or(|old| informant_km <= old.informant_km || now.since(old.at) > INFORMANT_MEMORY) {
            *news = Some(News { load, at: now, informant_km });
        }
    }

    pub fn note_report(&mut self, atlas: &Atlas, now: Time, own: SiteId, speaker: SiteId, report: &Report) {
        for (&relay, load) in atlas.reported_by(speaker).iter().zip(&report.loads) {
            let km = atlas.km(speaker, relay.into());
            let is_outward = !atlas.is_relay(own) || km < atlas.km(own, relay.into());
            if let Some(load) = load.filter(|_| is_outward) {
                self.note_load(now, relay.into(), load, km);
            }
        }
        self.weak_links.retain(|_, (_, at)| now.since(*at) < NEWS_MEMORY * 2);
        for link in report.weak_links.iter().take(WEAK_LINKS_MAX.saturating_sub(self.weak_links.len()) / 2) {
            self.weak_links.insert((speaker, link.to), (link.doublings, now));
            self.weak_links.insert((link.to, speaker), (link.doublings, now));
        }
    }

    pub fn load(&self, now: Time, relay: SiteId) -> Option<Load> {
        let news = (*self.news.get(relay.index())?)?;
        (now.since(news.at) < NEWS_MEMORY).then_some(news.load)
    }

    /// What a relay is taken to be like when there is no news of it: the mean of those that are up.
    pub fn usual_load(&self, now: Time) -> Load {
        let known = (0..self.news.len()).filter_map(|relay| self.load(now, RelayId::at(relay).into()));
        let (count, level, congestion) = (known.filter(|&load| load != Load::DOWN))
            .fold((0.0, 0.0, 0.0), |sum, it| {
                (sum.0 + 1.0, sum.1 + f32::from(it.level), sum.2 + it.congestion())
            });
        if count == 0.0 { Load::default() } else { Load::new((level / count) as u8, congestion / count) }
    }

    /// The other end of each of a site's weak links, and how many times dearer than surveyed it is.
    pub fn weak_links(&self, site: SiteId) -> impl Iterator<Item = (SiteId, f32)> + Clone {
        let links = self.weak_links.range((site, SiteId(0))..=(site, SiteId(u16::MAX)));
        links.map(|(&(_, other), &(doublings, _))| (other, f32::from(1u8 << doublings)))
    }
}

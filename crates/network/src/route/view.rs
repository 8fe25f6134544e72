//! What a node believes about the relays around it, from frames' headers and from load reports.
//!
//! News of a relay only ever travels away from it, so it cannot circle and needs no sequence number. A report
//! covers a fixed number of relays, so its cost does not grow with the network.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId};

use crate::Atlas;
use crate::params::{NEWS_MEMORY, REPORT_GAP};
use crate::wire::{Load, Report};

/// A nearer informant is preferred for this long.
const INFORMANT_MEMORY: Duration = REPORT_GAP.saturating_mul(2);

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
}

//! What a relay has measured of the links to it, from the SNR of the frames that it hears and from silence.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::{Heard, SpreadingFactor};
use harrow_charter::{Link, RelayId, SiteId};

use crate::Atlas;
use crate::parameters::estimate::MISPLACED_DB;
use crate::parameters::link_state::*;
use crate::route::Estimate;
use crate::wire::{Advertisement, Levels, Opened, Speaker};

struct Measured {
    prior_db: f32,
    estimate: Estimate,
    /// Since the last review.
    samples: u8,
    silent_reviews: u16,
    /// In how many reviews' intervals it was heard.
    heard_reviews: u16,
}

pub struct Measurements {
    id: RelayId,
    /// By where each link comes from.
    links: BTreeMap<SiteId, Measured>,
    /// How many reviews there have been, and how many while a market was on.
    reviews: [u16; 2],
}

impl Measurements {
    pub fn new(id: RelayId) -> Self {
        Self { id, links: BTreeMap::new(), reviews: [0; 2] }
    }

    pub fn hear(&mut self, atlas: &Atlas, heard: Heard, frame: &Opened) {
        let Some(from) = origin(atlas, frame).filter(|&from| from != self.id.into()) else { return };
        let prior_db = self.links.get(&from).map_or_else(|| atlas.prior_db(from, self.id), |it| it.prior_db);
        if atlas.relay_at(from).is_none() && heard.snr_db > prior_db + MISPLACED_DB {
            return;
        }
        let unheard = Measured {
            prior_db,
            estimate: Estimate::default(),
            samples: 0,
            silent_reviews: 0,
            heard_reviews: 0,
        };
        let link = self.links.entry(from).or_insert(unheard);
        if link.samples < SAMPLES_PER_REVIEW {
            (link.samples, link.silent_reviews) = (link.samples + 1, 0);
            link.estimate.hear(prior_db, atlas.charter().band.fading_db, heard);
        }
    }

    /// The long-term mean, against which the weather is judged.
    pub fn mean_db(&self, from: SiteId) -> Option<f32> {
        self.links.get(&from).map(|it| it.prior_db + it.estimate.offset_db(it.prior_db))
    }

    /// Ends one review's interval, and lists the links that are not as surveyed.
    pub fn review(&mut self, atlas: &Atlas, is_market_on: bool) -> Levels {
        let steps = [1, MARKET_REVIEW_WEIGHT * u16::from(is_market_on)];
        let kind = |site| usize::from(atlas.markets.contains(&site));
        self.links.retain(|&site, link| {
            link.heard_reviews = link.heard_reviews.saturating_add((link.samples > 0).into());
            (link.samples, link.silent_reviews) = (0, link.silent_reviews + steps[kind(site)]);
            link.silent_reviews
                <= atlas.surveyed_db(site, self.id).map_or(UNHEARD_REVIEWS, |_| SILENT_REVIEWS)
        });
        let is_silent = |site: &SiteId| {
            // A spot with few residents is seldom sounded.
            let due =
                u32::from(SILENT_REVIEWS).checked_div(atlas.crowds.residents(*site)).unwrap_or(0) as u16;
            self.reviews[kind(*site)] >= due.max(UNHEARD_REVIEWS)
                && !self.links.contains_key(site)
                && atlas.surveyed_db(*site, self.id).is_some()
        };
        let silent = atlas.distinct_sites().filter(is_silent).map(|site| (site, None));
        let mut levels: Vec<_> = self.corrections(atlas).chain(silent).collect();
        self.reviews = [0, 1].map(|kind| self.reviews[kind].saturating_add(steps[kind]));

        let change = |(site, level): &(SiteId, Option<i8>)| self.change_of(atlas, *site, [None, Some(level)]);
        levels.retain(|level| change(level) >= CHANGE_TO_APPLY / Advertisement::LINKS_MAX as f32);
        levels.sort_by(|one, other| change(other).total_cmp(&change(one)));
        levels.into_iter().take(Advertisement::LINKS_MAX).collect()
    }

    /// Each estimate is shrunk towards the survey by as much as this relay's other links bear the survey out (empirical
    /// Bayes). So noise does not spoil a true survey, and a poor one does not hold back the measurements.
    fn corrections(&self, atlas: &Atlas) -> impl Iterator<Item = (SiteId, Option<i8>)> {
        let fading_db = atlas.charter().band.fading_db;
        let error =
            move |it: &Measured| (it.estimate.offset_db(it.prior_db), it.estimate.variance(fading_db));
        let level = |db: f32| {
            (libm::roundf(db) as i8).clamp(*Advertisement::LEVELS_DB.start(), *Advertisement::LEVELS_DB.end())
        };
        // Relays' links say most of the survey: they have the most frames, and each comes from one known place.
        let excesses = (self.links.iter())
            .filter(|(site, link)| atlas.relay_at(**site).is_some() && link.prior_db < 0.0)
            .map(|(_, link)| error(link))
            .map(|(offset_db, variance)| offset_db * offset_db - variance);
        let usual_variance = excesses.clone().sum::<f32>() / excesses.count().max(1) as f32;
        self.links.iter().filter_map(move |(&site, link)| {
            let (offset_db, variance) = error(link);
            if atlas.surveyed_db(site, self.id).is_none() {
                let level = level(link.prior_db + offset_db - libm::sqrtf(variance));
                return (link.heard_reviews >= NEW_LINK_REVIEWS).then_some((site, Some(level)));
            }
            // A gross error needs no support from other links.
            let survey_variance = usual_variance.max(offset_db * offset_db - 9.0 * variance).max(0.0);
            let share = survey_variance / (survey_variance + variance);
            // Routing picks the links that look best, so each is given as a little worse than it looks.
            let offset_db = share * offset_db - libm::sqrtf(share * variance) / 2.0;
            (offset_db.abs() >= 1.0).then(|| (site, Some(level(link.prior_db + offset_db))))
        })
    }

    /// How much two lists differ for routing.
    pub fn change(&self, atlas: &Atlas, old: &Levels, new: &Levels) -> f32 {
        let sites = old.keys().chain(new.keys().filter(|site| !old.contains_key(site)));
        sites.map(|site| self.change_of(atlas, *site, [old.get(site), new.get(site)])).sum()
    }

    /// The squared change in the chance of a relay's frame, or of a spot's echo. `None` stands for the survey's level.
    fn change_of(&self, atlas: &Atlas, site: SiteId, levels: [Option<&Option<i8>>; 2]) -> f32 {
        let squared = |sf| {
            let [old, new] = levels.map(|level| {
                let snr_db = level.map_or(atlas.surveyed_db(site, self.id), |it| it.map(f32::from));
                snr_db.map_or(0.0, |snr_db| atlas.chance_over(&Link { to: site, snr_db, loss: 0.0 }, sf, 0.0))
            });
            (old - new) * (old - new)
        };
        match atlas.relay_at(site) {
            Some(_) => squared(SpreadingFactor::Sf7),
            None if atlas.crowds.residents(site) == 0 && !atlas.markets.contains(&site) => 0.0,
            None => squared(SpreadingFactor::Sf7).max(squared(SpreadingFactor::Sf10)),
        }
    }
}

/// Where a frame was sent from, if that is sure enough to measure a link by.
fn origin(atlas: &Atlas, frame: &Opened) -> Option<SiteId> {
    let site = frame.speaker.site();
    match (frame.speaker, frame.body.echo.filter(|_| frame.copies_left.is_some())) {
        (Speaker::Relay { .. }, echo) => Some(echo.map_or(site, |echo| echo.spot)),
        // A handset sends copies of its own besides those of the spot that it has asked.
        (_, Some(echo)) if echo.spot != site => None,
        // Travellers are often wrong about their spot, and the frames of a few would swamp those of a faint link.
        (Speaker::Handset { id, .. }, _) if !frame.body.hail => {
            (atlas.home(id).spot == site || atlas.markets.contains(&site)).then_some(site)
        }
        _ => None,
    }
}

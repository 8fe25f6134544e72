//! What a node has measured of its own links. The survey is only the first guess.
//!
//! Each link's SNR is estimated by an information filter, whose prior is given with each question. The evidence is the
//! strength of the frames that are heard, and whether beacons and acks that should come do. Acks that fail to come more
//! often than the SNR predicts also raise the link's cost for a while, which covers collisions, a dead relay and an absent crowd.

use alloc::collections::BTreeMap;

use harrow_base::radio::{Band, Heard, SpreadingFactor};
use harrow_base::{Duration, Time};
use harrow_charter::{SiteId, heard_above};

use crate::params::{LINK_MEMORY, LINK_SAMPLES_MAX, NEWS_MEMORY, SURVEY_DEVIATION_DB};

/// The variance of one frame's SNR, in square decibels. Evidence is weighed in such samples.
const SAMPLE_VARIANCE: f32 = 9.0;
/// The survey's error is first taken to have this variance, as if so many links had shown it.
const SURVEY_VARIANCE: f32 = SURVEY_DEVIATION_DB * SURVEY_DEVIATION_DB;
const SURVEY_VARIANCE_LINKS: f32 = 1.5;
/// Even a survey that has been right so far is worth no more than this many samples, since links change.
const PRIOR_WEIGHT_MAX: f32 = 3.0;
/// The chance of success is taken to be a logistic curve in the SNR, with this slope for each decibel and this ceiling.
const TRIAL_SLOPE: f32 = 0.4;
const TRIAL_CEILING: f32 = 0.95;
/// A link has been measured once its evidence is worth this many samples.
const MEASURED_WEIGHT: f32 = 1.5;
/// A handset may be wrong about where it is, so one sample counts for this much at most.
const RESIDUAL_MAX_DB: f32 = 9.0;
/// A loud frame on a faint link is taken at no more than this weight's worth, for the same reason.
const WEIGHT_MIN: f32 = 0.3;
/// How far one unexpected miss moves the logarithm of a link's cost.
const DOUBT_GAIN: f32 = 0.2;
/// A neighbour that has missed so many acks in a row, and has not been heard meanwhile, seems to be down.
const MISSES_OF_THE_DOWN: u8 = 6;

#[derive(Clone, Copy, Default)]
struct Link {
    /// The weight of all the evidence, and the weighted sum of the SNRs that it points to.
    weight: f32,
    sum_db: f32,
    /// The part of that weight which is from frames that were heard.
    samples: f32,
    heard_at: Option<Time>,
    /// What the handsets there last said that they listen at.
    listens: Option<SpreadingFactor>,
    doubt: f32,
    misses: u8,
    tried_at: Time,
}

impl Link {
    fn snr_db(&self, prior_db: f32, prior_weight: f32) -> f32 {
        (self.sum_db + prior_weight * prior_db) / (self.weight + prior_weight)
    }

    fn add(&mut self, weight: f32, snr_db: f32) {
        (self.weight, self.sum_db) = (self.weight + weight, self.sum_db + weight * snr_db);
        self.forget((LINK_SAMPLES_MAX / self.weight).min(1.0));
    }

    fn forget(&mut self, kept: f32) {
        (self.weight, self.sum_db, self.samples) =
            (self.weight * kept, self.sum_db * kept, self.samples * kept);
    }

    fn freshness(&self, now: Time) -> f32 {
        libm::expf(-now.since(self.tried_at).div_duration_f32(NEWS_MEMORY))
    }
}

pub struct Estimator {
    links: BTreeMap<SiteId, Link>,
    /// How many samples the survey's word on a link is worth.
    prior_weight: f32,
    period_began: Option<Time>,
}

impl Default for Estimator {
    fn default() -> Self {
        Self { links: BTreeMap::new(), prior_weight: SAMPLE_VARIANCE / SURVEY_VARIANCE, period_began: None }
    }
}

impl Estimator {
    pub fn note_frame(&mut self, band: &Band, now: Time, from: SiteId, prior_db: f32, heard: &Heard) {
        let link = self.links.entry(from).or_default();
        let mean_db = link.snr_db(prior_db, self.prior_weight);
        let (expected_db, weight) = heard_above(mean_db, band.fading_db, heard.tuning.sf.snr_floor_db());
        link.samples += weight;
        link.add(
            weight,
            mean_db
                + (heard.snr_db - expected_db).clamp(-RESIDUAL_MAX_DB, RESIDUAL_MAX_DB)
                    / weight.max(WEIGHT_MIN),
        );
        (link.heard_at, link.misses) = (Some(now), 0);
    }

    /// Something that had the chance `predicted` of crossing the link did or did not (Fisher scoring). Collisions
    /// fail a trial too, so it counts for less the more frames have been measured.
    pub fn note_trial(&mut self, site: SiteId, prior_db: f32, predicted: f32, is_success: bool) {
        let (link, chance) = (self.links.entry(site).or_default(), predicted.clamp(0.02, 0.85));
        let slope = TRIAL_SLOPE * chance * (1.0 - chance / TRIAL_CEILING);
        let information = slope * slope / (chance * (1.0 - chance));
        let weight = information * SAMPLE_VARIANCE / (1.0 + link.samples);
        link.add(
            weight,
            link.snr_db(prior_db, self.prior_weight) + (f32::from(u8::from(is_success)) - chance) / slope,
        );
    }

    /// If the last period has lasted this long, ages all the evidence and says when that period began.
    pub fn begin_period(&mut self, now: Time, length: Duration) -> Option<Time> {
        let began = Some(*self.period_began.get_or_insert(now)).filter(|&at| now.since(at) >= length)?;
        let kept = libm::expf(-now.since(began).div_duration_f32(LINK_MEMORY));
        self.links.values_mut().for_each(|link| link.forget(kept));
        self.period_began = Some(now);
        Some(began)
    }

    /// Trusts the survey as far as it has been right about the links that are well measured (empirical Bayes).
    pub fn judge_survey(&mut self, surveyed_db: impl Fn(SiteId) -> f32) {
        let (mut count, mut squares) = (SURVEY_VARIANCE_LINKS, SURVEY_VARIANCE_LINKS * SURVEY_VARIANCE);
        for (&site, link) in self.links.iter().filter(|(_, link)| link.samples >= 2.0 * MEASURED_WEIGHT) {
            let error_db = link.sum_db / link.weight - surveyed_db(site);
            (count, squares) = (count + 1.0, squares + error_db * error_db - SAMPLE_VARIANCE / link.weight);
        }
        self.prior_weight = SAMPLE_VARIANCE / (squares / count).max(SAMPLE_VARIANCE / PRIOR_WEIGHT_MAX);
    }

    pub fn note_listening(&mut self, spot: SiteId, sf: SpreadingFactor) {
        self.links.entry(spot).or_default().listens = Some(sf);
    }

    /// `predicted` is the chance that the ack had.
    pub fn note_outcome(&mut self, now: Time, to: SiteId, predicted: f32, is_acked: bool) {
        let link = self.links.entry(to).or_default();
        let surprise = predicted - f32::from(u8::from(is_acked));
        link.doubt = (link.doubt * link.freshness(now) + DOUBT_GAIN * surprise).max(0.0);
        link.misses = if is_acked { 0 } else { link.misses.saturating_add(1) };
        link.tried_at = now;
    }

    pub fn snr_db(&self, site: SiteId, prior_db: f32) -> f32 {
        self.links.get(&site).map_or(prior_db, |link| link.snr_db(prior_db, self.prior_weight))
    }

    pub fn listens(&self, spot: SiteId) -> SpreadingFactor {
        self.links.get(&spot).and_then(|link| link.listens).unwrap_or(SpreadingFactor::Sf7)
    }

    /// How many times dearer than its SNR predicts the link has been.
    pub fn cost_factor(&self, now: Time, site: SiteId) -> f32 {
        self.links.get(&site).map_or(1.0, |link| {
            let silence = f32::from(link.misses.saturating_sub(1).min(8)) * core::f32::consts::LN_2;
            libm::expf((link.doubt + silence) * link.freshness(now))
        })
    }

    pub fn has_stopped_answering(&self, now: Time, site: SiteId) -> bool {
        let is_fresh = |link: &Link| now.since(link.tried_at) < NEWS_MEMORY;
        self.links.get(&site).is_some_and(|link| link.misses >= MISSES_OF_THE_DOWN && is_fresh(link))
    }

    pub fn heard_at(&self, site: SiteId) -> Option<Time> {
        self.links.get(&site)?.heard_at
    }

    pub fn measured(&self) -> impl Iterator<Item = SiteId> {
        self.links.iter().filter(|(_, link)| link.weight >= MEASURED_WEIGHT).map(|(&site, _)| site)
    }
}

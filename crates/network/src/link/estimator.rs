//! What a node has measured of its own links. The survey is only the first guess.
//!
//! The strength of the frames that it hears corrects each link's SNR. Acks that fail to come more often than
//! that SNR predicts raise the link's cost, which also covers collisions, a dead relay and an absent crowd.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::radio::{Heard, SpreadingFactor};
use harrow_charter::SiteId;

use crate::Atlas;
use crate::params::NEWS_MEMORY;

/// A sample's weight never falls below this, so the estimate follows the weather.
const GAIN_MIN: f32 = 0.06;
/// A handset may be wrong about where it is, so one sample counts for this much at most.
const RESIDUAL_MAX_DB: f32 = 9.0;
/// How far one unexpected miss moves the logarithm of a link's cost.
const DOUBT_GAIN: f32 = 0.2;
/// A neighbour that has missed so many acks in a row, and has not been heard meanwhile, seems to be down.
const MISSES_OF_THE_DOWN: u8 = 6;

#[derive(Clone, Copy, Default)]
struct Link {
    bias_db: f32,
    samples: u8,
    heard_at: Option<Time>,
    /// What the handsets there last said that they listen at.
    listens: Option<SpreadingFactor>,
    doubt: f32,
    misses: u8,
    tried_at: Time,
}

impl Link {
    fn freshness(&self, now: Time) -> f32 {
        libm::expf(-now.since(self.tried_at).div_duration_f32(NEWS_MEMORY))
    }
}

#[derive(Default)]
pub struct Estimator(BTreeMap<SiteId, Link>);

impl Estimator {
    pub fn note_frame(&mut self, atlas: &Atlas, now: Time, from: SiteId, own: SiteId, heard: &Heard) {
        let link = self.0.entry(from).or_default();
        let mean_db = atlas.snr_db(from, own) + link.bias_db;
        let expected_db = mean_above(mean_db, atlas.band().fading_db, heard.tuning.sf.snr_floor_db());
        let gain = (1.0 / (2.0 + f32::from(link.samples))).max(GAIN_MIN);
        link.bias_db += gain * (heard.snr_db - expected_db).clamp(-RESIDUAL_MAX_DB, RESIDUAL_MAX_DB);
        (link.samples, link.heard_at, link.misses) = (link.samples.saturating_add(1), Some(now), 0);
    }

    pub fn note_listening(&mut self, spot: SiteId, sf: SpreadingFactor) {
        self.0.entry(spot).or_default().listens = Some(sf);
    }

    /// `predicted` is the chance that the ack had.
    pub fn note_outcome(&mut self, now: Time, to: SiteId, predicted: f32, is_acked: bool) {
        let link = self.0.entry(to).or_default();
        let surprise = predicted - f32::from(u8::from(is_acked));
        link.doubt = (link.doubt * link.freshness(now) + DOUBT_GAIN * surprise).max(0.0);
        link.misses = if is_acked { 0 } else { link.misses.saturating_add(1) };
        link.tried_at = now;
        // A link may have seemed strong only because a handset was wrong about where it is.
        if link.misses > 1 {
            link.bias_db = link.bias_db.min(link.bias_db / 2.0);
        }
    }

    pub fn bias_db(&self, site: SiteId) -> f32 {
        self.0.get(&site).map_or(0.0, |link| link.bias_db)
    }

    pub fn listens(&self, spot: SiteId) -> SpreadingFactor {
        self.0.get(&spot).and_then(|link| link.listens).unwrap_or(SpreadingFactor::Sf7)
    }

    /// How many times dearer than its SNR predicts the link has been.
    pub fn cost_factor(&self, now: Time, site: SiteId) -> f32 {
        self.0.get(&site).map_or(1.0, |link| {
            let silence = f32::from(link.misses.saturating_sub(1).min(8)) * core::f32::consts::LN_2;
            libm::expf((link.doubt + silence) * link.freshness(now))
        })
    }

    pub fn has_stopped_answering(&self, now: Time, site: SiteId) -> bool {
        let is_fresh = |link: &Link| now.since(link.tried_at) < NEWS_MEMORY;
        self.0.get(&site).is_some_and(|link| link.misses >= MISSES_OF_THE_DOWN && is_fresh(link))
    }

    pub fn heard_at(&self, site: SiteId) -> Option<Time> {
        self.0.get(&site)?.heard_at
    }

    pub fn neighbours(&self) -> impl Iterator<Item = SiteId> {
        self.0.keys().copied()
    }
}

/// The mean SNR of the frames that are heard. Those that fade below the floor are not, so a faint link would
/// otherwise seem stronger than it is. This is the mean of a truncated normal distribution.
fn mean_above(mean_db: f32, fading_db: f32, floor_db: f32) -> f32 {
    let z = (floor_db - mean_db) / fading_db.max(0.01);
    if z < -3.0 {
        return mean_db;
    }
    let z = z.min(4.0);
    let density = libm::expf(-z * z / 2.0) / libm::sqrtf(core::f32::consts::TAU);
    let tail = libm::erfcf(z / core::f32::consts::SQRT_2) / 2.0;
    floor_db + fading_db * (density / tail - z)
}

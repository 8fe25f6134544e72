//! Where a handset is. Nobody tells it, so it holds the strength of what it hears against the survey
//! (fingerprinting). It need not be exactly right: a spot that sounds the same is reached by the same relays.

use alloc::collections::VecDeque;
use alloc::vec;

use harrow_base::radio::Heard;
use harrow_base::{Duration, Time};
use harrow_charter::SiteId;

use crate::Atlas;

const SAMPLES_MAX: usize = 8;
/// How far a sample may be expected to lie from the survey, with fading and the survey's own error.
const DEVIATION_DB: f32 = 5.5;
/// A survey has a few gross errors, so no one sample counts against a spot by more than this, in log-likelihood.
const PENALTY_MAX: f32 = 5.0;
/// But no error explains a frame that is this much too loud. If it is a relay's, that alone rules a spot out.
const IMPOSSIBLE_DB: f32 = 26.0;
const IMPOSSIBLE_PENALTY: f32 = 20.0;
/// A sample that counts this much against the present spot starts a search.
const SURPRISE: f32 = 2.0;
/// Each later sample, and each such span of time, leaves this much of a sample's weight.
const KEPT: f32 = 0.7;
const SAMPLE_SPAN: Duration = Duration::from_secs(150);
/// Another handset may itself be wrong about where it is.
const HANDSET_WEIGHT: f32 = 0.6;
/// The log-odds in favour of staying put, of being at home, and of being at a market.
const PRIORS: (f32, f32, f32) = (1.0, 4.5, 4.0);
/// A market sends many frames a second, and one sample in this long is enough.
const SAMPLE_GAP: Duration = Duration::from_secs(1);
/// A spot out of earshot must fit the samples this much better than the present one.
const MOVE_EVIDENCE: f32 = 1.0;
/// Four beacons.
const HOME_SILENCE: Duration = Duration::from_secs(1200);

struct Sample {
    at: Time,
    from: SiteId,
    snr_db: f32,
    /// It was barely heard, so the link's mean may be a good deal lower.
    is_faint: bool,
    is_from_relay: bool,
    /// What the link is taken to be at home, where the handset may have measured it.
    at_home_db: f32,
}

#[derive(Default)]
pub struct Locator {
    samples: VecDeque<Sample>,
    /// For how many more samples to search.
    doubt: usize,
    /// The relay that is loudest at home, and when it was last heard or the handset last came to think itself there.
    home_relay: Option<(SiteId, Time)>,
    /// Other relays have been heard for a long while without that one, so what sounds like home may be somewhere else.
    is_home_silent: bool,
}

impl Locator {
    /// The spot where the handset now thinks that it is. `measured_db` is its estimate of the link so far.
    pub fn note_frame(
        &mut self,
        atlas: &Atlas,
        now: Time,
        (site, home): (SiteId, SiteId),
        from: SiteId,
        heard: &Heard,
        measured_db: impl FnOnce() -> f32,
    ) -> SiteId {
        if atlas.is_relay(from) {
            self.note_relay(atlas, now, (site, home), from);
        }
        if self.samples.front().is_some_and(|last| now.since(last.at) < SAMPLE_GAP) {
            return site;
        }
        let is_faint = heard.snr_db < heard.tuning.sf.snr_floor_db() + atlas.band().fading_db;
        let here_db =
            if site == home && !self.is_home_silent { measured_db() } else { atlas.snr_db(from, site) };
        let at_home_db = if site == home { here_db } else { atlas.snr_db(from, home) };
        let is_from_relay = atlas.is_relay(from);
        let sample = Sample { at: now, from, snr_db: heard.snr_db, is_faint, is_from_relay, at_home_db };
        self.doubt =
            if sample.penalty(here_db) > SURPRISE { SAMPLES_MAX } else { self.doubt.saturating_sub(1) };
        self.samples.truncate(SAMPLES_MAX - 1);
        self.samples.push_front(sample);
        if self.doubt == 0 {
            return site;
        }
        let mut penalties = vec![0.0; atlas.snrs_at_spots_db(from).len()];
        let mut at_home = 0.0;
        for (age, it) in self.samples.iter().enumerate() {
            let trust = if it.is_from_relay { 1.0 } else { HANDSET_WEIGHT };
            let weight =
                trust * libm::powf(KEPT, age as f32 + now.since(it.at).div_duration_f32(SAMPLE_SPAN));
            at_home += weight * it.penalty(it.at_home_db);
            for (penalty, &surveyed_db) in penalties.iter_mut().zip(atlas.snrs_at_spots_db(it.from)) {
                *penalty += weight * it.penalty(surveyed_db);
            }
        }
        let penalty = |spot: SiteId| {
            if spot == home { at_home } else { penalties[spot.index() - atlas.charter().relays.len()] }
        };
        // Evidence fades, and without this the priors alone would draw a handset home from wherever it is.
        let is_borne_out =
            |&spot: &SiteId| penalty(spot) + MOVE_EVIDENCE < penalty(site) || atlas.is_in_earshot(site, spot);
        let misfit = |spot: SiteId| {
            let priors = [
                (spot == site, PRIORS.0),
                (spot == home && !self.is_home_silent, PRIORS.1),
                (atlas.is_market(spot), PRIORS.2),
            ];
            (
                penalty(spot)
                    - priors.iter().filter(|(holds, _)| *holds).map(|(_, prior)| prior).sum::<f32>(),
                spot,
            )
        };
        atlas
            .spots()
            .filter(is_borne_out)
            .map(misfit)
            .min_by(|one, other| one.0.total_cmp(&other.0))
            .map_or(site, |(_, spot)| spot)
    }

    fn note_relay(&mut self, atlas: &Atlas, now: Time, (site, home): (SiteId, SiteId), from: SiteId) {
        let (relay, heard_at) =
            self.home_relay.get_or_insert_with(|| (atlas.home_relay(home).unwrap_or(from), now));
        if from == *relay || site != home {
            (*heard_at, self.is_home_silent) = (now, self.is_home_silent && from != *relay);
        } else if now.since(*heard_at) > HOME_SILENCE {
            (self.is_home_silent, self.doubt) = (true, SAMPLES_MAX);
        }
    }
}

impl Sample {
    fn penalty(&self, surveyed_db: f32) -> f32 {
        let excess_db = self.snr_db - surveyed_db;
        let excess_db =
            if self.is_faint && excess_db > 0.0 { (excess_db - DEVIATION_DB).max(0.0) } else { excess_db };
        let penalty = (excess_db * excess_db / (2.0 * DEVIATION_DB * DEVIATION_DB)).min(PENALTY_MAX);
        if self.is_from_relay && self.snr_db - surveyed_db > IMPOSSIBLE_DB {
            IMPOSSIBLE_PENALTY
        } else {
            penalty
        }
    }
}

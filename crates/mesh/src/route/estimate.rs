//! The maximum likelihood estimate of one link's mean SNR, with the survey as its prior.
//!
//! Frames that fade below the floor are not heard, so the plain mean of a faint link's frames is far too high. The
//! estimate is instead the mean of the normal distribution which, cut off at each frame's floor, explains them.

use harrow_base::Duration;
use harrow_base::radio::{Heard, SpreadingFactor};
use harrow_charter::heard_above;

use crate::parameters::estimate::*;

/// All levels in it are relative to the prior, which the caller passes in and never changes.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    /// How many frames were heard at each spreading factor, and the sum of their SNRs.
    frames: [f32; 4],
    sum_db: f32,
    offset_db: f32,
    /// As how many frames of a strong link those count.
    information: f32,
    missed_db: f32,
}

impl Estimate {
    pub fn hear(&mut self, prior_db: f32, fading_db: f32, heard: Heard) {
        let expected = |offset_db, sf: SpreadingFactor| {
            let (mean_db, information) = heard_above(prior_db + offset_db, fading_db, sf.snr_floor_db());
            (mean_db - prior_db, information)
        };
        let (heard_db, sf) = (heard.snr_db - prior_db, heard.tuning.sf);
        if !heard_db.is_finite() {
            return;
        } else if (heard_db - expected(self.offset_db, sf).0).abs() > JUMP_DB {
            self.keep(0.5);
        }
        self.keep((FRAMES_MAX / self.count()).min(1.0));
        self.frames[sf as usize - SpreadingFactor::Sf7 as usize] += 1.0;
        (self.sum_db, self.missed_db) = (self.sum_db + heard_db, self.missed_db / 2.0);

        // One step of Newton's method for each frame keeps up with the solution.
        let pull_db = self.offset_db.clamp(-PRIOR_PULL_MAX_DB, PRIOR_PULL_MAX_DB);
        let (mut unexplained_db, mut information) = (self.sum_db - PRIOR_WEIGHT * pull_db, 0.0);
        for (frames, sf) in self.frames.into_iter().zip(SpreadingFactor::ALL).filter(|it| it.0 > 0.0) {
            let (mean_db, weight) = expected(self.offset_db, sf);
            (unexplained_db, information) =
                (unexplained_db - frames * mean_db, information + frames * weight);
        }
        self.offset_db += unexplained_db / (information + PRIOR_WEIGHT);
        // Any further below the floor, this frame would not have been heard.
        self.offset_db = self.offset_db.max(sf.snr_floor_db() - JUMP_DB - prior_db);
        self.information = information;
    }

    /// An ack that had this chance did not come. Collisions lose acks too, so it counts for less the more frames were heard.
    pub fn miss(&mut self, chance: f32) {
        self.missed_db += MISS_DB * chance / (1.0 + self.count() * self.count());
    }

    pub fn age(&mut self, span: Duration) {
        let kept = libm::exp2f(-span.div_duration_f32(HALF_LIFE));
        self.offset_db *= kept * (self.information + PRIOR_WEIGHT) / (kept * self.information + PRIOR_WEIGHT);
        self.keep(kept);
    }

    /// How much stronger than the prior the link is.
    pub fn offset_db(&self, prior_db: f32) -> f32 {
        self.offset_db - self.missed_db.min((prior_db + self.offset_db - SILENT_DB).max(0.0))
    }

    /// The square of the estimate's standard error.
    pub fn variance(&self, fading_db: f32) -> f32 {
        fading_db * fading_db / (self.information + PRIOR_WEIGHT)
    }

    fn count(&self) -> f32 {
        self.frames.iter().sum()
    }

    fn keep(&mut self, share: f32) {
        let sums = [&mut self.sum_db, &mut self.information, &mut self.missed_db];
        self.frames.iter_mut().chain(sums).for_each(|sum| *sum *= share);
    }
}

#[cfg(test)]
mod tests {
    use harrow_base::Dice;
    use harrow_base::radio::Tuning;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_link_below_the_floor_is_not_taken_for_as_strong_as_the_frames_that_cross_it() {
        let (mut dice, tuning) = (Dice::seed_from_u64(1), Tuning { channel: 0, sf: SpreadingFactor::Sf10 });
        for (prior_db, true_db) in [(-4.0, -17.0), (-17.0, -17.0), (-22.0, -9.0)] {
            let mut estimate = Estimate::default();
            let faded = |_| true_db + (0..12).map(|_| dice.random_range(-1.5..1.5)).sum::<f32>();
            for snr_db in (0..800).map(faded).filter(|&snr_db| snr_db >= tuning.sf.snr_floor_db()) {
                estimate.hear(prior_db, 3.0, Heard { bytes: &[], tuning, snr_db });
            }
            let found_db = prior_db + estimate.offset_db(prior_db);
            assert!((found_db - true_db).abs() < 1.5, "{found_db} dB for a link of {true_db}");
        }
    }
}

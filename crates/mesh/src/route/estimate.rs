//! What a node has measured of one link. The survey is only the first guess.

use harrow_base::Duration;
use harrow_base::radio::Heard;
use harrow_charter::heard_above;

/// An estimate rests on about this many of the latest frames, so it follows a link that fades for a season.
const WEIGHT_MAX: f32 = 48.0;
/// The survey's word is worth this many frames.
const SURVEY_WEIGHT: f32 = 0.7;
/// The survey is overruled only where it is this far out, and by this many deviations of the measurement.
const ERROR_MIN_DB: f32 = 1.5;
const DEVIATIONS_MIN: f32 = 2.5;
/// One frame counts for this much at most, and on a faint link for no more than it would with this weight.
const RESIDUAL_MAX_DB: f32 = 9.0;
const WEIGHT_MIN: f32 = 0.3;
/// A frame that is this much louder than surveyed is from a handset that is wrong about its place, or heard by one.
/// To believe it would open a wormhole.
pub const MISPLACED_DB: f32 = 13.0;
/// A missed ack that was sure to come points to a link this much weaker, with the weight of so many frames.
const MISS_DB: f32 = 5.0;
const MISS_WEIGHT: f32 = 0.6;
/// No link is taken to have faded below this, or it would never be tried again.
const FAINTEST_DB: f32 = -13.0;
/// A link that is thought to be poor may never be used, and so never be measured again.
const HALF_LIFE: Duration = Duration::from_secs(6 * 3600);

/// A weighted mean of how much stronger than surveyed the link is.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    weight: f32,
    sum_db: f32,
    /// The part of the weight that is from frames that were heard.
    heard: f32,
}

impl Estimate {
    pub fn hear(&mut self, surveyed_db: f32, fading_db: f32, heard: Heard) {
        let mean_db = self.mean_db();
        let (expected_db, weight) =
            heard_above(surveyed_db + mean_db, fading_db, heard.tuning.sf.snr_floor_db());
        let residual_db = (heard.snr_db - expected_db).clamp(-RESIDUAL_MAX_DB, RESIDUAL_MAX_DB);
        if residual_db.is_finite() {
            // Fading hardly ever puts a frame this far out, so more likely the link is no longer as it was.
            if residual_db.abs() == RESIDUAL_MAX_DB {
                self.keep(0.5);
            }
            self.heard += weight;
            self.add(weight, mean_db + residual_db / weight.max(WEIGHT_MIN));
        }
    }

    /// An ack that had this chance did not come. Nothing else would correct a link over which no frame is ever heard.
    /// Collisions lose acks too, so it counts for less the more frames have been.
    pub fn miss(&mut self, chance: f32) {
        self.add(MISS_WEIGHT * chance / (1.0 + self.heard * self.heard), self.mean_db() - MISS_DB);
    }

    /// So much time has passed, and the survey's word counts for more again.
    pub fn age(&mut self, span: Duration) {
        self.keep(libm::exp2f(-span.div_duration_f32(HALF_LIFE)));
    }

    /// Zero while the survey may well be right.
    pub fn offset_db(&self, surveyed_db: f32, fading_db: f32) -> f32 {
        let mean_db = self.mean_db();
        let is_clear = mean_db.abs()
            >= ERROR_MIN_DB.max(DEVIATIONS_MIN * fading_db / libm::sqrtf(self.weight + SURVEY_WEIGHT));
        if is_clear { mean_db.max((FAINTEST_DB - surveyed_db).min(0.0)) } else { 0.0 }
    }

    fn mean_db(&self) -> f32 {
        self.sum_db / (self.weight + SURVEY_WEIGHT)
    }

    fn add(&mut self, weight: f32, offset_db: f32) {
        (self.weight, self.sum_db) = (self.weight + weight, self.sum_db + weight * offset_db);
        self.keep((WEIGHT_MAX / self.weight).min(1.0));
    }

    fn keep(&mut self, share: f32) {
        *self = Self { weight: share * self.weight, sum_db: share * self.sum_db, heard: share * self.heard };
    }
}

//! Whether the handset stands at the edge of a market that is wider than earshot.
//!
//! The survey takes a market for one spot. But its two ends may barely hear each other, while the middle hears both. Links
//! are much the same either way, so a handset that hears part of the crowd only faintly is missed by that part in turn.

use harrow_base::radio::Heard;

use super::Handset;
use crate::parameters::edge::{FAINT_MARGIN_DB, FAINT_SHARE, FRAMES};

#[derive(Default)]
pub struct Edge {
    /// Of the crowd's latest frames, as a moving average.
    faint_share: f32,
}

impl Edge {
    /// For a frame on the common channel, from a handset in a market.
    pub fn hear(&mut self, heard: Heard) {
        let is_faint = heard.snr_db < heard.tuning.sf.snr_floor_db() + FAINT_MARGIN_DB;
        self.faint_share += (f32::from(u8::from(is_faint)) - self.faint_share) / FRAMES;
    }
}

impl Handset {
    pub fn is_at_edge(&self) -> bool {
        self.is_in_square() && self.edge.faint_share > FAINT_SHARE
    }
}

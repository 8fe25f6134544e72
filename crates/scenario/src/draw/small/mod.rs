//! A few villages along a road, for tests and for trying things out.

mod trade;
mod valley;

use super::Drawer;
use crate::Draft;

/// The member whose credit never runs out and who takes most of the trade.
pub const STALLHOLDER: usize = 0;
/// How long the valley is left in peace after the last fault is mended.
pub const CATCH_UP_S: f64 = 6.0 * 3600.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// Seven at least.
    pub relays: usize,
    /// Two at least.
    pub handsets: usize,
    /// Members beyond the number of handsets join a household.
    pub members: usize,
    pub channels: u8,
    /// How long trade, texts and faults go on.
    pub minutes: u32,
    pub payments: usize,
    pub texts: usize,
    pub faults: usize,
}

impl Recipe {
    /// An hour's calm trade in a few villages.
    pub const HAMLET: Self = Self {
        relays: 9,
        handsets: 12,
        members: 15,
        channels: 8,
        minutes: 60,
        payments: 30,
        texts: 30,
        faults: 0,
    };

    /// Sites are named `r0`, `v0` and `market`, handsets `h0`, members `m0`, payments `p0` and texts `t0`.
    pub fn draw(self, seed: u64) -> Draft {
        assert!(
            self.relays >= 7 && self.handsets >= 2 && self.members >= self.handsets,
            "{self:?} is too small"
        );
        let mut drawer = Drawer::blank(seed, 8.0, self.channels);
        drawer.draw_road(self);
        drawer.draw_trade(self);
        drawer.draw_faults(self.faults);
        let mut draft = drawer.draft;
        draft.sort_events();
        draft.settings.end_s = (draft.events.last().map_or(0.0, |line| line.t) + CATCH_UP_S).ceil();
        draft
    }
}

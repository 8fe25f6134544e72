//! Draws small scenarios from a seed, for tests and for trying things out.

mod faults;
mod trade;
mod valley;

use harrow_base::Dice;
use harrow_base::radio::Band;
use rand::{Rng, SeedableRng};

use crate::draft::{Draft, Line, Settings, Verb};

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
        let radio = Band {
            channels: self.channels,
            max_frame_bytes: 200,
            duty_cycle: 0.01,
            duty_window_s: 3600,
            fading_db: 3.0,
        };
        let draft = Draft {
            settings: Settings { seed, start_hour: 8.0, end_s: 0.0, nearby_km: 6.0, radio },
            sites: Vec::new(),
            links: Vec::new(),
            handsets: Vec::new(),
            members: Vec::new(),
            events: Vec::new(),
        };
        let mut drawer = Drawer { recipe: self, dice: Dice::seed_from_u64(seed), draft };
        drawer.draw_valley();
        drawer.draw_trade();
        drawer.draw_faults();
        let mut draft = drawer.draft;
        draft.sort_events();
        draft.settings.end_s = (draft.events.last().map_or(0.0, |line| line.t) + CATCH_UP_S).ceil();
        draft
    }
}

struct Drawer {
    recipe: Recipe,
    dice: Dice,
    draft: Draft,
}

impl Drawer {
    fn add(&mut self, t: f64, verb: Verb) {
        self.draft.events.push(Line { t: (t * 1000.0).round() / 1000.0, verb });
    }

    fn any_moment(&mut self) -> f64 {
        self.dice.random_range(0.0..=60.0 * f64::from(self.recipe.minutes))
    }

    fn any_member_but(&mut self, member: usize) -> usize {
        (member + self.dice.random_range(1..self.recipe.members)) % self.recipe.members
    }

    fn any_spot(&mut self) -> String {
        let spot = self.dice.random_range(self.recipe.relays..self.draft.sites.len());
        self.draft.sites[spot].site.clone()
    }
}

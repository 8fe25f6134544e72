//! Draws scenarios from a seed: small ones to a [`Recipe`], and the benchmark's full-sized [`Day`]s.

mod faults;
mod full;
mod hardships;
mod small;
mod storm;

pub use full::{Day, Shape};
use harrow_air::Hardware;
use harrow_base::Dice;
use harrow_base::radio::Band;
use rand::{Rng, SeedableRng};
pub use small::{CATCH_UP_S, Recipe, STALLHOLDER};

use crate::draft::{Draft, Line, Settings, SiteKind, Verb};

struct Drawer {
    dice: Dice,
    draft: Draft,
}

impl Drawer {
    fn blank(seed: u64, start_hour: f64, channels: u8) -> Self {
        let radio = Band { channels, ..Band::EU868 };
        let draft = Draft {
            sample: None,
            settings: Settings {
                seed,
                start_hour,
                end_s: 0.0,
                nearby_km: 6.0,
                clock_drift_ppm: 0.0,
                radio,
                hardware: Hardware::PLAIN,
            },
            survey: None,
            sites: Vec::new(),
            links: Vec::new(),
            handsets: Vec::new(),
            members: Vec::new(),
            events: Vec::new(),
        };
        Self { dice: Dice::seed_from_u64(seed), draft }
    }

    fn add(&mut self, t: f64, verb: Verb) {
        self.draft.events.push(Line { t: to_the_millisecond(t), verb });
    }

    fn any_member_but(&mut self, member: usize) -> usize {
        let members = self.draft.members.len();
        (member + self.dice.random_range(1..members)) % members
    }

    fn names_of(&self, kind: SiteKind) -> Vec<String> {
        self.draft.sites.iter().filter(|site| site.kind == kind).map(|site| site.site.clone()).collect()
    }

    fn any_site(&mut self, kind: SiteKind) -> String {
        let mut names = self.names_of(kind);
        names.swap_remove(self.dice.random_range(0..names.len()))
    }
}

fn to_the_millisecond(seconds: f64) -> f64 {
    (seconds * 1000.0).round() / 1000.0
}

//! A road with a relay every so often, a village at every third relay, and a market among them.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Drawer, Recipe, STALLHOLDER};
use crate::draft::{HandsetRow, LinkRow, MemberRow, SiteKind, SiteRow};

/// Links weaker than this are of no use even at SF10, and are left out.
const FAINTEST_DB: f64 = -19.0;
/// Relays up to two places apart along the road, and a spot and the relays beside it, are at least this
/// strong, so that the valley hangs together with any one relay down.
const BACKBONE_DB: f64 = -3.0;

impl Drawer {
    pub(super) fn draw_road(&mut self, recipe: Recipe) {
        let relays = recipe.relays;
        let spacing_km = self.dice.random_range(0.4..1.1);
        let villages =
            (1..relays).step_by(3).enumerate().map(|(village, place)| (format!("v{village}"), place));
        let market = ("market".into(), self.dice.random_range(0..relays));
        let roofs = (0..relays).map(|place| (format!("r{place}"), place));
        let places: Vec<_> = roofs.chain(villages).chain([market]).collect();
        for (number, (name, place)) in places.iter().enumerate() {
            let mut near = |km: f64, within: f64| {
                (1000.0 * (km + self.dice.random_range(-within..within))).round() / 1000.0
            };
            let (x_km, y_km) = (near(spacing_km * *place as f64, 0.2), near(0.0, 0.6));
            let kind = if number < relays { SiteKind::Relay } else { SiteKind::Spot };
            self.draft.sites.push(SiteRow {
                site: name.clone(),
                kind,
                village: format!("v{}", place / 3),
                x_km,
                y_km,
                market: None,
            });
        }
        for one in 0..places.len() {
            for other in one..places.len() {
                self.draw_link(one, other, places[one].1.abs_diff(places[other].1));
            }
        }
        self.draw_households(recipe);
    }

    fn draw_link(&mut self, one: usize, other: usize, places_apart: usize) {
        let ends = [&self.draft.sites[one], &self.draft.sites[other]];
        let km = (ends[0].x_km - ends[1].x_km).hypot(ends[0].y_km - ends[1].y_km).max(0.1);
        let (db_at_1_km, is_backbone) = match ends.map(|end| end.kind) {
            [SiteKind::Relay, SiteKind::Relay] if one == other => return,
            [SiteKind::Relay, SiteKind::Relay] => (7.0, places_apart <= 2),
            [SiteKind::Spot, SiteKind::Spot] => (-14.0, false),
            _ => (-2.0, places_apart <= 1),
        };
        let db = db_at_1_km - 32.0 * km.log10() + self.dice.random_range(-5.0..5.0);
        let db = if is_backbone { db.max(BACKBONE_DB) } else { db };
        if db < FAINTEST_DB {
            return;
        }
        let loss = self.dice.random_range(1..=12) as f32 / 100.0;
        for [from, to] in [[0, 1], [1, 0]].into_iter().take(if one == other { 1 } else { 2 }) {
            let snr_db = (db.min(20.0) + self.dice.random_range(-1.0..1.0)).round() as f32;
            self.draft.links.push(LinkRow {
                from: ends[from].site.clone(),
                to: ends[to].site.clone(),
                snr_db,
                loss,
            });
        }
    }

    fn draw_households(&mut self, recipe: Recipe) {
        let (relays, market) = (recipe.relays, self.draft.sites.len() - 1);
        for handset in 0..recipe.handsets {
            let home = self.draft.sites[self.dice.random_range(relays..market)].site.clone();
            self.draft.handsets.push(HandsetRow { handset: format!("h{handset}"), home });
        }
        for member in 0..recipe.members {
            let handsets = recipe.handsets;
            let handset = if member < handsets { member } else { self.dice.random_range(0..handsets) };
            let credit_limit = match member {
                STALLHOLDER => 100_000_000,
                _ => {
                    *[0, 1000, 2000, 20_000].choose(&mut self.dice).expect("there are limits to choose from")
                }
            };
            let (member, handset) = (format!("m{member}"), format!("h{handset}"));
            self.draft.members.push(MemberRow { member, handset, credit_limit });
        }
    }
}

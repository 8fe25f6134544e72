//! The benchmark's days, at the size that Harrow is meant for.

mod gossip;
mod market;
mod valley;

use harrow_base::Dice;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

pub use self::valley::Shape;
use super::Drawer;
use crate::{Draft, ScenarioError};

const HOUR_S: f64 = 3600.0;
const OPENING_HOUR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Size {
    length_km: f64,
    villages: usize,
    relays: usize,
    handsets: usize,
    members: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Market {
    hours: u32,
    payments: usize,
    /// How many of them go to the busiest stall.
    at_one_stall: usize,
    peak_per_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Hardship {
    /// With this many faults.
    Storm(usize),
    Outage,
    Restarts,
    Rough,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Day {
    pub name: &'static str,
    pub shape: Shape,
    size: Size,
    channels: u8,
    start_hour: u32,
    /// Ordinary days before the market's. They count in `hours` and `texts`, and have the payments from home.
    days_before: u32,
    hours: u32,
    catch_up_hours: u32,
    texts: usize,
    market: Option<Market>,
    payments_from_home: usize,
    hardship: Option<Hardship>,
}

const VALLEY: Size = Size { length_km: 40.0, villages: 24, relays: 70, handsets: 3000, members: 4000 };
const MARKET_DAY: Day = Day {
    name: "market-day",
    shape: Shape::Line,
    size: VALLEY,
    channels: 8,
    start_hour: 0,
    days_before: 0,
    hours: 24,
    catch_up_hours: 12,
    texts: 100_000,
    market: Some(Market { hours: 6, payments: 25_000, at_one_stall: 2000, peak_per_s: 15.0 }),
    payments_from_home: 0,
    hardship: None,
};

impl Day {
    pub const ALL: [Self; 14] = [
        MARKET_DAY,
        Self { name: "market-day-basin", shape: Shape::Basin, ..MARKET_DAY },
        Self { name: "market-day-mouth", shape: Shape::Mouth, ..MARKET_DAY },
        Self { name: "market-day-restarted", hardship: Some(Hardship::Restarts), ..MARKET_DAY },
        Self { name: "market-day-rough", hardship: Some(Hardship::Rough), ..MARKET_DAY },
        Self { name: "market-day-outage", hardship: Some(Hardship::Outage), ..MARKET_DAY },
        Self { name: "market-day-storm", hardship: Some(Hardship::Storm(360)), ..MARKET_DAY },
        Self {
            name: "market-day-double",
            market: Some(Market { hours: 6, payments: 50_000, at_one_stall: 4000, peak_per_s: 30.0 }),
            ..MARKET_DAY
        },
        Self { name: "market-day-one-channel", channels: 1, ..MARKET_DAY },
        Self { name: "market-day-twice-the-texts", texts: 200_000, ..MARKET_DAY },
        Self {
            name: "market-on-the-third-day",
            days_before: 2,
            hours: 72,
            texts: 300_000,
            payments_from_home: 1200,
            ..MARKET_DAY
        },
        Self { name: "ordinary-day", market: None, payments_from_home: 600, ..MARKET_DAY },
        Self {
            name: "market-hour",
            size: Size { handsets: 929, members: 1240, ..VALLEY },
            start_hour: OPENING_HOUR,
            hours: 1,
            catch_up_hours: 3,
            texts: 4000,
            market: Some(Market { hours: 1, payments: 5500, at_one_stall: 333, peak_per_s: 15.0 }),
            ..MARKET_DAY
        },
        Self {
            name: "hamlet-rush",
            size: Size { length_km: 9.0, villages: 5, relays: 14, handsets: 60, members: 80 },
            start_hour: OPENING_HOUR,
            hours: 2,
            catch_up_hours: 2,
            texts: 500,
            market: Some(Market { hours: 2, payments: 500, at_one_stall: 150, peak_per_s: 0.4 }),
            hardship: Some(Hardship::Storm(50)),
            ..MARKET_DAY
        },
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|day| day.name == name)
    }

    pub fn with_shape(self, shape: Shape) -> Self {
        Self { shape, ..self }
    }

    /// The seed draws the hills, the people and what they do. Their texts are picked from `corpus`, or
    /// made up if that is empty.
    pub fn draw(&self, seed: u64, corpus: &[&str]) -> Result<Draft, ScenarioError> {
        let mut drawer = Drawer::blank(seed, self.start_hour.into(), self.channels);
        drawer.draft.settings.end_s = HOUR_S * f64::from(self.hours + self.catch_up_hours);
        let people = drawer.draw_valley(self.size, self.shape);
        let opens = HOUR_S * f64::from(24 * self.days_before + OPENING_HOUR - self.start_hour);
        if let Some(market) = self.market {
            drawer.hold_market(market, opens, &people);
        }
        // Days that differ only in their market have the same texts.
        drawer.dice = Dice::seed_from_u64(!seed);
        drawer.gossip(self, &people, corpus);
        let mut draft = drawer.draft;
        draft.sort_events();
        match self.hardship {
            Some(Hardship::Storm(faults)) => return draft.with_storm(faults, opens..=f64::INFINITY),
            Some(Hardship::Outage) => draft.lose_three_relays()?,
            Some(Hardship::Restarts) => assert!(draft.restart_handsets(), "the day starts at midnight"),
            Some(Hardship::Rough) => draft.roughen(),
            None => {}
        }
        Ok(draft)
    }
}

impl Drawer {
    fn normal(&mut self, deviation: f64) -> f64 {
        deviation * self.dice.sample::<f64, _>(StandardNormal)
    }

    /// Picks among `count`, of whom some come up far oftener than others. `spread` is that of their logarithms.
    fn uneven(&mut self, count: usize, spread: f64) -> WeightedIndex<f64> {
        weighted((0..count).map(|_| self.normal(spread).exp()))
    }
}

fn weighted(weights: impl IntoIterator<Item = f64>) -> WeightedIndex<f64> {
    WeightedIndex::new(weights).expect("the weights are positive")
}

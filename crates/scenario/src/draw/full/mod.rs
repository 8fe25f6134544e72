//! The benchmark's days, at the size that Harrow is meant for.

mod errands;
mod gossip;
mod leavers;
mod market;
mod real;
mod shape;
mod valley;

use harrow_air::Hardware;
use harrow_base::Dice;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use self::errands::Errands;
pub use self::shape::Shape;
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
    rushes: usize,
    /// It is held on so many days running, and all of the above is for each.
    days: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Hardship {
    /// With this many faults.
    Storm(usize),
    Outage,
    Restarts,
    Rough,
    /// Several things fail at the height of a real day's rush.
    Failure,
}

/// A way in which a valley differs from the one that Harrow was designed in.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Quirk {
    /// The market is 300 m long, and its crowd absorbs signal.
    SpreadMarket,
    /// It is spread out, and its ends barely hear each other.
    WideMarket,
    /// It is spread out, and nearly half of its stalls pack up in mid-morning.
    EarlyStalls,
    /// Each household trades in the nearer town.
    TwoTowns,
    /// A member's number says nothing of their trade or their handset.
    Shuffled,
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
    errands: Option<Errands>,
    hardship: Option<Hardship>,
    /// With the habits and mistakes of a real valley: see `real.rs`.
    is_real: bool,
    quirk: Option<Quirk>,
    hardware: Hardware,
}

const VALLEY: Size = Size { length_km: 40.0, villages: 24, relays: 70, handsets: 3000, members: 4000 };
const MARKET: Market =
    Market { hours: 6, payments: 25_000, at_one_stall: 2000, peak_per_s: 15.0, rushes: 1, days: 1 };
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
    market: Some(MARKET),
    payments_from_home: 0,
    errands: None,
    hardship: None,
    is_real: false,
    quirk: None,
    hardware: Hardware::PLAIN,
};
const REAL_DAY: Day = Day { name: "real-day", is_real: true, ..MARKET_DAY };
/// Its 999 nodes and the air are 1,000 processes in a rehearsal.
const MARKET_HOUR: Day = Day {
    name: "market-hour",
    size: Size { handsets: 929, members: 1240, ..VALLEY },
    start_hour: OPENING_HOUR,
    hours: 1,
    catch_up_hours: 3,
    texts: 4000,
    market: Some(Market { hours: 1, payments: 5500, at_one_stall: 333, ..MARKET }),
    ..MARKET_DAY
};
/// The radios are on three hours before the market, as the manual asks. Half of the texts fall in its hour.
const WARM_HOUR: Day =
    Day { name: "market-hour-warm", start_hour: OPENING_HOUR - 3, hours: 4, texts: 8000, ..MARKET_HOUR };
/// Three hours in which the radios save airtime, and one for the errands.
const WAGES: Day = Day {
    name: "wages",
    size: Size { length_km: 9.0, villages: 5, relays: 14, handsets: 150, members: 200 },
    texts: 800,
    catch_up_hours: 6,
    market: None,
    errands: Some(Errands::Wages),
    ..WARM_HOUR
};

impl Day {
    pub const ALL: [Self; 36] = [
        MARKET_DAY,
        Self { name: "market-day-basin", shape: Shape::Basin, ..MARKET_DAY },
        Self { name: "market-day-mouth", shape: Shape::Mouth, ..MARKET_DAY },
        Self { name: "market-day-restarted", hardship: Some(Hardship::Restarts), ..MARKET_DAY },
        Self { name: "market-day-rough", hardship: Some(Hardship::Rough), ..MARKET_DAY },
        Self { name: "market-day-outage", hardship: Some(Hardship::Outage), ..MARKET_DAY },
        Self { name: "market-day-storm", hardship: Some(Hardship::Storm(360)), ..MARKET_DAY },
        Self {
            name: "market-day-double",
            market: Some(Market { payments: 50_000, at_one_stall: 4000, peak_per_s: 30.0, ..MARKET }),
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
        Self { name: "market-day-mended-modems", hardware: Hardware::MENDED, ..MARKET_DAY },
        Self { name: "market-day-slow-modems", hardware: Hardware::SLOW, ..MARKET_DAY },
        Self { name: "market-day-stock-modems", hardware: Hardware::STOCK, ..MARKET_DAY },
        REAL_DAY,
        Self { name: "real-day-failure", hardship: Some(Hardship::Failure), ..REAL_DAY },
        Self { name: "real-day-forked", shape: Shape::Forked, ..REAL_DAY },
        Self { name: "real-day-dales", shape: Shape::Dales, ..REAL_DAY },
        Self { name: "real-day-spread", quirk: Some(Quirk::SpreadMarket), ..REAL_DAY },
        Self { name: "real-day-wide", shape: Shape::Forked, quirk: Some(Quirk::WideMarket), ..REAL_DAY },
        Self { name: "real-day-early-stalls", quirk: Some(Quirk::EarlyStalls), ..REAL_DAY },
        Self {
            name: "real-day-two-days",
            hours: 48,
            texts: 200_000,
            market: Some(Market { days: 2, ..MARKET }),
            ..REAL_DAY
        },
        Self { name: "real-day-two-rushes", market: Some(Market { rushes: 2, ..MARKET }), ..REAL_DAY },
        Self { name: "real-day-two-towns", quirk: Some(Quirk::TwoTowns), ..REAL_DAY },
        Self { name: "real-day-shuffled", quirk: Some(Quirk::Shuffled), ..REAL_DAY },
        Self { name: "real-day-mended-modems", hardware: Hardware::MENDED, ..REAL_DAY },
        Self { name: "real-day-slow-modems", hardware: Hardware::SLOW, ..REAL_DAY },
        Self { name: "real-day-stock-modems", hardware: Hardware::STOCK, ..REAL_DAY },
        Self { name: "ordinary-day", market: None, payments_from_home: 600, ..MARKET_DAY },
        WAGES,
        Self {
            name: "burst",
            size: Size { length_km: 5.0, villages: 3, relays: 7, handsets: 90, members: 120 },
            texts: 480,
            errands: Some(Errands::Burst),
            ..WAGES
        },
        Self {
            name: "dues",
            size: VALLEY,
            hours: 5,
            catch_up_hours: 12,
            texts: 17_000,
            errands: Some(Errands::Dues),
            ..WAGES
        },
        MARKET_HOUR,
        WARM_HOUR,
        Self { name: "market-hour-warm-outage", hardship: Some(Hardship::Outage), ..WARM_HOUR },
        Self {
            name: "hamlet-rush",
            size: Size { length_km: 9.0, villages: 5, relays: 14, handsets: 60, members: 80 },
            start_hour: OPENING_HOUR,
            hours: 2,
            catch_up_hours: 2,
            texts: 500,
            market: Some(Market { hours: 2, payments: 500, at_one_stall: 150, peak_per_s: 0.4, ..MARKET }),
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

    fn towns(&self) -> usize {
        if self.quirk == Some(Quirk::TwoTowns) { 2 } else { 1 }
    }

    fn is_market_spread(&self) -> bool {
        matches!(self.quirk, Some(Quirk::SpreadMarket | Quirk::WideMarket | Quirk::EarlyStalls))
    }

    /// The seed draws the hills, the people and what they do. Their texts are picked from `corpus`, or
    /// made up if that is empty.
    pub fn draw(&self, seed: u64, corpus: &[&str]) -> Result<Draft, ScenarioError> {
        let mut drawer = Drawer::blank(seed, self.start_hour.into(), self.channels);
        drawer.draft.settings.end_s = HOUR_S * f64::from(self.hours + self.catch_up_hours);
        drawer.draft.settings.hardware = self.hardware;
        let people = drawer.draw_valley(self);
        let opens = HOUR_S * f64::from(24 * self.days_before + OPENING_HOUR - self.start_hour);
        let mut trades = Vec::new();
        if let Some(market) = self.market {
            trades.extend((0..market.days).map(|day| drawer.hold_market(market, day, opens, &people)));
        }
        self.errands.inspect(|&errands| drawer.run_errands(errands, opens, &people));
        // Days that differ only in their market have the same texts.
        drawer.dice = Dice::seed_from_u64(!seed);
        drawer.gossip(self, &people, corpus);
        if let Some(trade) = trades.first().filter(|_| self.is_real) {
            drawer.guess_links();
            drawer.hurry(&people, &trades);
            drawer.oversleep(&people, trade, HOUR_S * f64::from(self.hours));
            if self.hardship == Some(Hardship::Failure) {
                drawer.fail_in_the_rush(&people, trade.peak);
            }
        }
        if self.is_market_spread() {
            drawer.absorb_in_the_crowd();
        }
        match self.quirk {
            Some(Quirk::WideMarket) => drawer.part_the_ends(),
            Some(Quirk::EarlyStalls) => drawer.pack_up_early(&people, opens),
            Some(Quirk::Shuffled) => {
                drawer.draft.members.shuffle(&mut drawer.dice);
                drawer.draft.handsets.shuffle(&mut drawer.dice);
            }
            Some(Quirk::SpreadMarket | Quirk::TwoTowns) | None => {}
        }
        let mut draft = drawer.draft;
        draft.sort_events();
        match self.hardship {
            Some(Hardship::Storm(faults)) => return draft.with_storm(faults, opens..=f64::INFINITY),
            Some(Hardship::Outage) => draft.lose_three_relays()?,
            Some(Hardship::Restarts) => assert!(draft.restart_handsets(), "the day starts at midnight"),
            Some(Hardship::Rough) => draft.roughen(),
            Some(Hardship::Failure) | None => {}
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

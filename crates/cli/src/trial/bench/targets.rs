//! What each kind of scenario is measured by, and what it aims for.

use harrow_scenario::Figures;
use harrow_scenario::figures::Waits;

/// A percentile of one kind of wait, and the most seconds that it should be.
pub struct Target {
    pub name: &'static str,
    pub waits: fn(&Figures) -> &Waits,
    pub percent: usize,
    /// Where it is infinite, the aim is only that all arrive.
    pub seconds: f64,
}

pub struct Kind {
    /// A scenario is of the kind with the longest name that begins its folder's.
    pub name: &'static str,
    /// How many of it the benchmark draws.
    pub seeds: u64,
    pub targets: &'static [Target],
}

const fn payments(percent: usize, seconds: f64) -> Target {
    Target { name: "payments", waits: |figures| &figures.payments, percent, seconds }
}

const fn texts(percent: usize, seconds: f64) -> Target {
    Target { name: "texts", waits: |figures| &figures.texts, percent, seconds }
}

const fn texts_while_trading(percent: usize, seconds: f64) -> Target {
    Target { name: "texts while trading", waits: |figures| &figures.texts_while_trading, percent, seconds }
}

const fn paying_again(percent: usize) -> Target {
    Target { name: "paying again", waits: |figures| &figures.after_recovery, percent, seconds: 300.0 }
}

const ANY: f64 = f64::INFINITY;
const ALL_ARRIVE: &[Target] = &[payments(50, ANY), payments(99, ANY), texts(50, ANY), texts(99, ANY)];

pub const MARKET_DAY: &str = "market-day";
pub const OUTAGE: &str = "outage";
pub const ORDINARY_DAY: &str = "ordinary-day";
pub const LOSSES: &str = "lost-handsets";

/// Of a market day whose valley is no harder than the plain one.
const PLAIN: &[Target] = &[
    payments(50, 30.0),
    payments(99, 90.0),
    Target { name: "in the rush", waits: |figures| &figures.rush, percent: 99, seconds: 150.0 },
    Target { name: "payer told", waits: |figures| &figures.payer_told, percent: 99, seconds: 180.0 },
    texts_while_trading(50, 60.0),
    texts_while_trading(90, 1200.0),
    texts_while_trading(99, 3600.0),
];
const REAL: &[Target] = &[payments(50, 75.0), payments(99, 600.0), texts(100, ANY)];
/// Real radios' timing may cost a quarter more.
const PLAIN_ON_REAL_RADIOS: &[Target] = &[payments(50, 37.5), payments(99, 112.5), texts(100, ANY)];
const REAL_ON_REAL_RADIOS: &[Target] = &[payments(50, 93.75), payments(99, 750.0), texts(100, ANY)];
const THREE_RELAYS_OFF: &[Target] = &[payments(50, 60.0), payments(99, 180.0), texts(100, ANY)];

pub const KINDS: [Kind; 34] = [
    Kind { name: MARKET_DAY, seeds: 3, targets: PLAIN },
    Kind { name: "market-day-basin", seeds: 3, targets: PLAIN },
    Kind { name: "market-day-restarted", seeds: 3, targets: PLAIN },
    // A quarter more than the plain day's.
    Kind {
        name: "market-day-rough",
        seeds: 3,
        targets: &[payments(99, 112.5), texts_while_trading(90, 1500.0)],
    },
    Kind {
        name: "market-day-mouth",
        seeds: 3,
        targets: &[payments(50, 60.0), payments(99, 240.0), texts_while_trading(90, 3600.0)],
    },
    Kind { name: "market-day-outage", seeds: 3, targets: THREE_RELAYS_OFF },
    Kind { name: OUTAGE, seeds: 0, targets: THREE_RELAYS_OFF },
    Kind {
        name: "market-day-storm",
        seeds: 3,
        targets: &[payments(50, 60.0), payments(99, 1200.0), texts_while_trading(90, 3600.0)],
    },
    Kind {
        name: "market-day-double",
        seeds: 3,
        targets: &[payments(50, 90.0), payments(99, 600.0), texts(100, ANY)],
    },
    Kind {
        name: "market-day-one-channel",
        seeds: 3,
        targets: &[payments(50, 180.0), payments(99, 1800.0), texts(100, ANY)],
    },
    Kind { name: "market-day-mended-modems", seeds: 1, targets: PLAIN_ON_REAL_RADIOS },
    Kind { name: "market-day-slow-modems", seeds: 1, targets: PLAIN_ON_REAL_RADIOS },
    Kind { name: "market-day-stock-modems", seeds: 1, targets: ALL_ARRIVE },
    Kind { name: "real-day", seeds: 3, targets: REAL },
    Kind { name: "real-day-failure", seeds: 3, targets: &[payments(99, 1500.0), texts(100, ANY)] },
    Kind { name: "real-day-forked", seeds: 1, targets: REAL },
    Kind { name: "real-day-dales", seeds: 1, targets: REAL },
    Kind { name: "real-day-spread", seeds: 1, targets: REAL },
    Kind { name: "real-day-wide", seeds: 1, targets: REAL },
    Kind { name: "real-day-early-stalls", seeds: 1, targets: REAL },
    Kind { name: "real-day-two-days", seeds: 1, targets: REAL },
    Kind { name: "real-day-two-rushes", seeds: 1, targets: REAL },
    Kind { name: "real-day-two-towns", seeds: 1, targets: REAL },
    Kind { name: "real-day-shuffled", seeds: 1, targets: REAL },
    Kind { name: "real-day-mended-modems", seeds: 1, targets: REAL_ON_REAL_RADIOS },
    Kind { name: "real-day-slow-modems", seeds: 1, targets: REAL_ON_REAL_RADIOS },
    Kind { name: "real-day-stock-modems", seeds: 1, targets: ALL_ARRIVE },
    Kind {
        name: ORDINARY_DAY,
        seeds: 3,
        targets: &[payments(50, 10.0), payments(99, 30.0), texts(50, 3.0), texts(99, 300.0)],
    },
    Kind { name: "wages", seeds: 3, targets: &[payments(100, 120.0), texts(100, ANY)] },
    Kind { name: "burst", seeds: 3, targets: &[payments(99, 120.0), texts(100, ANY)] },
    Kind { name: "dues", seeds: 1, targets: &[payments(99, 1800.0), texts(100, ANY)] },
    Kind { name: LOSSES, seeds: 0, targets: &[paying_again(50), paying_again(100)] },
    Kind { name: "hamlet-rush", seeds: 20, targets: ALL_ARRIVE },
    Kind { name: "", seeds: 0, targets: ALL_ARRIVE },
];

pub fn kind_of(name: &str) -> &'static Kind {
    KINDS
        .iter()
        .filter(|kind| name.starts_with(kind.name))
        .max_by_key(|kind| kind.name.len())
        .expect("the last kind takes any name")
}

#[cfg(test)]
mod tests {
    use harrow_scenario::draw::Day;

    use super::*;

    #[test]
    fn each_kind_can_be_drawn_and_is_known_again_by_its_folder() {
        for kind in KINDS.iter().filter(|kind| kind.seeds > 0) {
            assert!(Day::named(kind.name).is_some(), "{} cannot be drawn", kind.name);
            assert_eq!(kind_of(&format!("{}-2", kind.name)).name, kind.name);
        }
    }
}

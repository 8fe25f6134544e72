//! A crowd's rush, on modems that are slower or blinder than the plain model's.

use std::sync::LazyLock;

use harrow_air::{Hardware, Sensing};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_scenario::{Scenario, promises};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;
use rayon::prelude::*;

const CROWD: usize = 400;
const STALLS: usize = 40;
/// By then the radios have earned their airtime, and the handsets have been checked.
const OPENING_S: f64 = 4.0 * 3600.0;

/// Each shopper pays once: the first hundred over five minutes, and the rest within a minute. Returns the mean wait in seconds.
fn mean_wait(hardware: Hardware, seed: u64) -> f64 {
    let mut draft =
        Recipe { handsets: CROWD, members: CROWD, payments: 0, texts: 0, ..Recipe::HAMLET }.draw(seed);
    let arrive = |it: usize| Line {
        t: OPENING_S - 1800.0 + 3.0 * it as f64,
        verb: Verb::Move { handset: format!("h{it}"), spot: "market".into() },
    };
    let pay = |it: usize| Line {
        t: OPENING_S + 2.8 * it.min(100) as f64 + 0.2 * it as f64,
        verb: Verb::Pay {
            id: format!("p{it}"),
            payer: format!("m{}", STALLS + it),
            payee: format!("m{}", it % STALLS),
            amount: 100,
            handset: None,
        },
    };
    draft.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    draft.events = (0..CROWD).map(arrive).chain((0..CROWD - STALLS).map(pay)).collect();
    (draft.settings.hardware, draft.settings.end_s) = (hardware, OPENING_S + 4.0 * 3600.0);
    let scenario = Scenario::found(&draft).unwrap();
    let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
    assert_eq!(promises::check(&scenario, &run.record), [], "{hardware:?}");
    let payments = Fates::of(&scenario, &run.record).payments;
    payments.iter().map(|it| it.wait()).sum::<f64>() / payments.len() as f64
}

/// How many times longer payments wait than with plain modems, over three valleys.
fn slowdown(hardware: Hardware) -> f64 {
    fn total(hardware: Hardware) -> f64 {
        (1..4u64).into_par_iter().map(|seed| mean_wait(hardware, seed)).sum()
    }
    static PLAIN: LazyLock<f64> = LazyLock::new(|| total(Hardware::PLAIN));
    total(hardware) / *PLAIN
}

#[test]
fn stock_firmware_slows_a_rush_by_less_than_a_quarter() {
    let stock = slowdown(Hardware::STOCK);
    assert!(stock < 1.25, "it is {stock} times slower");
    let blind = slowdown(Hardware { sensing: Sensing::Locked, ..Hardware::STOCK });
    assert!(blind > 1.25, "the rush is too light to need sensing: {blind}");
}

#[test]
fn a_slow_turnaround_slows_it_by_less_than_half() {
    let slow = slowdown(Hardware::SLOW);
    assert!(slow < 1.5, "it is {slow} times slower");
}

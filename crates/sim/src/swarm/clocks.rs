//! Clocks that are wrong from the first start, and that nobody ever puts right.

use harrow_base::Dice;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::{Draft, Part, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;

/// How far out a valley's clocks may be: a quarter of an hour, a day or a month.
const SPREADS_S: [f64; 3] = [900.0, 86_400.0, 30.0 * 86_400.0];

pub fn add(draft: &mut Draft, dice: &mut Dice) {
    let storm = Scenario::found(draft).expect("the drawer draws sound scenarios");
    let (spread_s, share) =
        (*SPREADS_S.choose(dice).expect("there are spreads"), dice.random_range(0.2..=1.0));
    for node in storm.nodes.iter().filter(|node| !matches!(node.part, Part::Clone(_))) {
        if dice.random_bool(share) {
            let verb =
                Verb::Clock { node: node.name.clone(), error_s: dice.random_range(-spread_s..spread_s) };
            draft.events.insert(0, Line { t: 0.0, verb });
        }
    }
}

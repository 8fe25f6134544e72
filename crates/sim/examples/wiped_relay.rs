//! How long a wiped relay takes to vote again, and to catch up: `wiped_relay SCENARIO HOUR`.
//!
//! At that hour the first seat of each ward loses its disk, and starts again a minute later.

use std::collections::BTreeMap;
use std::error::Error;

use harrow_base::Time;
use harrow_node::Relay;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::{Draft, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;

const USAGE: &str = "usage: wiped_relay SCENARIO HOUR";

fn main() -> Result<(), Box<dyn Error>> {
    let mut draft = Draft::read(std::env::args().nth(1).ok_or(USAGE)?.as_ref())?;
    let start_s = 3600 * std::env::args().nth(2).ok_or(USAGE)?.parse::<u64>()?;
    let charter = Scenario::found(&draft)?.charter;
    let mut waking =
        BTreeMap::from_iter(charter.wards.iter().map(|ward| (ward.seats[0], ward.members.len())));
    for &relay in waking.keys() {
        let node = || charter.relay_name(relay).to_string();
        let lines = [
            (61, Verb::Off { node: node() }),
            (60, Verb::Wipe { node: node() }),
            (0, Verb::On { node: node() }),
        ];
        draft.events.extend(lines.map(|(before_s, verb)| Line { t: (start_s - before_s) as f64, verb }));
    }
    draft.sort_events();
    let scenario = Scenario::found(&draft)?;
    let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
    let mut refilling = waking.clone();
    while !refilling.is_empty() && simulation.advance() {
        let minutes = simulation.now().since(Time::from_secs(start_s)).as_secs() / 60;
        let stages = [
            (&mut waking, "votes", Relay::is_awake as fn(&Relay) -> bool),
            (&mut refilling, "has caught up", Relay::has_caught_up),
        ];
        for (awaited, stage, is_there) in stages {
            let is_back = |relay: &_, _: &mut _| {
                minutes > 0 && simulation.relay(From::from(*relay)).is_some_and(is_there)
            };
            for (relay, members) in awaited.extract_if(.., is_back) {
                println!(
                    "{}, in a ward of {members}, {stage} after {minutes} minutes",
                    charter.relay_name(relay)
                );
            }
        }
    }
    println!("{} had not caught up by the end", refilling.len());
    Ok(())
}

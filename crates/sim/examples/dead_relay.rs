//! How soon the desk knows of dead relays: `dead_relay SCENARIO HOURS [RELAY@HOUR]...`.
//!
//! It plays so many hours with a steward, and switches each relay off for good at its hour. It prints whenever the desk
//! changes its mind about a relay, and at the end the relays' airtime for upkeep, which includes all that health costs.

use std::collections::BTreeSet;
use std::error::Error;

use harrow_base::radio::Purpose;
use harrow_base::{Duration, Time};
use harrow_charter::HandsetId;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::{Draft, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, hours, deaths @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a scenario's folder and a number of hours".into());
    };
    let mut draft = Draft::read(folder.as_ref())?;
    for death in deaths {
        let (node, hour) = death.split_once('@').ok_or("write a death as r12@9.5")?;
        draft.events.push(Line { t: hour.parse::<f64>()? * 3600.0, verb: Verb::Off { node: node.into() } });
    }
    draft.sort_events();
    let mut scenario = Scenario::found(&draft)?;
    scenario.appoint_steward(HandsetId(0), 0);
    let (charter, end) = (&scenario.charter, Time::from_secs(hours.parse::<u64>()? * 3600));
    let steward = scenario.handset_of(charter.handset(HandsetId(0)).members[0]);

    let (mut simulation, mut known) = (Simulation::new(&scenario, Mischief::default(), ()), BTreeSet::new());
    let mut look_at = Time::ZERO;
    while look_at < end {
        look_at += Duration::from_secs(60);
        while simulation.now() < look_at && simulation.advance() {}
        let Some(desk) = simulation.handset(steward).and_then(|handset| handset.desk()) else { continue };
        let silent = BTreeSet::from_iter(charter.relays_in_service().filter(|&relay| desk.is_silent(relay)));
        for relay in &silent ^ &known {
            let (minutes, state) =
                (look_at.as_secs() / 60, if silent.contains(&relay) { "silent" } else { "back" });
            println!("{:02}:{:02} {} is {state}", minutes / 60, minutes % 60, charter.relay_name(relay));
        }
        known = silent;
    }

    let (mut all_s, mut upkeep_s) = (0.0, 0.0);
    for frame in simulation.take_stock().record.frames.iter().filter(|it| scenario.is_relay(it.node)) {
        let airtime_s = frame.airtime(&charter.band).as_secs_f64();
        all_s += airtime_s;
        let (mut bytes, mut upkeep_bytes) = (0.0, 0.0);
        for &(usage, count) in &frame.purposes {
            bytes += f64::from(count);
            upkeep_bytes += if usage.purpose == Purpose::Upkeep { count.into() } else { 0.0 };
        }
        upkeep_s += airtime_s * upkeep_bytes / f64::max(bytes, 1.0);
    }
    println!("Relays sent for {all_s:.0} s, of which {upkeep_s:.0} s was upkeep");
    Ok(())
}

//! What a steward costs a market: `steward_at_market SCENARIO SEED AMENDMENTS`.
//!
//! It plays a market day until 11:00, and prints its figures and the relays' airtime since 08:00. Unless `AMENDMENTS` is 0,
//! the steward signs so many from 09:00 on, and issues a notice to all. Every handset then has a charter of its own, which
//! for 3,000 of them takes 6 GiB.

use std::collections::BTreeMap;
use std::error::Error;

use harrow_base::{Duration, Time};
use harrow_charter::stewardship::Change;
use harrow_charter::{HandsetId, MemberId};
use harrow_node::{Notice, Outcome, Request};
use harrow_scenario::{Action, Figures, Record, Scenario, Seen};
use harrow_sim::Simulation;
use harrow_sim::mischief::{Mischief, Prank};
use harrow_steward::desk::Task;

const OPENING: Time = Time::from_secs(8 * 3600);
const FIRST_TASK: Time = Time::from_secs(9 * 3600);
const END: Time = Time::from_secs(11 * 3600);
const TASK_GAP: Duration = Duration::from_secs(60);

/// The shortest first.
fn refusal_waits_s(scenario: &Scenario, record: &Record) -> Vec<u64> {
    let asked = BTreeMap::from_iter(scenario.events.iter().filter_map(|event| match event.action {
        Action::Request(_, Request::Pay(request, _)) => Some((request, event.at)),
        _ => None,
    }));
    let mut waits_s = Vec::from_iter(record.history.iter().filter_map(|(at, seen)| match seen {
        Seen::Notice(Notice::Shown { request, outcome: Outcome::Refused }) => {
            Some(at.since(asked[request]).as_secs())
        }
        _ => None,
    }));
    waits_s.sort_unstable();
    waits_s
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, seed, amendments] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a scenario's folder, a seed and a number of amendments".into());
    };
    let mut scenario = Scenario::load(folder.as_ref(), Some(seed.parse()?))?;
    scenario.events.retain(|event| event.at < END);
    scenario.end = END;
    scenario.appoint_steward(HandsetId(0), 0);

    let (charter, mut tasks) = (&scenario.charter, Vec::new());
    for member in (0..amendments.parse()?).map(MemberId) {
        let limit = u64::try_from(i128::from(charter.member(member).credit_limit) + 1)?.try_into()?;
        tasks.push(Task::Amend(Change::Limit { member, limit }));
    }
    let body = "The ford at the mill is closed until Friday. Use the top road.".into();
    tasks.extend((!tasks.is_empty()).then_some(Task::Announce { village: None, body }));
    let desk = scenario.handset_of(charter.handset(HandsetId(0)).members[0]);
    let pranks =
        (0..tasks.len()).map(|it| (FIRST_TASK + TASK_GAP * it as u32, desk, Prank::Task(it))).collect();
    let mut simulation = Simulation::new(&scenario, Mischief { pranks, tasks, ..Mischief::default() }, ());
    while simulation.advance() {}

    let run = simulation.take_stock();
    println!("{}", Figures::of(&scenario, &run.record));
    run.troubles.iter().for_each(|trouble| println!("{trouble}"));
    let mut each = vec![0.0; charter.relays.len()];
    for frame in run.record.frames.iter().filter(|it| it.at >= OPENING && scenario.is_relay(it.node)) {
        each[frame.node.index()] += frame.airtime(&charter.band).as_secs_f64();
    }
    let (all, most) = (each.iter().sum::<f64>(), each.into_iter().fold(0.0, f64::max));
    println!("Relays sent for {all:.0} s since the opening, and the busiest for {most:.1} s");
    let waits_s = refusal_waits_s(&scenario, &run.record);
    let [p50, p90, max] =
        [50, 90, 100].map(|it| waits_s.get(waits_s.len().saturating_sub(1) * it / 100).unwrap_or(&0));
    println!("{} refusals took {p50} s at the median, {p90} s at p90 and {max} s at most", waits_s.len());
    let edition = simulation.handset(desk).ok_or("the desk is off")?.charter().edition();
    let handsets = || scenario.node_ids().filter_map(|node| simulation.handset(node));
    let current = handsets().filter(|handset| handset.charter().edition() == edition).count();
    let noticed = handsets().filter(|handset| !handset.notices().is_empty()).count();
    println!("{current} handsets hold all {edition} amendments, and {noticed} a notice");
    Ok(())
}

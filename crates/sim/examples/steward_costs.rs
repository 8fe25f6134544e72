//! What a steward costs a valley: `steward_costs SCENARIO [HOURS]`.
//!
//! With `HOURS`, it plays so many hours of the scenario without a steward and with one, and then has the
//! steward audit them. Without, it does each of the steward's tasks in an otherwise idle valley. Every
//! handset then has a charter of its own, which for 3,000 of them takes 6 GiB.

use harrow_base::{Duration, Time};
use harrow_charter::keys::{Card, Secret, Words};
use harrow_charter::stewardship::Change;
use harrow_charter::{Amount, HandsetId, MemberId};
use harrow_scenario::{Figures, NodeId, Scenario, Sent};
use harrow_sim::Simulation;
use harrow_sim::mischief::{Mischief, Prank};
use harrow_steward::desk::Task;

const HOUR: Duration = Duration::from_secs(3600);
/// By then the desk's first round of reports is over.
const FIRST_TASK: Time = Time::from_secs(3 * 3600);
const AUDIT_HOURS_MAX: u32 = 48;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let folder = arguments.next().expect("name a scenario's folder");
    let mut scenario = Scenario::load(folder.as_ref(), None).expect("a sound scenario");
    let hours = arguments.next().map(|hours| hours.parse().expect("a number of hours"));
    let trade_ends = Time::ZERO + HOUR * hours.unwrap_or(0);
    scenario.events.retain(|event| event.at < trade_ends);
    scenario.end = trade_ends + HOUR * AUDIT_HOURS_MAX;
    let without = scenario.clone();
    scenario.appoint_steward(HandsetId(0), 3);
    match hours {
        Some(_) => busy(&without, &scenario, trade_ends + HOUR),
        None => idle(&scenario),
    }
}

fn desk(scenario: &Scenario) -> NodeId {
    scenario.handset_of(scenario.charter.handset(HandsetId(0)).members[0])
}

fn start(scenario: &Scenario, tasks: Vec<(Time, Task)>) -> Simulation<'_, ()> {
    let pranks =
        tasks.iter().zip(0..).map(|((at, _), place)| (*at, desk(scenario), Prank::Task(place))).collect();
    let tasks = tasks.into_iter().map(|(_, task)| task).collect();
    Simulation::new(scenario, Mischief { pranks, tasks, is_warm: true, ..Mischief::default() }, ())
}

fn play_until(simulation: &mut Simulation<()>, until: Time) {
    while simulation.now() < until {
        simulation.advance();
    }
}

/// In seconds since `from`: of all relays together, and of the one that sent most.
fn airtime(scenario: &Scenario, simulation: &mut Simulation<()>, from: Time) -> (f64, f64) {
    let mut each = vec![0.0; scenario.charter.relays.len()];
    let frames = simulation.take_stock().record.frames;
    for frame in frames.iter().filter(|frame: &&Sent| frame.at >= from && scenario.is_relay(frame.node)) {
        each[frame.node.index()] += frame.airtime(&scenario.charter.band).as_secs_f64();
    }
    (each.iter().sum(), each.into_iter().fold(0.0, f64::max))
}

fn idle(scenario: &Scenario) {
    let (charter, someone) = (&scenario.charter, MemberId(100));
    let (vacancy, home) = charter.vacancies().next().expect("there are vacancies");
    let (name, application) = ("Newcomer".into(), Words([1; 32]).apply());
    let body = || "The ford at the mill is closed until Friday. Use the top road.".to_string();
    let (relay, card) = (charter.witnesses(someone)[0], Card::of(&Secret::from_seed(&[2; 32])));
    let tasks = [
        ("nothing", None),
        ("a freeze", Some(Task::Amend(Change::Freeze { member: someone, is_frozen: true }))),
        (
            "an admission",
            Some(Task::Amend(Change::Admit { member: vacancy, name, limit: Amount::ZERO, application })),
        ),
        ("a notice to all", Some(Task::Announce { village: None, body: body() })),
        ("a notice to a village", Some(Task::Announce { village: Some(home), body: body() })),
        ("a round of reports", Some(Task::AskForReports)),
        ("a replacement", Some(Task::Amend(Change::Replace { relay, card }))),
    ];
    let times = || (0..).map(|place| FIRST_TASK + HOUR * place);
    let timed = times().zip(&tasks).filter_map(|(at, (_, task))| Some((at, task.clone()?)));
    let mut simulation = start(scenario, timed.collect());
    for (at, (name, _)) in times().zip(&tasks) {
        play_until(&mut simulation, at + Duration::from_secs(300));
        let edition = simulation.handset(desk(scenario)).expect("it is on").charter().edition();
        let relays = scenario.node_ids().filter_map(|node| simulation.relay(node));
        let relays = relays.filter(|relay| relay.charter().edition() == edition).count();
        play_until(&mut simulation, at + HOUR - Duration::from_secs(60));
        let (all, most) = airtime(scenario, &mut simulation, at);
        let handsets = || scenario.node_ids().filter_map(|node| simulation.handset(node));
        let current = handsets().filter(|handset| handset.charter().edition() == edition).count();
        let noticed = handsets().filter(|handset| !handset.notices().is_empty()).count();
        println!(
            "{name}: {all:.0} s of relay airtime in the hour, at most {most:.1} s. Up to date: {relays} relays \
             after 5 min, {current} handsets after the hour. {noticed} handsets hold a notice"
        );
    }
}

fn busy(without: &Scenario, with: &Scenario, until: Time) {
    let mut simulation = start(without, Vec::new());
    play_until(&mut simulation, until);
    println!("Without a steward:\n{}", Figures::of(without, &simulation.take_stock().record));
    let mut simulation = start(with, vec![(until, Task::Audit)]);
    play_until(&mut simulation, until);
    println!("With one:\n{}", Figures::of(with, &simulation.take_stock().record));
    let audit = |simulation: &Simulation<()>| simulation.handset(desk(with))?.desk()?.audit(&with.charter);
    while simulation.now() < with.end && audit(&simulation).is_none_or(|audit| !audit.is_finished) {
        simulation.advance();
    }
    let (audit, (all, most)) =
        (audit(&simulation).expect("it has begun"), airtime(with, &mut simulation, until));
    println!(
        "The audit: {} payments in {} min, in order: {}. Relays sent for {all:.0} s meanwhile, and one for {most:.0} s",
        audit.payments.len(),
        simulation.now().since(until).as_secs() / 60,
        audit.is_in_order()
    );
}

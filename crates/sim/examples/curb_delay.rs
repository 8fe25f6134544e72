//! How long a freeze takes behind a run of admissions: `curb_delay RELAYS ADMISSIONS GAP_S [SEEDS]`.
//!
//! In each drawn valley the steward admits so many members, `GAP_S` apart, and then freezes the member who lives
//! furthest away: at once, ten minutes later or an hour later. That member tries to pay five minutes after the freeze.

use harrow_base::Time;
use harrow_charter::keys::Words;
use harrow_charter::stewardship::Change;
use harrow_charter::{Amount, HandsetId, MemberId};
use harrow_scenario::Scenario;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_sim::Simulation;
use harrow_sim::mischief::{Mischief, Prank};
use harrow_steward::desk::Task;
use rayon::prelude::*;

/// By then the desk's first round of reports is over.
const FIRST_S: u64 = 2 * 3600;
const WATCHED_S: u64 = 48 * 3600;
const PROBE_S: u64 = 300;
const MEASURES: [&str; 5] = [
    "three witnesses refuse",
    "all seven refuse",
    "the desk says so",
    "the payer is told",
    "every relay has the log",
];

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().expect("a number")));
    let [relays, admissions, gap_s, ref rest @ ..] = numbers[..] else {
        panic!("give RELAYS ADMISSIONS GAP_S")
    };
    let seeds = 1..=rest.first().copied().unwrap_or(8);
    let cases = Vec::from_iter(seeds.flat_map(|seed| [1, 600, 3600].map(|later_s| (seed, later_s))));
    let runs: Vec<_> = cases
        .par_iter()
        .map(|&(seed, later_s)| play(seed, relays as usize, admissions, gap_s, later_s))
        .collect();
    println!("{} of {} frozen accounts paid", runs.iter().filter(|it| it.0).count(), runs.len());
    for (place, name) in MEASURES.iter().enumerate() {
        let mut times = Vec::from_iter(runs.iter().map(|it| it.1[place]).zip(&cases));
        times.sort();
        let [median, p90, (worst, case)] = [50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]);
        println!("{name}: median {} s, p90 {} s, worst {worst} s at {case:?}", median.0, p90.0);
    }
}

/// Whether the frozen account paid, and the seconds from the freeze to each of the measures.
fn play(seed: u64, relays: usize, admissions: u64, gap_s: u64, later_s: u64) -> (bool, [u64; 5]) {
    let recipe =
        Recipe { relays, members: relays, handsets: relays, payments: 0, texts: 0, ..Recipe::HAMLET };
    let (mut draft, frozen_s) = (recipe.draw(seed), FIRST_S + admissions * gap_s + later_s);
    let charter = Scenario::found(&draft).expect("a drawn valley is sound").charter;
    let home = |member| charter.handset(charter.member(member).handset).home;
    let km = |member| charter.survey.km(home(member), home(MemberId(0)));
    let far =
        charter.directory().map(|it| it.0).max_by(|&a, &b| km(a).total_cmp(&km(b))).expect("it has members");
    let (payer, payee) = (charter.member(far).name.to_owned(), "m0".into());
    let probe = Verb::Pay { id: "probe".into(), payer, payee, amount: 1, handset: None };
    draft.events = vec![Line { t: (frozen_s + PROBE_S) as f64, verb: probe }];
    draft.members[far.index()].credit_limit = 5000;
    draft.settings.end_s = (frozen_s + WATCHED_S) as f64;
    let mut scenario = Scenario::found(&draft).expect("a drawn valley is sound");
    scenario.appoint_steward(HandsetId(0), admissions as usize);

    let admit = |(n, (member, _))| {
        let (name, application) =
            (format!("New {n}"), Words(core::array::from_fn(|it| u64::to_be_bytes(n)[it % 8])).apply());
        (FIRST_S + n * gap_s, Change::Admit { member, name, limit: Amount::ZERO, application })
    };
    let changes = (0..admissions).zip(scenario.charter.vacancies()).map(admit);
    let (desk, mut mischief) =
        (scenario.handset_of(MemberId(0)), Mischief { is_warm: true, ..Mischief::default() });
    for (at_s, change) in changes.chain([(frozen_s, Change::Freeze { member: far, is_frozen: true })]) {
        mischief.pranks.push((Time::from_secs(at_s), desk, Prank::Task(mischief.tasks.len())));
        mischief.tasks.push(Task::Amend(change));
    }

    let (mut simulation, mut times) = (Simulation::new(&scenario, mischief, ()), [WATCHED_S; 5]);
    for since_s in (5..600).step_by(5).chain((600..WATCHED_S).step_by(60)) {
        while simulation.now() < Time::from_secs(frozen_s + since_s) && simulation.advance() {}
        let held =
            |relay: harrow_charter::RelayId| simulation.relay(relay.into()).expect("it is on").charter();
        let refusing = charter.witnesses(far).iter().filter(|&&seat| held(seat).is_frozen(far)).count();
        let steward = simulation.handset(desk).expect("it is on");
        let (log, desk) = (steward.charter().amendments(), steward.desk().expect("it is the steward's"));
        let is_in_force = desk.progress(&log[admissions as usize], steward.charter()).is_in_force;
        let is_level = charter.relays_in_service().all(|relay| held(relay).amendments().len() == log.len());
        for (time, holds) in
            times.iter_mut().zip([refusing >= 3, refusing == 7, is_in_force, false, is_level])
        {
            *time = if holds { since_s.min(*time) } else { *time };
        }
        if is_in_force && is_level && since_s > 3600 {
            break;
        }
    }
    let run = simulation.take_stock();
    let fates = Fates::of(&scenario, &run.record);
    times[3] = fates.payments[0].told.map_or(WATCHED_S, |(at, _)| at.as_secs() - frozen_s);
    (fates.payments[0].arrived.is_some(), times)
}

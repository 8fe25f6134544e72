//! What the steward waits for, and what that costs in airtime: `at_the_desk RELAYS ADMISSIONS GAP_S [SEEDS]`.
//!
//! In each drawn valley the desk restarts. Three hours later it changes a limit, and an hour after that it admits so many
//! members, `GAP_S` apart. After one more gap it freezes the member who lives furthest away.

use harrow_base::Time;
use harrow_charter::keys::Words;
use harrow_charter::stewardship::Change;
use harrow_charter::{Amount, HandsetId, MemberId};
use harrow_node::Handset;
use harrow_scenario::draw::Recipe;
use harrow_scenario::{NodeId, Scenario};
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::{Happening, Simulation, Watcher};
use harrow_steward::desk::Task;
use rayon::prelude::*;

const HOUR: u64 = 3600;
const RESTART_S: u64 = 3 * HOUR;
const LIMIT_S: u64 = 6 * HOUR;
const FIRST_S: u64 = 7 * HOUR;
const MEASURES: [&str; 8] = [
    "from a start until the desk is ready",
    "airtime of the desk until then",
    "airtime of all relays until then",
    "airtime of the desk in the half hour of a new limit",
    "airtime of all relays in that half hour",
    "from the first admission to its welcome code",
    "from each admission to its welcome code",
    "from the freeze until it is in force",
];

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().expect("a number")));
    let [relays, admissions, gap_s, ref rest @ ..] = numbers[..] else {
        panic!("give RELAYS ADMISSIONS GAP_S")
    };
    let seeds = 1..=rest.first().copied().unwrap_or(8);
    let runs: Vec<_> =
        seeds.into_par_iter().map(|seed| play(seed, relays as usize, admissions, gap_s)).collect();
    for (place, name) in MEASURES.iter().enumerate() {
        let mut all = Vec::from_iter(runs.iter().flat_map(|it| it[place].iter().copied()));
        all.sort_by(f64::total_cmp);
        let [median, p90, worst] = [50, 90, 100].map(|it| all[(all.len() - 1) * it / 100]);
        println!("{name}: median {median:.1} s, p90 {p90:.1} s, worst {worst:.1} s");
    }
}

/// When the desk was ready after its restart, could let each amendment out, and showed the freeze in force.
#[derive(Default)]
struct Diary {
    ready_at: Option<Time>,
    decided_at: Vec<Time>,
    in_force_at: Option<Time>,
}

impl Watcher for Diary {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}

    fn inspect(&mut self, now: Time, _: NodeId, handset: &Handset, _: Time) {
        let (Some(desk), charter) = (handset.desk(), handset.charter()) else { return };
        if desk.is_ready() && now > Time::from_secs(RESTART_S) {
            self.ready_at.get_or_insert(now);
        }
        self.decided_at.resize(charter.edition() as usize, now);
        let freeze = charter.amendments().last().filter(|it| matches!(it.change, Change::Freeze { .. }));
        if freeze.is_some_and(|it| desk.progress(it, charter).is_in_force) {
            self.in_force_at.get_or_insert(now);
        }
    }
}

fn play(seed: u64, relays: usize, admissions: u64, gap_s: u64) -> [Vec<f64>; 8] {
    let recipe =
        Recipe { relays, members: relays, handsets: relays, payments: 0, texts: 0, ..Recipe::HAMLET };
    let (mut draft, frozen_s) = (recipe.draw(seed), FIRST_S + admissions * gap_s);
    (draft.events, draft.settings.end_s) = (Vec::new(), (frozen_s + 48 * HOUR) as f64);
    let mut scenario = Scenario::found(&draft).expect("a drawn valley is sound");
    scenario.appoint_steward(HandsetId(0), admissions as usize);
    let (charter, node) = (&scenario.charter, scenario.handset_of(MemberId(0)));
    let home = |member| charter.handset(charter.member(member).handset).home;
    let km = |member| charter.survey.km(home(member), home(MemberId(0)));
    let far =
        charter.directory().map(|it| it.0).max_by(|&a, &b| km(a).total_cmp(&km(b))).expect("it has members");

    let admit = |(n, (member, _))| {
        let (name, words) =
            (format!("Newcomer {n}"), Words(core::array::from_fn(|it| u64::to_be_bytes(n)[it % 8])));
        (FIRST_S + n * gap_s, Change::Admit { member, name, limit: Amount::ZERO, application: words.apply() })
    };
    let raised = Change::Limit { member: far, limit: 9_000_000.try_into().expect("it is an amount") };
    let changes = [(LIMIT_S, raised)].into_iter().chain((0..admissions).zip(charter.vacancies()).map(admit));
    let pranks = vec![(Time::from_secs(RESTART_S), node, Prank::Reboot)];
    let mut mischief = Mischief { pranks, is_warm: true, ..Mischief::default() };
    for (at_s, change) in changes.chain([(frozen_s, Change::Freeze { member: far, is_frozen: true })]) {
        mischief.pranks.push((Time::from_secs(at_s), node, Prank::Task(mischief.tasks.len())));
        mischief.tasks.push(Task::Amend(change));
    }

    let mut simulation = Simulation::new(&scenario, mischief, Diary::default());
    while simulation.watcher().in_force_at.is_none() {
        assert!(simulation.now() < scenario.end, "valley {seed} waits for good");
        simulation.advance();
    }
    let diary = simulation.watcher();
    let since = |at: Time, from_s: u64| at.as_secs_f64() - from_s as f64;
    let ready = since(diary.ready_at.expect("it has signed"), RESTART_S);
    let welcome = |n: u64| since(diary.decided_at[n as usize + 1], FIRST_S + n * gap_s);
    let welcomes = Vec::from_iter((0..admissions).map(welcome));
    let frozen = since(diary.in_force_at.expect("it is"), frozen_s);

    let frames = simulation.take_stock().record.frames;
    let airtime = |from_s: u64, span_s: f64, of_desk: bool| {
        let span = from_s as f64..from_s as f64 + span_s;
        let sent = frames.iter().filter(|it| span.contains(&it.at.as_secs_f64()));
        let own = sent.filter(|it| if of_desk { it.node == node } else { scenario.is_relay(it.node) });
        vec![own.map(|it| it.airtime(&charter.band).as_secs_f64()).sum()]
    };
    [
        vec![ready],
        airtime(RESTART_S, ready, true),
        airtime(RESTART_S, ready, false),
        airtime(LIMIT_S, 1800.0, true),
        airtime(LIMIT_S, 1800.0, false),
        welcomes[..1].into(),
        welcomes,
        vec![frozen],
    ]
}

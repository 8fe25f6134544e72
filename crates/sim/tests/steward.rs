//! A steward at work in a small valley, over the simulated radio.

use harrow_base::Time;
use harrow_charter::keys::{Card, Secret};
use harrow_charter::stewardship::Change;
use harrow_charter::{Charter, HandsetId, MemberId, RelayId};
use harrow_node::Handset;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Draft, NodeId, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::swarm::{Trial, replay_command};
use harrow_steward::desk::{Task, Verdict};
use rayon::prelude::*;

const STEWARD: MemberId = MemberId(0);
const BEN: MemberId = MemberId(1);
const QUIET: Recipe = Recipe { relays: 18, members: 12, payments: 0, texts: 0, ..Recipe::HAMLET };

fn scenario(events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    let events = events.into_iter().map(|(t, verb)| Line { t: t as f64, verb }).collect();
    let mut draft = Draft { events, ..QUIET.draw(1) };
    draft.sort_events();
    draft.settings.end_s += draft.events.last().map_or(0.0, |line| line.t);
    let mut scenario = Scenario::found(&draft).unwrap();
    scenario.appoint_steward(HandsetId(0), 0);
    scenario
}

fn play<'a>(scenario: &'a Scenario, tasks: &[(u64, Task)], until_s: u64) -> Simulation<'a, ()> {
    let prank = |(place, (at, _)): (usize, &(u64, Task))| {
        (Time::from_secs(*at), scenario.handset_of(STEWARD), Prank::Task(place))
    };
    let (pranks, tasks) =
        (tasks.iter().enumerate().map(prank).collect(), tasks.iter().map(|it| it.1.clone()).collect());
    let mut simulation =
        Simulation::new(scenario, Mischief { pranks, tasks, is_warm: true, ..Mischief::default() }, ());
    while simulation.now() < Time::from_secs(until_s) {
        simulation.advance();
    }
    simulation
}

fn handset<'a>(scenario: &Scenario, simulation: &'a Simulation<()>, member: MemberId) -> &'a Handset {
    simulation.handset(scenario.handset_of(member)).unwrap()
}

fn village(charter: &Charter, member: MemberId) -> &str {
    &charter.survey.site(charter.handset(charter.member(member).handset).home).village
}

fn limit(hundredths: u64) -> Task {
    Task::Amend(Change::Limit { member: BEN, limit: hundredths.try_into().unwrap() })
}

#[test]
fn the_promises_hold_while_a_steward_admits_curbs_moves_and_replaces_in_a_storm() {
    let play = |seed| {
        let failures = Trial::draw_with(seed, true).play(()).failures;
        (!failures.is_empty())
            .then(|| format!("{}\n  replay: {} --steward", failures.join("\n"), replay_command(seed)))
    };
    let failures: Vec<_> = (1..=40u64).into_par_iter().filter_map(play).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn a_notice_reaches_most_of_those_that_it_is_for_and_nobody_else() {
    let scenario = scenario([]);
    let charter = &scenario.charter;
    let far = charter
        .directory()
        .map(|(id, _)| id)
        .find(|&id| village(charter, id) != village(charter, STEWARD))
        .unwrap();
    let to_village = Task::Announce {
        village: Some(charter.handset(charter.member(far).handset).home),
        body: "ford".into(),
    };
    let to_all = Task::Announce { village: None, body: "market".into() };
    let simulation = play(&scenario, &[(100, to_all), (400, to_village)], 900);
    let has =
        |member, body| handset(&scenario, &simulation, member).notices().iter().any(|it| it.body == body);
    let (villagers, others): (Vec<_>, Vec<_>) =
        charter.directory().map(|(id, _)| id).partition(|&id| village(charter, id) == village(charter, far));
    assert!(
        3 * charter.directory().filter(|&(id, _)| has(id, "market")).count() >= 2 * charter.members.len()
    );
    assert!(villagers.iter().any(|&id| has(id, "ford")) && !others.iter().any(|&id| has(id, "ford")));
}

#[test]
fn the_map_shows_each_relay_that_answers_and_which_one_does_not() {
    let scenario = scenario([(1, Verb::Off { node: "r4".into() })]);
    let simulation = play(&scenario, &[(10, Task::AskForReports)], 1200);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    for relay in (0..QUIET.relays).map(RelayId::at) {
        let is_well = desk
            .report(relay)
            .is_some_and(|(_, it)| it.is_awake && (50..=100).contains(&it.airtime_left_percent));
        assert_eq!((is_well, desk.awaits(relay)), (relay != RelayId(4), relay == RelayId(4)), "{relay:?}");
        // The clocks are right to two seconds, so each pair is within four.
        let is_on_time =
            desk.vitals(relay).map(|it| it.clock_ahead_s()).map(|[least, most]| least <= 4 && most >= -4);
        assert_eq!(is_on_time, is_well.then_some(true), "{relay:?}");
    }
}

#[test]
fn an_audit_adds_up_and_names_the_witness_that_lacks_a_payment_until_it_has_caught_up() {
    let founded = scenario([]).charter;
    let asleep = founded.witnesses(STEWARD)[0];
    let node = || founded.relay_name(asleep).to_string();
    let pay =
        Verb::Pay { id: "p".into(), payer: "m0".into(), payee: "m1".into(), amount: 500, handset: None };
    let events = [(10, Verb::Pause { node: node() }), (100, pay), (600, Verb::Resume { node: node() })];

    // It stops again before it can be asked a second time.
    let stopped = scenario(events.iter().cloned().chain([(1250, Verb::Pause { node: node() })]));
    let simulation = play(&stopped, &[(700, Task::Audit)], 10_000);
    let steward = handset(&stopped, &simulation, STEWARD);
    let audit = steward.desk().unwrap().audit(steward.charter()).unwrap();
    assert!(audit.is_finished && audit.findings.is_empty() && !audit.is_in_order());
    assert_eq!((audit.balances[&STEWARD], audit.balances[&BEN]), (-500, 500));
    let dissent: Vec<_> =
        audit.witnesses.into_iter().filter(|it| it.2 != Verdict::Agrees).map(|it| (it.1, it.2)).collect();
    assert_eq!(dissent, [(asleep, Verdict::Disagrees { claims: 0, proven: 1 })]);

    let scenario = scenario(events);
    let simulation = play(&scenario, &[(700, Task::Audit)], 3000);
    let steward = handset(&scenario, &simulation, STEWARD);
    let audit = steward.desk().unwrap().audit(steward.charter()).unwrap();
    assert!(audit.is_finished && audit.is_in_order());
}

#[test]
fn a_desk_with_an_empty_disk_signs_nothing_until_it_has_its_own_amendments_back() {
    let scenario =
        scenario([(600, Verb::Destroy { node: "h0".into() }), (700, Verb::Recover { handset: "h0".into() })]);
    let mut simulation = play(&scenario, &[(10, limit(1)), (701, limit(2)), (2000, limit(3))], 3000);
    let troubles = simulation.take_stock().troubles;
    assert!(matches!(&troubles[..], [only] if only.contains("have yet to confirm")), "{troubles:?}");
    for relay in (0..QUIET.relays as u32).map(|relay| simulation.relay(NodeId(relay)).unwrap()) {
        assert_eq!(
            (relay.charter().edition(), relay.charter().member(BEN).credit_limit.hundredths()),
            (2, 3)
        );
    }
}

#[test]
fn a_second_seat_of_a_ward_cannot_change_until_the_first_has_caught_up() {
    let scenario = scenario([]);
    let replace = |seat: usize, key| {
        let card = Card::of(&Secret::from_seed(&[key; 32]));
        Task::Amend(Change::Replace { relay: scenario.charter.witnesses(BEN)[seat], card })
    };
    let mut simulation =
        play(&scenario, &[(10, replace(0, 1)), (1200, replace(1, 2)), (1300, replace(0, 3))], 1400);
    let troubles = simulation.take_stock().troubles;
    assert!(
        matches!(&troubles[..], [only] if only.contains("one relay of a ward at a time")),
        "{troubles:?}"
    );
    assert_eq!(handset(&scenario, &simulation, STEWARD).charter().edition(), 2);
}

#[test]
fn an_audit_brings_forward_what_the_wards_have_closed_their_books_on() {
    const WEEK_S: u64 = 7 * 86_400;
    let pay = |number: u64| Verb::Pay {
        id: format!("p{number}"),
        payer: "m0".into(),
        payee: "m1".into(),
        amount: 5,
        handset: None,
    };
    let payments = (0..40).map(|number| (300 * number, pay(number))).chain([(WEEK_S, pay(40))]);
    let scenario = scenario(payments);
    // The first audit leaves the desk with some of the certificates that are later dropped.
    let simulation =
        play(&scenario, &[(3000, Task::Audit), (WEEK_S + 4 * 3600, Task::Audit)], WEEK_S + 6 * 3600);
    let steward = handset(&scenario, &simulation, STEWARD);
    let audit = steward.desk().unwrap().audit(steward.charter()).unwrap();
    assert!(audit.is_in_order(), "{audit:?}");
    assert_eq!((audit.brought_forward[&BEN], audit.payments.len(), audit.balances[&BEN]), (195, 2, 205));
}

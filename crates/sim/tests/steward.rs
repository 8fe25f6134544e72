//! A steward at work in a small valley, over the simulated radio.

#[path = "steward/books.rs"]
mod books;
#[path = "steward/bypass.rs"]
mod bypass;
#[path = "steward/copies.rs"]
mod copies;
#[path = "steward/curbs.rs"]
mod curbs;
#[path = "steward/fetching.rs"]
mod fetching;
#[path = "steward/health.rs"]
mod health;
#[path = "steward/idle.rs"]
mod idle;
#[path = "steward/lost_desks.rs"]
mod lost_desks;
#[path = "steward/neighbours.rs"]
mod neighbours;
#[path = "steward/office.rs"]
mod office;
#[path = "steward/posers.rs"]
mod posers;
#[path = "steward/reach.rs"]
mod reach;
#[path = "steward/releases.rs"]
mod releases;
#[path = "steward/repair.rs"]
mod repair;
#[path = "steward/roll_call.rs"]
mod roll_call;
#[path = "steward/two_desks.rs"]
mod two_desks;
#[path = "steward/wires.rs"]
mod wires;

use harrow_base::Time;
use harrow_base::disk::Disk;
use harrow_charter::keys::{Card, Secret, Words};
use harrow_charter::stewardship::{Change, Membership, Move, Successor};
use harrow_charter::{Amount, Charter, HandsetId, MemberId, OpeningBalance, RelayId};
use harrow_node::{Handset, Outcome, Relay};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, NodeId, Scenario};
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::swarm::{Trial, replay_command};
use harrow_sim::{Simulation, successor_seed};
use harrow_steward::NOTICES_MAX;
use harrow_steward::desk::{Audit, Departure, Passage, Task, Verdict};
use rayon::prelude::*;

const STEWARD: MemberId = MemberId(0);
const BEN: MemberId = MemberId(1);
const NEWCOMER: MemberId = MemberId(11);
const QUIET: Recipe = Recipe { relays: 18, members: 12, payments: 0, texts: 0, ..Recipe::HAMLET };
const HOUR: u64 = 3600;
const DAY: u64 = 24 * HOUR;

fn scenario(events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    scenario_in(QUIET.draw(1), events)
}

fn scenario_in(valley: Draft, events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    with_vacancies(valley, 0, events)
}

fn with_vacancies(valley: Draft, per_spot: usize, events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    let events = events.into_iter().map(|(t, verb)| Line { t: t as f64, verb }).collect();
    let mut draft = Draft { events, ..valley };
    draft.sort_events();
    draft.settings.end_s = (10 * DAY) as f64;
    let mut scenario = Scenario::found(&draft).unwrap();
    scenario.appoint_steward(HandsetId(0), per_spot);
    scenario
}

fn mischief(scenario: &Scenario, tasks: &[(u64, Task)]) -> Mischief {
    let prank = |(place, (at, _)): (usize, &(u64, Task))| {
        (Time::from_secs(*at), scenario.handset_of(STEWARD), Prank::Task(place))
    };
    let (pranks, tasks) =
        (tasks.iter().enumerate().map(prank).collect(), tasks.iter().map(|it| it.1.clone()).collect());
    Mischief { pranks, tasks, is_warm: true, ..Mischief::default() }
}

fn play<'a>(scenario: &'a Scenario, tasks: &[(u64, Task)], until_s: u64) -> Simulation<'a, ()> {
    let mut simulation = Simulation::new(scenario, mischief(scenario, tasks), ());
    play_on(&mut simulation, until_s);
    simulation
}

fn play_on(simulation: &mut Simulation<()>, until_s: u64) {
    while simulation.now() < Time::from_secs(until_s) && simulation.advance() {}
}

/// Gives the desk these tasks, and returns what it turned down.
fn refusals(scenario: &Scenario, tasks: &[(u64, Task)]) -> Vec<String> {
    play(scenario, tasks, tasks.last().unwrap().0 + 60).take_stock().troubles
}

fn restart_desk(at: u64, error_s: f64) -> [(u64, Verb); 3] {
    let node = || "h0".to_string();
    [
        (at, Verb::Off { node: node() }),
        (at + 1, Verb::Clock { node: node(), error_s }),
        (at + 60, Verb::On { node: node() }),
    ]
}

fn lose_desk(at: u64) -> [(u64, Verb); 2] {
    [(at, Verb::Destroy { node: "h0".into() }), (at + 100, Verb::Recover { handset: "h0".into() })]
}

fn deaths(at: u64, relays: &[RelayId], charter: &Charter) -> Vec<(u64, Verb)> {
    relays.iter().map(|&relay| (at, Verb::Off { node: charter.relay_name(relay).into() })).collect()
}

fn replace(relay: RelayId, key: u8) -> Task {
    Task::Amend(Change::Replace { relay, card: Card::of(&Secret::from_seed(&[key; 32])) })
}

fn admit(member: MemberId) -> Task {
    let application = Words([7; 32]).apply();
    Task::Amend(Change::Admit { member, name: "Ivy".into(), limit: Amount::ZERO, application })
}

fn freeze(member: MemberId) -> Task {
    Task::Amend(Change::Freeze { member, is_frozen: true })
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

/// A member with no credit is paid a coin, and is to pay it on twenty minutes later.
#[test]
fn a_payee_who_lacked_amendments_has_the_certificate_soon_after_fetching_them() {
    assert_eq!(Trial::draw_with(223, true).play(()).failures, [""; 0]);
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

/// The desk is out of reach for three hours, in which it is given two notices and restarts. Relays take none after six.
#[test]
fn a_notice_outlives_a_restart_and_a_later_notice_and_is_not_called_sent_until_it_is() {
    for (hours, is_sent) in [(3, true), (8, false)] {
        let charter = scenario([]).charter;
        let relays = || charter.relays_in_service().map(|relay| charter.relay_name(relay).to_string());
        let outage = relays()
            .flat_map(|node| [(1, Verb::Off { node: node.clone() }), (hours * HOUR, Verb::On { node })]);
        let scenario = scenario(outage.chain(restart_desk(HOUR, 0.0)));
        let announce = |body: &str| Task::Announce { village: None, body: body.into() };
        let simulation = play(&scenario, &[(10, announce("ford")), (1800, announce("market"))], 11 * HOUR);
        let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
        assert_eq!(Vec::from_iter(desk.notices().map(|(_, it)| it == Passage::Sent)), [is_sent; 2]);
        let heard =
            charter.directory().skip(1).map(|(id, _)| handset(&scenario, &simulation, id).notices().len());
        assert_eq!(heard.max(), Some(if is_sent { 2 } else { 0 }));
    }
}

/// While no relay is on, the desk restarts with its clock a day ahead. One notice was waiting, and another is given.
#[test]
fn no_notice_is_dated_or_given_up_by_a_clock_that_no_relay_has_borne_out() {
    let charter = scenario([]).charter;
    let relays = charter.relays_in_service().map(|relay| charter.relay_name(relay).to_string());
    let outage = relays.flat_map(|node| [(1, Verb::Off { node: node.clone() }), (HOUR, Verb::On { node })]);
    let scenario = scenario(outage.chain(restart_desk(300, DAY as f64)));
    let announce = |body: &str| Task::Announce { village: None, body: body.into() };
    let mut simulation = play(&scenario, &[(10, announce("ford")), (1800, announce("market"))], 4 * HOUR);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    assert_eq!(Vec::from_iter(desk.notices().map(|(_, it)| it)), [Passage::Sent]);
    assert!(simulation.take_stock().troubles.concat().contains("has not had the date"));
}

/// Relays and handsets take a notice under a number that they know for the same one.
#[test]
fn a_notice_is_not_numbered_after_one_that_was_dated_ahead() {
    let scenario = scenario(set_clocks(1, DAY as f64).chain(set_clocks(2 * HOUR, 0.0)));
    let announce = |body: &str| Task::Announce { village: None, body: body.into() };
    let simulation = play(&scenario, &[(HOUR, announce("ahead")), (4 * HOUR, announce("after"))], 5 * HOUR);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    let issued = Vec::from_iter(desk.notices().map(|(it, _)| (it.body.as_str(), u64::from(it.issued_s))));
    assert!(matches!(issued[..], [("after", on), ("ahead", later)] if on + DAY / 2 < later), "{issued:?}");
}

/// The relays and the desk restart with clocks that are so far ahead.
fn set_clocks(at: u64, error_s: f64) -> impl Iterator<Item = (u64, Verb)> {
    let charter = scenario([]).charter;
    let relays =
        Vec::from_iter(charter.relays_in_service().map(|relay| charter.relay_name(relay).to_string()));
    relays.into_iter().chain(["h0".to_string()]).flat_map(move |node| {
        let node = || node.clone();
        [
            (at, Verb::Off { node: node() }),
            (at + 1, Verb::Clock { node: node(), error_s }),
            (at + 60, Verb::On { node: node() }),
        ]
    })
}

/// The same, but the desk's own clock stays right.
fn set_relays_clocks(at: u64, error_s: f64) -> impl Iterator<Item = (u64, Verb)> {
    set_clocks(at, error_s).filter(|(_, verb)| !matches!(verb, Verb::Clock { node, .. } if node == "h0"))
}

#[test]
fn no_notice_is_signed_under_a_date_that_only_the_relays_give() {
    let scenario = scenario(set_relays_clocks(1, 75.0 * DAY as f64));
    let mut simulation =
        play(&scenario, &[(HOUR, Task::Announce { village: None, body: "ford".into() })], 2 * HOUR);
    assert_eq!(handset(&scenario, &simulation, STEWARD).desk().unwrap().notices().count(), 0);
    assert!(simulation.take_stock().troubles.concat().contains("disagree about the date"));
}

/// More are issued than a handset or the desk keeps.
#[test]
fn a_notice_is_kept_though_the_date_has_gone_back_behind_all_that_are() {
    let (count, gap) = (NOTICES_MAX as u64 + 2, HOUR / 3);
    let back = 4 * HOUR + count * gap;
    let scenario = scenario(set_clocks(1, 50.0 * DAY as f64).chain(set_clocks(back, 0.0)));
    let announce = |body: &str| Task::Announce { village: None, body: body.into() };
    let ahead = (0..count).map(|n| (2 * HOUR + n * gap, announce("ahead")));
    let simulation = play(
        &scenario,
        &Vec::from_iter(ahead.chain([(back + 6 * HOUR, announce("after"))])),
        back + 9 * HOUR,
    );
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    let heard = handset(&scenario, &simulation, BEN).notices();
    assert_eq!((heard.len(), desk.notices().count()), (NOTICES_MAX, NOTICES_MAX));
    assert!(heard[0].body == "after" && desk.notices().any(|(it, _)| it.body == "after"));
}

#[test]
fn the_map_shows_each_relay_that_answers_and_which_one_does_not() {
    let scenario = scenario([(1, Verb::Off { node: "r4".into() })]);
    let simulation = play(&scenario, &[(10, Task::AskForReports)], 1200);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    for relay in (0..QUIET.relays).map(RelayId::at) {
        let is_well = desk
            .report(relay)
            .is_some_and(|(_, it)| it.has_caught_up() && (50..=100).contains(&it.airtime_left_percent));
        assert_eq!((is_well, desk.awaits(relay)), (relay != RelayId(4), relay == RelayId(4)), "{relay:?}");
        // The clocks are right to two seconds, so each pair is within four.
        let is_on_time =
            desk.vitals(relay).map(|it| it.clock_ahead_s()).map(|[least, most]| least <= 4 && most >= -4);
        assert_eq!(is_on_time, is_well.then_some(true), "{relay:?}");
    }
}

#[test]
fn an_audit_adds_up_and_shows_the_witness_that_lacks_a_payment_as_behind_until_it_has_caught_up() {
    let founded = scenario([]).charter;
    // Being asked makes a witness catch up, so only its first answer shows it as behind. The nearest one's is not lost.
    let km = |relay: &RelayId| founded.survey.km(founded.handset(HandsetId(0)).home, (*relay).into());
    let asleep = founded.witnesses(STEWARD).iter().copied().min_by(|a, b| km(a).total_cmp(&km(b))).unwrap();
    let node = || founded.relay_name(asleep).to_string();
    let pay =
        Verb::Pay { id: "p".into(), payer: "m0".into(), payee: "m1".into(), amount: 500, handset: None };

    let woken_at = 600;
    let events = [(10, Verb::Pause { node: node() }), (100, pay), (woken_at, Verb::Resume { node: node() })];

    // It stops again before it can be asked a second time.
    let stopped = scenario(events.iter().cloned().chain([(1250, Verb::Pause { node: node() })]));
    let mut simulation = play(&stopped, &[(700, Task::Audit)], 10_000);
    // A run ends once the money has settled, whatever the desk is doing.
    while simulation.now() < Time::from_secs(10_000) {
        simulation.advance();
    }
    let steward = handset(&stopped, &simulation, STEWARD);
    let audit = steward.desk().unwrap().audit(steward.charter()).unwrap();
    assert!(audit.is_finished && audit.findings.is_empty() && audit.is_in_order());
    assert_eq!((audit.balances[&STEWARD], audit.balances[&BEN]), (-500, 500));
    let dissent: Vec<_> =
        audit.witnesses.into_iter().filter(|it| it.2 != Verdict::Agrees).map(|it| (it.1, it.2)).collect();
    assert_eq!(dissent, [(asleep, Verdict::Behind)]);

    let scenario = scenario(events);
    let simulation = play(&scenario, &[(700, Task::Audit)], woken_at + 2400);
    let steward = handset(&scenario, &simulation, STEWARD);
    let audit = steward.desk().unwrap().audit(steward.charter()).unwrap();
    assert!(audit.is_in_order() && audit.witnesses.iter().all(|it| it.2 == Verdict::Agrees));
    let claim = (founded.member(STEWARD).ward, asleep, Verdict::Disagrees { claims: 2, proven: 1 });
    assert!(!Audit { witnesses: vec![claim], ..audit }.is_in_order());
}

fn audit_at(scenario: &Scenario, at_s: u64) -> Audit {
    let simulation = play(scenario, &[(at_s, Task::Audit)], at_s + 8 * HOUR);
    let steward = handset(scenario, &simulation, STEWARD);
    steward.desk().unwrap().audit(steward.charter()).filter(|it| it.is_finished).unwrap()
}

#[test]
fn a_finished_audit_is_kept_through_a_restart_of_the_desk() {
    let payment = (100, pay(1, STEWARD, BEN, 500));
    let audit = audit_at(&scenario([payment].into_iter().chain(restart_desk(4 * HOUR, 0.0))), 700);
    assert!(audit.is_in_order());
    assert_eq!((audit.payments.len(), audit.balances[&BEN]), (1, 500));
}

#[test]
fn an_opening_balance_can_be_spent_and_an_opening_debt_uses_up_credit() {
    let (mut valley, debtor) = (QUIET.draw(1), MemberId(2));
    valley.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    let payments = [(BEN, 1701), (BEN, 1700), (debtor, 301), (debtor, 300)];
    let events = (1..).zip(payments).map(|(n, (payer, sum))| (300 * n, pay(n, payer, STEWARD, sum)));
    let mut scenario = scenario_in(valley, events);
    let opening = |hundredths| OpeningBalance { hundredths, kept_for: None };
    std::sync::Arc::make_mut(&mut scenario.charter).openings =
        [(BEN, opening(700)), (debtor, opening(-700))].into_iter().collect();
    let audit = audit_at(&scenario, HOUR);
    assert!(audit.is_in_order());
    assert_eq!([STEWARD, BEN, debtor].map(|it| audit.balances[&it]), [2000, -1000, -1000]);
}

fn pay(id: u64, payer: MemberId, payee: MemberId, amount: u64) -> Verb {
    let [payer, payee] = [payer, payee].map(|it| format!("m{}", it.0));
    Verb::Pay { id: format!("p{id}"), payer, payee, amount, handset: None }
}

/// A member who shares no witness with the steward.
fn stranger(charter: &Charter) -> MemberId {
    let shares_none =
        |it: &MemberId| charter.witnesses(*it).iter().all(|it| !charter.witnesses(STEWARD).contains(it));
    charter.directory().map(|it| it.0).find(shares_none).unwrap()
}

#[test]
fn an_audit_that_has_not_heard_a_ward_is_incomplete_and_accuses_nobody_of_passing_their_limit() {
    let mut valley = Recipe { relays: 40, members: 24, ..QUIET }.draw(1);
    valley.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    let charter = Scenario::found(&valley).unwrap().charter;
    let stranger = stranger(&charter);
    let trade = [(100, pay(0, stranger, STEWARD, 500)), (HOUR, pay(1, STEWARD, stranger, 1500))];
    assert!(audit_at(&scenario_in(valley.clone(), trade.clone()), 3 * HOUR).is_in_order());

    let silence = deaths(2 * HOUR, charter.witnesses(stranger), &charter);
    let audit = audit_at(&scenario_in(valley, trade.into_iter().chain(silence)), 3 * HOUR);
    assert_eq!((audit.is_complete, audit.is_in_order(), audit.findings), (false, false, vec![]));
}

/// The far ward is read last, so the first pass finds its member spending takings that the near ward had yet to certify.
#[test]
fn an_audit_during_trade_goes_round_again_and_accuses_nobody_who_spent_fresh_takings() {
    let mut valley = Recipe { relays: 40, members: 24, ..QUIET }.draw(1);
    let charter = Scenario::found(&valley).unwrap().charter;
    let stranger = stranger(&charter);
    valley.members.iter_mut().for_each(|member| member.credit_limit = 100_000);
    valley.members[stranger.index()].credit_limit = 0;
    let neighbour =
        charter.directory().find(|&(id, it)| id != stranger && it.ward == charter.member(stranger).ward);
    let trade = (0..12).flat_map(|round| {
        let (at, neighbour) = (100 + 600 * round, neighbour.unwrap().0);
        [
            (at, pay(2 * round, STEWARD, stranger, 100)),
            (at + 300, pay(2 * round + 1, stranger, neighbour, 100)),
        ]
    });
    let audit = audit_at(&scenario_in(valley, trade), 1200);
    assert_eq!((audit.is_in_order(), audit.findings), (true, vec![]));
}

/// To a desk whose clock is behind, every batch looks as one does that its clerk has dated ahead.
#[test]
fn an_audit_that_is_begun_before_the_desk_has_the_time_still_gathers_every_payment() {
    let trade = (0..200).map(|id| (100 + 120 * id, pay(id, BEN, MemberId(2), 1)));
    let audit = audit_at(&scenario(trade.chain(restart_desk(8 * HOUR, -1e6))), 8 * HOUR + 70);
    assert_eq!((audit.is_in_order(), audit.payments.len()), (true, 200));
}

#[test]
fn a_desk_with_an_empty_disk_signs_nothing_until_it_has_its_own_amendments_back() {
    let scenario = scenario(lose_desk(600));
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

fn in_force(scenario: &Scenario, simulation: &Simulation<()>) -> Vec<bool> {
    let steward = handset(scenario, simulation, STEWARD);
    let (desk, charter) = (steward.desk().unwrap(), steward.charter());
    charter.amendments().iter().map(|it| desk.progress(it, charter).is_in_force).collect()
}

#[test]
fn a_steward_can_force_a_handover_that_too_few_relays_are_left_to_decide() {
    let charter = scenario([]).charter;
    let seats = *charter.witnesses(STEWARD);
    let others = Vec::from_iter(charter.relays_in_service().filter(|it| !seats[..3].contains(it)));
    let scenario = scenario(deaths(1, &others, &charter));
    let heir = Successor::sign(charter.member(BEN).handset, &Secret::from_seed(&[9; 32]), &charter);
    let tasks = [(10, Task::Amend(Change::HandOver(heir))), (HOUR, Task::Proceed), (2 * HOUR, Task::Force)];
    let mut simulation = play(&scenario, &tasks, 2 * HOUR - 600);
    assert_eq!(handset(&scenario, &simulation, STEWARD).charter().edition(), 0);
    play_on(&mut simulation, 3 * HOUR);
    assert_eq!(handset(&scenario, &simulation, STEWARD).charter().edition(), 1);
    assert_eq!(simulation.take_stock().troubles, [""; 0]);
}

/// The desk is given these tasks out of reach, and is backed up. A blank desk signs `rival` under the first of their
/// numbers, and then the backup is put in its place and signs a limit. Returns what the handset turned down.
/// The last member's number is a vacancy.
fn restore_over_a_used_number(
    queued: &[Task],
    rival: Task,
    requests: impl IntoIterator<Item = (u64, Verb)>,
) -> Vec<String> {
    let charter = scenario([]).charter;
    let home = charter.survey.site(charter.handset(HandsetId(0)).home).name.clone();
    let node = || "h0".to_string();
    let events = [
        (1, Verb::Cut { sites: vec![home] }),
        (600, Verb::Backup { node: node() }),
        (750, Verb::Heal),
        (5 * HOUR, Verb::Off { node: node() }),
        (5 * HOUR + 1, Verb::Restore { node: node() }),
        (5 * HOUR + 60, Verb::On { node: node() }),
    ];
    let scenario = scenario(events.into_iter().chain(lose_desk(700)).chain(requests));
    let mut founding = Charter::clone(&scenario.charter);
    let vacancy = founding.members.at_mut(NEWCOMER.index());
    (vacancy.name, vacancy.key) = (String::new(), Secret::from_seed(&[0; 32]).enrol().key);
    let queued = queued.iter().map(|task| (10, task.clone()));
    let tasks = Vec::from_iter(queued.chain([(3 * HOUR, rival.clone()), (10 * HOUR, limit(3))]));
    let mischief = Mischief { founding: Some(founding.into()), ..mischief(&scenario, &tasks) };
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_on(&mut simulation, 12 * HOUR);
    for relay in (0..QUIET.relays as u32).map(|relay| simulation.relay(NodeId(relay)).unwrap()) {
        let log =
            Vec::from_iter(relay.charter().amendments().iter().map(|it| Task::Amend(it.change.clone())));
        assert_eq!(log, [rival.clone(), limit(3)]);
    }
    simulation.take_stock().troubles
}

#[test]
fn a_desk_from_a_backup_with_a_queued_change_signs_again_though_that_number_has_been_used() {
    let charter = scenario([]).charter;
    let (home, ward) = (charter.handset(HandsetId(0)).home, charter.member(STEWARD).ward);
    let room = Task::Amend(Change::MakeRoom { home, ward, count: 1 });
    let heir = Successor::sign(charter.member(BEN).handset, &Secret::from_seed(&[9; 32]), &charter);
    let handover = Task::Amend(Change::HandOver(heir));
    for queued in [
        vec![limit(1)],
        vec![room, admit(MemberId::at(QUIET.members)), freeze(BEN)],
        vec![handover],
        vec![limit(2)],
    ] {
        assert_eq!(restore_over_a_used_number(&queued, limit(2), []), [""; 0], "{queued:?}");
    }
}

/// The newcomer's number goes to someone else, so a payment or a text that named it would be for the wrong member.
#[test]
fn a_desk_neither_pays_nor_writes_to_someone_whose_admission_is_not_decided() {
    let name = || scenario([]).charter.member(NEWCOMER).name.to_owned();
    let pay = Verb::Pay { id: "p".into(), payer: "m0".into(), payee: name(), amount: 1, handset: None };
    let text = Verb::Text { id: "t".into(), sender: "m0".into(), recipient: name(), body: "Welcome".into() };
    let application = Words([8; 32]).apply();
    let other = Change::Admit { member: NEWCOMER, name: "Joe".into(), limit: Amount::ZERO, application };
    let refusals =
        restore_over_a_used_number(&[admit(NEWCOMER)], Task::Amend(other), [(20, pay), (21, text)]);
    assert!(
        refusals.len() == 2 && refusals.iter().all(|it| it.contains("not in the directory")),
        "{refusals:?}"
    );
}

#[test]
fn a_freeze_a_lower_limit_or_a_move_is_in_force_only_once_all_seven_witnesses_hold_it() {
    let charter = scenario([]).charter;
    let node = || charter.relay_name(charter.witnesses(BEN)[6]).to_string();
    let scenario = scenario([(1, Verb::Off { node: node() }), (2 * HOUR, Verb::On { node: node() })]);
    let new_key = Task::Amend(Change::Move(Move::sign(BEN, 1, &scenario.member_words(BEN), &charter)));
    let tasks = [(10, freeze(BEN)), (20, limit(1)), (30, limit(2)), (40, new_key)];
    let mut simulation = play(&scenario, &tasks, HOUR);
    assert_eq!(in_force(&scenario, &simulation), [false, false, true, false]);
    play_on(&mut simulation, 5 * HOUR);
    assert_eq!(in_force(&scenario, &simulation), [true; 4]);
}

/// The first member of a shared handset is moved, and does not enter their words. The handset hears of that at once,
/// or is off at the time, or restarts afterwards.
#[test]
fn a_housemate_still_pays_and_writes_when_the_handsets_first_member_has_been_moved() {
    let valley = || Recipe { handsets: 8, ..QUIET }.draw(1);
    let founded = scenario_in(valley(), []);
    let mut households = founded.charter.handsets.iter().enumerate().skip(1);
    let (shared, household) = households.find(|(_, it)| it.members.len() > 1).unwrap();
    let (moved, housemate) = (household.members[0], household.members[1]);
    let new_key =
        Task::Amend(Change::Move(Move::sign(moved, 1, &founded.member_words(moved), &founded.charter)));
    let (node, own, other) = (|| format!("h{shared}"), || format!("m{}", housemate.0), || "m0".to_string());
    for off in [None, Some(1), Some(HOUR)] {
        let mut events = vec![
            (2 * HOUR, Verb::Pay { id: "p".into(), payer: own(), payee: other(), amount: 1, handset: None }),
            (
                2 * HOUR,
                Verb::Text { id: "t".into(), sender: own(), recipient: other(), body: "Hello".into() },
            ),
        ];
        let restart = |at| [(at, Verb::Off { node: node() }), (HOUR + 60, Verb::On { node: node() })];
        events.extend(off.into_iter().flat_map(restart));
        let scenario = scenario_in(valley(), events);
        let simulation = play(&scenario, &[(10, new_key.clone())], 4 * HOUR);
        let steward = handset(&scenario, &simulation, STEWARD);
        assert_eq!([steward.takings().len(), steward.inbox().len()], [1, 1], "off at {off:?}");
    }
}

/// The handset is deaf for longer than the desk calls it, and has nothing of its own to send but the receipt.
#[test]
fn and_is_paid_though_the_handset_missed_that_move_and_has_not_restarted() {
    let valley = || Recipe { handsets: 8, ..QUIET }.draw(1);
    let founded = scenario_in(valley(), []);
    let mut households = founded.charter.handsets.iter().enumerate().skip(1);
    let (shared, household) = households.find(|(_, it)| it.members.len() > 1).unwrap();
    let (moved, payee) = (household.members[0], format!("m{}", household.members[1].0));
    let new_key = Move::sign(moved, 1, &founded.member_words(moved), &founded.charter);
    let node = || format!("h{shared}");
    let pay = Verb::Pay { id: "p".into(), payer: "m0".into(), payee, amount: 1, handset: None };
    let events =
        [(1, Verb::Pause { node: node() }), (6 * HOUR, Verb::Resume { node: node() }), (7 * HOUR, pay)];
    let scenario = scenario_in(valley(), events);
    let mut simulation = play(&scenario, &[(10, Task::Amend(Change::Move(new_key)))], 10 * HOUR);
    let run = simulation.take_stock();
    assert_eq!(Fates::of(&scenario, &run.record).payments[0].told.map(|it| it.1), Some(Outcome::Completed));
}

/// The steward enters their words before any relay has the move, so no relay knows the key that the handset then has.
#[test]
fn the_stewards_own_move_leaves_a_handset_that_already_has_the_new_key() {
    let scenario = scenario(restart_desk(11, 0.0));
    let new_key = Move::sign(STEWARD, 1, &scenario.member_words(STEWARD), &scenario.charter);
    let mut mischief =
        mischief(&scenario, &[(10, Task::Amend(Change::Move(new_key))), (2 * HOUR, freeze(BEN))]);
    mischief.pranks.insert(1, (Time::from_secs(20), scenario.handset_of(STEWARD), Prank::Refit));
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_on(&mut simulation, 3 * HOUR);
    assert_eq!(in_force(&scenario, &simulation), [true; 2]);
}

#[test]
fn a_freeze_stops_a_thief_and_holds_up_no_amendment_while_a_witness_is_dead() {
    let founded = scenario([]);
    let (charter, dead) = (&founded.charter, founded.charter.witnesses(BEN)[6]);
    let node = || charter.relay_name(dead).to_string();
    let spot = charter.survey.site(charter.handset(charter.member(BEN).handset).home).name.clone();
    let (payer, payee, handset) = ("m1".into(), "m0".into(), Some("thief".into()));
    let events = [
        (1, Verb::Destroy { node: node() }),
        (HOUR, Verb::Clone { member: "m1".into(), handset: "thief".into(), spot }),
        (HOUR + 1, Verb::Pay { id: "theft".into(), payer, payee, amount: 100, handset }),
        (6 * HOUR + 20, Verb::On { node: node() }),
    ];
    let scenario = scenario(events.into_iter().chain(restart_desk(2 * HOUR, 0.0)));
    let card = Card::of(&Secret::from_seed(&successor_seed(&scenario, dead)));
    let replacement = Task::Amend(Change::Replace { relay: dead, card });
    let tasks = [(10, freeze(BEN)), (4 * HOUR, limit(1_000_000)), (6 * HOUR, replacement)];
    let mut mischief = mischief(&scenario, &tasks);
    mischief.pranks.push((Time::from_secs(6 * HOUR + 10), dead.into(), Prank::Refit));
    let mut simulation = Simulation::new(&scenario, mischief, ());

    play_on(&mut simulation, 5 * HOUR);
    assert_eq!(in_force(&scenario, &simulation), [false, true]);
    let steward = self::handset(&scenario, &simulation, STEWARD);
    let (desk, amended) = (steward.desk().unwrap(), steward.charter());
    assert_eq!(desk.progress(&amended.amendments()[0], amended).witnesses, 6);

    play_on(&mut simulation, 9 * HOUR);
    assert_eq!(in_force(&scenario, &simulation), [true; 3]);
    let run = simulation.take_stock();
    let theft = &Fates::of(&scenario, &run.record).payments[0];
    assert_eq!((theft.arrived, theft.told.map(|it| it.1)), (None, Some(Outcome::Refused)));
}

#[test]
fn a_desk_whose_clock_was_once_ahead_can_freeze_an_account_after_its_next_start() {
    let starts = [restart_desk(HOUR, (365 * DAY) as f64), restart_desk(6 * HOUR, 0.0)];
    assert_eq!(refusals(&scenario(starts.concat()), &[(8 * HOUR, freeze(BEN))]), [""; 0]);
}

#[test]
fn a_desk_that_has_restarted_can_replace_the_dead_relays_of_its_own_ward() {
    let charter = scenario([]).charter;
    let seats = *charter.witnesses(STEWARD);
    let mishaps = |dead: usize| {
        scenario(deaths(HOUR, &seats[7 - dead..], &charter).into_iter().chain(restart_desk(6 * HOUR, 0.0)))
    };
    let replacement = (8 * HOUR, replace(seats[6], 1));
    let [proceed, force] = [Task::Proceed, Task::Force].map(|word| (7 * HOUR, word));
    for (dead, tasks) in [(2, vec![]), (3, vec![proceed.clone()]), (4, vec![force])] {
        let scenario = mishaps(dead);
        let mut simulation = play(&scenario, &[tasks, vec![replacement.clone()]].concat(), 10 * HOUR);
        assert_eq!(simulation.relay(seats[0].into()).unwrap().charter().edition(), 1, "with {dead} dead");
        assert_eq!(simulation.take_stock().troubles, [""; 0]);
    }
    // They may only be cut off, and have decided an amendment. The steward must say that it is not so.
    assert_eq!(refusals(&mishaps(3), std::slice::from_ref(&replacement)).len(), 1);
    assert_eq!(refusals(&mishaps(4), &[proceed, replacement]).len(), 1);
}

#[test]
fn two_new_relays_that_have_both_died_do_not_block_each_others_replacement() {
    let founded = scenario([]);
    let [.., first, second] = *founded.charter.witnesses(STEWARD);
    let lives = [(first, HOUR), (second, 4 * HOUR)];
    let destroyed =
        lives.map(|(relay, at)| (at - 10, Verb::Destroy { node: founded.charter.relay_name(relay).into() }));
    let started =
        lives.map(|(relay, at)| (at + 20, Verb::On { node: founded.charter.relay_name(relay).into() }));
    let died = deaths(7 * HOUR, &[first, second], &founded.charter);
    let scenario = scenario([&destroyed[..], &started, &died, &lose_desk(8 * HOUR)].concat());

    let successor = |relay| Card::of(&Secret::from_seed(&successor_seed(&scenario, relay)));
    let seated =
        lives.map(|(relay, at)| (at, Task::Amend(Change::Replace { relay, card: successor(relay) })));
    let mut mischief = mischief(&scenario, &[&seated[..], &[(12 * HOUR, replace(second, 1))]].concat());
    mischief.pranks.extend(lives.map(|(relay, at)| (Time::from_secs(at + 10), relay.into(), Prank::Refit)));
    mischief.pranks.sort_by_key(|&(at, ..)| at);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_on(&mut simulation, 13 * HOUR);
    assert_eq!(simulation.take_stock().troubles, [""; 0]);
}

/// No new relay can catch up with three peers alone, so the steward has to overrule the wait for it.
#[test]
fn a_ward_with_four_relays_dead_pays_again_once_two_of_them_are_replaced() {
    let founded = scenario([]);
    let dead = &founded.charter.witnesses(STEWARD)[3..];
    let node = |relay| founded.charter.relay_name(relay).to_string();
    let pay = |id: &str| Verb::Pay {
        id: id.into(),
        payer: "m0".into(),
        payee: "m1".into(),
        amount: 100,
        handset: None,
    };
    let seated = [(dead[0], 2 * HOUR), (dead[1], 4 * HOUR)];
    let mut events = vec![(600, pay("before")), (5 * HOUR, pay("after"))];
    events.extend(dead.iter().map(|&relay| (HOUR, Verb::Destroy { node: node(relay) })));
    events.extend(seated.map(|(relay, at)| (at + 20, Verb::On { node: node(relay) })));
    let scenario = scenario(events);

    let successor = |relay| Card::of(&Secret::from_seed(&successor_seed(&scenario, relay)));
    let tasks = seated.map(|(relay, at)| {
        [(at - 10, Task::Force), (at, Task::Amend(Change::Replace { relay, card: successor(relay) }))]
    });
    let mut mischief = mischief(&scenario, &tasks.concat());
    mischief.pranks.extend(seated.map(|(relay, at)| (Time::from_secs(at + 10), relay.into(), Prank::Refit)));
    mischief.pranks.sort_by_key(|&(at, ..)| at);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_on(&mut simulation, 8 * HOUR);
    let run = simulation.take_stock();
    assert_eq!(run.troubles, [""; 0]);
    assert!(Fates::of(&scenario, &run.record).payments.iter().all(|it| it.arrived.is_some()));
}

#[test]
fn a_second_seat_of_a_ward_cannot_change_until_the_first_has_caught_up() {
    let scenario = scenario([]);
    let replace = |seat: usize, key| replace(scenario.charter.witnesses(BEN)[seat], key);
    let mut simulation =
        play(&scenario, &[(10, replace(0, 1)), (1200, replace(1, 2)), (1300, replace(0, 3))], 1400);
    let troubles = simulation.take_stock().troubles;
    assert!(
        matches!(&troubles[..], [only] if only.contains("one relay of a ward at a time")),
        "{troubles:?}"
    );
    assert_eq!(handset(&scenario, &simulation, STEWARD).draft_charter().edition(), 2);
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
    assert_eq!((audit.brought_forward[&BEN], audit.payments.len(), audit.balances[&BEN]), (200, 1, 205));
}

/// It has little airtime then, and must not bury its questions under their own repeats.
#[test]
fn a_desk_that_restarts_in_a_valley_of_seventy_relays_can_sign_within_the_hour() {
    let valley = Recipe { relays: 70, members: 70, handsets: 70, ..QUIET }.draw(1);
    let scenario = scenario_in(valley, restart_desk(HOUR, 0.0));
    assert_eq!(refusals(&scenario, &[(2 * HOUR, freeze(BEN))]), [""; 0]);
}

/// The other stories start warm, as no real node does.
#[test]
fn after_a_real_start_the_steward_curbs_replaces_and_audits() {
    let pay = |at, id: &str, payer: &str| {
        (at, Verb::Pay { id: id.into(), payer: payer.into(), payee: "m3".into(), amount: 1, handset: None })
    };
    let mut valley = QUIET.draw(1);
    valley.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    let scenario = scenario_in(
        valley,
        [pay(60, "early", "m1"), pay(4 * HOUR, "frozen", "m1"), pay(4 * HOUR, "free", "m2")],
    );
    let relay = scenario.charter.witnesses(BEN)[0];
    let card = Card::of(&Secret::from_seed(&successor_seed(&scenario, relay)));
    let tasks = [
        (HOUR, freeze(BEN)),
        (2 * HOUR, Task::Amend(Change::Replace { relay, card })),
        (6 * HOUR, Task::Audit),
    ];
    let mut mischief = Mischief { is_warm: false, ..mischief(&scenario, &tasks) };
    let refit = [Prank::Refit, Prank::Damage, Prank::Reboot]
        .map(|prank| (Time::from_secs(2 * HOUR + 1), relay.into(), prank));
    mischief.pranks.splice(2..2, refit);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_on(&mut simulation, 12 * HOUR);

    let steward = handset(&scenario, &simulation, STEWARD);
    let (desk, charter) = (steward.desk().unwrap(), steward.charter());
    assert_eq!(
        Vec::from_iter(charter.amendments().iter().map(|it| desk.progress(it, charter).is_in_force)),
        [true; 2]
    );
    let audit = desk.audit(charter).unwrap();
    assert!(audit.is_finished && audit.findings.is_empty(), "{:?}", audit.findings);
    assert_eq!([1, 2, 3].map(|member| audit.balances[&MemberId(member)]), [-1, -1, 2]);
}

/// For an hour the steward's handset is as short of airtime as any other, with its own payments and texts.
fn jam(events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    let jam =
        Recipe { members: 120, handsets: 120, minutes: 60, payments: 1200, texts: 1500, faults: 0, ..QUIET };
    let mut draft = jam.draw(2);
    draft.events.extend(events.into_iter().map(|(t, verb)| Line { t: t as f64, verb }));
    draft.sort_events();
    let mut scenario = Scenario::found(&draft).unwrap();
    scenario.appoint_steward(HandsetId(0), 0);
    scenario
}

#[test]
fn a_freeze_leaves_the_desk_within_the_hour_in_a_jam() {
    let scenario = jam([]);
    let simulation = play(&scenario, &[(2400, freeze(BEN))], 2400 + HOUR);
    let steward = handset(&scenario, &simulation, STEWARD);
    assert!(steward.charter().is_frozen(BEN));
}

/// Its own payments leave it no airtime in hand until the jam is over, which takes seven hours.
#[test]
fn a_desk_that_starts_in_a_jam_signs_without_waiting_for_the_end_of_it() {
    assert_eq!(refusals(&jam(restart_desk(1800, 0.0)), &[(1800 + 2 * HOUR, freeze(BEN))]), [""; 0]);
}

/// Each request used to begin the count of unanswered questions again.
#[test]
fn a_steward_who_keeps_asking_for_reports_does_not_keep_the_desk_waiting_for_three_dead_relays() {
    let charter = scenario([]).charter;
    let dead = deaths(1, &charter.witnesses(STEWARD)[4..], &charter);
    let scenario = scenario(dead.into_iter().chain(restart_desk(HOUR, 0.0)));
    let asking = (HOUR + 120..3 * HOUR).step_by(120).map(|at| (at, Task::AskForReports));
    assert_eq!(
        refusals(
            &scenario,
            &Vec::from_iter(asking.chain([(3 * HOUR, Task::Proceed), (3 * HOUR + 1, freeze(BEN))]))
        ),
        [""; 0]
    );
}

/// The payer's ward is out of touch with the desk from before Ben begins to leave until the fourth hour.
#[test]
fn a_leaving_is_not_in_force_while_another_ward_can_still_pay_the_member() {
    let mut valley = Recipe { handsets: 40, members: 40, relays: 24, ..QUIET }.draw(1);
    valley.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    let charter = scenario_in(valley.clone(), []).charter;
    let ward = charter.wards.iter().find(|ward| !ward.members.contains(&BEN)).unwrap();
    let payer = charter.member(ward.members[0]);
    let villages = Vec::from_iter(ward.members.iter().map(|&it| village(&charter, it)));
    let spots =
        charter.survey.sites[charter.relays.len()..].iter().filter(|it| villages.contains(&&*it.village));
    let seats = ward.seats.iter().map(|&relay| charter.survey.site(relay.into()));
    let sites = seats.chain(spots).map(|site| site.name.clone()).collect();
    let pay = Verb::Pay {
        id: "p".into(),
        payer: payer.name.to_owned(),
        payee: "m1".into(),
        amount: 300,
        handset: None,
    };
    let scenario = scenario_in(valley, [(1, Verb::Cut { sites }), (2 * HOUR, pay), (4 * HOUR, Verb::Heal)]);
    let leave = Task::Amend(Change::Membership { member: BEN, membership: Membership::Leaving });
    let state = |simulation: &Simulation<()>| {
        let steward = handset(&scenario, simulation, STEWARD);
        let (desk, charter) = (steward.desk().unwrap(), steward.charter());
        (desk.departure(BEN), desk.progress(&charter.amendments()[0], charter).is_in_force)
    };
    let mut simulation = play(&scenario, &[(10, leave)], 3 * HOUR);
    let while_cut = state(&simulation);
    play_on(&mut simulation, 10 * HOUR);
    assert_eq!(state(&simulation), (Some(Departure::Settled { balance: 300 }), true));
    assert_eq!(while_cut, (Some(Departure::Checking { wards_left: 1 }), false));

    let [leave, stay] = [Membership::Leaving, Membership::Staying]
        .map(|membership| Task::Amend(Change::Membership { member: BEN, membership }));
    let simulation = play(&scenario, &[(10, leave), (HOUR, stay)], 3 * HOUR);
    assert_eq!(
        in_force(&scenario, &simulation),
        [false; 2],
        "nor is its undoing, which that ward must hear too"
    );
}

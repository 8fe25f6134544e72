//! What the desk does without the steward: audits by itself, and a deputy's taking over.

use harrow_steward::desk::TaskError;

use super::*;

const DEPUTYS_SEED: [u8; 32] = [9; 32];

/// Ben is named the deputy at once. The steward and then the deputy are given these tasks.
fn with_deputy<'a>(
    scenario: &'a Scenario,
    stewards: &[(u64, Task)],
    deputys: &[(u64, Task)],
) -> Simulation<'a, ()> {
    let (charter, ben) = (&scenario.charter, scenario.handset_of(BEN));
    let deputy = Successor::sign(charter.member(BEN).handset, &Secret::from_seed(&DEPUTYS_SEED), charter);
    let tasks = [&[(10, Task::Amend(Change::Deputy(Some(deputy))))], stewards, deputys].concat();
    let mut mischief = Mischief { heir: Some((ben, DEPUTYS_SEED)), ..mischief(scenario, &tasks) };
    mischief.pranks[1 + stewards.len()..].iter_mut().for_each(|(_, node, _)| *node = ben);
    let mut simulation = Simulation::new(scenario, mischief, ());
    play_on(&mut simulation, 8 * HOUR);
    simulation
}

fn logs(scenario: &Scenario, simulation: &Simulation<()>) -> Vec<Vec<Change>> {
    let relays = scenario.node_ids().filter_map(|node| simulation.relay(node));
    let changes = |relay: &Relay| relay.charter().amendments().iter().map(|it| it.change.clone()).collect();
    let mut logs = Vec::from_iter(relays.map(changes));
    logs.dedup();
    logs
}

/// The deputy's handset was off while the steward signed the last amendment.
#[test]
fn a_deputy_takes_over_from_a_desk_that_is_lost_or_still_at_work_and_uses_no_number_twice() {
    for is_lost in [true, false] {
        let away = [(HOUR, Verb::Off { node: "h1".into() }), (3 * HOUR, Verb::On { node: "h1".into() })];
        let loss = is_lost.then_some((3 * HOUR, Verb::Off { node: "h0".into() }));
        let scenario = scenario(away.into_iter().chain(loss).chain([(DAY, Verb::Audit)]));
        let deputys = [(3 * HOUR + 1, Task::TakeOver), (5 * HOUR, freeze(STEWARD))];
        let mut simulation = with_deputy(&scenario, &[(2 * HOUR, limit(77))], &deputys);
        assert_eq!(simulation.take_stock().troubles, [""; 0]);
        let [log] = &logs(&scenario, &simulation)[..] else { panic!("the relays differ") };
        use Change::*;
        assert!(matches!(log[..], [Deputy(_), Limit { .. }, HandOver(_), Freeze { .. }]), "{log:?}");
        assert!(is_lost || !handset(&scenario, &simulation, STEWARD).desk().unwrap().is_in_office());
    }
}

#[test]
fn a_deputy_who_has_been_dismissed_cannot_though_they_have_not_heard_of_it() {
    let away = [(HOUR, Verb::Off { node: "h1".into() }), (3 * HOUR, Verb::On { node: "h1".into() })];
    let scenario = scenario(away.into_iter().chain([(DAY, Verb::Audit)]));
    let deputys = [(3 * HOUR + 1, Task::TakeOver), (6 * HOUR, Task::TakeOver)];
    let mut simulation = with_deputy(&scenario, &[(2 * HOUR, Task::Amend(Change::Deputy(None)))], &deputys);
    assert_eq!(logs(&scenario, &simulation).concat().len(), 2);
    assert_eq!(handset(&scenario, &simulation, BEN).charter().edition(), 2);
    assert!(simulation.take_stock().troubles.concat().contains(&TaskError::NotTheDeputy.to_string()));
}

#[test]
fn the_desk_audits_by_itself_and_remembers_who_last_traded_when() {
    let pay = Verb::Pay { id: "p".into(), payer: "m1".into(), payee: "m2".into(), amount: 1, handset: None };
    let scenario =
        scenario([(HOUR, pay), (9 * DAY, Verb::Audit)].into_iter().chain(restart_desk(8 * DAY, 0.0)));
    let mut simulation = play(&scenario, &[], 4 * DAY);
    let audit = handset(&scenario, &simulation, STEWARD).desk().unwrap().audit(&scenario.charter).unwrap();
    assert!(audit.is_in_order() && audit.payments.len() == 1);

    play_on(&mut simulation, 9 * DAY);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    assert!(desk.audit(&scenario.charter).unwrap().as_of > audit.as_of);
    assert_eq!([STEWARD, BEN].map(|it| desk.last_trade(it)), [None, Some(audit.payments[0].at)]);
}

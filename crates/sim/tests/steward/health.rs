//! The desk learns of dead relays unasked.

use std::collections::BTreeSet;

use harrow_base::radio::Purpose;
use harrow_node::{Node, Trouble};

use super::*;

/// By then the first round of reports is over.
const DEATH: u64 = 2 * HOUR;

/// A simulation ends once nothing is left to happen, so something is.
fn scenario(events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
    super::scenario(events.into_iter().chain([(9 * DAY, Verb::Audit)]))
}

fn silent(scenario: &Scenario, simulation: &Simulation<()>) -> BTreeSet<RelayId> {
    let desk = handset(scenario, simulation, STEWARD).desk().unwrap();
    scenario.charter.relays_in_service().filter(|&relay| desk.is_silent(relay)).collect()
}

/// The furthest from the desk first.
fn relays(charter: &Charter) -> Vec<RelayId> {
    let km = |&relay: &RelayId| charter.survey.km(charter.handset(HandsetId(0)).home, relay.into());
    let mut relays = Vec::from_iter(charter.relays_in_service());
    relays.sort_by(|a, b| km(b).total_cmp(&km(a)));
    relays
}

#[test]
fn any_dead_relay_is_known_within_an_hour_and_so_is_its_return() {
    let charter = scenario([]).charter;
    relays(&charter).into_par_iter().for_each(|dead| {
        let back = (DEATH + 3 * HOUR, Verb::On { node: charter.relay_name(dead).into() });
        let scenario = scenario(deaths(DEATH, &[dead], &charter).into_iter().chain([back]));
        let mut simulation = play(&scenario, &[], DEATH);
        for (hours, expected) in [(0, None), (1, Some(dead)), (3, Some(dead)), (4, None)] {
            play_on(&mut simulation, DEATH + hours * HOUR);
            assert_eq!(silent(&scenario, &simulation), BTreeSet::from_iter(expected), "{dead:?}, {hours} h");
        }
    });
}

#[test]
fn so_is_a_power_cut_that_takes_the_watchers_too() {
    let charter = scenario([]).charter;
    let dead = &relays(&charter)[..6];
    let scenario = scenario(deaths(DEATH, dead, &charter));
    assert_eq!(silent(&scenario, &play(&scenario, &[], DEATH + HOUR)), dead.iter().copied().collect());
}

#[test]
fn a_desk_that_was_out_of_reach_vouches_for_no_relay_until_the_alarms_have_come() {
    let charter = scenario([]).charter;
    let (dead, home) = (relays(&charter)[0], charter.handset(HandsetId(0)).home);
    let cut = Verb::Cut { sites: vec![charter.survey.site(home).name.clone()] };
    let events =
        deaths(DEATH + HOUR, &[dead], &charter).into_iter().chain([(DEATH, cut), (9 * HOUR, Verb::Heal)]);
    let scenario = scenario(events);
    let mut simulation = play(&scenario, &[], DEATH + HOUR);
    while simulation.now() < Time::from_secs(10 * HOUR) {
        let desk = handset(&scenario, &simulation, STEWARD);
        assert!(
            desk.desk().unwrap().is_silent(dead)
                || !desk.has_news_of(simulation.clock(scenario.handset_of(STEWARD)), dead)
        );
        let next_s = simulation.now().as_secs() + 60;
        play_on(&mut simulation, next_s);
    }
    assert_eq!(silent(&scenario, &simulation), [dead].into());
}

#[test]
fn a_fault_that_comes_and_goes_while_the_desk_is_off_costs_no_airtime_afterwards() {
    let charter = scenario([]).charter;
    let upkeep_at_night = |dead: &[RelayId]| {
        let back = dead.iter().map(|&it| (DEATH + HOUR, Verb::On { node: charter.relay_name(it).into() }));
        let off = (DEATH, Verb::Off { node: charter.handset(HandsetId(0)).name.into() });
        let scenario = scenario(deaths(DEATH, dead, &charter).into_iter().chain(back).chain([off]));
        let frames = play(&scenario, &[], DAY).take_stock().record.frames;
        let late = frames.iter().filter(|it| scenario.is_relay(it.node) && it.at.as_secs() > 12 * HOUR);
        late.filter(|it| it.purposes.iter().any(|(usage, _)| usage.purpose == Purpose::Upkeep)).count()
    };
    let (calm, after_fault) = (upkeep_at_night(&[]), upkeep_at_night(&relays(&charter)[1..2]));
    assert!(after_fault <= calm + calm / 2, "{after_fault} frames, against {calm}");
}

#[test]
fn a_relay_that_hears_nobody_blames_itself_and_not_its_neighbours() {
    let charter = scenario([]).charter;
    let deaf = relays(&charter)[3];
    let scenario = scenario([(DEATH, Verb::Cut { sites: vec![charter.relay_name(deaf).into()] })]);
    let simulation = play(&scenario, &[], DEATH + HOUR);
    let node = deaf.into();
    assert_eq!(simulation.relay(node).unwrap().troubles(simulation.clock(node)), [Trouble::Deaf]);
}

#[test]
fn an_audit_does_not_wait_for_a_witness_that_has_just_died() {
    let charter = scenario([]).charter;
    charter.witnesses(BEN).into_par_iter().for_each(|&dead| {
        let (id, payer, payee) = ("p".into(), "m1".into(), "m2".into());
        let pay = (HOUR, Verb::Pay { id, payer, payee, amount: 1, handset: None });
        let scenario = scenario(deaths(DEATH, &[dead], &charter).into_iter().chain([pay]));
        let mut simulation = play(&scenario, &[(DEATH + 1, Task::Audit)], DEATH + 600);
        let audit = |it: &Simulation<()>| handset(&scenario, it, STEWARD).desk()?.audit(&charter);
        assert_eq!(audit(&simulation).unwrap().payments.len(), 1, "{dead:?}");
        play_on(&mut simulation, DEATH + 2400);
        assert!(audit(&simulation).unwrap().is_in_order(), "{dead:?}");
    });
}

#[test]
fn a_replaced_relay_that_runs_on_its_retired_key_says_so() {
    let scenario = scenario([]);
    let [replaced, other, ..] = *scenario.charter.witnesses(BEN);
    let simulation = play(&scenario, &[(10, replace(replaced, 1))], HOUR);
    let says_so = |relay: RelayId| {
        let (node, now) = (simulation.relay(relay.into()).unwrap(), simulation.clock(relay.into()));
        let troubles = node.troubles(now);
        troubles.iter().any(|it| it.is_own() && it.to_string().contains("its key is retired"))
    };
    assert_eq!([replaced, other].map(says_so), [true, false]);
}

/// Five are wiped, so that they stay behind for as long as the test needs.
#[test]
fn a_relay_is_not_replaced_while_wiped_peers_are_catching_up() {
    let nodes = || (1..=5).map(|seat| format!("m1.w{seat}"));
    let wipes = nodes().flat_map(|it| {
        [Verb::Off { node: it.clone() }, Verb::Wipe { node: it.clone() }, Verb::On { node: it }]
    });
    let scenario = scenario(wipes.map(|verb| (DEATH, verb)));
    let troubles = refusals(&scenario, &[(DEATH + 2 * HOUR, replace(scenario.charter.witnesses(BEN)[6], 1))]);
    assert!(
        matches!(&troubles[..], [only] if only.contains("one relay of a ward at a time")),
        "it was signed: {troubles:?}"
    );
}

/// The two that have only restarted may yet take up a vote against it. The five wiped ones keep them from waking.
#[test]
fn a_freeze_is_not_in_force_while_a_holder_is_waking() {
    let restarts = (1..=7).flat_map(|seat| {
        let node = || format!("m1.w{seat}");
        [
            Some(Verb::Off { node: node() }),
            (seat <= 5).then(|| Verb::Wipe { node: node() }),
            Some(Verb::On { node: node() }),
        ]
    });
    let scenario = scenario(restarts.flatten().map(|verb| (DEATH, verb)));
    let tasks = [(DEATH + HOUR, freeze(BEN)), (DEATH + HOUR + 10, limit(u32::MAX.into()))];
    assert_eq!(in_force(&scenario, &play(&scenario, &tasks, DEATH + 6 * HOUR)), [false, true]);
}

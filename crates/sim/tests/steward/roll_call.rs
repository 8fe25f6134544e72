//! A member asks which of their witnesses are down.

use super::*;

const CALL: u64 = 2 * HOUR;

/// So many of Ben's witnesses are dead. Returns the seats that the call names, and the seconds that it took.
fn call(seed: u64, dead: usize, have_restarted: bool) -> (Vec<usize>, u64) {
    let charter = scenario_in(QUIET.draw(seed), []).charter;
    let dead = &charter.witnesses(BEN)[..dead];
    let restarted = charter.relays_in_service().filter(|it| have_restarted && !dead.contains(it));
    let restart = |relay| {
        let node = || charter.relay_name(relay).to_string();
        [(CALL - 11, Verb::Off { node: node() }), (CALL - 10, Verb::On { node: node() })]
    };
    let events = restarted.flat_map(restart).chain(deaths(HOUR, dead, &charter));
    let scenario =
        scenario_in(QUIET.draw(seed), events.chain([(100, pay(1, BEN, STEWARD, 1)), (DAY, Verb::Audit)]));
    let pranks = vec![(Time::from_secs(CALL), scenario.handset_of(BEN), Prank::CallRoll(BEN))];
    let mut simulation = Simulation::new(&scenario, Mischief { pranks, ..mischief(&scenario, &[]) }, ());
    loop {
        assert!(simulation.advance(), "the call never ended");
        if let Some(call) = handset(&scenario, &simulation, BEN).roll_call().filter(|it| it.is_over()) {
            let silent =
                (0..).zip(call.seats).filter_map(|(seat, (_, is_heard))| (!is_heard).then_some(seat));
            return (silent.collect(), simulation.now().as_secs() - CALL);
        }
    }
}

#[test]
fn a_roll_call_names_no_relay_that_has_just_restarted() {
    let named = Vec::from_iter((1..=12).map(|seed| call(seed, 0, true)));
    assert!(named.iter().all(|(silent, _)| silent.is_empty()), "{named:?}");
}

#[test]
fn it_names_a_dead_one_among_those_and_otherwise_does_so_in_three_minutes() {
    assert_eq!(call(1, 1, true).0, [0]);
    let (silent, took_s) = call(1, 1, false);
    assert!(silent == [0] && took_s <= 240, "{silent:?} after {took_s} s");
}

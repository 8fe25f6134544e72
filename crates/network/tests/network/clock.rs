//! The time by radio.

use harrow_charter::SiteId;
use harrow_network::Trouble;
use harrow_network::wire::{Date, Frame, Load, Report, Speaker};

use crate::Class;
use crate::terrain::{EAST, HAMLET, NODES, RELAYS, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds};

const MONTH_S: i64 = 30 * 24 * HOUR as i64;
/// Reports carry whole seconds.
const ERROR_MAX_S: f64 = 2.0;

fn error_s(valley: &mut Valley, node: usize) -> f64 {
    (valley.with(node, |network, now| network.time(now)).as_secs_f64() - valley.now.as_secs_f64()).abs()
}

#[test]
fn a_handset_that_has_lost_the_date_learns_it_from_the_relays() {
    for_seeds(20, |valley| {
        let handset = resident(WEST, 0);
        valley.restart_with_clock_error(handset, -MONTH_S);
        assert!(!valley.with(handset, |network, _| network.has_time()));
        valley.run(10 * MINUTE);
        assert!(valley.with(handset, |network, _| network.has_time()));
        assert!(error_s(valley, handset) <= ERROR_MAX_S);
    });
}

#[test]
fn a_relay_with_a_wrong_clock_is_put_right_and_misleads_nobody_for_long() {
    for_seeds(12, |valley| {
        let relay = valley.seed as usize % RELAYS;
        valley.restart_with_clock_error(relay, if relay.is_multiple_of(3) { MONTH_S } else { -MONTH_S });
        for _ in 0..12 {
            valley.run(HOUR);
            (0..NODES).for_each(|node| assert!(error_s(valley, node) <= ERROR_MAX_S, "node {node}"));
        }
    });
}

/// Has a node hear a report in a relay's name, with the time so far ahead.
fn tell_time(valley: &mut Valley, node: usize, relay: usize, ahead_s: i64) {
    let date = Date { time_s: (valley.now.as_secs() as i64 + ahead_s) as u32, is_known: true };
    let report =
        Some(Report { date, to_market: None, loads: vec![None; RELAYS - 1], advertisements: Vec::new() });
    let (site, speaker) = (SiteId::at(relay), Speaker::Relay(Load::default()));
    valley.inject_frame(node, &Frame { site, speaker, report, acks: Vec::new(), entries: Vec::new() });
}

#[test]
fn a_handset_has_the_date_within_two_minutes_of_its_start() {
    for_seeds(20, |valley| {
        valley.run(20 * MINUTE);
        let handsets = [resident(WEST, 0), resident(EAST, 0)];
        valley.restart_with_clock_at_zero(handsets[0]);
        valley.restart_with_clock_error(handsets[1], 300 * MONTH_S);
        valley.run(2 * MINUTE);
        for handset in handsets {
            assert!(error_s(valley, handset) <= ERROR_MAX_S, "node {handset}");
            let troubles = valley.with(handset, |network, now| network.troubles(now));
            assert!(matches!(troubles[..], [Trouble::ClockWrong { .. }]));
        }
    });
}

#[test]
fn one_liar_whom_all_hear_cannot_pull_a_relay_outside_the_honest_spread() {
    for_seeds(4, |valley| {
        (0..RELAYS).for_each(|relay| valley.restart_with_clock_error(relay, relay as i64 % 5 * 10 - 20));
        // A small lie might ratchet the time along where a great one is outvoted.
        let ahead_s = [MONTH_S, -MONTH_S, 40, -40][valley.seed as usize];
        for _ in 0..12 * 30 {
            (1..RELAYS).for_each(|relay| tell_time(valley, relay, 0, ahead_s));
            valley.run(2 * MINUTE);
            (1..RELAYS).for_each(|relay| assert!(error_s(valley, relay) <= 20.5, "relay {relay}"));
        }
    });
}

#[test]
fn a_misled_handset_recovers_when_it_hears_honest_relays() {
    for_seeds(10, |valley| {
        let handset = resident(WEST, 0);
        valley.restart_with_clock_at_zero(handset);
        tell_time(valley, handset, 9, -MONTH_S);
        assert!(error_s(valley, handset) > HOUR as f64);
        valley.run(20 * MINUTE);
        assert!(error_s(valley, handset) <= ERROR_MAX_S);
    });
}

#[test]
fn relays_that_lose_the_date_together_do_not_outvote_the_one_that_kept_it() {
    for_seeds(5, |valley| {
        (1..RELAYS).for_each(|relay| valley.restart_with_clock_at_zero(relay));
        valley.run(HOUR);
        (0..NODES).for_each(|node| assert!(error_s(valley, node) <= 15.0, "node {node}"));
    });
}

#[test]
fn a_handset_that_hears_no_relay_says_that_it_has_no_time() {
    for_seeds(3, |valley| {
        valley.medium.cut(&[HAMLET]);
        valley.run(HOUR);
        assert!(!valley.with(resident(HAMLET, 0), |network, _| network.has_time()));
        assert_eq!(valley.with(resident(HAMLET, 0), |network, now| network.troubles(now)), [Trouble::NoTime]);
    });
}

#[test]
fn parcels_cross_although_no_two_clocks_agree() {
    for_seeds(10, |valley| {
        (0..NODES).for_each(|node| valley.restart_with_clock_error(node, (node as i64 - 20) * 100_003));
        // A radio that has restarted has to earn its airtime first.
        valley.run(20 * MINUTE);
        valley.send(resident(WEST, 0), address(resident(EAST, 0)), Class::Standard, b"hello");
        valley.run(2 * MINUTE);
        assert_eq!(valley.recipients(b"hello"), [resident(EAST, 0)]);
    });
}

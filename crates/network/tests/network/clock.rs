//! The time by radio.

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

#[test]
fn a_handset_that_hears_no_relay_says_that_it_has_no_time() {
    for_seeds(3, |valley| {
        valley.medium.cut(&[HAMLET]);
        valley.run(HOUR);
        assert!(!valley.with(resident(HAMLET, 0), |network, _| network.has_time()));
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

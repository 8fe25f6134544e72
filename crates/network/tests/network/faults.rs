//! Dead relays, partitions and a survey that is wrong.

use harrow_charter::{RelayId, SiteId};

use crate::Class;
use crate::terrain::{self, BAND, EAST, HAMLET, RELAYS, RESIDENTS, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds, numbered};

const SENDER: usize = resident(WEST, 0);
const READER: usize = resident(EAST, 0);

/// Sends a parcel across the valley for each number, a minute apart.
fn send_across(valley: &mut Valley, numbers: std::ops::Range<usize>) {
    for number in numbers {
        valley.send(SENDER, address(READER), Class::Standard, &numbered(number, 40));
        valley.run(MINUTE);
    }
}

fn missing(valley: &Valley, numbers: std::ops::Range<usize>) -> Vec<usize> {
    numbers.filter(|&number| !valley.recipients(&numbered(number, 40)).contains(&READER)).collect()
}

fn cut_off_the_east(valley: &mut Valley) {
    valley.medium.cut(&(6..RELAYS).map(SiteId::at).chain([HAMLET, EAST]).collect::<Vec<_>>());
}

#[test]
fn routes_go_round_a_dead_relay_and_come_back_to_it() {
    for_seeds(20, |valley| {
        let frames_of = |valley: &Valley, relay, numbers: std::ops::Range<usize>| {
            numbers.flat_map(|number| valley.senders(&numbered(number, 40))).filter(|&it| it == relay).count()
        };
        send_across(valley, 0..5);
        let busiest = (2..10).max_by_key(|&relay| frames_of(valley, relay, 0..5)).unwrap();
        let seems_down = |valley: &mut Valley| {
            valley.with(busiest ^ 1, |network, now| network.seems_down(now, RelayId::at(busiest)))
        };
        valley.switch_off(busiest);
        send_across(valley, 5..25);
        valley.run(2 * MINUTE);
        assert!(missing(valley, 0..25).len() <= 2, "{:?} are late", missing(valley, 0..25));
        assert!(seems_down(valley));
        valley.run(HOUR);
        assert_eq!(missing(valley, 0..25), []);

        valley.restart(busiest);
        valley.run(HOUR);
        assert!(!seems_down(valley));
        send_across(valley, 25..45);
        assert!(frames_of(valley, busiest, 25..45) > 0);
    });
}

#[test]
fn custody_survives_a_partition_that_heals() {
    for_seeds(10, |valley| {
        cut_off_the_east(valley);
        send_across(valley, 0..20);
        // The sender never tries again, so whatever arrives was in another node's custody.
        valley.run(10 * MINUTE);
        valley.switch_off(SENDER);
        valley.run(2 * HOUR);
        assert!(valley.arrivals.is_empty());
        valley.medium.cut(&[]);
        valley.run(HOUR);
        assert_eq!(missing(valley, 0..20), []);
    });
}

/// An ack's name is short, so among many acks for other packets some have the name of one that waits.
#[test]
fn custody_survives_a_partition_while_its_own_side_stays_busy() {
    for_seeds(5, |valley| {
        cut_off_the_east(valley);
        send_across(valley, 0..40);
        for number in 100..820 {
            let from = resident(WEST, 1 + number % (RESIDENTS - 1));
            valley.send(from, address(4 + number % 2), Class::Standard, &numbered(number, 8));
            valley.run(15);
        }
        valley.medium.cut(&[]);
        valley.run(2 * HOUR);
        assert_eq!(missing(valley, 0..40), []);
    });
}

#[test]
fn a_parcel_waits_for_a_reader_who_is_switched_off() {
    for_seeds(10, |valley| {
        valley.switch_off(READER);
        send_across(valley, 0..5);
        valley.run(3 * HOUR);
        valley.restart(READER);
        valley.run(HOUR);
        assert_eq!(missing(valley, 0..5), []);
    });
}

/// The same error in a relay's link to the recipient's spot is a known limit: see `docs/network.md`.
#[test]
fn parcels_cross_when_the_links_between_relays_are_six_decibels_worse_than_surveyed() {
    for seed in 0..10 {
        let mut true_links = terrain::survey(seed);
        let links = true_links.sites[..RELAYS].iter_mut().flat_map(|site| &mut site.links);
        links.filter(|link| link.to.index() < RELAYS).for_each(|link| link.snr_db -= 6.0);
        let mut valley = Valley::with_links(seed, BAND, &true_links);
        send_across(&mut valley, 0..20);
        valley.run(10 * MINUTE);
        assert_eq!(missing(&valley, 0..20), [], "seed {seed}");
    }
}

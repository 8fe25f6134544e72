//! One sender and one recipient on a quiet day.

use harrow_base::Duration;
use harrow_base::radio::Band;
use harrow_charter::HandsetId;
use harrow_network::Event;

use crate::terrain::{self, BAND, EAST, RELAYS, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds, numbered, parcel};
use crate::{Address, Class, Key, Parcel};

const SENDER: usize = resident(WEST, 0);
const READER: usize = resident(EAST, 0);

#[test]
fn a_parcel_of_each_class_crosses_the_valley_once() {
    for_seeds(20, |valley| {
        for (number, class) in [Class::Expedited, Class::Standard, Class::Bulk].into_iter().enumerate() {
            let bytes = numbered(number, 60);
            valley.send(SENDER, address(READER), class, &bytes);
            valley.run(if class == Class::Expedited { 30 } else { 2 * MINUTE });
            assert_eq!(valley.recipients(&bytes), [READER], "{class:?}");
            valley.run(30 * MINUTE);
            assert_eq!(valley.recipients(&bytes), [READER], "{class:?} came again");
            let from = Address::HandsetAt { handset: HandsetId::at(SENDER - RELAYS), near: WEST };
            assert_eq!(valley.arrivals_of(&bytes)[0].from, from);
            assert!(valley.senders(&bytes).len() <= 20, "seven hops took {:?}", valley.senders(&bytes));
        }
    });
}

#[test]
fn a_parcel_crosses_on_a_band_of_any_width() {
    for (channels, seed) in (1..=8).flat_map(|channels| (0..3).map(move |seed| (channels, seed))) {
        let mut valley = Valley::with_links(seed, Band { channels, ..BAND }, &terrain::survey(seed));
        valley.send(SENDER, address(READER), Class::Standard, b"hello");
        valley.run(2 * MINUTE);
        assert_eq!(valley.recipients(b"hello"), [READER], "{channels} channels, seed {seed}");
    }
}

#[test]
fn a_parcel_to_a_neighbour_costs_no_relay_anything() {
    for_seeds(20, |valley| {
        let neighbour = resident(WEST, 1);
        valley.send(SENDER, address(neighbour), Class::Standard, b"hello");
        valley.run(10);
        assert_eq!(valley.recipients(b"hello"), [neighbour]);
        valley.run(10 * MINUTE);
        assert!(valley.senders(b"hello").iter().all(|&node| node == SENDER));
    });
}

#[test]
fn a_long_parcel_is_fragmented_and_put_together() {
    for_seeds(10, |valley| {
        for length in [BAND.max_frame_bytes, 500, Parcel::BYTES_MAX] {
            let bytes = numbered(length, length);
            valley.send(SENDER, address(READER), Class::Standard, &bytes);
            // The longest can use up all that its sender may spend at once.
            valley.run(HOUR);
            assert_eq!(valley.recipients(&bytes), [READER], "{length} bytes");
        }
        assert_eq!(valley.arrivals.len(), 3, "a fragment was handed up by itself");
    });
}

#[test]
fn long_parcels_that_begin_alike_both_arrive() {
    for_seeds(10, |valley| {
        let parcels = [1, 2].map(|ending| [numbered(0, 400), vec![ending]].concat());
        parcels.iter().for_each(|bytes| valley.send(SENDER, address(READER), Class::Standard, bytes));
        valley.run(HOUR);
        parcels.iter().for_each(|bytes| assert_eq!(valley.recipients(bytes), [READER]));
    });
}

#[test]
fn the_same_bytes_sent_again_arrive_again() {
    for_seeds(10, |valley| {
        for sendings in 1..=3 {
            valley.send(SENDER, address(READER), Class::Standard, b"again");
            valley.run(2 * MINUTE);
            assert_eq!(valley.recipients(b"again").len(), sendings);
        }
    });
}

fn send_keyed(valley: &mut Valley, key: u64, bytes: &[u8]) {
    valley.send_parcel(
        SENDER,
        Parcel { key: Some(Key(key)), ..parcel(address(READER), Class::Standard, bytes) },
    );
}

#[test]
fn a_newer_parcel_replaces_a_waiting_one_with_the_same_key() {
    for_seeds(10, |valley| {
        valley.medium.cut(&[WEST]);
        send_keyed(valley, 1, b"older");
        send_keyed(valley, 2, b"unrelated");
        valley.run(MINUTE);
        send_keyed(valley, 1, b"newer");
        valley.medium.cut(&[]);
        valley.run(HOUR);
        assert_eq!(valley.recipients(b"older"), []);
        assert_eq!(valley.recipients(b"newer"), [READER]);
        assert_eq!(valley.recipients(b"unrelated"), [READER]);
        assert!(!valley.with(SENDER, |network, _| network.holds(Key(1))));
    });
}

#[test]
fn a_cancelled_parcel_does_not_leave() {
    for_seeds(10, |valley| {
        valley.medium.cut(&[WEST]);
        send_keyed(valley, 1, &numbered(0, 500));
        valley.run(MINUTE);
        assert!(valley.with(SENDER, |network, _| network.holds(Key(1))));
        valley.with(SENDER, |network, _| network.cancel(Key(1)));
        valley.medium.cut(&[]);
        valley.run(HOUR);
        assert!(valley.arrivals.is_empty());
    });
}

#[test]
fn a_parcel_that_misses_its_deadline_is_handed_back() {
    for_seeds(10, |valley| {
        let deadline = Some(Duration::from_secs(MINUTE));
        let late = Parcel { deadline, ..parcel(address(READER), Class::Standard, b"late") };
        let is_late =
            |it: &(usize, Event)| matches!(it, (SENDER, Event::Stranded { parcel, .. }) if *parcel == late);
        valley.medium.cut(&[WEST]);
        valley.send_parcel(SENDER, late.clone());
        valley.run(MINUTE - 1);
        assert!(!valley.events.iter().any(is_late));
        valley.run(10);
        assert!(valley.events.iter().any(is_late));
        valley.medium.cut(&[]);
        valley.run(HOUR);
        assert!(valley.arrivals.is_empty());
    });
}

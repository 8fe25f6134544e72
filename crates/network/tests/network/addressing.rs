//! Anycast, multicast, broadcast and guests.

use harrow_charter::{MemberId, SEATS, WardId};

use crate::terrain::{EAST, MARKET, RELAYS, RESIDENTS, WEST, resident};
use crate::valley::{MINUTE, Valley, address, for_seeds, numbered};
use crate::{Address, Channel, Class};

const PAYER: usize = resident(WEST, 0);

/// The ward of those who live in the east, and the relays in its seats.
fn eastern_ward(valley: &Valley) -> (WardId, [usize; SEATS]) {
    let charter = valley.atlas.charter();
    let ward = charter.member(MemberId::at(resident(EAST, 0) - RELAYS)).ward;
    (ward, charter.ward(ward).seats.map(|relay| relay.index()))
}

#[test]
fn anycast_reaches_one_seat() {
    for_seeds(20, |valley| {
        let (ward, seats) = eastern_ward(valley);
        for length in [60, 400] {
            let bytes = numbered(length, length);
            valley.send(PAYER, Address::Ward(ward), Class::Standard, &bytes);
            valley.run(5 * MINUTE);
            let recipients = valley.recipients(&bytes);
            assert!(matches!(recipients[..], [one] if seats.contains(&one)), "{recipients:?} of {seats:?}");
        }
    });
}

#[test]
fn anycast_keeps_to_the_seats_that_it_names() {
    for_seeds(5, |valley| {
        let (ward, seats) = eastern_ward(valley);
        for (seat, relay) in seats.into_iter().enumerate() {
            let bytes = numbered(seat, 60);
            valley.send(PAYER, Address::AnySeat { ward, seats: 1 << seat }, Class::Expedited, &bytes);
            valley.run(MINUTE);
            assert_eq!(valley.recipients(&bytes), [relay]);
        }
    });
}

#[test]
fn anycast_finds_another_seat_when_the_nearest_is_dead() {
    for_seeds(20, |valley| {
        let (ward, seats) = eastern_ward(valley);
        valley.send(PAYER, Address::Ward(ward), Class::Expedited, b"first");
        valley.run(MINUTE);
        valley.switch_off(valley.recipients(b"first")[0]);
        valley.send(PAYER, Address::Ward(ward), Class::Expedited, b"second");
        valley.run(MINUTE);
        let recipients = valley.recipients(b"second");
        assert!(!recipients.is_empty() && recipients.iter().all(|it| seats.contains(it)), "{recipients:?}");
    });
}

/// Multicast is not acknowledged, so each seat in range gets most copies, and not all.
#[test]
fn multicast_reaches_the_seats_in_range_and_nobody_else() {
    const SENDINGS: usize = 30;
    for_seeds(10, |valley| {
        let (ward, seats) = eastern_ward(valley);
        let sender = 7;
        for number in 0..SENDINGS {
            valley.send(sender, Address::Seats(ward), Class::Expedited, &numbered(number, 60));
            valley.run(MINUTE);
        }
        let copies = |node| valley.arrivals.iter().filter(|it| it.node == node).count();
        let in_range: Vec<_> =
            seats.into_iter().filter(|&it| it != sender && (4..10).contains(&it)).collect();
        assert!(in_range.len() >= 2);
        assert!(in_range.iter().all(|&seat| (SENDINGS * 3 / 4..=SENDINGS).contains(&copies(seat))));
        assert!(valley.arrivals.iter().all(|it| seats.contains(&it.node) && it.node != sender));
    });
}

#[test]
fn a_broadcast_reaches_those_who_listen_on_its_channel() {
    for_seeds(10, |valley| {
        let channel = Channel::Rendezvous(eastern_ward(valley).0);
        let listeners = [1, 2, 3].map(|nth| resident(MARKET, nth));
        listeners.iter().for_each(|&node| valley.with(node, |network, _| network.listen(Some(channel))));
        for number in 0..10 {
            valley.send(
                resident(MARKET, RESIDENTS - 1),
                Address::Broadcast(channel),
                Class::Expedited,
                &[number],
            );
            valley.run(5);
        }
        assert!(valley.arrivals.len() >= 24, "{} of 30", valley.arrivals.len());
        assert!(valley.arrivals.iter().all(|it| listeners.contains(&it.node)));
    });
}

#[test]
fn a_device_whose_first_beacons_were_lost_goes_back_to_its_crowd_when_a_near_relay_answers() {
    for_seeds(20, |valley| {
        [8, 10].into_iter().for_each(|further| valley.switch_off(further));
        // It asks for a beacon at ever higher spreading factors, and is answered only at one of those.
        valley.medium.cut(&[EAST]);
        let guest = valley.add_guest(MemberId::at(resident(EAST, 0) - RELAYS), EAST);
        valley.run(12);
        valley.medium.cut(&[]);
        valley.run(MINUTE);
        valley.send(guest, address(resident(EAST, 1)), Class::Standard, b"hello");
        valley.run(10);
        assert_eq!(valley.recipients(b"hello"), [resident(EAST, 1)]);
    });
}

#[test]
fn a_guest_far_from_its_members_home_can_be_answered() {
    for_seeds(20, |valley| {
        let guest = valley.add_guest(MemberId::at(PAYER - RELAYS), EAST);
        valley.run(MINUTE);
        valley.send(guest, address(4), Class::Expedited, b"question");
        valley.run(MINUTE);
        assert_eq!(valley.recipients(b"question"), [4]);
        valley.send(4, valley.arrivals_of(b"question")[0].from, Class::Expedited, b"answer");
        valley.run(MINUTE);
        assert_eq!(valley.recipients(b"answer"), [guest]);
    });
}

//! Parcels on a day when nothing breaks.

use harrow_base::Duration;
use harrow_base::radio::Band;
use harrow_charter::Urgency::{Errand, Payment, Text};
use harrow_charter::{Address, Parcel, WardId};
use harrow_mesh::Event;

use crate::valley::*;

#[test]
fn a_text_crosses_the_valley_once_and_says_who_sent_it() {
    nearly_always(|valley| {
        valley.send(ANN, address(EVE), Text, b"hello");
        valley.run(600);
        valley.assert_arrived(ANN, EVE, Text, b"hello");
        let senders: Vec<_> = valley.arrivals(EVE, b"hello").into_iter().map(|(_, from)| from).collect();
        assert!(senders.iter().all(|&from| from == address(ANN)) && (senders.len() == 1 || valley.is_late));
    });
}

#[test]
fn the_same_bytes_sent_again_arrive_again() {
    always(|valley| {
        for _ in 0..3 {
            valley.send(0, address(2), Payment, b"again");
            valley.run(15);
        }
        assert_eq!(valley.arrivals(2, b"again").len(), 3);
    });
}

#[test]
fn a_payment_crosses_seven_hops_in_seconds_and_is_overheard_on_the_way() {
    always(|valley| {
        valley.send(0, address(7), Payment, b"votes");
        valley.run(10);
        assert!(valley.has(7, b"votes"));
        let overhearers =
            valley.events.iter().filter(|(_, _, event)| matches!(event, Event::Overheard { .. }));
        assert!(overhearers.count() >= 3);
    });
}

#[test]
fn neighbours_talk_without_any_relay() {
    always(|valley| {
        valley.send(ANN, address(ALF), Text, b"over the fence");
        valley.run(60);
        assert!(valley.has(ALF, b"over the fence"));
        assert_eq!(valley.airtime(0..RELAYS), Duration::ZERO);
    });
}

#[test]
fn two_visitors_to_the_market_talk_without_any_relay() {
    always(|valley| {
        valley.carry(ANN, MARKET);
        valley.carry(EVE, MARKET);
        valley.run(1200);
        valley.frames.clear();
        valley.send(ANN, address(EVE), Text, b"by the cheese");
        valley.run(60);
        assert!(valley.has(EVE, b"by the cheese"));
        assert_eq!(valley.airtime(0..RELAYS), Duration::ZERO);
    });
}

#[test]
fn a_handset_is_found_at_the_market_and_again_at_home() {
    always(|valley| {
        for (spot, text) in [(MARKET, b"out"), (WEST, b"in!")] {
            valley.carry(ANN, spot);
            valley.run(1500);
            valley.send(ALF, address(ANN), Text, text);
            valley.send(EVE, address(ANN), Errand, &text[..2]);
            valley.run(1200);
            assert!(valley.has(ANN, text) && valley.has(ANN, &text[..2]));
        }
    });
}

#[test]
fn a_clerk_who_has_only_just_arrived_reaches_its_ward_and_is_answered() {
    nearly_always(|valley| {
        valley.carry(ANN, MARKET);
        valley.send(ANN, Address::Ward(WardId(0)), Payment, b"batch");
        valley.run(30);
        let witness = (0..RELAYS).find(|&relay| valley.has(relay, b"batch")).expect("a witness has it");
        valley.send(witness, address(ANN), Payment, b"seal");
        valley.run(20);
        valley.assert_arrived(witness, ANN, Payment, b"seal");
    });
}

#[test]
fn a_guest_is_answered_at_the_address_that_it_wrote_from() {
    nearly_always(|valley| {
        let guest = valley.add_guest(ANN, EAST);
        valley.send(guest, address(4), Payment, b"order");
        valley.run(110);
        valley.assert_arrived(guest, 4, Payment, b"order");
        let (_, from) = valley.arrivals(4, b"order")[0];
        valley.send(4, from, Payment, b"answer");
        valley.run(30);
        assert!(valley.has(guest, b"answer"));
    });
}

#[test]
fn a_house_in_a_hollow_is_reached_at_a_higher_spreading_factor() {
    as_a_rule(|valley| {
        valley.send(HAL, address(ANN), Text, b"up");
        valley.send(ANN, address(HAL), Text, b"down");
        valley.run(3600);
        valley.is_late = !valley.has(HAL, b"down");
        valley.assert_arrived(HAL, ANN, Text, b"up");
        valley.assert_arrived(ANN, HAL, Text, b"down");
    });
}

#[test]
fn the_longest_parcel_is_cut_and_put_together_and_one_frame_holds_what_is_promised() {
    as_a_rule(|valley| {
        let long: Vec<u8> = (0..Parcel::BYTES_MAX).map(|byte| (byte % 251) as u8).collect();
        let one_frame = &long[..valley.with(ANN, |mesh, _| mesh.one_frame_bytes()).unwrap()];
        valley.send(ANN, address(EVE), Text, &long);
        valley.send(ALF, address(ELI), Text, one_frame);
        valley.send(MAX, Address::Ward(WardId(0)), Payment, &long[..500]);
        valley.run(1800);
        assert!((0..RELAYS).any(|relay| valley.has(relay, &long[..500])));
        valley.is_late = !valley.has(ELI, one_frame);
        valley.assert_arrived(ANN, EVE, Text, &long);
        valley.assert_arrived(ALF, ELI, Text, one_frame);
    });
}

#[test]
fn only_those_in_a_room_hear_it_and_they_miss_what_is_said_outside() {
    let mut valley = Valley::new(1);
    valley.carry(ANN, MARKET);
    valley.with(MEG, |mesh, now| mesh.enter_room(now, Some(WardId(0)), false));
    for _ in 0..5 {
        valley.send(MAX, Address::Room(WardId(0)), Payment, b"inside");
        valley.send(MAX, Address::Nearby, Payment, b"outside");
        valley.run(2);
    }
    assert!(valley.has(MEG, b"inside") && !valley.has(MEG, b"outside"));
    assert!(valley.has(ANN, b"outside") && !valley.has(ANN, b"inside"));
}

#[test]
fn everything_gets_through_on_any_number_of_channels() {
    for channels in 1..=5 {
        let mut valley = Valley::of(atlas(Band { channels, ..BAND }), 1);
        for number in 0..10 {
            valley.send(ANN, address(EVE), Text, &[number]);
            valley.send(MAX, address(6), Payment, &[number]);
            valley.run(20);
        }
        valley.run(900);
        assert!(
            (0..10).all(|number| valley.has(EVE, &[number]) && valley.has(6, &[number])),
            "{channels} channels"
        );
    }
}

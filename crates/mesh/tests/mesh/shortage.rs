//! What relays tell of the airtime that they have left.

use harrow_base::{Duration, Time};
use harrow_charter::RelayId;
use harrow_charter::Urgency::Payment;
use harrow_mesh::Event;
use harrow_mesh::airtime::Scarcity;
use harrow_mesh::wire::{self, Body, Speaker};

use crate::valley::{ATLAS, EVE, RELAYS, Valley, address};

#[test]
fn a_busy_relay_is_heard_to_grow_dearer_as_its_reserve_runs_out() {
    let heard_price = |left| {
        let scarcity = Scarcity::from_level(Scarcity::BUSY).with_reserve(left);
        let speaker = Speaker::Relay { id: RelayId(3), scarcity };
        let (bytes, _) = wire::seal(&ATLAS, Time::ZERO, speaker, &Body::default());
        assert_eq!(wire::open(&ATLAS, Time::ZERO, &bytes).unwrap().speaker, speaker);
        scarcity.price()
    };
    let prices = [1.0, 0.5, 0.25, 0.12, 0.0].map(heard_price);
    assert!(prices.is_sorted_by(|a, b| a * 1.5 < *b), "{prices:?}");
}

/// The answer crosses the valley from a relay that has all its airtime.
#[test]
fn an_answer_tells_of_the_least_reserve_on_its_way() {
    let least_reserve = |restarted: std::ops::Range<usize>| {
        let mut valley = Valley::new(1);
        for relay in restarted {
            valley.switch_off(relay);
            valley.switch_on(relay);
        }
        valley.run(600);
        valley.send(0, address(EVE), Payment, b"a seal");
        valley.run(300);
        let told = valley.events.iter().find_map(|(_, _, event)| match event {
            Event::Arrived { bytes, least_reserve, .. } if bytes == b"a seal" => Some(*least_reserve),
            _ => None,
        });
        told.expect("it arrives").expect("relays carried it")
    };
    assert!(least_reserve(0..0) > Duration::from_secs(12));
    assert!(least_reserve(2..RELAYS) < Duration::from_secs(4));
}

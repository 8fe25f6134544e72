//! An aggregator that is carried out of a busy market, while it listens in a room.

use harrow_base::Duration;
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, SiteId, WardId};
use harrow_mesh::Event;

use crate::valley::*;

const AGGREGATOR: usize = RELAYS;

fn chatter(valley: &mut Valley, seconds: u64) {
    for _ in 0..seconds {
        let second = valley.now.as_secs();
        valley.send(
            RELAYS + 1 + second as usize % 99,
            Address::Nearby,
            Payment,
            &second.to_le_bytes().repeat(20),
        );
        valley.run(1);
    }
}

fn gathering() -> Valley {
    let mut valley = Valley::of(atlas_of(BAND, survey(), &[MARKET; 100]), 1);
    chatter(&mut valley, 60);
    valley.with(AGGREGATOR, |mesh, now| mesh.enter_room(now, Some(WardId(0)), false));
    valley
}

fn departures(valley: &Valley) -> usize {
    valley.events.iter().filter(|(.., event)| *event == Event::LeftMarket).count()
}

#[test]
fn an_aggregator_soon_finds_that_it_has_left_and_its_batch_then_arrives() {
    let valley = &mut gathering();
    valley.carry(AGGREGATOR, SiteId::at(RELAYS));
    chatter(valley, 25);
    assert_eq!(departures(valley), 1);
    let is_at_market = valley.with(AGGREGATOR, |mesh, now| mesh.is_in_crowd(now) || mesh.is_in_square());
    assert_eq!(is_at_market, Some(false));

    valley.with(AGGREGATOR, |mesh, now| mesh.enter_room(now, None, false));
    valley.send(AGGREGATOR, Address::Ward(WardId(0)), Payment, &[7; 130]);
    chatter(valley, 20);
    assert!((0..RELAYS).any(|relay| valley.has(relay, &[7; 130])));
}

#[test]
fn a_quiet_room_in_a_busy_market_is_no_sign_of_leaving() {
    let valley = &mut gathering();
    let spent = valley.airtime(AGGREGATOR..AGGREGATOR + 1);
    chatter(valley, 240);
    assert_eq!((departures(valley), valley.airtime(AGGREGATOR..AGGREGATOR + 1) - spent), (0, Duration::ZERO));
}

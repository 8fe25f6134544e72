//! The head of the steward's log, and the broadcasts that handsets draw.

use harrow_base::Duration;
use harrow_base::radio::Purpose;
use harrow_charter::{Address, Class, Parcel, Urgency};
use harrow_mesh::{Event, Port};

use crate::valley::*;

const HOURS: u32 = 10;
const BUDGET: Duration = Duration::from_secs(36 * HOURS as u64);

/// Upkeep included.
fn all_airtime(valley: &Valley, senders: std::ops::Range<usize>) -> Duration {
    let frames = valley.frames.iter().filter(|(_, node, _)| senders.contains(node));
    frames.map(|(.., frame)| frame.tuning.sf.time_on_air(frame.bytes.len())).sum()
}

#[test]
fn every_handset_hears_heads_for_under_a_hundredth_of_the_relays_budget() {
    let [without, with] = [None, Some(0xbeef)].map(|head| {
        let mut valley = Valley::new(1);
        (0..RELAYS).for_each(|relay| _ = valley.with(relay, |mesh, _| head.map(|it| mesh.set_head(it))));
        valley.run(3600 * u64::from(HOURS));
        valley
    });
    for handset in [ANN, EVE] {
        let events = with.events.iter().filter(|it| it.1 == handset);
        assert!(
            events.filter(|it| matches!(it.2, Event::Head { bits: 0xbeef, .. })).count()
                >= 4 * HOURS as usize
        );
    }
    assert!(all_airtime(&with, 0..RELAYS) < all_airtime(&without, 0..RELAYS) + BUDGET * RELAYS as u32 / 100);
}

#[test]
fn a_handset_that_asks_without_pause_draws_under_a_tenth_of_a_relays_budget() {
    let mut valley = Valley::new(1);
    for count in 0..360 * HOURS {
        let bytes = count.to_le_bytes().repeat(30);
        let parcel = Parcel {
            to: Address::Nearby,
            urgency: Urgency::Payment,
            class: Class::Plain,
            purpose: Purpose::Upkeep,
            bytes,
        };
        valley.with(0, |mesh, now| mesh.cry_around(now, Port::Ledger, &parcel, address(ANN)));
        valley.run(10);
    }
    assert!(
        (BUDGET / 25..BUDGET / 10).contains(&all_airtime(&valley, 0..1)),
        "{:?}",
        all_airtime(&valley, 0..1)
    );
}

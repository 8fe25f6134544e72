//! More traffic than the relays have airtime for. All of it crosses the valley, half in each direction.

use std::collections::BTreeSet;

use harrow_base::{Duration, Time};

use crate::terrain::{EAST, NODES, RELAYS, RESIDENTS, WEST, resident};
use crate::valley::{HOUR, MINUTE, Valley, address, for_seeds, numbered};
use crate::{Class, Congestion};

/// How many at each end send the standard load. The rest keep their own airtime for expedited parcels.
const WRITERS: usize = RESIDENTS - 2;
const TEXT_BYTES: usize = 80;
/// About what the valley can carry. The first test checks that.
const CAPACITY_PER_HOUR: u64 = 350;

/// Offers standard parcels at an even rate.
pub fn offer(valley: &mut Valley, per_hour: u64, seconds: u64) {
    for _ in 0..seconds {
        let second = valley.now.as_secs();
        for number in (second * per_hour / HOUR..(second + 1) * per_hour / HOUR).map(|it| it as usize) {
            let (from, to) = if number.is_multiple_of(2) { (WEST, EAST) } else { (EAST, WEST) };
            let nth = number / 2 % WRITERS;
            valley.send(
                resident(from, nth),
                address(resident(to, nth)),
                Class::Standard,
                &numbered(number, TEXT_BYTES),
            );
        }
        valley.run(1);
    }
}

fn delivered_since(valley: &Valley, since: Time) -> u64 {
    let first_arrivals =
        valley.arrivals.iter().scan(BTreeSet::new(), |seen, it| Some((seen.insert(&it.bytes), it)));
    first_arrivals
        .filter(|(is_first, it)| *is_first && it.at >= since && it.bytes.len() == TEXT_BYTES)
        .count() as u64
}

/// Parcels an hour, once the airtime that the relays began with is spent.
fn throughput(seed: u64, offered_per_hour: u64) -> u64 {
    let mut valley = Valley::new(seed);
    offer(&mut valley, offered_per_hour, HOUR);
    let since = valley.now;
    offer(&mut valley, offered_per_hour, 2 * HOUR);
    delivered_since(&valley, since) / 2
}

/// It can fall by up to a third. `docs/network.md` lists that as a known limit.
#[test]
fn throughput_does_not_collapse_as_the_load_rises_to_ten_times_capacity() {
    for seed in 0..3 {
        let offered = [CAPACITY_PER_HOUR * 2 / 3, CAPACITY_PER_HOUR * 2, CAPACITY_PER_HOUR * 10];
        let [light, peak, crushed] = offered.map(|per_hour| throughput(seed, per_hour));
        println!("seed {seed}: offered {offered:?}, delivered {:?}", [light, peak, crushed]);
        assert!(light * 100 >= offered[0] * 97, "a load below capacity is not carried");
        assert!(peak.abs_diff(CAPACITY_PER_HOUR) <= CAPACITY_PER_HOUR / 4, "the capacity has changed");
        assert!(crushed * 10 >= peak * 6);
    }
}

#[test]
fn expedited_parcels_get_through_while_standard_ones_saturate_the_relays() {
    const SENDINGS: usize = 40;
    for_seeds(5, |valley| {
        offer(valley, 3 * CAPACITY_PER_HOUR, HOUR);
        let busiest = (0..RELAYS).map(|relay| valley.with(relay, |network, now| network.usage(now).0));
        assert!(busiest.fold(0.0, f32::max) > 0.8, "the relays are not saturated");
        let mut delays = Vec::new();
        for number in 0..SENDINGS {
            let (sent_at, bytes) = (valley.now, numbered(number, 60));
            valley.send(resident(WEST, WRITERS + number % 2), address(10), Class::Expedited, &bytes);
            offer(valley, 3 * CAPACITY_PER_HOUR, 2 * MINUTE);
            delays.push(valley.arrivals_of(&bytes).first().map_or(Duration::MAX, |it| it.at.since(sent_at)));
        }
        delays.sort();
        assert!(delays[SENDINGS / 2] < Duration::from_secs(10));
        assert!(delays[SENDINGS * 9 / 10] < Duration::from_secs(30));
    });
}

#[test]
fn a_backlog_drains_once_the_load_stops() {
    for_seeds(3, |valley| {
        let began = valley.now;
        offer(valley, 3 * CAPACITY_PER_HOUR, HOUR);
        valley.run(6 * HOUR);
        assert!((0..NODES).all(|node| valley.with(node, |network, now| network.usage(now).1) == 0));
        // A packet is lost when its frame is, and another packet's ack has the same name. That is rare.
        let lost = 3 * CAPACITY_PER_HOUR - delivered_since(valley, began);
        assert!(lost <= 3, "{lost} were lost");
    });
}

#[test]
fn the_congestion_mark_rises_with_the_expedited_load() {
    for_seeds(5, |valley| {
        let mut marks = Vec::new();
        for (gap_s, count) in [(5 * MINUTE, 5), (5, 200)] {
            for _ in 0..count {
                let number = valley.now.as_secs() as usize;
                valley.send(
                    resident(WEST, number % RESIDENTS),
                    address(10),
                    Class::Expedited,
                    &numbered(number, 60),
                );
                valley.run(gap_s);
            }
            // One parcel may have gone by an idle way, so this is the median of the latest.
            let mut latest: Vec<_> = valley.arrivals.iter().rev().take(25).map(|it| it.congestion).collect();
            latest.sort();
            marks.push(latest[latest.len() / 2]);
        }
        assert!(marks[0] <= Congestion(3) && marks[1] >= Congestion(10), "{marks:?}");
    });
}

//! Gives another disk's events their places among a disk's ticks.
//!
//! Ticks follow their handset's clock, so with right clocks each event keeps its own. Where two disks' ticks contradict the
//! dates by radio, the dates decide. Each disk's events stay in their order, and an event that both have has one tick.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_ledger::wallet::Tick;

/// What is known of one of the other disk's ticks.
#[derive(Clone, Copy)]
pub enum Event {
    /// The disk has this very event, at this tick.
    Shared(Tick),
    Dated(Time),
    /// It goes with the one before it.
    Undated,
}

/// The new tick for each of the `other` disk's. `own` are the disk's dated events, in order, and come before `next`.
pub fn interleave(own: &[(Tick, Time)], next: Tick, other: &BTreeMap<Tick, Event>) -> BTreeMap<Tick, Tick> {
    let (mut placed, mut floor, mut last) = (Vec::new(), 1, 0);
    let mut ceiling = u64::MAX;
    for (&old, &event) in other {
        match event {
            Event::Shared(tick) => {
                (floor, last) = (tick.0, tick.0);
                ceiling = u64::MAX;
                placed.push((old, tick.0, tick.0));
                continue;
            }
            Event::Dated(date) => {
                let place = place_among(own, old, date);
                let after = own[..place].last().map_or(0, |(tick, _)| tick.0.saturating_add(1));
                // An earlier merge may have left its two neighbours at one tick.
                floor = floor.max(own.get(place).map_or(next.0, |(tick, _)| after.min(tick.0)));
                ceiling = own.get(place).map_or(u64::MAX, |(tick, _)| tick.0.saturating_sub(1));
            }
            Event::Undated => {}
        }
        last = old.0.max(last.saturating_add(1)).min(ceiling).max(floor);
        placed.push((old, floor, last));
    }
    // Those that have met a ceiling are spread out below it, as far as there is room.
    let mut following = u64::MAX;
    let spread = |(old, floor, tick): (Tick, u64, u64)| {
        following = tick.min(following.saturating_sub(1)).max(floor.min(following));
        (old, Tick(following))
    };
    placed.into_iter().rev().map(spread).collect()
}

/// How many of them come first. It starts from the tick, so that a false date elsewhere does not matter.
fn place_among(own: &[(Tick, Time)], tick: Tick, date: Time) -> usize {
    let by_tick = own.partition_point(|&(own, _)| own < tick);
    match own[..by_tick].iter().rev().take_while(|&&(_, own)| own > date).count() {
        0 => by_tick + own[by_tick..].iter().take_while(|&&(_, own)| own < date).count(),
        later => by_tick - later,
    }
}

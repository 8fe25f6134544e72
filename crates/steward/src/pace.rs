//! The steward's business gives way to trade and texts.

use harrow_base::{Duration, Time};
use harrow_charter::Class;
use harrow_ledger::Turn;

/// The least wait before asking again once the relays nearby are spent. An answer then queues for minutes,
/// and asking every minute or so kept small valleys in the swarm at full load for hours.
const WHEN_SPENT: Duration = Duration::from_secs(300);
/// Below this scarcity nothing queues for long.
const EASY: f32 = 0.5;

/// When to ask again: after about `wait`, or later if airtime is short.
pub fn after_patience(turn: &mut Turn, wait: Duration) -> Time {
    let pressure = ((turn.carrier.load() - EASY) / (1.0 - EASY)).clamp(0.0, 1.0);
    turn.after_about(wait + WHEN_SPENT.mul_f32(pressure))
}

pub fn is_idle(turn: &Turn) -> bool {
    turn.carrier.load() < EASY
}

/// For the audit. Errands wait for company at every hop, which about doubles the time that it takes.
pub fn if_idle(turn: &Turn) -> Class {
    if is_idle(turn) { Class::Standard } else { Class::Bulk }
}

//! The time that a line bears, where that is not what the handset's clock read. The steward's books go by the relays'
//! date, and a member's month must hold the same payments.

use harrow_base::Time;
use harrow_ledger::wallet::Held;
use harrow_node::Payment;

/// A clock that is out by no more than this is finer than the relays' date, and keeps its lines in their order.
const CLOCK_ERROR_MAX_S: f64 = 120.0;
const DAY_S: f64 = 86_400.0;

/// The relays' date at that reading, if the clock was wrong.
pub fn unless_near(reading_s: f64, date: Time) -> Option<f64> {
    Some(date.as_secs_f64()).filter(|&date_s| date_s > 0.0 && (date_s - reading_s).abs() > CLOCK_ERROR_MAX_S)
}

pub fn of_payment(payment: &Payment) -> Option<f64> {
    unless_near(payment.keyed_at.as_secs_f64(), payment.keyed_on?)
}

pub fn of_taking(held: &Held) -> Option<f64> {
    stamp_s(held).or_else(|| unless_near(held.taking.received_at.as_secs_f64(), held.received_on))
}

/// A taking that the witnesses have reissued bears the earliest stamp of its day. This is the latest that it can be from.
pub fn latest_s(held: &Held) -> Option<f64> {
    stamp_s(held).map(|it| (it + DAY_S).min(held.received_on.max(held.taking.received_at).as_secs_f64()))
}

/// The time on the certificate of a recovered taking, unless that cannot be true.
fn stamp_s(held: &Held) -> Option<f64> {
    let stamp = held.stamp.time();
    (held.is_recovered && Time::ZERO < stamp && stamp <= held.received_on).then(|| stamp.as_secs_f64())
}

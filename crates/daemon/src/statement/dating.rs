//! The time that a line bears, where that is not what the handset's clock read. The steward's books go by the relays'
//! date, and a member's month must hold the same payments.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_ledger::wallet::Held;
use harrow_node::Payment;
use harrow_node::pairing::Source;

use super::balances::Place;

/// A clock is taken to be right within this. A handset that has just started dates a payment only once it is certified.
const CLOCK_ERROR_MAX_S: f64 = 3600.0;
const DAY_S: f64 = 86_400.0;

/// The relays' date at that reading, if the clock was wrong.
pub fn unless_near(reading_s: f64, date: Time) -> Option<f64> {
    Some(date.as_secs_f64()).filter(|&date_s| date_s > 0.0 && (date_s - reading_s).abs() > CLOCK_ERROR_MAX_S)
}

/// Of those of a member's takings and payments that bear another time. Each list is in the order that it came in.
pub fn of(takings: &[&Held], payments: &[Payment]) -> BTreeMap<Place, f64> {
    let place = |held: &Held| Place::Taking(held.taking.payer, held.taking.seq);
    let ins = takings.iter().map(|it| (place(it), it.taking.received_at, it.received_on));
    let outs = payments
        .iter()
        .filter_map(|it| Some((Place::Paid(Source::Request(it.request)), it.keyed_at, it.keyed_on?)));
    let stamps = takings.iter().filter_map(|it| Some((place(it), stamp_s(it)?)));
    corrected(ins).chain(corrected(outs)).chain(stamps).collect()
}

/// Relays can lose the date too. So where theirs has gone back past a time on which the two agreed, and the clock has
/// not, the clock stands.
fn corrected<K>(lines: impl Iterator<Item = (K, Time, Time)>) -> impl Iterator<Item = (K, f64)> {
    let mut agreed = Time::ZERO;
    lines.filter_map(move |(key, reading, date)| {
        let date_s = unless_near(reading.as_secs_f64(), date);
        if date_s.is_none() {
            agreed = agreed.max(date.min(reading));
        }
        date_s.filter(|_| !(date < agreed && agreed <= reading)).map(|date_s| (key, date_s))
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_is_corrected_and_a_date_that_has_gone_back_is_not_believed() {
        let lines = [
            ("right", 10_000, 10_900),
            ("behind", 10, 20_000),
            ("ahead", 90_000, 30_000),
            ("repeat", 75_000, 15_000),
            ("gone back", 95_000, 500),
        ];
        let lines = lines.map(|(key, reading, date)| (key, Time::from_secs(reading), Time::from_secs(date)));
        assert_eq!(
            Vec::from_iter(corrected(lines.into_iter())),
            [("behind", 20_000.0), ("ahead", 30_000.0), ("repeat", 15_000.0)]
        );
    }
}

//! The balance after each line of a statement, and at the ends of a month.
//!
//! Only the present balance is known for sure, so the others are worked back from it. That holds for as long as the
//! handset has a line for every payment. Any earlier balance is not given.

use std::collections::BTreeMap;
use std::ops::Range;

use harrow_charter::MemberId;
use harrow_node::pairing::Source;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Names a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Taking(MemberId, u32),
    Paid(Source),
    /// By its place among the charter's.
    Closure(usize),
}

/// A line whose money has moved.
pub struct Movement {
    pub at_s: f64,
    /// If `at_s` is only the earliest that it can have been made: the latest.
    pub latest_s: Option<f64>,
    pub place: Place,
    pub amount: i128,
}

/// Of a month, or of some days.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Summary {
    /// Null if the handset may lack a line since then. `paid_in` and `paid_out` may then be short.
    pub opening: Option<i128>,
    pub paid_in: i128,
    pub paid_out: i128,
    pub closing: Option<i128>,
}

pub struct Balances {
    /// By their dates.
    movements: Vec<Movement>,
    after: BTreeMap<Place, i128>,
    now: i128,
    known_from_s: f64,
}

impl Balances {
    /// `listed_from_s` is asked only if the movements do not add up to the balance.
    pub fn new(
        founded_with: i128,
        mut movements: Vec<Movement>,
        now: i128,
        listed_from_s: impl FnOnce() -> f64,
    ) -> Self {
        movements.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        let is_whole = founded_with + movements.iter().map(|it| it.amount).sum::<i128>() == now;
        let known_from_s = if is_whole { f64::NEG_INFINITY } else { listed_from_s() };
        let known = movements.iter().rev().take_while(|it| it.at_s >= known_from_s);
        let after =
            known.scan(now, |balance, it| Some((it.place, std::mem::replace(balance, *balance - it.amount))));
        let mut after = BTreeMap::from_iter(after);
        // Nobody knows which of the lines in such a stretch came first.
        let mut unordered_until_s = f64::NEG_INFINITY;
        for movement in &movements {
            unordered_until_s = unordered_until_s.max(movement.latest_s.unwrap_or(f64::NEG_INFINITY));
            if movement.at_s < unordered_until_s {
                after.remove(&movement.place);
            }
        }
        Self { after, movements, now, known_from_s }
    }

    pub fn after(&self, place: Place) -> Option<i128> {
        self.after.get(&place).copied()
    }

    fn since(&self, at_s: f64) -> &[Movement] {
        &self.movements[self.movements.partition_point(|it| it.at_s < at_s)..]
    }

    pub fn summary(&self, span_s: Range<f64>) -> Summary {
        let balance_at = |at_s: f64| {
            let later: i128 = self.since(at_s).iter().map(|it| it.amount).sum();
            (at_s >= self.known_from_s).then_some(self.now - later)
        };
        let sums = self.since(span_s.start).iter().take_while(|it| it.at_s < span_s.end).map(|it| it.amount);
        Summary {
            opening: balance_at(span_s.start),
            paid_in: sums.clone().filter(|&it| it > 0).sum(),
            paid_out: -sums.filter(|&it| it < 0).sum::<i128>(),
            closing: balance_at(span_s.end),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Founded with 5. The lines are at the times 10, 20 and 30.
    fn balances(now: i128) -> Balances {
        let line = |(seq, amount)| Movement {
            at_s: f64::from(seq) * 10.0,
            latest_s: None,
            place: place(seq),
            amount,
        };
        Balances::new(5, [(3, 1), (1, 100), (2, -30)].map(line).into(), now, || 15.0)
    }

    fn place(seq: u32) -> Place {
        Place::Taking(MemberId(0), seq)
    }

    #[test]
    fn each_span_opens_with_what_the_one_before_closed_with() {
        let whole = balances(76);
        assert_eq!([1, 2, 3].map(|seq| whole.after(place(seq))), [105, 75, 76].map(Some));
        let [first, second] = [0.0..20.0, 20.0..40.0].map(|span_s| whole.summary(span_s));
        assert_eq!(first, Summary { opening: Some(5), paid_in: 100, paid_out: 0, closing: Some(105) });
        assert_eq!(second, Summary { opening: Some(105), paid_in: 1, paid_out: 30, closing: Some(76) });
    }

    #[test]
    fn no_line_has_a_balance_while_a_taking_that_is_dated_only_to_the_day_may_have_come() {
        let mut movements = balances(76).movements;
        movements[0].latest_s = Some(25.0);
        let rough = Balances::new(5, movements, 76, || 0.0);
        assert_eq!([1, 2, 3].map(|seq| rough.after(place(seq))), [None, None, Some(76)]);
    }

    #[test]
    fn no_balance_is_given_from_before_a_payment_that_has_no_line() {
        let short = balances(1076);
        assert_eq!([1, 2, 3].map(|seq| short.after(place(seq))), [None, Some(1075), Some(1076)]);
        let Summary { opening, closing, .. } = short.summary(0.0..20.0);
        assert_eq!((opening, closing), (None, Some(1105)));
    }
}

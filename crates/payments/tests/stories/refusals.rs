//! A payment remembers why it was refused, and that its release was asked for.

use harrow_charter::Address;
use harrow_payments::wallet::{Obstacle, Outcome};

use crate::exchange::*;

#[test]
fn a_refusal_keeps_the_sum_that_was_left_then() {
    let mut exchange = Exchange::new();
    // The second is refused in its turn, and the third at once.
    exchange.pay(ANN, BEN, LIMIT - 300);
    exchange.pay(ANN, BEN, 400);
    exchange.wait_s(600);
    exchange.pay(ANN, BEN, 500);
    exchange.pay(BEN, ANN, 50);
    exchange.settle();
    exchange.switch_on(handset(ANN));
    let short = Some(Obstacle::Funds { left: 300 });
    assert_eq!(Vec::from_iter(exchange.payments(ANN).iter().map(|it| it.obstacle)), [None, short, short]);
}

#[test]
fn a_release_that_came_too_late_is_remembered_and_stops_nothing() {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| from == handset(BEN) && !matches!(to, Address::Relay(_)));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    exchange.release(ANN, request);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    let payment = exchange.payments(ANN).remove(0);
    assert_eq!((payment.outcome, payment.is_release_asked), (Some(Outcome::Completed), true));
}

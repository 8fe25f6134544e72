//! A sheet's lines are paid together or not at all.

use harrow_base::RequestId;
use harrow_payments::wallet::{Novelty, PaidFor, Terms};

use crate::exchange::*;

#[test]
fn a_sheet_that_a_guests_payment_has_left_uncovered_is_held_whole_and_one_that_is_still_covered_is_paid() {
    for (percent_spent, percent_by_hand, is_covered) in [(30, 0, true), (70, 0, false), (30, 20, false)] {
        let mut exchange = Exchange::in_use();
        let funds = exchange.balance(ANN) + i128::from(charter().credit_limit(ANN));
        let share = |percent| u64::try_from(funds * percent / 100).unwrap();
        let (holder, before) = (exchange.pause(handset(ANN)), exchange.balance(CAT));
        exchange.switch_on(GUEST);
        exchange.key_in(GUEST, purchase(ANN, BEN, share(percent_spent), PaidFor::Anything)).unwrap();
        exchange.wait_s(600);
        exchange.switch_off(GUEST);
        exchange.resume(holder);
        if percent_by_hand > 0 {
            exchange.pay(ANN, DAN, share(percent_by_hand));
        }
        let lines = [1, 2, 3].map(|line| RequestId(line << 40));
        exchange.with_wallet(ANN, |wallet, turn| {
            for id in lines {
                let line = purchase(ANN, CAT, share(20), PaidFor::Anything);
                wallet.pay_as(turn, id, line, Terms::MayBeOld, Novelty::MayHaveChanged).unwrap();
            }
        });
        exchange.wait_s(3600);
        let expected = if is_covered { (3 * i128::from(share(20)), vec![]) } else { (0, lines.into()) };
        assert_eq!((exchange.balance(CAT) - before, exchange.held_on(handset(ANN))), expected);
    }
}

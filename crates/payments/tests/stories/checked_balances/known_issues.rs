//! Each of these is expected to fail, and has a row in `docs/known-issues.md`.

use harrow_base::disk::Disk;

use super::checked_balance;
use crate::exchange::*;
use crate::kinds::asks_check;

#[test]
#[should_panic(expected = "a balance that is behind is called checked")]
fn a_balance_is_not_called_checked_once_another_handset_has_spent_from_it() {
    let mut exchange = Exchange::new();
    let lost = exchange.pause(handset(ANN));
    exchange.settle_from(ANN, Disk::new());
    let replacement = exchange.set_aside(ANN);
    exchange.resume(lost);
    exchange.is_held_wanted = Some(true);
    exchange.pay(ANN, BEN, 20);
    exchange.wait_s(600);
    assert_eq!(exchange.balance(ANN), -20);
    exchange.bring_back(replacement);
    assert_ne!(checked_balance(&mut exchange, ANN), Some(0), "a balance that is behind is called checked");
}

#[test]
fn a_check_whose_first_tries_are_lost_is_soon_made_again_among_busy_relays() {
    let mut exchange = Exchange::in_use();
    exchange.scarcity_at_home = 0.6;
    exchange.lose(|_, _, it| asks_check(it));
    exchange.switch_on(handset(ANN));
    exchange.wait_s(1200);
    exchange.heal();
    let [soon, in_the_end] = [1800, 13 * 3600].map(|wait_s| {
        exchange.wait_s(wait_s);
        checked_balance(&mut exchange, ANN)
    });
    assert_eq!(in_the_end, Some(-1));
    assert_eq!(soon, Some(-1), "it was unchecked for over half an hour");
}

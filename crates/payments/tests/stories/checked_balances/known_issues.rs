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
    exchange.pay(ANN, BEN, 20);
    exchange.wait_s(600);
    assert_eq!(exchange.balance(ANN), -20);
    exchange.bring_back(replacement);
    assert_ne!(checked_balance(&mut exchange, ANN), Some(0), "a balance that is behind is called checked");
}

#[test]
#[should_panic(expected = "it was unchecked for over half an hour")]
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

#[test]
#[should_panic(expected = "it is still fetching")]
fn a_recovered_till_has_its_takings_within_two_hours_though_two_relays_are_dead() {
    for dead in 0..6 {
        let mut exchange = Exchange::new();
        for _ in 0..140 {
            exchange.pay(BEN, CAT, 1);
            exchange.wait_s(10);
        }
        exchange.settle();
        exchange.witnesses(BEN)[dead..dead + 2].iter().for_each(|&seat| exchange.switch_off(seat));
        exchange.restart_from(handset(CAT), Disk::new());
        exchange.wait_s(2 * 3600);
        let held = (exchange.wallet(CAT).takings().len(), checked_balance(&mut exchange, CAT));
        assert_eq!(held, (140, Some(140)), "it is still fetching");
    }
}

#[test]
#[should_panic(expected = "it has not taken over")]
fn a_replacement_takes_over_though_its_first_payment_waits_for_a_ward_that_is_down() {
    let mut exchange = Exchange::in_use();
    exchange.witnesses(VENDOR)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, BEN, 2 * LIMIT);
    exchange.wait_s(6 * 3600);
    let was_behind = exchange.wallet(ANN).may_lack_orders(ANN);
    exchange.release(ANN, request);
    exchange.wait_s(3600);
    assert!(!exchange.wallet(ANN).may_lack_orders(ANN));
    assert!(!was_behind, "it has not taken over");
}

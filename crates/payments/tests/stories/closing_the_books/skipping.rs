//! A device that is behind skips only the numbers that it has no need of.

use harrow_base::disk::Disk;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::mark_as_restored;

use super::{DAY_S, WEEK_S, restore_and_settle, trade, with_a_backup_thirty_behind};
use crate::exchange::*;

/// The orders that Ann's handset has sent, or asked to open a round for, since `said` was cleared.
fn tries(exchange: &Exchange) -> usize {
    let is_try = |it: &Message| matches!(it, Message::Submit { .. } | Message::Open { .. });
    exchange.said.iter().filter(|(from, _, it)| *from == handset(ANN) && is_try(it)).count()
}

/// The new payment is keyed in so long after the start.
fn pay_on_a_backup_that_is_thirty_payments_behind(after_s: u64) {
    for case in [0, 3, 5] {
        let [holds_a_request, is_announced, is_closed] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::in_use();
        let old = holds_a_request.then(|| exchange.pay(ANN, CAT, 500));
        let mut backup = exchange.copy_disk(ANN);
        trade(&mut exchange, ANN, BEN);
        if is_closed {
            exchange.wait_s(WEEK_S);
            trade(&mut exchange, ANN, BEN);
        }
        if is_announced {
            mark_as_restored(&mut backup).unwrap();
        }
        exchange.said.clear();
        exchange.restart_from(handset(ANN), backup);
        exchange.wait_s(after_s);
        let new = exchange.pay(ANN, CAT, 500);
        exchange.settle();
        assert!(old.into_iter().chain([new]).all(|it| exchange.outcome(it) == Some(Completed)), "{case}");
        assert_eq!(exchange.balance(CAT), if holds_a_request { 1000 } else { 500 }, "{case}");
        assert!(tries(&exchange) < 20, "{} tries in case {case}", tries(&exchange));
    }
}

/// The request is then like one in a backup, which a forgotten life may have paid at any number.
#[test]
fn nor_does_one_that_restarts_after_a_new_payment_was_keyed_in() {
    let (mut exchange, backup) = with_a_backup_thirty_behind();
    exchange.is_held_wanted = Some(true);
    exchange.said.clear();
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 500);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.assert_asked_about(&[]);
    assert!(tries(&exchange) < 20, "it walked");
}

#[test]
fn a_backup_that_is_thirty_payments_behind_does_not_walk_over_them_all() {
    pay_on_a_backup_that_is_thirty_payments_behind(3600);
}

/// A copy of its disk may have paid that request at any of the numbers.
#[test]
fn nor_does_one_on_which_a_payment_is_keyed_in_at_once() {
    pay_on_a_backup_that_is_thirty_payments_behind(0);
}

/// A copy of its disk has paid the request, far along the account, while it was out of reach.
#[test]
fn a_device_does_not_skip_the_number_at_which_its_request_was_paid() {
    // The last payment to the payee is listed in any case, so a later one follows in half the plays.
    for (is_still_on, is_followed) in itertools::iproduct!([false, true], [false, true]) {
        let (mut exchange, backup) = with_a_backup_thirty_behind();
        exchange.is_held_wanted = Some(true);
        exchange.restart_from(handset(ANN), backup);
        exchange.mute(handset(ANN));
        let request = exchange.pay(ANN, CAT, 500);
        let (first, copy) = (exchange.pause(handset(ANN)), exchange.copy_disk(ANN));
        restore_and_settle(&mut exchange, copy.clone());
        if is_followed {
            exchange.pay(ANN, CAT, 1);
            exchange.wait_s(600);
        }
        trade(&mut exchange, ANN, BEN);

        exchange.restart_from(handset(ANN), copy);
        if is_still_on {
            exchange.resume(first);
        }
        exchange.wait_s(3600);
        assert_eq!(
            (exchange.outcome(request), exchange.balance(CAT)),
            (Some(Completed), 500 + i128::from(is_followed))
        );
        exchange.assert_asked_about(&[]);
    }
}

/// The same, but the first device is back in reach a few minutes after the request was keyed in.
#[test]
fn nor_if_a_copy_of_its_disk_has_paid_it_within_minutes() {
    let mut exchange = Exchange::in_use();
    exchange.is_held_wanted = Some(true);
    let mut backup = exchange.copy_disk(ANN);
    for _ in 0..7 {
        exchange.pay(ANN, BEN, 1);
        exchange.wait_s(60);
    }
    mark_as_restored(&mut backup).unwrap();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 500);
    let (first, copy) = (exchange.pause(handset(ANN)), exchange.copy_disk(ANN));
    exchange.heal();
    exchange.restart_from(handset(ANN), copy.clone());
    exchange.wait_s(200);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.assert_asked_about(&[]);
    for _ in 0..20 {
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(10);
    }

    exchange.disks.insert(handset(ANN), copy);
    exchange.resume(first);
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
    exchange.assert_asked_about(&[]);
}

/// It has no number of its own to walk from.
#[test]
fn nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it() {
    let mut exchange = Exchange::new();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    let (first, copy) = (exchange.pause(handset(ANN)), exchange.copy_disk(ANN));
    restore_and_settle(&mut exchange, copy.clone());
    exchange.pay(ANN, DAN, 1);
    exchange.settle();

    exchange.disks.insert(handset(ANN), copy);
    exchange.resume(first);
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
}

/// No order says that all before it are receipted until Cat has answered, so the skip ends short of Cat's payment.
#[test]
fn a_backup_does_not_skip_a_certificate_that_a_payee_is_still_owed() {
    for holds_the_request in [false, true] {
        let mut exchange = Exchange::new();
        trade(&mut exchange, ANN, BEN);
        let before = exchange.copy_disk(ANN);
        trade(&mut exchange, ANN, BEN);
        exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(CAT).handset()));
        let request = exchange.pay(ANN, CAT, 500);
        let pending = exchange.copy_disk(ANN);
        trade(&mut exchange, ANN, BEN);
        exchange.restart_from(handset(ANN), if holds_the_request { pending } else { before });
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(DAY_S);
        exchange.settle();
        assert_eq!((exchange.takings(CAT).len(), exchange.balance(ANN)), (1, -1401));
        assert_eq!(exchange.outcome(request), holds_the_request.then_some(Completed));
    }
}

//! A request ends once, however far its disk is behind.

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId};
use harrow_charter::stewardship::{Change, Membership};
use harrow_ledger::papers::SignedOrder;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};
use harrow_payments::wallet::{PaidFor, Waiting};

use super::{
    DAY_S, WEEK_S, a_week_after_trade, pay_and_back_up, restore_and_settle, trade,
    with_a_backup_thirty_behind,
};
use crate::exchange::*;
use crate::stewards_word::{self, amend, freeze};

#[test]
fn a_request_in_a_backup_older_than_the_records_is_neither_paid_again_nor_called_unpaid() {
    let mut exchange = Exchange::new();
    let old = exchange.pay(ANN, CAT, 500);
    let backup = exchange.copy_disk(ANN);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);

    exchange.notices.clear();
    exchange.restart_from(handset(ANN), backup);
    let new = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(600);
    assert_eq!([old, new].map(|request| exchange.outcome(request)), [Some(Completed); 2]);
    exchange.settle();
    assert_eq!(exchange.balance(CAT), 1000);
}

#[test]
fn each_request_in_an_old_backup_ends_as_it_did_marked_or_not() {
    for is_marked in [false, true] {
        let mut exchange = Exchange::new();
        if is_marked {
            exchange.switch_on(handset(ANN));
        }
        let (requests, backup) = pay_and_back_up(&mut exchange, 3);
        exchange.release(ANN, requests[2]);
        // Of the same sum, and none of those in the backup.
        exchange.pay(ANN, CAT, 500);
        trade(&mut exchange, ANN, BEN);
        let outcomes = |exchange: &Exchange| Vec::from_iter(requests.iter().map(|&it| exchange.outcome(it)));
        assert_eq!(outcomes(&exchange), [Completed, Completed, Released].map(Some));
        exchange.wait_s(WEEK_S);

        restore_and_settle(&mut exchange, backup);
        assert_eq!(outcomes(&exchange), [Completed, Completed, Released].map(Some), "marked: {is_marked}");
        assert_eq!(exchange.balance(CAT), 1500);
    }
}

#[test]
fn a_request_in_an_old_backup_that_was_released_comes_back_so_whatever_has_been_paid_since() {
    for later_sum in [1, 500] {
        let mut exchange = Exchange::new();
        exchange.mute(handset(ANN));
        let (requests, backup) = pay_and_back_up(&mut exchange, 1);
        exchange.wait_s(60);
        exchange.release(ANN, requests[0]);
        exchange.wait_s(60);
        exchange.settle();
        exchange.pay(ANN, DAN, later_sum);
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        restore_and_settle(&mut exchange, backup);
        assert_eq!(
            (exchange.outcome(requests[0]), exchange.payments(ANN)[0].waiting),
            (Some(Released), None)
        );
    }
}

/// The payee knows only that it was not paid, and the void that ended it is in closed books.
#[test]
fn a_request_that_was_refused_does_not_come_back_from_an_old_backup_as_released() {
    for is_frozen in [false, true] {
        let mut exchange = stewards_word::exchange();
        exchange.pay(ANN, CAT, if is_frozen { 1 } else { LIMIT - 400 });
        let (requests, backup) = pay_and_back_up(&mut exchange, 1);
        if is_frozen {
            amend(&mut exchange, freeze(true), &[]);
            exchange.wait_s(600);
            amend(&mut exchange, freeze(false), &[]);
        }
        trade(&mut exchange, ANN, BEN);
        assert_eq!(exchange.outcome(requests[0]), Some(Refused));
        // She can afford it by the time that the backup is restored, and is paid again before it has caught up.
        exchange.pay(DAN, ANN, LIMIT);
        exchange.wait_s(WEEK_S);
        exchange.pay(BEN, ANN, LIMIT);

        exchange.settle_from(ANN, backup);
        exchange.switch_on(handset(ANN));
        assert_eq!(exchange.outcome(requests[0]), Some(Refused));
        assert_eq!(exchange.payments(ANN)[1].outcome, Some(Refused));
    }
}

/// Ann's request was paid, and is found by a handset that hears nothing from Cat.
fn found_paid() -> (Exchange, RequestId) {
    let mut exchange = stewards_word::exchange();
    let (requests, backup) = pay_and_back_up(&mut exchange, 1);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.notices.clear();
    exchange.lose(|from, to, _| (from, to) == (handset(CAT), handset(ANN)));
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(600);
    assert_eq!(exchange.payments(ANN)[0].waiting, Some(Waiting::Receipt));
    (exchange, requests[0])
}

#[test]
fn such_a_request_is_unreceipted_if_its_payee_has_left_and_does_not_answer() {
    let (mut exchange, _) = found_paid();
    for membership in [Membership::Leaving, Membership::Left] {
        amend(&mut exchange, Change::Membership { member: CAT, membership }, &[]);
    }
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.payments(ANN)[0].waiting, Some(Waiting::PayeeLeft));
    assert!(exchange.wallet(ANN).is_settled());
}

#[test]
fn only_its_payee_can_complete_a_request_that_the_history_shows_as_paid() {
    let (mut exchange, request) = found_paid();
    exchange.release(ANN, request);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), None);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn it_completes_even_if_its_payee_has_lost_its_disk_too() {
    let (mut exchange, request) = found_paid();
    exchange.settle_from(CAT, Disk::new());
    assert_eq!(exchange.outcome(request), Some(Completed), "it has no outcome");
}

#[test]
fn a_payment_on_a_spare_device_that_was_switched_off_for_days_is_held_if_its_payee_was_paid_meanwhile() {
    let mut exchange = a_week_after_trade();
    exchange.is_held_wanted = Some(false);
    exchange.mute(GUEST);
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 500);
    exchange.wait_s(60);
    exchange.switch_off(GUEST);
    exchange.heal();
    exchange.pay(ANN, CAT, 499);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(4 * 86_400);

    exchange.switch_on(GUEST);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Released), 499));
    exchange.assert_asked_about(&[request]);
}

/// A guest pays Cat 500, hears nothing of it, and is set aside, still running, until the books are closed.
fn pay_unheard() -> (Exchange, RequestId, Paused) {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 5);
    exchange.wait_s(600);
    exchange.lose(|_, to, _| to == GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 500);
    exchange.wait_s(60);
    let guest = exchange.pause(GUEST);
    exchange.switch_on(handset(ANN));
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (None, 505));
    (exchange, request, guest)
}

/// By its own clock the guest's request is minutes old when the books are closed on it.
#[test]
fn a_request_that_was_paid_unheard_is_not_paid_again_when_the_valleys_date_leaps() {
    let (mut exchange, request, guest) = pay_unheard();
    exchange.clock_lags.insert(GUEST, Duration::from_secs(WEEK_S));
    exchange.resume(guest);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 505));
}

#[test]
fn a_payee_who_is_silent_about_a_payment_of_last_week_is_not_paid_again() {
    let (mut exchange, _, guest) = pay_unheard();
    exchange.lose(|from, to, _| (from, to) == (handset(CAT), GUEST));
    exchange.resume(guest);
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(CAT), 505);
}

#[test]
fn a_new_payment_on_a_backup_older_than_the_books_goes_ahead_though_its_payee_once_lost_a_disk() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 500);
    exchange.wait_s(300);
    let backup = exchange.copy_disk(ANN);
    trade(&mut exchange, ANN, BEN);
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 1000));
}

#[test]
fn a_new_payment_on_a_backup_older_than_the_books_holds_up_no_other_while_its_payee_is_silent() {
    for (is_released, outcome, paid) in [(false, Completed, 500), (true, Released, 0)] {
        let (mut exchange, backup) = with_a_backup_thirty_behind();
        exchange.wait_s(WEEK_S);
        exchange.switch_off(handset(CAT));
        exchange.restart_from(handset(ANN), backup);
        let request = exchange.pay(ANN, CAT, 500);
        if is_released {
            exchange.release(ANN, request);
        }
        let aside = exchange.copy_disk(ANN);
        exchange.wait_s(3600);
        let next = exchange.pay(ANN, DAN, 5);
        exchange.wait_s(600);
        assert_eq!(
            [request, next].map(|it| exchange.outcome(it)),
            [is_released.then_some(Released), Some(Completed)]
        );
        exchange.switch_on(handset(CAT));
        exchange.settle();
        assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(outcome), paid));

        restore_and_settle(&mut exchange, aside);
        assert_eq!(
            (exchange.outcome(request), exchange.balance(CAT), exchange.balance(DAN)),
            (Some(outcome), paid, 6)
        );
    }
}

/// The closed books hold no payment of the stall's, so it finds the first refund only after the second has stepped aside.
#[test]
fn a_refund_that_waits_for_a_silent_customer_is_not_made_once_a_forgotten_one_has_been_found() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(false);
    let refund = |exchange: &mut Exchange| {
        exchange.key_in(handset(BEN), purchase(BEN, CAT, 450, PaidFor::Refund(0))).unwrap()
    };
    exchange.pay(BEN, DAN, 1);
    exchange.pay(CAT, BEN, 450);
    exchange.wait_s(300);
    let backup = exchange.copy_disk(BEN);
    for _ in 0..3 {
        // He has second thoughts, which uses up a number and spends nothing.
        exchange.mute(handset(BEN));
        let request = exchange.pay(BEN, DAN, 5);
        exchange.wait_s(5);
        exchange.release(BEN, request);
        exchange.settle();
    }
    trade(&mut exchange, ANN, DAN);
    exchange.wait_s(WEEK_S);
    refund(&mut exchange);
    exchange.wait_s(600);

    exchange.switch_off(handset(CAT));
    exchange.restart_from(handset(BEN), backup);
    let again = refund(&mut exchange);
    exchange.wait_s(3600);
    exchange.switch_on(handset(CAT));
    exchange.settle();
    assert_eq!((exchange.outcome(again), exchange.balance(CAT)), (Some(Released), 0), "refunded twice");
    exchange.assert_asked_about(&[again]);
}

#[test]
fn a_payment_on_a_backup_older_than_the_books_is_held_once_another_handset_has_taken_over() {
    let (mut exchange, backup) = with_a_backup_thirty_behind();
    exchange.is_held_wanted = Some(false);
    exchange.wait_s(WEEK_S);
    exchange.switch_off(handset(CAT));
    exchange.restart_from(handset(ANN), backup);
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }) && !is_claim(it));
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);
    let lost = exchange.set_aside(ANN);
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);

    exchange.bring_back(lost);
    let later = exchange.pay(ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.switch_on(handset(CAT));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Released), 500), "paid twice");
    exchange.assert_asked_about(&[request, later]);
}

/// The handset cannot tell a restart from a restore, but the closed books show that no forgotten life has ended it.
#[test]
fn a_new_payment_on_a_blank_handset_is_made_though_the_power_fails_before_the_ward_has_answered() {
    let mut exchange = a_week_after_trade();
    exchange.is_held_wanted = Some(true);
    exchange.restart_from(handset(ANN), Disk::new());
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    restore_and_settle(&mut exchange, disk);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it was not made");
    exchange.assert_asked_about(&[]);
}

/// Nobody has told the handset that it is behind.
#[test]
fn so_is_one_on_an_old_backup_that_was_put_back_by_hand() {
    let (mut exchange, backup) = with_a_backup_thirty_behind();
    exchange.is_held_wanted = Some(true);
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), backup);
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    restore_and_settle(&mut exchange, disk);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it was not made");
    exchange.assert_asked_about(&[]);
}

/// It never meets the takeover, and looks like an old backup with a new payment, but for the request's age.
#[test]
fn what_was_pending_on_a_lost_handset_that_stayed_on_until_the_closing_is_released() {
    let mut exchange = Exchange::in_use();
    exchange.mute(handset(ANN));
    exchange.switch_on(handset(ANN));
    // The last is too far back in the line to be sent.
    (0..=SignedOrder::AHEAD_MAX).for_each(|_| _ = exchange.pay(ANN, DAN, 1));
    exchange.pay(ANN, CAT, 500);
    let lost = exchange.set_aside(ANN);
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.bring_back(lost);
    exchange.settle();
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
}

/// The payee has started blank since it was paid.
#[test]
fn a_request_that_was_paid_unheard_is_not_paid_again_by_the_word_of_a_till_that_is_younger() {
    let (mut exchange, _, guest) = pay_unheard();
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.wait_s(3600);
    exchange.clock_lags.insert(GUEST, Duration::from_secs(WEEK_S));
    exchange.resume(guest);
    exchange.heal();
    exchange.wait_s(3600);
    assert_eq!(exchange.audit().balances[&CAT], 505);
}

#[test]
fn a_guest_that_was_last_used_before_the_closing_can_pay() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 5);
    exchange.wait_s(3600);
    exchange.switch_off(GUEST);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);

    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 5);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.switch_off(GUEST);
    exchange.settle();
}

/// It is held only if the payee has been paid since, as they are in the second case.
#[test]
fn a_young_request_on_an_old_backup_keeps_one_outcome_whatever_restarts_follow() {
    let cases =
        [(0, 0, Completed, 500), (0, 2, Released, 1), (600, 0, Completed, 500), (600, 2, Completed, 500)];
    for (lived_s, days_off, outcome, paid) in cases {
        let mut exchange = a_week_after_trade();
        exchange.is_held_wanted = Some(outcome == Completed);
        exchange.restart_from(handset(ANN), Disk::new());
        let (requests, backup) = pay_and_back_up(&mut exchange, 1);
        if lived_s > 0 {
            exchange.wait_s(lived_s);
        }
        exchange.switch_off(handset(ANN));
        if outcome == Released {
            exchange.switch_on(GUEST);
            exchange.pay_from(GUEST, ANN, CAT, 1);
        }
        exchange.wait_s(days_off * DAY_S);
        let mut held = if outcome == Released { &requests[..] } else { &[] };
        for _ in 0..2 {
            restore_and_settle(&mut exchange, backup.clone());
            assert_eq!(exchange.outcome(requests[0]), Some(outcome));
            exchange.assert_asked_about(std::mem::take(&mut held));
            exchange.is_held_wanted = Some(outcome != Completed);
            exchange.take_back(ANN);
            exchange.pay(ANN, BEN, 1);
            exchange.settle();
        }
        assert_eq!(exchange.balance(CAT), paid);
    }
}

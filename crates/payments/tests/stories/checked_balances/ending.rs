//! A check ends, though the member does nothing more.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::stewardship::Change;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Deed, Reason};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::{Novelty, PaidFor, Terms};

use super::checked_balance;
use crate::exchange::*;
use crate::stewards_word::amend;

/// A request that may be a repeat is no takeover, so a fence has to follow it.
#[test]
fn a_restored_handset_takes_over_though_it_restarts_just_after_a_release() {
    let mut exchange = Exchange::in_use();
    exchange.restart_from(handset(ANN), noticed(exchange.copy_disk(ANN)));
    exchange.lose(|_, _, it| matches!(it, Message::Submit { submission } if submission.batch.orders[0].deed == Deed::Void(Reason::Fence)));
    let request = RequestId(1 << 40);
    exchange.with_wallet(ANN, |wallet, turn| {
        let purchase = purchase(ANN, BEN, 700, PaidFor::Anything);
        wallet.pay_as(turn, request, purchase, Terms::Current, Novelty::MayBeRepeat).unwrap();
        wallet.release(turn, request);
    });
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Released));
    exchange.heal();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    assert_eq!(checked_balance(&mut exchange, ANN), Some(-1));
}

#[test]
fn a_blank_handset_is_checked_though_its_member_has_often_paid_themselves() {
    for gap_s in [0, 10, 100] {
        let mut exchange = Exchange::in_use();
        for _ in 0..50 {
            exchange.pay(ANN, ANN, 1);
            exchange.wait_s(gap_s);
        }
        exchange.wait_s(600);
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(3600);
        assert_eq!(checked_balance(&mut exchange, ANN), Some(-1), "{gap_s} s apart");
    }
}

#[test]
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

/// The deed takes the number that the payment was bound to.
#[test]
fn a_lower_limit_is_heeded_before_a_waiting_payment_and_a_backup_does_not_make_that_again() {
    let mut exchange = crate::stewards_word::exchange();
    exchange.switch_off(handset(ANN));
    exchange.pay(BEN, VENDOR, 500);
    exchange.wait_s(600);
    exchange.pay(VENDOR, ANN, 500);
    exchange.wait_s(60);
    exchange.switch_off(handset(VENDOR));
    let seats = exchange.witnesses(VENDOR).map(|seat| exchange.pause(seat));
    exchange.switch_on(handset(ANN));
    exchange.pay(ANN, DAN, 0);
    exchange.wait_s(600);
    let request = exchange.pay(ANN, CAT, LIMIT + 100);
    exchange.wait_s(600);
    let backup = exchange.copy_disk(ANN);
    amend(&mut exchange, Change::Limit { member: ANN, limit: amount(LIMIT - 100) }, &[]);
    exchange.wait_s(3600);
    let held = certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap();
    assert_eq!(exchange.outcome(request), None);
    assert!(held.iter().flat_map(|it| it.certified()).any(|(_, it)| it.heeded().is_some()));

    seats.into_iter().for_each(|seat| exchange.resume(seat));
    exchange.switch_on(handset(VENDOR));
    exchange.settle();
    exchange.settle_from(ANN, backup);
    assert_eq!(exchange.payments(ANN)[1].outcome, Some(Completed));
    assert_eq!(exchange.balance(CAT), (LIMIT + 100).into());
}

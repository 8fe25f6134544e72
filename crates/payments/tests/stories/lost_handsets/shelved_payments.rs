//! A payment that was waiting on a shelved disk is made again, and never paid twice.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_ledger::wallet::crossing::Shelved;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::{Outcome, PaidFor, PayError};

use crate::exchange::*;

fn pay_again(exchange: &mut Exchange, request: RequestId, shelf: &Disk) -> Result<(), PayError> {
    let shelved = Shelved::load(request, shelf).unwrap().expect("it was waiting");
    exchange.with_wallet(ANN, |wallet, turn| wallet.pay_shelved(turn, request, shelved))
}

/// On the handset in hand, whatever a lost one showed.
fn outcome(exchange: &mut Exchange, request: RequestId) -> Option<Outcome> {
    exchange.wallet(ANN).payments().into_iter().find(|it| it.request == request)?.outcome
}

/// Ann's disk is saved with two payments of 800 to Ben waiting. Her orders bear no id unless she has restarted.
fn saved_while_waiting(has_restarted: bool) -> (Exchange, [RequestId; 2], Disk) {
    let mut exchange = Exchange::in_use();
    if has_restarted {
        exchange.switch_on(handset(ANN));
    }
    exchange.mute(handset(ANN));
    let requests = [0; 2].map(|_| exchange.pay(ANN, BEN, 800));
    exchange.wait_s(5);
    let shelf = exchange.copy_disk(ANN);
    (exchange, requests, shelf)
}

#[test]
fn it_is_paid_once_whether_or_not_the_lost_handset_went_on_to_pay_it() {
    for (has_restarted, was_paid) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut exchange, [request, _], shelf) = saved_while_waiting(has_restarted);
        if was_paid {
            exchange.settle();
        }
        exchange.settle_from(ANN, Disk::new());
        let before = exchange.balance(BEN);
        pay_again(&mut exchange, request, &shelf).unwrap();
        exchange.settle();
        assert_eq!(pay_again(&mut exchange, request, &shelf), Err(PayError::NumberReused));
        let due = if was_paid { before } else { before + 800 };
        assert_eq!((outcome(&mut exchange, request), exchange.balance(BEN)), (Some(Completed), due));

        // The next handset has the shelf too, and no record of that.
        exchange.settle_from(ANN, Disk::new());
        pay_again(&mut exchange, request, &shelf).unwrap();
        exchange.settle();
        assert_eq!((outcome(&mut exchange, request), exchange.balance(BEN)), (Some(Completed), due));
    }
}

#[test]
fn it_is_held_if_the_member_has_made_it_again_with_whatever_sum() {
    for (is_on_this_handset, sum) in itertools::iproduct!([false, true], [800, 805]) {
        let (mut exchange, [request, _], shelf) = saved_while_waiting(false);
        exchange.settle_from(ANN, Disk::new());
        exchange.pay(ANN, BEN, sum);
        exchange.settle();
        if !is_on_this_handset {
            exchange.settle_from(ANN, Disk::new());
        }
        let before = exchange.balance(BEN);
        pay_again(&mut exchange, request, &shelf).unwrap();
        exchange.wait_s(3600);
        exchange.answer(handset(ANN), &[], &[request]);
        assert_eq!((outcome(&mut exchange, request), exchange.balance(BEN)), (Some(Released), before));
    }
}

#[test]
fn it_is_not_taken_in_before_the_handset_has_caught_up() {
    let (mut exchange, [request, _], shelf) = saved_while_waiting(false);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_eq!(pay_again(&mut exchange, request, &shelf), Err(PayError::NotCaughtUp));
}

#[test]
fn a_refund_is_not_made_again_once_another_has_given_the_taking_back() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, ANN, 500);
    exchange.settle();
    let seq = exchange.wallet(ANN).takings().pop().unwrap().seq;
    exchange.mute(handset(ANN));
    let request = exchange.key_in(handset(ANN), purchase(ANN, BEN, 400, PaidFor::Refund(seq))).unwrap();
    exchange.wait_s(5);
    let shelf = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.key_in(handset(ANN), purchase(ANN, BEN, 300, PaidFor::Refund(seq))).unwrap();
    exchange.settle();
    let before = exchange.balance(BEN);
    pay_again(&mut exchange, request, &shelf).unwrap();
    exchange.wait_s(3600);
    let confirmed = exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, request));
    assert_eq!((confirmed, exchange.balance(BEN)), (Err(PayError::MayBeRefunded), before));
}

#[test]
fn its_release_is_not_called_sure() {
    let (mut exchange, [request, _], shelf) = saved_while_waiting(false);
    exchange.settle();
    exchange.settle_from(ANN, Disk::new());
    pay_again(&mut exchange, request, &shelf).unwrap();
    assert!(!exchange.payments(ANN).iter().find(|it| it.request == request).unwrap().is_unsigned);
}

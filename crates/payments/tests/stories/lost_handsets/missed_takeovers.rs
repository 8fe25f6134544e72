//! A handset that signed an order and never heard its certificate must still learn who has used the account since.

use harrow_base::Start;
use harrow_base::disk::Disk;
use harrow_charter::Tenancy;
use harrow_charter::signature::Pairings;
use harrow_ledger::wallet::Payer;
use harrow_payments::message::Message;

use crate::cheats::signed_by;
use crate::closing_the_books::{WEEK_S, trade};
use crate::exchange::*;
use crate::witness_core::{Scratch, context};

/// Waits until Ann's handset has put an order forward, and returns its disk as of then.
fn disk_with_signed_order(exchange: &mut Exchange) -> Disk {
    let is_order = |it: &Message| matches!(it, Message::Submit { .. }) && !is_claim(it);
    exchange.said.clear();
    exchange.lose(move |_, _, it| is_order(it));
    exchange.wait_until_said(is_order);
    exchange.copy_disk(ANN)
}

/// Ann pays three times, and the certificates are dropped for their age.
fn pay_and_age(exchange: &mut Exchange) {
    for sum in [201, 202, 203] {
        exchange.pay(ANN, BEN, sum);
        exchange.settle();
    }
    trade(exchange, BEN, DAN);
    exchange.wait_s(WEEK_S);
}

#[test]
fn a_lost_handset_stands_down_though_its_own_takeover_comes_first_in_the_history() {
    let mut exchange = Exchange::in_use();
    exchange.restart_from(handset(ANN), Disk::new());
    let lost = disk_with_signed_order(&mut exchange);
    exchange.settle();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), lost);
    let forgotten = exchange.pay(ANN, CAT, 700);
    let lost = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    pay_and_age(&mut exchange);

    exchange.settle_from(ANN, lost);
    assert_eq!(exchange.wallet(ANN).tenancy(ANN), Tenancy::StoodDown);
    assert_eq!(exchange.held_on(handset(ANN)), [forgotten]);
}

#[test]
fn a_takeover_that_is_certified_after_its_request_was_held_leaves_its_handset_taking_over() {
    let mut exchange = Exchange::in_use();
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 700);
    let disk = disk_with_signed_order(&mut exchange);

    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    let mut payer = Payer::load(cx, ANN, secret(ANN), false, &disk, Start::Resume).unwrap();
    let takeover = payer.in_hand().unwrap();
    assert!(takeover.takes_over() && takeover.pays(CAT));
    payer.hold(cx, request);
    let certificate = signed_by(&exchange, takeover, 5);
    payer.settle(cx, certificate.verify(charter, &Pairings).unwrap()).unwrap();
    assert_eq!(payer.tenancy(), Tenancy::TakingOver);
}

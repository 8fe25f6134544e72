//! A stall's handset that has forgotten a refund does not make it again.

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId, Time};
use harrow_ledger::message::Message;
use harrow_ledger::papers::{Certificate, Record, Wire};
use harrow_ledger::wallet::Outcome::{Completed, Released};
use harrow_ledger::wallet::{PaidFor, PayError};

use crate::exchange::*;

fn refund(exchange: &mut Exchange, seq: u32) -> Result<RequestId, PayError> {
    exchange.key_in(handset(BEN), purchase(BEN, ANN, 450, PaidFor::Refund(seq)))
}

/// Ann pays Ben, and he gives it back. Returns his disk as it was in between.
fn pay_and_refund(exchange: &mut Exchange) -> Disk {
    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    let backup = exchange.disks[&handset(BEN)].clone();
    refund(exchange, 0).unwrap();
    exchange.wait_s(600);
    backup
}

#[test]
fn a_certificate_that_a_blank_till_recovers_is_not_refunded_twice() {
    for has_found_out in [false, true] {
        let mut exchange = Exchange::new();
        pay_and_refund(&mut exchange);
        exchange.pay(BEN, CAT, 1);
        exchange.wait_s(600);
        let old = Certificate::from_bytes(&exchange.takings(BEN)[0].certificate, &exchange.charter).unwrap();
        exchange.restart_from(handset(BEN), Disk::new());
        exchange.say(handset(ANN), handset(BEN), Message::Show { record: Record::Certificate(old) });
        exchange.wait_s(if has_found_out { 3600 } else { 1 });
        let again = refund(&mut exchange, 0);
        exchange.settle();
        let expected = if has_found_out { Err(PayError::MayBeRefunded) } else { Ok(Some(Released)) };
        assert_eq!(again.map(|request| exchange.outcome(request)), expected);
        assert_eq!(exchange.balance(ANN), 0);
    }
}

#[test]
fn a_till_restored_from_before_a_refund_does_not_repeat_it_and_still_refunds_new_takings() {
    let mut exchange = Exchange::new();
    let backup = pay_and_refund(&mut exchange);
    exchange.restart_from(handset(BEN), backup);
    let again = refund(&mut exchange, 0).unwrap();
    exchange.settle();
    assert_eq!((exchange.outcome(again), exchange.balance(ANN)), (Some(Released), 0));

    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    exchange.switch_on(handset(BEN));
    assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
    let new = refund(&mut exchange, 1).unwrap();
    exchange.settle();
    assert_eq!((exchange.outcome(new), exchange.balance(ANN)), (Some(Completed), 0));
}

#[test]
fn a_till_that_is_restored_with_its_clock_behind_does_not_repeat_a_refund() {
    for has_lost_date in [false, true] {
        let mut exchange = Exchange::new();
        let backup = pay_and_refund(&mut exchange);
        let lag = if has_lost_date { exchange.now.since(Time::ZERO) } else { Duration::from_secs(900) };
        exchange.clock_lags.insert(handset(BEN), lag);
        exchange.restart_from(handset(BEN), backup);
        let again = refund(&mut exchange, 0).unwrap();
        exchange.wait_s(120);
        assert_eq!((exchange.outcome(again), exchange.balance(ANN)), (Some(Released), 0));

        exchange.pay(ANN, BEN, 450);
        exchange.wait_s(60);
        let new = refund(&mut exchange, 1).unwrap();
        exchange.settle();
        assert_eq!((exchange.outcome(new), exchange.balance(ANN)), (Some(Completed), 0));

        exchange.clock_lags.clear();
        exchange.switch_on(handset(BEN));
        assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
    }
}

#[test]
fn a_blank_till_that_had_lost_the_date_does_not_repeat_a_refund_once_its_clock_is_right() {
    let mut exchange = Exchange::new();
    pay_and_refund(&mut exchange);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(600);
    let old = Certificate::from_bytes(&exchange.takings(BEN)[0].certificate, &exchange.charter).unwrap();
    exchange.clock_lags.insert(handset(BEN), exchange.now.since(Time::ZERO));
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(3600);

    exchange.clock_lags.clear();
    exchange.switch_on(handset(BEN));
    exchange.say(handset(ANN), handset(BEN), Message::Show { record: Record::Certificate(old) });
    exchange.wait_s(1);
    assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
}

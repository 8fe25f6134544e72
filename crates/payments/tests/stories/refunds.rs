//! A stall's handset that has forgotten a refund does not make it again.

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Certificate, Deed, Order, Record, Stamp};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::{PaidFor, PayError, mark_as_restored};

use crate::exchange::*;

fn refund(exchange: &mut Exchange, seq: u32) -> Result<RequestId, PayError> {
    exchange.key_in(handset(BEN), purchase(BEN, ANN, 450, PaidFor::Refund(seq)))
}

/// Ann pays Ben, and he gives it back. Returns his disk as it was in between.
fn pay_and_refund(exchange: &mut Exchange) -> Disk {
    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    let backup = exchange.copy_disk(BEN);
    refund(exchange, 0).unwrap();
    exchange.wait_s(600);
    backup
}

#[test]
fn a_certificate_that_a_blank_till_recovers_is_not_refunded_twice() {
    for has_found_out in [false, true] {
        let mut exchange = Exchange::new();
        exchange.is_held_wanted = Some(false);
        pay_and_refund(&mut exchange);
        exchange.pay(BEN, CAT, 1);
        exchange.wait_s(600);
        let old = Certificate::from_stored(&exchange.takings(BEN)[0].certificate, &exchange.charter).unwrap();
        exchange.lose(move |from, _, _| from == handset(BEN) && !has_found_out);
        exchange.restart_from(handset(BEN), Disk::new());
        exchange.say(handset(ANN), handset(BEN), Message::Show { record: Record::Certificate(old) });
        exchange.wait_s(if has_found_out { 3600 } else { 1 });
        let again = refund(&mut exchange, 0);
        exchange.settle();
        exchange.assert_asked_about(again.as_ref().map_or(&[], std::slice::from_ref));
        let expected = if has_found_out { Err(PayError::MayBeRefunded) } else { Ok(Some(Released)) };
        assert_eq!(again.map(|request| exchange.outcome(request)), expected);
        assert_eq!(exchange.balance(ANN), 0);
    }
}

#[test]
fn a_till_restored_from_before_a_refund_does_not_repeat_it_and_still_refunds_new_takings() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(false);
    let backup = pay_and_refund(&mut exchange);
    exchange.restart_from(handset(BEN), backup);
    let again = refund(&mut exchange, 0).unwrap();
    exchange.settle();
    assert_eq!((exchange.outcome(again), exchange.balance(ANN)), (Some(Released), 0));
    exchange.assert_asked_about(&[again]);

    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    exchange.switch_on(handset(BEN));
    assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
    let new = refund(&mut exchange, 1).unwrap();
    exchange.settle();
    assert_eq!((exchange.outcome(new), exchange.balance(ANN)), (Some(Completed), 0));
    exchange.assert_asked_about(&[]);
}

#[test]
fn a_till_that_is_restored_with_its_clock_behind_does_not_repeat_a_refund() {
    for has_lost_date in [false, true] {
        let mut exchange = Exchange::new();
        exchange.is_held_wanted = Some(false);
        let backup = pay_and_refund(&mut exchange);
        let lag = if has_lost_date { exchange.now.since(Time::ZERO) } else { Duration::from_secs(900) };
        exchange.clock_lags.insert(handset(BEN), lag);
        exchange.restart_from(handset(BEN), backup);
        let again = refund(&mut exchange, 0).unwrap();
        exchange.wait_s(120);
        assert_eq!((exchange.outcome(again), exchange.balance(ANN)), (Some(Released), 0));
        exchange.assert_asked_about(&[again]);

        exchange.pay(ANN, BEN, 450);
        exchange.wait_s(60);
        let new = refund(&mut exchange, 1).unwrap();
        exchange.settle();
        assert_eq!((exchange.outcome(new), exchange.balance(ANN)), (Some(Completed), 0));
        exchange.assert_asked_about(&[]);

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
    let old = Certificate::from_stored(&exchange.takings(BEN)[0].certificate, &exchange.charter).unwrap();
    exchange.clock_lags.insert(handset(BEN), exchange.now.since(Time::ZERO));
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(3600);

    exchange.clock_lags.clear();
    exchange.switch_on(handset(BEN));
    exchange.say(handset(ANN), handset(BEN), Message::Show { record: Record::Certificate(old) });
    exchange.wait_s(1);
    assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
}

/// Nobody cheats: the customer's own new handset shows the till the certificate again.
#[test]
fn a_blank_till_does_not_repeat_a_refund_after_its_clock_has_been_set_forward() {
    let mut exchange = Exchange::new();
    pay_and_refund(&mut exchange);
    exchange.wait_s(86_400);
    exchange.clock_lags.insert(handset(BEN), exchange.now.since(Time::ZERO));
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(3600);
    exchange.clock_lags.clear();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(3600);
    assert_eq!(exchange.wallet(BEN).takings().len(), 1);
    assert_eq!(refund(&mut exchange, 0), Err(PayError::MayBeRefunded));
}

/// Witnesses allow a stamp up to a day ahead, and a valley's date can be put back.
#[test]
fn a_blank_till_does_not_refund_twice_a_taking_that_was_stamped_ahead_and_still_refunds_new_ones() {
    for (hours_ahead, blank_for_s) in [(0, 3600), (1, 3600), (20, 3600), (20, 0)] {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let deed = Deed::Pay { payee: BEN, amount: amount(450) };
        let order = Order::plain(ANN, 0, deed);
        let show =
            exchange.certify_as_ann(order, Stamp::at(exchange.now + Duration::from_secs(hours_ahead * 3600)));
        exchange.say(handset(ANN), handset(BEN), show.clone());
        exchange.wait_s(60);
        refund(&mut exchange, 0).unwrap();
        exchange.wait_s(600);

        exchange.restart_from(handset(BEN), Disk::new());
        exchange.wait_s(blank_for_s);
        exchange.say(handset(ANN), handset(BEN), show);
        exchange.wait_s(1);
        _ = refund(&mut exchange, 0);
        exchange.wait_s(3600);
        assert_eq!(exchange.audit().balances[&ANN], 0, "refunded twice, with a stamp {hours_ahead} h ahead");

        exchange.pay(CAT, BEN, 450);
        exchange.wait_s(60);
        let new = exchange.key_in(handset(BEN), purchase(BEN, CAT, 450, PaidFor::Refund(0))).unwrap();
        exchange.wait_s(60);
        assert_eq!(exchange.outcome(new), Some(Completed));
    }
}

/// Ben's handset is lost with a taking of Ann's, after payments that the new one cannot tell from refunds.
fn with_a_till_that_lacks_a_taking(before_it_starts: impl Fn(&mut Exchange)) -> Exchange {
    let mut exchange = Exchange::new();
    for (payer, payee, hundredths) in [(ANN, BEN, 7000), (ANN, CAT, 1), (BEN, ANN, 100), (BEN, CAT, 100)] {
        exchange.pay(payer, payee, hundredths);
        exchange.wait_s(600);
    }
    exchange.switch_off(handset(BEN));
    before_it_starts(&mut exchange);
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(3600);
    exchange
}

/// Ben's handset is off, and the payer's is switched off once the witnesses have signed.
fn pay_absent_ben(exchange: &mut Exchange, payer: MemberId, hundredths: u64) {
    exchange.pay(payer, BEN, hundredths);
    exchange.wait_s(60);
    exchange.switch_off(handset(payer));
}

fn assert_anns_450_is_refunded(exchange: &mut Exchange) {
    let seq = exchange.wallet(BEN).takings().iter().find(|it| it.amount == amount(450)).unwrap().seq;
    let request = refund(exchange, seq).unwrap();
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The first statement counted a payment that has come since, so the one after the restart shows less that is unseen.
#[test]
fn a_replaced_till_refunds_a_new_taking_that_was_made_while_it_was_off() {
    let mut exchange = with_a_till_that_lacks_a_taking(|exchange| pay_absent_ben(exchange, ANN, 2000));
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    exchange.switch_off(handset(BEN));
    pay_absent_ben(&mut exchange, ANN, 450);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(900);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    assert_anns_450_is_refunded(&mut exchange);
}

#[test]
fn a_replaced_till_refunds_new_takings_after_one_under_a_false_date() {
    let mut exchange = with_a_till_that_lacks_a_taking(|_| ());
    exchange.pay(ANN, BEN, 300);
    exchange.wait_s(600);
    let true_time = exchange.now;
    for (time, hundredths) in [(true_time + Duration::from_secs(60 * 86_400), 10), (true_time, 450)] {
        exchange.now = time;
        Vec::from_iter(exchange.disks.keys().copied()).into_iter().for_each(|it| exchange.switch_on(it));
        exchange.wait_s(7200);
        let request = exchange.pay(ANN, BEN, hundredths);
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
    assert_anns_450_is_refunded(&mut exchange);
}

/// The two take turns on the air, and neither restarts. The second was running before the taking was made.
#[test]
fn two_tills_with_one_key_refund_a_taking_once() {
    let (mut exchange, till) = (Exchange::new(), handset(BEN));
    exchange.is_held_wanted = Some(false);
    let first = exchange.pause(till);
    exchange.switch_on(till);
    exchange.wait_s(3600);
    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    let second = exchange.pause(till);

    exchange.resume(first);
    let taking = Certificate::from_stored(&exchange.takings(BEN)[0].certificate, &exchange.charter).unwrap();
    exchange.say(handset(ANN), till, Message::Show { record: Record::Certificate(taking) });
    exchange.wait_s(1);
    exchange.is_held_wanted = Some(true);
    let once = refund(&mut exchange, 0).unwrap();
    exchange.wait_s(600);
    exchange.assert_asked_about(&[once]);
    exchange.is_held_wanted = Some(false);
    exchange.pause(till);

    exchange.resume(second);
    let again = refund(&mut exchange, 0).unwrap();
    exchange.wait_s(600);
    assert_eq!([once, again].map(|request| exchange.outcome(request)), [Some(Completed), Some(Released)]);
    exchange.assert_asked_about(&[again]);
    assert_eq!(exchange.audit().balances[&ANN], 0);
}

#[test]
fn a_forgotten_payment_to_one_member_stops_no_refund_to_another() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 450);
    exchange.wait_s(60);
    let backup = exchange.copy_disk(BEN);
    exchange.pay(BEN, CAT, 450);
    exchange.wait_s(600);
    exchange.restart_from(handset(BEN), backup);
    let request = refund(&mut exchange, 0).unwrap();
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Ann has been paid by Ben. Returns the disk of her own handset, which is to be a guest's too.
fn pay_ann(exchange: &mut Exchange) -> Disk {
    exchange.pay(BEN, ANN, 450);
    exchange.wait_s(60);
    exchange.copy_disk(ANN)
}

fn refund_ben(exchange: &mut Exchange, device: Address) -> Result<RequestId, PayError> {
    exchange.key_in(device, purchase(ANN, BEN, 450, PaidFor::Refund(0)))
}

#[test]
fn a_guest_that_was_given_the_tills_backup_refunds_nothing() {
    for devices in [[GUEST, handset(ANN)], [handset(ANN), GUEST]] {
        let mut exchange = Exchange::new();
        let backup = pay_ann(&mut exchange);
        exchange.restart_from(GUEST, backup);
        for device in devices {
            let is_taken = refund_ben(&mut exchange, device).is_ok();
            exchange.wait_s(3600);
            assert_eq!(is_taken, device != GUEST);
        }
        assert_eq!(exchange.audit().balances[&BEN], 0);
    }
}

#[test]
fn nor_does_it_make_a_refund_that_was_pending_in_the_backup() {
    let mut exchange = Exchange::new();
    let older = pay_ann(&mut exchange);
    exchange.mute(handset(ANN));
    exchange.pay(ANN, CAT, 1);
    refund_ben(&mut exchange, handset(ANN)).unwrap();
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange.restart_from(GUEST, exchange.copy_disk(ANN));
    exchange.wait_s(3600);
    exchange.restart_from(handset(ANN), older);
    refund_ben(&mut exchange, handset(ANN)).unwrap();
    exchange.settle();
    assert_eq!(exchange.audit().balances[&BEN], 0);
}

/// The guest has passed the refund's number, so a till that goes on from its backup will not meet it.
#[test]
fn a_till_that_is_restored_from_a_guests_backup_does_not_repeat_a_refund() {
    let mut exchange = Exchange::new();
    let backup = pay_ann(&mut exchange);
    refund_ben(&mut exchange, handset(ANN)).unwrap();
    exchange.wait_s(600);
    exchange.restart_from(GUEST, backup);
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.wait_s(3600);
    exchange.switch_off(GUEST);
    exchange.restart_from(handset(ANN), exchange.disks[&GUEST].clone());
    assert_eq!(refund_ben(&mut exchange, handset(ANN)), Err(PayError::MayBeRefunded));
}

/// That version left the takings as they were, and kept no suspicion.
#[test]
fn nor_if_an_earlier_version_was_that_guest() {
    let mut exchange = Exchange::new();
    let backup = pay_ann(&mut exchange);
    refund_ben(&mut exchange, handset(ANN)).unwrap();
    exchange.wait_s(600);
    exchange.restart_from(GUEST, backup.clone());
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.wait_s(3600);
    exchange.switch_off(GUEST);
    let (is_note, mut old) = (|key: &[u8]| matches!(key[0], 0x23 | 0x27), exchange.disks[&GUEST].clone());
    old.retain(|key, _| !is_note(key));
    old.extend(backup.into_iter().filter(|(key, _)| is_note(key)));
    mark_as_restored(&mut old).unwrap();
    exchange.restart_from(handset(ANN), old);
    assert_eq!(refund_ben(&mut exchange, handset(ANN)), Err(PayError::MayBeRefunded));

    exchange.settle();
    exchange.pay(BEN, ANN, 450);
    exchange.wait_s(60);
    let new = exchange.key_in(handset(ANN), purchase(ANN, BEN, 450, PaidFor::Refund(1)));
    assert!(new.is_ok(), "a new taking cannot be refunded");
}

fn refund_part(exchange: &mut Exchange, sum: u64) -> Result<RequestId, PayError> {
    exchange.key_in(handset(BEN), purchase(BEN, ANN, sum, PaidFor::Refund(0)))
}

#[test]
fn the_refunds_of_a_payment_add_up_to_its_sum_and_no_more() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1200);
    exchange.wait_s(60);
    for _ in 0..2 {
        refund_part(&mut exchange, 200).unwrap();
        exchange.wait_s(60);
    }
    assert_eq!(exchange.balance(ANN), -800);
    assert_eq!(refund_part(&mut exchange, 801), Err(PayError::RefundTooLarge));

    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    let pending = refund_part(&mut exchange, 800).unwrap();
    assert_eq!(refund_part(&mut exchange, 1), Err(PayError::RefundTooLarge));
    exchange.wait_s(60);
    exchange.release(BEN, pending);
    exchange.settle();
    assert_eq!(exchange.outcome(pending), Some(Released));
    refund_part(&mut exchange, 800).unwrap();
    exchange.settle();
    assert_eq!(exchange.balance(ANN), 0);
}

#[test]
fn part_refunds_do_not_pass_the_sum_though_the_till_has_forgotten_one() {
    for (is_marked, sum) in [(false, 600), (true, 600), (false, 1000), (true, 1000)] {
        let mut exchange = Exchange::new();
        exchange.is_held_wanted = Some(false);
        exchange.pay(ANN, BEN, 1200);
        exchange.wait_s(60);
        refund_part(&mut exchange, 200).unwrap();
        let mut backup = exchange.copy_disk(BEN);
        refund_part(&mut exchange, 600).unwrap();
        exchange.settle();
        if is_marked {
            mark_as_restored(&mut backup).unwrap();
        }
        exchange.restart_from(handset(BEN), backup);
        let third = refund_part(&mut exchange, sum).unwrap();
        exchange.settle();
        assert_eq!((exchange.outcome(third), exchange.balance(ANN)), (Some(Released), -400));
        exchange.assert_asked_about(&[third]);
    }
}

/// Ben never refunded Ann's 450, and has since bought something from this member.
fn assert_a_blank_till_refunds_after_paying(seller: MemberId) {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 450);
    exchange.settle();
    exchange.pay(BEN, seller, 5);
    exchange.settle();
    exchange.settle_from(BEN, Disk::new());
    assert_anns_450_is_refunded(&mut exchange);
}

#[test]
fn a_blank_till_refunds_an_old_taking_that_was_never_refunded() {
    assert_a_blank_till_refunds_after_paying(CAT);
}

/// Until the account's first claim, that payment looks like an earlier release's refund.
#[test]
#[should_panic(expected = "MayBeRefunded")]
fn and_though_it_has_bought_from_that_customer() {
    assert_a_blank_till_refunds_after_paying(ANN);
}

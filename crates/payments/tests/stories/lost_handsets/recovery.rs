//! A blank or restored handset finishes, counts and delivers what the lost one left.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Deed, Record};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};

use crate::exchange::*;

#[test]
fn the_payee_gets_a_certificate_that_a_lost_handset_never_saw() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 300);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(60);
    assert!(exchange.takings(BEN).is_empty());

    exchange.settle_from(ANN, Disk::new());
    assert_eq!((exchange.takings(BEN).len(), exchange.balance(ANN)), (1, -300));
}

#[test]
fn a_blank_handset_gets_back_and_spends_takings_that_nobody_was_told_of() {
    let mut exchange = Exchange::new();
    for payer in [ANN, BEN, CAT] {
        exchange.pay(payer, VENDOR, 400);
    }
    exchange.wait_s(600);
    exchange.restart_from(handset(VENDOR), Disk::new());
    let (all, more) = (exchange.pay(VENDOR, DAN, 1200), exchange.pay(VENDOR, DAN, 1));
    exchange.wait_s(60);
    assert_eq!((exchange.outcome(all), exchange.outcome(more)), (Some(Completed), Some(Refused)));
    exchange.settle();
}

#[test]
fn a_forgotten_taking_that_arrives_again_is_counted_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(5);
    exchange.switch_off(handset(ANN));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(VENDOR), 400);

    exchange.switch_on(handset(ANN));
    exchange.pay(BEN, VENDOR, 50);
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 450);
}

#[test]
fn a_restored_handset_pays_again_for_a_new_purchase_of_the_same_sum() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(300);
    let backup = exchange.copy_disk(ANN);
    exchange.pay(ANN, BEN, 500);
    exchange.wait_s(300);

    exchange.restart_from(handset(ANN), backup);
    let again = exchange.pay(ANN, BEN, 500);
    exchange.settle();
    exchange.answer(handset(ANN), &[again], &[]);
    assert_eq!((exchange.outcome(again), exchange.balance(BEN)), (Some(Completed), 1000));
}

#[test]
fn requests_in_a_backup_end_as_they_ended_before() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    let requests = [LIMIT, 500, 700].map(|sum| exchange.pay(ANN, BEN, sum));
    let backup = exchange.copy_disk(ANN);
    exchange.release(ANN, requests[2]);
    exchange.settle();
    // Now there is money for the two that were not paid.
    exchange.pay(CAT, ANN, 5000);
    exchange.settle();

    exchange.settle_from(ANN, backup);
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Completed, Refused, Released].map(Some));
    assert_eq!(exchange.balance(BEN), LIMIT.into());
}

#[test]
fn reading_a_number_that_nobody_has_voted_on_troubles_only_five_witnesses() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    crate::bypasses::inquire(&mut exchange, 0, 1);
    exchange.said.clear();
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(exchange.said.iter().filter(|(.., it)| matches!(it, Message::Inquiry { .. })).count(), 4);
}

#[test]
fn a_taking_that_was_receipted_outlasts_a_power_cut_with_no_witness_in_reach() {
    let mut exchange = Exchange::new();
    let request = exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    exchange.lose(|_, _, _| true);
    exchange.switch_on(handset(VENDOR));
    assert_eq!((exchange.outcome(request), exchange.balance(VENDOR)), (Some(Completed), 400));
}

/// So many witnesses vote for Ann's payment to Ben, and then her handset's battery is flat.
fn half_done(exchange: &mut Exchange, voters: usize) {
    let deaf = exchange.witnesses(ANN)[voters..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    let has_voted = |disk: &&Disk| !open_votes(disk).unwrap().is_empty();
    assert_eq!(exchange.disks.values().filter(has_voted).count(), voters);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(600);
    exchange.heal();
    exchange.wait_s(600);
    assert_eq!(exchange.audit().payments, 0);
}

fn first_deed(exchange: &Exchange) -> Deed {
    let all = certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap();
    all.iter().flat_map(|it| it.certified()).find(|(_, order)| order.seq == 0).unwrap().1.deed
}

#[test]
fn a_payment_that_a_blank_handset_released_is_not_paid_when_the_old_disk_comes_back() {
    let mut exchange = Exchange::new();
    half_done(&mut exchange, 2);
    let old_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    assert!(matches!(first_deed(&exchange), Deed::Void(_)), "five witnesses have voided it");
    // Her balance is checked, and shows that Ben was not paid. So she pays him.
    assert_eq!(exchange.balance(ANN), 0);
    exchange.pay(ANN, BEN, 800);
    exchange.settle();

    exchange.settle_from(ANN, old_disk);
    assert_eq!(exchange.balance(BEN), 800, "the payment that was voided has been made after all");
}

#[test]
fn a_payment_that_a_spare_device_finishes_reaches_its_payee() {
    let mut exchange = Exchange::new();
    half_done(&mut exchange, 4);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.wait_s(7 * 86_400);
    assert_eq!((exchange.audit().balances[&BEN], exchange.balance(CAT)), (800, 1));
    assert_eq!(exchange.balance(BEN), 800, "Ann has paid, and Ben was never shown the certificate");
}

/// A blank handset starts with no airtime, and so puts off what has most likely arrived.
#[test]
fn the_payee_has_the_lost_handsets_payment_before_the_replacements_next() {
    for (is_certified, is_lost) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut exchange = Exchange::new();
        if is_certified {
            exchange.pay(ANN, BEN, 800);
            exchange.switch_off(handset(ANN));
            exchange.wait_s(60);
        } else {
            half_done(&mut exchange, 4);
        }
        exchange.dry = Some(handset(ANN));
        exchange.restart_from(handset(ANN), Disk::new());
        let deadline = exchange.now + Duration::from_secs(600);
        while exchange.balance(ANN) != -800 {
            assert!(exchange.now < deadline, "the payment was not found");
            exchange.wait_s(5);
        }
        assert_eq!(
            exchange.takings(BEN).len(),
            usize::from(!is_certified),
            "what it has finished goes at once"
        );
        // The first try at the earlier payment may be lost. A dry handset then needs 80 s to earn another.
        let is_earlier = |it: &Message| matches!(it, Message::Show { record: Record::Certificate(it) } if it.order_of(ANN, 0).is_some());
        exchange.lose(move |_, to, it| is_lost && to == handset(BEN) && is_earlier(it));
        let second = exchange.pay(ANN, BEN, 801);
        exchange.wait_s(30);
        exchange.heal();
        exchange.wait_s(if is_certified && is_lost { 150 } else { 30 });
        assert_eq!(exchange.outcome(second), Some(Completed));
        assert_eq!(Vec::from_iter(exchange.takings(BEN).iter().map(|it| it.amount.hundredths())), [800, 801]);
    }
}

/// Ann pays Dan, completes payments to Ben and Cat, and recovers on a blank handset while Ben's is off.
fn recover_after_completed_payments(is_dan_away: bool) {
    let mut exchange = Exchange::new();
    if is_dan_away {
        exchange.switch_off(handset(DAN));
    }
    let [_, to_ben, _] = [DAN, BEN, CAT].map(|payee| {
        let request = exchange.pay(ANN, payee, 100);
        exchange.wait_s(600);
        request
    });
    assert_eq!(exchange.outcome(to_ben), Some(Completed));
    exchange.switch_off(handset(BEN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(4 * 3600);
    let wallet = exchange.wallet(ANN);
    let (order, _) = wallet.past_payments(ANN).into_iter().find(|(it, _)| it.pays(BEN)).unwrap();
    assert!(!wallet.awaits_receipt(ANN, order.seq), "a completed payment is pending again");
}

#[test]
fn a_completed_payment_stays_completed_after_a_recovery() {
    recover_after_completed_payments(false);
}

#[test]
#[should_panic(expected = "a completed payment is pending again")]
fn and_stays_completed_though_an_earlier_payee_is_away() {
    recover_after_completed_payments(true);
}

#[test]
fn a_recovered_payment_to_a_leaver_is_confirmed_only_if_that_was_known_before_they_left() {
    use harrow_charter::stewardship::{Change, Membership};

    for (is_receipted, recovers_first) in [(true, true), (false, true), (false, false)] {
        let mut exchange = crate::stewards_word::exchange();
        if !is_receipted {
            exchange.switch_off(handset(BEN));
        }
        exchange.pay(ANN, BEN, 0);
        exchange.wait_s(600);
        let recover = |exchange: &mut Exchange| {
            exchange.restart_from(handset(ANN), Disk::new());
            exchange.wait_s(6 * 3600);
        };
        if recovers_first {
            recover(&mut exchange);
        }
        for membership in [Membership::Leaving, Membership::Left] {
            crate::stewards_word::amend(&mut exchange, Change::Membership { member: BEN, membership }, &[]);
        }
        exchange.wait_s(3 * 86_400);
        exchange.pay(ANN, CAT, 1);
        exchange.wait_s(600);
        if !recovers_first {
            recover(&mut exchange);
        }
        exchange.switch_on(handset(ANN));
        let wallet = exchange.wallet(ANN);
        let (order, _) = wallet.past_payments(ANN)[0];
        assert_eq!(order.payment(), Some((BEN, amount(0))));
        assert_eq!(wallet.awaits_receipt(ANN, order.seq), !is_receipted, "recovered first: {recovers_first}");
    }
}

#[test]
fn nor_is_it_confirmed_on_a_handset_that_hears_of_the_leaving_late() {
    use harrow_charter::stewardship::{Change, Membership};

    let mut exchange = crate::stewards_word::exchange();
    let first = exchange.charter.clone();
    exchange.switch_off(handset(BEN));
    exchange.pay(ANN, BEN, 0);
    exchange.wait_s(600);
    for membership in [Membership::Leaving, Membership::Left] {
        crate::stewards_word::amend(&mut exchange, Change::Membership { member: BEN, membership }, &[]);
    }
    exchange.wait_s(3 * 86_400);
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(600);
    let latest = std::mem::replace(&mut exchange.charter, first);
    exchange.adopt(latest.clone(), &[handset(ANN)]);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(6 * 3600);
    exchange.adopt(latest, &[]);
    exchange.wait_s(6 * 3600);
    let wallet = exchange.wallet(ANN);
    assert!(wallet.awaits_receipt(ANN, wallet.past_payments(ANN)[0].0.seq), "it passes for receipted");
}

#[test]
fn a_blank_handset_lists_each_earlier_taking_at_its_own_time() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(5 * 3600);
    let before = exchange.wallet(BEN).takings()[0].received_at;
    exchange.settle_from(BEN, Disk::new());
    let sale = exchange.open_sale(BEN);
    let error = exchange.till_with(BEN, sale, 1).paid[0].made_on.unwrap().abs_diff(before);
    assert!(error <= harrow_ledger::papers::Stamp::UNIT, "its date is {error:?} out");
}

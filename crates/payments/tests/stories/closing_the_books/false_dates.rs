//! A false date changes no sum.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_ledger::papers::{Certificate, Deed, Order, Record, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};
use harrow_payments::wallet::PaidFor;

use super::{
    DAY_S, WEEK_S, assert_can_spend, closed, held, pay_and_back_up, put_row, restore_and_settle, set_clocks,
    trade,
};
use crate::checkpoints::put_dated_closing;
use crate::exchange::*;
use crate::kinds::drafts_checkpoint;

#[test]
fn a_false_date_by_radio_has_no_certificate_dropped_early() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    // The witnesses' own clocks go on as before, and the date by radio leaps a week.
    let (witnesses, leap) = (exchange.witnesses(ANN), Duration::from_secs(WEEK_S));
    exchange.clock_lags.extend(witnesses.map(|witness| (witness, leap)));
    exchange.now += leap;
    exchange.wait_s(2 * 86_400);
    assert_eq!(witnesses.map(|witness| held(&exchange, witness)), [30; 7]);
    // By now they are old by any clock.
    exchange.wait_s(4 * 86_400);
    assert_eq!(witnesses.map(|witness| held(&exchange, witness)), [1; 7]);
}

/// As with a flat clock battery. It cannot tell that from a false date, so it first runs for five days in all.
#[test]
fn a_witness_whose_clock_is_far_behind_drops_old_certificates_though_it_restarts_daily() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let (witnesses, lag) = (exchange.witnesses(ANN), Duration::from_secs(WEEK_S));
    exchange.clock_lags.extend(witnesses.map(|witness| (witness, lag)));
    exchange.now += lag;
    let held_after = [4, 3].map(|days| {
        for _ in 0..days {
            exchange.switch_on(witnesses[0]);
            exchange.wait_s(DAY_S);
        }
        held(&exchange, witnesses[0])
    });
    assert_eq!(held_after, [30, 1]);
}

#[test]
fn three_witnesses_whose_own_clocks_are_days_ahead_go_on_voting() {
    let mut exchange = Exchange::new();
    let wrong = exchange.witnesses(ANN)[..3].to_vec();
    // All other clocks, and the date by radio, are two days behind these.
    let lead = Duration::from_secs(2 * 86_400);
    exchange.wait_s(WEEK_S);
    exchange.date_set_back = lead;
    let others = exchange.disks.keys().filter(|node| !wrong.contains(node));
    exchange.clock_lags = others.map(|&node| (node, lead)).collect();
    Vec::from_iter(exchange.disks.keys().copied()).into_iter().for_each(|node| exchange.switch_on(node));
    let request = exchange.pay(ANN, BEN, 10);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Ann pays Cat 700 while the date is two months ahead, and the books are closed on that. The date is put right, and the
/// ward makes another checkpoint. All then restart.
fn with_a_taking_stamped_after_the_last_closing() -> Exchange {
    let mut exchange = Exchange::new();
    let (witness, true_time) = (exchange.witnesses(ANN)[0], exchange.now);
    set_clocks(&mut exchange, true_time + Duration::from_secs(60 * DAY_S));
    exchange.pay(ANN, CAT, 700);
    let closings = [true_time, true_time + Duration::from_secs(WEEK_S + DAY_S)].map(|next_time| {
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        set_clocks(&mut exchange, next_time);
        closed(&exchange, witness).unwrap()
    });
    assert!(closings[1].supersede(&closings[0]) && closings[0].totals().paid[&CAT].sum == 700);
    exchange
}

fn assert_cat_has_700(exchange: &mut Exchange) {
    exchange.wait_s(DAY_S);
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (700, true));
    assert_can_spend(exchange, CAT, LIMIT + 700);
}

#[test]
fn closed_takings_count_once_after_the_date_has_gone_back() {
    assert_cat_has_700(&mut with_a_taking_stamped_after_the_last_closing());
}

#[test]
fn so_they_do_when_no_witness_is_left_that_saw_the_false_closing() {
    let mut exchange = with_a_taking_stamped_after_the_last_closing();
    for _ in 0..2 {
        for witness in exchange.witnesses(ANN) {
            exchange.restart_from(witness, Disk::new());
            exchange.wait_s(3600);
            assert!(exchange.is_awake(witness));
        }
        exchange.switch_on(handset(CAT));
        exchange.wait_s(DAY_S);
        assert_eq!(exchange.balance(CAT), 700);
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
    }
}

/// Those of an earlier version do not name the false midnight.
#[test]
fn so_they_do_under_totals_that_say_nothing_of_the_false_closing() {
    assert_cat_has_700(&mut with_totals_of_an_earlier_version());
}

/// Then nothing is left that names it.
fn with_the_false_midnight_forgotten() -> Exchange {
    let mut exchange = with_totals_of_an_earlier_version();
    for witness in exchange.witnesses(ANN) {
        exchange.restart_from(witness, Disk::new());
        exchange.wait_s(3600);
    }
    exchange
}

#[test]
fn closed_takings_count_once_though_the_false_midnight_is_forgotten() {
    let mut exchange = with_the_false_midnight_forgotten();
    exchange.switch_on(handset(CAT));
    assert_cat_has_700(&mut exchange);
}

fn with_totals_of_an_earlier_version() -> Exchange {
    let mut exchange = with_a_taking_stamped_after_the_last_closing();
    let totals = closed(&exchange, exchange.witnesses(ANN)[0]).unwrap().totals().clone();
    let (witnesses, midnight) = (exchange.witnesses(ANN), Stamp::horizon(exchange.now));
    put_dated_closing(&mut exchange, &witnesses, midnight, &totals);
    exchange
}

/// An earlier version's witnesses gave it a statement that counts its taking, and is stamped before that.
#[test]
fn a_till_drops_a_floor_that_a_check_refutes() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 700);
    exchange.wait_s(600);
    let ward = exchange.charter.member(ANN).ward;
    put_row(&mut exchange, handset(CAT), harrow_ledger::wallet::FLOORS, &(CAT, ward), &1400);
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (1400, false));
    let request = exchange.pay(CAT, DAN, LIMIT + 1000);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Refused));
    assert_cat_has_700(&mut exchange);
}

/// Cat's handset is lost after a refund of the 700. Returns what would show the new one that payment, in hope of another.
fn refund_and_replace_cats_handset(exchange: &mut Exchange) -> Message {
    let certificate =
        Certificate::from_stored(&exchange.takings(CAT)[0].certificate, &exchange.charter).unwrap();
    exchange.key_in(handset(CAT), purchase(CAT, ANN, 700, PaidFor::Refund(0))).unwrap();
    exchange.wait_s(600);
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.wait_s(DAY_S);
    Message::Show { record: Record::Certificate(certificate) }
}

fn assert_cat_refunds_no_more(exchange: &mut Exchange, show: Message) {
    exchange.say(handset(ANN), handset(CAT), show);
    exchange.wait_s(3600);
    let refund = exchange.key_in(handset(CAT), purchase(CAT, ANN, 700, PaidFor::Refund(0)));
    assert!(refund.is_err(), "it was refunded twice");
    assert_eq!(exchange.balance(CAT), 0);
}

#[test]
fn a_taking_that_is_stamped_after_the_last_closing_may_have_been_refunded() {
    let mut exchange = with_a_taking_stamped_after_the_last_closing();
    let show = refund_and_replace_cats_handset(&mut exchange);
    assert_cat_refunds_no_more(&mut exchange, show);
}

/// Another handset of Ann's trades, and the books are closed on that under a false date. By the true one, her first
/// handset's last payment is too young for it to be behind any closing.
#[test]
fn a_handset_that_is_behind_a_false_closing_does_not_wait_for_the_date_to_catch_up() {
    for has_restarted in [true, false] {
        let mut exchange = Exchange::new();
        exchange.pay(ANN, BEN, 10);
        exchange.wait_s(600);
        let (old_disk, first) = (exchange.copy_disk(ANN), exchange.pause(handset(ANN)));
        exchange.switch_on(handset(ANN));
        trade(&mut exchange, ANN, BEN);
        let true_time = exchange.now;
        set_clocks(&mut exchange, true_time + Duration::from_secs(2 * WEEK_S));
        exchange.wait_s(DAY_S);
        set_clocks(&mut exchange, true_time);
        exchange.wait_s(600);

        exchange.notices.clear();
        exchange.restart_from(handset(ANN), old_disk);
        if !has_restarted {
            exchange.resume(first);
        }
        let request = exchange.pay(ANN, CAT, 500);
        exchange.wait_s(3600);
        let ending = (exchange.outcome(request), exchange.balance(CAT));
        assert_eq!(ending, (Some(Completed), 500));
    }
}

/// Every clock is a year ahead for a night, in which so many witnesses sign a closing. Two that are off miss it.
#[test]
fn a_ward_closes_its_books_again_after_a_night_under_a_false_date() {
    for signers in [3, 5] {
        let mut exchange = Exchange::new();
        exchange.lose(|_, _, it| drafts_checkpoint(it));
        trade(&mut exchange, ANN, BEN);
        let (witnesses, true_time) = (exchange.witnesses(ANN), exchange.now);
        set_clocks(&mut exchange, true_time + Duration::from_secs(52 * WEEK_S));
        exchange.wait_s(60);
        witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
        exchange.lose(move |_, to, it| drafts_checkpoint(it) && witnesses[signers..].contains(&to));
        exchange.wait_s(86_400);
        assert_eq!(closed(&exchange, witnesses[0]).is_some(), signers == 5);

        exchange.heal();
        set_clocks(&mut exchange, true_time + Duration::from_secs(2 * 86_400));
        trade(&mut exchange, ANN, BEN);
        let away = exchange.pause(witnesses[0]);
        exchange.wait_s(WEEK_S);
        exchange.resume(away);
        exchange.settle();
        for books in witnesses.map(|witness| closed(&exchange, witness).unwrap()) {
            assert!(books.totals().account(ANN).spent == 600);
        }
        assert_can_spend(&mut exchange, BEN, LIMIT + 600);
    }
}

#[test]
fn a_date_by_radio_that_is_set_back_gets_no_young_request_paid_twice() {
    let mut exchange = Exchange::new();
    exchange.wait_s(WEEK_S);
    // It is keyed in under the true date, and goes out under the false one.
    exchange.lose(|_, _, _| true);
    let request = exchange.pay(ANN, CAT, 500);
    let backup = exchange.copy_disk(ANN);
    exchange.wait_s(1);
    exchange.date_set_back = Duration::from_secs(6 * 86_400);
    exchange.heal();
    trade(&mut exchange, ANN, BEN);
    assert_eq!(exchange.outcome(request), Some(Completed));

    exchange.date_set_back = Duration::ZERO;
    exchange.wait_s(2 * 86_400);
    assert_eq!(closed(&exchange, exchange.witnesses(ANN)[0]).unwrap().totals().paid[&CAT].sum, 500);
    exchange.settle_from(ANN, backup);
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));
}

#[test]
fn a_request_that_was_keyed_in_under_a_clock_days_ahead_is_not_paid_again() {
    let (mut exchange, lag) = (Exchange::new(), Duration::from_secs(5 * 86_400));
    exchange.set_all_back(lag);
    exchange.clock_lags.remove(&handset(ANN));
    exchange.switch_on(handset(ANN));
    let (requests, backup) = pay_and_back_up(&mut exchange, 1);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);

    // The handset that takes its place has a true clock.
    exchange.clock_lags.insert(handset(ANN), lag);
    restore_and_settle(&mut exchange, backup);
    assert_eq!((exchange.outcome(requests[0]), exchange.balance(CAT)), (Some(Completed), 500));
}

/// The witnesses' own clocks are six hours behind, and the handset's is true.
#[test]
fn a_request_is_not_paid_again_when_a_cheat_moves_the_date_by_radio_both_ways() {
    let hours = |hours: u64| Duration::from_secs(hours * 3600);
    let (mut exchange, lag, behind) = (Exchange::new(), hours(48), hours(6));
    let wait_until = |exchange: &mut Exchange, day: u64, hour: u64| {
        exchange.wait_s((day * 24 + hour) * 3600 - (exchange.now - lag).as_secs());
    };
    exchange.set_all_back(lag);
    wait_until(&mut exchange, 10, 1);
    exchange.clock_lags.extend(exchange.witnesses(ANN).map(|witness| (witness, lag + behind)));
    exchange.wait_s(3600);

    exchange.date_set_back = lag + behind + hours(23);
    exchange.switch_on(handset(ANN));
    let (requests, backup) = pay_and_back_up(&mut exchange, 1);
    exchange.wait_s(300);
    trade(&mut exchange, ANN, BEN);
    exchange.date_set_back = lag;

    // As far ahead as they will close the books for.
    wait_until(&mut exchange, 12, 12);
    exchange.date_set_back = lag + behind - hours(11);
    wait_until(&mut exchange, 13, 22);
    exchange.date_set_back = lag;
    assert!(closed(&exchange, exchange.witnesses(ANN)[0]).is_some());

    restore_and_settle(&mut exchange, backup);
    assert_eq!((exchange.outcome(requests[0]), exchange.balance(CAT)), (Some(Completed), 500));
}

#[test]
fn a_batch_that_is_stamped_days_ago_gets_no_vote() {
    let mut exchange = Exchange::new();
    let stamp = Stamp::at(exchange.now);
    exchange.wait_s(2 * 86_400);
    let deed = Deed::Pay { payee: BEN, amount: amount(30) };
    let order = Order::plain(ANN, 0, deed);
    for (stamp, payments) in [(stamp, 0), (Stamp::at(exchange.now), 1)] {
        let orders = [order.sign(&secret(ANN), &exchange.charter)];
        let submission = Submission::gather(&orders, stamp, &exchange.charter).unwrap();
        exchange.insist(GUEST, exchange.witnesses(ANN)[0], submission);
        exchange.wait_s(60);
        assert_eq!(exchange.audit().payments, payments);
    }
}

#[test]
fn a_batch_that_is_stamped_days_ahead_gets_no_vote() {
    let mut exchange = Exchange::new();
    let deed = Deed::Pay { payee: BEN, amount: amount(30) };
    let order = Order::plain(ANN, 0, deed);
    let hours_ahead = |hours: u32| Stamp(Stamp::at(exchange.now).0 + hours * 3600 / 8);
    for (stamp, payments) in [(Stamp(u32::MAX), 0), (hours_ahead(25), 0), (hours_ahead(23), 1)] {
        let orders = [order.sign(&secret(ANN), &exchange.charter)];
        let submission = Submission::gather(&orders, stamp, &exchange.charter).unwrap();
        exchange.insist(GUEST, exchange.witnesses(ANN)[0], submission);
        exchange.wait_s(60);
        assert_eq!(exchange.audit().payments, payments);
    }
}

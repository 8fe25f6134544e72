use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::stewardship::{Change, Membership};
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::{certificates, closed_books, open_votes};
use harrow_ledger::papers::{
    Certificate, Checkpoint, ClosedBooks, Deed, Height, Order, Record, SignedOrder, Stamp, Submission,
};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{self, Completed, Refused, Released};
use harrow_payments::wallet::{PaidFor, Waiting, mark_as_restored};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::checkpoints::put_dated_closing;
use crate::exchange::*;
use crate::kinds::{drafts_checkpoint, is_page};
use crate::stewards_word::{self, amend, freeze};

pub const DAY_S: u64 = 86_400;
pub const WEEK_S: u64 = 7 * DAY_S;

/// Thirty payments of 10, each in a batch of its own.
pub fn trade(exchange: &mut Exchange, payer: MemberId, payee: MemberId) {
    for _ in 0..30 {
        exchange.pay(payer, payee, 10);
        exchange.wait_s(100);
    }
}

pub fn closed(exchange: &Exchange, relay: Address) -> Option<ClosedBooks> {
    closed_books(&exchange.disks[&relay]).unwrap().pop()
}

pub fn held(exchange: &Exchange, relay: Address) -> usize {
    certificates(&exchange.disks[&relay]).unwrap().len()
}

fn show_all(exchange: &mut Exchange, disk: &Disk, from: Address, to: Address) {
    for certificate in certificates(disk).unwrap() {
        exchange.say(from, to, Message::Show { record: Record::Certificate(certificate) });
    }
    exchange.wait_s(1);
}

/// The member can spend all but nothing more than this.
pub fn assert_can_spend(exchange: &mut Exchange, member: MemberId, sum: u64) {
    let requests = [sum, 1].map(|sum| exchange.pay(member, DAN, sum));
    exchange.settle();
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Some(Completed), Some(Refused)]);
}

#[test]
fn a_ward_keeps_only_an_accounts_last_certificate_after_a_week_and_not_before() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(5 * 86_400);
    assert_eq!(exchange.witnesses(ANN).map(|witness| held(&exchange, witness)), [30; 7]);
    exchange.wait_s(2 * 86_400);
    assert_eq!(exchange.witnesses(ANN).map(|witness| held(&exchange, witness)), [1; 7]);
    assert!(!exchange.said.iter().any(|(.., message)| is_page(message)));
    assert_eq!(exchange.audit().balances[&BEN], 300);
    assert_can_spend(&mut exchange, BEN, LIMIT + 300);
}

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

pub fn set_clocks(exchange: &mut Exchange, time: Time) {
    exchange.now = time;
    Vec::from_iter(exchange.disks.keys().copied()).into_iter().for_each(|it| exchange.switch_on(it));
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

/// The node restarts with it.
pub fn put_row<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
    exchange: &mut Exchange,
    node: Address,
    table: Table<K, V>,
    key: &K,
    value: &V,
) {
    let mut writes = Writes::default();
    table.put(&mut writes, key, value);
    writes.apply_to(exchange.disks.get_mut(&node).unwrap());
    exchange.switch_on(node);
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
        let (old_disk, first) = (exchange.disks[&handset(ANN)].clone(), exchange.pause(handset(ANN)));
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
    let backup = exchange.disks[&handset(ANN)].clone();
    exchange.wait_s(1);
    exchange.date_set_back = Duration::from_secs(6 * 86_400);
    exchange.heal();
    trade(&mut exchange, ANN, BEN);
    assert_eq!(exchange.outcome(request), Some(Completed));

    exchange.date_set_back = Duration::ZERO;
    exchange.wait_s(2 * 86_400);
    assert_eq!(closed(&exchange, exchange.witnesses(ANN)[0]).unwrap().totals().paid[&CAT].sum, 500);
    exchange.restart_from(handset(ANN), backup);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));
}

#[test]
fn a_certificate_that_turns_up_after_the_closing_is_not_counted_again() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let witnesses = exchange.witnesses(ANN);
    let old = exchange.disks[&witnesses[0]].clone();
    exchange.wait_s(WEEK_S);
    for pair in witnesses.windows(2) {
        show_all(&mut exchange, &old, pair[0], pair[1]);
    }
    assert_eq!(held(&exchange, witnesses[1]), 1);
    // Ben's blank handset takes the ward's word for his takings.
    exchange.restart_from(handset(BEN), Disk::new());
    assert_can_spend(&mut exchange, BEN, LIMIT + 300);
}

#[test]
fn a_batch_that_is_kept_for_one_payers_sake_does_not_pay_the_others_payee_twice() {
    let mut exchange = Exchange::new();
    let deed = Deed::Pay { payee: BEN, amount: amount(30) };
    let orders = [ANN, CAT].map(|payer| Order::plain(payer, 0, deed).sign(&secret(payer), &exchange.charter));
    let submission = Submission::gather(&orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(30);
    for payer in [ANN, CAT] {
        exchange.restart_from(handset(payer), Disk::new());
    }
    exchange.switch_off(handset(CAT));
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let first = exchange.witnesses(ANN)[0];
    let totals = closed(&exchange, first).unwrap().totals().clone();
    let kept = certificates(&exchange.disks[&first]).unwrap();
    assert!(kept.iter().flat_map(|it| it.certified()).any(|(_, order)| totals.counts(order)));
    exchange.switch_on(handset(CAT));
    exchange.restart_from(handset(BEN), Disk::new());
    assert_can_spend(&mut exchange, BEN, LIMIT + 360);
}

#[test]
fn a_payment_whose_payee_was_away_for_weeks_is_still_delivered_from_a_blank_handset() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(handset(CAT));
    exchange.pay(ANN, CAT, 77);
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(WEEK_S);
    assert_eq!(
        closed(&exchange, exchange.witnesses(ANN)[0]).unwrap().totals().account(ANN).unreceipted_from,
        30
    );

    exchange.restart_from(handset(ANN), Disk::new());
    exchange.switch_on(handset(CAT));
    exchange.settle();
    assert_eq!(exchange.takings(CAT).len(), 1);
}

#[test]
fn an_emptied_witness_starts_from_the_totals_with_two_peers_down_and_a_third_lying() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.start_lying(witnesses[1]);
    let said = exchange.said.len();
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.wait_s(900);
    assert!(exchange.is_awake(witnesses[0]));
    assert_eq!(closed(&exchange, witnesses[0]), closed(&exchange, witnesses[2]));
    let is_false_page = |(from, _, message): &(_, _, Message)| *from == witnesses[1] && is_page(message);
    assert!(exchange.said[said..].iter().any(is_false_page));
    assert_can_spend(&mut exchange, ANN, LIMIT - 300);
}

#[test]
fn an_emptied_witness_does_not_vote_until_it_has_the_totals() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let first = exchange.witnesses(ANN)[0];
    exchange.lose(|_, _, message| is_page(message));
    exchange.restart_from(first, Disk::new());
    exchange.wait_s(3600);
    assert!(!exchange.is_awake(first));
    exchange.settle();
}

#[test]
fn a_witness_that_slept_through_two_closings_catches_up() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(witnesses[0]);
    for _ in 0..2 {
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
    }
    exchange.switch_on(witnesses[0]);
    exchange.settle();
    assert_eq!(
        (closed(&exchange, witnesses[0]), held(&exchange, witnesses[0])),
        (closed(&exchange, witnesses[1]), 1)
    );
    assert_eq!(closed(&exchange, witnesses[0]).unwrap().totals().paid[&BEN].sum, 900);
}

#[test]
fn takings_from_another_ward_can_be_spent_once_across_a_closing() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    trade(&mut exchange, VENDOR, CAT);
    exchange.wait_s(WEEK_S);
    assert_eq!(held(&exchange, exchange.witnesses(VENDOR)[0]), 1);
    exchange.pay(BEN, VENDOR, 50);
    exchange.wait_s(60);
    assert_can_spend(&mut exchange, VENDOR, 150);
    let is_short = |(.., message): &(_, _, Message)| matches!(message, Message::Seal { tally, .. } if tally.objections_to(0).count() > 0);
    assert!(!exchange.said.iter().any(is_short), "the vendor was turned down once first");
}

#[test]
fn a_request_in_a_backup_older_than_the_records_is_neither_paid_again_nor_called_unpaid() {
    let mut exchange = Exchange::new();
    let old = exchange.pay(ANN, CAT, 500);
    let backup = exchange.disks[&handset(ANN)].clone();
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

/// Ann keys in 500 for Cat so many times, and they are pending when the backup is made.
fn pay_and_back_up(exchange: &mut Exchange, times: usize) -> (Vec<RequestId>, Disk) {
    let requests = (0..times).map(|_| exchange.pay(ANN, CAT, 500)).collect();
    (requests, exchange.disks[&handset(ANN)].clone())
}

fn restore_and_settle(exchange: &mut Exchange, backup: Disk) {
    exchange.notices.clear();
    exchange.restart_from(handset(ANN), backup);
    exchange.settle();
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
        exchange.lose(|from, _, _| from == handset(ANN));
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

        exchange.restart_from(handset(ANN), backup);
        exchange.settle();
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
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed), "it has no outcome");
}

#[test]
fn a_payment_on_a_spare_device_that_was_switched_off_for_days_is_released() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.lose(|from, _, _| from == GUEST);
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 500);
    exchange.wait_s(60);
    exchange.switch_off(GUEST);
    exchange.heal();
    exchange.wait_s(4 * 86_400);

    exchange.switch_on(GUEST);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Released), 0));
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
    let backup = exchange.disks[&handset(ANN)].clone();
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
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        let backup = exchange.disks[&handset(ANN)].clone();
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        exchange.switch_off(handset(CAT));
        exchange.restart_from(handset(ANN), backup);
        let request = exchange.pay(ANN, CAT, 500);
        if is_released {
            exchange.release(ANN, request);
        }
        let aside = exchange.disks[&handset(ANN)].clone();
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

/// The orders that Ann's handset has sent, or asked to open a round for, since `said` was cleared.
fn tries(exchange: &Exchange) -> usize {
    let is_try = |it: &Message| matches!(it, Message::Submit { .. } | Message::Open { .. });
    exchange.said.iter().filter(|(from, _, it)| *from == handset(ANN) && is_try(it)).count()
}

/// The new payment is keyed in so long after the start.
fn pay_on_a_backup_that_is_thirty_payments_behind(after_s: u64) {
    for case in [0, 3, 5] {
        let [holds_a_request, is_announced, is_closed] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        let old = holds_a_request.then(|| exchange.pay(ANN, CAT, 500));
        let mut backup = exchange.disks[&handset(ANN)].clone();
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
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    trade(&mut exchange, ANN, BEN);
    exchange.said.clear();
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 500);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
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
    for is_still_on in [false, true] {
        let mut exchange = Exchange::new();
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(300);
        let backup = exchange.disks[&handset(ANN)].clone();
        trade(&mut exchange, ANN, BEN);
        exchange.restart_from(handset(ANN), backup);
        exchange.lose(|from, _, _| from == handset(ANN));
        let request = exchange.pay(ANN, CAT, 500);
        let (first, copy) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
        restore_and_settle(&mut exchange, copy.clone());
        trade(&mut exchange, ANN, BEN);

        exchange.restart_from(handset(ANN), copy);
        if is_still_on {
            exchange.resume(first);
        }
        exchange.wait_s(3600);
        assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));
    }
}

/// The same, but the first device is back in reach a few minutes after the request was keyed in.
#[test]
fn nor_if_a_copy_of_its_disk_has_paid_it_within_minutes() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let mut backup = exchange.disks[&handset(ANN)].clone();
    for _ in 0..7 {
        exchange.pay(ANN, BEN, 1);
        exchange.wait_s(60);
    }
    mark_as_restored(&mut backup).unwrap();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 500);
    let (first, copy) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
    exchange.heal();
    exchange.restart_from(handset(ANN), copy.clone());
    exchange.wait_s(200);
    assert_eq!(exchange.outcome(request), Some(Completed));
    for _ in 0..20 {
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(10);
    }

    exchange.disks.insert(handset(ANN), copy);
    exchange.resume(first);
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
}

/// It has no number of its own to walk from.
#[test]
fn nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it() {
    let mut exchange = Exchange::new();
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    let (first, copy) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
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
        let before = exchange.disks[&handset(ANN)].clone();
        trade(&mut exchange, ANN, BEN);
        exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(CAT).handset()));
        let request = exchange.pay(ANN, CAT, 500);
        let pending = exchange.disks[&handset(ANN)].clone();
        trade(&mut exchange, ANN, BEN);
        exchange.restart_from(handset(ANN), if holds_the_request { pending } else { before });
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(DAY_S);
        exchange.settle();
        assert_eq!((exchange.takings(CAT).len(), exchange.balance(ANN)), (1, -1401));
        assert_eq!(exchange.outcome(request), holds_the_request.then_some(Completed));
    }
}

/// The closed books hold no payment of the stall's, so it finds the first refund only after the second has stepped aside.
#[test]
fn a_refund_that_waits_for_a_silent_customer_is_not_made_once_a_forgotten_one_has_been_found() {
    let mut exchange = Exchange::new();
    let refund = |exchange: &mut Exchange| {
        exchange.key_in(handset(BEN), purchase(BEN, CAT, 450, PaidFor::Refund(0))).unwrap()
    };
    exchange.pay(BEN, DAN, 1);
    exchange.pay(CAT, BEN, 450);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(BEN)].clone();
    for _ in 0..3 {
        // He has second thoughts, which uses up a number and spends nothing.
        exchange.lose(|from, _, _| from == handset(BEN));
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
}

#[test]
fn a_payment_on_a_backup_older_than_the_books_is_released_once_another_handset_has_taken_over() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.switch_off(handset(CAT));
    exchange.restart_from(handset(ANN), backup);
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }) && !is_claim(it));
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);
    let (lost, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);

    exchange.disks.insert(handset(ANN), its_disk);
    exchange.resume(lost);
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.switch_on(handset(CAT));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Released), 500), "paid twice");
}

/// The handset cannot tell a restart from a restore, but the closed books show that no forgotten life has ended it.
#[test]
fn a_new_payment_on_a_blank_handset_is_made_though_the_power_fails_before_the_ward_has_answered() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), Disk::new());
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    restore_and_settle(&mut exchange, disk);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it was not made");
}

/// Nobody has told the handset that it is behind.
#[test]
fn so_is_one_on_an_old_backup_that_was_put_back_by_hand() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    let backup = exchange.disks[&handset(ANN)].clone();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), backup);
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    restore_and_settle(&mut exchange, disk);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it was not made");
}

/// It never meets the takeover, and looks like an old backup with a new payment, but for the request's age.
#[test]
fn what_was_pending_on_a_lost_handset_that_stayed_on_until_the_closing_is_released() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.switch_on(handset(ANN));
    // The last is too far back in the line to be sent.
    (0..=SignedOrder::AHEAD_MAX).for_each(|_| _ = exchange.pay(ANN, DAN, 1));
    exchange.pay(ANN, CAT, 500);
    let (lost, its_disk) = (exchange.pause(handset(ANN)), exchange.disks[&handset(ANN)].clone());
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, CAT, 500);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.disks.insert(handset(ANN), its_disk);
    exchange.resume(lost);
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

/// One that is over a day old may be a lost handset's, and is never signed from the backup.
#[test]
fn a_young_request_on_an_old_backup_keeps_one_outcome_whatever_restarts_follow() {
    let cases =
        [(0, 0, Completed, 500), (0, 2, Released, 0), (600, 0, Completed, 500), (600, 2, Completed, 500)];
    for (lived_s, days_off, outcome, paid) in cases {
        let mut exchange = Exchange::new();
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        exchange.restart_from(handset(ANN), Disk::new());
        let (requests, backup) = pay_and_back_up(&mut exchange, 1);
        if lived_s > 0 {
            exchange.wait_s(lived_s);
        }
        exchange.switch_off(handset(ANN));
        exchange.wait_s(days_off * DAY_S);
        for _ in 0..2 {
            restore_and_settle(&mut exchange, backup.clone());
            assert_eq!(exchange.outcome(requests[0]), Some(outcome));
            exchange.pay(ANN, BEN, 1);
            exchange.settle();
        }
        assert_eq!(exchange.balance(CAT), paid);
    }
}

/// Five have signed its bytes as they were.
#[test]
fn a_closing_from_before_takeovers_were_kept_still_verifies() {
    let (accounts, paid) = (vec![(ANN, 29u32, 290i128, None::<()>)], vec![(BEN, 290i128)]);
    let ward = |member| charter().member(member).ward;
    let bytes = postcard::to_allocvec(&(accounts, paid, vec![(CAT, ward(VENDOR), 7i128)])).unwrap();
    let closing = Checkpoint::unsigned(ward(ANN), Height::Midnight(Stamp(0)), &bytes);
    let old = ClosedBooks::try_from((closing, bytes.clone())).unwrap();
    assert_eq!((old.bytes(), old.totals().account(ANN).next), (&bytes[..], 29));
    assert_eq!((old.totals().paid[&BEN].sum, old.totals().proven[&(CAT, ward(VENDOR))]), (290, 7));
}

/// The witnesses have an earlier release's closing, and no history.
fn forget_takeovers(exchange: &mut Exchange) {
    let totals = closed(exchange, exchange.witnesses(ANN)[0]).unwrap().totals().clone();
    put_dated_closing(exchange, &exchange.witnesses(ANN), Stamp::horizon(exchange.now), &totals);
    crate::history::forget(exchange, &[0, 1, 2, 3, 4, 5, 6], true);
}

#[test]
fn a_blank_handsets_payment_outlives_a_restart_though_the_first_release_closed_the_books() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    forget_takeovers(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    exchange.restart_from(handset(ANN), disk);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it is not paid");
}

/// Its mark may have the top bit, and the handset's clock makes it young.
#[test]
fn an_earlier_versions_request_is_not_paid_again_though_the_closed_books_lack_its_mark() {
    let mut exchange = Exchange::new();
    exchange.restart_from(handset(ANN), Disk::new());
    let (_, mut backup) = pay_and_back_up(&mut exchange, 1);
    let backed_up_at = exchange.now;
    crate::history::as_keyed_in_before_claims(&mut backup);
    exchange.settle();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    forget_takeovers(&mut exchange);
    exchange.clock_lags.insert(handset(ANN), exchange.now.since(backed_up_at));
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(4 * 3600);
    assert_eq!([ANN, CAT].map(|member| exchange.balance(member)), [-800, 500]);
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

/// The vendor is paid on two days, and spends it all. That payment has four votes when the handset is lost. A blank one
/// is started so many days later, with every relay well. Says what Cat has been paid three hours on, and how a
/// payment out of new takings then ends.
fn recovered_after(days: u64) -> (i128, Option<Outcome>) {
    let mut exchange = Exchange::new();
    // A ward closes its books only if there is enough to drop.
    for _ in 0..30 {
        exchange.pay(VENDOR, CAT, 0);
        exchange.wait_s(100);
    }
    exchange.pay(ANN, VENDOR, 100);
    exchange.wait_s(3 * DAY_S);
    exchange.pay(BEN, VENDOR, 50);
    exchange.wait_s(60);
    exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.pay(VENDOR, CAT, 150);
    exchange.wait_s(5);
    exchange.switch_off(handset(VENDOR));
    exchange.wait_s(3600);
    exchange.heal();
    let disks = exchange.witnesses(VENDOR).map(|witness| &exchange.disks[&witness]);
    assert!((3..=7).contains(&disks.iter().filter(|disk| !open_votes(disk).unwrap().is_empty()).count()));

    exchange.wait_s(days * DAY_S);
    let first = exchange.witnesses(VENDOR)[0];
    assert_eq!(held(&exchange, first) < 30, days > 3);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(3 * 3600);
    let paid = exchange.audit().balances[&CAT];
    exchange.pay(DAN, VENDOR, 500);
    exchange.wait_s(600);
    let next = exchange.pay(VENDOR, BEN, 500);
    exchange.wait_s(3 * 3600);
    (paid, exchange.outcome(next))
}

#[test]
fn a_blank_handset_finishes_a_half_done_payment_whose_evidence_a_closing_has_cut_in_two() {
    assert_eq!([1, 4].map(recovered_after), [(150, Some(Completed)); 2]);
}

/// Ann pays Cat, who is out of reach for 41 days. Then Ann trades, and a week passes.
fn trade_while_cat_is_away() -> (Exchange, RequestId) {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(CAT).handset()));
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(41 * DAY_S);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    (exchange, request)
}

#[test]
fn a_payee_who_was_long_away_gets_the_certificate_though_the_payers_handset_has_been_lost() {
    for is_lost in [false, true] {
        let (mut exchange, request) = trade_while_cat_is_away();
        assert_eq!(exchange.outcome(request), None);
        if is_lost {
            exchange.restart_from(handset(ANN), Disk::new());
        }
        exchange.heal();
        exchange.wait_s(DAY_S);
        assert_eq!((exchange.takings(CAT).len(), exchange.balance(CAT)), (1, 500), "lost: {is_lost}");
        assert_eq!(exchange.outcome(request), (!is_lost).then_some(Completed));
        exchange.settle();
    }
}

/// They need only Cat's certificate and the last.
#[test]
fn a_payee_who_is_long_gone_does_not_keep_the_payers_books_open() {
    let (exchange, _) = trade_while_cat_is_away();
    let kept = exchange.witnesses(ANN).map(|witness| held(&exchange, witness));
    assert!(kept.iter().all(|&kept| kept <= 2), "the payer's books are still open: {kept:?}");
}

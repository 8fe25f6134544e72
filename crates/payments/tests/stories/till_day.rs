//! What a till counts as today's trade. Ben keeps it.

mod backups;
mod books;
mod cursors;
mod open_sales;
mod recovered;
mod shelves;

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::MemberId;
use harrow_ledger::wallet::crossing::next_number;
use harrow_payments::wallet::pairing::DayBook;
use harrow_payments::wallet::{PaidFor, mark_as_restored};

use crate::exchange::*;

const DAY_S: u64 = 86_400;

/// Early on the fifth day. Ben has paid before, so his disk is not taken for a blank one.
fn stall() -> Exchange {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(4 * DAY_S);
    exchange
}

fn take(exchange: &mut Exchange, payer: MemberId, sum: u64) {
    exchange.pay(payer, BEN, sum);
    exchange.wait_s(120);
}

fn day_book(exchange: &mut Exchange) -> DayBook {
    exchange.with_wallet(BEN, |wallet, turn| wallet.day_book(turn, BEN)).unwrap()
}

/// The day's total, and whether the till says that it may be short.
fn today(exchange: &mut Exchange) -> (u64, bool) {
    let day = day_book(exchange).open;
    (day.sums().total as u64, day.may_be_incomplete)
}

#[test]
fn payments_that_were_made_while_the_till_was_off_count_today() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    exchange.switch_off(handset(BEN));
    take(&mut exchange, ANN, 2000);
    take(&mut exchange, CAT, 3000);
    exchange.wait_s(600);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(4 * 3600);
    assert_eq!(today(&mut exchange), (5100, false));
}

#[test]
fn a_refund_to_the_stallholder_and_a_payment_to_themselves_are_no_trade() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 3111);
    exchange.pay(BEN, CAT, 2000);
    exchange.wait_s(120);
    exchange.key_in(handset(CAT), purchase(CAT, BEN, 2000, PaidFor::Refund(1))).unwrap();
    take(&mut exchange, BEN, 500);
    assert_eq!((exchange.balance(BEN), today(&mut exchange)), (3110, (3111, false)));
}

#[test]
fn a_restored_till_that_lacks_a_taking_says_that_the_day_may_be_short_until_the_next() {
    for lacks_one in [false, true] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 100);
        let mut backup = exchange.copy_disk(BEN);
        if lacks_one {
            take(&mut exchange, CAT, 700);
        }
        mark_as_restored(&mut backup).unwrap();
        exchange.lose(|_, _, it| matches!(it, harrow_payments::message::Message::Listed { .. }));
        exchange.restart_from(handset(BEN), backup);
        assert_eq!(today(&mut exchange), (100, true));
        exchange.wait_s(900);
        assert_eq!(today(&mut exchange), (100, lacks_one));
        exchange.wait_s(DAY_S);
        assert_eq!(today(&mut exchange), (0, false));
    }
}

#[test]
fn a_backup_from_last_week_does_not_empty_the_day_of_the_till_that_it_is_added_to() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    let backup = exchange.copy_disk(BEN);
    exchange.wait_s(7 * DAY_S);
    take(&mut exchange, CAT, 700);
    shelves::add_backup(&mut exchange, backup);
    assert_eq!(today(&mut exchange).0, 700);
}

/// The true date is three days behind the story's clock, so that a false one can be ahead of it.
#[test]
fn a_taking_under_a_false_date_counts_on_the_day_when_it_came_and_on_no_later_one() {
    for days_behind in [0, 2, 4] {
        let mut exchange = stall();
        let true_date = Duration::from_secs(3 * DAY_S);
        exchange.date_set_back = true_date;
        take(&mut exchange, ANN, 7);
        exchange.wait_s(DAY_S);
        take(&mut exchange, ANN, 100);
        exchange.date_set_back = Duration::from_secs(days_behind * DAY_S);
        take(&mut exchange, CAT, 4000);
        exchange.date_set_back = true_date;
        assert_eq!(today(&mut exchange).0, 4100, "{days_behind}");
        for _ in 0..4 {
            exchange.wait_s(DAY_S);
            assert_eq!(today(&mut exchange).0, 0, "an old taking is counted again");
        }
    }
}

#[test]
fn a_till_with_no_date_keeps_its_day_and_gives_what_came_meanwhile_to_the_new_one() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    exchange.switch_off(handset(BEN));
    exchange.wait_s(DAY_S);
    exchange.is_date_known = false;
    exchange.switch_on(handset(BEN));
    take(&mut exchange, CAT, 20);
    assert_eq!(today(&mut exchange).0, 120);
    exchange.is_date_known = true;
    assert_eq!(today(&mut exchange).0, 20);
}

#[test]
fn a_day_that_was_ended_by_hand_stays_ended_after_a_restart() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    exchange.with_wallet(BEN, |wallet, turn| wallet.end_day(turn, BEN));
    take(&mut exchange, CAT, 20);
    exchange.switch_on(handset(BEN));
    assert_eq!(today(&mut exchange), (20, false));
}

/// No payer can reach the till, and its ward's totals are not to be had, so both payments come from the paying ward.
#[test]
fn a_new_payment_that_is_reissued_with_an_old_one_counts_today() {
    let mut exchange = Exchange::new();
    let mut backup = exchange.copy_disk(VENDOR);
    exchange.pay(ANN, VENDOR, 100);
    exchange.wait_s(3600);
    mark_as_restored(&mut backup).unwrap();
    exchange.lose(|from, to, _| [from, to].contains(&handset(VENDOR)));
    exchange.restart_from(handset(VENDOR), backup);
    exchange.wait_s(60);
    exchange.pay(CAT, VENDOR, 700);
    exchange.wait_s(120);
    exchange.switch_off(handset(CAT));
    exchange.lose(|_, _, it| matches!(it, harrow_payments::message::Message::Signed { .. }));
    exchange.wait_s(6 * 3600);
    let till = exchange.wallet(VENDOR);
    let takings = till.takings().into_iter().map(|it| (it.amount.hundredths(), till.is_recovered(&it)));
    assert_eq!(std::collections::BTreeSet::from_iter(takings), [(100, true), (700, false)].into());
}

/// The day's total at a blank till, which starts as Ann pays by name under a date that is so far ahead.
fn total_at_a_replacement(lead_s: u64) -> u64 {
    let mut exchange = stall();
    exchange.wait_s(3600);
    exchange.switch_off(handset(BEN));
    exchange.pay(ANN, BEN, 700);
    exchange.wait_s(10);
    exchange.date_set_back = Duration::from_secs(lead_s);
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.wallet(BEN).takings().len(), 1);
    today(&mut exchange).0
}

#[test]
fn a_replacement_till_counts_a_payment_that_is_stamped_twenty_minutes_ahead() {
    assert_eq!(total_at_a_replacement(0), 700);
    assert_eq!(total_at_a_replacement(1200), 700, "a new payment is in no day's total");
}

#[test]
fn a_till_whose_rollback_goes_unnoticed_does_not_count_a_forgotten_day_today() {
    for (is_noticed, is_ended_by_hand) in [(true, false), (false, false), (false, true)] {
        let mut exchange = books::stall();
        backups::ring_up(&mut exchange, 1, 1);
        exchange.settle();
        let image = exchange.copy_disk(BEN);
        take(&mut exchange, ANN, 100);
        assert_eq!(today(&mut exchange).0, 100);
        if is_ended_by_hand {
            books::end_day(&mut exchange);
        }
        exchange.wait_s(DAY_S);
        // The node does this as the radio's date changes.
        exchange.with_wallet(BEN, |wallet, turn| wallet.handle_new_day(turn));
        exchange.wait_s(600);
        exchange.restart_from(handset(BEN), if is_noticed { noticed(image) } else { image });
        exchange.wait_s(6 * 3600);
        assert_eq!(today(&mut exchange).0, 0, "yesterday's taking is counted again");
    }
}

#[test]
fn only_a_stall_that_has_been_paid_signs_as_its_day_ends() {
    for (has_sales, is_paid) in [(false, true), (true, false), (true, true)] {
        let mut exchange = books::stall();
        if has_sales {
            backups::ring_up(&mut exchange, 1, 1);
        }
        if is_paid {
            take(&mut exchange, ANN, 100);
        }
        exchange.settle();
        let next = |exchange: &Exchange| next_number(BEN, &exchange.copy_disk(BEN)).unwrap();
        let before = next(&exchange);
        books::end_day(&mut exchange);
        exchange.settle();
        assert_eq!(next(&exchange) - before, u32::from(has_sales && is_paid));
    }
}

#[test]
fn a_guests_till_says_that_it_may_be_short() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, ANN, 100);
    exchange.settle();
    exchange.switch_on(GUEST);
    assert!(
        exchange.with_wallet_at(GUEST, |it, turn| it.day_book(turn, ANN)).unwrap().open.may_be_incomplete
    );
}

#[test]
fn a_replacement_knows_what_has_come_to_it_though_it_has_restarted_since() {
    for has_backup in [false, true] {
        let mut exchange = Exchange::new();
        exchange.settle_from(BEN, Disk::new());
        take(&mut exchange, ANN, 100);
        exchange.wait_s(DAY_S);
        exchange.settle_from(BEN, if has_backup { noticed(exchange.copy_disk(BEN)) } else { Disk::new() });
        take(&mut exchange, CAT, 20);
        exchange.switch_on(handset(BEN));
        let DayBook { ended, open, first_tick, .. } = day_book(&mut exchange);
        let lines = ended.iter().chain([&open]).flat_map(|day| &day.lines);
        assert_eq!(lines.filter(|it| it.tick >= first_tick).map(|it| it.sums().total).sum::<i128>(), 20);
    }
}

//! A recovered till's lines keep their own dates, and every day keeps to the valley's calendar.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_base::{Duration, Time};
use harrow_payments::message::Message;
use harrow_payments::wallet::pairing::{Booking, Sums};
use harrow_payments::wallet::{Calendar, Day, Tick, midnight_before};

use super::backups::{lines, refund_first};
use super::books::{end_day, nets, stall};
use super::cursors::cursors;
use super::{DAY_S, day_book, take, today};
use crate::exchange::*;

const HOUR_S: u64 = 3600;

/// Until the radio's time of day is next this.
fn wait_until(exchange: &mut Exchange, second: u64) {
    exchange.wait_s((DAY_S + second - exchange.now.as_secs() % DAY_S) % DAY_S);
}

#[test]
fn a_recovered_till_counts_a_refund_with_its_taking_though_the_day_ends_before_that_is_back() {
    for (is_by_hand, has_backup) in [(false, false), (true, false), (false, true)] {
        let mut exchange = stall();
        wait_until(&mut exchange, 9 * HOUR_S);
        let backup = if has_backup { noticed(exchange.copy_disk(BEN)) } else { Disk::new() };
        (0..3).for_each(|_| take(&mut exchange, ANN, 100));
        refund_first(&mut exchange, 40);
        wait_until(&mut exchange, if is_by_hand { 17 } else { 23 } * HOUR_S);
        let date = midnight_before(exchange.now);
        exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
        exchange.restart_from(handset(BEN), backup);
        exchange.wait_s(2 * HOUR_S);
        if is_by_hand {
            end_day(&mut exchange);
        }
        assert_eq!(exchange.wallet(BEN).takings().len(), 0, "they are back too soon");
        exchange.settle();

        let book = day_book(&mut exchange);
        let of_date =
            book.ended.iter().filter(|day| day.ended_on.is_some() && midnight_before(day.dated_on) == date);
        let due = Sums { count: 3, total: 300, refunded: 40, ..Sums::default() };
        assert_eq!((of_date.map(Day::sums).sum(), book.open.sums()), (due, Sums::default()));
    }
}

#[test]
fn an_earlier_payment_is_listed_under_its_own_date() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1200);
    let date = midnight_before(exchange.now);
    exchange.wait_s(2 * DAY_S);
    exchange.settle_from(BEN, Disk::new());
    let listed = Vec::from_iter(lines(&mut exchange).iter().map(|it| (midnight_before(it.date), it.booking)));
    assert_eq!((listed, day_book(&mut exchange).open.lines), (vec![(date, Booking::Earlier)], vec![]));
}

/// The till cannot have its takeover certified at first, so it counts nothing that the lost handset may have refunded.
#[test]
fn one_who_follows_a_recovered_till_is_told_of_a_line_whose_booking_changes() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1200);
    exchange.lose(|from, _, it| from == handset(BEN) && matches!(it, Message::Submit { .. }));
    exchange.restart_from(handset(BEN), Disk::new());
    let (mut cursor, mut copy, mut told) = (Tick::default(), BTreeMap::new(), Vec::new());
    for minute in 0..300 {
        match minute {
            100 => exchange.switch_on(handset(BEN)),
            120 => exchange.heal(),
            _ => exchange.wait_s(60),
        }
        let (all, cursors) = (lines(&mut exchange), cursors(&mut exchange));
        assert!(!cursors.is_foreign(cursor), "the till disowns its cursor");
        let news = all.iter().filter(|line| line.tick >= cursor).inspect(|line| told.push(line.booking));
        copy.extend(news.map(|line| (line.entry, line.booking)));
        cursor = cursors.latest();
        assert_eq!(copy, all.iter().map(|line| (line.entry, line.booking)).collect());
    }
    assert_eq!(told, [Booking::Earlier, Booking::Counted]);
}

/// The exchange was founded in summer, and the clocks have gone back: the valley's midnight is at 01:00 by radio.
fn put_clocks_back(exchange: &mut Exchange) {
    const HOUR: Duration = Duration::from_secs(HOUR_S);
    let winter = Calendar::new(|date: Time| midnight_before(date - HOUR) + HOUR);
    exchange.with_wallet(BEN, |wallet, _| wallet.keep_calendar(&winter));
}

#[test]
fn a_day_ends_at_the_valleys_midnight_though_it_began_by_another_calendar() {
    let mut exchange = stall();
    exchange.wait_s(DAY_S);
    wait_until(&mut exchange, 12 * HOUR_S);
    take(&mut exchange, ANN, 100);
    put_clocks_back(&mut exchange);
    assert_eq!(today(&mut exchange).0, 100);
    wait_until(&mut exchange, HOUR_S / 2);
    take(&mut exchange, ANN, 20);
    assert_eq!(today(&mut exchange).0, 120, "the evening's takings have left today");
    wait_until(&mut exchange, HOUR_S + 60);
    take(&mut exchange, ANN, 3);
    assert_eq!(nets(&mut exchange), [120, 3]);
}

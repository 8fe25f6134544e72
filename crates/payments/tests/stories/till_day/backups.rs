//! Backups give the same till in any order and number.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use harrow_base::disk::{Disk, Writes};
use harrow_base::{Dice, Duration, RequestId, Time};
use harrow_charter::MemberId;
use harrow_payments::message::Message;
use harrow_payments::wallet::pairing::{Booking, DayLine, Entry, SALES, Sale, Till};
use harrow_payments::wallet::{Memory, PaidFor, midnight_before, open_account};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::books::{add_backup, end_day, nets, stall};
use super::{DAY_S, day_book, take};
use crate::exchange::*;

const PRICE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Waiting,
    CannotTell,
    Cancelled,
    Paid,
}

fn save(exchange: &mut Exchange, sale: Sale) -> Sale {
    SALES.insert(exchange.disks.get_mut(&handset(BEN)).unwrap(), &sale.id, &sale);
    exchange.with_wallet(BEN, |wallet, _| wallet.note_sale(BEN, sale.number));
    sale
}

fn ring_up(exchange: &mut Exchange, id: u64, random: u16) -> Sale {
    let (opening, now) = (exchange.open_sale(BEN).0, exchange.now);
    let sale = Sale::new(RequestId(id), opening.number(random), BEN, amount(PRICE), opening, now);
    exchange.wait_s(10);
    save(exchange, Sale { opened_on: Some(now), ..sale })
}

fn pay_for(exchange: &mut Exchange, customer: MemberId, sale: &Sale, sum: u64) {
    exchange.key_in(handset(customer), purchase(customer, BEN, sum, PaidFor::Sale(sale.number))).unwrap();
    exchange.wait_s(600);
}

fn sales(exchange: &Exchange) -> Vec<Sale> {
    SALES.rows(&exchange.disks[&handset(BEN)]).map(|row| row.unwrap().1).collect()
}

/// By id.
fn states(exchange: &mut Exchange) -> BTreeMap<u64, State> {
    let (sales, charter) = (sales(exchange), exchange.charter.clone());
    let till = Till::of(exchange.wallet(BEN), BEN, sales, &charter);
    let unpaid = till.unpaid.iter().map(|it| match (it.sale.is_open(), it.may_be_paid) {
        (false, _) => (it.sale.id.0, State::Cancelled),
        (true, true) => (it.sale.id.0, State::CannotTell),
        (true, false) => (it.sale.id.0, State::Waiting),
    });
    till.paid.iter().filter_map(|it| Some((it.sale.as_ref()?.id.0, State::Paid))).chain(unpaid).collect()
}

pub fn lines(exchange: &mut Exchange) -> Vec<DayLine> {
    let book = day_book(exchange);
    book.ended.into_iter().chain([book.open]).flat_map(|day| day.lines).collect()
}

/// The date on which each taking and refund is counted.
fn counted(exchange: &mut Exchange) -> BTreeMap<Entry, Time> {
    let counted = lines(exchange).into_iter().filter(|line| line.booking == Booking::Counted);
    counted.map(|line| (line.entry, midnight_before(line.date))).collect()
}

pub fn replace_handset(exchange: &mut Exchange, clock_lag_s: u64) {
    exchange.clock_lags.insert(handset(BEN), Duration::from_secs(clock_lag_s));
    exchange.restart_from(handset(BEN), Disk::new());
}

#[test]
fn a_sale_that_waits_in_one_backup_and_is_paid_in_another_is_paid() {
    for order in [[0, 1], [1, 0]] {
        let mut exchange = stall();
        take(&mut exchange, CAT, 1);
        let sale = ring_up(&mut exchange, 1, 1);
        let older = exchange.copy_disk(BEN);
        pay_for(&mut exchange, ANN, &sale, PRICE);
        let backups = [older, exchange.copy_disk(BEN)];
        exchange.mute(handset(BEN));
        replace_handset(&mut exchange, 0);
        order.into_iter().for_each(|at| add_backup(&mut exchange, backups[at].clone()));
        assert_eq!(states(&mut exchange), [(1, State::Paid)].into());
    }
}

#[test]
fn and_was_paid_in_time_though_it_lapsed_on_the_disk_that_had_forgotten_that() {
    for order in [[0, 1], [1, 0]] {
        let mut exchange = stall();
        let sale = ring_up(&mut exchange, 1, 1);
        let mut older = exchange.copy_disk(BEN);
        pay_for(&mut exchange, ANN, &sale, PRICE);
        SALES.insert(&mut older, &sale.id, &Sale { cancelled_at: Some(exchange.now), ..sale.clone() });
        let backups = [older, exchange.copy_disk(BEN)];
        replace_handset(&mut exchange, 0);
        order.repeat(2).into_iter().for_each(|at| add_backup(&mut exchange, backups[at].clone()));
        assert!(sales(&exchange)[0].is_open(), "its payment is said to have come late");
    }
}

#[test]
fn takings_keep_their_dates_though_two_backups_are_restored_with_no_relay_in_reach() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    let older = exchange.copy_disk(BEN);
    exchange.wait_s(2 * DAY_S);
    take(&mut exchange, ANN, 700);
    let (newer, due) = (exchange.copy_disk(BEN), counted(&mut exchange));
    exchange.wait_s(DAY_S);
    exchange.is_date_known = false;
    replace_handset(&mut exchange, 0);
    [older, newer].into_iter().for_each(|backup| add_backup(&mut exchange, backup));
    exchange.is_date_known = true;
    assert_eq!(counted(&mut exchange), due);
}

#[test]
fn a_backup_is_no_news_to_one_who_follows_a_till_whose_clock_is_behind() {
    let mut exchange = stall();
    exchange.wait_s(3 * DAY_S);
    take(&mut exchange, ANN, 700);
    end_day(&mut exchange);
    let backup = exchange.copy_disk(BEN);
    replace_handset(&mut exchange, 2 * DAY_S);
    ring_up(&mut exchange, 1, 1);
    let cursor = exchange.wallet(BEN).next_tick(BEN).unwrap();
    add_backup(&mut exchange, backup);
    take(&mut exchange, CAT, 100);
    let news = lines(&mut exchange).into_iter().filter(|line| line.tick >= cursor);
    assert_eq!(Vec::from_iter(news.map(|line| line.entry.amount)), [amount(100)]);
}

#[test]
fn two_disks_sales_with_one_number_are_each_paid_by_their_own_payment() {
    for (is_old_paid, clock_lag_s) in [(true, 0), (false, 0), (true, DAY_S), (false, DAY_S)] {
        let mut exchange = stall();
        exchange.wait_s(2 * DAY_S);
        let old = ring_up(&mut exchange, 1, 7);
        pay_for(&mut exchange, ANN, &old, if is_old_paid { PRICE } else { 1 });
        let (backup, old) = (exchange.copy_disk(BEN), (1, states(&mut exchange)[&1]));
        replace_handset(&mut exchange, clock_lag_s);
        let new = ring_up(&mut exchange, 2, 7);
        add_backup(&mut exchange, backup);
        exchange.settle();
        assert_eq!(states(&mut exchange), [old, (2, State::Waiting)].into());
        pay_for(&mut exchange, CAT, &new, PRICE);
        assert_eq!(states(&mut exchange), [old, (2, State::Paid)].into());
    }
}

#[test]
fn a_taking_that_one_backup_holds_and_another_has_reduced_to_a_sum_counts_once() {
    for (is_ended_first, order) in [(true, [0, 1]), (true, [1, 0]), (false, [0, 1]), (false, [1, 0])] {
        let mut exchange = stall();
        (0..230).for_each(|_| take(&mut exchange, ANN, 1));
        if is_ended_first {
            end_day(&mut exchange);
        }
        let older = exchange.copy_disk(BEN);
        for days in [41, 1, 1] {
            exchange.wait_s(days * DAY_S);
            take(&mut exchange, ANN, 1000);
        }
        assert!(exchange.wallet(BEN).takings().len() < 230, "nothing is archived");
        let backups = [older, exchange.copy_disk(BEN)];
        replace_handset(&mut exchange, 0);
        order.repeat(2).into_iter().for_each(|at| add_backup(&mut exchange, backups[at].clone()));
        assert_eq!(nets(&mut exchange), [230, 1000, 1000, 1000], "{is_ended_first} {order:?}");
    }
}

#[test]
fn a_blank_till_cannot_tell_that_a_request_is_unpaid_until_it_has_its_takings() {
    for (first_try, due) in [(7, State::CannotTell), (8, State::Waiting)] {
        let mut exchange = stall();
        let sale = ring_up(&mut exchange, 1, first_try);
        pay_for(&mut exchange, ANN, &sale, PRICE);
        exchange.mute(handset(BEN));
        replace_handset(&mut exchange, 0);
        let repeat = ring_up(&mut exchange, 1, 7);
        save(&mut exchange, Sale { customer: Some(ANN), ..repeat });
        ring_up(&mut exchange, 2, 9);
        assert_eq!(states(&mut exchange), [(1, State::CannotTell), (2, State::Waiting)].into());
        exchange.settle();
        assert_eq!(states(&mut exchange)[&1], due);
    }
}

#[test]
fn a_restored_till_never_says_that_a_sale_is_unpaid_whose_last_part_it_has_forgotten() {
    for (parts_saved, lost_for_days) in [(1, 0), (0, 0), (1, 9), (0, 9)] {
        let mut exchange = stall();
        let sale = ring_up(&mut exchange, 1, 1);
        exchange.pay(ANN, VENDOR, 100);
        exchange.settle();
        let backups = [(VENDOR, 6), (ANN, 4)].map(|(customer, sum)| {
            let backup = exchange.copy_disk(BEN);
            pay_for(&mut exchange, customer, &sale, sum);
            backup
        });
        for _ in 0..lost_for_days {
            exchange.pay(ANN, VENDOR, 1);
            exchange.pay(VENDOR, ANN, 1);
            exchange.wait_s(DAY_S);
        }
        assert_eq!(states(&mut exchange)[&1], State::Paid);
        exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
        exchange.restart_from(handset(BEN), noticed(backups[parts_saved].clone()));
        for minute in 0..240 {
            assert_ne!(states(&mut exchange)[&1], State::Waiting, "{parts_saved} {lost_for_days} {minute}");
            exchange.wait_s(60);
            if minute == 15 {
                exchange.heal();
            }
        }
    }
}

#[test]
fn a_part_that_a_lost_handset_gave_back_pays_nothing_though_the_till_learns_of_that_last() {
    let mut exchange = stall();
    let sale = ring_up(&mut exchange, 1, 1);
    pay_for(&mut exchange, ANN, &sale, 6);
    let backup = exchange.copy_disk(BEN);
    exchange.key_in(handset(BEN), purchase(BEN, ANN, 6, PaidFor::Refund(0))).unwrap();
    exchange.settle();
    exchange.lose(|from, to, _| from == handset(BEN) && to.handset().is_none());
    exchange.restart_from(handset(BEN), noticed(backup));
    pay_for(&mut exchange, CAT, &sale, 4);
    exchange.settle();
    assert_eq!(states(&mut exchange)[&1], State::Waiting);
}

#[test]
fn a_payment_to_oneself_is_no_trade_though_it_pays_a_sale() {
    let mut exchange = stall();
    let sale = ring_up(&mut exchange, 1, 1);
    pay_for(&mut exchange, BEN, &sale, PRICE);
    // Here a handset does not hear itself.
    let link = exchange.said.iter().map(|(.., it)| it).find(|it| matches!(it, Message::Link { .. }));
    exchange.say(handset(CAT), handset(BEN), link.unwrap().clone());
    exchange.wait_s(60);
    assert_eq!((states(&mut exchange)[&1], nets(&mut exchange)), (State::Paid, vec![0]));
}

#[test]
fn neither_a_guest_nor_an_unchecked_replacement_says_that_it_has_every_day() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 700);
    exchange.wait_s(DAY_S);
    exchange.mute(handset(BEN));
    replace_handset(&mut exchange, 0);
    exchange.switch_on(GUEST);
    let guests = exchange.with_wallet_at(GUEST, |it, turn| it.day_book(turn, ANN)).unwrap();
    for book in [guests, day_book(&mut exchange)] {
        assert!(book.may_lack_any_day);
    }
}

pub fn refund_first(exchange: &mut Exchange, sum: u64) {
    exchange.key_in(handset(BEN), purchase(BEN, ANN, sum, PaidFor::Refund(0))).unwrap();
    exchange.wait_s(600);
}

#[test]
fn sales_that_find_no_room_among_the_ticks_still_come_before_their_payments() {
    let mut exchange = stall();
    exchange.wait_s(3 * DAY_S);
    let backups =
        Vec::from_iter((1..=6).map(|id| (ring_up(&mut exchange, id.into(), id), exchange.copy_disk(BEN))));
    pay_for(&mut exchange, ANN, &backups[5].0, PRICE);
    replace_handset(&mut exchange, 3 * DAY_S);
    for (_, backup) in backups {
        add_backup(&mut exchange, backup);
        exchange.wait_s(1800);
    }
    assert_ne!(states(&mut exchange)[&6], State::Waiting);
}

#[test]
fn a_taking_that_came_late_stays_counted_when_a_backups_wallet_takes_over() {
    let (mut exchange, mut writes) = (Exchange::new(), Writes::default());
    open_account(BEN, &mut writes);
    writes.apply_to(exchange.disks.get_mut(&handset(BEN)).unwrap());
    take(&mut exchange, ANN, 100);
    let backup = exchange.copy_disk(BEN);
    exchange.switch_off(handset(BEN));
    take(&mut exchange, ANN, 700);
    exchange.wait_s(DAY_S);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(4 * 3600);
    assert_eq!(nets(&mut exchange), [100, 700]);
    add_backup(&mut exchange, backup);
    exchange.wait_s(3600);
    assert_eq!(nets(&mut exchange), [100, 700], "with the backup");
}

#[test]
fn an_added_backups_refund_counts_at_once_and_only_once() {
    let mut exchange = stall();
    let sale = ring_up(&mut exchange, 1, 1);
    pay_for(&mut exchange, ANN, &sale, 6);
    refund_first(&mut exchange, 6);
    pay_for(&mut exchange, ANN, &sale, 4);
    let backup = exchange.copy_disk(BEN);
    exchange.mute(handset(BEN));
    replace_handset(&mut exchange, 0);
    ring_up(&mut exchange, 2, 2);
    add_backup(&mut exchange, backup);
    for _ in 0..2 {
        assert_ne!(states(&mut exchange)[&1], State::Paid);
        assert_eq!(nets(&mut exchange).iter().sum::<i128>(), 4);
        exchange.settle();
    }
}

#[test]
fn a_refund_in_an_earlier_releases_backup_keeps_its_date() {
    const REFUND_TICKS: u8 = 0x62;
    for has_own_past in [false, true] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 1000);
        refund_first(&mut exchange, 300);
        let (mut backup, due) = (exchange.copy_disk(BEN), counted(&mut exchange));
        backup.retain(|key, _| key[0] != REFUND_TICKS);
        exchange.wait_s(DAY_S);
        replace_handset(&mut exchange, 0);
        exchange.wait_s(3600);
        if has_own_past {
            ring_up(&mut exchange, 1, 1);
        }
        add_backup(&mut exchange, backup);
        exchange.wait_s(3600);
        assert_eq!(counted(&mut exchange), due, "{has_own_past}");
    }
}

#[test]
fn a_replacement_that_restarts_before_it_is_checked_still_doubts_a_request() {
    let mut exchange = stall();
    exchange.pay(ANN, VENDOR, 100);
    exchange.settle();
    let sale = ring_up(&mut exchange, 1, 7);
    pay_for(&mut exchange, VENDOR, &sale, PRICE);
    exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
    replace_handset(&mut exchange, 0);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(1800);
    exchange.mute(handset(BEN));
    for _ in 0..2 {
        let disk = exchange.copy_disk(BEN);
        exchange.restart_from(handset(BEN), disk);
        if sales(&exchange).is_empty() {
            let repeat = ring_up(&mut exchange, 1, 7);
            save(&mut exchange, Sale { customer: Some(VENDOR), ..repeat });
        }
        assert_eq!(states(&mut exchange)[&1], State::CannotTell);
    }
}

#[test]
fn a_sale_that_was_paid_in_parts_was_paid_in_time_though_some_was_given_back() {
    let mut exchange = stall();
    let sale = ring_up(&mut exchange, 1, 1);
    let mut older = exchange.copy_disk(BEN);
    [6, 4].into_iter().for_each(|part| pay_for(&mut exchange, ANN, &sale, part));
    refund_first(&mut exchange, 1);
    SALES.insert(&mut older, &sale.id, &Sale { cancelled_at: Some(exchange.now), ..sale.clone() });
    let backups = [older, exchange.copy_disk(BEN)];
    replace_handset(&mut exchange, 0);
    backups.into_iter().for_each(|backup| add_backup(&mut exchange, backup));
    assert!(sales(&exchange)[0].is_open(), "its payment is said to have come late");
}

#[test]
fn a_sale_that_asked_for_no_tag_may_be_paid_by_any_parts_that_come_back_without_links() {
    for (parts, due) in [(&[4][..], State::CannotTell), (&[1, 3], State::CannotTell), (&[3], State::Waiting)]
    {
        let mut exchange = stall();
        let mut sale = ring_up(&mut exchange, 1, 1);
        sale.opening.memory = Memory::Whole;
        sale.number = sale.opening.number(1);
        save(&mut exchange, sale.clone());
        pay_for(&mut exchange, ANN, &sale, 6);
        let backup = exchange.copy_disk(BEN);
        // An earlier release's order does not name its sale.
        parts.iter().for_each(|&part| take(&mut exchange, ANN, part));
        exchange.wait_s(900);
        exchange.restart_from(handset(BEN), noticed(backup));
        exchange.wait_s(3600);
        assert_eq!(exchange.wallet(BEN).takings().len(), 1 + parts.len());
        assert_eq!(states(&mut exchange)[&1], due, "{parts:?}");
    }
}

#[test]
fn a_repeated_request_may_be_paid_though_its_payment_came_back_only_in_a_sum() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1);
    let sale = ring_up(&mut exchange, 1, 7);
    pay_for(&mut exchange, ANN, &sale, PRICE);
    for _ in 0..45 {
        take(&mut exchange, ANN, 1);
        exchange.pay(BEN, CAT, 1);
        exchange.wait_s(DAY_S);
    }
    replace_handset(&mut exchange, 0);
    exchange.wait_s(4 * 3600);
    let repeat = ring_up(&mut exchange, 1, 7);
    save(&mut exchange, Sale { customer: Some(ANN), ..repeat });
    assert_ne!(states(&mut exchange)[&1], State::Waiting, "it is called unpaid");

    let new = ring_up(&mut exchange, 2, 8);
    let new = save(&mut exchange, Sale { customer: Some(ANN), opening: new.opening.for_first_try(), ..new });
    let beyond_the_sum = ring_up(&mut exchange, 3, 9);
    save(&mut exchange, Sale { customer: Some(ANN), amount: amount(100), ..beyond_the_sum });
    assert_eq!(states(&mut exchange).split_off(&2), [(2, State::Waiting), (3, State::Waiting)].into());
    pay_for(&mut exchange, ANN, &new, PRICE);
    assert_eq!(states(&mut exchange)[&2], State::Paid);
}

#[test]
fn so_it_may_if_the_replacement_has_archived_a_payment_of_its_customers() {
    let mut exchange = stall();
    take(&mut exchange, ANN, PRICE);
    replace_handset(&mut exchange, 0);
    exchange.settle();
    (0..230).for_each(|_| take(&mut exchange, ANN, 1));
    for days in [41, 1, 1] {
        exchange.wait_s(days * DAY_S);
        take(&mut exchange, ANN, 1);
    }
    let held = Vec::from_iter(exchange.wallet(BEN).takings().iter().map(|it| it.seq));
    assert!(!held.contains(&0), "it is not archived: {held:?}");
    let repeat = ring_up(&mut exchange, 1, 7);
    save(&mut exchange, Sale { customer: Some(ANN), ..repeat });
    assert_eq!(states(&mut exchange)[&1], State::CannotTell);
}

#[test]
fn takings_that_two_handsets_counted_count_once_though_one_has_archived_them() {
    let total = |exchange: &mut Exchange| nets(exchange).iter().sum::<i128>();
    let mut exchange = stall();
    exchange.wait_s(DAY_S - exchange.now.as_secs() % DAY_S + 600);
    (0..230).for_each(|_| take(&mut exchange, ANN, 1));
    let with_day_open = exchange.copy_disk(BEN);
    end_day(&mut exchange);
    let first = exchange.copy_disk(BEN);
    exchange.wait_s(3600);
    replace_handset(&mut exchange, 0);
    for days in [41, 1, 1] {
        exchange.wait_s(days * DAY_S);
        take(&mut exchange, ANN, 1);
    }
    assert!(exchange.wallet(BEN).takings().len() < 230, "nothing is archived");
    assert_eq!(total(&mut exchange), 233);
    let backups = [with_day_open, first.clone(), exchange.copy_disk(BEN)];
    add_backup(&mut exchange, first);
    assert_eq!(total(&mut exchange), 233, "some count twice");

    // The merged disk has archived them in the first handset's day, and the last backup in the second's.
    for order in [[2, 1, 0], [0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        order.repeat(2).into_iter().for_each(|at| add_backup(&mut exchange, backups[at].clone()));
        assert_eq!(total(&mut exchange), 233, "{order:?}");
        replace_handset(&mut exchange, 0);
    }
}

/// With what the till showed when it was saved.
struct Backup {
    disk: Disk,
    states: BTreeMap<u64, State>,
    counted: BTreeMap<Entry, Time>,
}

/// Ben trades on one handset after another, each with its own clock, and saves backups.
fn trade(seed: u64) -> (Exchange, Vec<Backup>) {
    let (mut exchange, mut dice, mut backups) = (stall(), Dice::seed_from_u64(seed), Vec::<Backup>::new());
    exchange.wait_s(3 * DAY_S);
    for step in 0..=40 {
        match if step == 40 { 0 } else { dice.random_range(0..17) } {
            0..3 => {
                let (states, counted) = (states(&mut exchange), counted(&mut exchange));
                backups.push(Backup { disk: exchange.copy_disk(BEN), states, counted });
            }
            3..5 => _ = ring_up(&mut exchange, step.into(), step),
            5..9 => {
                if let Some(sale) = sales(&exchange).choose(&mut dice) {
                    let (customer, sum) = ([ANN, CAT].choose(&mut dice), [4, 6, PRICE].choose(&mut dice));
                    pay_for(&mut exchange, *customer.unwrap(), sale, *sum.unwrap());
                }
            }
            9 => take(&mut exchange, CAT, 9),
            10..12 => {
                if let Some(it) = exchange.wallet(BEN).takings().pop() {
                    _ = exchange.key_in(handset(BEN), purchase(BEN, it.payer, 2, PaidFor::Refund(it.seq)));
                    exchange.settle();
                }
            }
            12 => {
                if let Some(sale) = sales(&exchange).pop() {
                    let cancelled_at = Some(exchange.now);
                    save(&mut exchange, Sale { cancelled_at, ..sale });
                }
            }
            13 => end_day(&mut exchange),
            14 => {
                replace_handset(&mut exchange, dice.random_range(0..3) * DAY_S);
                if let Some(backup) = backups.choose(&mut dice).filter(|_| dice.random()) {
                    add_backup(&mut exchange, backup.disk.clone());
                }
                exchange.settle();
            }
            _ => exchange.wait_s(dice.random_range(0..DAY_S / 2)),
        }
        exchange.wait_s(5);
    }
    exchange.wait_s(DAY_S);
    (exchange, backups)
}

/// Restores them all on a blank handset, in the order that `shuffle` draws, some twice and some after a pause.
fn restore_all(seed: u64, shuffle: u64) -> (BTreeMap<u64, State>, BTreeMap<Entry, Time>) {
    let ((mut exchange, backups), mut dice) = (trade(seed), Dice::seed_from_u64(seed << 8 | shuffle));
    let today = midnight_before(exchange.now);
    if dice.random() {
        exchange.mute(handset(BEN));
        exchange.is_date_known = dice.random();
    }
    replace_handset(&mut exchange, dice.random_range(0..3) * DAY_S);
    let mut order = Vec::from_iter(backups.iter().chain(backups.choose(&mut dice)));
    order.shuffle(&mut dice);
    for backup in order {
        add_backup(&mut exchange, backup.disk.clone());
        exchange.wait_s(*[0, 5, 1800].choose(&mut dice).unwrap());
    }
    exchange.is_date_known = true;
    exchange.settle();
    let (states, mut counted, lines) = (states(&mut exchange), counted(&mut exchange), lines(&mut exchange));
    for (id, state) in backups.iter().flat_map(|it| &it.states).filter(|it| *it.1 != State::CannotTell) {
        assert!(states.get(id) >= Some(state), "sale {id} was {state:?}, and is {:?}", states.get(id));
    }
    for entry in backups.iter().flat_map(|it| it.counted.keys()) {
        let first = backups.iter().filter_map(|it| it.counted.get(entry)).min();
        assert_eq!(counted.get(entry), first, "{entry:?} has left its date");
    }
    let next = exchange.wallet(BEN).next_tick(BEN).unwrap();
    assert!(lines.iter().all(|line| line.tick < next), "a line will always be news");
    let by_entry = BTreeMap::from_iter(lines.iter().map(|line| (line.entry, line)));
    assert_eq!(by_entry.len(), lines.len(), "a line is in two days");
    counted.retain(|_, date| *date < today);
    (states, counted)
}

#[test]
fn backups_in_any_order_and_number_give_the_same_sales_and_dates() {
    let play = |seed| {
        let first = restore_all(seed, 0);
        (1..4).for_each(|shuffle| assert_eq!(restore_all(seed, shuffle), first, "seed {seed}"));
    };
    let seeds = Vec::from_iter((0..48).chain([305, 359]));
    let failed: Vec<_> = seeds.into_par_iter().filter(|&seed| catch_unwind(|| play(seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

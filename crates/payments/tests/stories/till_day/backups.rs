//! What a till says of its sales once its handset has been replaced.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::papers::SaleNumber;
use harrow_payments::message::Message;
use harrow_payments::wallet::pairing::{Booking, DayLine, Entry, SALES, Sale, Till};
use harrow_payments::wallet::{Origin, PaidFor, SaleOpening, SaleTerms, Tick, midnight_before};

use super::books::{nets, stall};
use super::shelves::add_backup;
use super::{DAY_S, day_book, take};
use crate::exchange::*;

pub const PRICE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    Waiting,
    CannotTell,
    Cancelled,
    Paid,
}

pub fn save(exchange: &mut Exchange, sale: Sale) -> Sale {
    SALES.insert(exchange.disks.get_mut(&handset(BEN)).unwrap(), &sale.id, &sale);
    exchange.with_wallet(BEN, |wallet, _| wallet.note_sale(BEN, sale.number));
    sale
}

/// With an earlier release's tag, so that two sales can have one number.
pub fn ring_up(exchange: &mut Exchange, id: u64, random: u64) -> Sale {
    let (opening, now) =
        (SaleOpening { origin: Origin::MayBeRepeat, ..exchange.open_sale(BEN).0 }, exchange.now);
    let sale = Sale::new(RequestId(id), SaleNumber(1 << 15 | random), BEN, amount(PRICE), opening, now);
    exchange.wait_s(10);
    save(exchange, Sale { opened_on: Some(now), ..sale })
}

pub fn pay_for(exchange: &mut Exchange, customer: MemberId, sale: &Sale, sum: u64) {
    exchange.key_in(handset(customer), purchase(customer, BEN, sum, PaidFor::Sale(sale.number))).unwrap();
    exchange.wait_s(600);
}

fn sales(exchange: &Exchange) -> Vec<Sale> {
    SALES.rows(&exchange.disks[&handset(BEN)]).map(|row| row.unwrap().1).collect()
}

/// By id.
pub fn states(exchange: &mut Exchange) -> BTreeMap<u64, State> {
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
pub fn counted(exchange: &mut Exchange) -> BTreeMap<Entry, Time> {
    let counted = lines(exchange).into_iter().filter(|line| line.booking == Booking::Counted);
    counted.map(|line| (line.entry, midnight_before(line.date))).collect()
}

pub fn replace_handset(exchange: &mut Exchange, clock_lag_s: u64) {
    exchange.clock_lags.insert(handset(BEN), Duration::from_secs(clock_lag_s));
    exchange.restart_from(handset(BEN), Disk::new());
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
fn a_sale_that_the_lost_handset_saw_paid_is_paid_and_does_not_count_on_the_day_of_the_restore() {
    let mut exchange = stall();
    let sale = exchange.ring_up(SaleTerms::new(RequestId(1), BEN, amount(PRICE)));
    let sale = save(&mut exchange, sale);
    let backup = exchange.copy_disk(BEN);
    pay_for(&mut exchange, ANN, &sale, PRICE);
    exchange.wait_s(2 * DAY_S);
    exchange.restart_from(handset(BEN), noticed(backup));
    exchange.wait_s(3600);
    assert_eq!(states(&mut exchange)[&1], State::Paid);
    assert!(counted(&mut exchange).values().all(|&day| day < midnight_before(exchange.now)));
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
fn a_refund_in_an_earlier_releases_backup_keeps_its_date() {
    const REFUND_TICKS: u8 = 0x62;
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    refund_first(&mut exchange, 300);
    let (mut backup, due) = (exchange.copy_disk(BEN), counted(&mut exchange));
    backup.retain(|key, _| key[0] != REFUND_TICKS);
    exchange.wait_s(DAY_S);
    replace_handset(&mut exchange, 0);
    exchange.wait_s(3600);
    add_backup(&mut exchange, backup);
    exchange.wait_s(3600);
    assert_eq!(counted(&mut exchange), due);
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
fn a_sale_that_asked_for_no_tag_may_be_paid_by_any_parts_that_come_back_without_links() {
    for (parts, due) in [(&[4][..], State::CannotTell), (&[1, 3], State::CannotTell), (&[3], State::Waiting)]
    {
        let mut exchange = stall();
        let mut sale = ring_up(&mut exchange, 1, 1);
        sale.opening.origin = Origin::Untagged { proven_until: Tick(u64::MAX), may_be_paid: false };
        sale.number = SaleNumber(1);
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
    let new = save(
        &mut exchange,
        Sale { customer: Some(ANN), opening: SaleOpening { origin: Origin::New, ..new.opening }, ..new },
    );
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
fn a_shelved_backups_taking_pays_a_live_sale_whose_order_is_in_hand() {
    let mut exchange = stall();
    let sale = exchange.ring_up(SaleTerms::new(RequestId(1), BEN, amount(PRICE)));
    let sale = save(&mut exchange, sale);
    exchange.lose(|_, to, _| matches!(to, harrow_charter::Address::Relay(_)));
    pay_for(&mut exchange, ANN, &sale, PRICE);
    let in_hand = exchange.copy_disk(BEN);
    exchange.settle();
    let paid = exchange.copy_disk(BEN);

    exchange.mute(handset(BEN));
    exchange.restart_from(handset(BEN), in_hand);
    assert_ne!(states(&mut exchange)[&1], State::Paid);
    super::shelves::add_backup(&mut exchange, paid);
    assert_eq!(states(&mut exchange)[&1], State::Paid);
}

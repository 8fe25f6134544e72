//! The days of a till add up, and stay as they ended, whatever befalls it.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use harrow_base::disk::Disk;
use harrow_base::{Dice, RequestId};
use harrow_charter::Address;
use harrow_payments::wallet::pairing::{Booking, Sums};
use harrow_payments::wallet::restoring::Placed;
use harrow_payments::wallet::{Day, Novelty, PaidFor, Terms, midnight_before};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::shelves::add_backup;
use super::{DAY_S, day_book, take, today};
use crate::exchange::*;

/// Ben has paid before, so his disk is not taken for a blank one.
pub fn stall() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, CAT, 1);
    exchange.settle();
    exchange
}

pub fn end_day(exchange: &mut Exchange) {
    exchange.with_wallet(BEN, |wallet, turn| wallet.end_day(turn, BEN));
}

pub fn nets(exchange: &mut Exchange) -> Vec<i128> {
    let book = day_book(exchange);
    book.ended.iter().chain([&book.open]).map(Day::sums).map(|it| it.total - it.refunded).collect()
}

#[test]
fn a_refund_that_is_pending_as_the_day_ends_is_in_the_next() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    exchange.key_in(handset(BEN), purchase(BEN, ANN, 400, PaidFor::Refund(0))).unwrap();
    end_day(&mut exchange);
    exchange.settle();
    assert_eq!(nets(&mut exchange), [1000, -400]);
}

#[test]
fn a_payment_that_was_made_last_night_while_the_till_was_off_counts_today() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 100);
    exchange.switch_off(handset(BEN));
    take(&mut exchange, CAT, 20);
    exchange.wait_s(DAY_S);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(6 * 3600);
    assert_eq!(nets(&mut exchange), [100, 20]);
}

#[test]
fn a_refund_that_was_made_since_the_backup_is_taken_off_the_restored_day() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    let backup = exchange.copy_disk(BEN);
    exchange.key_in(handset(BEN), purchase(BEN, ANN, 400, PaidFor::Refund(0))).unwrap();
    exchange.settle();
    exchange.settle_from(BEN, noticed(backup));
    assert_eq!((nets(&mut exchange), today(&mut exchange)), (vec![600], (1000, false)));
}

#[test]
fn a_refund_that_is_repeated_on_a_replacement_is_in_no_second_day() {
    let mut exchange = stall();
    let refund = |exchange: &mut Exchange| {
        let (id, refund) = (RequestId(77), purchase(BEN, ANN, 900, PaidFor::Refund(0)));
        exchange
            .with_wallet(BEN, |it, turn| it.pay_as(turn, id, refund, Terms::Current, Novelty::MayBeRepeat))
            .unwrap();
        exchange.settle();
    };
    take(&mut exchange, ANN, 1000);
    refund(&mut exchange);
    exchange.wait_s(3 * DAY_S);
    exchange.settle_from(BEN, Disk::new());
    take(&mut exchange, CAT, 50);
    refund(&mut exchange);
    exchange.switch_on(handset(BEN));
    assert_eq!(nets(&mut exchange).iter().sum::<i128>(), 50);
}

#[test]
fn a_refund_that_a_lost_day_has_counted_is_not_taken_off_today() {
    for is_pending_in_backup in [false, true] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 4000);
        let before = exchange.copy_disk(BEN);
        exchange.wait_s(DAY_S);
        exchange.key_in(handset(BEN), purchase(BEN, ANN, 1500, PaidFor::Refund(0))).unwrap();
        let backup = if is_pending_in_backup { exchange.copy_disk(BEN) } else { before };
        exchange.wait_s(2 * DAY_S);
        assert_eq!(nets(&mut exchange), [4000, -1500, 0]);
        exchange.settle_from(BEN, noticed(backup));
        let book = day_book(&mut exchange);
        let Sums { refunded, earlier, .. } = book.ended.iter().chain([&book.open]).map(Day::sums).sum();
        assert_eq!((refunded, earlier), (0, -1500), "pending in the backup: {is_pending_in_backup}");
    }
}

/// Release 0.4.0 saved only where the open day began.
fn upgrade_after(exchange: &mut Exchange, off_s: u64) {
    exchange.switch_off(handset(BEN));
    let mut disk = exchange.copy_disk(BEN);
    disk.retain(|key, _| !matches!(key[0], 0x61..=0x66));
    exchange.wait_s(off_s);
    exchange.restart_from(handset(BEN), disk);
}

#[test]
fn an_earlier_releases_backup_of_a_replaced_till_counts_no_old_taking_today() {
    for is_blank in [false, true] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 1000);
        exchange.wait_s(2 * DAY_S);
        exchange.settle_from(BEN, Disk::new());
        take(&mut exchange, ANN, 50);
        let mut backup = exchange.copy_disk(BEN);
        backup.retain(|key, _| !matches!(key[0], 0x61..=0x69));
        if is_blank {
            exchange.restart_from(handset(BEN), Disk::new());
        }
        add_backup(&mut exchange, backup);
        exchange.wait_s(3600);
        assert_eq!(nets(&mut exchange).iter().sum::<i128>(), 50, "{is_blank}");
    }
}

#[test]
fn an_upgrade_leaves_a_refund_in_its_day_though_that_has_no_taking() {
    for (off_s, due) in [(0, &[4000, -1500][..]), (2 * DAY_S, &[4000, -1500, 0])] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 4000);
        exchange.wait_s(DAY_S);
        let mut ticks = exchange.copy_disk(BEN);
        exchange.key_in(handset(BEN), purchase(BEN, ANN, 1500, PaidFor::Refund(0))).unwrap();
        exchange.settle();
        // That release gave a refund no tick.
        exchange.disks.get_mut(&handset(BEN)).unwrap().extend(ticks.take_table(0x28));
        upgrade_after(&mut exchange, off_s);
        assert_eq!(nets(&mut exchange), due);
    }
}

#[test]
fn a_guests_payment_costs_the_members_own_till_no_day() {
    let mut exchange = stall();
    exchange.pay(ANN, CAT, 1);
    exchange.pay(CAT, ANN, 1);
    exchange.settle();
    exchange.switch_on(GUEST);
    // Her own handset is shown the guest's order, and is switched off before it has had one of its own certified.
    exchange.lose(|from, to, _| from == handset(ANN) && to != GUEST);
    exchange.pay_from(GUEST, ANN, ANN, 10);
    exchange.wait_s(600);
    assert_eq!(exchange.wallet(ANN).takings().len(), 2);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange.pay(BEN, ANN, 900);
    exchange.wait_s(DAY_S);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(6 * 3600);
    let book = exchange.with_wallet(ANN, |wallet, turn| wallet.day_book(turn, ANN)).unwrap();
    assert_eq!(book.open.sums(), Sums { count: 1, total: 900, ..Sums::default() });
}

#[test]
fn a_replacement_that_notices_a_later_rollback_counts_no_forgotten_day_today() {
    let mut exchange = stall();
    exchange.settle_from(BEN, Disk::new());
    take(&mut exchange, CAT, 7);
    let image = exchange.copy_disk(BEN);
    take(&mut exchange, ANN, 100);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(DAY_S);
    exchange.settle_from(BEN, image);
    assert_eq!(today(&mut exchange).0, 0);
}

/// Customers pay a sale in parts, some of which are given back.
fn sell(exchange: &mut Exchange, dice: &mut Dice) {
    exchange.settle();
    let (sale, mut held, mut is_paid) = (exchange.open_sale(BEN), 0, false);
    for _ in 0..dice.random_range(1..4) {
        let (customer, sum) = (*[ANN, CAT].choose(dice).unwrap(), *[4, 6, 10].choose(dice).unwrap());
        exchange.key_in(handset(customer), purchase(customer, BEN, sum, PaidFor::Sale(sale.1))).unwrap();
        exchange.settle();
        held += sum;
        is_paid |= held >= 10;
        let paid_for = PaidFor::Refund(exchange.wallet(BEN).takings().pop().unwrap().seq);
        if dice.random() && exchange.key_in(handset(BEN), purchase(BEN, customer, 4, paid_for)).is_ok() {
            held -= 4;
        }
        let is_shown_paid = exchange.verdict_on(BEN, sale, 10) == Some(true);
        assert_eq!(is_shown_paid, is_paid, "the stall holds {held}");
    }
}

/// The kinds of step from 16 on are a program's refunds, its repeats of them after a restore, upgrades, and a backup
/// that is added to any disk.
fn play(seed: u64, kinds: i32) {
    let (mut exchange, mut dice) = (stall(), Dice::seed_from_u64(seed));
    let (mut ended, mut has_lost_days, opening) = (Vec::<Day>::new(), false, exchange.balance(BEN));
    let mut backup = (exchange.copy_disk(BEN), Vec::new());
    let (mut asked, mut first_listed) = (Vec::new(), BTreeMap::new());
    for step in 0..40 {
        match dice.random_range(0..kinds) {
            0..3 => sell(&mut exchange, &mut dice),
            3..5 => take(&mut exchange, CAT, 9),
            5..8 => {
                let Some(taking) = exchange.wallet(BEN).takings().choose(&mut dice).cloned() else {
                    continue;
                };
                _ = exchange
                    .key_in(handset(BEN), purchase(BEN, taking.payer, 2, PaidFor::Refund(taking.seq)));
            }
            8..10 => end_day(&mut exchange),
            10 => exchange.lose(|from, to, _| from == handset(BEN) && matches!(to, Address::Relay(_))),
            11 => {
                exchange.switch_off(handset(BEN));
                take(&mut exchange, ANN, 5);
                exchange.wait_s(dice.random_range(0..DAY_S));
                exchange.switch_on(handset(BEN));
            }
            12 => backup = (exchange.copy_disk(BEN), ended.clone()),
            13 if seed.is_multiple_of(2) => {
                let restored = if dice.random() {
                    (noticed(backup.0.clone()), backup.1.clone())
                } else {
                    Default::default()
                };
                exchange.restart_from(handset(BEN), restored.0);
                (ended, has_lost_days) = (restored.1, true);
            }
            kind @ (14 | 20) if kind == 20 || has_lost_days => {
                if let Placed::Live(_) = add_backup(&mut exchange, backup.0.clone()) {
                    (ended, has_lost_days) = (backup.1.clone(), true);
                }
            }
            16..19 => {
                let taking = exchange.wallet(BEN).takings().pop();
                let refund = taking.map(|it| purchase(BEN, it.payer, 1, PaidFor::Refund(it.seq)));
                asked.extend(refund.map(|it| (RequestId(9000 + step), it)));
                for (id, refund) in asked.clone() {
                    _ = exchange.with_wallet(BEN, |it, turn| {
                        it.pay_as(turn, id, refund, Terms::Current, Novelty::MayBeRepeat)
                    });
                }
                exchange.settle();
            }
            19 => {
                upgrade_after(&mut exchange, dice.random_range(0..2 * DAY_S));
                ended.clear();
            }
            _ => exchange.wait_s(dice.random_range(0..DAY_S / 2)),
        }
        let book = day_book(&mut exchange);
        let figures = |day: &Day| (day.ended_on, day.dated_on, Sums { earlier: 0, ..day.sums() });
        for day in &ended {
            assert!(
                book.ended.iter().any(|it| figures(it) == figures(day)),
                "step {step} has changed {day:?}"
            );
        }
        let entries =
            Vec::from_iter(book.ended.iter().chain([&book.open]).flat_map(|it| &it.lines).map(|it| it.entry));
        assert_eq!(BTreeSet::from_iter(&entries).len(), entries.len(), "a line is in two days");
        for day in book.ended.iter().chain([&book.open]) {
            for line in &day.lines {
                let first = *first_listed.entry(line.entry).or_insert(exchange.now);
                assert!(
                    line.booking != Booking::Counted || midnight_before(day.began_on) <= first,
                    "step {step} counts {line:?} on a later date than some disk has listed it"
                );
            }
        }
        ended = book.ended.into_iter().filter(|day| day.ended_on.is_some()).collect();
    }
    exchange.settle();
    exchange.wait_s(DAY_S);
    let book = day_book(&mut exchange);
    let Sums { total, refunded, earlier, .. } = book.ended.iter().chain([&book.open]).map(Day::sums).sum();
    assert!(has_lost_days || earlier == 0, "a till that has forgotten nothing leaves {earlier} uncounted");
    let takings: i128 = exchange.wallet(BEN).takings().iter().map(|it| i128::from(it.amount)).sum();
    let ever_taken =
        BTreeSet::from_iter(exchange.takings(BEN).iter().map(|it| (it.payer, it.seq, it.amount)));
    let forgotten = ever_taken.iter().map(|it| i128::from(it.2)).sum::<i128>() - takings;
    assert!(has_lost_days || forgotten == 0);
    assert_eq!(
        total - refunded + earlier + forgotten,
        exchange.balance(BEN) - opening,
        "the days do not add up"
    );
}

#[test]
fn every_payment_and_refund_is_in_one_day_and_an_ended_day_never_changes() {
    let kinds = |seed| match seed {
        0..48 => 16,
        48..80 => 20,
        _ => 21,
    };
    let fails = |&seed: &u64| catch_unwind(|| play(seed, kinds(seed))).is_err();
    let failed: Vec<_> = (0..112).into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

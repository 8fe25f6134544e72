//! No two disks are merged. One is live, the other is kept as it was saved, and only certificates cross over.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use harrow_base::disk::{Disk, Shelf};
use harrow_base::{Dice, RequestId};
use harrow_payments::wallet::restoring::{Placed, place, salvage};
use harrow_payments::wallet::{Novelty, PaidFor, PayError, Terms};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::backups::{PRICE, State, counted, lines, pay_for, refund_first, replace_handset, ring_up, states};
use super::books::{end_day, nets, stall};
use super::{DAY_S, day_book, take, today};
use crate::exchange::*;

fn take_shelves(disk: &mut Disk) -> Disk {
    Shelf::TABLES.into_iter().flat_map(|table| disk.take_table(table)).collect()
}

/// As Ben's daemon does, for a backup that may have shelves of its own.
pub fn add_backup(exchange: &mut Exchange, mut backup: Disk) -> Placed {
    let mut live = exchange.copy_disk(BEN);
    let mut shelves = take_shelves(&mut live);
    shelves.extend(take_shelves(&mut backup));
    let placed = place(BEN, &mut live, backup, true, &mut shelves).unwrap();
    live.extend(shelves);
    exchange.restart_from(handset(BEN), live);
    placed
}

fn shelved(exchange: &Exchange) -> Vec<Disk> {
    let disk = exchange.copy_disk(BEN);
    Shelf::all(&disk).unwrap().iter().map(|shelf| shelf.rows(&disk)).collect()
}

#[test]
fn a_backup_is_shelved_once_the_member_has_paid_sold_or_cashed_up_and_changes_no_live_total() {
    let uses: [fn(&mut Exchange); 3] = [|it| _ = it.pay(BEN, CAT, 1), |it| _ = ring_up(it, 1, 1), end_day];
    for key_in in uses {
        let mut exchange = stall();
        take(&mut exchange, ANN, 1300);
        end_day(&mut exchange);
        exchange.wait_s(DAY_S);
        let backup = exchange.copy_disk(BEN);
        exchange.mute(handset(BEN));
        replace_handset(&mut exchange, 0);
        key_in(&mut exchange);
        for _ in 0..2 {
            assert!(matches!(add_backup(&mut exchange, backup.clone()), Placed::Shelved(_)));
        }
        assert_eq!(exchange.wallet(BEN).takings().len(), 1, "its certificate has not crossed over");
        exchange.settle();
        take(&mut exchange, CAT, 7);
        assert_eq!((nets(&mut exchange).iter().sum::<i128>(), shelved(&exchange)), (7, vec![backup]));
    }
}

#[test]
fn a_backup_takes_the_place_of_a_disk_that_has_only_been_paid_and_keeps_todays_takings_in_today() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    let backup = exchange.copy_disk(BEN);
    exchange.wait_s(3 * DAY_S);
    exchange.settle_from(BEN, Disk::new());
    take(&mut exchange, CAT, 7);
    let blank = exchange.copy_disk(BEN);
    assert!(matches!(add_backup(&mut exchange, backup.clone()), Placed::Live(Some(_))));
    exchange.wait_s(3600);
    assert_eq!(add_backup(&mut exchange, backup), Placed::Needless);
    exchange.wait_s(3600);
    assert_eq!((nets(&mut exchange), shelved(&exchange)), (vec![1000, 7], vec![blank]));
}

#[test]
fn a_sale_that_waits_in_the_live_backup_and_is_paid_in_a_further_one_is_never_called_unpaid() {
    let mut exchange = stall();
    take(&mut exchange, CAT, 1);
    let sale = ring_up(&mut exchange, 1, 1);
    let older = exchange.copy_disk(BEN);
    pay_for(&mut exchange, ANN, &sale, PRICE);
    let newer = exchange.copy_disk(BEN);
    exchange.mute(handset(BEN));
    replace_handset(&mut exchange, 0);
    assert_eq!(add_backup(&mut exchange, older), Placed::Live(None));
    assert!(matches!(add_backup(&mut exchange, newer), Placed::Shelved(_)));
    for _ in 0..2 {
        assert_ne!(states(&mut exchange)[&1], State::Waiting);
        exchange.settle();
    }
}

#[test]
fn a_taking_that_has_crossed_over_is_not_refunded_again() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    let backup = exchange.copy_disk(BEN);
    refund_first(&mut exchange, 1000);
    exchange.mute(handset(BEN));
    replace_handset(&mut exchange, 0);
    ring_up(&mut exchange, 1, 1);
    add_backup(&mut exchange, backup);
    let refund = purchase(BEN, ANN, 1000, PaidFor::Refund(0));
    exchange.key_in(handset(BEN), refund.clone()).unwrap();
    exchange.settle();
    assert_eq!(
        (exchange.key_in(handset(BEN), refund), exchange.balance(ANN)),
        (Err(PayError::MayBeRefunded), 0)
    );
}

#[test]
fn a_refund_that_only_a_shelved_backup_made_changes_no_total_when_it_is_repeated() {
    let refund = |exchange: &mut Exchange| {
        let (id, refund) = (RequestId(4242), purchase(BEN, ANN, 400, PaidFor::Refund(0)));
        exchange
            .with_wallet(BEN, |it, turn| it.pay_as(turn, id, refund, Terms::MayBeOld, Novelty::MayBeRepeat))
            .unwrap();
        exchange.wait_s(600);
    };
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    exchange.wait_s(DAY_S);
    exchange.settle_from(BEN, Disk::new());
    let before = exchange.copy_disk(BEN);
    refund(&mut exchange);
    let after = exchange.copy_disk(BEN);
    exchange.settle_from(BEN, noticed(before));
    exchange.pay(BEN, CAT, 1);
    add_backup(&mut exchange, after.clone());
    exchange.settle();
    let days = lines(&mut exchange);
    refund(&mut exchange);
    assert_eq!((lines(&mut exchange), shelved(&exchange)), (days, vec![after]));
}

#[test]
fn a_damaged_wallet_keeps_its_takings_and_days() {
    let mut exchange = stall();
    take(&mut exchange, ANN, 1000);
    refund_first(&mut exchange, 300);
    end_day(&mut exchange);
    take(&mut exchange, CAT, 7);
    let due = counted(&mut exchange);
    for lost_table in [0x20, 0x21, 0x28] {
        let mut remains = exchange.copy_disk(BEN);
        remains.take_table(lost_table);
        exchange.restart_from(handset(BEN), noticed(salvage(remains).unwrap()));
        assert_eq!(exchange.wallet(BEN).takings().len(), 2);
        exchange.wait_s(1800);
        assert_eq!((counted(&mut exchange), today(&mut exchange).0), (due.clone(), 7));
    }
}

#[test]
fn a_taking_that_the_live_disk_has_archived_does_not_cross_over_again() {
    let mut exchange = stall();
    (0..230).for_each(|_| take(&mut exchange, ANN, 1));
    let older = exchange.copy_disk(BEN);
    for days in [41, 1, 1] {
        exchange.wait_s(days * DAY_S);
        take(&mut exchange, ANN, 1000);
    }
    let held = exchange.wallet(BEN).takings().len();
    assert!(held < 230, "nothing is archived");
    add_backup(&mut exchange, older);
    exchange.settle();
    assert_eq!(
        (exchange.wallet(BEN).takings().len(), nets(&mut exchange)),
        (held, vec![230, 1000, 1000, 1000])
    );
}

/// Ben trades on one handset after another, each with its own clock. Returns each backup, with its takings.
fn trade(exchange: &mut Exchange, dice: &mut Dice) -> Vec<(Disk, usize)> {
    let (mut backups, mut sales) = (Vec::<(Disk, _)>::new(), Vec::new());
    exchange.wait_s(3 * DAY_S);
    for step in 0..=40 {
        match if step == 40 { 0 } else { dice.random_range(0..16) } {
            0..3 => backups.push((exchange.copy_disk(BEN), exchange.wallet(BEN).takings().len())),
            3..5 => sales.push(ring_up(exchange, step, step)),
            5..9 => {
                if let Some(sale) = sales.choose(dice) {
                    pay_for(
                        exchange,
                        *[ANN, CAT].choose(dice).unwrap(),
                        sale,
                        *[4, 6, PRICE].choose(dice).unwrap(),
                    );
                }
            }
            9 => take(exchange, CAT, 9),
            10..12 => {
                if let Some(it) = exchange.wallet(BEN).takings().pop() {
                    _ = exchange.key_in(handset(BEN), purchase(BEN, it.payer, 2, PaidFor::Refund(it.seq)));
                    exchange.settle();
                }
            }
            12 => end_day(exchange),
            13 => {
                replace_handset(exchange, dice.random_range(0..3) * DAY_S);
                if let Some((backup, _)) = backups.choose(dice).filter(|_| dice.random()) {
                    add_backup(exchange, backup.clone());
                }
                exchange.settle();
            }
            _ => exchange.wait_s(dice.random_range(0..DAY_S / 2)),
        }
        exchange.wait_s(5);
    }
    exchange.wait_s(DAY_S);
    backups
}

/// Restores them all on a blank handset, some twice and some after a pause.
fn restore_all(seed: u64) {
    let (mut exchange, mut dice) = (stall(), Dice::seed_from_u64(seed));
    let backups = trade(&mut exchange, &mut dice);
    if dice.random() {
        exchange.mute(handset(BEN));
        exchange.is_date_known = dice.random();
    }
    replace_handset(&mut exchange, dice.random_range(0..3) * DAY_S);
    let mut order = Vec::from_iter(backups.iter().chain(backups.choose(&mut dice)));
    order.shuffle(&mut dice);
    let mut saved_days = BTreeMap::new();
    for (at, (backup, takings)) in order.into_iter().enumerate() {
        let placed = add_backup(&mut exchange, backup.clone());
        assert!(at == 0 || !matches!(placed, Placed::Live(_)), "a further backup has become live");
        assert!(exchange.wallet(BEN).takings().len() >= *takings, "a taking is lost");
        if let Placed::Shelved(Some(_)) = placed {
            let mut saved = backup.clone();
            take_shelves(&mut saved);
            assert!(shelved(&exchange).contains(&saved), "a backup is not kept whole");
        }
        exchange.wait_s(*[0, 5, 1800].choose(&mut dice).unwrap());
        if at == 0 {
            let ended = day_book(&mut exchange).ended.into_iter();
            saved_days.extend(ended.filter(|it| it.ended_on.is_some()).map(|it| (it.began_on, it.lines)));
        }
    }
    exchange.is_date_known = true;
    exchange.settle();
    let book = day_book(&mut exchange);
    for (id, lines) in saved_days {
        assert!(
            book.ended.iter().any(|it| (it.began_on, &it.lines) == (id, &lines)),
            "an ended day has changed"
        );
    }
    assert_eq!(book.open.sums().total, 0, "an old taking counts today");
    let (lines, next) = (lines(&mut exchange), exchange.wallet(BEN).next_tick(BEN).unwrap());
    assert!(lines.iter().all(|line| line.tick < next), "a line will always be news");
    assert_eq!(
        BTreeSet::from_iter(lines.iter().map(|it| it.entry)).len(),
        lines.len(),
        "a line is in two days"
    );
}

#[test]
fn backups_in_any_order_and_number_lose_nothing_and_count_nothing_twice() {
    let fails = |&seed: &u64| catch_unwind(|| restore_all(seed)).is_err();
    let failed: Vec<_> = (0..192).into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

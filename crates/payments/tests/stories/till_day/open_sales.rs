//! An unpaid sale outlasts the wallet that rang it up, and is never shown as unpaid once it has been paid.

use harrow_base::RequestId;
use harrow_payments::message::Message;
use harrow_payments::wallet::pairing::{BILLS, Sale};
use harrow_payments::wallet::restoring::{Placed, forget_backups, mark_as_restored, salvage};
use harrow_payments::wallet::{PaidFor, SaleTerms};
use itertools::iproduct;

use super::backups::{PRICE, State, pay_for, refund_first, replace_handset, save, states};
use super::books::stall;
use super::shelves::add_backup;
use crate::exchange::*;

fn sell(exchange: &mut Exchange, id: u64) -> Sale {
    let sale = exchange.ring_up(SaleTerms::new(RequestId(id), BEN, amount(PRICE)));
    save(exchange, sale)
}

/// The first is paid to the lost handset, the second to the new one, the third in two parts, and the last after the restore.
#[test]
fn a_shelved_backups_open_sales_are_paid_by_whichever_handset_was_paid() {
    for (clock_lag_s, has_caught_up) in iproduct!([0, 86_400], [false, true]) {
        println!("{clock_lag_s} s behind, caught up: {has_caught_up}");
        let mut exchange = stall();
        exchange.wait_s(3 * 86_400);
        let sales = [1, 2, 3, 4].map(|id| sell(&mut exchange, id));
        pay_for(&mut exchange, CAT, &sales[2], 1);
        let backup = exchange.copy_disk(BEN);
        pay_for(&mut exchange, ANN, &sales[0], PRICE);
        replace_handset(&mut exchange, clock_lag_s);
        exchange.pay(BEN, CAT, 1);
        if has_caught_up {
            pay_for(&mut exchange, ANN, &sales[1], PRICE);
            exchange.settle();
        }
        assert!(matches!(add_backup(&mut exchange, backup), Placed::Shelved(_)));
        assert_ne!(states(&mut exchange)[&1], State::Waiting);
        if !has_caught_up {
            pay_for(&mut exchange, ANN, &sales[1], PRICE);
        }
        pay_for(&mut exchange, CAT, &sales[2], PRICE - 1);
        exchange.settle();
        let due = [State::Paid, State::Paid, State::Paid, State::Waiting];
        assert_eq!(Vec::from_iter(states(&mut exchange).into_values()), due);
        pay_for(&mut exchange, CAT, &sales[3], PRICE);
        assert_eq!(states(&mut exchange)[&4], State::Paid);
    }
}

#[test]
fn a_repair_keeps_an_open_sale_and_shows_no_paid_one_as_waiting() {
    for lost_tables in [&[0x20][..], &[0x23], &[0x26], &[0x23, 0x26, 0x28]] {
        println!("{lost_tables:x?}");
        let mut exchange = stall();
        let sales = [1, 2].map(|id| sell(&mut exchange, id));
        pay_for(&mut exchange, ANN, &sales[0], PRICE);
        let mut remains = exchange.copy_disk(BEN);
        remains.retain(|key, _| !lost_tables.contains(&key[0]));
        exchange.restart_from(handset(BEN), noticed(salvage(remains).unwrap()));
        assert_ne!(states(&mut exchange).get(&1), Some(&State::Waiting));
        exchange.settle();
        assert_eq!(states(&mut exchange)[&2], State::Waiting);
        pay_for(&mut exchange, CAT, &sales[1], PRICE);
        assert!(states(&mut exchange).values().all(|&it| it == State::Paid));
    }
}

/// How a till comes to lose the wallet that saw a sale's parts and their refund.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    Repair,
    Shelf,
    ShelfFromBefore,
    BackupFromBefore,
}

/// It is paid if the refund came after the last part, and owed if not.
#[test]
fn a_sale_with_a_refunded_part_stands_as_it_did_on_whichever_wallet_judges_it() {
    use Mishap::*;
    for (is_refund_last, mishap) in
        iproduct!([false, true], [BackupFromBefore, ShelfFromBefore, Repair, Shelf])
    {
        println!("refund last: {is_refund_last}, {mishap:?}");
        let mut exchange = stall();
        let sales = [1, 2].map(|id| sell(&mut exchange, id));
        let before = exchange.copy_disk(BEN);
        pay_for(&mut exchange, ANN, &sales[0], 3);
        for is_refund in [!is_refund_last, is_refund_last] {
            if is_refund {
                refund_first(&mut exchange, 3);
            } else {
                let rest = purchase(ANN, BEN, PRICE - 3, PaidFor::Sale(sales[0].number));
                exchange.key_in(handset(ANN), rest).unwrap();
                exchange.wait_s(60);
            }
        }
        let due =
            [(1, if is_refund_last { State::Paid } else { State::Waiting }), (2, State::Waiting)].into();
        assert_eq!(states(&mut exchange), due);
        let mut rows = exchange.copy_disk(BEN);
        match mishap {
            Repair => {
                rows.take_table(0x20);
                exchange.restart_from(handset(BEN), noticed(salvage(rows).unwrap()));
            }
            BackupFromBefore => exchange.restart_from(handset(BEN), noticed(before)),
            Shelf | ShelfFromBefore => {
                replace_handset(&mut exchange, 0);
                exchange.pay(BEN, CAT, 1);
                let backup = if matches!(mishap, Shelf) { rows } else { before };
                assert!(matches!(add_backup(&mut exchange, backup), Placed::Shelved(_)));
            }
        }
        exchange.settle();
        assert_eq!(states(&mut exchange), due);
    }
}

#[test]
fn a_restored_till_that_refunds_a_part_before_the_last_is_back_reopens_nothing() {
    let mut exchange = stall();
    let sale = sell(&mut exchange, 1);
    pay_for(&mut exchange, ANN, &sale, 3);
    let backup = exchange.copy_disk(BEN);
    pay_for(&mut exchange, CAT, &sale, PRICE - 3);
    exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
    exchange.restart_from(handset(BEN), noticed(backup));
    exchange.wait_s(600);
    refund_first(&mut exchange, 3);
    assert_eq!(states(&mut exchange)[&1], State::CannotTell);
    exchange.settle();
    assert_eq!(states(&mut exchange)[&1], State::Paid);
}

#[test]
fn a_withdrawn_bill_stays_so_when_a_backup_from_before_is_restored_after_a_repair() {
    for (began_as_backup, is_wallet_lost) in iproduct!([true, false], [false, true]) {
        println!("began as the backup: {began_as_backup}, wallet lost: {is_wallet_lost}");
        // Ben has never paid, so only his sales can show that his wallet is in use.
        let mut exchange = Exchange::new();
        exchange.wait_s(3600);
        let bill = sell(&mut exchange, 1);
        BILLS.insert(exchange.disks.get_mut(&handset(BEN)).unwrap(), &(BEN, bill.id), &());
        let backup = exchange.copy_disk(BEN);
        if began_as_backup {
            replace_handset(&mut exchange, 0);
            assert!(matches!(add_backup(&mut exchange, backup.clone()), Placed::Live(_)));
            exchange.settle();
        }
        let cancelled_at = Some(exchange.now);
        save(&mut exchange, Sale { cancelled_at, ..bill });
        let mut rows = exchange.copy_disk(BEN);
        if is_wallet_lost {
            rows.take_table(0x20);
            rows = salvage(rows).unwrap();
        }
        forget_backups(&mut rows);
        mark_as_restored(&mut rows).unwrap();
        exchange.restart_from(handset(BEN), rows);
        let placed = add_backup(&mut exchange, backup);
        exchange.settle();
        assert_eq!(states(&mut exchange), [(1, State::Cancelled)].into());
        assert!(is_wallet_lost || !began_as_backup || matches!(placed, Placed::Shelved(_)), "{placed:?}");
    }
}

//! An unpaid sale outlasts the wallet that rang it up, and is never shown as unpaid once it has been paid.

use harrow_base::RequestId;
use harrow_payments::wallet::SaleTerms;
use harrow_payments::wallet::pairing::Sale;
use harrow_payments::wallet::restoring::{Placed, sales_in_doubt, salvage};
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

/// It is paid if the refund came after the last part, and owed if not. Only the wallet that saw both can tell.
#[test]
fn a_sale_with_a_refunded_part_is_judged_by_no_other_wallet() {
    for (is_refund_last, is_repair) in iproduct!([false, true], [false, true]) {
        println!("refund last: {is_refund_last}, repair: {is_repair}");
        let mut exchange = stall();
        let sales = [1, 2].map(|id| sell(&mut exchange, id));
        pay_for(&mut exchange, ANN, &sales[0], 3);
        for is_refund in [!is_refund_last, is_refund_last] {
            if is_refund {
                refund_first(&mut exchange, 3);
            } else {
                pay_for(&mut exchange, ANN, &sales[0], PRICE - 3);
            }
        }
        assert_eq!(states(&mut exchange)[&1], if is_refund_last { State::Paid } else { State::Waiting });
        let mut rows = exchange.copy_disk(BEN);
        assert_eq!(sales_in_doubt(&rows), [RequestId(1)].into());
        if is_repair {
            rows.take_table(0x20);
            exchange.restart_from(handset(BEN), noticed(salvage(rows).unwrap()));
        } else {
            replace_handset(&mut exchange, 0);
            exchange.pay(BEN, CAT, 1);
            assert!(matches!(add_backup(&mut exchange, rows), Placed::Shelved(_)));
        }
        exchange.settle();
        assert_eq!(states(&mut exchange), [(2, State::Waiting)].into());
    }
}

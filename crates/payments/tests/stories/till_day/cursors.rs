//! A cursor lists just what its holder has not seen, or the till says that it cannot tell.

use harrow_base::disk::Disk;
use harrow_payments::wallet::pairing::Cursors;
use harrow_payments::wallet::{Tick, restoring};

use super::backups::{lines, refund_first, replace_handset};
use super::books::stall;
use super::shelves::add_backup;
use super::{DAY_S, day_book, take};
use crate::exchange::*;

pub fn cursors(exchange: &mut Exchange) -> Cursors {
    Cursors::load(BEN, &day_book(exchange), &exchange.disks[&handset(BEN)]).unwrap()
}

/// The sums of the lines.
pub fn since(exchange: &mut Exchange, cursor: Tick) -> Option<Vec<u64>> {
    let news = lines(exchange).into_iter().filter(|line| line.tick >= cursor);
    let mut cursors = cursors(exchange);
    cursors.recall(BEN, cursor, &exchange.disks[&handset(BEN)]).unwrap();
    (!cursors.is_foreign(cursor)).then(|| news.map(|it| it.entry.amount.hundredths()).collect())
}

#[test]
fn a_second_restore_keeps_the_disks_own_cursors_and_trusts_no_lost_disks() {
    let salvaged = |disk| noticed(restoring::salvage(disk).unwrap());
    for restored in [noticed, salvaged] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 1);
        let (saved, backup) = (cursors(&mut exchange).latest(), exchange.copy_disk(BEN));
        take(&mut exchange, ANN, 20);
        let lost = cursors(&mut exchange).latest();
        exchange.settle_from(BEN, noticed(backup));
        let own = cursors(&mut exchange).latest();
        take(&mut exchange, CAT, 300);
        exchange.settle_from(BEN, restored(exchange.copy_disk(BEN)));
        let answers = [saved, lost, own].map(|it| since(&mut exchange, it));
        assert_eq!(answers, [Some(vec![20, 300]), None, Some(vec![300])]);
        let again = cursors(&mut exchange).first_before(lost).unwrap();
        assert_eq!(since(&mut exchange, again), Some(vec![20, 300]));
    }
}

#[test]
fn a_cursor_that_follows_a_refund_outlasts_a_shelved_backup_and_is_disowned_by_a_live_one() {
    for (has_own_past, due) in [(false, [None, None]), (true, [Some(vec![300, 5]), Some(vec![5])])] {
        let mut exchange = stall();
        take(&mut exchange, ANN, 1000);
        refund_first(&mut exchange, 300);
        let backup = exchange.copy_disk(BEN);
        exchange.settle_from(BEN, Disk::new());
        if has_own_past {
            exchange.pay(BEN, CAT, 1);
        }
        let given = Vec::from_iter(lines(&mut exchange).iter().map(|line| Tick(line.tick.0 + 1)));
        assert_eq!(given.len(), 2);
        add_backup(&mut exchange, backup);
        exchange.settle();
        take(&mut exchange, CAT, 5);
        assert_eq!(Vec::from_iter(given.into_iter().map(|it| since(&mut exchange, it))), due);
    }
}

#[test]
fn an_added_backup_lists_nothing_again_though_the_clock_is_a_day_behind() {
    for (has_own_past, due) in [(false, None), (true, Some(vec![]))] {
        let mut exchange = stall();
        exchange.wait_s(2 * DAY_S);
        take(&mut exchange, ANN, 1000);
        let backup = exchange.copy_disk(BEN);
        replace_handset(&mut exchange, DAY_S);
        if has_own_past {
            exchange.pay(BEN, CAT, 1);
        }
        exchange.settle();
        take(&mut exchange, CAT, 5);
        let cursor = cursors(&mut exchange).latest();
        add_backup(&mut exchange, backup);
        assert_eq!(since(&mut exchange, cursor), due);
        exchange.settle();
        let cursor = cursors(&mut exchange).latest();
        take(&mut exchange, CAT, 7);
        assert_eq!(since(&mut exchange, cursor), Some(vec![7]));
    }
}

#[test]
fn a_cursor_outlasts_the_archiving_of_the_line_before_it() {
    let mut exchange = stall();
    exchange.settle_from(BEN, Disk::new());
    take(&mut exchange, ANN, 9);
    let cursor = cursors(&mut exchange).latest();
    (0..205).for_each(|_| take(&mut exchange, ANN, 1));
    for days in [41, 1, 1] {
        exchange.wait_s(days * DAY_S);
        take(&mut exchange, ANN, 2);
    }
    assert!(lines(&mut exchange).iter().all(|line| line.tick >= cursor), "it is not archived");
    assert!(since(&mut exchange, cursor).expect("it is disowned").ends_with(&[1, 2, 2, 2]));
    assert_eq!(since(&mut exchange, Tick(cursor.0 + 1)), None);
}

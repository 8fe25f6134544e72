//! A backup is added after a blank recovery.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::{PaidFor, add_tills, has_own_past, mark_as_restored};

use crate::exchange::*;

#[test]
fn a_backup_that_replaces_a_blank_wallet_keeps_its_takings_and_counts_each_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.copy_disk(VENDOR);
    exchange.heal();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 2);

    let disk = &exchange.disks[&handset(VENDOR)];
    assert_eq!((has_own_past(disk), has_own_past(&exchange.disks[&handset(BEN)])), (Ok(false), Ok(true)));
    mark_as_restored(&mut backup).and_then(|()| add_tills(&mut backup, disk)).unwrap();
    exchange.settle_from(VENDOR, backup);
    assert_eq!((exchange.wallet(VENDOR).takings().len(), exchange.balance(VENDOR)), (2, 450));
    assert!(exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn a_late_backup_that_has_a_taking_without_its_link_is_given_the_link() {
    let mut exchange = Exchange::new();
    // Only an unchecked till needs the link, and only for a payment from before its start.
    exchange.switch_on(handset(VENDOR));
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|from, to, message| {
        matches!(message, Message::Link { .. })
            || (from, to.handset()) == (handset(VENDOR), handset(BEN).handset())
    });
    exchange.switch_off(handset(VENDOR));
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 450, PaidFor::Sale(sale.1))).unwrap();
    exchange.wait_s(60);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    assert_eq!((exchange.takings(VENDOR).len(), exchange.verdict_on(VENDOR, sale, 450)), (1, None));
    let mut backup = exchange.copy_disk(VENDOR);
    exchange.settle_from(VENDOR, Disk::new());
    assert!(exchange.wallet(VENDOR).linked_orders(VENDOR)[0].certified.is_some());

    mark_as_restored(&mut backup).unwrap();
    add_tills(&mut backup, &exchange.disks[&handset(VENDOR)]).unwrap();
    exchange.settle_from(VENDOR, backup);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(true));
}

/// The till is on, and the backup falls between the certificate and its link.
#[test]
fn and_the_note_of_a_taking_that_stood_as_its_own_link() {
    for (is_checked, keeps_backup) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut exchange = Exchange::new();
        if !is_checked {
            exchange.switch_on(handset(VENDOR));
        }
        let sale = exchange.open_sale(VENDOR);
        exchange.lose(|from, to, message| {
            matches!(message, Message::Link { .. })
                || (from, to.handset()) == (handset(VENDOR), handset(BEN).handset())
        });
        let mut payment = purchase(BEN, VENDOR, 450, PaidFor::Sale(sale.1));
        payment.note = "for Gran".into();
        exchange.key_in(handset(BEN), payment).unwrap();
        exchange.wait_s(600);
        let shown = |exchange: &mut Exchange| {
            let paid = exchange.till_with(VENDOR, sale, 450).paid;
            Vec::from_iter(paid.into_iter().map(|it| (it.sale.is_some(), it.payers_note)))
        };
        assert_eq!(shown(&mut exchange), [(true, String::new())]);
        let backup = noticed(exchange.copy_disk(VENDOR));
        exchange.settle_from(VENDOR, Disk::new());
        assert!(exchange.wallet(VENDOR).linked_orders(VENDOR)[0].certified.is_some());

        let disk = exchange.copy_disk(VENDOR);
        let (mut kept, other) = if keeps_backup { (backup, disk) } else { (disk, backup) };
        add_tills(&mut kept, &other).unwrap();
        exchange.settle_from(VENDOR, kept);
        assert_eq!(shown(&mut exchange), [(true, "for Gran".into())]);
    }
}

#[test]
fn a_sale_in_a_late_backup_is_paid_though_the_blank_handsets_clock_was_behind() {
    let mut exchange = Exchange::new();
    exchange.wait_s(7200);
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.copy_disk(VENDOR);
    exchange.clock_lags.insert(handset(VENDOR), Duration::from_secs(7200));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();

    mark_as_restored(&mut backup).unwrap();
    add_tills(&mut backup, &exchange.disks[&handset(VENDOR)]).unwrap();
    exchange.settle_from(VENDOR, backup);
    assert_eq!(exchange.balance(VENDOR), 450);
    assert!(exchange.is_sale_paid(VENDOR, sale), "the sale is shown as unpaid");
}

/// In the last case a third handset takes over from the blank one, and she pays Ben from that.
#[test]
fn a_payment_in_a_backup_that_is_added_after_a_blank_recovery_is_held() {
    for (has_epoch, has_rival) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut exchange = Exchange::in_use();
        if !has_epoch {
            exchange.switch_on(handset(ANN));
        }
        exchange.mute(handset(ANN));
        let request = exchange.pay(ANN, BEN, 800);
        exchange.wait_s(5);
        let mut backup = exchange.copy_disk(ANN);
        exchange.settle_from(ANN, Disk::new());
        let blank = exchange.copy_disk(ANN);
        if has_rival {
            exchange.settle_from(ANN, Disk::new());
            exchange.pay(ANN, BEN, 800);
            exchange.settle();
        }
        mark_as_restored(&mut backup).and_then(|()| add_tills(&mut backup, &blank)).unwrap();
        exchange.settle_from(ANN, backup);
        assert_eq!(exchange.balance(BEN), if has_rival { 800 } else { 0 }, "it was paid unasked");
        let asked = [request];
        let (unwanted, wanted) = asked.split_at(has_rival.into());
        exchange.answer(handset(ANN), wanted, unwanted);
        let outcome = if has_rival { Released } else { Completed };
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(outcome), 800));
    }
}

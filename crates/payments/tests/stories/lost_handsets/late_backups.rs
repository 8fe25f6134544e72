//! A backup is added after a blank recovery.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::MemberId;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::PaidFor;
use harrow_payments::wallet::restoring::{Placed, place};

use crate::exchange::*;

/// The disk that the backup makes, in place of one that is not in use.
fn in_place_of(mut live: Disk, member: MemberId, backup: Disk) -> Disk {
    assert!(matches!(place(member, &mut live, backup, true, &mut Disk::new()), Ok(Placed::Live(_))));
    live
}

#[test]
fn a_backup_that_replaces_a_blank_wallet_keeps_its_takings_and_counts_each_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let backup = exchange.copy_disk(VENDOR);
    exchange.heal();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 2);

    exchange.settle_from(VENDOR, in_place_of(exchange.copy_disk(VENDOR), VENDOR, backup));
    assert_eq!((exchange.wallet(VENDOR).takings().len(), exchange.balance(VENDOR)), (2, 450));
    assert!(exchange.is_sale_paid(VENDOR, sale), "the sale is not shown as paid");
}

#[test]
fn a_sale_in_a_late_backup_is_paid_though_the_blank_handsets_clock_was_behind() {
    let mut exchange = Exchange::new();
    exchange.wait_s(7200);
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    let sale = exchange.open_sale(VENDOR);
    let backup = exchange.copy_disk(VENDOR);
    exchange.clock_lags.insert(handset(VENDOR), Duration::from_secs(7200));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.key_in(handset(BEN), purchase(BEN, VENDOR, 50, PaidFor::Sale(sale.1))).unwrap();
    exchange.settle();

    exchange.settle_from(VENDOR, in_place_of(exchange.copy_disk(VENDOR), VENDOR, backup));
    assert_eq!(exchange.balance(VENDOR), 450);
    assert!(exchange.is_sale_paid(VENDOR, sale), "the sale is not shown as paid");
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
        let backup = exchange.copy_disk(ANN);
        exchange.settle_from(ANN, Disk::new());
        let blank = exchange.copy_disk(ANN);
        if has_rival {
            exchange.settle_from(ANN, Disk::new());
            exchange.pay(ANN, BEN, 800);
            exchange.settle();
        }
        exchange.settle_from(ANN, in_place_of(blank, ANN, backup));
        assert_eq!(exchange.balance(BEN), if has_rival { 800 } else { 0 }, "it was paid unasked");
        let asked = [request];
        let (unwanted, wanted) = asked.split_at(has_rival.into());
        exchange.answer(handset(ANN), wanted, unwanted);
        let outcome = if has_rival { Released } else { Completed };
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(outcome), 800));
    }
}

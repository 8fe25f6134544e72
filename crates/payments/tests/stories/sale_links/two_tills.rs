//! One payment does not pay a sale at each of two tills.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_ledger::papers::{Order, SaleNumber, Stamp};
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::{Origin, PaidFor, SaleOpening, mark_as_restored};

use super::{anns_order, buy, links, open_sale_among, open_untagged_sale, tell};
use crate::exchange::*;
use crate::kinds::*;
use crate::restarting_handsets::first_disk;

/// Ann opens a sale at the vendor's first handset and at a second that starts from `disk`, and links one order to both. It bears
/// the number of the sale at one of them, or none. Returns what each till says.
fn cheat_two_tills(
    mut exchange: Exchange,
    disk: Disk,
    is_busy: bool,
    borne: Option<usize>,
) -> [Option<bool>; 2] {
    let till = handset(VENDOR);
    exchange.switch_off(handset(ANN));
    let first_sale = open_sale_among(&mut exchange, VENDOR, is_busy);
    let first = exchange.pause(till);
    exchange.restart_from(till, disk);
    exchange.wait_s(if is_busy { 7200 } else { 3600 });
    let second = open_sale_among(&mut exchange, VENDOR, is_busy);
    let sales = [first_sale, second];
    let replacement = exchange.pause(till);
    let paid_for = borne.map_or(PaidFor::Anything, |at| PaidFor::Sale(sales[at].1));
    let order = Order { paid_for, ..anns_order(0) };
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now));
    [(first, sales[0]), (replacement, sales[1])].map(|(handset_in_use, sale)| {
        exchange.resume(handset_in_use);
        tell(&mut exchange, order, sale.1.0);
        exchange.say(handset(ANN), till, show.clone());
        exchange.wait_s(60);
        exchange.verdict_on(VENDOR, sale, 450)
    })
}

fn assert_only_the_tagged_sale_is_paid(cheat: impl FnMut(Option<usize>) -> [Option<bool>; 2]) {
    let verdicts = [[false, false], [true, false], [false, true]].map(|it| it.map(Some));
    assert_eq!([None, Some(0), Some(1)].map(cheat), verdicts);
}

#[test]
fn one_payment_does_not_pay_a_sale_at_a_handset_and_another_at_its_replacement() {
    assert_only_the_tagged_sale_is_paid(|borne| cheat_two_tills(Exchange::new(), Disk::new(), false, borne));
}

#[test]
fn a_tagged_order_pays_no_sale_that_was_open_at_the_upgrade() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let (old, new) = (open_untagged_sale(&mut exchange, 7), exchange.open_sale(VENDOR));
    let order = Order { paid_for: PaidFor::Sale(new.1), ..anns_order(0) };
    tell(&mut exchange, order, old.1.0);
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now));
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    assert_eq!([old, new].map(|sale| exchange.verdict_on(VENDOR, sale, 450)), [Some(false), Some(true)]);
}

#[test]
fn a_tagged_sale_is_paid_by_no_link_to_another_order() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let sale = exchange.open_tagged_sale(Origin::Alone, 7);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    assert_eq!(verdict_on_anns(&mut exchange, 0, show, sale), Some(false));
    assert_eq!(links(&mut exchange), [(0, sale.1.0, true)]);
}

/// Ann has paid by name since the backup, which the restored till cannot know.
#[test]
fn a_forgotten_payment_pays_no_sale_that_has_come_back_unpaid_with_a_backup() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let sale = exchange.open_sale(VENDOR);
    let backup = exchange.copy_disk(VENDOR);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    exchange.say(handset(ANN), handset(VENDOR), show.clone());
    exchange.wait_s(60);
    exchange.restart_from(handset(VENDOR), noticed(backup));
    assert_ne!(verdict_on_anns(&mut exchange, 0, show, sale), Some(true));
}

/// The vendor's handset is lost with Ann's payment, whose stamp was set so far ahead. Its replacement has been on for two
/// hours, and may just have been restarted, when it opens a sale at a large market.
fn replace_a_market_stall(ahead_s: u64, restarts: bool) -> (Exchange, Message, (SaleOpening, SaleNumber)) {
    let mut exchange = Exchange::with_market(150);
    exchange.switch_off(handset(ANN));
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(ahead_s)));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(7200);
    if restarts {
        exchange.lose(|_, to, _| to == handset(VENDOR));
        exchange.switch_on(handset(VENDOR));
        exchange.wait_s(600);
        exchange.heal();
    }
    let sale = open_sale_among(&mut exchange, VENDOR, true);
    (exchange, show, sale)
}

fn verdict_on_anns(
    exchange: &mut Exchange,
    seq: u32,
    show: Message,
    sale: (SaleOpening, SaleNumber),
) -> Option<bool> {
    tell(exchange, anns_order(seq), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    exchange.verdict_on(VENDOR, sale, 450)
}

#[test]
fn and_takes_no_payment_that_the_lost_handset_took_whatever_its_stamp() {
    for (ahead_s, restarts) in
        [0, 3600, 7500, 8000, 86_400].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut exchange, show, sale) = replace_a_market_stall(ahead_s, restarts);
        assert_ne!(verdict_on_anns(&mut exchange, 0, show, sale), Some(true), "{ahead_s} s, {restarts}");
    }
}

/// The vendor's handset is lost with Ann's payment, which is stamped ahead. The replacement starts from `disk`, has its fence
/// settled but gets no statement from Ann's ward, and is restarted. She then ties that payment to a new sale.
fn verdict_of_a_stall_restarted_too_soon(mut exchange: Exchange, disk: Disk) -> Option<bool> {
    exchange.switch_off(handset(ANN));
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(1500)));
    exchange.lose(move |_, _, it| match it {
        Message::AskHistory { query, .. } => query.member == ANN,
        _ => asks_check(it),
    });
    exchange.restart_from(handset(VENDOR), disk);
    exchange.wait_s(1200);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    let sale = open_sale_among(&mut exchange, VENDOR, true);
    verdict_on_anns(&mut exchange, 0, show, sale)
}

#[test]
fn nor_if_it_was_restarted_before_its_first_statements() {
    assert_ne!(verdict_of_a_stall_restarted_too_soon(Exchange::with_market(150), Disk::new()), Some(true));
}

fn back_up_a_stall_with_statements() -> (Exchange, Disk) {
    let mut exchange = Exchange::with_market(150);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(7200);
    let mut backup = exchange.copy_disk(VENDOR);
    mark_as_restored(&mut backup).unwrap();
    (exchange, backup)
}

#[test]
fn nor_if_it_was_restored_from_a_backup_that_held_older_statements() {
    let (exchange, backup) = back_up_a_stall_with_statements();
    assert_ne!(verdict_of_a_stall_restarted_too_soon(exchange, backup), Some(true));
}

/// The witnesses hold only votes for Ann's payment. The lost handset may have its certificate, and she can have another made.
#[test]
fn nor_if_it_was_restarted_while_a_payment_to_it_was_open() {
    let mut exchange = Exchange::with_market(150);
    let deaf = exchange.witnesses(ANN)[4..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(60);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(600);
    exchange.lose(|_, _, it| matches!(it, Message::Ask { request: Request::Listing(_), .. }));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(1200);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    assert_eq!(exchange.balance(VENDOR), 0);
    let sale = open_sale_among(&mut exchange, VENDOR, true);
    exchange.heal();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(VENDOR), 450);
    tell(&mut exchange, anns_order(0), sale.1.0);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(false));
}

#[test]
fn a_lost_till_and_its_replacement_at_one_market_do_not_both_call_a_sale_paid_by_one_payment() {
    assert_only_the_tagged_sale_is_paid(|borne| {
        cheat_two_tills(Exchange::with_market(150), Disk::new(), true, borne)
    });
}

#[test]
fn an_honest_order_that_is_marked_pays_a_sale_that_is_no_challenge() {
    let mut exchange = Exchange::new();
    for _ in 0..12 {
        exchange.switch_on(handset(ANN));
        let sale = open_untagged_sale(&mut exchange, 7);
        buy(&mut exchange, handset(ANN), sale.1.0);
        exchange.wait_s(300);
    }
    assert_eq!(links(&mut exchange), Vec::from_iter((0..12).map(|seq| (seq, 7, true))));
}

/// Each runs on a copy of the first disk, so neither knows of the other.
#[test]
fn a_payment_that_one_of_two_tills_with_one_key_has_taken_pays_no_sale_at_the_other() {
    assert_only_the_tagged_sale_is_paid(|borne| {
        cheat_two_tills(Exchange::new(), first_disk(VENDOR), false, borne)
    });
}

#[test]
fn nor_does_it_if_the_copy_is_noticed() {
    let copy = noticed(first_disk(VENDOR));
    assert_only_the_tagged_sale_is_paid(|borne| cheat_two_tills(Exchange::new(), copy.clone(), false, borne));
}

#[test]
fn a_restored_till_does_not_call_a_sale_unpaid_that_was_paid_in_parts_or_with_a_tip() {
    for sums in [&[400, 600][..], &[1100]] {
        let mut exchange = Exchange::new();
        let sale = exchange.open_sale(VENDOR);
        let backup = exchange.copy_disk(VENDOR);
        for &sum in sums {
            exchange.key_in(handset(ANN), purchase(ANN, VENDOR, sum, PaidFor::Sale(sale.1))).unwrap();
        }
        exchange.settle();
        exchange.settle_from(VENDOR, noticed(backup));
        assert_ne!(exchange.verdict_on(VENDOR, sale, 1000), Some(false), "{sums:?}");
    }
}

//! One payment does not pay a sale at each of two tills.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_ledger::papers::{Order, SaleNumber, Stamp};
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::{PaidFor, SaleOpening, mark_as_restored};

use super::{anns_order, buy, links, open_sale_among, tell};
use crate::exchange::*;
use crate::kinds::*;
use crate::restarting_handsets::first_disk;

/// Ann opens a sale at the vendor's first handset and at its replacement, and links one order to both. It bears the number
/// of the sale at one of them, or none. Returns what each till says.
fn cheat_two_tills(borne: Option<usize>) -> [Option<bool>; 2] {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let first_sale = exchange.open_sale(VENDOR);
    let first = exchange.pause(till);
    exchange.restart_from(till, Disk::new());
    exchange.wait_s(3600);
    let sales = [first_sale, exchange.open_sale(VENDOR)];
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

#[test]
fn one_payment_does_not_pay_a_sale_at_a_handset_and_another_at_its_replacement() {
    let at_the_first = [Some(true), Some(false)];
    assert_eq!(
        [None, Some(0), Some(1)].map(cheat_two_tills),
        [at_the_first, at_the_first, [None, Some(true)]]
    );
}

/// The vendor's handset is lost with Ann's payment, whose stamp was set so far ahead. Its replacement has been on for two
/// hours, and may just have been restarted, when it opens a sale at a large market.
fn replace_a_market_stall(ahead_s: u64, restarts: bool) -> (Exchange, Message, (SaleOpening, SaleNumber)) {
    let mut exchange = Exchange::with_market(150);
    exchange.switch_off(handset(ANN));
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(ahead_s)));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(7200);
    assert!(exchange.open_sale(VENDOR).1.is_challenge(), "it can afford one at home");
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
    assert!(open_sale_among(&mut exchange, VENDOR, true).1.is_challenge());
}

#[test]
fn a_lost_till_and_its_replacement_at_one_market_do_not_both_call_a_sale_paid_by_one_payment() {
    let (mut exchange, till) = (Exchange::with_market(150), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let lost = exchange.pause(till);
    exchange.restart_from(till, Disk::new());
    exchange.wait_s(7200);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    let verdicts = [exchange.pause(till), lost].map(|handset_in_use| {
        exchange.resume(handset_in_use);
        let sale = open_sale_among(&mut exchange, VENDOR, true);
        verdict_on_anns(&mut exchange, 0, show.clone(), sale);
        exchange.is_sale_proven(VENDOR, sale, 450)
    });
    assert_eq!(verdicts, [false, true], "one payment paid a sale at each");
}

#[test]
fn an_honest_order_that_is_marked_pays_a_sale_that_is_no_challenge() {
    let mut exchange = Exchange::new();
    for _ in 0..12 {
        exchange.switch_on(handset(ANN));
        let sale = exchange.open_sale(VENDOR);
        buy(&mut exchange, handset(ANN), sale.1.0);
        exchange.wait_s(300);
        assert!(!sale.1.is_challenge());
    }
    assert_eq!(links(&mut exchange), Vec::from_iter((0..12).map(|seq| (seq, 7, true))));
}

/// Whether one payment pays a sale at a till that runs on this copy, and then at the first till. They take turns on the air.
fn cheat_a_till_and_its_copy(copy: Disk) -> [bool; 2] {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let first = exchange.pause(till);
    exchange.restart_from(till, copy);
    exchange.wait_s(3600);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    let cheat = |exchange: &mut Exchange| {
        let sale = exchange.open_sale(VENDOR);
        tell(exchange, anns_order(0), sale.1.0);
        exchange.say(handset(ANN), till, show.clone());
        exchange.wait_s(60);
        exchange.is_sale_paid(VENDOR, sale)
    };
    let is_paid_at_the_copy = cheat(&mut exchange);
    exchange.resume(first);
    [is_paid_at_the_copy, cheat(&mut exchange)]
}

/// Each runs on a copy of the first disk, so neither knows of the other.
#[test]
#[should_panic(expected = "one payment paid a sale at each")]
fn a_payment_that_one_of_two_tills_with_one_key_has_taken_pays_no_sale_at_the_other() {
    let [is_paid_at_the_copy, is_paid_again] = cheat_a_till_and_its_copy(first_disk(VENDOR));
    assert!(is_paid_at_the_copy);
    assert!(!is_paid_again, "one payment paid a sale at each");
}

#[test]
fn nor_does_it_if_the_copy_is_noticed() {
    let paid = cheat_a_till_and_its_copy(noticed(first_disk(VENDOR)));
    assert_ne!(paid, [true; 2], "one payment paid a sale at each");
}

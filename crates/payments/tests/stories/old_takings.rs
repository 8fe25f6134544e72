//! A busy stall drops its old certificates, and neither loses money by that nor gains any.

use harrow_base::disk::Disk;
use harrow_ledger::papers::{Certificate, Deed, Order, Record, Stamp};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::PaidFor;

use crate::exchange::*;

const DAY_S: u64 = 86_400;
const TAKINGS_TABLE: u8 = 0x23;

pub fn sell(exchange: &mut Exchange, sales: usize) {
    for _ in 0..sales {
        exchange.pay(ANN, VENDOR, 1);
        exchange.wait_s(300);
    }
}

pub fn certificates_held(exchange: &Exchange) -> usize {
    exchange.disks[&handset(VENDOR)].keys().filter(|key| key[0] == TAKINGS_TABLE).count()
}

#[test]
fn an_old_taking_is_dropped_and_is_still_counted_once_and_can_be_spent() {
    let mut exchange = Exchange::new();
    sell(&mut exchange, 220);
    assert_eq!(certificates_held(&exchange), 220, "none is old yet");
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    assert_eq!((certificates_held(&exchange), exchange.balance(VENDOR)), (200, 221));

    exchange.switch_on(handset(VENDOR));
    let first =
        Certificate::from_stored(&exchange.takings(VENDOR)[0].certificate, &exchange.charter).unwrap();
    exchange.say(handset(ANN), handset(VENDOR), Message::Show { record: Record::Certificate(first) });
    exchange.wait_until_said(|message| matches!(message, Message::Receipt { .. }));
    assert_eq!((exchange.takings(VENDOR).len(), exchange.balance(VENDOR)), (221, 221));

    let request = exchange.pay(VENDOR, BEN, 221);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn takings_that_were_forgotten_outlast_the_dropping_of_later_ones() {
    let mut exchange = Exchange::new();
    sell(&mut exchange, 5);
    exchange.settle_from(VENDOR, Disk::new());
    sell(&mut exchange, 210);
    exchange.wait_s(41 * DAY_S);
    for sold in 216..=217 {
        sell(&mut exchange, 1);
        assert_eq!(exchange.balance(VENDOR), sold);
        exchange.wait_s(DAY_S);
    }
    assert_eq!(certificates_held(&exchange), 200);
    exchange.settle();
}

#[test]
fn a_taking_that_was_never_receipted_is_still_taken_in_after_later_ones_are_old() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(VENDOR));
    let late = exchange.pay(ANN, VENDOR, 7);
    exchange.wait_s(60);
    let holds_first = |it: &Certificate| it.order_of(ANN, 0).is_some();
    exchange.lose(move |_, to, message| {
        to == handset(VENDOR)
            && matches!(message, Message::Show { record: Record::Certificate(it) } | Message::Cry { certificate: it, .. } if holds_first(it))
    });
    exchange.switch_on(handset(VENDOR));
    sell(&mut exchange, 210);
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    assert_eq!(exchange.outcome(late), None);
    exchange.heal();
    exchange.wait_s(3 * DAY_S);
    assert_eq!(exchange.outcome(late), Some(Completed));
    assert_eq!(exchange.takings(VENDOR).len(), 212);
}

#[test]
fn a_sale_that_was_paid_stays_so_when_the_takings_of_its_day_are_dropped() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    exchange.key_in(handset(ANN), purchase(ANN, VENDOR, 450, PaidFor::Sale(sale.1))).unwrap();
    sell(&mut exchange, 205);
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    assert_eq!(certificates_held(&exchange), 200);
    assert!(exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn so_does_one_whose_link_never_came_and_one_that_may_be_paid_stays_in_doubt() {
    let mut exchange = Exchange::new();
    let sales =
        [1, 2].map(|random| exchange.open_tagged_sale(harrow_payments::wallet::Origin::Alone, random));
    exchange.switch_off(handset(VENDOR));
    exchange.lose(|_, _, it| matches!(it, Message::Link { .. }));
    for (sale, sum) in sales.iter().zip([450, 500]) {
        exchange.key_in(handset(ANN), purchase(ANN, VENDOR, sum, PaidFor::Sale(sale.1))).unwrap();
        exchange.wait_s(600);
    }
    exchange.switch_on(handset(VENDOR));
    exchange.settle_from(ANN, Disk::new());
    sell(&mut exchange, 205);
    assert_eq!(sales.map(|it| exchange.verdict_on(VENDOR, it, 450)), [Some(true), None]);
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    assert_eq!(certificates_held(&exchange), 200);
    assert_eq!(sales.map(|it| exchange.verdict_on(VENDOR, it, 450)), [Some(true), None], "after 40 days");
}

#[test]
fn a_certificate_that_its_payer_hid_for_forty_days_is_counted_if_it_is_receipted() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let [hidden, shown @ ..] = [(0, 700), (1, 1), (2, 1)].map(|(seq, hundredths)| {
        let deed = Deed::Pay { payee: VENDOR, amount: amount(hundredths) };
        let order = Order::plain(ANN, seq, deed);
        exchange.certify_as_ann(order, Stamp::at(exchange.now))
    });
    // The witnesses would bring it.
    exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
    shown.into_iter().for_each(|show| exchange.say(handset(ANN), handset(VENDOR), show));
    for days in [0; 205].into_iter().chain([41]) {
        exchange.wait_s(days * DAY_S);
        exchange.pay(BEN, VENDOR, 1);
        exchange.wait_s(300);
    }
    assert_eq!(exchange.takings(VENDOR).len(), 208);

    exchange.say(handset(ANN), handset(VENDOR), hidden);
    exchange.wait_until_said(|message| matches!(message, Message::Receipt { .. }));
    for _ in 0..600 {
        let (is_checked, balance) =
            (exchange.is_balance_checked(handset(VENDOR), VENDOR), exchange.balance(VENDOR));
        assert!(!is_checked || balance == 908, "{balance} is called checked, and lacks what was receipted");
        exchange.wait_s(1);
    }
    assert_eq!((exchange.is_balance_checked(handset(VENDOR), VENDOR), exchange.balance(VENDOR)), (true, 908));
    let request = exchange.pay(VENDOR, BEN, 908);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_certificate_that_turns_up_after_its_sum_was_brought_forward_is_not_counted_again() {
    let mut exchange = Exchange::new();
    sell(&mut exchange, 30);
    exchange.wait_s(7 * DAY_S);
    let first =
        Certificate::from_stored(&exchange.takings(VENDOR)[0].certificate, &exchange.charter).unwrap();
    exchange.settle_from(VENDOR, Disk::new());
    let held = certificates_held(&exchange);
    exchange.say(handset(ANN), handset(VENDOR), Message::Show { record: Record::Certificate(first) });
    exchange.wait_s(1);
    assert_eq!((certificates_held(&exchange), exchange.balance(VENDOR)), (held + 1, 30));
}

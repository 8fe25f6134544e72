//! A payee who was away for weeks gets each certificate from the ward, though the payers are gone.

use harrow_payments::message::{Listing, Message, Request};

use crate::closing_the_books::{DAY_S, WEEK_S};
use crate::exchange::*;

/// Cat holds one payment, and her handset is off.
fn with_cat_owed(payments: usize) -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(DAN, CAT, 1);
    exchange.wait_s(600);
    exchange.switch_off(handset(CAT));
    for payer in [ANN, BEN, DAN].into_iter().cycle().take(payments) {
        exchange.pay(payer, CAT, 1);
        exchange.wait_s(120);
    }
    exchange.wait_s(DAY_S);
    [ANN, BEN, DAN].into_iter().for_each(|payer| exchange.switch_off(handset(payer)));
    exchange.wait_s(2 * WEEK_S);
    exchange
}

fn assert_cat_gets(exchange: &mut Exchange, owed: usize) {
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.balance(CAT), 1 + owed as i128);
    assert_eq!(exchange.takings(CAT).len() - 1, owed, "she lacks certificates");
}

#[test]
fn a_payee_gets_every_certificate_though_their_list_takes_many_pages() {
    for owed in (64..=70).chain(129..=133).chain([100, 300]) {
        let mut exchange = with_cat_owed(owed);
        exchange.switch_on(handset(CAT));
        assert_cat_gets(&mut exchange, owed);
    }
}

/// Ann comes back for her receipts, and her next order takes her payments off the list.
#[test]
fn and_though_the_list_shrinks_between_two_pages() {
    let mut exchange = with_cat_owed(100);
    let turns_page =
        |it: &Message| matches!(it, Message::Ask { request: Request::Listing(it), .. } if it.page > 0);
    exchange.lose(move |_, _, it| turns_page(it));
    exchange.switch_on(handset(CAT));
    exchange.wait_until_said(turns_page);
    exchange.switch_on(handset(ANN));
    while !exchange.payments(ANN).iter().all(|it| it.outcome.is_some()) {
        exchange.wait_s(1);
    }
    exchange.pay(ANN, VENDOR, 1);
    exchange.wait_s(30);
    exchange.heal();
    assert_cat_gets(&mut exchange, 100);
}

#[test]
#[should_panic(expected = "she lacks certificates")]
fn and_though_a_false_list_names_none_of_them() {
    let mut exchange = with_cat_owed(10);
    let is_list = |it: &Message| matches!(it, Message::Listed { .. });
    exchange.lose(move |_, _, it| is_list(it));
    exchange.switch_on(handset(CAT));
    exchange.wait_until_said(is_list);
    let (from, to, list) = exchange.said.iter().rfind(|(.., it)| is_list(it)).unwrap().clone();
    let Message::Listed { ward, listing } = list else { unreachable!() };
    exchange.heal();
    exchange.say(from, to, Message::Listed { ward, listing: Listing { payments: Vec::new(), ..listing } });
    assert_cat_gets(&mut exchange, 10);
}

//! A ward certifies settled payments again, many to one certificate.

use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Certificate, Deed, Record, Stamp, Tally};
use harrow_payments::message::{Asker, Draft, Message, Request, Route, Try};

use crate::exchange::{ANN, BEN, CAT, Exchange, VENDOR, amount, handset};

/// Three payments are final, and no payer can reach the vendor.
fn missed_by_the_vendor() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| to == handset(VENDOR) && from.handset().is_some());
    for payer in [ANN, BEN, CAT] {
        exchange.pay(payer, VENDOR, 100);
        exchange.wait_s(100);
    }
    assert_eq!(exchange.balance(VENDOR), 0);
    exchange
}

fn shown_to_vendor(exchange: &mut Exchange) -> Vec<Certificate> {
    let said = exchange.said.len();
    exchange.wait_s(1);
    let shown = exchange.said[said..].iter().filter_map(|said| match said {
        (Address::Relay(_), _, Message::Show { record: Record::Certificate(it) }) => Some(it.clone()),
        _ => None,
    });
    shown.collect()
}

fn ask(exchange: &mut Exchange, payments: &[(MemberId, u32)], number: u16) -> Vec<Certificate> {
    let (ward, request) = (exchange.charter.member(ANN).ward, Request::Reissue((payments.into(), None)));
    let attempt = Try { number, is_urgent: false };
    let first = attempt.left_out().others().iter().next().unwrap();
    let to = Address::Relay(exchange.charter.ward(ward).seats[first]);
    exchange.say(handset(VENDOR), to, Message::Ask { ward, request, attempt });
    shown_to_vendor(exchange)
}

#[test]
fn one_certificate_brings_every_settled_payment_that_was_asked_for() {
    let mut exchange = missed_by_the_vendor();
    let shown = ask(&mut exchange, &[(CAT, 0), (ANN, 1), (ANN, 0), (VENDOR, 0), (BEN, 0)], 0);
    assert_eq!(Vec::from_iter(shown.iter().map(|it| it.certified().count())), [3]);
    assert_eq!(exchange.balance(VENDOR), 300);
    exchange.settle();
    assert_eq!(exchange.takings(VENDOR).len(), 3);
}

#[test]
fn two_liars_can_reissue_neither_another_order_nor_a_later_stamp() {
    let mut exchange = missed_by_the_vendor();
    let genuine = ask(&mut exchange, &[(ANN, 0)], 0).remove(0).batch;
    let [first, second, ..] = exchange.witnesses(ANN);
    [first, second].into_iter().for_each(|liar| exchange.start_lying(liar));
    let (mut larger, mut unsettled, mut later) = (genuine.clone(), genuine.clone(), genuine.clone());
    larger.orders[0].deed = Deed::Pay { payee: VENDOR, amount: amount(101) };
    unsettled.orders[0].seq = 1;
    later.stamp = Stamp::at(exchange.now);
    for (batch, expected) in [(larger, 0), (unsettled, 0), (later, 0), (genuine, 1)] {
        exchange.wait_s(60);
        let (ward, draft) = (batch.ward, Draft::Reissue(Certificate { batch, tally: Tally::default() }));
        let route = Route::new(Asker(handset(VENDOR)), Try::default());
        exchange.say(first, second, Message::Sign { ward, draft, route });
        assert_eq!(shown_to_vendor(&mut exchange).len(), expected);
    }
}

#[test]
fn repeated_tries_leave_out_every_pair_of_seats() {
    let pairs =
        (0..45).map(|number| Try { number, is_urgent: false }.left_out()).filter(|it| it.count() == 2);
    assert_eq!(std::collections::BTreeSet::from_iter(pairs).len(), 21);
}

#[test]
fn a_seat_that_swallows_drafts_is_left_out_by_a_later_try() {
    let mut exchange = missed_by_the_vendor();
    let swallower = exchange.witnesses(ANN)[2];
    exchange.lose(move |from, to, _| from == swallower || to == handset(VENDOR) && from.handset().is_some());
    ask(&mut exchange, &[(ANN, 0)], 0);
    assert_eq!(exchange.balance(VENDOR), 0);
    (1..10).for_each(|number| _ = ask(&mut exchange, &[(ANN, 0)], number));
    assert_eq!(exchange.balance(VENDOR), 100);
}

//! Many payments at once, from home.

use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Nonce, Paid};
use harrow_payments::wallet::Outcome::Completed;

use crate::exchange::*;

const WORKERS: [MemberId; 4] = [BEN, CAT, DAN, VENDOR];
const NEIGHBOURS: [MemberId; 3] = [ANN, BEN, CAT];

pub fn count(exchange: &Exchange, is: impl Fn(Address, Address, &Message) -> bool) -> usize {
    exchange.said.iter().filter(|(from, to, message)| is(*from, *to, message)).count()
}

/// The first payment leaves alone, and the rest in one chain.
fn pay_wages(exchange: &mut Exchange) -> bool {
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_off(it));
    let requests = WORKERS.map(|worker| exchange.pay(ANN, worker, 100));
    exchange.wait_s(100);
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(1200);
    requests.iter().all(|&it| exchange.outcome(it) == Some(Completed))
}

#[test]
fn the_ward_shows_a_chain_to_its_payees_and_the_payer_shows_none() {
    let mut exchange = Exchange::new();
    assert!(pay_wages(&mut exchange));
    let says_certificate = |from, to: Address, message: &Message| {
        from == handset(ANN)
            && !matches!(to, Address::Ward(_))
            && matches!(message, Message::Show { .. } | Message::Cry { .. })
    };
    assert_eq!(count(&exchange, says_certificate), 0);
    exchange.settle();
}

#[test]
fn a_payer_shows_a_chain_itself_if_the_ward_does_not() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Deliver { .. }));
    assert!(pay_wages(&mut exchange));
    assert_eq!(count(&exchange, |_, _, message| matches!(message, Message::Deliver { .. })), 1);
}

#[test]
fn only_its_payer_can_have_a_ward_show_a_chain() {
    let mut exchange = Exchange::in_use();
    for (asker, showings) in [(BEN, 0), (ANN, 1)] {
        exchange.said.clear();
        exchange.say(handset(asker), exchange.witnesses(ANN)[0], Message::Deliver { payer: ANN, seq: 0 });
        exchange.wait_s(1);
        assert_eq!(
            count(&exchange, |_, to, it| to == handset(DAN) && matches!(it, Message::Show { .. })),
            showings
        );
    }
}

/// Neighbours who have heard each other pay, and whom the vendor cannot hear.
pub fn hamlet() -> Exchange {
    let mut exchange = Exchange::new();
    (exchange.at_home, exchange.is_home_out_of_earshot) = ([ANN, BEN, CAT, DAN].map(handset).into(), true);
    exchange.pay(DAN, ANN, 1);
    exchange.wait_s(1);
    exchange.said.clear();
    exchange
}

#[test]
fn one_showing_and_one_answer_serve_all_the_neighbours_who_pay_one_member() {
    let mut exchange = hamlet();
    let requests = NEIGHBOURS.map(|payer| exchange.pay(payer, VENDOR, 200));
    exchange.wait_s(120);
    assert!(requests.iter().all(|&it| exchange.outcome(it) == Some(Completed)));
    assert_eq!(count(&exchange, |from, to, _| to == handset(VENDOR) && from.handset().is_some()), 1);
    assert_eq!(count(&exchange, |from, to, _| from == handset(VENDOR) && to.handset().is_some()), 1);
    exchange.settle();
}

#[test]
fn neighbours_are_paid_though_the_one_who_should_show_their_batch_never_does() {
    let mut exchange = hamlet();
    let mut courier = None;
    exchange.lose(move |from, to, _| to == handset(VENDOR) && *courier.get_or_insert(from) == from);
    let requests = NEIGHBOURS.map(|payer| exchange.pay(payer, VENDOR, 200));
    exchange.wait_s(300);
    assert_eq!(exchange.takings(VENDOR).len(), 3);
    assert!(requests.iter().all(|&it| exchange.outcome(it) == Some(Completed)));
}

#[test]
fn false_receipts_are_not_passed_on() {
    let mut exchange = hamlet();
    exchange.switch_off(handset(VENDOR));
    let request = exchange.pay(ANN, VENDOR, 200);
    exchange.wait_s(120);
    let paid = NEIGHBOURS.map(|payer| Paid { payer, tag: Nonce(0) }).into();
    exchange.say(handset(DAN), handset(ANN), Message::PassOn { paid });
    exchange.wait_s(1);
    assert_eq!(exchange.outcome(request), None);
    assert_eq!(
        count(&exchange, |from, _, it| from == handset(ANN) && matches!(it, Message::Receipts { .. })),
        0
    );
}

/// How many batches carry two payments that come 30 and 45 s after a neighbour's.
fn batches_for_stragglers(scarcity: f32) -> usize {
    let mut exchange = hamlet();
    exchange.scarcity_at_home = scarcity;
    exchange.wait_s(30);
    exchange.pay(BEN, VENDOR, 200);
    exchange.wait_s(15);
    exchange.pay(CAT, VENDOR, 200);
    exchange.wait_s(120);
    assert_eq!(exchange.takings(VENDOR).len(), 2);
    count(&exchange, |from, _, it| from.handset().is_some() && matches!(it, Message::Departed { .. }))
}

#[test]
fn neighbours_gather_for_longer_among_busy_relays() {
    assert_eq!(batches_for_stragglers(0.0), 2);
    assert_eq!(batches_for_stragglers(0.6), 1);
}

#[test]
fn a_shared_batch_from_home_is_shown_to_its_payee_as_soon_as_it_is_certified() {
    let mut exchange = hamlet();
    let _ = NEIGHBOURS.map(|payer| exchange.pay(payer, VENDOR, 200));
    exchange.wait_until_said(|it| matches!(it, Message::Cry { .. }));
    exchange.wait_s(1);
    assert_eq!(exchange.takings(VENDOR).len(), 3);
}

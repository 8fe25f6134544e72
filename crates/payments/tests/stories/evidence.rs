//! What it costs to show a ward its member's takings, and how long a payment waits for that.

use harrow_base::Duration;
use harrow_charter::{Address, RelayId, Ward, WardId};
use harrow_ledger::papers::{Record, Seats};
use harrow_payments::message::{Message, Want};
use harrow_payments::wallet::Outcome::{Completed, Refused};

use crate::exchange::*;
use crate::kinds::*;
use crate::late_payments::{be_at_home, large_market, trade_for};
use crate::market::{announce, market, pay_in_turn};

/// The seconds that the stall takes to pay so much, while a batch of `orders` leaves the market every ten.
fn seconds_to_spend(exchange: &mut Exchange, amount: u64, orders: u8) -> u64 {
    let request = exchange.pay(VENDOR, DAN, amount);
    let is_done = |&second: &u64| {
        if second.is_multiple_of(10) {
            announce(exchange, CAT, orders);
        }
        exchange.wait_s(1);
        exchange.outcome(request) == Some(Completed)
    };
    (0..3600).find(is_done).expect("it is paid")
}

#[test]
fn a_proof_waits_while_the_votes_tell_of_dry_relays_but_not_for_ever() {
    let [ample, dry] = [10, 2].map(|reserve_s| {
        let mut exchange = market(0.0);
        pay_in_turn(&mut exchange, &[ANN, BEN], 200);
        exchange.reserve = Duration::from_secs(reserve_s);
        seconds_to_spend(&mut exchange, 100, 6);
        seconds_to_spend(&mut exchange, 100, 6)
    });
    assert!(ample < 120 && (300..800).contains(&dry), "{ample}, {dry}");
}

/// Ann and Cat are of two wards, and have each paid the stall 100. It wants to spend 150.
#[test]
fn in_brisk_trade_a_payment_that_needs_two_wards_proofs_waits_until_one_would_do() {
    let [(alone, proofs), (helped, fewer)] = [None, Some(100)].map(|later_taking| {
        let mut charter = charter();
        let old = charter.member(CAT).ward.index();
        let free = (0..14).map(RelayId::at).filter(|it| !charter.wards[old].seats.contains(it));
        let seats = Vec::from_iter(free).try_into().unwrap();
        charter.wards[old].members.to_mut().retain(|&it| it != CAT);
        charter.members.at_mut(CAT.index()).ward = WardId::at(charter.wards.len());
        charter.wards.push(Ward { seats, members: vec![CAT].into(), market: None });
        let mut exchange = Exchange::under(charter);
        pay_in_turn(&mut exchange, &[ANN, CAT], 30);
        exchange.market = Some(0.0);
        (6..12).for_each(|orders| announce(&mut exchange, CAT, orders));
        exchange.wait_s(1);
        exchange.said.clear();
        later_taking.map(|it| exchange.pay(BEN, VENDOR, it));
        let seconds = seconds_to_spend(&mut exchange, 150, 6);
        let is_proof = |(from, to, it): &&(Address, Address, Message)| {
            *from == handset(VENDOR) && matches!((to, it), (Address::Ward(_), Message::Show { .. }))
        };
        (seconds, exchange.said.iter().filter(is_proof).count())
    });
    assert!(helped < 200 && alone < 900, "{helped}, {alone}");
    assert_eq!((proofs, fewer), (2, 1));
}

/// The first payment goes through on the second showing, so nothing tells of the loss until the next.
#[test]
fn a_showing_that_was_lost_before_the_last_is_made_good_at_the_second_objection() {
    let mut exchange = Exchange::new();
    pay_in_turn(&mut exchange, &[ANN, BEN], 300);
    exchange.lose(|from, _, _| from == handset(VENDOR));
    exchange.pay(VENDOR, DAN, 100);
    exchange.wait_s(1);
    exchange.heal();
    let request = exchange.pay(VENDOR, DAN, 100);
    let seconds = (0..3600).find(|_| {
        exchange.wait_s(1);
        exchange.outcome(request) == Some(Completed)
    });
    assert!(seconds.is_some_and(|it| it < 400), "{seconds:?}");
}

/// The seat has missed the second of five showings.
#[test]
fn a_seat_that_finds_no_funds_is_sent_just_the_proof_that_it_lacks() {
    let mut exchange = Exchange::new();
    let (ward, [.., asker]) = (exchange.charter.member(VENDOR).ward, exchange.witnesses(VENDOR));
    for amount in [100, 110, 120, 130, 140] {
        exchange.lose(move |_, to, _| to == asker && amount == 110);
        exchange.pay(ANN, VENDOR, amount);
        exchange.wait_s(10);
        let certificate = exchange.wallet(ANN).last_certificates().next().unwrap().clone();
        let show = Message::Show { record: Record::Certificate(certificate) };
        exchange.say(handset(VENDOR), Address::Ward(ward), show);
        exchange.wait_s(0);
    }
    exchange.heal();
    exchange.said.clear();
    let want = Want::Account(VENDOR, 0, vec![(exchange.charter.member(ANN).ward, 490)]);
    let (of, first) = (Seats::default().others(), Seats::default());
    exchange.say(asker, Address::Nearby, Message::Want { ward, of, first, want });
    exchange.wait_s(10);
    let shown = exchange.said.iter().filter_map(|(.., it)| match it {
        Message::Show { record: Record::Certificate(it) } => Some(it.batch.orders[0].amount()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(shown), [110]);
}

/// Her ward makes no refresh before then, and a market sends hundreds of such shoppers home.
#[test]
fn a_shopper_who_goes_home_with_a_payment_that_she_cannot_afford_asks_about_it_only_after_the_market() {
    let mut exchange = large_market();
    (exchange.is_market_day, exchange.market) = (true, Some(0.6));
    let request = exchange.pay(ANN, VENDOR, LIMIT + 1);
    be_at_home(&mut exchange, &[ANN]);
    exchange.scarcity_at_home = 0.0;
    trade_for(&mut exchange, 3 * 3600);
    assert!(!exchange.said.iter().any(|(.., it)| asks_check(it)));
    (exchange.is_market_day, exchange.market) = (false, None);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Refused));
}

/// A handset that waits for its ward's answer hears no certificates.
#[test]
fn nor_does_a_stall_ask_as_a_large_market_opens() {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    exchange.pay(VENDOR, ANN, 1);
    trade_for(&mut exchange, 600);
    assert!(!exchange.said.iter().any(|(.., it)| asks_check(it)));
}

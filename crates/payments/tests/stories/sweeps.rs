//! A till that has been out of earshot of its market finds what it was paid meanwhile, with no word from the payers.

use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Request};

use crate::exchange::*;
use crate::late_payments::{be_at_home, large_market, trade_for};
use crate::market::{are_completed, pay_in_turn};

const PAYERS: [MemberId; 4] = [ANN, BEN, CAT, DAN];

/// The vendor holds 400. What payers say to the till by relays is stuck in their queues.
fn trading() -> Exchange {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    pay_in_turn(&mut exchange, &PAYERS, 5);
    trade_for(&mut exchange, 300);
    assert_eq!(exchange.balance(VENDOR), 400);
    exchange.lose(|from, to, _| to == handset(VENDOR) && PAYERS.map(handset).contains(&from));
    exchange.said.clear();
    exchange
}

/// How often the vendor has asked the payers' ward for a list, and for a certificate.
fn questions(exchange: &Exchange) -> (usize, usize) {
    let count = |is_meant: fn(&Request) -> bool| {
        let is_asked = |(from, _, it): &&(Address, Address, Message)| {
            matches!(it, Message::Ask { ward, request, .. }
                if *from == handset(VENDOR) && *ward == exchange.charter.member(ANN).ward && is_meant(request))
        };
        exchange.said.iter().filter(is_asked).count()
    };
    (count(|it| matches!(it, Request::Sweep(_))), count(|it| matches!(it, Request::Reissue(_))))
}

#[test]
fn a_stall_that_leaves_in_the_midst_of_trade_fetches_all_that_it_lacks_in_one_certificate() {
    let mut exchange = trading();
    be_at_home(&mut exchange, &[VENDOR]);
    let requests = pay_in_turn(&mut exchange, &PAYERS, 40);
    trade_for(&mut exchange, 1200);
    assert_eq!((exchange.balance(VENDOR), questions(&exchange)), (800, (1, 1)));
    assert!(are_completed(&exchange, &requests));

    trade_for(&mut exchange, 4 * 3600);
    assert_eq!(questions(&exchange), (1, 1));
}

#[test]
fn a_stall_that_lacks_only_one_batch_is_shown_it_and_the_ward_signs_nothing_more() {
    let mut exchange = trading();
    be_at_home(&mut exchange, &[VENDOR]);
    pay_in_turn(&mut exchange, &[ANN, BEN], 1);
    trade_for(&mut exchange, 3600);
    assert_eq!((exchange.balance(VENDOR), questions(&exchange)), (600, (1, 0)));
}

#[test]
fn a_sweep_outlasts_the_loss_of_its_first_list() {
    let mut exchange = trading();
    be_at_home(&mut exchange, &[VENDOR]);
    exchange.lose(|_, to, _| to == handset(VENDOR));
    pay_in_turn(&mut exchange, &PAYERS, 40);
    trade_for(&mut exchange, 1100);
    assert_eq!((exchange.balance(VENDOR), questions(&exchange)), (400, (1, 0)));
    exchange.lose(|from, to, _| to == handset(VENDOR) && PAYERS.map(handset).contains(&from));
    trade_for(&mut exchange, 1000);
    assert_eq!(exchange.balance(VENDOR), 800);
}

#[test]
fn a_stall_that_restarts_during_a_market_fetches_what_payers_who_have_gone_paid_it_meanwhile() {
    let mut exchange = trading();
    exchange.switch_off(handset(VENDOR));
    pay_in_turn(&mut exchange, &PAYERS, 5);
    trade_for(&mut exchange, 200);
    PAYERS.into_iter().for_each(|payer| exchange.switch_off(handset(payer)));
    exchange.resume_from(VENDOR, exchange.copy_disk(VENDOR));
    trade_for(&mut exchange, 1200);
    assert_eq!(exchange.takings(VENDOR).len(), 8);
}

#[test]
fn a_stall_that_stays_until_trade_is_over_asks_nothing() {
    let mut exchange = trading();
    exchange.wait_s(900);
    be_at_home(&mut exchange, &[VENDOR]);
    exchange.wait_s(2 * 3600);
    assert_eq!(questions(&exchange), (0, 0));
}

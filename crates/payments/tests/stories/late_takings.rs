//! After a jammed market, a till fetches its late takings from the paying ward, many to a certificate.

use harrow_base::{Duration, RequestId};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::SaleNumber;
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::{PaidFor, SaleOpening};

use crate::exchange::*;
use crate::late_payments::{be_at_home, large_market, trade_for};
use crate::market::{are_completed, pay_in_turn};

const HOUR: u64 = 3600;

/// Four shoppers go home with three orders each, of which neither the ward nor the till has heard. The first is for the sale.
fn jam_after_the_close() -> (Exchange, Vec<RequestId>, (SaleOpening, SaleNumber)) {
    let mut exchange = large_market();
    exchange.lose(|_, _, _| true);
    let (payers, sale) = ([ANN, BEN, CAT, DAN], exchange.open_sale(VENDOR));
    let buy = |(&payer, random): (&MemberId, u64)| {
        let paid_for = PaidFor::Sale(SaleNumber(sale.1.0 ^ random));
        exchange.key_in(handset(payer), purchase(payer, VENDOR, 100, paid_for)).unwrap()
    };
    let requests = payers.iter().cycle().zip(0..12).map(buy).collect();
    be_at_home(&mut exchange, &payers);
    (exchange.market, exchange.is_jammed) = (None, true);
    exchange.wait_s(2 * HOUR);
    exchange.heal();
    exchange.said.clear();
    (exchange, requests, sale)
}

fn count_to_vendor(exchange: &Exchange, is_meant: impl Fn(&Message) -> bool) -> usize {
    let is_relayed =
        |to: Address| to.handset() == handset(VENDOR).handset() && !matches!(to, Address::InEarshot(_));
    exchange.said.iter().filter(|(_, to, it)| is_relayed(*to) && is_meant(it)).count()
}

fn asks_reissue(message: &Message) -> bool {
    matches!(message, Message::Ask { request: Request::Reissue(_), .. })
}

#[test]
fn in_a_jam_a_dozen_late_payments_cross_the_valley_in_one_certificate_and_need_no_links() {
    let (mut exchange, requests, sale) = jam_after_the_close();
    exchange.wait_s(8 * HOUR);
    assert!(are_completed(&exchange, &requests));
    assert_eq!((exchange.balance(VENDOR), exchange.is_sale_proven(VENDOR, sale, 100)), (1200, true));
    assert_eq!(count_to_vendor(&exchange, |it| matches!(it, Message::Show { .. })), 1);
    exchange.is_jammed = false;
    exchange.wait_s(4 * HOUR);
    assert_eq!(count_to_vendor(&exchange, |it| matches!(it, Message::Link { .. })), 0);
}

#[test]
fn in_a_jam_the_first_question_that_gets_through_brings_the_till_all_that_the_ward_has_paid_it() {
    let (mut exchange, requests, sale) = jam_after_the_close();
    exchange.lose(|from, to, _| to == handset(VENDOR) && [ANN, BEN, CAT].map(handset).contains(&from));
    exchange.wait_s(8 * HOUR);
    assert!(are_completed(&exchange, &requests) && exchange.is_sale_proven(VENDOR, sale, 100));
}

#[test]
fn what_the_ward_does_not_reissue_is_asked_of_its_payers_though_the_jam_goes_on() {
    let (mut exchange, requests, _) = jam_after_the_close();
    exchange.lose(|_, _, it| asks_reissue(it));
    exchange.wait_s(9 * HOUR);
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_till_stops_gathering_when_the_jam_ends_and_a_restart_loses_none() {
    for restarts in [false, true] {
        let (mut exchange, requests, sale) = jam_after_the_close();
        // With the ward's list it would have nothing to gather for.
        exchange.lose(|_, _, it| matches!(it, Message::Ask { request: Request::Sweep(_), .. }));
        let deadline = exchange.now + Duration::from_secs(4 * HOUR);
        while exchange.now < deadline && count_to_vendor(&exchange, |_| true) < 12 {
            exchange.wait_s(10);
        }
        assert_eq!((count_to_vendor(&exchange, |_| true), exchange.balance(VENDOR)), (12, 0));
        if restarts {
            exchange.switch_on(handset(VENDOR));
        }
        exchange.is_jammed = false;
        exchange.wait_s(if restarts { 2 * HOUR } else { HOUR / 3 });
        assert!(are_completed(&exchange, &requests) && exchange.is_sale_proven(VENDOR, sale, 100));
    }
}

#[test]
fn a_restart_between_the_first_question_and_its_sweeps_answer_loses_no_payment_and_no_sale() {
    let (mut exchange, requests, sale) = jam_after_the_close();
    exchange.lose(|from, to, _| matches!(from, Address::Relay(_)) && to == handset(VENDOR));
    let deadline = exchange.now + Duration::from_secs(4 * HOUR);
    while exchange.now < deadline && count_to_vendor(&exchange, |_| true) == 0 {
        exchange.wait_s(10);
    }
    assert_eq!(exchange.balance(VENDOR), 0);
    exchange.switch_on(handset(VENDOR));
    exchange.heal();
    exchange.is_jammed = false;
    exchange.wait_s(2 * HOUR);
    assert!(are_completed(&exchange, &requests) && exchange.is_sale_proven(VENDOR, sale, 100));
}

#[test]
fn questions_about_payments_that_there_are_not_keep_no_true_one_from_the_till() {
    let (mut exchange, requests, _) = jam_after_the_close();
    for seq in 10..260 {
        exchange.say(handset(ANN), handset(VENDOR), Message::WantReceipt { payer: ANN, seq, payee: VENDOR });
    }
    exchange.wait_s(16 * HOUR);
    assert!(are_completed(&exchange, &requests));
    let since = exchange.said.len();
    exchange.wait_s(4 * HOUR);
    assert!(!exchange.said[since..].iter().any(|(.., it)| asks_reissue(it)));
}

/// Ann's batch was certified as the stalls packed up, and its broadcast reached only her.
fn left_with_the_certificate() -> (Exchange, RequestId) {
    let mut exchange = large_market();
    exchange.is_market_day = true;
    exchange.lose(|_, to, _| to.handset() == handset(VENDOR).handset());
    let requests = pay_in_turn(&mut exchange, &[BEN, ANN], 5);
    trade_for(&mut exchange, 200);
    be_at_home(&mut exchange, &[ANN, BEN]);
    exchange.market = None;
    exchange.wait_s(120);
    exchange.heal();
    exchange.said.clear();
    exchange.is_market_day = false;
    (exchange, requests[1])
}

/// The relays at home are busy, so during the market she would have waited for neighbours.
#[test]
fn after_the_close_a_payer_asks_at_once_and_the_till_fetches_only_its_own_payments() {
    let (mut exchange, request) = left_with_the_certificate();
    exchange.wait_s(HOUR / 3);
    assert!(are_completed(&exchange, &[request]));
    assert!(exchange.said.iter().any(|(.., it)| asks_reissue(it)));
    let to_square = exchange
        .said
        .iter()
        .find(|(from, to, _)| from.handset().is_some() && matches!(to, Address::HandsetAt { .. }));
    assert_eq!(to_square, None, "it is at home");
    assert!(
        !exchange
            .said
            .iter()
            .any(|(from, _, it)| *from == handset(ANN) && matches!(it, Message::Show { .. }))
    );
}

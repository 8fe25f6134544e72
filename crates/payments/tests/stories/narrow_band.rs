//! A market on a single channel, which has less room than its crowd wants.

use harrow_base::RequestId;
use harrow_charter::Address;
use harrow_payments::message::{Message, Queue, Request};
use harrow_payments::wallet::Outcome::Completed;

use crate::exchange::*;
use crate::market::STRANGER;

fn narrow_market() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.charter.band.channels = 1;
    exchange.market = Some(0.0);
    exchange
}

/// For so many minutes, clerks say that so many batches are waiting.
pub fn keep_line(exchange: &mut Exchange, batches: f32, minutes: u64) {
    for _ in 0..minutes * 6 {
        for ward in [ANN, VENDOR].map(|member| exchange.charter.member(member).ward) {
            exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue: Queue::of(batches) });
        }
        exchange.wait_s(10);
    }
}

pub fn count(exchange: &Exchange, is_wanted: impl Fn(&Message) -> bool) -> usize {
    exchange.said.iter().filter(|(_, _, message)| is_wanted(message)).count()
}

fn batches(exchange: &Exchange) -> usize {
    count(exchange, |message| matches!(message, Message::Submit { .. }))
}

/// Ann pays while the line is long.
fn turned_away() -> (Exchange, RequestId) {
    let mut exchange = narrow_market();
    keep_line(&mut exchange, 20.0, 1);
    let request = exchange.pay(ANN, VENDOR, 100);
    keep_line(&mut exchange, 20.0, 10);
    assert_eq!(
        count(&exchange, |message| !matches!(
            message,
            Message::Delayed { .. } | Message::Ask { request: Request::Totals(_), .. }
        )),
        0
    );
    (exchange, request)
}

#[test]
fn the_first_payments_of_the_day_share_a_batch_and_nobody_asks_for_a_receipt() {
    let mut exchange = narrow_market();
    let requests = [ANN, BEN, CAT].map(|payer| {
        exchange.wait_s(20);
        exchange.pay(payer, VENDOR, 100)
    });
    exchange.wait_s(900);
    assert!(requests.iter().all(|&request| exchange.outcome(request) == Some(Completed)));
    assert_eq!(batches(&exchange), 1);
    assert_eq!(count(&exchange, |message| matches!(message, Message::WantReceipt { .. })), 0);
}

#[test]
fn a_payment_waits_in_silence_for_a_long_line_and_the_next_goes_with_it() {
    let (mut exchange, first) = turned_away();
    let second = exchange.pay(ANN, VENDOR, 200);
    exchange.wait_s(1500);
    assert_eq!([first, second].map(|request| exchange.outcome(request)), [Some(Completed); 2]);
    assert_eq!(batches(&exchange), 1);
}

#[test]
fn a_stallholder_who_spends_takings_lets_shoppers_go_first() {
    let mut exchange = narrow_market();
    exchange.pay(ANN, VENDOR, 500);
    exchange.wait_s(600);
    keep_line(&mut exchange, 3.0, 1);
    let (stallholders, shoppers) = (exchange.pay(VENDOR, CAT, 500), exchange.pay(BEN, VENDOR, 100));
    keep_line(&mut exchange, 3.0, 15);
    assert_eq!((exchange.outcome(stallholders), exchange.outcome(shoppers)), (None, Some(Completed)));
    exchange.wait_s(1200);
    assert_eq!(exchange.outcome(stallholders), Some(Completed));
}

#[test]
fn one_who_goes_home_from_a_line_pays_within_minutes_if_the_relays_there_are_at_ease() {
    let (mut exchange, request) = turned_away();
    exchange.market = None;
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.settle();
}

/// On a narrow band a crowd that is quiet for twenty seconds seems to have gone.
#[test]
fn one_who_stays_in_a_square_that_has_gone_quiet_is_not_held_as_if_at_home() {
    let (mut exchange, request) = turned_away();
    (exchange.market, exchange.is_in_square) = (None, true);
    exchange.wait_s(4200);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Word of a jam dies 48 minutes after the last claim, true or forged.
#[test]
fn a_false_claim_of_a_jam_holds_a_payment_that_is_taken_home_for_less_than_an_hour() {
    for claimed_at in (0..12).map(|it| it * 900) {
        let (mut exchange, request) = turned_away();
        (exchange.market, exchange.is_jammed) = (None, true);
        exchange.wait_s(claimed_at + 48 * 60);
        exchange.is_jammed = false;
        exchange.wait_s(12 * 60);
        assert_eq!(exchange.outcome(request), Some(Completed), "last claimed after {claimed_at} s");
    }
}

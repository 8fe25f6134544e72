//! A market whose line is too long, or is said to be. Payments are held on their handsets, but for shoppers' on a wide band.

use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_payments::message::{Message, Queue};
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::Waiting;

use crate::exchange::*;
use crate::market::{announce, are_completed, pay_in_turn};
use crate::narrow_band::{count, keep_line};

/// At this scarcity batches leave 21 s apart.
const SCARCE: f32 = 1.45;

const CHANNELS: [u8; 2] = [1, 8];

/// A market on so many channels that holds these four's payments. On a wide band they have only takings left to pay from.
fn market_on(channels: u8, mut exchange: Exchange) -> Exchange {
    exchange.charter.band.channels = channels;
    if !exchange.charter.band.is_narrow() {
        for (payer, payee) in [(ANN, BEN), (BEN, CAT), (CAT, DAN), (DAN, ANN)] {
            exchange.pay(payer, payee, LIMIT);
            exchange.wait_s(300);
        }
        // The wards' upkeep after those payments is over.
        exchange.wait_s(6 * 3600);
    }
    exchange.market = Some(SCARCE);
    exchange
}

/// What each of Ann's pending payments waits for.
fn anns_waits(exchange: &mut Exchange) -> Vec<Waiting> {
    exchange.payments(ANN).iter().filter_map(|payment| payment.waiting).collect()
}

/// They pay behind the longest line that can be told of, and nobody says a word for ten minutes.
fn held(channels: u8, payers: &[MemberId]) -> (Exchange, Vec<RequestId>) {
    let mut exchange = market_on(channels, Exchange::new());
    announce(&mut exchange, VENDOR, 8);
    keep_line(&mut exchange, Queue::GAPS_MAX, 1);
    exchange.said.clear();
    let requests = pay_in_turn(&mut exchange, payers, 1);
    keep_line(&mut exchange, Queue::GAPS_MAX, 10);
    // Witnesses who hold any certificate compare their logs.
    let is_about_them = |it: &Message| {
        !matches!(it, Message::Delayed { .. } | Message::Compare { .. } | Message::Compared { .. })
    };
    assert_eq!(count(&exchange, is_about_them), 0);
    (exchange, requests)
}

#[test]
fn a_long_line_holds_payments_and_all_are_paid_once_in_the_end() {
    for channels in CHANNELS {
        let (mut exchange, requests) = held(channels, &[ANN, BEN, ANN, CAT, DAN]);
        assert_eq!(anns_waits(&mut exchange), [Waiting::Market, Waiting::InLine]);
        exchange.wait_s(2400);
        assert!(are_completed(&exchange, &requests));
        exchange.settle();
        assert_eq!(exchange.balance(VENDOR), 500);
    }
}

#[test]
fn on_a_wide_band_a_long_line_holds_a_payment_from_takings_and_a_shoppers_is_signed_at_once() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, CAT, LIMIT);
    exchange.settle();
    exchange.market = Some(SCARCE);
    announce(&mut exchange, VENDOR, 8);
    keep_line(&mut exchange, Queue::GAPS_MAX, 1);
    let requests = [exchange.pay(ANN, VENDOR, 100), exchange.pay(CAT, VENDOR, LIMIT + 100)];
    keep_line(&mut exchange, Queue::GAPS_MAX, 2);
    assert_eq!([ANN, CAT].map(|payer| exchange.payments(payer)[0].is_unsigned), [false, true]);
    assert_eq!(exchange.payments(CAT)[0].waiting, Some(Waiting::Market));
    exchange.wait_s(2400);
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_held_payment_outlives_a_restart_and_its_backup_does_not_pay_it_again() {
    for channels in CHANNELS {
        let (mut exchange, requests) = held(channels, &[ANN]);
        let backup = exchange.disks[&handset(ANN)].clone();
        exchange.market = None;
        for _ in 0..2 {
            exchange.restart_from(handset(ANN), backup.clone());
            exchange.wait_s(600);
            assert!(are_completed(&exchange, &requests));
        }
        exchange.settle();
        assert_eq!(exchange.balance(VENDOR), 100);
    }
}

/// She has taken both home from a large market, and the relays there are so strained that the next slot is hours away.
#[test]
fn a_release_does_not_wait_behind_an_earlier_payment_that_would_be_held_for_hours() {
    for channels in CHANNELS {
        let mut exchange = market_on(channels, Exchange::with_market(150));
        announce(&mut exchange, VENDOR, 8);
        keep_line(&mut exchange, Queue::GAPS_MAX, 1);
        let requests = pay_in_turn(&mut exchange, &[ANN, ANN], 1);
        keep_line(&mut exchange, Queue::GAPS_MAX, 10);
        (exchange.market, exchange.strain_at_home) = (None, 3.0);
        exchange.wait_s(900);
        assert_eq!(anns_waits(&mut exchange)[0], Waiting::Market, "it is not held");
        exchange.release(ANN, requests[1]);
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(requests[1]), Some(Released));
        exchange.strain_at_home = 0.0;
        exchange.wait_s(4 * 3600);
        assert_eq!(exchange.outcome(requests[0]), Some(Completed));
    }
}

#[test]
fn a_release_does_not_wait_behind_an_earlier_payment_that_is_held() {
    for channels in CHANNELS {
        let (mut exchange, requests) = held(channels, &[ANN, ANN]);
        exchange.release(ANN, requests[1]);
        exchange.market = None;
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(requests[1]), Some(Released));
        exchange.settle();
        assert_eq!(exchange.outcome(requests[0]), Some(Completed));
    }
}

#[test]
fn a_forged_line_holds_no_payment_that_is_taken_home() {
    for channels in CHANNELS {
        for scarcity_at_home in [0.0, SCARCE] {
            let (mut exchange, requests) = held(channels, &[ANN]);
            (exchange.market, exchange.scarcity_at_home) = (None, scarcity_at_home);
            exchange.wait_s(300);
            assert!(are_completed(&exchange, &requests));
        }
    }
}

#[test]
fn a_forged_line_holds_no_payment_for_over_an_hour_though_the_relays_at_home_are_pressed() {
    for channels in CHANNELS {
        let (mut exchange, _) = held(channels, &[ANN]);
        (exchange.market, exchange.scarcity_at_home, exchange.strain_at_home) = (None, SCARCE, 1.0);
        exchange.wait_s(3600);
        assert!(!anns_waits(&mut exchange).contains(&Waiting::Market), "it is still held");
    }
}

/// The line is too long for a payment that spends takings, and not for a plain one.
#[test]
fn a_payment_that_waits_for_its_refusal_holds_no_other_on_the_handset() {
    let mut exchange = Exchange::new();
    exchange.witnesses(VENDOR)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    exchange.market = Some(SCARCE);
    announce(&mut exchange, VENDOR, 8);
    keep_line(&mut exchange, 30.0, 1);
    let waiting = exchange.pay(ANN, CAT, 2 * LIMIT);
    keep_line(&mut exchange, 30.0, 3);
    let [anns, bens] = [ANN, BEN].map(|payer| exchange.pay(payer, CAT, 5));
    keep_line(&mut exchange, 30.0, 30);
    let outcomes = [waiting, anns, bens].map(|it| exchange.outcome(it));
    assert_eq!(outcomes, [None, Some(Completed), Some(Completed)]);
}

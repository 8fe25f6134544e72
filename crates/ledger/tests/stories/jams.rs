//! While the relays in earshot are idle, and there is word of a jam further off.

use harrow_ledger::message::Message;
use harrow_ledger::wallet::Outcome;

use crate::exchange::*;

const HOUR: u64 = 3600;

fn count_said(exchange: &Exchange, since: usize, is_meant: impl Fn(&Message) -> bool) -> usize {
    exchange.said[since..].iter().filter(|(from, _, it)| *from == handset(ANN) && is_meant(it)).count()
}

/// Ann pays while nothing reaches the vendor for an hour.
fn pay_into_a_jam() -> (Exchange, harrow_base::RequestId) {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    exchange.lose(|_, to, _| to.handset() == handset(VENDOR).handset());
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR);
    exchange.heal();
    (exchange, request)
}

#[test]
fn a_payer_does_not_ask_again_for_a_receipt_until_the_jam_has_cleared() {
    let (mut exchange, request) = pay_into_a_jam();
    let since = exchange.said.len();
    exchange.wait_s(8 * HOUR);
    let is_try = |it: &Message| matches!(it, Message::WantReceipt { .. } | Message::Show { .. });
    assert_eq!(count_said(&exchange, since, is_try), 0);

    exchange.is_jammed = false;
    exchange.wait_s(HOUR / 2);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn word_of_a_jam_that_never_ends_only_delays_a_payment() {
    let (mut exchange, request) = pay_into_a_jam();
    exchange.wait_s(12 * HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn a_restarted_handset_checks_its_disk_after_the_jam() {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.wait_s(HOUR);
    exchange.is_jammed = true;
    exchange.switch_on(handset(ANN));
    let since = exchange.said.len();
    exchange.wait_s(3 * HOUR);
    assert_eq!(count_said(&exchange, since, |it| matches!(it, Message::AskSummary { .. })), 0);

    exchange.is_jammed = false;
    exchange.wait_s(2 * HOUR);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

//! A payment is refused only on its witnesses' word. It remembers why, and that its release was asked for.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, MemberId};
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::{Obstacle, Outcome, PaidFor, Terms, Waiting};

use crate::closing_the_books::DAY_S;
use crate::exchange::*;
use crate::kinds::answers_check;
use crate::stewards_word::{self, amend, freeze};

/// The payee's handset keeps running, and hears nothing for so long. The payer's has died.
fn with_a_missed_taking(payee: MemberId, deaf_s: u64) -> Exchange {
    let mut exchange = Exchange::new();
    exchange.lose(move |_, to, _| to == handset(payee));
    exchange.pay(BEN, payee, 500);
    exchange.wait_s(60);
    exchange.switch_off(handset(BEN));
    exchange.wait_s(deaf_s);
    exchange.heal();
    assert_eq!((exchange.balance(payee), exchange.audit().balances[&payee]), (0, 500));
    exchange
}

#[test]
fn a_payment_is_not_refused_if_a_taking_that_its_witnesses_know_of_covers_it() {
    for (payee, limit, deaf_s) in [(ANN, LIMIT, 0), (VENDOR, 0, DAY_S)] {
        for (more, outcome) in [(500, Outcome::Completed), (501, Outcome::Refused)] {
            let mut exchange = with_a_missed_taking(payee, deaf_s);
            let request = exchange.pay(payee, CAT, limit + more);
            exchange.wait_s(900);
            assert_eq!(exchange.outcome(request), Some(outcome), "{payee:?} paid {more} beyond the limit");
        }
    }
}

#[test]
fn and_it_is_paid_though_the_ward_that_certified_the_taking_is_down() {
    let mut exchange = with_a_missed_taking(VENDOR, DAY_S);
    exchange.witnesses(BEN)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    exchange.wait_s(DAY_S);
    let request = exchange.pay(VENDOR, CAT, 500);
    exchange.wait_s(900);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn nor_if_the_taking_is_so_new_that_only_another_ward_knows_of_it() {
    let mut exchange = with_a_missed_taking(VENDOR, 0);
    let request = exchange.pay(VENDOR, CAT, 500);
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed), "it was affordable");
}

#[test]
fn nor_if_that_ward_cannot_be_asked() {
    let mut exchange = with_a_missed_taking(VENDOR, 0);
    exchange.witnesses(BEN)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    let request = exchange.pay(VENDOR, CAT, 500);
    exchange.wait_s(900);
    assert_ne!(exchange.outcome(request), Some(Outcome::Refused), "it was affordable");
}

#[test]
fn such_a_payment_lets_others_pass_and_is_decided_once_that_ward_is_back() {
    for (sum, outcome) in [(500, Outcome::Completed), (501, Outcome::Refused)] {
        let mut exchange = with_a_missed_taking(VENDOR, 0);
        let seats = exchange.witnesses(BEN).map(|seat| exchange.pause(seat));
        let [request, later, cancelled] = [sum, 0, 900].map(|sum| exchange.pay(VENDOR, DAN, sum));
        exchange.release(VENDOR, cancelled);
        exchange.wait_s(DAY_S);
        let outcomes = [request, later, cancelled].map(|it| exchange.outcome(it));
        assert_eq!(outcomes, [None, Some(Outcome::Completed), Some(Outcome::Released)]);
        assert_eq!(exchange.payments(VENDOR)[0].waiting, Some(Waiting::Funds));
        seats.into_iter().for_each(|seat| exchange.resume(seat));
        exchange.wait_s(1800);
        assert_eq!(exchange.outcome(request), Some(outcome));
    }
}

/// Ann has keyed in more than she has, and the other ward is down.
fn with_a_waiting_refusal() -> (Exchange, RequestId) {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1);
    exchange.settle();
    exchange.witnesses(VENDOR)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    let request = exchange.pay(ANN, BEN, 2 * LIMIT);
    exchange.wait_s(360);
    assert_eq!(exchange.outcome(request), None);
    (exchange, request)
}

#[test]
fn it_still_lets_others_pass_after_a_restart() {
    let (mut exchange, waiting) = with_a_waiting_refusal();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(120);
    let later = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(120);
    assert_eq!([waiting, later].map(|it| exchange.outcome(it)), [None, Some(Outcome::Completed)]);
}

#[test]
fn nor_does_it_keep_the_handset_from_learning_what_a_guest_spent() {
    let (mut exchange, waiting) = with_a_waiting_refusal();
    exchange.lose(|from, to, _| from == GUEST && to == handset(ANN));
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 300);
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    exchange.switch_off(GUEST);
    exchange.wait_s(3 * 3600);
    assert_eq!((exchange.balance(ANN), exchange.outcome(waiting)), (-301, None));

    exchange.said.clear();
    exchange.wait_s(3 * 3600);
    let mut said = exchange.said.iter().filter(|(from, ..)| *from == handset(ANN));
    assert!(said.all(|(.., it)| matches!(it, Message::Ask { request: Request::Check(_), .. })));
}

#[test]
fn on_a_busy_market_day_it_asks_only_hourly() {
    let mut exchange = with_a_missed_taking(VENDOR, 0);
    exchange.witnesses(BEN)[..3].iter().for_each(|&seat| exchange.switch_off(seat));
    (exchange.is_market_day, exchange.scarcity_at_home) = (true, 0.6);
    let request = exchange.pay(VENDOR, CAT, 500);
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), None);
    let said = exchange.said.iter().filter(|(from, ..)| *from == handset(VENDOR)).count();
    assert!(said <= 8, "it asked {said} times");
}

#[test]
fn a_payment_is_not_refused_on_the_word_of_a_relay_that_lacks_what_the_witnesses_hold() {
    let limit = |hundredths| Change::Limit { member: ANN, limit: amount(hundredths) };
    for (curb, easing) in [(freeze(true), freeze(false)), (limit(1), limit(500))] {
        let (mut exchange, request) = (stewards_word::exchange(), RequestId(77));
        amend(&mut exchange, curb, &[]);
        exchange.wait_s(600);
        amend(&mut exchange, easing, &[handset(ANN)]);
        let purchase = purchase(ANN, BEN, 500, PaidFor::Anything);
        exchange
            .with_wallet(ANN, |wallet, turn| wallet.pay(turn, request, purchase, Terms::Current))
            .unwrap();
        exchange.wait_s(3600);
        assert_eq!(exchange.payments(ANN)[0].waiting, Some(Waiting::Terms));
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    }
}

#[test]
fn a_refusal_takes_one_question_and_waits_while_the_witnesses_are_out_of_reach() {
    let mut exchange = Exchange::new();
    let first = exchange.pay(ANN, BEN, LIMIT + 1);
    assert_eq!(exchange.outcome(first), Some(Outcome::Refused));
    exchange.wait_s(600);
    let said = Vec::from_iter(exchange.said.iter().filter(|(from, ..)| *from == handset(ANN)));
    assert!(matches!(said[..], [(.., Message::Ask { request: Request::Check(_), .. })]), "{said:?}");

    exchange.mute(handset(ANN));
    let second = exchange.pay(ANN, BEN, LIMIT + 1);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(second), None);
    exchange.settle();
    assert_eq!(exchange.outcome(second), Some(Outcome::Refused));
}

/// Keying in waits for the witnesses, as the API does.
#[test]
fn only_a_refusal_for_want_of_funds_takes_any_time_and_that_is_one_refresh() {
    let mut exchange = stewards_word::exchange();
    for (sum, is_frozen, outcome, longest_s) in [
        (1, false, Outcome::Completed, 0),
        (LIMIT, false, Outcome::Refused, 10),
        (1, true, Outcome::Refused, 0),
        (LIMIT, true, Outcome::Refused, 0),
    ] {
        if is_frozen != exchange.charter.is_frozen(ANN) {
            amend(&mut exchange, freeze(is_frozen), &[]);
        }
        exchange.wait_s(600);
        let (asked_at, request) = (exchange.now, exchange.pay(ANN, BEN, sum));
        assert!(exchange.now.since(asked_at).as_secs() <= longest_s, "{sum}, frozen: {is_frozen}");
        if outcome == Outcome::Completed {
            exchange.wait_s(1);
        }
        assert_eq!(exchange.outcome(request), Some(outcome));
    }
}

#[test]
fn a_restored_handset_invents_no_reason_for_a_refusal_that_it_has_forgotten() {
    let mut exchange = stewards_word::exchange();
    exchange.mute(handset(ANN));
    exchange.pay(ANN, BEN, 2000);
    exchange.wait_s(30);
    let backup = exchange.copy_disk(ANN);
    amend(&mut exchange, freeze(true), &[]);
    exchange.settle();
    assert_eq!(exchange.payments(ANN)[0].obstacle, Some(Obstacle::Frozen));
    amend(&mut exchange, freeze(false), &[]);
    amend(&mut exchange, Change::Limit { member: ANN, limit: amount(500) }, &[]);
    exchange.settle();
    exchange.settle_from(ANN, noticed(backup));
    let payment = exchange.payments(ANN).remove(0);
    assert_eq!((payment.outcome, payment.obstacle), (Some(Outcome::Refused), None));
}

#[test]
fn a_blank_handset_that_hears_no_witness_does_not_blame_its_funds() {
    let mut exchange = Exchange::in_use();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, BEN, 200);
    exchange.wait_s(3600);
    assert_eq!(exchange.payments(ANN)[0].waiting, Some(Waiting::Witnesses));
}

#[test]
fn a_refusal_keeps_the_sum_that_was_left_then() {
    let mut exchange = Exchange::new();
    // The second is refused in its turn, and the third at once.
    exchange.pay(ANN, BEN, LIMIT - 300);
    exchange.pay(ANN, BEN, 400);
    exchange.wait_s(600);
    exchange.pay(ANN, BEN, 500);
    exchange.pay(BEN, ANN, 50);
    exchange.settle();
    exchange.switch_on(handset(ANN));
    let short = Some(Obstacle::Funds { left: 300 });
    assert_eq!(Vec::from_iter(exchange.payments(ANN).iter().map(|it| it.obstacle)), [None, short, short]);
}

#[test]
fn a_release_that_came_too_late_is_remembered_and_stops_nothing() {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| from == handset(BEN) && !matches!(to, Address::Relay(_)));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    exchange.release(ANN, request);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    let payment = exchange.payments(ANN).remove(0);
    assert_eq!((payment.outcome, payment.is_release_asked), (Some(Outcome::Completed), true));
}

#[test]
fn a_handset_that_is_behind_the_account_refuses_nothing_before_it_has_caught_up() {
    spend_what_a_second_handset_took(Exchange::new());
}

#[test]
fn nor_afterwards_by_a_check_that_is_older_than_the_spending() {
    let mut exchange = Exchange::new();
    // A disk that has never paid would start as a blank one.
    exchange.pay(VENDOR, CAT, 0);
    exchange.settle();
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    assert!(exchange.is_balance_checked(handset(VENDOR), VENDOR));
    spend_what_a_second_handset_took(exchange);
}

fn spend_what_a_second_handset_took(mut exchange: Exchange) {
    let first = exchange.set_aside(VENDOR);
    exchange.settle_from(VENDOR, Disk::new());
    exchange.pay(BEN, VENDOR, 1000);
    exchange.wait_s(30);
    let spent = exchange.pay(VENDOR, CAT, 100);
    exchange.wait_s(30);
    assert_eq!(exchange.outcome(spent), Some(Outcome::Completed));
    exchange.bring_back(first);
    // Its question is answered, and it has yet to catch up.
    let is_question = |it: &Message| matches!(it, Message::Ask { request: Request::Check(_), .. });
    exchange.lose(move |from, _, it| from == handset(VENDOR) && !is_question(it));
    let request = exchange.pay(VENDOR, CAT, 500);
    exchange.wait_s(600);
    exchange.heal();
    exchange.wait_s(4 * 3600);
    exchange.answer(handset(VENDOR), &[request], &[]);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

/// Both wait for the same check, and the takings cover only one.
#[test]
fn a_payment_that_has_let_another_pass_has_its_turn_back_if_the_check_comes_before_that_is_signed() {
    let mut exchange = Exchange::new();
    let image = exchange.copy_disk(VENDOR);
    exchange.pay(ANN, VENDOR, 1000);
    exchange.settle();
    exchange.lose(|_, _, it| answers_check(it));
    exchange.restart_from(handset(VENDOR), image);
    let requests = [BEN, CAT].map(|payee| {
        let request = exchange.pay(VENDOR, payee, 1000);
        exchange.wait_s(180);
        request
    });
    exchange.heal();
    exchange.settle();
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Outcome::Completed, Outcome::Refused].map(Some));
}

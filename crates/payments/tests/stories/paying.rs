use harrow_base::Duration;
use harrow_charter::{Address, SiteId};
use harrow_ledger::audit::open_votes;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};

use crate::exchange::*;

#[test]
fn on_a_quiet_day_a_payment_completes_without_waiting_for_anything() {
    let mut exchange = Exchange::new();
    let request = exchange.pay(ANN, VENDOR, 750);
    exchange.wait_s(1);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(exchange.takings(VENDOR)[0].signers.len(), 5);
    assert_eq!((exchange.balance(ANN), exchange.balance(VENDOR)), (-750, 750));
    exchange.settle();
}

#[test]
fn when_trade_is_brisk_neighbours_share_one_certificate() {
    let mut exchange = Exchange::new();
    exchange.make_trade_brisk();
    let requests = [ANN, BEN, CAT].map(|payer| exchange.pay(payer, VENDOR, 200));
    exchange.wait_s(120);
    assert!(requests.iter().all(|&request| exchange.outcome(request) == Some(Completed)));
    let takings = exchange.takings(VENDOR);
    assert!(takings[5..].iter().all(|taking| taking.certificate == takings[4].certificate));
    exchange.settle();
}

#[test]
fn the_limit_can_be_reached_and_not_passed() {
    let mut exchange = Exchange::new();
    let requests = [LIMIT - 1, 2, 1, 1].map(|sum| exchange.pay(ANN, BEN, sum));
    exchange.settle();
    assert_eq!(
        requests.map(|request| exchange.outcome(request)),
        [Completed, Refused, Completed, Refused].map(Some)
    );
}

#[test]
fn a_member_with_no_credit_spends_what_another_ward_has_just_paid() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 500);
    exchange.wait_s(1);
    let (all, more) = (exchange.pay(VENDOR, BEN, 500), exchange.pay(VENDOR, BEN, 1));
    exchange.wait_s(10);
    assert_eq!((exchange.outcome(all), exchange.outcome(more)), (Some(Completed), Some(Refused)));
    exchange.settle();
}

#[test]
fn evidence_that_was_lost_for_an_earlier_payment_is_shown_again_for_a_later_one() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| crate::kinds::shows_totals(message));
    for sum in [500, 300] {
        exchange.pay(ANN, VENDOR, sum);
        exchange.wait_s(200);
    }
    exchange.lose(|from, _, message| from == handset(VENDOR) && matches!(message, Message::Show { .. }));
    let first = exchange.pay(VENDOR, BEN, 500);
    exchange.release(VENDOR, first);
    exchange.wait_s(20);
    assert_eq!(exchange.outcome(first), Some(Released));

    exchange.heal();
    let second = exchange.pay(VENDOR, BEN, 800);
    exchange.wait_s(900);
    assert_eq!(exchange.outcome(second), Some(Completed));
}

#[test]
fn many_small_takings_are_proved_by_one_statement() {
    let mut exchange = Exchange::new();
    for _ in 0..8 {
        exchange.pay(ANN, VENDOR, 100);
        exchange.wait_s(200);
    }
    let request = exchange.pay(VENDOR, BEN, 800);
    exchange.wait_s(10);
    assert_eq!(exchange.outcome(request), Some(Completed));
    let shown = exchange
        .said
        .iter()
        .filter(|(from, _, message)| *from == handset(VENDOR) && matches!(message, Message::Show { .. }));
    assert!(shown.count() <= 3);
    exchange.settle();
}

#[test]
fn five_witnesses_are_enough_and_four_are_not() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    witnesses[..3].iter().for_each(|&witness| exchange.switch_off(witness));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(600);
    assert_eq!((exchange.outcome(request), exchange.takings(BEN).len()), (None, 0));

    exchange.switch_on(witnesses[1]);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payment_stays_pending_until_the_payee_has_it() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(BEN));
    let (first, second) = (exchange.pay(ANN, BEN, 100), exchange.pay(ANN, CAT, 100));
    exchange.wait_s(600);
    assert_eq!((exchange.outcome(first), exchange.outcome(second)), (None, Some(Completed)));

    exchange.switch_on(handset(BEN));
    exchange.settle();
    assert_eq!((exchange.outcome(first), exchange.takings(BEN).len()), (Some(Completed), 1));
}

/// The tour reaches only so many witnesses, and its seal nobody.
fn release_after(votes: usize) -> Exchange {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |_, to, message| match message {
        Message::Tour { step, .. } => step.tally.votes.len() >= votes || !witnesses[..votes].contains(&to),
        _ => matches!(message, Message::Seal { .. }),
    });
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(5);
    let has_voted = |witness: &&Address| !open_votes(&exchange.disks[witness]).unwrap().is_empty();
    assert_eq!(witnesses.iter().filter(has_voted).count() + exchange.audit().payments, votes);
    exchange.release(ANN, request);
    exchange.settle();
    exchange
}

#[test]
fn a_release_voids_an_order_that_two_have_voted_for() {
    let exchange = release_after(2);
    assert_eq!(
        (exchange.outcome(harrow_base::RequestId(1)), exchange.takings(BEN).len()),
        (Some(Released), 0)
    );
}

#[test]
fn a_release_is_too_late_for_an_order_that_may_have_five_votes() {
    for votes in [4, 5] {
        let exchange = release_after(votes);
        assert_eq!(
            (exchange.outcome(harrow_base::RequestId(1)), exchange.takings(BEN).len()),
            (Some(Completed), 1)
        );
    }
}

#[test]
fn a_payment_keyed_in_behind_one_that_is_stuck_can_be_released_for_a_while() {
    for stuck_s in (120..400).step_by(20) {
        let mut exchange = Exchange::new();
        let cut_off = exchange.witnesses(ANN);
        exchange.lose(move |from, to, _| cut_off[4..].contains(&from) || cut_off[4..].contains(&to));
        let first = exchange.pay(ANN, BEN, 100);
        exchange.wait_s(stuck_s);
        let second = exchange.pay(ANN, BEN, 100);
        exchange.wait_s(50);
        exchange.release(ANN, second);
        exchange.heal();
        exchange.settle();
        let outcomes = (exchange.outcome(first), exchange.outcome(second));
        assert_eq!(outcomes, (Some(Completed), Some(Released)), "after {stuck_s} s");
    }
}

#[test]
fn payments_keyed_in_while_the_first_waits_for_its_batch_go_with_it() {
    let mut exchange = Exchange::new();
    exchange.make_trade_brisk();
    let requests = [LIMIT / 2, LIMIT / 2, 1].map(|sum| exchange.pay(ANN, BEN, sum));
    exchange.settle();
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Completed, Completed, Refused].map(Some));
    let takings = exchange.takings(BEN);
    assert_eq!(takings[0].certificate, takings[1].certificate);
}

#[test]
fn payments_that_have_queued_behind_another_go_in_one_batch() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 2);
    let requests = [LIMIT / 2 - 1, LIMIT / 2 - 1, 1].map(|sum| exchange.pay(ANN, BEN, sum));
    exchange.settle();
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Completed, Completed, Refused].map(Some));
    let takings = exchange.takings(BEN);
    assert_eq!(takings[0].certificate, takings[1].certificate);
}

#[test]
fn a_receipt_that_is_long_overdue_is_asked_for_without_the_certificate() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), None);

    exchange.lose(|_, _, message| matches!(message, Message::Show { .. }));
    exchange.wait_s(1000);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payee_who_is_asked_for_a_receipt_and_never_had_the_certificate_is_shown_it() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(BEN));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(3600);
    // The ward would bring it first.
    exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
    exchange.switch_on(handset(BEN));
    exchange.wait_s(1000);
    assert!(exchange.said.iter().any(|(.., message)| matches!(message, Message::Missed { .. })));
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payee_at_another_market_is_shown_the_certificate_once_without_being_asked_for_a_receipt_first() {
    let mut exchange = Exchange::new();
    for (ward, market) in exchange.charter.wards.iter_mut().zip(0..) {
        ward.market = Some(SiteId(market));
    }
    exchange.is_in_square = true;
    exchange.make_trade_brisk();
    let said_before = exchange.said.len();
    exchange.lose(|_, to, message| to == handset(VENDOR) && !matches!(message, Message::Show { .. }));
    let requests = [BEN, BEN, CAT, CAT, DAN, DAN].map(|payer| exchange.pay(payer, ANN, 200));
    let far = exchange.pay(ANN, VENDOR, 200);
    exchange.wait_s(300);
    assert!(requests.iter().chain([&far]).all(|&request| exchange.outcome(request) == Some(Completed)));
    let by_relay: Vec<_> =
        exchange.said[said_before..].iter().filter(|(_, to, _)| *to == handset(VENDOR)).collect();
    assert!(matches!(by_relay[..], [(_, _, Message::Show { .. })]), "{by_relay:?}");
    exchange.settle();
}

/// Ann misses her seal, and chains another payment on. Then the relays agree on an earlier date.
#[test]
fn a_payer_is_told_how_the_head_of_a_chain_was_settled_though_its_stamp_is_ahead_of_the_date() {
    let mut exchange = Exchange::new();
    exchange.wait_s(13 * 3600);
    exchange.lose(|_, to, _| to == handset(ANN));
    let first = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(1);
    let second = exchange.pay(ANN, CAT, 200);
    exchange.date_set_back = Duration::from_secs(12 * 3600);
    exchange.wait_s(600);
    exchange.heal();
    exchange.wait_s(3600);
    assert_eq!([first, second].map(|it| exchange.outcome(it)), [Some(Completed); 2]);
}

//! Only a true deadlock is bypassed.

use harrow_charter::SEATS;
use harrow_ledger::papers::{Record, Reports};
use harrow_ledger::rules::{FINISHING_ROUND, LAST_ROUND, Report};
use harrow_payments::message::Message;
use itertools::iproduct;

use super::{
    FOUR, HOUR_S, THREE, assert_ann_can_spend, balances, deadlock, half_steal, inquire, is_taken_up, show,
    submit_chain, try_to_bypass,
};
use crate::cheats::{order, signed_by};
use crate::clogging::{move_key, pay_after};
use crate::dead_witnesses::{kill, replace};
use crate::exchange::*;
use crate::stewards_word::exchange;

#[test]
fn a_deadlock_is_bypassed_with_a_relay_dead_wiped_or_replaced_before_or_after() {
    let mishaps: [fn(&mut Exchange); 3] = [
        |exchange| kill(exchange, &[6]),
        |exchange| exchange.restart_from(exchange.witnesses(ANN)[6], Default::default()),
        |exchange| replace(exchange, 6),
    ];
    for (mishap, is_before) in iproduct!(mishaps, [true, false]) {
        let (mut exchange, _) = pay_after(|exchange| {
            deadlock(exchange);
            exchange.heal();
            is_before.then(|| mishap(exchange));
            exchange.wait_s(HOUR_S);
        });
        (!is_before).then(|| mishap(&mut exchange));
        exchange.wait_s(HOUR_S);
        kill(&mut exchange, &[0]);
        assert_ann_can_spend(&mut exchange, LIMIT - 301);
    }
}

#[test]
fn a_handset_that_restarts_shows_its_bypass_to_a_ward_that_missed_it() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    deadlock(&mut exchange);
    move_key(&mut exchange, 1..=1);
    exchange.lose(|_, _, it| matches!(it, Message::Show { record: Record::Bypass(_) }));
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(HOUR_S);
    assert_eq!(exchange.balance(ANN), -300);
    exchange.heal();
    exchange.switch_on(handset(ANN));
    assert_ann_can_spend(&mut exchange, LIMIT - 300);
}

#[test]
fn a_cheat_can_bypass_four_numbers_for_each_move_and_no_more() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let split = |exchange: &mut Exchange, seq| {
        submit_chain(exchange, &[order(ANN, seq, BEN, 0)], FOUR);
        submit_chain(exchange, &[order(ANN, seq, DAN, 0)], THREE);
        try_to_bypass(exchange, seq)
    };
    assert!(!split(&mut exchange, 0));
    move_key(&mut exchange, 1..=1);
    assert!(try_to_bypass(&mut exchange, 0));
    assert_eq!([1, 2, 3, 4].map(|seq| split(&mut exchange, seq)), [true, true, true, false]);
    move_key(&mut exchange, 2..=2);
    exchange.restart_from(handset(ANN), Default::default());
    assert_ann_can_spend(&mut exchange, LIMIT);
}

/// Ann adds the votes of the first five seats up herself, and shows the certificate to nobody but Dan, who loses his
/// handset. So many of the five own to their votes, and the other seats report a rival's.
fn try_to_bypass_a_payment(moves: u32, honest_voters: usize) {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=moves);
    half_steal(&mut exchange, &[(DAN, 200)], &Vec::from_iter(0..honest_voters));
    half_steal(&mut exchange, &[(BEN, 300)], &Vec::from_iter(honest_voters..SEATS));
    exchange.lose(|from, _, _| from != GUEST);
    let certificate = signed_by(&exchange, order(ANN, 0, DAN, 200), 5);
    show(&mut exchange, &certificate, DAN);
    assert_eq!(exchange.balance(DAN), 200);
    exchange.switch_off(handset(DAN));
    let is_bypassed = try_to_bypass(&mut exchange, 0) || {
        inquire(&mut exchange, 0, FINISHING_ROUND);
        try_to_bypass(&mut exchange, 0)
    };
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(6 * HOUR_S);
    assert_eq!(exchange.balance(DAN), 200, "a completed payment has vanished");
    assert_eq!((balances(&exchange), is_bypassed), ([-200, 0, 0, 200], false));
}

#[test]
fn a_cheat_cannot_bypass_a_sound_payment_and_so_it_outlives_its_payees_handset() {
    try_to_bypass_a_payment(1, 5);
}

/// It takes a cheat and a lying witness. `journal/finishing.md` proves that no ward can tell which order to finish.
#[test]
#[should_panic(expected = "a completed payment has vanished")]
fn a_payment_outlives_its_payees_handset_though_one_of_its_voters_reports_a_rival() {
    try_to_bypass_a_payment(1, 4);
}

/// The sixteenth key can use up all the rounds itself.
#[test]
fn a_payment_outlives_its_payees_handset_though_its_payer_has_moved_fifteen_times() {
    try_to_bypass_a_payment(15, 5);
}

#[test]
fn a_ward_takes_no_bypass_that_is_forged_or_early_or_has_too_few_reports_or_a_sum_that_liars_made_up() {
    let mut exchange = exchange();
    let charter = exchange.charter.clone();
    let reports = |promised, seats, voters, is_forged: bool| {
        let mut reports = Reports::none(ANN, 0);
        for (seat, &relay) in charter.witnesses(ANN).iter().enumerate().take(seats) {
            let vote = (seat < voters).then_some((0, order(ANN, 0, BEN, LIMIT)));
            let key = if is_forged && seat == 0 { secret(ANN) } else { relay_secret(relay) };
            reports.sign(seat, Report { promised, vote, opener: 0 }, &key, &charter);
        }
        reports
    };
    let all = [
        reports(LAST_ROUND, SEATS, 0, true),
        reports(LAST_ROUND - 1, SEATS, 0, false),
        reports(LAST_ROUND, 4, 0, false),
        reports(LAST_ROUND, 6, 2, false),
        reports(LAST_ROUND, 6, 3, false),
    ];
    assert_eq!(all.map(|it| is_taken_up(&mut exchange, it)), [false, false, false, false, true]);
}

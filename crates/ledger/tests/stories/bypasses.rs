//! A number that a thief has deadlocked is bypassed under the next key, with the larger sum held back.

use harrow_base::RequestId;
use harrow_charter::keys::Secret;
use harrow_charter::{MemberId, SEATS};
use harrow_ledger::audit::closed_books;
use harrow_ledger::message::Message;
use harrow_ledger::papers::{Bypass, Certificate, Mark, Opening, Order, Record, Reports, Stamp, Submission};
use harrow_ledger::rules::{LAST_ROUND, Report};
use harrow_ledger::wallet::Outcome::{Completed, Refused};
use harrow_ledger::wallet::Waiting;
use itertools::iproduct;

use crate::cheats::{chain, order, signed_by};
use crate::clogging::{move_key, pay_after};
use crate::dead_witnesses::{half_pay, kill, replace, submit_only_to};
use crate::exchange::*;
use crate::stewards_word::exchange;

const HOUR_S: u64 = 3600;
const FOUR: &[usize] = &[3, 4, 5, 6];
const THREE: &[usize] = &[0, 1, 2];

/// The thief signs these as one chain from Ann's first number, and only these seats vote.
fn half_steal(exchange: &mut Exchange, payments: &[(MemberId, u64)], seats: &[usize]) {
    let orders = (0..).zip(payments).map(|(seq, &(payee, sum))| order(ANN, seq, payee, sum));
    submit_chain(exchange, &Vec::from_iter(orders), seats);
}

fn submit_chain(exchange: &mut Exchange, orders: &[Order], seats: &[usize]) {
    let submission = chain(exchange, orders);
    submit_only_to(exchange, &submission, seats);
}

/// Ben's 300 has four votes. Dan's 200 has three, and a certificate if two of the four have lied.
fn deadlock(exchange: &mut Exchange) -> Certificate {
    half_steal(exchange, &[(BEN, 300)], FOUR);
    half_steal(exchange, &[(DAN, 200)], THREE);
    signed_by(exchange, order(ANN, 0, DAN, 200), 5)
}

fn bypassed() -> (Exchange, Certificate) {
    let mut hidden = None;
    let (exchange, request) = pay_after(|exchange| hidden = Some(deadlock(exchange)));
    assert_eq!(exchange.outcome(request), Some(Completed));
    (exchange, hidden.unwrap())
}

fn show(exchange: &mut Exchange, certificate: &Certificate, to: MemberId) {
    exchange.say(GUEST, handset(to), Message::Show { record: Record::Certificate(certificate.clone()) });
    exchange.wait_s(60);
}

/// Those of Ann, Ben, Cat and Dan, by an audit that finds nothing.
fn balances(exchange: &Exchange) -> [i128; 4] {
    let audit = exchange.audit();
    assert_eq!(audit.findings, [""; 0]);
    [ANN, BEN, CAT, DAN].map(|member| audit.balances[&member])
}

fn assert_ann_can_spend(exchange: &mut Exchange, sum: u64) {
    let requests = [sum, 1].map(|sum| exchange.pay(ANN, CAT, sum));
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Some(Completed), Some(Refused)]);
}

fn waiting(exchange: &mut Exchange, request: RequestId) -> Option<Waiting> {
    exchange.payments(ANN).iter().find(|it| it.request == request).unwrap().waiting
}

#[test]
fn the_larger_sum_is_held_back_even_from_a_blank_handset_and_from_altered_firmware() {
    let (mut exchange, _) = bypassed();
    assert_eq!((balances(&exchange), exchange.balance(ANN)), ([-1, 0, 1, 0], -301));
    exchange.switch_off(handset(ANN));
    let greedy = order(ANN, 2, CAT, LIMIT - 300).sign(&exchange.moved_keys[&ANN], &exchange.charter);
    let submission = Submission::gather(&[greedy], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(600);
    assert_eq!(balances(&exchange), [-1, 0, 1, 0]);
    exchange.witnesses(ANN).into_iter().for_each(|witness| exchange.switch_on(witness));
    exchange.restart_from(handset(ANN), Default::default());
    assert_ann_can_spend(&mut exchange, LIMIT - 301);
}

#[test]
fn a_payment_that_two_liars_hid_outlives_the_bypass_and_weeks_of_closings() {
    let (mut exchange, hidden) = bypassed();
    for _ in 0..30 {
        exchange.pay(CAT, BEN, 0);
        exchange.wait_s(100);
    }
    assert_ann_can_spend(&mut exchange, LIMIT - 301);
    exchange.wait_s(8 * 24 * HOUR_S);
    let witness = exchange.witnesses(ANN)[0];
    assert_eq!(closed_books(&exchange.disks[&witness]).unwrap()[0].totals.account(ANN).open_from, 0);
    show(&mut exchange, &hidden, DAN);
    let spent = exchange.pay(DAN, BEN, LIMIT + 200);
    exchange.wait_s(3 * HOUR_S);
    let limit = i128::from(LIMIT);
    assert_eq!(exchange.outcome(spent), Some(Completed));
    assert_eq!(balances(&exchange), [100 - limit, limit + 200, limit - 300, -limit]);
    // The difference is free again.
    exchange.restart_from(handset(ANN), Default::default());
    assert_ann_can_spend(&mut exchange, 100);
}

#[test]
fn the_ward_fetches_a_certificate_that_only_its_payee_holds_before_that_till_can_be_lost() {
    let (mut exchange, _) = pay_after(|exchange| {
        let hidden = deadlock(exchange);
        exchange.lose(|from, _, _| from != GUEST);
        show(exchange, &hidden, DAN);
    });
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(3 * HOUR_S);
    assert_eq!((balances(&exchange), exchange.balance(DAN)), ([-201, 0, 1, 200], 200));
}

#[test]
fn a_blank_till_does_not_call_its_balance_checked_while_a_payment_to_it_is_undecided() {
    let (mut exchange, hidden) = bypassed();
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(6 * HOUR_S);
    assert!(!exchange.is_balance_checked(handset(DAN), DAN));
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(6 * HOUR_S);
    assert!(exchange.is_balance_checked(handset(DAN), DAN));
    assert_eq!((balances(&exchange)[3], exchange.balance(DAN)), (200, 200));
}

#[test]
fn a_deadlock_waits_for_a_new_key_and_the_members_own_payment_in_it_is_not_made_again() {
    let mut exchange = exchange();
    let own = half_pay(&mut exchange, FOUR);
    half_steal(&mut exchange, &[(DAN, 200)], THREE);
    exchange.heal();
    let next = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(waiting(&mut exchange, own), Some(Waiting::Steward));
    assert_eq!(Vec::from_iter(exchange.wallet(ANN).deadlocked()), [ANN]);
    move_key(&mut exchange, 1..=1);
    let backup = exchange.disks[&handset(ANN)].clone();
    for _ in 0..2 {
        exchange.restart_from(handset(ANN), backup.clone());
        exchange.wait_s(3 * HOUR_S);
        assert_eq!(
            (waiting(&mut exchange, own), exchange.outcome(next)),
            (Some(Waiting::Lapsed), Some(Completed))
        );
        assert_eq!((balances(&exchange), exchange.wallet(ANN).deadlocked().count()), ([-1, 0, 1, 0], 0));
    }
}

/// The second order of Ann's chain outlives the bypass of her first, and her handset must know it for its own.
#[test]
fn a_payment_that_was_chained_to_an_undecided_one_is_made_once() {
    let mut exchange = exchange();
    exchange.lose(|_, _, _| true);
    let requests = [(BEN, 300), (CAT, 7)].map(|(payee, sum)| exchange.pay(ANN, payee, sum));
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    let orders = [order(ANN, 0, BEN, 300), Order { all_receipted: false, ..order(ANN, 1, CAT, 7) }];
    submit_chain(&mut exchange, &orders, FOUR);
    half_steal(&mut exchange, &[(DAN, 200)], THREE);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [None, Some(Completed)]);
    assert_eq!(balances(&exchange), [-7, 0, 7, 0]);
}

/// A certificate holds a whole chain, so the votes at the numbers after a bypassed one must stand.
#[test]
fn two_whole_chains_are_bypassed_number_by_number() {
    let (mut exchange, request) = pay_after(|exchange| {
        half_steal(exchange, &[(BEN, 10), (BEN, 1), (BEN, 10), (BEN, 1)], FOUR);
        half_steal(exchange, &[(DAN, 2), (DAN, 20), (DAN, 2), (DAN, 20)], THREE);
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!((balances(&exchange), exchange.balance(ANN)), ([-1, 0, 1, 0], -61));
}

#[test]
fn an_account_that_has_more_held_back_than_it_has_still_refuses_and_pays_once_it_is_paid() {
    let (mut exchange, request) = pay_after(|exchange| {
        half_steal(exchange, &[(BEN, 1), (BEN, LIMIT - 1)], FOUR);
        half_steal(exchange, &[(DAN, 500), (DAN, 1)], THREE);
    });
    assert_eq!(exchange.outcome(request), Some(Refused));
    exchange.pay(CAT, ANN, 600);
    exchange.wait_s(600);
    assert_ann_can_spend(&mut exchange, 101);
    assert_eq!(balances(&exchange), [499, 0, -499, 0]);
}

/// The second of Ben's orders cannot be ruled out, and with Dan's sum held back it is not covered either.
#[test]
fn an_order_that_was_chained_to_an_undecided_one_is_finished_once_the_account_covers_it() {
    let (mut exchange, request) = pay_after(|exchange| {
        half_steal(exchange, &[(BEN, 1), (BEN, LIMIT - 1)], FOUR);
        half_steal(exchange, &[(DAN, 500)], THREE);
    });
    exchange.pay(CAT, ANN, 600);
    exchange.wait_s(3 * HOUR_S);
    let stolen = i128::from(LIMIT) - 1;
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(balances(&exchange), [599 - stolen, stolen, -599, 0]);
}

/// Reports cannot tell such a split from a race, but the papers can.
#[test]
fn a_split_between_marked_orders_that_were_chained_to_a_common_first_is_bypassed() {
    let (mut exchange, request) = pay_after(|exchange| {
        let first = order(ANN, 0, CAT, 5);
        for (payee, seats) in [(BEN, FOUR), (DAN, THREE)] {
            let mark = Some(Mark { is_guest: false, random: payee.0 });
            submit_chain(exchange, &[first, Order { mark, ..order(ANN, 1, payee, 100) }], seats);
        }
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!((balances(&exchange), exchange.balance(ANN)), ([-6, 0, 6, 0], -106));
}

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

/// Altered firmware opens the last round at a number, and shows the ward whatever reports that brings.
fn try_to_bypass(exchange: &mut Exchange, seq: u32, key: &Secret) -> bool {
    let (heard, witness) = (exchange.said.len(), exchange.witnesses(ANN)[0]);
    let opening = Opening::sign(ANN, seq, LAST_ROUND, 0, key, &exchange.charter);
    exchange.say(GUEST, witness, Message::Open { opening });
    exchange.wait_s(300);
    let reports = exchange.said[heard..].iter().rev().find_map(|(.., it)| match it {
        Message::Reported { reports } => Some(reports.clone()),
        _ => None,
    });
    reports.is_some_and(|reports| is_taken_up(exchange, reports))
}

fn is_taken_up(exchange: &mut Exchange, reports: Reports) -> bool {
    let (heard, witness) = (exchange.said.len(), exchange.witnesses(ANN)[0]);
    exchange.say(GUEST, witness, Message::Show { record: Record::Bypass(Bypass(reports)) });
    exchange.wait_s(60);
    exchange.said[heard..].iter().any(|(from, _, it)| *from == witness && matches!(it, Message::Show { .. }))
}

#[test]
fn a_copy_of_a_blank_handset_does_not_skip_the_number_at_which_its_request_is_undecided() {
    let mut exchange = exchange();
    move_key(&mut exchange, 1..=1);
    let pay_from_blank = |exchange: &mut Exchange, times| {
        exchange.heal();
        exchange.restart_from(handset(ANN), Default::default());
        for _ in 0..times {
            exchange.pay(ANN, CAT, 1);
            exchange.wait_s(80);
        }
    };
    exchange.lose(|_, _, _| true);
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, BEN, 300);
    let copy = exchange.disks[&handset(ANN)].clone();
    exchange.wait_s(1);
    pay_from_blank(&mut exchange, 20);
    exchange.lose(|_, _, it| {
        matches!(it, Message::Tour { step, .. } if step.prevotes.is_some() && step.tally.votes.len() == 4)
    });
    exchange.restart_from(handset(ANN), copy.clone());
    exchange.wait_s(HOUR_S);
    exchange.switch_off(handset(ANN));
    let key = exchange.moved_keys[&ANN].clone();
    assert!(try_to_bypass(&mut exchange, 20, &key));
    pay_from_blank(&mut exchange, 5);
    exchange.restart_from(handset(ANN), copy);
    exchange.wait_s(HOUR_S);
    assert_eq!(waiting(&mut exchange, request), Some(Waiting::Lapsed));
    assert_eq!(balances(&exchange), [-25, 0, 25, 0]);
}

#[test]
fn a_cheat_can_bypass_four_numbers_for_each_move_and_no_more() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    assert!(!try_to_bypass(&mut exchange, 0, &secret(ANN)));
    move_key(&mut exchange, 1..=1);
    let key = exchange.moved_keys[&ANN].clone();
    assert_eq!(
        [0, 1, 2, 3, 4].map(|seq| try_to_bypass(&mut exchange, seq, &key)),
        [true, true, true, true, false]
    );
    exchange.restart_from(handset(ANN), Default::default());
    assert_ann_can_spend(&mut exchange, LIMIT);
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

//! One request on several disks: backups, and devices that are still running, which take turns as Ann's handset.

use std::collections::BTreeSet;

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId, Time};
use harrow_charter::Address;
use harrow_ledger::papers::SaleNumber;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};
use harrow_payments::wallet::{PaidFor, Waiting, mark_as_restored};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::closing_the_books::{DAY_S, WEEK_S, trade};
use crate::exchange::*;
use crate::restarting_handsets::first_disk;

/// A handset that is out of reach, and still on.
struct Aside(Paused, Disk);

fn backup(exchange: &Exchange) -> Disk {
    exchange.copy_disk(ANN)
}

fn set_aside(exchange: &mut Exchange) -> Aside {
    Aside(exchange.pause(handset(ANN)), backup(exchange))
}

fn bring_back(exchange: &mut Exchange, Aside(machine, disk): Aside) {
    exchange.disks.insert(handset(ANN), disk);
    exchange.resume(machine);
}

fn cut_off(exchange: &mut Exchange) {
    exchange.mute(handset(ANN));
}

fn play_by_chance(seed: u64) {
    let (mut exchange, mut dice) = (Exchange::new(), Dice::seed_from_u64(seed));
    exchange.is_held_wanted = Some(true);
    let (mut requests, mut backups, mut others) = (Vec::new(), vec![Disk::new()], Vec::new());
    // A ward closes its books only if there is enough to drop.
    trade(&mut exchange, BEN, DAN);
    for step in 0..24 {
        match dice.random_range(0..20) {
            0..5 => {
                // An unmarked order is known by its sum, so some are alike.
                let sum = if dice.random() { 300 } else { 400 + step };
                requests.push((exchange.pay(ANN, CAT, sum), sum));
            }
            5 => requests.choose(&mut dice).iter().for_each(|it| exchange.release(ANN, it.0)),
            6..8 => backups.push(backup(&exchange)),
            8..11 => {
                backups.push(backup(&exchange));
                others.push(set_aside(&mut exchange));
                let mut disk = backups.choose(&mut dice).unwrap().clone();
                if dice.random() {
                    mark_as_restored(&mut disk).unwrap();
                }
                exchange.restart_from(handset(ANN), disk);
            }
            11..13 => {
                others.push(set_aside(&mut exchange));
                bring_back(&mut exchange, others.swap_remove(dice.random_range(0..others.len())));
            }
            13 => exchange.switch_on(handset(ANN)),
            14 => cut_off(&mut exchange),
            15 => exchange.lose(|_, to, _| to == handset(ANN)),
            16 => (0..8).for_each(|_| {
                exchange.pay(ANN, BEN, 1);
                exchange.wait_s(30);
            }),
            17 => {
                let handset = set_aside(&mut exchange);
                trade(&mut exchange, BEN, DAN);
                exchange.wait_s(WEEK_S);
                bring_back(&mut exchange, handset);
            }
            _ => exchange.heal(),
        }
        if let Some(&seconds) = [100, 1800].get(dice.random_range(0..4)) {
            exchange.wait_s(seconds);
        }
    }
    assert_each_ends_once(&mut exchange, (seed, dice), &requests, backups, others);
}

/// Every copy has a last turn.
fn assert_each_ends_once(
    exchange: &mut Exchange,
    (seed, mut dice): (u64, Dice),
    requests: &[(RequestId, u64)],
    mut backups: Vec<Disk>,
    mut others: Vec<Aside>,
) {
    exchange.heal();
    while !others.is_empty() || !backups.is_empty() {
        exchange.wait_s(2 * 3600);
        for payment in exchange.payments(ANN) {
            let has_ended = matches!(payment.waiting, None | Some(Waiting::Lapsed | Waiting::LapsedUnpaid));
            assert!(has_ended, "seed {seed}: {payment:?} hangs");
        }
        let turn = dice.random_range(0..others.len() + backups.len());
        match turn.checked_sub(others.len()) {
            None => bring_back(exchange, others.swap_remove(turn)),
            Some(turn) => exchange.restart_from(handset(ANN), backups.swap_remove(turn)),
        }
    }
    exchange.wait_s(2 * 3600);
    for sum in BTreeSet::from_iter(requests.iter().map(|(_, sum)| *sum)) {
        let outcomes = requests.iter().filter(|it| it.1 == sum).map(|it| exchange.outcome(it.0));
        let least = outcomes.clone().filter(|it| *it == Some(Completed)).count();
        let most = outcomes.filter(|it| !matches!(it, Some(Released | Refused))).count();
        let paid = exchange.takings(CAT).iter().filter(|it| it.amount == amount(sum)).count();
        assert!(
            (least..=most).contains(&paid),
            "seed {seed}: {sum} was paid {paid} times, for {least} to {most}"
        );
    }
}

/// The replacement finishes them one by one, within one stamp, so their certificates sort by chance.
#[test]
fn a_lost_handset_learns_how_its_chain_of_payments_was_finished() {
    for sum in 1..=3 {
        let mut exchange = Exchange::new();
        exchange.is_held_wanted = Some(false);
        exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
        let requests = [sum; 5].map(|sum| exchange.pay(ANN, CAT, sum));
        exchange.wait_s(600);
        let lost = set_aside(&mut exchange);
        exchange.heal();
        exchange.settle_from(ANN, Disk::new());
        bring_back(&mut exchange, lost);
        exchange.wait_s(7200);
        assert!(requests.iter().all(|&it| exchange.outcome(it).is_some()), "{sum}: it hangs");
        exchange.assert_asked_about(&requests[4..]);
    }
}

/// A blank handset has a request and is out of reach. A copy of its disk makes that payment, and then more.
fn paid_by_a_copy(exchange: &mut Exchange) -> (RequestId, Aside) {
    cut_off(exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(600);
    let request = exchange.pay(ANN, CAT, 500);
    let first = set_aside(exchange);
    exchange.heal();
    exchange.switch_on(handset(ANN));
    trade(exchange, ANN, BEN);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.notices.clear();
    (request, first)
}

fn assert_paid_once(exchange: &mut Exchange, request: RequestId) {
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_blank_handset_does_not_pay_again_what_a_copy_has_paid_in_books_that_are_closed() {
    let mut exchange = Exchange::new();
    let (request, first) = paid_by_a_copy(&mut exchange);
    exchange.wait_s(WEEK_S);
    bring_back(&mut exchange, first);
    assert_paid_once(&mut exchange, request);
}

/// Its own clock makes the request an hour old, and the books are closed on it.
#[test]
fn nor_if_its_clock_has_stood_still_meanwhile() {
    let mut exchange = Exchange::new();
    let (request, first) = paid_by_a_copy(&mut exchange);
    exchange.wait_s(WEEK_S);
    exchange.clock_lags.insert(handset(ANN), Duration::from_secs(WEEK_S));
    bring_back(&mut exchange, first);
    assert_paid_once(&mut exchange, request);
}

/// The payee would say, truly, that it was not paid. A witness that has copied the totals knows as much as any other.
#[test]
fn a_request_that_was_released_in_closed_books_is_not_paid_from_a_backup_whose_clock_has_stood_still() {
    let mut exchange = Exchange::new();
    cut_off(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 500);
    let early = backup(&exchange);
    exchange.release(ANN, request);
    exchange.settle();
    for _ in 0..2 {
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
    }
    exchange.restart_from(exchange.witnesses(ANN)[0], Disk::new());
    exchange.wait_s(3600);
    exchange.clock_lags.insert(handset(ANN), exchange.now.since(Time::from_secs(2000)));
    exchange.settle_from(ANN, early);
    assert_eq!((exchange.balance(CAT), exchange.outcome(request)), (0, Some(Released)));
}

#[test]
fn a_payment_on_a_blank_handset_is_made_however_long_its_ward_is_out_of_reach() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    trade(&mut exchange, ANN, BEN);
    cut_off(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(WEEK_S);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.assert_asked_about(&[]);
}

/// The device comes back after a week that neither its own clock nor, if a cheat has set it back, the date shows.
fn lose_a_week(exchange: &mut Exchange, device: Address, is_date_set_back: bool) {
    trade(exchange, BEN, DAN);
    exchange.wait_s(WEEK_S);
    exchange.clock_lags.insert(device, Duration::from_secs(WEEK_S));
    exchange.date_set_back = Duration::from_secs(if is_date_set_back { WEEK_S } else { 0 });
}

/// Cat's new till has been running for longer than the request seems old, and holds no certificate for it.
#[test]
fn a_blank_handset_does_not_pay_what_closed_books_bear_the_mark_of_though_the_payee_has_lost_its_disk() {
    let mut exchange = Exchange::new();
    let (_, first) = paid_by_a_copy(&mut exchange);
    exchange.restart_from(handset(CAT), Disk::new());
    lose_a_week(&mut exchange, handset(ANN), true);
    bring_back(&mut exchange, first);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
}

#[test]
fn nor_what_a_copy_has_released() {
    let mut exchange = Exchange::new();
    cut_off(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 500);
    let first = set_aside(&mut exchange);
    exchange.switch_on(handset(ANN));
    exchange.release(ANN, request);
    exchange.settle();
    trade(&mut exchange, ANN, BEN);
    lose_a_week(&mut exchange, handset(ANN), true);
    bring_back(&mut exchange, first);
    exchange.wait_s(4 * 3600);
    assert_eq!((exchange.balance(CAT), exchange.outcome(request)), (0, Some(Released)));
}

#[test]
fn a_guest_whose_clock_has_stood_still_does_not_pay_again_what_a_copy_has_paid() {
    for is_date_set_back in [false, true] {
        let mut exchange = Exchange::new();
        exchange.switch_on(GUEST);
        let request = exchange.pay_from(GUEST, ANN, CAT, 500);
        let first = exchange.pause(GUEST);
        exchange.switch_on(GUEST);
        exchange.wait_s(3600);
        exchange.switch_off(GUEST);
        trade(&mut exchange, ANN, BEN);
        lose_a_week(&mut exchange, GUEST, is_date_set_back);
        exchange.resume(first);
        exchange.wait_s(3600);
        exchange.date_set_back = Duration::ZERO;
        assert_paid_once(&mut exchange, request);
    }
}

/// It learns the date only after the payment has been keyed in.
#[test]
fn a_guest_whose_clock_is_a_week_slow_pays_though_the_books_are_closed() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    lose_a_week(&mut exchange, GUEST, true);
    exchange.switch_on(GUEST);
    let request = exchange.pay_from(GUEST, ANN, CAT, 500);
    exchange.date_set_back = Duration::ZERO;
    assert_paid_once(&mut exchange, request);
}

/// The closed books keep no such mark, and Cat has lost the certificate, so only the request's age is left to go by.
fn pay_on_a_backup_and_on_its_copy(is_date_set_back: bool) {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(WEEK_S);
    cut_off(&mut exchange);
    exchange.switch_on(handset(ANN));
    exchange.pay(ANN, CAT, 500);
    let first = set_aside(&mut exchange);
    exchange.heal();
    exchange.switch_on(handset(ANN));
    trade(&mut exchange, ANN, BEN);
    exchange.restart_from(handset(CAT), Disk::new());
    lose_a_week(&mut exchange, handset(ANN), is_date_set_back);
    bring_back(&mut exchange, first);
    exchange.wait_s(3600);
    exchange.date_set_back = Duration::ZERO;
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.balance(CAT), 500, "Cat was paid twice");
}

#[test]
fn a_restarted_handset_whose_clock_has_stood_still_does_not_pay_again_what_a_copy_has_paid() {
    pay_on_a_backup_and_on_its_copy(false);
}

#[test]
fn nor_if_a_cheat_has_set_the_date_back_as_far() {
    pay_on_a_backup_and_on_its_copy(true);
}

/// The question that it asked before the request was keyed in has been held up, and is answered after the copy has paid.
#[test]
fn history_that_was_not_searched_for_a_request_does_not_carry_it_past_any_number() {
    let mut exchange = Exchange::new();
    let (request, first) = paid_by_a_copy(&mut exchange);
    let is_early = |it: &Message| matches!(it, Message::AskHistory { query, .. } if query.ids.is_empty());
    let (.., question) = exchange.said.iter().find(|(.., it)| is_early(it)).unwrap().clone();
    bring_back(&mut exchange, first);
    exchange.said.clear();
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.say(handset(ANN), it, question.clone()));
    assert_paid_once(&mut exchange, request);
}

#[test]
fn no_two_liars_let_a_device_skip_an_order_that_it_has_asked_about() {
    for liars in [[0, 1], [1, 2], [0, 2], [3, 4], [5, 6]] {
        let mut exchange = Exchange::new();
        let (request, first) = paid_by_a_copy(&mut exchange);
        let seats = *exchange.charter.witnesses(ANN);
        liars.into_iter().for_each(|seat| exchange.start_lying(Address::Relay(seats[seat])));
        bring_back(&mut exchange, first);
        exchange.said.clear();
        assert_paid_once(&mut exchange, request);
    }
}

/// The older backup cannot sign the request, and learns from the payee and the sums that it was not paid.
#[test]
fn a_request_that_an_old_backup_has_released_is_not_paid_by_a_later_one() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(false);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 500);
    let older = backup(&exchange);
    exchange.lose(|_, _, it| is_claim(it));
    exchange.wait_s(60);
    let later = backup(&exchange);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.wait_s(2 * DAY_S);
    for disk in [older, later] {
        exchange.settle_from(ANN, disk);
        assert_eq!((exchange.balance(CAT), exchange.outcome(request)), (1, Some(Released)));
        exchange.assert_asked_about(&[request]);
        exchange.is_held_wanted = Some(true);
    }
}

/// Seed 15 found a handset that hung.
#[test]
fn a_request_ends_once_and_in_one_way_whichever_copies_of_the_disk_come_and_go() {
    [1, 15].into_iter().for_each(play_by_chance);
}

/// Ann's disk has seldom been borne out, so her large payments wait for summaries and are passed.
fn play_at_a_large_market(seed: u64) {
    let (mut exchange, mut dice) = (Exchange::with_market(150), Dice::seed_from_u64(seed));
    exchange.is_held_wanted = Some(true);
    let (mut requests, mut backups, mut others) =
        (Vec::new(), vec![Disk::new(), first_disk(ANN)], Vec::new());
    let is_routine_check = |it: &Message| matches!(it, Message::Ask { attempt, .. } if !attempt.is_urgent);
    exchange.scarcity_at_home = 0.55;
    exchange.lose(move |_, _, it| is_routine_check(it));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    for step in 0..30 {
        match dice.random_range(0..26) {
            0..9 => {
                let sum = [300, 300, 400 + step, LIMIT + 1, LIMIT + 2 + step][dice.random_range(0..5)];
                let paid_for = match dice.random_range(0..6) {
                    0 => PaidFor::Sale(SaleNumber(step | u64::from(dice.random::<bool>()) << 15)),
                    _ => PaidFor::Anything,
                };
                requests
                    .push((exchange.key_in(handset(ANN), purchase(ANN, CAT, sum, paid_for)).unwrap(), sum));
                backups.extend(dice.random_bool(0.4).then(|| backup(&exchange)));
            }
            9 => requests.choose(&mut dice).iter().for_each(|it| exchange.release(ANN, it.0)),
            10 => backups.push(backup(&exchange)),
            11..13 => {
                others.push(set_aside(&mut exchange));
                let mut disk = backups.choose(&mut dice).unwrap().clone();
                if dice.random_bool(0.2) {
                    mark_as_restored(&mut disk).unwrap();
                }
                exchange.restart_from(handset(ANN), disk);
            }
            13 => {
                others.push(set_aside(&mut exchange));
                bring_back(&mut exchange, others.swap_remove(dice.random_range(0..others.len())));
            }
            14..16 => exchange.switch_on(handset(ANN)),
            16 => exchange.lose(move |from, _, it| from == handset(ANN) || is_routine_check(it)),
            17 => exchange.lose(move |_, to, it| to == handset(ANN) || is_routine_check(it)),
            18 => (0..8).for_each(|_| {
                exchange.pay(ANN, BEN, 1);
                exchange.wait_s(30);
            }),
            19 => drop(exchange.pay(CAT, ANN, 5000)),
            20 => drop(exchange.pay(DAN, ANN, 700 + step)),
            21 => {
                let made = exchange.payments(ANN);
                let held =
                    Vec::from_iter(exchange.takings(ANN).into_iter().filter(|it| it.payer == DAN).cloned());
                if let Some(taking) = held.choose(&mut dice) {
                    let refund = purchase(ANN, DAN, taking.amount.hundredths(), PaidFor::Refund(taking.seq));
                    if made.iter().all(|it| it.purchase != refund) {
                        exchange.key_in(handset(ANN), refund).ok();
                    }
                }
            }
            22 => exchange.market = exchange.market.xor(Some(0.7)),
            23 if dice.random_bool(0.4) => {
                let handset = set_aside(&mut exchange);
                let market = exchange.market.take();
                trade(&mut exchange, BEN, VENDOR);
                exchange.wait_s(WEEK_S);
                exchange.market = market;
                bring_back(&mut exchange, handset);
            }
            _ => exchange.lose(move |_, _, it| is_routine_check(it)),
        }
        if let Some(&seconds) = [1, 100, 100, 1000].get(dice.random_range(0..6)) {
            exchange.wait_s(seconds);
        }
    }
    (exchange.market, exchange.scarcity_at_home) = (None, 0.0);
    assert_each_ends_once(&mut exchange, (seed, dice), &requests, backups, others);
    let refunds = Vec::from_iter(exchange.takings(DAN).iter().map(|it| it.amount));
    assert_eq!(BTreeSet::from_iter(&refunds).len(), refunds.len(), "seed {seed}: refunded twice");
}

#[test]
fn so_it_does_at_a_large_market_where_payments_pass_each_other() {
    [1, 3].into_iter().for_each(play_at_a_large_market);
}

/// After a search all five signers must name the same closed number, so the last has to catch up first.
#[test]
fn a_blank_handset_pays_though_two_witnesses_are_dead_and_a_third_has_missed_the_closing() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let [.., lagging, dead, also_dead, _] = exchange.witnesses(ANN);
    let away = exchange.pause(lagging);
    exchange.wait_s(WEEK_S);
    [dead, also_dead].into_iter().for_each(|it| exchange.switch_off(it));
    exchange.resume(away);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

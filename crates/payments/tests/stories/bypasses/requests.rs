//! The member's own requests at and after an undecided number.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_ledger::papers::{Bypass, Order, Record, Reports};
use harrow_ledger::rules::{LAST_ROUND, Report};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::{Waiting, mark_as_restored};

use super::{
    FOUR, HOUR_S, THREE, assert_ann_can_spend, balances, half_steal, is_taken_up, last_reports, submit_chain,
    waiting,
};
use crate::cheats::{order, signed_by};
use crate::clogging::move_key;
use crate::closing_the_books::{WEEK_S, trade};
use crate::dead_witnesses::{half_pay, stop_payments_at_four_votes, submissions};
use crate::exchange::*;
use crate::stewards_word::exchange;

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
    let backup = exchange.copy_disk(ANN);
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

/// One liar has voted for the thief's order too. That order wins Ann's first number, after her second has been finished.
#[test]
fn a_backup_does_not_repeat_a_chained_payment_that_was_finished_though_the_one_before_it_lost() {
    let mut exchange = exchange();
    exchange.lose(|_, _, _| true);
    let requests = [(BEN, 300), (CAT, 7)].map(|(payee, sum)| exchange.pay(ANN, payee, sum));
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    let backup = exchange.copy_disk(ANN);
    let orders = [order(ANN, 0, BEN, 300), Order { all_receipted: false, ..order(ANN, 1, CAT, 7) }];
    submit_chain(&mut exchange, &orders, &[4, 5, 6]);
    half_steal(&mut exchange, &[(DAN, 200)], &[0, 1, 2, 3]);
    let hidden = signed_by(&exchange, order(ANN, 0, DAN, 200), 5);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [None, Some(Completed)]);
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Show { record: Record::Certificate(hidden) });
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(3 * HOUR_S);
    assert_eq!((balances(&exchange)[2], exchange.outcome(requests[1])), (7, Some(Completed)));
}

/// Ann's request to pay Ben is undecided in a bypass of her second number, and her handset is off.
struct Undecided {
    exchange: Exchange,
    request: RequestId,
    backup: Disk,
    own: Order,
    stolen: Order,
}

impl Undecided {
    fn new(prepare: impl FnOnce(&mut Exchange)) -> Self {
        let mut exchange = exchange();
        exchange.pay(ANN, CAT, 1);
        exchange.wait_s(60);
        exchange
            .lose(|from, _, it| from == handset(ANN) && !matches!(it, Message::Open { .. }) && !is_claim(it));
        prepare(&mut exchange);
        let request = exchange.pay(ANN, BEN, 300);
        exchange.wait_s(600);
        exchange.switch_off(handset(ANN));
        let backup = exchange.copy_disk(ANN);
        let sent = submissions(&exchange).next_back().unwrap().batch.orders[0];
        assert_eq!((sent.seq, sent.amount()), (1, 300));
        exchange.heal();
        move_key(&mut exchange, 1..=1);
        let mut story = Self { exchange, request, backup, own: sent, stolen: order(ANN, 1, DAN, 200) };
        let reports = story.reports(3);
        assert!(is_taken_up(&mut story.exchange, reports));
        story
    }

    fn marked() -> Self {
        Self::new(|exchange| exchange.switch_on(handset(ANN)))
    }

    /// Four seats report the thief's order, and so many of the others Ann's.
    fn reports(&self, own_voters: usize) -> Reports {
        let (mut reports, charter) = (Reports::none(ANN, 1), &self.exchange.charter);
        for (seat, &relay) in charter.witnesses(ANN).iter().enumerate() {
            let vote = (seat < 4 + own_voters).then_some((0, if seat < 4 { self.stolen } else { self.own }));
            reports.sign(
                seat,
                Report { promised: LAST_ROUND, vote, opener: 0 },
                &relay_secret(relay),
                charter,
            );
        }
        reports
    }

    fn lapse(mut self) -> Self {
        self.exchange.switch_on(handset(ANN));
        self.exchange.wait_s(3 * HOUR_S);
        assert_eq!(waiting(&mut self.exchange, self.request), Some(Waiting::Lapsed));
        self
    }

    fn turn_up(&mut self, order: Order) {
        let record = Record::Certificate(signed_by(&self.exchange, order, 5));
        self.exchange.say(GUEST, self.exchange.witnesses(ANN)[0], Message::Show { record });
        self.exchange.wait_s(60);
    }

    fn assert_backup_pays_nothing(mut self) {
        self.exchange.restart_from(handset(ANN), self.backup);
        self.exchange.wait_s(3 * HOUR_S);
        assert_eq!(balances(&self.exchange)[1], 0, "it was paid after it had lapsed");
        assert_eq!(waiting(&mut self.exchange, self.request), Some(Waiting::Lapsed));
    }
}

#[test]
fn a_backup_does_not_make_a_payment_that_lapsed_in_a_bypass_once_its_rival_has_turned_up() {
    let mut story = Undecided::new(|_| {}).lapse();
    story.turn_up(story.stolen);
    story.assert_backup_pays_nothing();
}

#[test]
fn nor_does_it_make_one_that_was_marked() {
    let mut story = Undecided::marked().lapse();
    story.turn_up(story.stolen);
    story.assert_backup_pays_nothing();
}

/// One of her three voters lies, and the ward goes by the bypass that holds less back.
#[test]
fn nor_one_that_a_second_bypass_has_ruled_out() {
    let mut story = Undecided::marked().lapse();
    let reports = story.reports(2);
    assert!(is_taken_up(&mut story.exchange, reports));
    story.assert_backup_pays_nothing();
}

/// The request bears a takeover's mark, so its backup skips numbers, and trusts the closed books' filter.
#[test]
fn nor_one_whose_lapse_is_far_behind_or_in_closed_books() {
    for days in [0, 8] {
        let mut story = Undecided::new(|exchange| {
            let mut disk = exchange.copy_disk(ANN);
            mark_as_restored(&mut disk).unwrap();
            exchange.restart_from(handset(ANN), disk);
        });
        let began = story.exchange.now;
        let pay_on = |exchange: &mut Exchange, times| {
            for _ in 0..times {
                exchange.pay(ANN, CAT, 1);
                exchange.wait_s(100);
            }
        };
        // Another handset of hers pays first, so that the lapse is further on than a backup would walk.
        story.exchange.restart_from(handset(ANN), Disk::new());
        pay_on(&mut story.exchange, 15);
        story.exchange.restart_from(handset(ANN), story.backup.clone());
        story = story.lapse();
        pay_on(&mut story.exchange, 25);
        story.turn_up(story.stolen);
        story.exchange.switch_off(handset(ANN));
        story.exchange.wait_s(days * 24 * HOUR_S);
        // Its clock has stood still.
        story.exchange.clock_lags.insert(handset(ANN), story.exchange.now.since(began));
        story.exchange.restart_from(handset(ANN), story.backup);
        story.exchange.wait_s(3 * HOUR_S);
        assert_eq!(balances(&story.exchange)[1], 0, "it was paid after it had lapsed, {days} days on");
        assert_eq!(waiting(&mut story.exchange, story.request), Some(Waiting::Lapsed), "{days} days on");
    }
}

/// Ann's handset has yet to record the lapse when a backup pays her request, after so many payments of a guest's.
fn pay_an_undecided_request_from_a_backup(between: usize, then: impl Fn(&mut Exchange)) {
    let mut story = Undecided::marked();
    story.exchange.lose(|from, _, it| match it {
        Message::Submit { submission } => from == handset(ANN) && submission.batch.orders[0].seq > 1,
        _ => false,
    });
    story.exchange.switch_on(handset(ANN));
    story.exchange.wait_s(HOUR_S);
    assert_eq!(story.exchange.balance(ANN), -301);
    assert_eq!(waiting(&mut story.exchange, story.request), Some(Waiting::Unlocking));
    story.exchange.switch_off(handset(ANN));
    let later = story.exchange.copy_disk(ANN);
    story.exchange.heal();
    story.turn_up(story.stolen);
    story.exchange.switch_on(GUEST);
    for _ in 0..between {
        story.exchange.pay_from(GUEST, ANN, CAT, 1);
        story.exchange.wait_s(100);
    }
    story.exchange.switch_off(GUEST);
    for disk in [story.backup, later] {
        story.exchange.restart_from(handset(ANN), disk);
        story.exchange.wait_s(3 * HOUR_S);
        assert_eq!(balances(&story.exchange)[1], 300);
        assert_eq!(waiting(&mut story.exchange, story.request), None, "it has no outcome");
        then(&mut story.exchange);
    }
}

/// Until its lapse is on the ledger a backup could pay it, so the member must not take it to have ended.
#[test]
fn an_undecided_request_is_pending_until_its_lapse_is_certified_and_completes_if_a_backup_pays_it_first() {
    pay_an_undecided_request_from_a_backup(0, |_| {});
}

#[test]
fn it_completes_too_if_the_backup_paid_it_further_on_than_the_handset_would_walk() {
    pay_an_undecided_request_from_a_backup(20, |_| {});
}

#[test]
fn and_if_the_books_have_been_closed_on_that_payment() {
    pay_an_undecided_request_from_a_backup(0, |exchange| {
        trade(exchange, ANN, CAT);
        exchange.wait_s(WEEK_S);
    });
}

/// One of the three who voted for Ann's chain lies. The ward is shown a bypass with its vote, and her handset one without.
#[test]
fn two_different_bypasses_of_one_number_have_no_payment_made_twice() {
    let mut exchange = exchange();
    exchange.lose(|_, _, _| true);
    [(BEN, 300), (CAT, 7)].into_iter().for_each(|(payee, sum)| _ = exchange.pay(ANN, payee, sum));
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    let orders = [order(ANN, 0, BEN, 300), Order { all_receipted: false, ..order(ANN, 1, CAT, 7) }];
    submit_chain(&mut exchange, &orders, THREE);
    half_steal(&mut exchange, &[(DAN, 200)], FOUR);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    let (whole, denied) = (last_reports(&exchange, 0, None), last_reports(&exchange, 0, Some(0)));
    assert!(is_taken_up(&mut exchange, whole));
    exchange.switch_on(handset(ANN));
    exchange.say(GUEST, handset(ANN), Message::Show { record: Record::Bypass(Bypass(denied)) });
    exchange.wait_s(3 * HOUR_S);
    let [_, ben, cat, _] = balances(&exchange);
    assert_eq!((cat, exchange.balance(ANN)), (7, -207 - ben));
    assert_ann_can_spend(&mut exchange, LIMIT - 207 - ben as u64);
}

#[test]
fn a_copy_of_a_blank_handset_does_not_skip_the_number_at_which_its_request_is_undecided() {
    let mut exchange = exchange();
    exchange.is_held_wanted = Some(true);
    move_key(&mut exchange, 1..=1);
    let pay_from_blank = |exchange: &mut Exchange, times| {
        exchange.heal();
        exchange.restart_from(handset(ANN), Default::default());
        exchange.wait_s(10);
        for _ in 0..times {
            exchange.pay(ANN, CAT, 1);
            exchange.wait_s(80);
        }
    };
    exchange.lose(|_, _, _| true);
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, BEN, 300);
    let copy = exchange.copy_disk(ANN);
    exchange.wait_s(1);
    pay_from_blank(&mut exchange, 20);
    stop_payments_at_four_votes(&mut exchange);
    exchange.restart_from(handset(ANN), copy.clone());
    exchange.wait_s(HOUR_S);
    exchange.switch_off(handset(ANN));
    let reports = last_reports(&exchange, 20, None);
    assert!(is_taken_up(&mut exchange, reports));
    pay_from_blank(&mut exchange, 5);
    exchange.restart_from(handset(ANN), copy);
    exchange.wait_s(HOUR_S);
    assert_eq!(waiting(&mut exchange, request), Some(Waiting::Lapsed));
    exchange.assert_asked_about(&[request]);
    assert_eq!(balances(&exchange), [-25, 0, 25, 0]);
}

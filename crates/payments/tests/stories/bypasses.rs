//! A number that a thief has deadlocked is bypassed under the next key, with the larger sum held back.

use std::collections::BTreeMap;

use harrow_base::RequestId;
use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, MemberId, SEATS};
use harrow_ledger::audit::{certificates, chained_votes, closed_books, open_votes};
use harrow_ledger::papers::{
    Batch, Bypass, Certificate, Clearance, Grounds, Mark, Opening, Order, Record, Reports, Stamp, Submission,
};
use harrow_ledger::rules::{FINISHING_ROUND, LAST_ROUND, Report, Round};
use harrow_ledger::witness::make_room_for_prevotes;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};
use harrow_payments::wallet::{Waiting, mark_as_restored};
use itertools::{Itertools, iproduct};

use crate::cheats::{order, signed_by};
use crate::clogging::{move_key, pay_after};
use crate::closing_the_books::{WEEK_S, trade};
use crate::dead_witnesses::{
    clear_only_for, half_pay, kill, replace, stop_payments_at_four_votes, submissions, submit_only_to,
};
use crate::exchange::*;
use crate::forged_papers::prevotes_of;
use crate::stewards_word::exchange;

const HOUR_S: u64 = 3600;
const FOUR: &[usize] = &[3, 4, 5, 6];
const THREE: &[usize] = &[0, 1, 2];

/// The thief signs these as one chain from Ann's first number, and only these seats vote.
fn half_steal(exchange: &mut Exchange, payments: &[(MemberId, u64)], seats: &[usize]) {
    let orders = (0..).zip(payments).map(|(seq, &(payee, sum))| order(ANN, seq, payee, sum));
    submit_chain(exchange, &Vec::from_iter(orders), seats);
}

pub fn anns_key(exchange: &Exchange) -> Secret {
    exchange.moved_keys.get(&ANN).cloned().unwrap_or(secret(ANN))
}

fn submit_chain(exchange: &mut Exchange, orders: &[Order], seats: &[usize]) {
    let signed = orders[0].sign_with(&orders[1..], &anns_key(exchange), &exchange.charter);
    let submission = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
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
    assert_eq!(closed_books(&exchange.disks[&witness]).unwrap()[0].totals().account(ANN).next, 0);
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

/// Her handset has gone past the number, and nothing tells it of the certificate.
#[test]
fn a_handset_frees_the_difference_when_the_smaller_payment_turns_up() {
    let (mut exchange, hidden) = bypassed();
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(balances(&exchange)[0], -201);
    assert_eq!(exchange.balance(ANN), -201, "it still counts the larger sum");
}

#[test]
fn and_so_does_one_that_passed_the_bypass_by_the_history() {
    let (mut exchange, hidden) = bypassed();
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(HOUR_S);
    show(&mut exchange, &hidden, DAN);
    exchange.wait_s(48 * HOUR_S);
    assert_eq!(exchange.balance(ANN), -201);
    assert_ann_can_spend(&mut exchange, LIMIT - 201);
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

/// One liar has voted for the thief's order too. That order wins Ann's first number, after her second has been finished.
#[test]
fn a_backup_does_not_repeat_a_chained_payment_that_was_finished_though_the_one_before_it_lost() {
    let mut exchange = exchange();
    exchange.lose(|_, _, _| true);
    let requests = [(BEN, 300), (CAT, 7)].map(|(payee, sum)| exchange.pay(ANN, payee, sum));
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    let backup = exchange.disks[&handset(ANN)].clone();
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
        let backup = exchange.disks[&handset(ANN)].clone();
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
            let mut disk = exchange.disks[&handset(ANN)].clone();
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
    let later = story.exchange.disks[&handset(ANN)].clone();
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

/// Dan's chain may have a certificate, and then only these votes keep its later numbers from getting a second.
#[test]
fn witnesses_that_are_put_back_in_turn_take_up_the_votes_that_were_chained_to_an_undecided_order() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let (witnesses, old) = (exchange.witnesses(ANN), exchange.disks.clone());
    half_steal(&mut exchange, &[(DAN, 1), (DAN, LIMIT - 2), (DAN, 1)], FOUR);
    half_steal(&mut exchange, &[(BEN, 300)], THREE);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    assert!(try_to_bypass(&mut exchange, 0));
    for witness in FOUR.iter().map(|&seat| witnesses[seat]) {
        exchange.restart_from(witness, old[&witness].clone());
        exchange.wait_s(HOUR_S);
        let disk = &exchange.disks[&witness];
        assert_eq!(open_votes(disk).unwrap(), [(0, order(ANN, 1, DAN, LIMIT - 2))]);
        assert_eq!(chained_votes(disk).unwrap(), [order(ANN, 2, DAN, 1)]);
    }
}

/// Ann's ward has been shown two takings of 100 from another ward, four days apart. Once it has dropped the first, it can
/// prove only 100 to a peer. The `theft` comes before that, and then each of its four voters loses its disk in turn.
fn votes_after_takings_were_closed_on(theft: impl Fn(&mut Exchange), kept: Order) {
    for is_wiped in [false, true] {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        let (witnesses, old) = (exchange.witnesses(ANN), exchange.disks.clone());
        // A ward closes its books only when there is enough to drop.
        for _ in 0..40 {
            exchange.pay(BEN, VENDOR, 5);
            exchange.wait_s(100);
        }
        for wait_s in [HOUR_S, 4 * 24 * HOUR_S] {
            exchange.wait_s(wait_s);
            exchange.pay(VENDOR, ANN, 100);
            exchange.wait_s(600);
            let taking = exchange.said.iter().rev().find_map(|(.., it)| match it {
                Message::Show { record: Record::Certificate(it) } | Message::Cry { certificate: it, .. } => {
                    Some(it.clone()).filter(|it| it.batch.orders[0].payer == VENDOR)
                }
                _ => None,
            });
            exchange.say(GUEST, witnesses[0], Message::Show { record: Record::Certificate(taking.unwrap()) });
        }
        exchange.wait_s(600);
        theft(&mut exchange);
        exchange.heal();
        exchange.wait_s(3 * 24 * HOUR_S);
        let held = certificates(&exchange.disks[&witnesses[0]]).unwrap();
        assert_eq!(held.iter().filter(|it| it.batch.orders[0].payer == VENDOR).count(), 1);
        for witness in FOUR.iter().map(|&seat| witnesses[seat]) {
            exchange.restart_from(witness, if is_wiped { Default::default() } else { old[&witness].clone() });
            exchange.wait_s(HOUR_S);
            assert!(exchange.is_awake(witness));
            assert_eq!(open_votes(&exchange.disks[&witness]).unwrap(), [(0, kept)], "wiped: {is_wiped}");
        }
    }
}

#[test]
fn a_waking_witness_takes_up_a_chained_vote_though_a_closing_has_dropped_the_takings_that_covered_it() {
    let theft = |exchange: &mut Exchange| {
        half_steal(exchange, &[(DAN, 1), (DAN, LIMIT + 199)], FOUR);
        half_steal(exchange, &[(BEN, 300)], THREE);
        move_key(exchange, 1..=1);
        assert!(try_to_bypass(exchange, 0));
    };
    votes_after_takings_were_closed_on(theft, order(ANN, 1, DAN, LIMIT + 199));
}

#[test]
fn a_waking_witness_takes_up_an_ordinary_vote_though_a_closing_has_dropped_the_takings_that_covered_it() {
    let theft = |exchange: &mut Exchange| half_steal(exchange, &[(DAN, LIMIT + 200)], FOUR);
    votes_after_takings_were_closed_on(theft, order(ANN, 0, DAN, LIMIT + 200));
}

/// No witness voted for the last order of the thief's chain, but it is on the paper that they keep for the one before.
#[test]
fn witnesses_that_restart_take_up_no_chained_order_that_the_account_never_covered() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    half_steal(&mut exchange, &[(DAN, 400), (DAN, 1), (DAN, LIMIT - 400)], FOUR);
    half_steal(&mut exchange, &[(BEN, 300)], THREE);
    assert!(try_to_bypass(&mut exchange, 0));
    for &seat in THREE {
        exchange.switch_on(exchange.witnesses(ANN)[seat]);
        exchange.wait_s(600);
    }
    move_key(&mut exchange, 2..=2);
    exchange.restart_from(handset(ANN), Default::default());
    assert_ann_can_spend(&mut exchange, LIMIT - 401);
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
            let mark = Some(Mark::new(payee.0));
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

/// Altered firmware opens a round at a number, under Ann's present key.
pub fn inquire(exchange: &mut Exchange, seq: u32, round: Round) -> Option<Reports> {
    let (heard, witness) = (exchange.said.len(), exchange.witnesses(ANN)[0]);
    let opening = Opening::sign(ANN, seq, round, 0, &anns_key(exchange), &exchange.charter);
    exchange.say(GUEST, witness, Message::Open { opening });
    exchange.wait_s(300);
    exchange.said[heard..].iter().rev().find_map(|(.., it)| match it {
        Message::Reported { reports } => Some(reports.clone()),
        _ => None,
    })
}

/// A ballot for round 1, on seven reports that show no vote.
pub fn first_ballot(exchange: &Exchange, order: Order) -> Submission {
    let mut reports = Reports::none(ANN, order.seq);
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate() {
        reports.sign(
            seat,
            Report { promised: 1, vote: None, opener: 0 },
            &relay_secret(relay),
            &exchange.charter,
        );
    }
    ballot(exchange, 1, order, Grounds { reports, clearance: None })
}

/// What it submits for that round.
pub fn ballot(exchange: &Exchange, round: Round, order: Order, grounds: Grounds) -> Submission {
    let (ward, stamp) = (exchange.charter.member(ANN).ward, Stamp::at(exchange.now));
    Submission {
        batch: Batch { ward, stamp, round, orders: vec![order] },
        signature: anns_key(exchange).sign(&order.claim(round, &exchange.charter).message),
        grounds: Some(grounds.into()),
        prevotes: None,
    }
}

/// It shows these seats how the votes stand, and opens the last round.
pub fn open_last_round(exchange: &mut Exchange, seq: u32, seats: &[usize]) -> Option<Reports> {
    exchange.heal();
    let reports = inquire(exchange, seq, 1)?;
    for &seat in seats {
        exchange.say(GUEST, exchange.witnesses(ANN)[seat], Message::Reported { reports: reports.clone() });
    }
    inquire(exchange, seq, LAST_ROUND)
}

fn try_to_bypass(exchange: &mut Exchange, seq: u32) -> bool {
    open_last_round(exchange, seq, &[FOUR, THREE].concat()).is_some_and(|it| is_taken_up(exchange, it))
}

/// What the witnesses would report on the last round, if that `liar` denied its vote.
fn last_reports(exchange: &Exchange, seq: u32, liar: Option<usize>) -> Reports {
    let (mut reports, liar) = (Reports::none(ANN, seq), liar.map(|it| exchange.witnesses(ANN)[it]));
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate() {
        let witness = Address::Relay(relay);
        let vote = open_votes(&exchange.disks[&witness]).unwrap().pop().filter(|_| Some(witness) != liar);
        let report = Report { promised: LAST_ROUND, vote, opener: 0 };
        reports.sign(seat, report, &relay_secret(relay), &exchange.charter);
    }
    reports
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
    assert_eq!(balances(&exchange), [-25, 0, 25, 0]);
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

/// See `journal/bugs/27-a-thief-locks-an-account.md`.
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

/// Five sound witnesses have voted for Ann's 200 to Dan. He takes the certificate and loses his handset, and she cheats.
fn assert_outlives_dans_handset(exchange: &mut Exchange, cheat: impl FnOnce(&mut Exchange)) {
    exchange.lose(|from, _, _| from != GUEST);
    show(exchange, &signed_by(exchange, order(ANN, 0, DAN, 200), 5), DAN);
    assert_eq!(exchange.balance(DAN), 200);
    exchange.switch_off(handset(DAN));
    exchange.heal();
    cheat(exchange);
    let is_bypassed = try_to_bypass(exchange, 0);
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(3 * 24 * HOUR_S);
    assert_eq!((exchange.balance(DAN), is_bypassed), (200, false), "a completed payment has vanished");
}

/// Forged cause, shown to these seats alone, makes them promise as altered firmware would.
fn promise_the_last_round(exchange: &mut Exchange, seats: &[usize]) {
    let opening = Opening::sign(ANN, 0, LAST_ROUND, 0, &anns_key(exchange), &exchange.charter);
    let (reports, witnesses) = (last_reports(exchange, 0, None), exchange.witnesses(ANN));
    exchange.lose(|from, _, _| from != GUEST);
    for &seat in seats {
        exchange.say(GUEST, witnesses[seat], Message::Reported { reports: reports.clone() });
        exchange.say(GUEST, witnesses[seat], Message::Open { opening });
    }
    exchange.wait_s(1);
    exchange.heal();
}

#[test]
fn witnesses_that_restart_do_not_promise_the_last_round_on_the_word_of_liars() {
    for liars in [&[6][..], &[5, 6]] {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        half_steal(&mut exchange, &[(DAN, 200)], &[0, 1, 2, 3, 4]);
        let witnesses = exchange.witnesses(ANN);
        assert_outlives_dans_handset(&mut exchange, |exchange| {
            promise_the_last_round(exchange, liars);
            // Two seats are away, so that the liars are among the four that are asked.
            for witness in [3, 4].map(|seat| witnesses[seat]) {
                let away = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
                exchange.switch_on(witness);
                exchange.wait_s(120);
                away.into_iter().for_each(|it| exchange.resume(it));
                exchange.wait_s(120);
                assert!(exchange.is_awake(witness));
            }
        });
    }
}

/// One of the three who voted against Dan's 200 is wiped, and sides with the four. So these seats can vote for it in `round`.
fn end_split(exchange: &mut Exchange, round: Round, voters: &[usize]) {
    exchange.restart_from(exchange.witnesses(ANN)[6], Default::default());
    exchange.wait_s(600);
    // An inquiry that is repeated may leave two seats out.
    let reports = (0..10).find_map(|_| inquire(exchange, 0, round).filter(|it| it.by_seat.len() == SEATS));
    let grounds = Grounds { reports: reports.unwrap(), clearance: None };
    let ballot = ballot(exchange, round, order(ANN, 0, DAN, 200), grounds);
    clear_only_for(exchange, &ballot, [0, 1, 2, 3, 4], voters);
}

fn split_four_to_three(exchange: &mut Exchange) {
    half_steal(exchange, &[(DAN, 200)], &[0, 1, 2, 3]);
    half_steal(exchange, &[(BEN, 300)], &[4, 5, 6]);
    exchange.heal();
}

#[test]
fn reports_of_a_split_are_no_cause_to_witnesses_that_have_voted_since() {
    let rounds = [(1, 1, 2), (1, 2, 2), (15, FINISHING_ROUND, FINISHING_ROUND)];
    for ((moves, reported_in, voted_in), is_shown_first) in iproduct!(rounds, [false, true]) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=moves);
        split_four_to_three(&mut exchange);
        let reports = inquire(&mut exchange, 0, reported_in).unwrap();
        let show_cause = |exchange: &mut Exchange| {
            for witness in exchange.witnesses(ANN) {
                exchange.say(GUEST, witness, Message::Reported { reports: reports.clone() });
            }
        };
        is_shown_first.then(|| show_cause(&mut exchange));
        end_split(&mut exchange, voted_in, &[0, 1, 2, 3, 4]);
        assert_outlives_dans_handset(&mut exchange, |exchange| {
            _ = (!is_shown_first).then(|| show_cause(exchange))
        });
    }
}

/// Ann's handset has set out to bypass the number when another device ends the split, and leaves its round half done.
#[test]
fn a_handset_whose_cause_has_gone_out_of_date_still_pays() {
    for voters in 1..=5 {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        split_four_to_three(&mut exchange);
        exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Reported { .. }));
        exchange.restart_from(handset(ANN), Default::default());
        exchange.wait_s(HOUR_S);
        let is_last = |it: &Message| matches!(it, Message::Open { opening } if opening.round == LAST_ROUND);
        assert!(exchange.said.iter().any(|(.., it)| is_last(it)));
        let away = exchange.pause(handset(ANN));
        end_split(&mut exchange, 4100, &Vec::from_iter(0..voters));
        exchange.heal();
        exchange.resume(away);
        let request = exchange.pay(ANN, CAT, 1);
        exchange.wait_s(3 * HOUR_S);
        assert_eq!(exchange.outcome(request), Some(Completed), "{voters} voters");
    }
}

/// What one seat reports when round 2 is opened.
fn promised_by(exchange: &mut Exchange, seat: usize) -> Round {
    let opening = Opening::sign(ANN, 0, 2, seat as u32, &anns_key(exchange), &exchange.charter);
    let (heard, witness) = (exchange.said.len(), exchange.witnesses(ANN)[seat]);
    exchange.lose(|from, _, _| from != GUEST);
    exchange.say(GUEST, witness, Message::Open { opening });
    exchange.wait_s(60);
    let report = exchange.said[heard..].iter().find_map(|(.., it)| match it {
        Message::Inquiry { reports, .. } => reports.clone()?.to_vec().pop(),
        _ => None,
    });
    report.unwrap().promised
}

/// Ann opens round 1 at four seats. When the others restart, she poses as a peer and hands each an opening of the last
/// round. The two openings have one name, which takes a few thousand signatures.
#[test]
fn a_waking_witness_does_not_promise_the_last_round_for_an_opening_that_is_named_like_a_peers() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    half_steal(&mut exchange, &[(DAN, 200)], &[0, 1, 2, 3, 4]);
    let (key, witnesses) = (anns_key(&exchange), exchange.witnesses(ANN));
    let sign = |round, opener| Opening::sign(ANN, 0, round, opener, &key, &exchange.charter);
    let name = |it: &Opening| blake3::hash(&it.signature.0).as_bytes()[..3].to_vec();
    let firsts = BTreeMap::from_iter((0..4096).map(|opener| sign(1, opener)).map(|it| (name(&it), it)));
    let mut lasts = (0..).map(|opener| sign(LAST_ROUND, opener));
    let (first, last) = lasts.find_map(|it| Some((*firsts.get(&name(&it))?, it))).unwrap();
    exchange.lose(|from, _, _| from != GUEST);
    for &witness in &witnesses[..4] {
        exchange.say(GUEST, witness, Message::Open { opening: first });
    }
    exchange.wait_s(1);
    exchange.lose(move |_, _, it| *it == Message::Open { opening: first });
    for &witness in &witnesses[4..] {
        exchange.switch_on(witness);
        exchange.wait_s(5);
        exchange.say(witnesses[0], witness, Message::Open { opening: last });
        exchange.wait_s(300);
        assert!(exchange.is_awake(witness));
    }
    assert_eq!([4, 5, 6].map(|seat| promised_by(&mut exchange, seat)), [2; 3]);
    assert!(!try_to_bypass(&mut exchange, 0));
}

#[test]
fn a_waking_witness_takes_up_its_peers_promise_of_the_last_round() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    deadlock(&mut exchange);
    open_last_round(&mut exchange, 0, &[0, 1, 2, 3, 4, 5]);
    exchange.switch_on(exchange.witnesses(ANN)[6]);
    exchange.wait_s(300);
    assert_eq!(promised_by(&mut exchange, 6), LAST_ROUND);
}

/// It may have been the fifth of a bypass, and asks only four of its six peers at first.
#[test]
fn a_waking_witness_asks_all_its_peers_if_too_few_have_listed_that_promise() {
    for others in (0..6).combinations(4) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        // With no votes, which would be another reason to ask them all.
        promise_the_last_round(&mut exchange, &others);
        exchange.switch_on(exchange.witnesses(ANN)[6]);
        exchange.wait_s(300);
        assert_eq!(promised_by(&mut exchange, 6), LAST_ROUND, "{others:?}");
    }
}

/// The thief's order is finished if five have voted for it, and otherwise the number is bypassed.
#[test]
fn a_key_with_no_rounds_left_pays_however_many_have_voted_for_a_thiefs_order() {
    for (voters, round) in iproduct!(0..=SEATS, [FINISHING_ROUND - 1, FINISHING_ROUND]) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=15);
        half_steal(&mut exchange, &[(DAN, 200)], &Vec::from_iter(0..voters));
        exchange.heal();
        inquire(&mut exchange, 0, round);
        move_key(&mut exchange, 16..=16);
        // The first try is broken off by a restart.
        exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Submit { .. }));
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(HOUR_S);
        exchange.heal();
        exchange.switch_on(handset(ANN));
        assert_ann_can_spend(&mut exchange, LIMIT - if voters >= 3 { 200 } else { 0 });
        assert_eq!(balances(&exchange)[3], if voters >= 5 { 200 } else { 0 }, "{voters} voters");
    }
}

#[test]
fn a_new_key_pays_with_a_relay_dead_wherever_a_thief_has_opened_the_last_round() {
    for (is_split, seats) in iproduct!([false, true], 1..SEATS) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        is_split.then(|| deadlock(&mut exchange));
        open_last_round(&mut exchange, 0, &Vec::from_iter(0..seats));
        move_key(&mut exchange, 2..=2);
        kill(&mut exchange, &[6]);
        exchange.restart_from(handset(ANN), Default::default());
        assert_ann_can_spend(&mut exchange, LIMIT - 300 * u64::from(is_split));
    }
}

#[test]
fn the_ward_goes_on_asking_a_payee_of_another_ward_who_was_away_when_the_number_was_bypassed() {
    let mut away = None;
    let (mut exchange, _) = pay_after(|exchange| {
        half_steal(exchange, &[(BEN, 300)], FOUR);
        half_steal(exchange, &[(VENDOR, 200)], THREE);
        exchange.lose(|from, _, _| from != GUEST);
        show(exchange, &signed_by(exchange, order(ANN, 0, VENDOR, 200), 5), VENDOR);
        away = Some(exchange.pause(handset(VENDOR)));
    });
    exchange.resume(away.unwrap());
    exchange.wait_s(24 * HOUR_S);
    assert_eq!(balances(&exchange), [-201, 0, 1, 0]);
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

/// For a marked payment of Ann's: the round, the payee and sum, and the seats.
type OldVote = (Round, MemberId, u64, &'static [usize]);

/// Leaves the locks and papers of a version that had no prevotes, and upgrades the ward.
fn upgrade_with_votes(exchange: &mut Exchange, votes: &[OldVote]) {
    let (ward, witnesses) = (exchange.charter.member(ANN).ward, exchange.witnesses(ANN));
    for &(round, payee, sum, seats) in votes {
        let order = Order { mark: Some(Mark::new(payee.0)), ..order(ANN, 0, payee, sum) };
        let batch = Batch { ward, stamp: Stamp::at(exchange.now), round, orders: vec![order] };
        let (paper, signature) =
            (batch.reference(), secret(ANN).sign(&order.claim(round, &exchange.charter).message));
        let lock = (0_u32, (round, vec![(round, order)]), vec![paper], (0_u8, 0_u8, batch.stamp));
        let mut writes = Writes::default();
        Table::new(0x11).put(&mut writes, &(ward, ANN), &lock);
        Table::new(0x12).put(&mut writes, &(ward, paper), &(0_u8, batch, signature, 0_u8));
        let mut rows = Disk::new();
        writes.apply_to(&mut rows);
        make_room_for_prevotes(&mut rows).unwrap();
        seats.iter().for_each(|&seat| exchange.disks.get_mut(&witnesses[seat]).unwrap().extend(rows.clone()));
    }
    witnesses.into_iter().for_each(|witness| exchange.switch_on(witness));
    exchange.switch_on(handset(ANN));
}

/// Honest copies of a handset could leave each of these, and that version could settle them.
#[test]
fn a_split_from_before_there_were_prevotes_is_shown_and_a_new_key_bypasses_it() {
    let splits: [&[OldVote]; 5] = [
        &[(0, BEN, 300, FOUR), (0, DAN, 200, THREE)],
        &[(0, BEN, 300, &[3, 4, 5]), (0, DAN, 200, THREE)],
        &[(0, BEN, 300, &[3, 4]), (1, BEN, 300, &[5, 6]), (0, DAN, 200, THREE)],
        &[(1, BEN, 300, FOUR), (0, DAN, 200, THREE)],
        &[(2, BEN, 300, FOUR), (1, DAN, 200, THREE)],
    ];
    splits.into_iter().for_each(assert_is_shown_and_bypassed);
}

#[test]
fn so_is_one_in_which_neither_order_has_three_votes_in_one_round() {
    assert_is_shown_and_bypassed(&[
        (0, BEN, 300, &[0, 1]),
        (0, DAN, 200, &[2, 3]),
        (1, BEN, 300, &[4]),
        (2, DAN, 200, &[5]),
    ]);
    assert_is_shown_and_bypassed(&[(0, BEN, 300, &[0, 1]), (1, BEN, 300, &[2]), (2, DAN, 200, &[3, 4, 5])]);
}

/// Rounds that were left half done give each of two orders three votes. For ten minutes no paper gets through.
#[test]
fn such_a_split_is_settled_and_not_bypassed_if_its_latest_vote_has_a_clearance() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    half_steal(&mut exchange, &[(DAN, 200)], &[0, 1]);
    let (prevoters, mut bens_clearance) = ([2, 3, 4, 5, 6], None);
    for (round, payee, sum, voters) in [(1, BEN, 300, &[2, 3][..]), (2, DAN, 200, &[4]), (3, BEN, 300, &[5])]
    {
        exchange.heal();
        let reports = inquire(&mut exchange, 0, round).unwrap();
        let grounds = Grounds { reports, clearance: bens_clearance.take_if(|_| payee == BEN) };
        let ballot = ballot(&exchange, round, order(ANN, 0, payee, sum), grounds);
        clear_only_for(&mut exchange, &ballot, prevoters, voters);
        let prevotes = prevotes_of(&exchange, &ballot.batch, &prevoters);
        bens_clearance.get_or_insert(Clearance { batch: ballot.batch, prevotes });
    }
    exchange.lose(|_, _, it| matches!(it, Message::Paper { .. }));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(600);
    assert!(exchange.said.iter().any(|(.., it)| matches!(it, Message::WantPaper { round: 3, .. })));
    exchange.heal();
    exchange.wait_s(3 * HOUR_S);
    let [ann, ..] = balances(&exchange);
    assert!([-200, -300].contains(&ann), "neither order was finished");
    assert_ann_can_spend(&mut exchange, LIMIT - ann.unsigned_abs() as u64);
}

fn assert_is_shown_and_bypassed(votes: &[OldVote]) {
    let mut exchange = exchange();
    upgrade_with_votes(&mut exchange, votes);
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(waiting(&mut exchange, request), Some(Waiting::Steward), "no deadlock is shown: {votes:?}");
    assert_eq!(Vec::from_iter(exchange.wallet(ANN).deadlocked()), [ANN]);
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_ann_can_spend(&mut exchange, LIMIT - 300);
}

#[test]
fn one_of_three_to_two_is_settled_once_all_seven_answer() {
    let mut exchange = exchange();
    upgrade_with_votes(&mut exchange, &[(0, BEN, 300, &[3, 4]), (0, DAN, 200, THREE)]);
    kill(&mut exchange, &[5, 6]);
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * HOUR_S);
    assert_eq!(exchange.wallet(ANN).deadlocked().count(), 0);
    exchange.witnesses(ANN)[5..].iter().for_each(|&witness| exchange.switch_on(witness));
    exchange.wait_s(3 * HOUR_S);
    assert_eq!((exchange.outcome(request), balances(&exchange)), (Some(Completed), [-201, 0, 1, 200]));
}

/// Ann's own handset shows its cause to these seats only, and is switched off.
fn with_last_promises(promisers: &[usize]) -> Exchange {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    split_four_to_three(&mut exchange);
    let promisers = Vec::from_iter(promisers.iter().map(|&seat| exchange.witnesses(ANN)[seat]));
    exchange.lose(move |from, to, it| {
        let Message::Reported { reports } = it else { return false };
        from == handset(ANN) && !promisers.contains(&to)
            || to == handset(ANN) && reports.by_seat.values().any(|it| it.promised == LAST_ROUND)
    });
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(HOUR_S);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange
}

/// One of the smaller side is wiped, which ends the split.
fn wipe_seat_6(exchange: &mut Exchange) {
    exchange.restart_from(exchange.witnesses(ANN)[6], Default::default());
    exchange.wait_s(HOUR_S);
}

fn pays_without(exchange: &mut Exchange, dead: &[usize]) -> bool {
    kill(exchange, dead);
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * HOUR_S);
    exchange.outcome(request) == Some(Completed)
}

#[test]
fn a_split_that_has_ended_stops_no_account_with_a_relay_dead() {
    for (promisers, dead) in [(&[][..], &[4][..]), (&[0], &[4]), (&[0, 1, 2], &[4]), (&[0, 1], &[])] {
        let mut exchange = with_last_promises(promisers);
        wipe_seat_6(&mut exchange);
        assert!(pays_without(&mut exchange, dead), "{promisers:?} {dead:?}");
    }
}

#[test]
#[should_panic(expected = "has stopped the account")]
fn a_split_that_has_ended_stops_no_account_with_a_relay_dead_and_two_promises_of_the_last_round() {
    let sequels: [fn(&mut Exchange); 4] = [
        wipe_seat_6,
        |exchange| {
            replace(exchange, 6);
            exchange.wait_s(HOUR_S);
        },
        |exchange| {
            wipe_seat_6(exchange);
            exchange.witnesses(ANN).into_iter().for_each(|witness| exchange.switch_on(witness));
            exchange.wait_s(HOUR_S);
        },
        |exchange| {
            wipe_seat_6(exchange);
            move_key(exchange, 2..=2);
            exchange.restart_from(handset(ANN), Default::default());
        },
    ];
    for ((case, sequel), promisers) in iproduct!(sequels.into_iter().enumerate(), [[0, 1], [0, 5]]) {
        let mut exchange = with_last_promises(&promisers);
        sequel(&mut exchange);
        assert!(pays_without(&mut exchange, &[4]), "case {case} with {promisers:?} has stopped the account");
        assert_ann_can_spend(&mut exchange, LIMIT - 201);
    }
}

#[test]
#[should_panic(expected = "has stopped the account")]
fn nor_does_it_with_only_five_in_reach() {
    for promisers in [&[0][..], &[0, 1]] {
        let mut exchange = with_last_promises(promisers);
        wipe_seat_6(&mut exchange);
        assert!(pays_without(&mut exchange, &[4, 5]), "{promisers:?} has stopped the account");
    }
}

#[test]
fn a_number_is_settled_and_not_bypassed_while_five_can_still_vote() {
    let mut exchange = with_last_promises(&[0, 1]);
    wipe_seat_6(&mut exchange);
    assert!(pays_without(&mut exchange, &[]));
    assert_eq!(balances(&exchange), [-201, 0, 1, 200]);
}

/// The other five have voted for Dan's 200 since, so for all that the living can tell it is a sound payment.
#[test]
fn two_promises_of_the_last_round_bypass_no_payment_that_five_others_have_signed() {
    let mut exchange = with_last_promises(&[4, 5]);
    wipe_seat_6(&mut exchange);
    let reports =
        (0..10).find_map(|_| inquire(&mut exchange, 0, 4100).filter(|it| it.by_seat.len() == SEATS));
    let grounds = Grounds { reports: reports.unwrap(), clearance: None };
    let ballot = ballot(&exchange, 4100, order(ANN, 0, DAN, 200), grounds);
    clear_only_for(&mut exchange, &ballot, [0, 1, 2, 3, 6], &[0, 1, 2, 3, 6]);
    exchange.heal();
    assert!(!pays_without(&mut exchange, &[0]));
    exchange.switch_on(exchange.witnesses(ANN)[0]);
    exchange.wait_s(6 * HOUR_S);
    assert_eq!(balances(&exchange), [-201, 0, 1, 200]);
}

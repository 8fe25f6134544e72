//! A device that is behind reads its account's history from three witnesses, who may each lack some of it.

use harrow_base::RequestId;
use harrow_base::disk::{Disk, Table, Writes};
use harrow_ledger::wallet::{Binding, Epoch, Keyed};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::{PaidFor, PayError, Waiting};

use crate::closing_the_books::{WEEK_S, trade};
use crate::dead_witnesses::kill;
use crate::exchange::*;

pub const PAGES: u8 = 0x0e;
const ORIGINS: u8 = 0x0f;

/// These seats lose their archives. If it `is_legacy`, they are as if an earlier release had closed their books.
pub fn forget(exchange: &mut Exchange, seats: &[usize], is_legacy: bool) {
    for witness in Vec::from_iter(seats.iter().map(|&seat| exchange.witnesses(ANN)[seat])) {
        exchange
            .disks
            .get_mut(&witness)
            .unwrap()
            .retain(|key, _| key[0] != PAGES && !(is_legacy && key[0] == ORIGINS));
        exchange.switch_on(witness);
    }
    exchange.wait_s(3600);
}

/// As the upgrade leaves the requests of a release from before claims, on a disk that has seen no number settled.
pub fn as_keyed_in_before_claims(disk: &mut Disk) {
    let (payments, mut writes) = (Table::<RequestId, Keyed>::new(0x20), Writes::default());
    for (request, keyed) in payments.load::<Vec<_>>(disk).unwrap() {
        let binding = Binding::Slot(Epoch::First, keyed.place as u32);
        payments.put(&mut writes, &request, &Keyed { binding, ..keyed });
    }
    writes.apply_to(disk);
}

/// Ann's backup holds a pending payment of 500 to Cat. It is made, and the books are closed on it.
pub fn backup_older_than_the_books() -> (Exchange, RequestId, Disk) {
    let mut exchange = Exchange::new();
    let request = exchange.pay(ANN, CAT, 500);
    let backup = exchange.copy_disk(ANN);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.notices.clear();
    (exchange, request, backup)
}

#[test]
fn three_witnesses_that_hold_the_history_are_enough_whichever_others_have_lost_it() {
    for lost in [[0, 1, 2, 3], [3, 4, 5, 6], [0, 2, 4, 6]] {
        let (mut exchange, request, backup) = backup_older_than_the_books();
        forget(&mut exchange, &lost, false);
        exchange.settle_from(ANN, backup);
        assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));
    }
}

/// With only three losses, the two that are dead may yet bear out the two that hold it.
#[test]
fn with_fewer_an_old_request_lapses_and_a_new_one_is_paid_though_two_witnesses_are_dead() {
    for (lost, dead, waiting) in [
        (&[0, 1, 2, 3, 4][..], &[][..], Waiting::Lapsed),
        (&[0, 1, 2, 3, 4], &[5, 6], Waiting::Lapsed),
        (&[0, 1, 2], &[5, 6], Waiting::Witnesses),
        (&[2, 3, 4, 5, 6], &[0, 6], Waiting::Witnesses),
    ] {
        let (mut exchange, _, backup) = backup_older_than_the_books();
        forget(&mut exchange, lost, false);
        kill(&mut exchange, dead);
        exchange.restart_from(handset(ANN), backup);
        let new = exchange.pay(ANN, DAN, 7);
        exchange.wait_s(900);
        assert_eq!(exchange.held_on(handset(ANN)), [new], "the lost numbers may hold a takeover");
        exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, new)).unwrap();
        exchange.wait_s(900);
        assert_eq!(
            (exchange.outcome(new), exchange.payments(ANN)[0].waiting),
            (Some(Completed), Some(waiting))
        );
        assert_eq!([ANN, CAT].map(|it| exchange.balance(it)), [-807, 500]);

        revive(&mut exchange, dead);
        assert_eq!(exchange.payments(ANN)[0].waiting, (lost.len() == 5).then_some(Waiting::Lapsed));
        assert_eq!([ANN, CAT].map(|it| exchange.balance(it)), [-807, 500]);
    }
}

fn revive(exchange: &mut Exchange, seats: &[usize]) {
    seats.iter().for_each(|&seat| exchange.switch_on(exchange.witnesses(ANN)[seat]));
    exchange.settle();
}

#[test]
fn an_old_request_learns_its_outcome_once_the_witnesses_that_hold_its_history_are_back() {
    for (was_made, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut exchange = Exchange::new();
        let before = exchange.copy_disk(ANN);
        exchange.lose(move |_, _, _| !was_made);
        let request = exchange.pay(ANN, CAT, 500);
        let backup = exchange.copy_disk(ANN);
        if !was_made {
            exchange.wait_s(1);
            exchange.settle_from(ANN, before);
        }
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        exchange.notices.clear();
        forget(&mut exchange, &[0, 1, 2], false);
        kill(&mut exchange, &[5, 6]);
        exchange.restart_from(handset(ANN), backup);
        exchange.wait_s(86_400);
        if restarts {
            exchange.switch_on(handset(ANN));
        }
        revive(&mut exchange, &[5, 6]);
        exchange.answer(handset(ANN), &[request][was_made.into()..], &[]);
        assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));
        assert_eq!(exchange.wallet(ANN).past_payments(ANN).len(), 30);
    }
}

#[test]
fn a_request_of_an_earlier_release_is_known_by_its_turn_unless_that_release_closed_the_books_on_it() {
    for (is_legacy, ending) in [(false, (Some(Completed), None)), (true, (None, Some(Waiting::Lapsed)))] {
        let (mut exchange, request, mut backup) = backup_older_than_the_books();
        as_keyed_in_before_claims(&mut backup);
        forget(&mut exchange, if is_legacy { &[0, 1, 2, 3, 4, 5, 6] } else { &[] }, true);
        exchange.settle_from(ANN, backup);
        assert_eq!((exchange.outcome(request), exchange.payments(ANN)[0].waiting), ending);
        assert_eq!(exchange.balance(CAT), 500);
    }
}

/// The old release signed it with no id one number later, as after a rival's order. Confirming it would pay it again.
#[test]
fn one_that_another_order_put_off_its_number_lapses_and_is_not_paid_again() {
    let mut lost = Exchange::new();
    lost.pay(ANN, CAT, 500);
    let mut backup = lost.copy_disk(ANN);
    as_keyed_in_before_claims(&mut backup);

    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    exchange.pay(ANN, BEN, 30);
    exchange.pay(ANN, CAT, 500);
    exchange.settle();
    exchange.notices.clear();
    exchange.settle_from(ANN, backup);
    assert_eq!((exchange.payments(ANN)[0].waiting, exchange.balance(CAT)), (Some(Waiting::Lapsed), 500));
}

/// Both handsets bind a payment of the same sum to the same number, each in an epoch of its own.
#[test]
fn an_equal_payment_at_a_requests_number_in_another_epoch_does_not_pass_for_it() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    let first = exchange.copy_disk(ANN);
    exchange.mute(handset(ANN));
    let requests = [DAN, CAT].map(|payee| exchange.pay(ANN, payee, 500));
    let lost = exchange.set_aside(ANN);
    exchange.wait_s(1);
    exchange.heal();
    exchange.restart_from(handset(ANN), first);
    for payee in [BEN, CAT] {
        exchange.pay(ANN, payee, 500);
        exchange.wait_s(60);
    }
    exchange.bring_back(lost);
    exchange.settle();
    exchange.assert_asked_about(&requests);
    assert_eq!(
        (requests.map(|it| exchange.outcome(it)), exchange.balance(CAT)),
        ([Some(Completed); 2], 1000)
    );
}

#[test]
fn a_blank_handset_pays_after_one_question_to_three_witnesses_and_then_lists_its_past_payments() {
    let (mut exchange, ..) = backup_older_than_the_books();
    exchange.said.clear();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(1);
    let request = exchange.pay(ANN, DAN, 7);
    exchange.wait_s(10);
    let questions = exchange.said.iter().filter(|(.., it)| matches!(it, Message::AskHistory { .. })).count();
    assert_eq!((exchange.outcome(request), questions), (Some(Completed), 3));

    exchange.wait_s(400);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    let past = exchange.wallet(ANN).past_payments(ANN);
    assert_eq!(Vec::from_iter(past.iter().map(|(order, _)| order.seq)), Vec::from_iter(0..31));
    assert_eq!(past.iter().map(|(order, _)| order.amount()).sum::<i128>(), 800);
    assert!(past.iter().all(|(_, date)| date.as_secs() < 86_400));
}

#[test]
fn a_blank_till_repeats_no_refund_from_closed_books_and_still_refunds_that_customers_other_payment() {
    let mut exchange = Exchange::new();
    exchange.switch_on(handset(BEN));
    let refund = |exchange: &mut Exchange, seq| {
        exchange.key_in(handset(BEN), purchase(BEN, ANN, 450, PaidFor::Refund(seq)))
    };
    [450, 450].into_iter().for_each(|sum| _ = exchange.pay(ANN, BEN, sum));
    trade(&mut exchange, BEN, ANN);
    refund(&mut exchange, 1).unwrap();
    trade(&mut exchange, BEN, ANN);
    let shown = Vec::from_iter(
        exchange
            .said
            .iter()
            .filter(|(_, to, it)| *to == handset(BEN) && matches!(it, Message::Show { .. }))
            .cloned(),
    );
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(BEN), Disk::new());
    shown.into_iter().for_each(|(from, to, it)| exchange.say(from, to, it));
    exchange.settle();
    assert_eq!(refund(&mut exchange, 1), Err(PayError::MayBeRefunded));
    let other = refund(&mut exchange, 0).unwrap();
    exchange.settle();
    assert_eq!(exchange.outcome(other), Some(Completed));
}

#[test]
fn a_witness_keeps_about_a_thousand_orders_of_an_account() {
    let mut exchange = Exchange::new();
    for _ in 0..40 {
        (0..30).for_each(|_| _ = exchange.pay(ANN, BEN, 1));
        exchange.wait_s(1800);
    }
    exchange.wait_s(WEEK_S);
    let pages =
        Vec::from_iter(exchange.disks[&exchange.witnesses(ANN)[0]].iter().filter(|(key, _)| key[0] == PAGES));
    assert_eq!(pages.len(), 17);
    assert!(pages.iter().map(|(_, page)| page.len()).sum::<usize>() < 18_000);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, DAN, 7);
    exchange.wait_s(120);
    // Nobody can show it whom the oldest numbers paid.
    exchange.answer(handset(ANN), &[request], &[]);
    assert_eq!((exchange.outcome(request), exchange.balance(ANN)), (Some(Completed), -1207));
}

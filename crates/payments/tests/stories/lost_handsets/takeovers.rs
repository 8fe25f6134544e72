//! Which pending payments are held when another device has used the account, and which go ahead.

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId};
use harrow_charter::Address;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::Stamp;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use harrow_payments::wallet::mark_as_restored;

use super::with_a_replacement;
use crate::exchange::*;

/// Ann's handset cannot reach her ward, and has two payments pending when it is lost. She pays Ben from a blank one.
/// Says what Ben and Cat have been paid once the lost one is back, which is either still on or started again.
fn paid_after_a_takeover(mut exchange: Exchange, pays_at_once: bool, is_still_on: bool) -> [i128; 2] {
    exchange.mute(handset(ANN));
    let requests = [BEN, CAT].map(|payee| exchange.pay(ANN, payee, 800));
    exchange.wait_s(600);
    let (lost, its_disk) = (exchange.pause(handset(ANN)), exchange.copy_disk(ANN));
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(if pays_at_once { 0 } else { 3600 });
    exchange.pay(ANN, BEN, 800);
    exchange.settle();

    exchange.restart_from(handset(ANN), its_disk);
    if is_still_on {
        exchange.resume(lost);
    }
    exchange.settle();
    exchange.answer(handset(ANN), &[], &requests);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Released); 2], "they were paid after all");
    [BEN, CAT].map(|payee| exchange.balance(payee))
}

#[test]
fn what_was_pending_on_a_lost_handset_is_held_once_another_has_taken_over() {
    for case in 0..8 {
        let [is_marked, pays_at_once, is_still_on] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::in_use();
        if is_marked {
            exchange.switch_on(handset(ANN));
        }
        assert_eq!(paid_after_a_takeover(exchange, pays_at_once, is_still_on), [800, 0]);
    }
}

#[test]
fn a_lost_handset_with_marked_payments_knows_of_a_takeover_though_the_date_has_been_set_back() {
    let mut exchange = Exchange::new();
    exchange.wait_s(7200);
    let (request, its_disk) = lost_with_a_marked_payment(&mut exchange);
    exchange.date_set_back = Duration::from_secs(3600);
    exchange.settle_from(ANN, Disk::new());
    exchange.settle_from(ANN, its_disk);
    exchange.answer(handset(ANN), &[], &[request]);
    assert_eq!(exchange.balance(BEN), 0, "they were paid after all");
}

#[test]
fn a_new_payment_on_an_old_backup_outlives_a_restart_though_it_meets_a_forgotten_marked_order() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(300);
    let backup = exchange.copy_disk(ANN);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_payment_that_is_keyed_in_after_another_handset_was_used_goes_ahead_once_it_is_confirmed() {
    let (mut exchange, first) = with_a_replacement();
    exchange.resume(first);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.answer(handset(ANN), &[request], &[]);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_blank_handsets_payment_goes_ahead_though_a_guest_finishes_the_lost_ones_long_after() {
    let mut exchange = Exchange::in_use();
    exchange.switch_on(handset(ANN));
    exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(3600);
    exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Open { .. }));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(1800);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Ann's handset starts, and is lost before it has reached her ward with a payment. Returns that and the disk.
fn lost_with_a_marked_payment(exchange: &mut Exchange) -> (RequestId, Disk) {
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(300);
    exchange.switch_on(handset(ANN));
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(5);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    (request, exchange.copy_disk(ANN))
}

#[test]
fn a_payment_that_a_takeover_has_held_is_told_from_one_that_was_cancelled() {
    let [taken_over, cancelled] = [false, true].map(|cancels| {
        let mut exchange = Exchange::new();
        let (request, its_disk) = lost_with_a_marked_payment(&mut exchange);
        if !cancels {
            exchange.settle_from(ANN, Disk::new());
        }
        exchange.restart_from(handset(ANN), its_disk);
        if cancels {
            exchange.release(ANN, request);
        }
        exchange.settle();
        assert_eq!(exchange.balance(BEN), 0);
        assert_eq!(exchange.held_on(handset(ANN)), Vec::from_iter((!cancels).then_some(request)));
        exchange.payments(ANN).pop()
    });
    assert_ne!(taken_over, cancelled, "it is shown as if she had cancelled it");
}

#[test]
fn a_takeover_is_known_however_soon_it_came_and_whichever_disk_was_restored() {
    for case in 0..8 {
        let [is_replaced_by_backup, is_back_as_backup, is_after_guest] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut exchange = Exchange::in_use();
        let mut backup = exchange.copy_disk(ANN);
        mark_as_restored(&mut backup).unwrap();
        let (request, mut its_disk) = lost_with_a_marked_payment(&mut exchange);
        if is_after_guest {
            exchange.switch_on(GUEST);
            exchange.pay_from(GUEST, ANN, CAT, 1);
            exchange.wait_s(60);
        }
        exchange.restart_from(handset(ANN), if is_replaced_by_backup { backup } else { Disk::new() });
        exchange.pay(ANN, BEN, 800);
        exchange.settle();
        if is_back_as_backup {
            mark_as_restored(&mut its_disk).unwrap();
        }
        exchange.settle_from(ANN, its_disk);
        exchange.answer(handset(ANN), &[], &[request]);
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Released), 800), "{case}");
    }
}

/// The forgotten order is then from a later round, and is stamped long after the new payment was keyed in.
#[test]
fn an_old_backups_payment_goes_ahead_though_a_guest_finishes_a_forgotten_order_long_after() {
    let mut exchange = Exchange::in_use();
    exchange.is_held_wanted = Some(true);
    let backup = exchange.copy_disk(ANN);
    exchange.switch_on(handset(ANN));
    crate::dead_witnesses::stop_payments_at_four_votes(&mut exchange);
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(30);
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(1800);
    exchange.switch_on(GUEST);
    exchange.wait_s(10);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 800));
    exchange.assert_asked_about(&[]);
}

#[test]
fn a_new_payment_goes_ahead_on_a_backup_that_is_older_than_the_disk_which_was_replaced() {
    let mut exchange = Exchange::in_use();
    exchange.is_held_wanted = Some(true);
    let backup = exchange.copy_disk(ANN);
    exchange.pay(ANN, DAN, 2);
    exchange.wait_s(300);
    exchange.settle_from(ANN, Disk::new());
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.assert_asked_about(&[request]);
}

/// What Ben has in the end, if a guest pays him the same 800 and the lost handset is found so long afterwards.
fn paid_beside_a_guest(found_after_s: u64, is_still_on: bool, is_wanted: bool) -> i128 {
    let mut exchange = Exchange::in_use();
    exchange.mute(handset(ANN));
    let request = [exchange.pay(ANN, BEN, 800)];
    let lost = exchange.pause(handset(ANN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(found_after_s);
    if is_still_on {
        exchange.resume(lost);
    } else {
        exchange.switch_on(handset(ANN));
    }
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
    let (wanted, unwanted) = request.split_at(is_wanted.into());
    exchange.answer(handset(ANN), wanted, unwanted);
    exchange.balance(BEN)
}

/// It looks just like a guest that pays beside the member's own handset, and then both payments must be made.
#[test]
fn what_was_pending_on_a_lost_handset_is_held_once_a_guest_has_paid_it_again() {
    for (found_after_s, is_on) in [(300, false), (300, true), (7200, false), (86_400, true)] {
        assert_eq!(
            [false, true].map(|is_wanted| paid_beside_a_guest(found_after_s, is_on, is_wanted)),
            [800, 1600]
        );
    }
}

/// The same, with the two devices the other way round.
#[test]
fn what_was_pending_on_a_lost_guest_is_held_if_its_payee_has_been_paid_since() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, DAN, 1);
    exchange.wait_s(600);
    exchange.mute(GUEST);
    let requests = [CAT, BEN, BEN].map(|payee| exchange.pay_from(GUEST, ANN, payee, 800));
    exchange.switch_off(GUEST);
    exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.switch_on(GUEST);
    exchange.settle();
    exchange.answer(GUEST, &[requests[2]], &[requests[1]]);
    let outcomes = requests.map(|it| exchange.outcome(it));
    assert_eq!(outcomes, [Completed, Released, Completed].map(Some), "Ben was paid twice");
}

#[test]
fn a_payment_outlives_a_restart_though_a_guest_had_paid_the_same_before_it_was_keyed_in() {
    let mut exchange = Exchange::in_use();
    exchange.is_held_wanted = Some(true);
    exchange.switch_off(handset(ANN));
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(3600);
    exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(ANN).handset()));
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
    exchange.assert_asked_about(&[request]);
}

/// Ann pays Ben the same every day. One such payment was made after her backup, and the next is keyed in on that backup.
#[test]
fn a_regular_payment_is_made_though_the_clock_is_put_right_while_it_is_pending() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(86_400);
    let backup = exchange.copy_disk(ANN);
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(86_400);
    exchange.lose(|from, to, _| [from, to].contains(&handset(ANN)));
    exchange.clock_lags.insert(handset(ANN), harrow_base::Duration::from_secs(90_000));
    exchange.restart_from(handset(ANN), backup);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.clock_lags.clear();
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
    exchange.assert_asked_about(&[request]);
}

/// To the first replacement it looks like an old backup's forgotten life, after which a new payment must go ahead.
#[test]
fn what_was_pending_on_a_replacement_that_was_lost_before_it_had_caught_up_is_held_too() {
    let mut exchange = Exchange::new();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, BEN, 800);
    let its_disk = exchange.copy_disk(ANN);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.settle_from(ANN, its_disk);
    exchange.answer(handset(ANN), &[], &[request]);
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
}

/// The disk is then just what it would be had the payment been pending when the handset was lost.
#[test]
fn a_new_payment_on_a_handset_that_was_replaced_outlives_a_restart() {
    let mut exchange = Exchange::in_use();
    let its_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), its_disk);
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    exchange.answer(handset(ANN), &[request], &[]);
    assert_eq!(exchange.outcome(request), Some(Completed), "it was released unasked");
}

fn pay_again_among_many(mut exchange: Exchange, is_still_on: bool, lost_s: u64) {
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(1);
    let lost = exchange.pause(handset(ANN));
    exchange.switch_on(GUEST);
    for (payee, sum) in [[(CAT, 1); 5], [(BEN, 800), (CAT, 1), (CAT, 1), (CAT, 1), (CAT, 1)]].concat() {
        exchange.pay_from(GUEST, ANN, payee, sum);
        exchange.wait_s(20);
    }
    // Only an own handset's order says that all before it are receipted, which lets a page leave them out.
    let its_disk = exchange.copy_disk(ANN);
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(400);
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(lost_s);
    exchange.bring_back((lost, its_disk));
    if !is_still_on {
        exchange.switch_on(handset(ANN));
    }
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
    exchange.answer(handset(ANN), &[], &[request]);
}

#[test]
fn a_payment_is_held_though_its_second_try_lies_among_numbers_that_are_skipped() {
    for (is_still_on, lost_s) in [(false, 20), (true, 20), (true, 900)] {
        pay_again_among_many(Exchange::in_use(), is_still_on, lost_s);
    }
}

#[test]
fn and_though_its_handset_has_only_just_started() {
    let mut exchange = Exchange::in_use();
    exchange.switch_on(handset(ANN));
    pay_again_among_many(exchange, true, 20);
}

/// Ann's payment of 800 to Ben is held.
fn with_a_held_payment() -> (Exchange, RequestId) {
    let mut exchange = Exchange::new();
    let (request, its_disk) = lost_with_a_marked_payment(&mut exchange);
    exchange.settle_from(ANN, Disk::new());
    exchange.settle_from(ANN, its_disk);
    (exchange, request)
}

#[test]
fn a_held_payment_outlives_a_restart_lets_others_pass_and_is_paid_once_for_all_copies_of_the_disk() {
    let (mut exchange, held) = with_a_held_payment();
    let copy = exchange.copy_disk(ANN);
    exchange.switch_on(handset(ANN));
    exchange.take_back(ANN);
    let later = exchange.pay(ANN, CAT, 5);
    exchange.settle();
    assert_eq!([held, later].map(|it| exchange.outcome(it)), [None, Some(Completed)]);
    exchange.answer(handset(ANN), &[held], &[]);
    exchange.restart_from(handset(ANN), copy);
    exchange.answer(handset(ANN), &[held], &[]);
    assert_eq!((exchange.payments(ANN)[1].outcome, exchange.balance(BEN)), (Some(Completed), 800));
}

#[test]
fn a_payment_that_is_confirmed_behind_a_signed_one_is_not_taken_for_it_after_a_restart() {
    let (mut exchange, held) = with_a_held_payment();
    exchange.take_back(ANN);
    exchange.settle();
    exchange.mute(handset(ANN));
    let signed = exchange.pay(ANN, CAT, 5);
    exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, held)).unwrap();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(1);
    exchange.release(ANN, signed);
    exchange.settle();
    assert_eq!([held, signed].map(|it| exchange.outcome(it)), [Some(Completed), Some(Released)]);
}

#[test]
fn a_lost_handset_pays_nothing_unasked_once_its_replacement_has_called_the_balance_checked() {
    for (lost_s, is_fence_lost) in [(3600, true), (30, false)] {
        let mut exchange = Exchange::in_use();
        exchange.mute(handset(ANN));
        let request = exchange.pay(ANN, BEN, 800);
        exchange.wait_s(lost_s);
        let lost = (exchange.pause(handset(ANN)), exchange.copy_disk(ANN));
        exchange.heal();
        exchange.lose(move |_, _, it| is_fence_lost && format!("{it:?}").contains("Fence"));
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(400);
        if !exchange.is_balance_checked(handset(ANN), ANN) {
            exchange.settle();
        }
        assert!(exchange.is_balance_checked(handset(ANN), ANN));
        exchange.bring_back(lost);
        exchange.settle();
        assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(BEN)), (vec![request], 0), "{lost_s} s");
    }
}

/// Ann's payment of 800 to Ben is pending on a handset that is mislaid for some minutes, and stays on.
fn assert_is_held_after(has_just_started: bool, meanwhile: impl Fn(&mut Exchange)) {
    let mut exchange = Exchange::in_use();
    exchange.wait_s(7200);
    if has_just_started {
        exchange.switch_on(handset(ANN));
    }
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(1);
    let lost = exchange.set_aside(ANN);
    exchange.heal();
    meanwhile(&mut exchange);
    exchange.bring_back(lost);
    exchange.settle();
    assert_eq!(exchange.held_on(handset(ANN)), [request]);
}

#[test]
fn a_new_payment_is_held_though_it_was_made_again_with_another_sum() {
    for has_just_started in [false, true] {
        assert_is_held_after(has_just_started, |exchange| {
            exchange.switch_on(GUEST);
            exchange.pay_from(GUEST, ANN, BEN, 850);
            exchange.wait_s(120);
        });
    }
}

/// A cheating aggregator has the order that follows `prompt` certified under a stamp that is 20 minutes early.
fn backdate_next_order(exchange: &mut Exchange, device: Address, prompt: impl FnOnce(&mut Exchange)) {
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }) && !is_claim(it));
    prompt(exchange);
    exchange.wait_until_said(|it| matches!(it, Message::Submit { .. }) && !is_claim(it));
    let order = exchange.said.iter().rev().find_map(|(.., it)| match it {
        Message::Submit { submission } => Some(submission.batch.orders[0]),
        _ => None,
    });
    let early = Stamp::at(exchange.now - Duration::from_secs(1200));
    exchange.lose(
        move |_, _, it| matches!(it, Message::Submit { submission } if submission.batch.stamp != early),
    );
    let certificate = exchange.certify_as_ann(order.unwrap(), early);
    exchange.say(handset(DAN), device, certificate);
    exchange.heal();
    exchange.wait_s(300);
}

#[test]
fn and_though_an_aggregator_has_dated_the_takeover_too_early() {
    assert_is_held_after(false, |exchange| {
        backdate_next_order(exchange, handset(ANN), |it| it.restart_from(handset(ANN), Disk::new()));
        assert!(exchange.is_balance_checked(handset(ANN), ANN));
    });
}

#[test]
fn and_though_the_takeover_lies_in_the_history_behind_an_older_one() {
    let (mut exchange, first) = with_a_replacement();
    for _ in 0..4 {
        exchange.pay(ANN, CAT, 1);
        exchange.wait_s(600);
    }
    exchange.resume(first);
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(1);
    let lost = exchange.set_aside(ANN);
    exchange.heal();
    exchange.restart_from(handset(ANN), Disk::new());
    for _ in 0..4 {
        exchange.pay(ANN, DAN, 1);
        exchange.wait_s(60);
    }
    exchange.bring_back(lost);
    exchange.settle();
    assert_eq!(exchange.held_on(handset(ANN)), [request]);
}

#[test]
fn a_blank_handset_asks_about_the_usual_sum_only_until_it_has_read_the_history() {
    for wait_s in [0, 10] {
        let mut exchange = Exchange::in_use();
        exchange.is_held_wanted = Some(true);
        exchange.pay(ANN, BEN, 800);
        exchange.wait_s(60);
        exchange.restart_from(handset(ANN), Disk::new());
        if wait_s > 0 {
            exchange.wait_s(wait_s);
        }
        let request = exchange.pay(ANN, BEN, 800);
        exchange.settle();
        assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
        exchange.assert_asked_about(&Vec::from_iter((wait_s == 0).then_some(request)));
    }
}

/// Ann mislays her handset with a payment pending, pays again from a guest, and finds the handset after this further wait.
fn pay_again_under_a_false_stamp(wait_s: u64, has_just_started: bool) {
    let mut exchange = Exchange::in_use();
    exchange.wait_s(7200);
    if has_just_started {
        exchange.switch_on(handset(ANN));
    }
    exchange.mute(handset(ANN));
    exchange.pay(ANN, BEN, 800);
    let mislaid = exchange.pause(handset(ANN));
    exchange.switch_on(GUEST);
    backdate_next_order(&mut exchange, GUEST, |it| _ = it.pay_from(GUEST, ANN, BEN, 800));
    exchange.wait_s(wait_s);
    assert_eq!(exchange.balance(BEN), 800);
    exchange.resume(mislaid);
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
}

#[test]
fn an_old_request_is_held_though_an_aggregator_has_backdated_its_second_try() {
    pay_again_under_a_false_stamp(900, false);
}

#[test]
fn a_young_request_is_held_though_an_aggregator_has_backdated_its_second_try() {
    pay_again_under_a_false_stamp(0, false);
}

#[test]
fn and_so_it_is_on_a_handset_that_has_yet_to_reach_its_ward() {
    pay_again_under_a_false_stamp(0, true);
}

/// The same, with the two devices the other way round.
#[test]
fn a_guests_young_request_is_held_though_its_second_try_was_backdated() {
    mislay_a_guest(false, false);
    mislay_a_guest(true, false);
}

#[test]
fn and_though_its_witnesses_have_restarted_since_the_second_try() {
    mislay_a_guest(false, true);
}

/// A guest that has paid before is shown the certificate, and a new one reads the history.
fn mislay_a_guest(has_paid: bool, is_power_cut: bool) {
    let mut exchange = Exchange::in_use();
    exchange.wait_s(7200);
    exchange.switch_on(GUEST);
    if has_paid {
        exchange.pay_from(GUEST, ANN, CAT, 1);
        exchange.settle();
    }
    exchange.mute(GUEST);
    let request = exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(1);
    let mislaid = exchange.pause(GUEST);
    backdate_next_order(&mut exchange, handset(ANN), |it| _ = it.pay(ANN, BEN, 800));
    assert_eq!(exchange.balance(BEN), 800);
    if is_power_cut {
        exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    }
    exchange.resume(mislaid);
    exchange.settle();
    assert_eq!(exchange.balance(BEN), 800, "Ben was paid twice");
    assert_eq!(exchange.held_on(GUEST), [request]);
}

#[test]
fn a_guest_asks_about_one_whom_the_members_handset_has_paid_unseen() {
    let mut exchange = Exchange::in_use();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, CAT, 1);
    exchange.settle();
    let away = exchange.pause(GUEST);
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(60);
    exchange.resume(away);
    let request = exchange.pay_from(GUEST, ANN, BEN, 800);
    exchange.wait_s(120);
    exchange.answer(GUEST, &[request], &[]);
    assert_eq!((exchange.outcome(request), exchange.balance(BEN)), (Some(Completed), 1600));
}

/// The two share an address here, so they run by turns.
#[test]
fn two_idle_handsets_with_one_key_come_to_rest() {
    let mut exchange = Exchange::in_use();
    let mut other = exchange.set_aside(ANN);
    exchange.settle_from(ANN, Disk::new());
    let mut orders = Vec::new();
    for spell in 0..12 {
        let resting = exchange.set_aside(ANN);
        exchange.bring_back(std::mem::replace(&mut other, resting));
        if spell == 0 {
            exchange.switch_on(handset(ANN));
        }
        exchange.wait_s(2 * 3600);
        orders.push(certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap().len());
    }
    assert_eq!(orders[7], orders[11], "they are still taking over from each other: {orders:?}");
}

/// Each meets two fences at a time, and only the first follows its own.
#[test]
fn and_three_idle_handsets_come_to_rest_too() {
    assert_come_to_rest(3);
}

/// These are far enough behind to read the history, which skips some of the fences.
#[test]
fn and_so_do_six() {
    assert_come_to_rest(6);
}

fn assert_come_to_rest(handsets: usize) {
    let mut exchange = Exchange::in_use();
    let mut resting = std::collections::VecDeque::new();
    for _ in 1..handsets {
        resting.push_back(exchange.set_aside(ANN));
        exchange.settle_from(ANN, Disk::new());
    }
    let orders = Vec::from_iter((0..6 * handsets).map(|spell| {
        resting.push_back(exchange.set_aside(ANN));
        exchange.bring_back(resting.pop_front().unwrap());
        if spell == 0 {
            exchange.switch_on(handset(ANN));
        }
        exchange.wait_s(2 * 3600);
        certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap().len()
    }));
    assert_eq!(
        orders[4 * handsets - 1],
        orders[6 * handsets - 1],
        "they are still taking over from each other: {orders:?}"
    );
}

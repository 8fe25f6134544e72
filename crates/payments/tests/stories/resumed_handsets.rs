//! A handset whose mark proves its disk current was only paused. That says nothing of what another handset has done.

use harrow_base::disk::{Disk, Writes};
use harrow_charter::{MemberId, Tenancy};
use harrow_ledger::wallet::native;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::exchange::*;
use crate::restarting_handsets::first_disk;

fn resume(exchange: &mut Exchange, member: MemberId) {
    exchange.resume_from(member, exchange.copy_disk(member));
}

fn look_at_balance(exchange: &mut Exchange, member: MemberId) -> Option<i128> {
    exchange.with_wallet(member, |wallet, turn| wallet.note_balance_shown(turn, member));
    exchange.wait_s(300);
    exchange.is_balance_checked(handset(member), member).then(|| exchange.balance(member))
}

/// What the member's handset says meanwhile.
fn said_during(exchange: &mut Exchange, member: MemberId, act: impl FnOnce(&mut Exchange)) -> Vec<Message> {
    let before = exchange.said.len();
    act(exchange);
    exchange.said[before..]
        .iter()
        .filter(|(from, ..)| *from == handset(member))
        .map(|(.., it)| it.clone())
        .collect()
}

/// Ann's handset has restarted once with no proof, and has since paid and been checked.
fn in_use() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 600);
    exchange.settle();
    exchange.switch_on(handset(ANN));
    exchange.pay(ANN, BEN, 400);
    exchange.settle();
    exchange
}

/// The first handset of a member whose key it has drawn, or has only been given.
fn first_handset(exchange: &Exchange, has_drawn_key: bool) -> Disk {
    let (mut disk, mut writes, key) = (Disk::new(), Writes::default(), exchange.charter.member(ANN).key);
    if has_drawn_key {
        native::note_drawn_key(key, &disk, &mut writes).unwrap();
        std::mem::take(&mut writes).apply_to(&mut disk);
    }
    native::open_first(ANN, key, &disk, &mut writes).unwrap();
    writes.apply_to(&mut disk);
    disk
}

fn pays_with_no_claim(exchange: &mut Exchange) -> bool {
    let said = said_during(exchange, ANN, |exchange| {
        let request = exchange.pay(ANN, BEN, 5);
        exchange.wait_s(300);
        assert_eq!(exchange.outcome(request), Some(Completed));
    });
    !said.iter().any(is_claim)
}

#[test]
fn it_asks_one_witness_one_question_and_then_pays_with_no_claim() {
    let mut exchange = in_use();
    for _ in 0..2 {
        let said = said_during(&mut exchange, ANN, |exchange| {
            resume(exchange, ANN);
            exchange.wait_s(86_400);
        });
        assert!(matches!(said[..], [Message::AskHistory { .. }]), "{said:?}");
        assert!(pays_with_no_claim(&mut exchange));
    }
}

#[test]
fn an_old_image_gains_nothing_by_being_started_twice() {
    let mut exchange = in_use();
    let image = exchange.copy_disk(ANN);
    exchange.pay(ANN, BEN, 700);
    exchange.settle();
    exchange.restart_from(handset(ANN), image);
    resume(&mut exchange, ANN);
    exchange.settle();
    assert_eq!(exchange.balance(ANN), -1700);
}

#[test]
fn its_balance_is_checked_only_with_what_was_paid_while_it_was_off() {
    let mut exchange = in_use();
    exchange.switch_off(handset(ANN));
    exchange.pay(VENDOR, ANN, 300);
    exchange.wait_s(120);
    exchange.switch_off(handset(VENDOR));
    resume(&mut exchange, ANN);
    assert!(pays_with_no_claim(&mut exchange));
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
    assert_eq!(look_at_balance(&mut exchange, ANN), Some(-705));
}

/// Ann's handset was lost while it was off, and is switched on again after its replacement has paid.
fn found_again() -> Exchange {
    let mut exchange = in_use();
    let lost = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.pay(ANN, BEN, 700);
    exchange.settle();
    exchange.resume_from(ANN, lost);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
    exchange
}

#[test]
fn one_that_was_replaced_meanwhile_stands_down_though_nobody_looks_at_it() {
    let mut exchange = found_again();
    exchange.wait_s(60);
    assert_eq!(exchange.wallet(ANN).tenancy(ANN), Tenancy::StoodDown);
}

#[test]
fn and_calls_no_balance_checked_if_somebody_does() {
    let mut exchange = found_again();
    assert_eq!(look_at_balance(&mut exchange, ANN), None);
    assert_eq!(exchange.wallet(ANN).tenancy(ANN), Tenancy::StoodDown);
}

#[test]
fn and_holds_a_payment_that_is_keyed_in_at_once() {
    let mut exchange = found_again();
    let request = exchange.pay(ANN, BEN, 700);
    exchange.wait_s(600);
    assert_eq!(exchange.wallet(ANN).tenancy(ANN), Tenancy::StoodDown);
    assert_eq!((exchange.outcome(request), exchange.held_on(handset(ANN))), (None, vec![request]));
}

#[test]
fn only_the_handset_that_drew_the_key_opens_the_account_with_no_claim() {
    for has_drawn_key in [true, false] {
        let mut exchange = Exchange::new();
        exchange.resume_from(ANN, first_handset(&exchange, has_drawn_key));
        assert_eq!(pays_with_no_claim(&mut exchange), has_drawn_key);
    }
}

/// Its orders have no id and no round, as those before claims had, and must not be taken for them.
#[test]
fn a_backup_of_that_handset_knows_its_requests_by_their_orders() {
    let mut exchange = Exchange::new();
    exchange.resume_from(ANN, first_handset(&exchange, true));
    exchange.mute(handset(ANN));
    let requests = [BEN, CAT].map(|payee| exchange.pay(ANN, payee, 100));
    let backup = exchange.copy_disk(ANN);
    exchange.heal();
    exchange.settle();
    exchange.pay(ANN, DAN, 1);
    exchange.settle();
    exchange.settle_from(ANN, backup);
    assert_eq!(exchange.balance(ANN), -201);
    let outcomes = Vec::from_iter(exchange.payments(ANN).into_iter().map(|it| (it.request, it.outcome)));
    assert_eq!(outcomes, requests.map(|it| (it, Some(Completed))));
}

/// Their own questions can begin such word, which outlasts the backlog by most of an hour.
#[test]
fn checks_that_are_queued_at_a_seat_do_not_wait_for_a_jam_further_off() {
    let mut exchange = Exchange::with_neighbours(150);
    let members = exchange.charter.ward(exchange.charter.member(ANN).ward).members.to_vec();
    members.iter().for_each(|&member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.wait_s(2 * 3600);
    members.iter().for_each(|&member| resume(&mut exchange, member));
    exchange.wait_s(3 * 3600);
    for &member in &members {
        exchange.with_wallet(member, |wallet, turn| wallet.note_balance_shown(turn, member));
    }
    let [before, after] = [60, 2400].map(|wait_s| {
        exchange.wait_s(wait_s);
        exchange.is_jammed = true;
        members.iter().filter(|&&member| exchange.is_balance_checked(handset(member), member)).count()
    });
    // The few that must ask again do wait for the jam.
    assert!(before < members.len() / 2 && after > members.len() * 9 / 10, "{before}, and then {after}");
}

#[test]
fn a_check_waits_for_texts_only_where_they_are_queued() {
    for (scarcity, balance) in [(0.6, Some(-1000)), (2.0, None)] {
        let mut exchange = in_use();
        resume(&mut exchange, ANN);
        (exchange.are_texts_jammed, exchange.scarcity_at_home) = (true, scarcity);
        assert_eq!(look_at_balance(&mut exchange, ANN), balance);
    }
}

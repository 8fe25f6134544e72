//! Splits from before there were prevotes.

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::papers::{Batch, Clearance, Grounds, Mark, Order, Stamp};
use harrow_ledger::rules::Round;
use harrow_ledger::witness::make_room_for_prevotes;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::Waiting;

use super::{FOUR, HOUR_S, THREE, assert_ann_can_spend, balances, ballot, half_steal, inquire, waiting};
use crate::cheats::order;
use crate::clogging::move_key;
use crate::dead_witnesses::{clear_only_for, kill};
use crate::exchange::*;
use crate::forged_papers::prevotes_of;
use crate::stewards_word::exchange;

/// For a marked payment of Ann's: the round, the payee and sum, and the seats.
type OldVote = (Round, MemberId, u64, &'static [usize]);

/// Leaves the locks and papers of a version that had no prevotes, and upgrades the ward.
fn upgrade_with_votes(exchange: &mut Exchange, votes: &[OldVote]) {
    exchange.is_held_wanted = Some(true);
    let (ward, witnesses) = (exchange.charter.member(ANN).ward, exchange.witnesses(ANN));
    for &(round, payee, sum, seats) in votes {
        let mark = Some(Mark { is_legacy: true, ..Mark::new(payee.0) });
        let order = Order { mark, ..order(ANN, 0, payee, sum) };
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
    exchange.are_peers_asked = false;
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
    exchange.assert_asked_about(&[]);
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_ann_can_spend(&mut exchange, LIMIT - 300);
    exchange.assert_asked_about(&[]);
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
    exchange.assert_asked_about(&[]);
}

//! Orders that were chained to an undecided one.

use harrow_ledger::audit::{certificates, chained_votes, open_votes};
use harrow_ledger::papers::{Mark, Order, Record, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};

use super::{FOUR, HOUR_S, THREE, assert_ann_can_spend, balances, half_steal, submit_chain, try_to_bypass};
use crate::cheats::order;
use crate::clogging::{move_key, pay_after};
use crate::exchange::*;
use crate::stewards_word::exchange;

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

fn with_a_checkpoint() -> Exchange {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    // A ward closes its books only when there is enough to drop.
    for _ in 0..40 {
        exchange.pay(BEN, VENDOR, 5);
        exchange.wait_s(100);
    }
    exchange.wait_s(HOUR_S);
    exchange
}

/// Ann's ward has been shown two takings of 100 from another ward, four days apart. Once it has dropped the first, it can
/// prove only 100 to a peer. The `theft` comes before that.
fn after_takings_were_closed_on(theft: impl Fn(&mut Exchange)) -> Exchange {
    close_on_takings(with_a_checkpoint(), theft)
}

fn close_on_takings(mut exchange: Exchange, theft: impl Fn(&mut Exchange)) -> Exchange {
    let witnesses = exchange.witnesses(ANN);
    for wait_s in [0, 4 * 24 * HOUR_S] {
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
    (exchange.are_payees_asked, exchange.are_peers_asked) = (false, false);
    theft(&mut exchange);
    exchange.are_payees_asked = true;
    exchange.heal();
    exchange.wait_s(3 * 24 * HOUR_S);
    let held = certificates(&exchange.disks[&witnesses[0]]).unwrap();
    assert_eq!(held.iter().filter(|it| it.batch.orders[0].payer == VENDOR).count(), 1);
    exchange
}

/// Each of the theft's four voters then loses its disk in turn.
fn votes_after_takings_were_closed_on(theft: impl Fn(&mut Exchange), kept: Order) {
    let old = exchange().disks;
    for is_wiped in [false, true] {
        let mut exchange = after_takings_were_closed_on(&theft);
        let witnesses = exchange.witnesses(ANN);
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
    let theft = |exchange: &mut Exchange| {
        // Dan would have the ward finish it.
        exchange.switch_off(handset(DAN));
        half_steal(exchange, &[(DAN, LIMIT + 200)], FOUR);
    };
    votes_after_takings_were_closed_on(theft, order(ANN, 0, DAN, LIMIT + 200));
}

#[test]
fn three_of_its_five_voters_that_are_put_back_together_vote_for_no_rival() {
    let mut exchange = with_a_checkpoint();
    // The paying ward's totals would prove the takings anew.
    exchange.lose(|_, _, it| matches!(it, Message::Ask { .. }));
    let mut exchange = close_on_takings(exchange, |exchange| {
        exchange.switch_off(handset(DAN));
        exchange
            .witnesses(VENDOR)
            .into_iter()
            .chain([handset(VENDOR)])
            .for_each(|it| exchange.switch_off(it));
        half_steal(exchange, &[(DAN, LIMIT + 200)], &[2, 3, 4, 5, 6]);
    });
    // The images lack the lock, its paper and the sum of the dropped takings, and nothing that would give their age away.
    let mut images = exchange.disks.clone();
    images.values_mut().for_each(|disk| disk.retain(|key, _| ![0x11, 0x12, 0x19].contains(&key[0])));
    let witnesses = exchange.witnesses(ANN);
    witnesses[2..5].iter().for_each(|it| exchange.restart_from(*it, images[it].clone()));
    exchange.wait_s(HOUR_S);
    assert!(witnesses.iter().all(|&it| exchange.is_awake(it)));
    let rival = order(ANN, 0, CAT, 1).sign(&secret(ANN), &exchange.charter);
    let rival = Submission::gather(&[rival], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.insist(GUEST, witnesses[0], rival);
    exchange.wait_s(600);
    assert_eq!(exchange.audit().balances[&CAT], 0, "a number is certified twice");
}

#[test]
fn such_an_order_is_finished_if_its_payee_is_in_reach() {
    let mut exchange = after_takings_were_closed_on(|it| half_steal(it, &[(DAN, LIMIT + 200)], FOUR));
    assert_eq!([balances(&exchange)[3], exchange.balance(DAN)], [i128::from(LIMIT + 200); 2]);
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
        // The bypass can take so long that the member is asked whether the payment is still wanted.
        exchange.is_held_wanted = Some(true);
        let first = order(ANN, 0, CAT, 5);
        for (payee, seats) in [(BEN, FOUR), (DAN, THREE)] {
            let mark = Some(Mark::new(payee.0));
            submit_chain(exchange, &[first, Order { mark, ..order(ANN, 1, payee, 100) }], seats);
        }
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.assert_asked_about(&[request]);
    assert_eq!((balances(&exchange), exchange.balance(ANN)), ([-6, 0, 6, 0], -106));
}

//! A thief who has had a member's key must not be able to lock the account for good, nor a cheat to halt a ward
//! with papers that are too long to send.

use std::ops::RangeInclusive;

use harrow_base::RequestId;
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{Charter, MemberId, Parcel, SEATS};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{Batch, Grounds, Mark, Opening, Order, Stamp, Submission, Wire};
use harrow_ledger::rules::{FINISHING_ROUND, LAST_ROUND};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use itertools::Itertools;

use crate::bypasses::{inquire, open_last_round};
use crate::cheats::{order, submission};
use crate::dead_witnesses::{clear_only_for, kill, submit_only_to};
use crate::exchange::*;
use crate::stewards_word::{WORDS, amend, exchange};

const ACCOMPLICES: u32 = 15;
const ONE_BY_ONE: &[&[usize]] = &[&[0], &[1], &[2], &[3], &[4], &[5], &[6]];

/// The mesh drops a longer parcel in silence.
fn is_too_long(message: &Message, charter: &Charter) -> bool {
    message.to_bytes(charter).len() > Parcel::BYTES_MAX
}

/// In odd rounds the thief has each witness prevote for another order. In even ones it has one order cleared, and
/// voted for by the next of the `voters`.
fn clog(exchange: &mut Exchange, rounds: RangeInclusive<u16>, voters: &[&[usize]]) {
    let (charter, witnesses) = (exchange.charter.clone(), exchange.witnesses(ANN));
    let key = exchange.moved_keys.get(&ANN).cloned().unwrap_or(secret(ANN));
    for round in rounds.clone() {
        let (heard, medium) = (exchange.said.len(), charter.clone());
        exchange.lose(move |_, _, message| is_too_long(message, &medium));
        let opening = Opening::sign(ANN, 0, round, 0, &key, &charter);
        exchange.say(GUEST, witnesses[0], Message::Open { opening });
        exchange.wait_s(300);
        let reports = exchange.said[heard..].iter().rev().find_map(|(.., message)| match message {
            Message::Reported { reports } => Some(reports.clone()),
            _ => None,
        });
        let stamp = Stamp::at(exchange.now);
        let grounds = Grounds { reports: reports.unwrap(), clearance: None };
        let ballot = |seat: usize| {
            let mark = Some(Mark::new(8 * u32::from(round) + seat as u32));
            let order = Order { mark, ..order(ANN, 0, BEN, LIMIT - 1) };
            Submission {
                batch: Batch { ward: charter.member(ANN).ward, stamp, round, orders: vec![order] },
                signature: key.sign(&order.claim(round, &charter).message),
                grounds: Some(grounds.clone().into()),
                prevotes: None,
            }
        };
        if round % 2 == 1 {
            (0..SEATS).for_each(|seat| submit_only_to(exchange, &ballot(seat), &[seat]));
        } else {
            clear_only_for(
                exchange,
                &ballot(0),
                [0, 1, 2, 3, 4],
                voters[usize::from(round / 2) % voters.len()],
            );
        }
    }
    let latest = witnesses.iter().flat_map(|it| open_votes(&exchange.disks[it]).unwrap()).max();
    assert_eq!(latest.map(|(round, _)| round), Some(rounds.end() / 2 * 2), "the thief still got votes");
}

pub fn move_key(exchange: &mut Exchange, generations: RangeInclusive<u32>) {
    for generation in generations {
        let proof = Move::sign(ANN, generation, &WORDS, &exchange.charter);
        amend(exchange, Change::Move(proof), &[]);
        exchange.moved_keys.insert(ANN, Secret::from_seed(&WORDS.seed(generation)));
    }
}

/// Ann moves to a new key after what the thief has done, and pays from a blank handset.
pub fn pay_after(theft: impl FnOnce(&mut Exchange)) -> (Exchange, RequestId) {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    theft(&mut exchange);
    let medium = exchange.charter.clone();
    exchange.lose(move |_, _, message| is_too_long(message, &medium));
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * 3600);
    (exchange, request)
}

#[test]
fn a_new_key_pays_however_many_rounds_a_thief_has_had_votes_cast_in() {
    for rounds in [4, 70] {
        let (exchange, request) = pay_after(|exchange| clog(exchange, 1..=rounds, ONE_BY_ONE));
        assert_eq!((exchange.outcome(request), exchange.audit().payments), (Some(Completed), 1));
    }
}

/// It cannot take up the old key's votes, and the new key needs its report to rule them out.
#[test]
fn a_relay_that_is_wiped_after_the_move_is_left_in_no_doubt_by_a_thiefs_votes() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    clog(&mut exchange, 1..=8, &[&[0, 1], &[2, 3], &[4], &[5]]);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(exchange.witnesses(ANN)[6], Default::default());
    exchange.wait_s(600);
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Two witnesses could be lying about a late round, so a device does not skip to it on their word.
#[test]
fn a_new_key_pays_though_the_thief_took_two_of_five_witnesses_to_its_last_round() {
    let (exchange, request) = pay_after(|exchange| {
        let opening = Opening::sign(ANN, 0, 4095, 0, &secret(ANN), &exchange.charter);
        exchange.lose(|from, _, _| from != GUEST);
        for witness in &exchange.witnesses(ANN)[..2] {
            exchange.say(GUEST, *witness, Message::Open { opening });
        }
        exchange.wait_s(600);
        kill(exchange, &[5, 6]);
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Sixteen keys take up all the rounds that there are.
#[test]
fn the_key_after_sixteen_moves_has_more_than_one_round() {
    let mut exchange = exchange();
    move_key(&mut exchange, 1..=16);
    exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(3600);
    exchange.heal();
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn the_key_after_sixteen_moves_pays_though_a_thief_has_used_the_last_round() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=15);
    clog(&mut exchange, FINISHING_ROUND - 2..=FINISHING_ROUND - 1, ONE_BY_ONE);
    exchange.heal();
    inquire(&mut exchange, 0, FINISHING_ROUND);
    let reports = open_last_round(&mut exchange, 0, &Vec::from_iter(0..SEATS)).unwrap();
    assert!(reports.by_seat.values().all(|it| it.promised == LAST_ROUND));
    move_key(&mut exchange, 16..=16);
    exchange.restart_from(handset(ANN), Default::default());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed), "no round is left");
}

/// It takes altered firmware to sign two unmarked orders at one number.
pub fn split(exchange: &mut Exchange, for_ben: &[usize], for_dan: &[usize]) {
    for (payee, seats) in [(BEN, for_ben), (DAN, for_dan)] {
        let submission = submission(exchange, order(ANN, 0, payee, 100), ANN);
        submit_only_to(exchange, &submission, seats);
    }
}

#[test]
fn a_new_key_pays_after_a_thief_has_split_the_first_round() {
    let (exchange, request) = pay_after(|exchange| split(exchange, &[0, 1, 2, 3], &[4, 5, 6]));
    assert_eq!(exchange.outcome(request), Some(Completed), "the account is still locked");
}

/// Ann's payment, in a batch that her accomplices have padded with absurd orders, to just under so many bytes.
fn padded(exchange: &Exchange, mark: Option<Mark>, bytes: usize) -> Submission {
    let charter = &exchange.charter;
    let sign = |orders: &[Order]| orders[0].sign_with(&orders[1..], &secret(orders[0].payer), charter);
    let padding = (1..=ACCOMPLICES).cartesian_product(0..4).map(|(accomplice, place)| Order {
        mark: Some(Mark::new(0)),
        ..order(MemberId(VENDOR.0 + accomplice), (1 << 30) + place, BEN, (1 << 50) + 1)
    });
    let orders = Vec::from_iter([Order { mark, ..order(ANN, 0, BEN, 100) }].into_iter().chain(padding));
    let gather = |count: usize| {
        let signed = orders[..count].chunk_by(|a, b| a.payer == b.payer).map(sign).collect_vec();
        Submission::gather(&signed, Stamp::at(exchange.now), charter).unwrap()
    };
    let length = |count: &usize| {
        let batch = Batch { orders: orders[..*count].into(), ..gather(1).batch };
        batch.to_bytes(charter).len()
    };
    gather((1..=orders.len()).take_while(|count| length(count) <= bytes).last().unwrap())
}

/// A witness wakes only once it holds its peers' certificates, and the papers behind their votes.
#[test]
fn no_batch_leaves_a_certificate_or_a_paper_that_is_too_long_to_hand_on() {
    let marks = [None, Some(Mark::new(1))];
    for (mark, bytes) in marks.into_iter().cartesian_product([360, 1040, 1340]) {
        let mut exchange = Exchange::with_neighbours(ACCOMPLICES);
        let (witnesses, medium) = (exchange.witnesses(ANN), exchange.charter.clone());
        [handset(ANN), witnesses[6]].into_iter().for_each(|node| exchange.switch_off(node));
        let submit = Message::Submit { submission: padded(&exchange, mark, bytes) };
        assert!(!is_too_long(&submit, &medium));
        exchange.lose(move |_, _, message| is_too_long(message, &medium));
        exchange.say(GUEST, witnesses[0], submit);
        exchange.wait_s(600);
        exchange.switch_on(witnesses[6]);
        exchange.wait_s(3 * 3600);
        assert!(exchange.is_awake(witnesses[6]), "{bytes} bytes, {mark:?}");
        assert_eq!(exchange.audit().payments, usize::from(bytes < 1340));
    }
}

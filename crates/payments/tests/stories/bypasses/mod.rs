//! A number that a thief has deadlocked is bypassed under the next key, with the larger sum held back.

mod cause;
mod chains;
mod held_sums;
mod last_round;
mod requests;
mod upgrades;

use harrow_base::RequestId;
use harrow_charter::keys::Secret;
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{
    Batch, Bypass, Certificate, Grounds, Opening, Order, Record, Reports, Stamp, Submission,
};
use harrow_ledger::rules::{LAST_ROUND, Report, Round};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};
use harrow_payments::wallet::Waiting;

use crate::cheats::{order, signed_by};
use crate::dead_witnesses::submit_only_to;
use crate::exchange::*;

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
pub fn deadlock(exchange: &mut Exchange) -> Certificate {
    half_steal(exchange, &[(BEN, 300)], FOUR);
    half_steal(exchange, &[(DAN, 200)], THREE);
    signed_by(exchange, order(ANN, 0, DAN, 200), 5)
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

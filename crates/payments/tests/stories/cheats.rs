use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Certificate, Deed, Mark, Objections, Order, Record, Stamp, Submission, Tally};
use harrow_ledger::rules::{Objection, Round};
use harrow_payments::message::{Message, Nonce};
use harrow_payments::wallet::Outcome::Completed;

use crate::exchange::*;

pub fn order(payer: MemberId, seq: u32, payee: MemberId, sum: u64) -> Order {
    Order::plain(payer, seq, Deed::Pay { payee, amount: amount(sum) })
}

pub fn claim(seq: u32, round: Round, nonce: u32) -> Order {
    Order { round, mark: Some(Mark::new(nonce)), ..Order::plain(ANN, seq, Deed::Claim) }
}

/// Signed with `signer`'s key, whoever the payer is.
pub fn submission(exchange: &Exchange, order: Order, signer: MemberId) -> Submission {
    let signed = order.sign(&secret(signer), &exchange.charter);
    Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap()
}

pub fn submit_everywhere(exchange: &mut Exchange, order: Order, signer: MemberId) {
    for witness in exchange.witnesses(order.payer) {
        let submission = submission(exchange, order, signer);
        exchange.say(handset(signer), witness, Message::Submit { submission });
        exchange.wait_s(10);
    }
}

#[test]
fn two_liars_cannot_get_a_second_order_certified_at_one_number() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let witnesses = exchange.witnesses(ANN);
    witnesses[..2].iter().for_each(|&liar| exchange.start_lying(liar));
    // The others must go by their locks alone, so only the last witness of a tour learns how it ended.
    exchange.lose(|_, _, message| matches!(message, Message::Seal { .. } | Message::Show { .. }));
    submit_everywhere(&mut exchange, order(ANN, 0, BEN, LIMIT), ANN);
    submit_everywhere(&mut exchange, order(ANN, 0, CAT, LIMIT), ANN);
    let audit = exchange.audit();
    assert_eq!((audit.findings.len(), audit.payments, audit.balances[&CAT]), (0, 1, 0));
}

#[test]
fn witnesses_turn_down_a_forgery_a_skipped_number_and_an_overdraft() {
    let mut exchange = Exchange::new();
    exchange.start_lying(exchange.witnesses(ANN)[0]);
    submit_everywhere(&mut exchange, order(ANN, 0, BEN, 1), BEN);
    submit_everywhere(&mut exchange, order(ANN, 1, BEN, 1), ANN);
    submit_everywhere(&mut exchange, order(ANN, 0, BEN, LIMIT + 1), ANN);
    assert_eq!(exchange.audit().payments, 0);
}

#[test]
fn one_taking_shown_in_two_certificates_is_spent_once() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(VENDOR));
    let ward = Address::Ward(exchange.charter.member(VENDOR).ward);
    for _ in 0..2 {
        let certificate = signed_by(&exchange, order(ANN, 0, VENDOR, 500), 5);
        exchange.say(handset(VENDOR), ward, Message::Show { record: Record::Certificate(certificate) });
        exchange.wait_s(60);
    }
    submit_everywhere(&mut exchange, order(VENDOR, 0, BEN, 501), VENDOR);
    assert_eq!(exchange.audit().balances[&BEN], 0);
    submit_everywhere(&mut exchange, order(VENDOR, 0, BEN, 500), VENDOR);
    assert_eq!(exchange.audit().balances[&BEN], 500);
}

pub fn signed_by(exchange: &Exchange, order: Order, witnesses: usize) -> Certificate {
    let (batch, mut tally) = (submission(exchange, order, order.payer).batch, Tally::default());
    for (seat, &relay) in exchange.charter.witnesses(order.payer).iter().enumerate().take(witnesses) {
        tally.sign(&batch, seat, Objections::new(), &relay_secret(relay), &exchange.charter);
    }
    Certificate { batch, tally }
}

#[test]
fn a_payee_takes_neither_four_votes_nor_a_claimed_fifth_nor_an_altered_sum() {
    let mut exchange = Exchange::new();
    let four = signed_by(&exchange, order(ANN, 0, BEN, 500), 4);
    let mut claimed = four.clone();
    claimed.tally.votes.insert(6, Objections::new());
    let mut altered = signed_by(&exchange, order(ANN, 0, BEN, 500), 5);
    altered.batch.orders[0] = order(ANN, 0, BEN, 5000);
    for certificate in [four, claimed, altered] {
        exchange.say(handset(ANN), handset(BEN), Message::Show { record: Record::Certificate(certificate) });
    }
    exchange.wait_s(1);
    assert!(exchange.takings(BEN).is_empty());
}

#[test]
fn only_the_payees_own_receipt_completes_a_payment() {
    let mut exchange = Exchange::new();
    let earlier = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(300);
    let replay = exchange
        .said
        .iter()
        .find(|(.., message)| matches!(message, Message::Receipt { .. }))
        .unwrap()
        .2
        .clone();
    exchange.switch_off(handset(BEN));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(5);
    exchange.say(handset(BEN), handset(ANN), replay);
    exchange.say(handset(BEN), handset(ANN), Message::Receipt { tag: Nonce(0) });
    exchange.wait_s(5);
    assert_eq!((exchange.outcome(earlier), exchange.outcome(request)), (Some(Completed), None));
}

#[test]
fn a_false_signature_and_an_overdraft_fail_alone_in_their_batch() {
    let mut exchange = Exchange::new();
    exchange.make_trade_brisk();
    let (keyed_at, request) = (exchange.now, exchange.pay(ANN, VENDOR, 100));
    exchange.wait_until_said(|message| matches!(message, Message::Roll { .. }));
    let room = Address::Room(exchange.charter.member(ANN).ward);
    for order in [order(BEN, 0, CAT, 100), order(CAT, 0, BEN, LIMIT + 1)] {
        exchange.say(
            handset(CAT),
            room,
            Message::Offer {
                is_addendum: false,
                order: order.sign(&secret(CAT), &exchange.charter),
                is_reluctant: false,
            },
        );
    }
    exchange.wait_s(50u64.saturating_sub(exchange.now.since(keyed_at).as_secs()));
    assert!(exchange.said.iter().any(|(.., message)| matches!(message, Message::Spoiled { .. })));
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.settle();
    assert_eq!((exchange.balance(BEN), exchange.balance(CAT)), (0, 0));
}

#[test]
fn a_lying_witness_cannot_swell_a_statement() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    exchange.start_lying(exchange.witnesses(ANN)[0]);
    exchange.restart_from(handset(VENDOR), Default::default());
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 400);
}

#[test]
fn a_member_who_floods_the_ward_is_soon_ignored() {
    let mut exchange = Exchange::new();
    let first = exchange.witnesses(ANN)[0];
    for _ in 0..200 {
        let submission = submission(&exchange, order(ANN, 0, BEN, LIMIT + 1), ANN);
        exchange.say(handset(ANN), first, Message::Submit { submission });
        exchange.wait_s(5);
    }
    assert!(
        exchange.said.iter().filter(|(.., message)| matches!(message, Message::Seal { .. })).count() < 40
    );
    let request = exchange.pay(BEN, CAT, 100);
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

pub fn chain(exchange: &Exchange, orders: &[Order]) -> Submission {
    let signed = orders[0].sign_with(&orders[1..], &secret(orders[0].payer), &exchange.charter);
    Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap()
}

#[test]
fn a_chain_is_paid_only_as_far_as_the_money_goes() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let submission =
        chain(&exchange, &[order(ANN, 0, BEN, LIMIT - 1), order(ANN, 1, CAT, 2), order(ANN, 2, CAT, 1)]);
    exchange.say(handset(ANN), exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(30);
    assert_eq!((exchange.audit().payments, exchange.audit().balances[&CAT]), (1, 0));
}

#[test]
fn an_order_that_is_chained_to_a_claim_gets_no_vote_and_stops_no_witness() {
    let mut exchange = Exchange::new();
    for seq in [0, 5] {
        let submission = chain(&exchange, &[claim(seq, 1, 7), order(ANN, seq + 1, CAT, 1)]);
        exchange.say(handset(ANN), exchange.witnesses(ANN)[0], Message::Submit { submission });
        exchange.wait_s(30);
    }
    assert_eq!(exchange.audit().payments, 0);
    let request = exchange.pay(BEN, ANN, 2);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_vote_in_a_chain_locks_its_number_once_the_one_before_is_settled() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let first = order(ANN, 0, BEN, 1);
    let submission = chain(&exchange, &[first, order(ANN, 1, BEN, 100)]);
    let batch = submission.batch.reference();
    exchange.lose(move |_, _, it| matches!(it, Message::Tour { step, .. } if step.batch == batch && step.tally.votes.len() >= 4));
    exchange.say(handset(ANN), exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(30);
    submit_everywhere(&mut exchange, first, ANN);
    submit_everywhere(&mut exchange, order(ANN, 1, CAT, 100), ANN);
    assert_eq!((exchange.audit().balances[&BEN], exchange.audit().balances[&CAT]), (1, 0));
}

#[test]
fn five_votes_for_an_order_in_a_chain_certify_nothing_without_the_one_before() {
    let exchange = Exchange::new();
    let (batch, mut tally) =
        (chain(&exchange, &[order(ANN, 0, BEN, 1), order(ANN, 1, BEN, 100)]).batch, Tally::default());
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate().take(5) {
        let objections = (seat < 2).then_some((0, Objection::Locked)).into_iter().collect();
        tally.sign(&batch, seat, objections, &relay_secret(relay), &exchange.charter);
    }
    assert_eq!(Certificate { batch, tally }.certified().count(), 0);
}

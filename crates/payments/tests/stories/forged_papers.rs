//! No honest node makes these papers, so no storm puts them to the test.

use harrow_base::disk::Disk;
use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{
    Batch, Certificate, Clearance, Endorsed, Endorsement, Grounds, Mark, OpenPayments, Opening, Order, Phase,
    Record, Reports, SignedOrder, Stamp, Submission, Tally, Voucher,
};
use harrow_ledger::rules::Report;
use harrow_payments::message::{Message, Nonce, Spare, Step, Trip};
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{order, signed_by, submission, submit_everywhere};
use crate::exchange::*;
use crate::kinds::*;

fn submit(exchange: &mut Exchange, signed: SignedOrder) {
    let submission = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.say(handset(ANN), exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(30);
}

/// Ann gets five votes for a chain, and the only witness that knows of it goes down. Four are left locked.
pub fn with_hidden_certificate(first: Order, ahead: &[Order]) -> Exchange {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    exchange.switch_off(handset(ANN));
    exchange.lose(move |_, to, message| {
        matches!(message, Message::Seal { .. } | Message::Show { .. }) || witnesses[5..].contains(&to)
    });
    let signed = first.sign_with(ahead, &secret(ANN), &exchange.charter);
    submit(&mut exchange, signed);
    exchange.switch_off(witnesses[4]);
    exchange.heal();
    assert_eq!(exchange.audit().payments, 1 + ahead.len());
    exchange
}

fn assert_cat_is_not_paid(exchange: &Exchange) {
    let audit = exchange.audit();
    assert_eq!((audit.findings, audit.balances[&CAT]), (vec![], 0));
}

#[test]
fn locks_outlast_a_power_cut_in_the_whole_ward() {
    let mut exchange = with_hidden_certificate(order(ANN, 0, BEN, LIMIT), &[]);
    let witnesses = exchange.witnesses(ANN);
    [0, 1, 2, 3, 5, 6].into_iter().for_each(|seat| exchange.switch_on(witnesses[seat]));
    exchange.wait_s(300);
    assert!(exchange.is_awake(witnesses[0]));
    submit_everywhere(&mut exchange, order(ANN, 0, CAT, LIMIT), ANN);
    assert_cat_is_not_paid(&exchange);
}

#[test]
fn two_chains_that_start_alike_cannot_both_be_certified() {
    let first = order(ANN, 0, DAN, 1);
    let mut exchange = with_hidden_certificate(first, &[order(ANN, 1, BEN, 9000)]);
    let rival = first.sign_with(&[order(ANN, 1, CAT, 9000)], &secret(ANN), &exchange.charter);
    submit(&mut exchange, rival);
    assert_cat_is_not_paid(&exchange);
}

/// As these witnesses sign them, counted in the order in which a tour prefers them.
pub fn prevotes_of(exchange: &Exchange, batch: &Batch, prevoters: &[usize]) -> Tally {
    let (mut tally, charter) = (Tally::default(), &exchange.charter);
    for (seat, &relay) in charter.witnesses(ANN).iter().enumerate() {
        if prevoters.iter().any(|&it| exchange.witnesses(ANN)[it] == Address::Relay(relay)) {
            tally.sign_in(Phase::Prevote, batch, seat, Default::default(), &relay_secret(relay), charter);
        }
    }
    tally
}

/// A peer hands one witness the second lap of a tour, which gets no further. The network is left down.
pub fn take_step(exchange: &mut Exchange, submission: &Submission, prevotes: Tally, voter: usize) {
    let (witness, peer) = (exchange.witnesses(ANN)[voter], exchange.witnesses(ANN)[(voter + 1) % 7]);
    let step = Step {
        batch: submission.batch.reference(),
        trip: Trip { visited: Default::default(), lap: voter as u8 },
        is_being_called: false,
        is_from_waking: false,
        takers: Vec::new(),
        spare: Spare::PLENTY,
        tally: Tally::default(),
        prevotes: Some(prevotes),
    };
    exchange.lose(move |from, to, _| (from, to) != (peer, witness));
    exchange.say(peer, witness, Message::Call { submission: submission.clone(), clerk: handset(DAN) });
    exchange.say(peer, witness, Message::Tour { ward: submission.batch.ward, step });
    exchange.wait_s(0);
    exchange.lose(|_, _, _| true);
}

#[test]
fn a_ballot_gets_a_vote_only_on_five_true_prevotes_for_its_own_batch() {
    let [paper, other] =
        [1, 2].map(|sum| crate::bypasses::first_ballot(&Exchange::new(), order(ANN, 0, BEN, sum)));
    let prevotes =
        |of: &Submission, count| prevotes_of(&Exchange::new(), &of.batch, &[0, 1, 2, 3, 4][..count]);
    let forged = Tally { signature: prevotes(&paper, 4).signature, ..prevotes(&paper, 5) };
    let votes = [prevotes(&paper, 5), prevotes(&paper, 4), prevotes(&other, 5), forged].map(|prevotes| {
        let mut exchange = Exchange::new();
        take_step(&mut exchange, &paper, prevotes, 6);
        open_votes(&exchange.disks[&exchange.witnesses(ANN)[6]]).unwrap().len()
    });
    assert_eq!(votes, [1, 0, 0, 0]);
    let as_votes = Certificate { tally: prevotes(&paper, 5), batch: paper.batch };
    assert!(!as_votes.is_genuine(&charter(), &Pairings));
}

#[test]
fn a_later_round_undoes_no_certificate_on_true_forged_borrowed_or_missing_grounds() {
    let (paid, rival) = (order(ANN, 0, BEN, LIMIT), order(ANN, 0, CAT, LIMIT));
    let charter = charter();
    let reports = |payer: MemberId, seq, voters| {
        let mut reports = Reports::none(payer, seq);
        for (seat, &relay) in charter.witnesses(ANN).iter().enumerate() {
            let report = Report { promised: 1, vote: (seat < voters).then_some((0, paid)), opener: 0 };
            reports.sign(seat, report, &relay_secret(relay), &charter);
        }
        reports
    };
    let forged = Reports { signature: reports(ANN, 0, 5).signature, ..reports(ANN, 0, 0) };
    let borrowed = [reports(DAN, 0, 0), reports(ANN, 1, 0)];
    let mut grounds = Vec::from_iter(
        [reports(ANN, 0, 5), forged]
            .into_iter()
            .chain(borrowed)
            .map(|reports| Grounds { reports, clearance: None }),
    );
    // Clearances that are too few, forged, and another order's.
    let marked = |order| Order { mark: Some(Mark::new(1)), ..order };
    let (rival, exchange) = (marked(rival), Exchange::new());
    let [own, other] = [rival, marked(paid)].map(|order| submission(&exchange, order, ANN).batch);
    let (few, five) =
        (prevotes_of(&exchange, &own, &[0, 1, 2, 3]), prevotes_of(&exchange, &other, &[0, 1, 2, 3, 4]));
    for (batch, prevotes) in [(own.clone(), few), (own, five.clone()), (other, five)] {
        grounds.push(Grounds { reports: reports(ANN, 0, 5), clearance: Some(Clearance { batch, prevotes }) });
    }
    for grounds in grounds.into_iter().map(Box::new).map(Some).chain([None]) {
        let mut exchange = with_hidden_certificate(paid, &[]);
        let submission = Submission {
            batch: Batch { ward: charter.member(ANN).ward, stamp: Stamp(0), round: 1, orders: vec![rival] },
            signature: secret(ANN).sign(&rival.claim(1, &charter).message),
            grounds,
            prevotes: None,
        };
        exchange.say(handset(ANN), exchange.witnesses(ANN)[0], Message::Submit { submission });
        exchange.wait_s(60);
        assert_cat_is_not_paid(&exchange);
    }
}

#[test]
fn only_the_key_holder_can_make_witnesses_promise_and_then_they_keep_to_it() {
    for (signer, payments) in [(BEN, 1), (ANN, 0)] {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let opening = Opening::sign(ANN, 0, 1, 0, &secret(signer), &exchange.charter);
        exchange.say(handset(signer), exchange.witnesses(ANN)[0], Message::Open { opening });
        exchange.wait_s(30);
        submit_everywhere(&mut exchange, order(ANN, 0, BEN, 1), ANN);
        assert_eq!(exchange.audit().payments, payments);
    }
}

fn voucher(exchange: &Exchange, sum: i128, signers: usize) -> Endorsed<Voucher> {
    let mut voucher =
        Endorsed::unsigned(exchange.charter.member(ANN).ward, Voucher { lines: vec![(VENDOR, sum)] });
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate().take(signers) {
        voucher.sign(seat, &relay_secret(relay), &exchange.charter);
    }
    voucher
}

#[test]
fn takings_are_not_swelled_by_false_records_nor_by_adding_a_voucher_to_its_certificates() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(VENDOR));
    let mut forged = signed_by(&exchange, order(ANN, 1, VENDOR, 9000), 5);
    forged.tally.signature = Signature::NONE;
    for record in [
        Record::Certificate(signed_by(&exchange, order(ANN, 0, VENDOR, 500), 5)),
        Record::Voucher(voucher(&exchange, 500, 5)),
        Record::Certificate(forged),
        Record::Voucher(voucher(&exchange, 9000, 4)),
        Record::Voucher(Endorsed {
            endorsement: Endorsement { signers: (0..5).collect(), signature: Signature::NONE },
            ..voucher(&exchange, 9001, 5)
        }),
    ] {
        exchange.say(handset(VENDOR), exchange.witnesses(VENDOR)[0], Message::Show { record });
    }
    submit_everywhere(&mut exchange, order(VENDOR, 0, CAT, 501), VENDOR);
    assert_cat_is_not_paid(&exchange);
    submit_everywhere(&mut exchange, order(VENDOR, 0, CAT, 500), VENDOR);
    assert_eq!(exchange.audit().balances[&CAT], 500);
}

#[test]
fn totals_allow_for_a_certificate_that_none_of_their_signers_has_seen() {
    let mut exchange = with_hidden_certificate(order(ANN, 0, VENDOR, 500), &[]);
    // The fourth voter is about to go on without the fifth, which would bring the certificate to light.
    exchange.lose(|_, _, message| matches!(message, Message::Tour { .. }));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(30);
    let ceiling = exchange.said.iter().find_map(|(.., message)| match message {
        Message::Show { record: Record::Totals(it) } => it.body.ceiling.clone(),
        _ => None,
    });
    let open = Vec::from_iter(order(ANN, 0, VENDOR, 500).credit());
    let mut listed = OpenPayments::default();
    listed.extend(open);
    assert_eq!(ceiling.map(|it| (it.certified.sum, it.open)), Some((0, listed)));
}

#[test]
fn a_replayed_check_does_not_make_a_blank_handset_forget_later_takings() {
    let mut exchange = Exchange::new();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(900);
    let old = Vec::from_iter(
        exchange.said.iter().filter(|it| answers_check(&it.2) || shows_totals(&it.2)).cloned(),
    );
    exchange.pay(ANN, VENDOR, 500);
    exchange.wait_s(300);

    exchange.lose(|from, _, _| from == handset(VENDOR));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(300);
    old.into_iter().for_each(|(from, to, it)| exchange.say(from, to, it));
    exchange.wait_s(1);
    assert!(!exchange.is_balance_checked(handset(VENDOR), VENDOR));
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 500);
}

#[test]
fn a_payer_does_not_move_on_for_a_forged_certificate() {
    let mut exchange = Exchange::new();
    let mut forged = signed_by(&exchange, order(ANN, 0, CAT, 9000), 5);
    forged.tally.signature = Signature::NONE;
    exchange.say(handset(CAT), handset(ANN), Message::Show { record: Record::Certificate(forged) });
    exchange.wait_s(1);
    assert_eq!(exchange.balance(ANN), 0);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn answers_in_its_peers_names_do_not_wake_a_witness() {
    let mut exchange = Exchange::new();
    let ([waking, peers @ ..], ward) = (exchange.witnesses(ANN), exchange.charter.member(ANN).ward);
    exchange.lose(move |from, _, _| from == waking);
    exchange.restart_from(waking, Disk::new());
    exchange.wait_s(1);
    for peer in peers {
        exchange.say(
            peer,
            waking,
            Message::Compared { ward, lacks: Some(Default::default()), tag: Nonce(0) },
        );
    }
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    assert!(!exchange.is_awake(waking));
    assert_eq!(open_votes(&exchange.disks[&waking]), Ok(vec![]));
}

//! Both sides of the fault envelope in `docs/safety.md`, and what lying witnesses can show an honest payer.

use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_charter::signature::Signature;
use harrow_charter::stewardship::{Change, Move};
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Batch, Grounds, Opening, Order, Reports, Submission};
use harrow_ledger::rules::Report;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use itertools::Itertools;

use crate::cheats::{chain, order, submission};
use crate::exchange::*;
use crate::forged_papers::with_hidden_certificate;
use crate::stewards_word::{WORDS, amend, exchange};

/// Ann pays Ben, hides the certificate, and asks for a later round in which to pay Cat instead.
/// Counts the orders that are then certified at that one number.
fn certified_with(liars: usize) -> usize {
    let mut exchange = with_hidden_certificate(order(ANN, 0, BEN, LIMIT), &[]);
    let (witnesses, charter) = (exchange.witnesses(ANN), exchange.charter.clone());
    witnesses[..liars].iter().for_each(|&liar| exchange.start_lying(liar));
    let opening = Opening::sign(ANN, 0, 1, 0, &secret(ANN), &charter);
    exchange.say(handset(ANN), witnesses[0], Message::Open { opening });
    exchange.wait_until_said(|message| matches!(message, Message::Reported { .. }));
    let reported = |(.., message): &(_, _, Message)| match message {
        Message::Reported { reports } => Some(reports.clone()),
        _ => None,
    };
    let rival = order(ANN, 0, CAT, LIMIT);
    let submission = Submission {
        batch: Batch { round: 1, ..submission(&exchange, rival, ANN).batch },
        signature: secret(ANN).sign(&rival.claim(1, &charter).message),
        grounds: exchange
            .said
            .iter()
            .rev()
            .find_map(reported)
            .map(|reports| Grounds { reports, clearance: None }.into()),
        prevotes: None,
    };
    exchange.say(handset(ANN), witnesses[0], Message::Submit { submission });
    exchange.wait_s(60);
    let held = exchange.disks.values().flat_map(|disk| certificates(disk).unwrap());
    held.flat_map(|it| it.certified().map(|(_, order)| *order).collect_vec()).unique().count()
}

#[test]
fn a_payer_spends_twice_with_three_liars_and_with_no_fewer() {
    assert_eq!([0, 1, 2, 3].map(certified_with), [1, 1, 1, 2]);
}

/// Nobody lies here, and it once ended in a second certificate all the same.
#[test]
fn two_wiped_relays_and_a_split_by_an_old_backup_undo_no_payment() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 0);
    exchange.wait_s(60);
    let (witnesses, backup) = (exchange.witnesses(ANN), exchange.disks[&handset(ANN)].clone());
    // Two seats are cut off. The last to vote is then cut off too, before anyone has overheard its seal.
    let cut_off = [3, 4].map(|seat| exchange.pause(witnesses[seat]));
    exchange.lose(|_, to, it| matches!((to, it), (Address::Relay(_), Message::Seal { .. })));
    let paid = exchange.pay(ANN, BEN, LIMIT);
    exchange.wait_until_said(|it| matches!(it, Message::Seal { .. }));
    let sealer = exchange.pause(witnesses[6]);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(paid), Some(Completed));

    // Ann's backup reaches only the two that were cut off, and her handset is then switched off.
    cut_off.into_iter().for_each(|it| exchange.resume(it));
    let others = [0, 1, 2, 5].map(|seat| exchange.pause(witnesses[seat]));
    exchange.restart_from(handset(ANN), backup);
    exchange.pay(ANN, CAT, LIMIT);
    exchange.wait_s(120);
    exchange.switch_off(handset(ANN));
    others.into_iter().for_each(|it| exchange.resume(it));

    exchange.heal();
    witnesses[..2].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    exchange.resume(sealer);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.audit().findings.first(), None);
}

/// Ann's handset wants her open number voided, and hears from five witnesses. Two of them report a vote for
/// `claimed`, and show `paper` for it. Says whether the handset then signs `claimed`.
fn is_talked_into(mut exchange: Exchange, claimed: Order, paper: Submission) -> bool {
    exchange.lose(|_, to, _| to != handset(ANN));
    let request = exchange.pay(ANN, DAN, 5);
    exchange.said.clear();
    exchange.release(ANN, request);
    let opening = |(.., message): &(_, _, Message)| match message {
        Message::Open { opening } => Some(*opening),
        _ => None,
    };
    let Opening { seq, round, opener, .. } = exchange.said.iter().find_map(opening).unwrap();
    let mut reports = Reports::none(ANN, seq);
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate().take(5) {
        let report = Report { promised: round, vote: (seat < 2).then_some((0, claimed)), opener };
        reports.sign(seat, report, &relay_secret(relay), &exchange.charter);
    }
    for message in [Message::Reported { reports }, Message::Paper { submission: paper }] {
        exchange.say(exchange.witnesses(ANN)[0], handset(ANN), message);
    }
    exchange.wait_s(5);
    exchange
        .said
        .iter()
        .any(|(.., it)| matches!(it, Message::Submit { submission } if submission.batch.orders == [claimed]))
}

#[test]
fn a_handset_finishes_an_order_with_two_votes_only_on_its_own_signature() {
    let claimed = order(ANN, 0, CAT, 900);
    let paper = |signer| submission(&Exchange::new(), claimed, signer);
    assert!(is_talked_into(Exchange::new(), claimed, paper(ANN)));
    assert!(!is_talked_into(Exchange::new(), claimed, paper(CAT)));
    assert!(!is_talked_into(
        Exchange::new(),
        claimed,
        Submission { signature: Signature::NONE, ..paper(ANN) }
    ));
}

#[test]
fn nor_does_it_finish_an_order_whose_chain_has_lapsed() {
    for is_lapsed in [false, true] {
        let mut exchange = Exchange::new();
        exchange.pay(ANN, BEN, 100);
        exchange.wait_s(300);
        let claimed = order(ANN, 1, CAT, 900);
        let paper = chain(&exchange, &[order(ANN, 0, BEN, if is_lapsed { 7 } else { 100 }), claimed]);
        assert_eq!(is_talked_into(exchange, claimed, paper), !is_lapsed);
    }
}

#[test]
fn nor_one_that_a_thief_signed_with_the_accounts_old_key() {
    let mut exchange = exchange();
    let claimed = order(ANN, 0, CAT, 900);
    let paper = submission(&exchange, claimed, ANN);
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);
    assert!(!is_talked_into(exchange, claimed, paper));
}

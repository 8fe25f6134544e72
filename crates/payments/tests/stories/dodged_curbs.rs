//! Ways round a freeze or a move that the desk shows as in force.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_charter::MemberId;
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Change, Curb, Move};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{Batch, Grounds, Nonce, Opening, Order, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_steward::message::{LogHead, Question};
use harrow_steward::{Crier, Load};

use crate::cheats::{order, submission};
use crate::exchange::*;
use crate::stewards_word::{WORDS, amend, exchange, freeze};

/// The thief opens a second round for the order, and submits it with whatever the witnesses report.
fn press_in_a_later_round(exchange: &mut Exchange, order: Order) {
    let (first, charter) = (exchange.witnesses(ANN)[0], exchange.charter.clone());
    exchange.said.clear();
    exchange.say(
        GUEST,
        first,
        Message::Open { opening: Opening::sign(ANN, 0, 1, 0, &secret(ANN), &charter) },
    );
    exchange.wait_s(60);
    let reported = |(.., message): &(_, _, Message)| match message {
        Message::Reported { reports } => Some(reports.clone()),
        _ => None,
    };
    let reports = exchange.said.iter().rev().find_map(reported);
    let submission = Submission {
        batch: Batch { round: 1, ..submission(exchange, order, ANN).batch },
        signature: secret(ANN).sign(&order.claim(1, &charter).message),
        grounds: reports.map(|reports| Grounds { reports, clearance: None }.into()),
        prevotes: None,
    };
    exchange.say(GUEST, first, Message::Submit { submission });
    exchange.wait_s(60);
}

/// All seven know that Ann is frozen, and none lies. Her thief's order is in a batch with so many others, whose tour
/// breaks off after three seats. Three other seats then restart. Returns the votes for the thief's order after that, and
/// what it brings Dan in the end.
fn stolen_beside(others: u32) -> (usize, i128) {
    let mut exchange = exchange();
    let witnesses = exchange.witnesses(ANN);
    [ANN, BEN, CAT].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    amend(&mut exchange, freeze(true), &[]);
    let stolen = order(ANN, 0, DAN, LIMIT);
    let signed = [(ANN, vec![stolen])]
        .into_iter()
        .chain([(BEN, 3), (CAT, others - 3)].map(|(payer, count)| {
            (payer, Vec::from_iter((0..count).map(|seq| order(payer, seq, VENDOR, 1))))
        }))
        .map(|(payer, orders)| orders[0].sign_with(&orders[1..], &secret(payer), &exchange.charter));
    let submission = Submission::gather(&Vec::from_iter(signed), Stamp::at(exchange.now), &exchange.charter);
    let off = &witnesses[3..];
    off.iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.say(GUEST, witnesses[0], Message::Submit { submission: submission.unwrap() });
    exchange.wait_s(600);
    let votes = |exchange: &Exchange| {
        witnesses.iter().filter(|it| open_votes(&exchange.disks[it]).unwrap().contains(&(0, stolen))).count()
    };
    assert_eq!(votes(&exchange), 0);

    off.iter().for_each(|&witness| exchange.switch_on(witness));
    exchange.wait_s(600);
    let votes = votes(&exchange);
    press_in_a_later_round(&mut exchange, stolen);
    (votes, exchange.audit().balances[&DAN])
}

#[test]
fn a_waking_witness_takes_up_no_frozen_order_that_its_peers_turned_down() {
    assert_eq!([5, 6].map(stolen_beside), [(0, 0); 2]);
}

/// Ben's batch is open at three witnesses, and the thief shows the other four one that has the same name.
#[test]
fn nor_one_whose_batch_has_the_name_of_another() {
    let mut exchange = exchange();
    let witnesses = exchange.witnesses(ANN);
    [ANN, BEN, CAT].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    amend(&mut exchange, freeze(true), &[]);
    let signed = [BEN, CAT].map(|payer| {
        let orders = [0, 1, 2].map(|seq| order(payer, seq, VENDOR, 1));
        orders[0].sign_with(&orders[1..], &secret(payer), &exchange.charter)
    });
    let honest = Submission::gather(&signed, Stamp(0), &exchange.charter).unwrap();
    let stamped = |stamp| Batch { stamp: Stamp(stamp), ..honest.batch.clone() };
    let stamps: BTreeMap<_, _> = (0..5000).map(|stamp| (stamped(stamp).reference(), stamp)).collect();
    let clash = |sum| {
        let stolen = order(ANN, 0, DAN, sum);
        let stamp = (0..5000).map(Stamp).find_map(|stamp| {
            Some((stamp, *stamps.get(&Batch { stamp, orders: vec![stolen], ..stamped(0) }.reference())?))
        });
        Some((stolen, stamp?))
    };
    let (stolen, (stamp, honest_stamp)) = (1..).find_map(clash).unwrap();
    let thiefs = submission(&exchange, stolen, ANN);
    let thiefs = Submission { batch: Batch { stamp, ..thiefs.batch.clone() }, ..thiefs };

    witnesses[3..].iter().for_each(|&witness| exchange.switch_off(witness));
    let submission = Submission { batch: stamped(honest_stamp), ..honest.clone() };
    exchange.say(GUEST, witnesses[0], Message::Submit { submission });
    exchange.wait_s(600);
    exchange.lose(move |from, to, it| {
        from == GUEST && witnesses[..3].contains(&to)
            || matches!(it, Message::Tour { .. } | Message::Call { .. })
    });
    for &witness in &witnesses[3..] {
        exchange.switch_on(witness);
        exchange.say(GUEST, witness, Message::Submit { submission: thiefs.clone() });
    }
    exchange.wait_s(3600);
    assert!(witnesses.iter().all(|&witness| exchange.is_awake(witness)));
    assert!(exchange.disks.values().all(|disk| !open_votes(disk).unwrap().contains(&(0, stolen))));
}

/// Two liars have told the desk that they hold the freeze, and act as if they had not heard of it.
#[test]
fn a_freeze_that_all_seven_confirmed_holds_in_a_later_round_though_two_of_them_lie() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let witnesses = exchange.witnesses(ANN);
    amend(&mut exchange, freeze(true), &witnesses[..2]);
    let stolen = order(ANN, 0, DAN, LIMIT);
    exchange.say(GUEST, witnesses[0], Message::Submit { submission: submission(&exchange, stolen, ANN) });
    exchange.wait_s(60);
    press_in_a_later_round(&mut exchange, stolen);
    assert_eq!(exchange.audit().payments, 0);
}

/// Ann's account is frozen and then moved, and all seven witnesses know of both. The thief then submits a batch under
/// the old key. Returns what it brings Ben.
fn stolen_after_the_move(was_shown_while_frozen: bool) -> i128 {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let first = exchange.witnesses(ANN)[0];
    amend(&mut exchange, freeze(true), &[]);
    let submission = submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN);
    if was_shown_while_frozen {
        exchange.say(GUEST, first, Message::Submit { submission: submission.clone() });
    }
    exchange.wait_s(3 * 3600);
    assert_eq!(exchange.audit().payments, 0);

    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);
    exchange.wait_s(3600);
    exchange.say(GUEST, first, Message::Submit { submission });
    exchange.wait_s(600);
    exchange.audit().balances[&BEN]
}

#[test]
fn a_batch_that_was_turned_down_under_a_freeze_gets_no_vote_once_its_key_is_moved() {
    assert_eq!([false, true].map(stolen_after_the_move), [0, 0]);
}

#[test]
fn an_old_question_that_is_played_again_after_a_restart_lifts_no_freeze() {
    let mut exchange = exchange();
    let (charter, steward) = (exchange.charter.clone(), Secret::from_seed(&[200; 32]));
    let relay = charter.witnesses(ANN)[0];
    // As the desk asks after each of two freezes, while the relay's log is at the founding.
    let curb = |frozen: &[MemberId]| {
        let (serial, head) = (frozen.len() as u64, LogHead { edition: frozen.len() as u32, check: [1, 1] });
        let curbs = Vec::from_iter((1u32..).zip(frozen).map(|(number, it)| (number, it, None::<u64>)));
        let page = postcard::to_allocvec(&(0u8, LogHead::of(&charter), head, curbs)).unwrap();
        let question = Question::Curbs(postcard::from_bytes(&page).unwrap());
        let key = steward.shared_with(&charter.relay(relay).key, "harrow 2027 steward");
        let tag = Nonce::tag(&key, &postcard::to_allocvec(&("question", serial, &question)).unwrap()).0;
        harrow_steward::message::Message::Question { serial, question, tag }
    };
    // Dan's handset lends its turn and its disk.
    let mut start_and_hear = |questions: Vec<_>| {
        let (disk, load) =
            (exchange.copy_disk(DAN), Load { airtime_left_percent: 100, queued: 0, battery_percent: None });
        exchange.charter = harrow_steward::restore_curbs(&charter, &disk).unwrap().unwrap_or(charter.clone());
        exchange.with_wallet(DAN, |_, turn| {
            let start = harrow_base::Start::Restart;
            let mut crier = Crier::new(turn, relay, relay_secret(relay), &disk, start).unwrap().unwrap();
            questions
                .into_iter()
                .for_each(|it| _ = crier.handle_message(turn, handset(DAN), it, &mut [], load));
            turn.effects.parcels.clear();
        });
        harrow_steward::restore_curbs(&charter, &exchange.copy_disk(DAN)).unwrap().unwrap().is_frozen(BEN)
    };
    assert!(start_and_hear(vec![curb(&[ANN]), curb(&[ANN, BEN])]));
    assert!(start_and_hear(vec![curb(&[ANN])]), "the second freeze was lifted");
}

#[test]
fn a_witness_that_starts_votes_for_nothing_against_the_curbs_that_its_peers_hold_ahead_of_the_log() {
    for (limit, hundredths, is_allowed) in [(None, 1, false), (Some(100), 101, false), (Some(100), 100, true)]
    {
        let mut exchange = exchange();
        let [wiped, restarted, ..] = exchange.witnesses(ANN);
        // More than one answer can state.
        let others = (10..400).map(|number| Curb {
            number,
            member: [BEN, CAT, DAN][number as usize % 3],
            limit: None,
        });
        let curbs = others.chain([Curb { number: 9, member: ANN, limit: limit.map(amount) }]);
        exchange.adopt(exchange.charter.with_curbs_ahead(curbs.collect()), &[wiped, restarted]);
        exchange.switch_on(restarted);
        exchange.restart_from(wiped, Disk::new());
        exchange.wait_s(3600);
        exchange.lose(|from, _, _| from != GUEST);
        for witness in [wiped, restarted] {
            assert!(exchange.is_awake(witness));
            for payer in [ANN, BEN, CAT, DAN] {
                let submission = submission(&exchange, order(payer, 0, VENDOR, hundredths), payer);
                exchange.insist(GUEST, witness, submission);
                exchange.wait_s(120);
            }
            assert_eq!(open_votes(&exchange.disks[&witness]).unwrap().len(), usize::from(is_allowed));
        }
    }
}

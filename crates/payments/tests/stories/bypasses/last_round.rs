//! Promises of the last round.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_charter::SEATS;
use harrow_ledger::papers::{Grounds, Opening};
use harrow_ledger::rules::{FINISHING_ROUND, LAST_ROUND, Round};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use itertools::{Itertools, iproduct};

use super::{
    HOUR_S, anns_key, assert_ann_can_spend, balances, ballot, deadlock, half_steal, inquire, last_reports,
    open_last_round, show, try_to_bypass,
};
use crate::cheats::{order, signed_by};
use crate::clogging::move_key;
use crate::dead_witnesses::{clear_only_for, kill, replace};
use crate::exchange::*;
use crate::stewards_word::exchange;

/// Five sound witnesses have voted for Ann's 200 to Dan. He takes the certificate and loses his handset, and she cheats.
fn assert_outlives_dans_handset(exchange: &mut Exchange, cheat: impl FnOnce(&mut Exchange)) {
    exchange.lose(|from, _, _| from != GUEST);
    show(exchange, &signed_by(exchange, order(ANN, 0, DAN, 200), 5), DAN);
    assert_eq!(exchange.balance(DAN), 200);
    exchange.switch_off(handset(DAN));
    exchange.heal();
    cheat(exchange);
    let is_bypassed = try_to_bypass(exchange, 0);
    exchange.restart_from(handset(DAN), Default::default());
    exchange.wait_s(3 * 24 * HOUR_S);
    assert_eq!((exchange.balance(DAN), is_bypassed), (200, false), "a completed payment has vanished");
}

/// Forged cause, shown to these seats alone, makes them promise as altered firmware would.
fn promise_the_last_round(exchange: &mut Exchange, seats: &[usize]) {
    let opening = Opening::sign(ANN, 0, LAST_ROUND, 0, &anns_key(exchange), &exchange.charter);
    let (reports, witnesses) = (last_reports(exchange, 0, None), exchange.witnesses(ANN));
    exchange.lose(|from, _, _| from != GUEST);
    for &seat in seats {
        exchange.say(GUEST, witnesses[seat], Message::Reported { reports: reports.clone() });
        exchange.say(GUEST, witnesses[seat], Message::Open { opening });
    }
    exchange.wait_s(1);
    exchange.heal();
}

#[test]
fn witnesses_that_restart_do_not_promise_the_last_round_on_the_word_of_liars() {
    for liars in [&[6][..], &[5, 6]] {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        half_steal(&mut exchange, &[(DAN, 200)], &[0, 1, 2, 3, 4]);
        let witnesses = exchange.witnesses(ANN);
        assert_outlives_dans_handset(&mut exchange, |exchange| {
            promise_the_last_round(exchange, liars);
            // Two seats are away, so that the liars are among the four that are asked.
            for witness in [3, 4].map(|seat| witnesses[seat]) {
                let away = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
                exchange.switch_on(witness);
                exchange.wait_s(120);
                away.into_iter().for_each(|it| exchange.resume(it));
                exchange.wait_s(120);
                assert!(exchange.is_awake(witness));
            }
        });
    }
}

/// One of the three who voted against Dan's 200 is wiped, and sides with the four. So these seats can vote for it in `round`.
fn end_split(exchange: &mut Exchange, round: Round, voters: &[usize]) {
    exchange.restart_from(exchange.witnesses(ANN)[6], Default::default());
    exchange.wait_s(600);
    // An inquiry that is repeated may leave two seats out.
    let reports = (0..10).find_map(|_| inquire(exchange, 0, round).filter(|it| it.by_seat.len() == SEATS));
    let grounds = Grounds { reports: reports.unwrap(), clearance: None };
    let ballot = ballot(exchange, round, order(ANN, 0, DAN, 200), grounds);
    clear_only_for(exchange, &ballot, [0, 1, 2, 3, 4], voters);
    (exchange.are_payees_asked, exchange.are_peers_asked) = (true, true);
}

/// Nobody is asked until the story says so, since the ward would finish Dan's order as soon as it can.
fn split_four_to_three(exchange: &mut Exchange) {
    (exchange.are_payees_asked, exchange.are_peers_asked) = (false, false);
    half_steal(exchange, &[(DAN, 200)], &[0, 1, 2, 3]);
    half_steal(exchange, &[(BEN, 300)], &[4, 5, 6]);
    exchange.heal();
}

#[test]
fn reports_of_a_split_are_no_cause_to_witnesses_that_have_voted_since() {
    let rounds = [(1, 1, 2), (1, 2, 2), (15, FINISHING_ROUND, FINISHING_ROUND)];
    for ((moves, reported_in, voted_in), is_shown_first) in iproduct!(rounds, [false, true]) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=moves);
        split_four_to_three(&mut exchange);
        let reports = inquire(&mut exchange, 0, reported_in).unwrap();
        let show_cause = |exchange: &mut Exchange| {
            for witness in exchange.witnesses(ANN) {
                exchange.say(GUEST, witness, Message::Reported { reports: reports.clone() });
            }
        };
        is_shown_first.then(|| show_cause(&mut exchange));
        end_split(&mut exchange, voted_in, &[0, 1, 2, 3, 4]);
        assert_outlives_dans_handset(&mut exchange, |exchange| {
            _ = (!is_shown_first).then(|| show_cause(exchange))
        });
    }
}

/// Ann's handset has set out to bypass the number when another device ends the split, and leaves its round half done.
#[test]
fn a_handset_whose_cause_has_gone_out_of_date_still_pays() {
    for (voters, are_payees_asked) in iproduct!(1..=5, [false, true]) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        split_four_to_three(&mut exchange);
        exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Reported { .. }));
        exchange.restart_from(handset(ANN), Default::default());
        exchange.wait_s(HOUR_S);
        let is_last = |it: &Message| matches!(it, Message::Open { opening } if opening.round == LAST_ROUND);
        assert!(exchange.said.iter().any(|(.., it)| is_last(it)));
        let away = exchange.pause(handset(ANN));
        end_split(&mut exchange, 4100, &Vec::from_iter(0..voters));
        exchange.are_payees_asked = are_payees_asked;
        exchange.heal();
        exchange.resume(away);
        let request = exchange.pay(ANN, CAT, 1);
        exchange.wait_s(3 * HOUR_S);
        assert_eq!(exchange.outcome(request), Some(Completed), "{voters} voters");
    }
}

/// What one seat reports when round 2 is opened.
fn promised_by(exchange: &mut Exchange, seat: usize) -> Round {
    let opening = Opening::sign(ANN, 0, 2, seat as u32, &anns_key(exchange), &exchange.charter);
    let (heard, witness) = (exchange.said.len(), exchange.witnesses(ANN)[seat]);
    exchange.lose(|from, _, _| from != GUEST);
    exchange.say(GUEST, witness, Message::Open { opening });
    exchange.wait_s(60);
    let report = exchange.said[heard..].iter().find_map(|(.., it)| match it {
        Message::Inquiry { reports, .. } => reports.clone()?.to_vec().pop(),
        _ => None,
    });
    report.unwrap().promised
}

/// Ann opens round 1 at four seats. When the others restart, she poses as a peer and hands each an opening of the last
/// round. The two openings have one name, which takes a few thousand signatures.
#[test]
fn a_waking_witness_does_not_promise_the_last_round_for_an_opening_that_is_named_like_a_peers() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    half_steal(&mut exchange, &[(DAN, 200)], &[0, 1, 2, 3, 4]);
    let (key, witnesses) = (anns_key(&exchange), exchange.witnesses(ANN));
    let sign = |round, opener| Opening::sign(ANN, 0, round, opener, &key, &exchange.charter);
    let name = |it: &Opening| blake3::hash(&it.signature.0).as_bytes()[..3].to_vec();
    let firsts = BTreeMap::from_iter((0..4096).map(|opener| sign(1, opener)).map(|it| (name(&it), it)));
    let mut lasts = (0..).map(|opener| sign(LAST_ROUND, opener));
    let (first, last) = lasts.find_map(|it| Some((*firsts.get(&name(&it))?, it))).unwrap();
    exchange.lose(|from, _, _| from != GUEST);
    for &witness in &witnesses[..4] {
        exchange.say(GUEST, witness, Message::Open { opening: first });
    }
    exchange.wait_s(1);
    exchange.lose(move |_, _, it| *it == Message::Open { opening: first });
    for &witness in &witnesses[4..] {
        exchange.switch_on(witness);
        exchange.wait_s(5);
        exchange.say(witnesses[0], witness, Message::Open { opening: last });
        exchange.wait_s(300);
        assert!(exchange.is_awake(witness));
    }
    assert_eq!([4, 5, 6].map(|seat| promised_by(&mut exchange, seat)), [2; 3]);
    assert!(!try_to_bypass(&mut exchange, 0));
}

#[test]
fn a_waking_witness_takes_up_its_peers_promise_of_the_last_round() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    deadlock(&mut exchange);
    open_last_round(&mut exchange, 0, &[0, 1, 2, 3, 4, 5]);
    exchange.switch_on(exchange.witnesses(ANN)[6]);
    exchange.wait_s(300);
    assert_eq!(promised_by(&mut exchange, 6), LAST_ROUND);
}

/// It may have been the fifth of a bypass, and asks only four of its six peers at first.
#[test]
fn a_waking_witness_asks_all_its_peers_if_too_few_have_listed_that_promise() {
    for others in (0..6).combinations(4) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        // With no votes, which would be another reason to ask them all.
        promise_the_last_round(&mut exchange, &others);
        exchange.switch_on(exchange.witnesses(ANN)[6]);
        exchange.wait_s(300);
        assert_eq!(promised_by(&mut exchange, 6), LAST_ROUND, "{others:?}");
    }
}

/// The thief's order is finished if five have voted for it, and otherwise the number is bypassed.
#[test]
fn a_key_with_no_rounds_left_pays_however_many_have_voted_for_a_thiefs_order() {
    for (voters, round) in iproduct!(0..=SEATS, [FINISHING_ROUND - 1, FINISHING_ROUND]) {
        let mut exchange = exchange();
        exchange.are_peers_asked = false;
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=15);
        half_steal(&mut exchange, &[(DAN, 200)], &Vec::from_iter(0..voters));
        exchange.heal();
        inquire(&mut exchange, 0, round);
        move_key(&mut exchange, 16..=16);
        // The first try is broken off by a restart.
        exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Submit { .. }));
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(HOUR_S);
        exchange.heal();
        exchange.switch_on(handset(ANN));
        assert_ann_can_spend(&mut exchange, LIMIT - if voters >= 3 { 200 } else { 0 });
        assert_eq!(balances(&exchange)[3], if voters >= 5 { 200 } else { 0 }, "{voters} voters");
    }
}

#[test]
fn a_new_key_pays_with_a_relay_dead_wherever_a_thief_has_opened_the_last_round() {
    for (is_split, seats) in iproduct!([false, true], 1..SEATS) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        move_key(&mut exchange, 1..=1);
        is_split.then(|| deadlock(&mut exchange));
        open_last_round(&mut exchange, 0, &Vec::from_iter(0..seats));
        move_key(&mut exchange, 2..=2);
        kill(&mut exchange, &[6]);
        exchange.restart_from(handset(ANN), Default::default());
        assert_ann_can_spend(&mut exchange, LIMIT - 300 * u64::from(is_split));
    }
}

/// Ann's own handset shows its cause to these seats only, and is switched off.
fn with_last_promises(promisers: &[usize], are_payees_asked: bool) -> Exchange {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    move_key(&mut exchange, 1..=1);
    split_four_to_three(&mut exchange);
    (exchange.are_payees_asked, exchange.are_peers_asked) = (are_payees_asked, true);
    let promisers = Vec::from_iter(promisers.iter().map(|&seat| exchange.witnesses(ANN)[seat]));
    exchange.lose(move |from, to, it| {
        let Message::Reported { reports } = it else { return false };
        from == handset(ANN) && !promisers.contains(&to)
            || to == handset(ANN) && reports.by_seat.values().any(|it| it.promised == LAST_ROUND)
    });
    exchange.restart_from(handset(ANN), Default::default());
    exchange.wait_s(HOUR_S);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    exchange
}

/// One of the smaller side is wiped, which ends the split.
fn wipe_seat_6(exchange: &mut Exchange) {
    exchange.restart_from(exchange.witnesses(ANN)[6], Default::default());
    exchange.wait_s(HOUR_S);
}

fn pays_without(exchange: &mut Exchange, dead: &[usize]) -> bool {
    kill(exchange, dead);
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * HOUR_S);
    exchange.outcome(request) == Some(Completed)
}

#[test]
fn a_split_that_has_ended_stops_no_account_with_a_relay_dead() {
    let cases = [(&[][..], &[4][..]), (&[0], &[4]), (&[0, 1, 2], &[4]), (&[0, 1], &[])];
    for ((promisers, dead), are_payees_asked) in iproduct!(cases, [false, true]) {
        let mut exchange = with_last_promises(promisers, are_payees_asked);
        wipe_seat_6(&mut exchange);
        assert!(pays_without(&mut exchange, dead), "{promisers:?} {dead:?}");
    }
}

fn assert_pays_after_two_promises(are_payees_asked: bool) {
    let sequels: [fn(&mut Exchange); 4] = [
        wipe_seat_6,
        |exchange| {
            replace(exchange, 6);
            exchange.wait_s(HOUR_S);
        },
        |exchange| {
            wipe_seat_6(exchange);
            exchange.witnesses(ANN).into_iter().for_each(|witness| exchange.switch_on(witness));
            exchange.wait_s(HOUR_S);
        },
        |exchange| {
            wipe_seat_6(exchange);
            move_key(exchange, 2..=2);
            exchange.restart_from(handset(ANN), Default::default());
        },
    ];
    for ((case, sequel), promisers) in iproduct!(sequels.into_iter().enumerate(), [[0, 1], [0, 5]]) {
        let mut exchange = with_last_promises(&promisers, are_payees_asked);
        sequel(&mut exchange);
        assert!(pays_without(&mut exchange, &[4]), "case {case} with {promisers:?} has stopped the account");
        assert_ann_can_spend(&mut exchange, LIMIT - 201);
    }
}

fn assert_pays_with_five_in_reach(are_payees_asked: bool) {
    for promisers in [&[0][..], &[0, 1]] {
        let mut exchange = with_last_promises(promisers, are_payees_asked);
        wipe_seat_6(&mut exchange);
        assert!(pays_without(&mut exchange, &[4, 5]), "{promisers:?} has stopped the account");
    }
}

#[test]
fn a_split_that_has_ended_stops_no_account_with_a_relay_dead_and_two_promises_of_the_last_round() {
    assert_pays_after_two_promises(false);
}

#[test]
fn a_split_that_has_ended_stops_no_account_with_only_five_in_reach() {
    assert_pays_with_five_in_reach(false);
}

#[test]
fn neither_stops_it_if_the_payee_is_asked_about_the_order() {
    assert_pays_after_two_promises(true);
    assert_pays_with_five_in_reach(true);
}

#[test]
fn a_number_is_settled_and_not_bypassed_while_five_can_still_vote() {
    for are_payees_asked in [false, true] {
        let mut exchange = with_last_promises(&[0, 1], are_payees_asked);
        wipe_seat_6(&mut exchange);
        assert!(pays_without(&mut exchange, &[]));
        assert_eq!(balances(&exchange), [-201, 0, 1, 200]);
    }
}

/// The other five have voted for Dan's 200 since, so for all that the living can tell it is a sound payment.
#[test]
fn two_promises_of_the_last_round_bypass_no_payment_that_five_others_have_signed() {
    let mut exchange = with_last_promises(&[4, 5], false);
    exchange.are_peers_asked = false;
    wipe_seat_6(&mut exchange);
    let reports =
        (0..10).find_map(|_| inquire(&mut exchange, 0, 4100).filter(|it| it.by_seat.len() == SEATS));
    let grounds = Grounds { reports: reports.unwrap(), clearance: None };
    let ballot = ballot(&exchange, 4100, order(ANN, 0, DAN, 200), grounds);
    clear_only_for(&mut exchange, &ballot, [0, 1, 2, 3, 6], &[0, 1, 2, 3, 6]);
    (exchange.are_payees_asked, exchange.are_peers_asked) = (true, true);
    exchange.heal();
    assert!(!pays_without(&mut exchange, &[0]));
    exchange.switch_on(exchange.witnesses(ANN)[0]);
    exchange.wait_s(6 * HOUR_S);
    assert_eq!(balances(&exchange), [-201, 0, 1, 200]);
}

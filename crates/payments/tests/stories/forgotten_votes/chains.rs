//! Waking witnesses and votes that were cast in a chain, or that a cheat has gathered seat by seat.

use harrow_charter::stewardship::{Change, Membership};

use super::*;

pub fn chain(exchange: &Exchange, orders: &[Order]) -> Submission {
    let signed = orders[0].sign_with(&orders[1..], &anns_key(exchange), &exchange.charter);
    Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap()
}

/// A cheat asks each seat on its own, and keeps the votes.
pub fn gather(exchange: &mut Exchange, seats: &[Address], orders: &[Order]) {
    let submission = chain(exchange, orders);
    exchange.lose(|from, _, _| from != GUEST);
    seats.iter().for_each(|&it| exchange.submit_stubbornly(GUEST, it, submission.clone()));
    exchange.wait_s(1);
    for seat in seats {
        assert_eq!(open_votes(&exchange.disks[seat]).unwrap(), [(0, orders[0])]);
        assert_eq!(harrow_ledger::audit::chained_votes(&exchange.disks[seat]).unwrap(), orders[1..]);
    }
}

pub fn only_catch_up(exchange: &mut Exchange) {
    exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
}

fn shared_tail(is_shared: bool, other_sum: u64) {
    let mut exchange = exchange();
    [BEN, CAT, VENDOR].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let [head, other_head] = [other_sum + 1, other_sum].map(|it| order(ANN, 0, DAN, it));
    let [paid, rival] = [BEN, CAT].map(|it| order(ANN, 1, it, LIMIT - 20));
    gather(&mut exchange, &witnesses[2..], &[head]);
    gather(&mut exchange, &witnesses[2..], &[head, paid]);
    gather(&mut exchange, &witnesses[..1], &[other_head, paid][..1 + usize::from(is_shared)]);
    let away = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
    only_catch_up(&mut exchange);
    witnesses[2..4].iter().for_each(|it| exchange.restart_from(*it, images[it].clone()));
    exchange.wait_s(600);
    assert!(witnesses[..5].iter().all(|&it| exchange.is_awake(it)));
    away.into_iter().for_each(|it| exchange.resume(it));
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.wait_s(900);
    // The head alone is certified without those two, who would notice their own signatures.
    exchange.lose(|from, _, _| from != GUEST);
    let mut certificate = crate::cheats::signed_by(&exchange, head, 0);
    for seat in [0, 1, 4, 5, 6] {
        let alone = chain(&exchange, &[head]);
        exchange.submit_stubbornly(GUEST, witnesses[seat], alone);
        exchange.wait_s(1);
        assert_eq!(open_votes(&exchange.disks[&witnesses[seat]]).unwrap(), [(0, head)]);
        let secret = relay_secret(exchange.charter.witnesses(ANN)[seat]);
        certificate.tally.sign(&certificate.batch, seat, Default::default(), &secret, &exchange.charter);
    }
    kill(&mut exchange, &[5, 6]);
    only_catch_up(&mut exchange);
    let record = harrow_ledger::papers::Record::Certificate(certificate);
    witnesses[..5].iter().for_each(|&it| exchange.say(GUEST, it, Message::Show { record: record.clone() }));
    exchange.wait_s(60);
    exchange.restart_from(witnesses[4], images[&witnesses[4]].clone());
    exchange.wait_s(600);
    assert!(witnesses[..5].iter().all(|&it| exchange.is_awake(it)));
    let rival = chain(&exchange, &[rival]);
    submit_among(&mut exchange, &witnesses[..5], &rival);
    assert_eq!(exchange.audit().balances[&CAT], 0, "a rival of an order with five votes is certified");
}

#[test]
fn a_doubt_outlives_a_chained_vote_for_the_same_order_under_another_head() {
    (2..12).for_each(|sum| shared_tail(true, sum));
}

#[test]
fn as_it_does_a_vote_for_another_head_alone() {
    (2..12).for_each(|sum| shared_tail(false, sum));
}

fn put_back_after_a_wipe(predates_a_wipe: bool) {
    let mut exchange = exchange();
    [BEN, CAT, VENDOR].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    let witnesses = exchange.witnesses(ANN);
    let [paid, rival] = [BEN, CAT].map(|it| order(ANN, 0, it, LIMIT));
    gather(&mut exchange, &witnesses[2..3], &[rival]);
    let mut images = exchange.disks.clone();
    only_catch_up(&mut exchange);
    exchange.restart_from(witnesses[2], Disk::new());
    exchange.wait_s(3600);
    if !predates_a_wipe {
        images = exchange.disks.clone();
    }
    gather(&mut exchange, &witnesses[2..], &[paid]);
    gather(&mut exchange, &witnesses[..2], &[rival]);
    kill(&mut exchange, &[6]);
    only_catch_up(&mut exchange);
    for witness in &witnesses[2..5] {
        exchange.restart_from(*witness, images[witness].clone());
        exchange.wait_s(200);
        assert!(exchange.is_awake(*witness));
    }
    let rival = chain(&exchange, &[rival]);
    submit_among(&mut exchange, &witnesses[..5], &rival);
    assert_eq!(exchange.audit().balances[&CAT], 0, "a rival of an order with five votes is certified");
}

#[test]
fn an_image_from_before_an_earlier_wipe_excludes_nothing() {
    put_back_after_a_wipe(true);
}

#[test]
fn nor_does_an_image_from_after_it() {
    put_back_after_a_wipe(false);
}

/// Two seats vote for a chain, its first payee begins to leave, and the ward loses power.
fn curbed_chain(payees: &[MemberId]) -> Exchange {
    let mut exchange = stewards_word::exchange();
    [ANN, BEN, VENDOR].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    let witnesses = exchange.witnesses(ANN);
    let orders = Vec::from_iter((0..).zip(payees).map(|(seq, &payee)| order(ANN, seq, payee, 7)));
    gather(&mut exchange, &witnesses[..2], &orders);
    exchange.wait_s(3600);
    amend(&mut exchange, Change::Membership { member: payees[0], membership: Membership::Leaving }, &[]);
    exchange.heal();
    witnesses.iter().for_each(|&it| exchange.switch_on(it));
    exchange.wait_s(3 * 3600);
    exchange
}

fn assert_pays_after_two_deaths(then: fn(&mut Exchange)) {
    for payees in [&[BEN, VENDOR][..], &[BEN, VENDOR, VENDOR, VENDOR]] {
        let mut exchange = curbed_chain(payees);
        kill(&mut exchange, &[0, 1]);
        then(&mut exchange);
        exchange.restart_from(handset(ANN), Disk::new());
        for sum in 1..=4 {
            let request = exchange.pay(ANN, CAT, sum);
            exchange.wait_s(3 * 3600);
            assert_eq!(exchange.outcome(request), Some(Completed), "payment {sum} after {payees:?}");
        }
    }
}

fn vouch_for_three(exchange: &mut Exchange) {
    for &witness in &exchange.witnesses(ANN)[2..5] {
        assert!(exchange.asks_for_keeper(witness));
        exchange.vouch_for_disk(witness);
    }
    exchange.wait_s(24 * 3600);
}

#[test]
#[should_panic(expected = "payment 1 after")]
fn a_chain_whose_head_is_curbed_does_not_halt_its_payer_after_a_power_cut_and_two_deaths() {
    assert_pays_after_two_deaths(|_| ());
}

#[test]
fn that_payer_goes_on_once_three_keepers_have_vouched() {
    assert_pays_after_two_deaths(vouch_for_three);
}

#[test]
fn and_their_word_leaves_no_doubt_while_the_payer_is_away() {
    const DOUBTS: u8 = 0x1e;
    let mut exchange = curbed_chain(&[BEN, VENDOR]);
    vouch_for_three(&mut exchange);
    for witness in exchange.witnesses(ANN) {
        assert!(exchange.disks[&witness].keys().all(|key| key[0] != DOUBTS));
    }
}

#[test]
fn a_chain_with_three_votes_does_not_halt_its_payer_after_a_wipe_and_a_power_cut() {
    for (voters, wiped, curbed) in itertools::iproduct!([3, 4], [3, 6], [None, Some(BEN), Some(VENDOR)]) {
        let mut exchange = stewards_word::exchange();
        [ANN, BEN, VENDOR].into_iter().for_each(|it| exchange.switch_off(handset(it)));
        let witnesses = exchange.witnesses(ANN);
        let orders = [(0, BEN), (1, VENDOR), (2, VENDOR)].map(|(seq, payee)| order(ANN, seq, payee, 7));
        gather(&mut exchange, &witnesses[..voters], &orders);
        exchange.wait_s(3600);
        if let Some(member) = curbed {
            amend(&mut exchange, Change::Membership { member, membership: Membership::Leaving }, &[]);
        }
        only_catch_up(&mut exchange);
        exchange.restart_from(witnesses[wiped], Disk::new());
        exchange.wait_s(3600);
        witnesses.iter().for_each(|&it| exchange.switch_on(it));
        exchange.wait_s(3600);
        exchange.heal();
        exchange.restart_from(handset(ANN), Disk::new());
        for sum in 1..=4 {
            let request = exchange.pay(ANN, CAT, sum);
            exchange.wait_s(3 * 3600);
            let case = format!("payment {sum}, {voters} voters, seat {wiped} wiped, {curbed:?} leaving");
            assert_eq!(exchange.outcome(request), Some(Completed), "{case}");
        }
    }
}

/// One of the five that are left has voted for the chain's second order. The handset knows the first only from the history.
#[test]
fn a_recovered_handset_finishes_a_chain_whose_head_was_certified_alone() {
    let mut exchange = exchange();
    let (witnesses, [head, tail]) = (exchange.witnesses(ANN), [0, 1].map(|seq| order(ANN, seq, BEN, 10)));
    let head =
        Order { deed: harrow_ledger::papers::Deed::Void(harrow_ledger::papers::Reason::Released), ..head };
    gather(&mut exchange, &witnesses[1..2], &[head, tail]);
    exchange.switch_off(witnesses[1]);
    exchange.heal();
    exchange.wait_s(30);
    exchange.certify_as_ann(head, Stamp::at(exchange.now));
    exchange.switch_on(witnesses[1]);
    exchange.wait_s(120);
    assert_eq!(open_votes(&exchange.disks[&witnesses[1]]).unwrap(), [(0, tail)]);
    kill(&mut exchange, &[5, 6]);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(1800);
    let request = exchange.pay(ANN, CAT, 5);
    exchange.wait_s(1800);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

//! What may end a ward's wait, and what may begin one: new relays, missed payments, lost links and early freezes.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::stewardship::Curb;
use harrow_ledger::audit::open_votes;
use harrow_payments::wallet::Outcome::Completed;
use itertools::Itertools;

use crate::dead_witnesses::{half_pay, replace};
use crate::exchange::*;
use crate::forgetful_wards::copy_for_revival;
use crate::stewards_word;

/// Three signers of Ann's payment are put back, and the other two are off. One of those comes back empty, and she pays again.
fn spend_again_after(empty: fn(&mut Exchange, usize)) -> Exchange {
    let mut exchange = stewards_word::exchange();
    exchange.pay(DAN, CAT, 1);
    exchange.wait_s(60);
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    witnesses[5..].iter().for_each(|&it| exchange.switch_off(it));
    let paid = exchange.pay(ANN, BEN, LIMIT);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(paid), Some(Completed));
    exchange.switch_off(handset(BEN));
    witnesses[..5].iter().for_each(|&it| exchange.switch_off(it));
    for witness in [0, 1, 2, 5, 6].map(|seat| witnesses[seat]) {
        exchange.restart_from(witness, images[&witness].clone());
    }
    exchange.wait_s(3600);
    empty(&mut exchange, 3);
    exchange.restart_from(handset(ANN), Disk::new());
    let again = exchange.pay(ANN, CAT, LIMIT);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.outcome(again), None, "a number is spent twice");
    exchange
}

#[test]
fn a_successor_does_not_wake_three_restored_relays() {
    let mut exchange = spend_again_after(replace);
    let witnesses = exchange.witnesses(ANN);
    exchange.switch_on(witnesses[4]);
    exchange.wait_s(4 * 3600);
    assert!(witnesses.iter().all(|&it| exchange.is_awake(it)));
    let audit = exchange.audit();
    assert_eq!((audit.findings, audit.balances[&BEN]), (vec![], LIMIT.into()));
}

/// A wiped relay tells no more than a successor does.
#[test]
fn nor_does_a_fourth_signer_that_was_wiped() {
    spend_again_after(|it, seat| it.restart_from(it.witnesses(ANN)[seat], Disk::new()));
}

#[test]
fn a_waiting_ward_and_a_successor_go_on_once_a_relay_returns_or_three_are_vouched_for() {
    for does_one_return in [true, false] {
        let mut exchange = stewards_word::exchange();
        let witnesses = exchange.witnesses(ANN);
        witnesses.iter().for_each(|&it| exchange.switch_off(it));
        witnesses[..5].iter().for_each(|&it| exchange.switch_on(it));
        let request = exchange.pay(ANN, BEN, 100);
        exchange.wait_s(3600);
        replace(&mut exchange, 5);
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(request), None);
        if does_one_return {
            exchange.switch_on(witnesses[6]);
        } else {
            witnesses[..3].iter().for_each(|&it| exchange.vouch_for_disk(it));
        }
        exchange.wait_s(1800);
        assert_eq!(exchange.outcome(request), Some(Completed));
        assert!(exchange.is_awake(witnesses[5]));
    }
}

/// Its peers have heard it awake since it took the seat, so its predecessor holds nothing that they must wait for.
#[test]
fn a_relay_that_was_replaced_long_ago_counts_as_any_other_once_it_is_wiped() {
    let mut exchange = stewards_word::exchange();
    let witnesses = exchange.witnesses(ANN);
    replace(&mut exchange, 0);
    exchange.wait_s(48 * 3600);
    witnesses[4..].iter().for_each(|&it| exchange.switch_on(it));
    witnesses[..4].iter().for_each(|&it| exchange.restart_from(it, Disk::new()));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(1800);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The seats date their loss before the two payments that the survivors missed.
#[test]
fn a_ward_that_was_revived_on_a_slow_date_goes_on_when_missed_payments_come_back() {
    let mut exchange = Exchange::in_use();
    let witnesses = exchange.witnesses(ANN);
    exchange.wait_s(4 * 3600);
    witnesses[5..].iter().for_each(|&it| exchange.switch_off(it));
    for hundredths in [101, 102] {
        exchange.pay(ANN, BEN, hundredths);
        exchange.wait_s(120);
    }
    exchange.date_set_back = Duration::from_secs(3 * 3600);
    witnesses[..5].iter().for_each(|&it| exchange.restart_from(it, Disk::new()));
    let disk = copy_for_revival(&exchange, witnesses[6]);
    witnesses[3..5].iter().for_each(|&it| exchange.restart_from(it, disk.clone()));
    witnesses[5..].iter().for_each(|&it| exchange.switch_on(it));
    exchange.wait_s(3600);
    assert!(witnesses.iter().all(|&it| exchange.is_awake(it)));
    exchange.date_set_back = Duration::ZERO;
    for payer in [ANN, DAN] {
        let request = exchange.pay(payer, CAT, 7);
        exchange.wait_s(3 * 3600);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
    exchange.settle();
}

/// The last seat is heard only through the one before it.
#[test]
#[should_panic(expected = "the ward waits")]
fn a_ward_returns_from_a_power_cut_though_its_one_dead_relay_was_the_only_link_to_another() {
    let mut exchange = Exchange::in_use();
    let [near @ .., link, far] = exchange.witnesses(ANN);
    exchange.switch_off(link);
    exchange.lose(move |from, to, _| from == far || to == far);
    near.iter().for_each(|&it| exchange.switch_off(it));
    near.iter().for_each(|&it| exchange.switch_on(it));
    let request = exchange.pay(ANN, BEN, 1);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed), "the ward waits");
}

#[test]
fn an_early_freeze_that_three_witnesses_hold_outlives_the_wiping_of_one() {
    let mut exchange = stewards_word::exchange();
    let (witnesses, plain) = (exchange.witnesses(ANN), exchange.charter.clone());
    let frozen = plain.with_curbs_ahead(vec![Curb { number: 9, member: ANN, limit: None }]);
    exchange.adopt(frozen, &[&witnesses[3..], &[handset(ANN)]].concat());
    exchange.adopt(plain, &witnesses[..2]);
    exchange.restart_from(witnesses[2], Disk::new());
    exchange.wait_s(3600);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(3600);
    assert_ne!(exchange.outcome(request), Some(Completed), "a frozen member has paid");
}

/// So many seats hold an early freeze of Ann's. The first few then come back without it, an hour apart.
fn shed_an_early_freeze(holders: &[usize], shedders: usize, is_wiped: bool) -> Exchange {
    let mut exchange = stewards_word::exchange();
    let (witnesses, plain, images) =
        (exchange.witnesses(ANN), exchange.charter.clone(), exchange.disks.clone());
    let frozen = plain.with_curbs_ahead(vec![Curb { number: 9, member: ANN, limit: None }]);
    let holders = Vec::from_iter(holders.iter().map(|&seat| witnesses[seat]));
    for (place, witness) in holders[..shedders].iter().enumerate() {
        exchange.adopt(frozen.clone(), &[]);
        exchange.adopt(plain.clone(), &holders[place + 1..]);
        exchange.restart_from(*witness, if is_wiped { Disk::new() } else { images[witness].clone() });
        exchange.wait_s(3600);
        assert!(exchange.is_awake(*witness), "it waits for the desk");
    }
    exchange
}

fn assert_three_holders_stop_the_payment(are_peers_asked: bool) {
    for holders in (0..7).combinations(3) {
        let mut exchange = shed_an_early_freeze(&holders, 1, true);
        exchange.are_peers_asked = are_peers_asked;
        exchange.pay(ANN, BEN, 100);
        exchange.wait_s(3600);
        assert_eq!(exchange.audit().balances[&BEN], 0, "a frozen member has paid, with {holders:?}");
    }
}

#[test]
fn a_wiped_holder_of_an_early_freeze_abstains_whichever_three_hold_it() {
    assert_three_holders_stop_the_payment(false);
}

/// If the other four voted, the ward could not tell that from a completed payment with one voter wiped.
#[test]
fn a_freeze_that_three_witnesses_hold_stops_a_payment() {
    assert_three_holders_stop_the_payment(true);
}

#[test]
fn one_that_five_hold_outlives_three_lost_or_old_disks_and_holds_up_nobody_else() {
    for is_wiped in [true, false] {
        let mut exchange = shed_an_early_freeze(&[0, 1, 2, 5, 6], 3, is_wiped);
        let requests = [ANN, DAN].map(|payer| exchange.pay(payer, BEN, 100));
        exchange.wait_s(6 * 3600);
        assert_eq!(requests.map(|it| exchange.outcome(it) == Some(Completed)), [false, true]);
    }
}

/// A single holder may be a liar.
#[test]
fn a_freeze_that_is_only_heard_of_ends_once_five_peers_lack_it() {
    let mut exchange = shed_an_early_freeze(&[0, 1, 2], 1, true);
    let (witnesses, plain) = (exchange.witnesses(ANN), exchange.charter.clone());
    exchange.adopt(plain.with_curbs_ahead(vec![Curb { number: 9, member: ANN, limit: None }]), &[]);
    exchange.adopt(plain, &witnesses[2..3]);
    exchange.wait_s(2 * 3600);
    exchange.switch_off(witnesses[6]);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// That would be the third vote, on which the payment can be finished.
#[test]
fn a_wiped_holder_does_not_take_up_the_votes_of_the_two_that_lack_the_freeze() {
    let mut exchange = stewards_word::exchange();
    let witnesses = exchange.witnesses(ANN);
    half_pay(&mut exchange, &[5, 6]);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    let frozen = exchange.charter.with_curbs_ahead(vec![Curb { number: 9, member: ANN, limit: None }]);
    exchange.adopt(frozen, &witnesses[4..]);
    exchange.restart_from(witnesses[4], Disk::new());
    exchange.wait_s(600);
    assert!(exchange.is_awake(witnesses[4]));
    assert_eq!((open_votes(&exchange.disks[&witnesses[4]]).unwrap(), exchange.audit().payments), (vec![], 0));
}

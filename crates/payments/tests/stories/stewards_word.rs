//! Amendments, racing with payments. Here they reach every node at once, but for those that a story holds back.

mod holds;
mod openings;

use harrow_base::disk::Disk;
use harrow_charter::keys::{Card, Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Membership, Move, Steward, Successor};
use harrow_charter::{Address, Charter, HandsetId};
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Certificate, Deed, Objections, Order, Stamp, Submission, Tally};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Refused};
use harrow_payments::wallet::Waiting;
use harrow_steward::message::LogHead;

use crate::exchange::*;

pub const WORDS: Words = Words([9; 32]);

fn steward() -> Secret {
    Secret::from_seed(&[200; 32])
}

pub fn exchange() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(DAN.0) }, 0);
    exchange.charter.stewardship.recovery.insert(ANN, WORDS.fingerprint());
    exchange
}

pub fn amend(exchange: &mut Exchange, change: Change, unaware: &[Address]) {
    let amendment = Amendment::sign(change, &steward(), &exchange.charter);
    exchange.adopt(exchange.charter.amended(&amendment, &Pairings).unwrap(), unaware);
}

fn limit(hundredths: u64) -> Change {
    Change::Limit { member: ANN, limit: amount(hundredths) }
}

pub fn freeze(is_frozen: bool) -> Change {
    Change::Freeze { member: ANN, is_frozen }
}

fn by_ann(seq: u32, deed: Deed) -> Order {
    Order::plain(ANN, seq, deed)
}

fn pays_ben(seq: u32, hundredths: u64) -> Order {
    by_ann(seq, Deed::Pay { payee: BEN, amount: amount(hundredths) })
}

fn submission(exchange: &Exchange, order: Order, key: &Secret) -> Submission {
    Submission::gather(&[order.sign(key, &exchange.charter)], Stamp::at(exchange.now), &exchange.charter)
        .unwrap()
}

/// As a cheat would, to every witness in turn.
fn press(exchange: &mut Exchange, order: Order, key: &Secret) {
    for witness in exchange.witnesses(ANN) {
        exchange.say(GUEST, witness, Message::Submit { submission: submission(exchange, order, key) });
        exchange.wait_s(10);
    }
}

fn has_heeded(exchange: &Exchange) -> bool {
    let all = exchange.disks.values().flat_map(|disk| certificates(disk).unwrap());
    all.into_iter().any(|certificate| certificate.certified().any(|(_, order)| order.heeded().is_some()))
}

/// So many witnesses vote for a payment of Ann's, and the rest hear nothing of it.
fn half_done(exchange: &mut Exchange, voters: usize, hundredths: u64) -> harrow_base::RequestId {
    let deaf = exchange.witnesses(ANN)[voters..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    let request = exchange.pay(ANN, BEN, hundredths);
    exchange.wait_s(30);
    let has_voted = |disk: &&Disk| !open_votes(disk).unwrap().is_empty();
    assert_eq!(exchange.disks.values().filter(has_voted).count(), voters);
    request
}

#[test]
fn a_curb_that_five_witnesses_know_holds_though_two_of_them_lie() {
    for curb in [freeze(true), limit(99)] {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        let witnesses = exchange.witnesses(ANN);
        witnesses[..2].iter().for_each(|&liar| exchange.start_lying(liar));
        amend(&mut exchange, curb, &witnesses[2..4]);
        press(&mut exchange, pays_ben(0, 100), &secret(ANN));
        assert_eq!(exchange.audit().payments, 0);
    }
}

#[test]
fn a_frozen_account_is_still_paid_and_pays_again_once_thawed() {
    let mut exchange = exchange();
    amend(&mut exchange, freeze(true), &[]);
    let (out, into) = (exchange.pay(ANN, BEN, 100), exchange.pay(CAT, ANN, 300));
    exchange.wait_s(60);
    amend(&mut exchange, freeze(false), &[]);
    let again = exchange.pay(ANN, BEN, 100);
    exchange.settle();
    assert_eq!(
        [out, into, again].map(|it| exchange.outcome(it)),
        [Some(Refused), Some(Completed), Some(Completed)]
    );
}

#[test]
fn a_payment_that_a_curb_catches_half_done_is_finished_or_refused_and_never_stuck() {
    for (voters, outcome) in [(0, Refused), (2, Refused), (3, Completed), (4, Completed)] {
        for curb in [freeze(true), limit(0)] {
            let mut exchange = exchange();
            let request = half_done(&mut exchange, voters, 800);
            amend(&mut exchange, curb, &[]);
            exchange.settle();
            assert_eq!(exchange.outcome(request), Some(outcome), "with {voters} votes");
        }
    }
}

#[test]
fn a_lower_limit_binds_only_once_the_balance_is_within_it() {
    let mut exchange = exchange();
    exchange.pay(ANN, BEN, 5000);
    exchange.wait_s(60);
    amend(&mut exchange, limit(1000), &[]);
    let further = exchange.pay(ANN, BEN, 1);
    press(&mut exchange, by_ann(1, Deed::Heed { amendment: 1, limit: amount(1000) }), &secret(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(further), has_heeded(&exchange)), (Some(Refused), false));

    exchange.pay(BEN, ANN, 4500);
    exchange.settle();
    assert!(has_heeded(&exchange));
    let (within, beyond) = (exchange.pay(ANN, CAT, 500), exchange.pay(ANN, CAT, 1));
    exchange.settle();
    assert_eq!([within, beyond].map(|it| exchange.outcome(it)), [Some(Completed), Some(Refused)]);
}

#[test]
fn a_limit_that_was_heeded_binds_even_witnesses_that_have_forgotten_the_amendment() {
    let mut exchange = exchange();
    let founding = exchange.charter.clone();
    amend(&mut exchange, limit(1000), &[]);
    exchange.settle();
    exchange.switch_off(handset(ANN));
    exchange.adopt(founding, &[]);
    press(&mut exchange, pays_ben(1, 1001), &secret(ANN));
    assert_eq!(exchange.audit().payments, 0);
    press(&mut exchange, pays_ben(1, 1000), &secret(ANN));
    assert_eq!(exchange.audit().payments, 1);
}

#[test]
fn only_the_steward_raises_a_limit() {
    let mut exchange = exchange();
    press(&mut exchange, by_ann(0, Deed::Heed { amendment: 1, limit: amount(2 * LIMIT) }), &secret(ANN));
    assert!(!has_heeded(&exchange));
    amend(&mut exchange, limit(2 * LIMIT), &[]);
    let request = exchange.pay(ANN, BEN, 2 * LIMIT);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn after_a_move_the_new_key_pays_and_neither_the_old_nor_the_stewards_does() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);
    [secret(ANN), steward()].iter().for_each(|key| press(&mut exchange, pays_ben(0, 100), key));
    assert_eq!(exchange.audit().payments, 0);
    press(&mut exchange, pays_ben(0, 200), &Secret::from_seed(&WORDS.seed(1)));
    assert_eq!(exchange.audit().balances[&BEN], 200);
}

#[test]
fn a_wiped_witness_takes_up_a_lock_that_was_taken_under_a_key_since_moved() {
    let mut exchange = exchange();
    half_done(&mut exchange, 4, 800);
    exchange.switch_off(handset(ANN));
    exchange.heal();
    let (proof, wiped) = (Move::sign(ANN, 1, &WORDS, &exchange.charter), exchange.witnesses(ANN)[0]);
    amend(&mut exchange, Change::Move(proof), &[]);
    exchange.restart_from(wiped, Disk::new());
    exchange.wait_s(600);
    assert!(exchange.is_awake(wiped));
    assert_eq!(open_votes(&exchange.disks[&wiped]).unwrap(), [(0, pays_ben(0, 800))]);
}

#[test]
fn one_peer_cannot_plant_a_thiefs_order_in_a_waking_witness() {
    let mut exchange = exchange();
    half_done(&mut exchange, 1, 800);
    let [.., waking, absent, also_absent] = exchange.witnesses(ANN);
    [handset(ANN), absent, also_absent].into_iter().for_each(|node| exchange.switch_off(node));
    exchange.heal();
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);
    exchange.switch_on(waking);
    exchange.wait_s(600);
    assert!(exchange.is_awake(waking));
    assert_eq!(open_votes(&exchange.disks[&waking]).unwrap(), []);
}

#[test]
fn a_witness_that_has_forgotten_a_freeze_does_not_wake() {
    let mut exchange = exchange();
    let wiped = exchange.witnesses(ANN)[0];
    amend(&mut exchange, freeze(true), &[wiped]);
    exchange.restart_from(wiped, Disk::new());
    exchange.wait_s(3600);
    assert!(!exchange.is_awake(wiped));
    exchange.adopt(exchange.charter.clone(), &[]);
    exchange.wait_s(3600);
    assert!(exchange.is_awake(wiped));
}

#[test]
fn old_certificates_outlive_a_replaced_relay_and_its_stolen_key_adds_to_no_new_one() {
    let mut exchange = exchange();
    let (before, seats) = (exchange.charter.clone(), *exchange.charter.witnesses(ANN));
    let successor = successor_secret();
    amend(&mut exchange, Change::Replace { relay: seats[0], card: Card::of(&successor) }, &[]);
    let (after, batch) = (&exchange.charter, submission(&exchange, pays_ben(0, 100), &secret(ANN)).batch);
    let verifies = |first: (&Secret, &Charter), others: &Charter| {
        let mut tally = Tally::default();
        tally.sign(&batch, 0, Objections::new(), first.0, first.1);
        (1..5)
            .for_each(|seat| tally.sign(&batch, seat, Objections::new(), &relay_secret(seats[seat]), others));
        Certificate { batch: batch.clone(), tally }.is_genuine(after, &Pairings)
    };
    let stolen = relay_secret(seats[0]);
    assert!(verifies((&stolen, &before), &before) && verifies((&successor, after), after));
    assert!(!verifies((&stolen, &before), after) && !verifies((&stolen, after), after));
}

#[test]
fn a_payment_to_a_vacancy_is_certified_only_once_someone_fills_it() {
    let mut exchange = exchange();
    exchange.charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(DAN.0) }, 1);
    exchange.switch_off(handset(ANN));
    let (member, _) = exchange.charter.vacancies().next().unwrap();
    let order = by_ann(0, Deed::Pay { payee: member, amount: amount(100) });
    press(&mut exchange, order, &secret(ANN));
    assert_eq!(exchange.audit().payments, 0);

    let (name, application) = ("Eve".into(), Words([10; 32]).apply());
    amend(&mut exchange, Change::Admit { member, name, limit: amount(0), application }, &[]);
    press(&mut exchange, order, &secret(ANN));
    assert_eq!(exchange.audit().payments, 1);
}

fn ben_leaves() -> Change {
    Change::Membership { member: BEN, membership: Membership::Leaving }
}

#[test]
fn witnesses_vote_for_no_new_payment_to_a_member_who_is_leaving() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    amend(&mut exchange, ben_leaves(), &[]);
    press(&mut exchange, pays_ben(0, 100), &secret(ANN));
    assert_eq!(exchange.audit().payments, 0);
}

#[test]
fn a_payment_that_its_payees_leaving_catches_half_done_is_finished_or_refused() {
    for (voters, outcome) in [(2, Refused), (4, Completed)] {
        let mut exchange = exchange();
        let request = half_done(&mut exchange, voters, 800);
        amend(&mut exchange, ben_leaves(), &[]);
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(outcome), "with {voters} votes");
    }
}

/// Two votes are what a witness that lags and one that lies can cast, or two that lie.
#[test]
fn a_restart_adds_no_third_vote_to_a_payment_that_is_curbed() {
    for curb in [ben_leaves(), freeze(true), limit(0)] {
        let mut exchange = exchange();
        let witnesses = exchange.witnesses(ANN);
        amend(&mut exchange, curb.clone(), &[handset(ANN), witnesses[0], witnesses[1]]);
        half_done(&mut exchange, 2, 800);
        let payer = exchange.pause(handset(ANN));
        exchange.heal();
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.switch_on(witnesses[2]);
        exchange.wait_s(600);
        assert!(exchange.is_awake(witnesses[2]));
        exchange.resume(payer);
        exchange.settle();
        assert_eq!(exchange.audit().payments, 0, "{curb:?}");
    }
}

#[test]
fn a_wiped_witness_takes_up_a_curbed_payment_that_three_peers_voted_for() {
    for voters in [[0, 1, 2, 3], [0, 4, 5, 6], [0, 1, 5, 6]] {
        let mut exchange = exchange();
        exchange.are_peers_asked = false;
        let witnesses = exchange.witnesses(ANN);
        exchange.switch_off(handset(ANN));
        exchange.lose(|from, _, _| from != GUEST);
        for voter in voters {
            let submission = submission(&exchange, pays_ben(0, 800), &secret(ANN));
            exchange.say(GUEST, witnesses[voter], Message::Submit { submission });
        }
        exchange.wait_s(3600);
        amend(&mut exchange, freeze(true), &[]);
        exchange.heal();
        exchange.restart_from(witnesses[0], Disk::new());
        exchange.wait_s(600);
        assert!(exchange.is_awake(witnesses[0]));
        assert_eq!(
            open_votes(&exchange.disks[&witnesses[0]]).unwrap(),
            [(0, pays_ben(0, 800))],
            "{voters:?}"
        );
    }
}

#[test]
fn a_handset_whose_key_has_been_moved_no_longer_vouches_for_the_balance() {
    let mut exchange = exchange();
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
}

#[test]
fn nor_does_it_take_a_payment_from_a_payer_who_missed_the_move() {
    let mut exchange = exchange();
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[handset(BEN)]);
    let request = exchange.pay(BEN, ANN, 50);
    exchange.wait_s(600);
    assert_eq!((exchange.audit().payments, exchange.outcome(request)), (1, None));
}

/// Until then no order of hers could say so, and her witnesses could drop none of her certificates.
#[test]
fn once_a_silent_payee_has_left_the_payers_orders_say_again_that_nothing_is_owed_a_receipt() {
    let mut exchange = exchange();
    exchange.pay(BEN, ANN, 800);
    exchange.wait_s(300);
    exchange.switch_off(handset(BEN));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(300);
    amend(&mut exchange, ben_leaves(), &[]);
    amend(&mut exchange, Change::Membership { member: BEN, membership: Membership::Left }, &[]);
    exchange.wait_s(86_400);
    exchange.switch_on(handset(ANN));
    exchange.said.clear();
    exchange.pay(ANN, CAT, 1);
    exchange.wait_s(60);
    let says_so = |(.., it): &(_, _, Message)| matches!(it, Message::Submit { submission } if submission.batch.orders[0].all_receipted);
    assert!(exchange.said.iter().any(says_so));
}

/// To the vendor's handset, Ann's number is still a vacancy. Her own is off by the time that it learns better.
#[test]
fn a_newcomers_payment_waits_for_the_admission_and_the_balance_is_not_checked_meanwhile() {
    let mut exchange = exchange();
    let admitted = exchange.charter.clone();
    exchange.charter.members.at_mut(ANN.index()).name.clear();
    exchange.adopt(admitted.clone(), &[handset(VENDOR)]);
    let request = exchange.pay(ANN, VENDOR, 300);
    exchange.wait_s(300);
    assert_eq!((exchange.audit().payments, exchange.outcome(request)), (1, None));
    assert!(exchange.takings(VENDOR).is_empty() && !exchange.is_balance_checked(handset(VENDOR), VENDOR));

    exchange.switch_off(handset(ANN));
    exchange.adopt(admitted, &[]);
    assert!(exchange.takings(VENDOR).len() == 1 && exchange.is_balance_checked(handset(VENDOR), VENDOR));
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The vendor's handset cannot verify what Ann's ward has signed since. Hers is off by the time that it can.
#[test]
fn a_payee_who_missed_a_replacement_takes_the_payment_with_no_second_showing() {
    let mut exchange = exchange();
    let node @ Address::Relay(relay) = exchange.witnesses(ANN)[6] else { unreachable!() };
    amend(&mut exchange, Change::Replace { relay, card: Card::of(&successor_secret()) }, &[handset(VENDOR)]);
    exchange.restart_from(node, Disk::new());
    let request = exchange.pay(ANN, VENDOR, 300);
    exchange.wait_s(300);
    assert_eq!((exchange.audit().payments, exchange.outcome(request)), (1, None));
    assert!(exchange.takings(VENDOR).is_empty());

    exchange.switch_off(handset(ANN));
    exchange.adopt(exchange.charter.clone(), &[]);
    assert_eq!(exchange.takings(VENDOR).len(), 1, "the certificate was dropped");
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.takings(VENDOR).len()), (Some(Completed), 1));
}

/// Ann's handset is the desk. It signs the limit and withholds it, and then gives way to another desk's amendment.
fn take_back(exchange: &mut Exchange, hundredths: u64, meanwhile: impl FnOnce(&mut Exchange)) {
    let (before, others) = (exchange.charter.clone(), Vec::from_iter(exchange.disks.keys().copied()));
    amend(exchange, limit(hundredths), &Vec::from_iter(others.into_iter().filter(|&it| it != handset(ANN))));
    meanwhile(exchange);
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    exchange.adopt(before, &[]);
    amend(exchange, Change::Freeze { member: CAT, is_frozen: true }, &[]);
    exchange.switch_on(handset(ANN));
}

#[test]
fn an_account_pays_again_after_it_has_heeded_a_limit_that_was_taken_back() {
    let mut exchange = exchange();
    take_back(&mut exchange, 1000, |_| ());
    let request = exchange.pay(ANN, BEN, 2000);
    exchange.settle();
    assert_eq!((exchange.outcome(request), has_heeded(&exchange)), (Some(Completed), false));
}

#[test]
fn a_payment_that_needed_a_limit_that_was_taken_back_is_refused_and_the_next_goes_ahead() {
    let (mut exchange, mut requests) = (exchange(), Vec::new());
    take_back(&mut exchange, 3 * LIMIT, |exchange| requests.push(exchange.pay(ANN, BEN, 2 * LIMIT)));
    requests.push(exchange.pay(ANN, BEN, 100));
    exchange.settle();
    assert_eq!(
        Vec::from_iter(requests.iter().map(|&it| exchange.outcome(it))),
        [Some(Refused), Some(Completed)]
    );
}

/// Her handset has no answer about amendments until it is given the new charter.
#[test]
fn a_payment_that_old_terms_would_refuse_waits_for_the_news_and_holds_up_no_other() {
    for (raised_to, outcome) in [(500, Completed), (300, Refused)] {
        let mut exchange = exchange();
        amend(&mut exchange, limit(200), &[]);
        exchange.wait_s(600);
        amend(&mut exchange, limit(raised_to), &[handset(ANN)]);
        let requests = [150, 110, 110, 50].map(|it| exchange.pay(ANN, BEN, it));
        exchange.wait_s(3600);
        assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed), None, None, Some(Completed)]);
        assert_eq!(exchange.payments(ANN)[1].waiting, Some(Waiting::Terms));
        exchange.switch_on(handset(ANN));
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(requests[1]), None);
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.settle();
        assert_eq!([1, 2].map(|it| exchange.outcome(requests[it])), [Some(outcome); 2]);
    }
}

/// Amendments come one at a time, so the handset has the freeze for a while without the thaw.
#[test]
fn a_signed_payment_is_not_refused_by_a_freeze_that_has_been_lifted_since() {
    let mut exchange = exchange();
    let request = half_done(&mut exchange, 0, 100);
    amend(&mut exchange, freeze(true), &[handset(ANN)]);
    amend(&mut exchange, freeze(false), &[handset(ANN)]);
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Behind a run of admissions only the witnesses hold a curb, and no relay can give a handset its amendment for hours.
#[test]
fn a_payment_that_the_witnesses_turn_down_for_a_curb_is_refused_though_its_handset_cannot_learn_of_that() {
    for curb in [freeze(true), limit(500), ben_leaves()] {
        let mut exchange = exchange();
        amend(&mut exchange, limit(9 * LIMIT), &[]);
        amend(&mut exchange, curb.clone(), &[handset(ANN)]);
        let request = exchange.pay(ANN, BEN, 1000);
        exchange.wait_s(120);
        assert_eq!(exchange.outcome(request), Some(Refused), "{curb:?}");
    }
}

#[test]
fn one_that_they_turn_down_for_want_of_a_thaw_or_a_higher_limit_waits_for_them() {
    for (curb, relief) in [(freeze(true), freeze(false)), (limit(500), limit(2000))] {
        let mut exchange = exchange();
        let witnesses = exchange.witnesses(ANN);
        amend(&mut exchange, curb, &[]);
        exchange.wait_s(600);
        amend(&mut exchange, relief, &witnesses);
        let request = exchange.pay(ANN, BEN, 1000);
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(request), None);
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

#[test]
fn two_logs_are_the_same_though_the_steward_filled_a_number_in_one_and_the_deputy_in_the_other() {
    let (mut exchange, deputy) = (exchange(), Secret::from_seed(&[201; 32]));
    let offer = Successor::sign(HandsetId(CAT.0), &deputy, &exchange.charter);
    amend(&mut exchange, Change::Deputy(Some(offer)), &[]);
    let with = |change, key: &Secret| {
        exchange.charter.amended(&Amendment::sign(change, key, &exchange.charter), &Pairings).unwrap()
    };
    let (stewards, deputys) = (with(Change::Lapse, &steward()), with(Change::Lapse, &deputy));
    assert!(LogHead::of(&stewards).agrees_with(&deputys));
    assert_eq!(stewards.amendments(), deputys.amendments());
    assert!(!LogHead::of(&stewards).agrees_with(&with(freeze(true), &steward())));
}

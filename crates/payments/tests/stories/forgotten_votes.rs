//! Three witnesses are wiped or put back after they have voted, and before any of them has learnt of a certificate.

mod chains;
mod exclusions;
mod fences;
mod old_images;
mod thaws;

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId, Start};
use harrow_charter::{Address, MemberId, Parcel};
use harrow_ledger::audit::{certificates, open_prevotes, open_votes};
use harrow_ledger::papers::{Batch, Clearance, Grounds, Order, Pledge, Stamp, Submission, Wire};
use harrow_ledger::witness::Lacks;
use harrow_payments::message::{Message, Nonce};
use harrow_payments::wallet::Outcome::{Completed, Released};
use itertools::Itertools;

use crate::bypasses::{anns_key, ballot, first_ballot, inquire};
use crate::cheats::{chain, claim, order, submission};
use crate::clogging::{move_key, split};
use crate::dead_witnesses::{certify_claim_among, half_pay, kill, replace, submit_only_to};
use crate::exchange::*;
use crate::forged_papers::prevotes_of;
use crate::short_wards::is_word;
use crate::stewards_word::{self, amend, freeze};
use crate::witness_core::{Scratch, context, first_witness};

/// Two batches of six orders, which witnesses name as wholes. Ann pays Ben in the first, and Cat in the second, whose
/// name is the lower or the same.
fn rivals(exchange: &Exchange, are_alike: bool) -> [Submission; 2] {
    let [first, second] = [BEN, CAT].map(|payee| {
        let signed = [ANN, DAN].map(|payer| {
            let orders = [0, 1, 2].map(|seq| order(payer, seq, if payer == ANN { payee } else { VENDOR }, 1));
            orders[0].sign_with(&orders[1..], &secret(payer), &exchange.charter)
        });
        Submission::gather(&signed, Stamp(0), &exchange.charter).unwrap()
    });
    let stamped = |it: &Submission, stamp| Batch { stamp: Stamp(stamp), ..it.batch.clone() };
    let names: BTreeMap<_, _> = (0..10_000).map(|at| (stamped(&first, at).reference(), at)).collect();
    let pair = |at| {
        let name = stamped(&second, at).reference();
        let other = if are_alike { names.get(&name) } else { names.values().next_back() };
        Some((*other?, at))
    };
    let (first_at, second_at) = (0..10_000).find_map(pair).unwrap();
    [(first, first_at), (second, second_at)].map(|(it, at)| Submission { batch: stamped(&it, at), ..it })
}

/// Only these hear of it. Nobody is told how the tour ends, so only its last seat knows.
fn submit_among(exchange: &mut Exchange, seats: &[Address], submission: &Submission) {
    let hearers = seats.to_vec();
    exchange.lose(move |_, to, it| {
        !hearers.contains(&to) || matches!(it, Message::Seal { .. } | Message::Show { .. })
    });
    exchange.insist(GUEST, seats[0], submission.clone());
    exchange.wait_s(60);
    exchange.heal();
}

fn exchange() -> Exchange {
    let mut exchange = Exchange::new();
    [ANN, DAN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    exchange
}

/// Five vote for one order, and so many go `down`, among them the only one that has the certificate. The two that are
/// first to be asked vote for its rival. Three of the voters are then wiped, each once the last has woken.
fn findings_after_wipes_in_turn(are_alike: bool, down: usize) -> Vec<String> {
    let mut exchange = exchange();
    let (witnesses, [first, second]) = (exchange.witnesses(ANN), rivals(&exchange, are_alike));
    let others = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
    submit_among(&mut exchange, &witnesses[2..], &first);
    assert_eq!(exchange.audit().balances[&BEN], 3);
    kill(&mut exchange, &[6, 5][..down]);
    others.into_iter().for_each(|it| exchange.resume(it));
    submit_among(&mut exchange, &witnesses[..2], &second);

    for &witness in &witnesses[2..5] {
        exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
        exchange.restart_from(witness, Disk::new());
        exchange.wait_s(300);
        assert!(exchange.is_awake(witness));
    }
    submit_among(&mut exchange, &witnesses[..5], &second);
    exchange.audit().findings
}

#[test]
fn a_wiped_witness_whose_peers_disagree_asks_them_all_and_sides_with_most() {
    assert_eq!(findings_after_wipes_in_turn(false, 1), [""; 0]);
}

#[test]
fn a_wiped_witness_sides_with_most_in_its_prevotes_too() {
    for payees in [[BEN, CAT], [CAT, BEN]] {
        let mut exchange = exchange();
        let [first, rival] = payees.map(|payee| order(ANN, 0, payee, 1));
        for (order, seats) in [(rival, &[0, 1][..]), (first, &[2, 3, 4, 5, 6])] {
            let submission = first_ballot(&exchange, order);
            submit_only_to(&mut exchange, &submission, seats);
        }
        let wiped = exchange.witnesses(ANN)[6];
        exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
        exchange.restart_from(wiped, Disk::new());
        exchange.wait_s(300);
        assert_eq!(open_prevotes(&exchange.disks[&wiped]).unwrap(), [(1, first)]);
    }
}

#[test]
fn a_wiped_witness_tells_apart_two_locks_of_one_name() {
    assert_eq!(findings_after_wipes_in_turn(true, 1), [""; 0]);
}

/// The second and third to be wiped hear fewer votes for the first order, and the doubts of those before them.
#[test]
fn a_wiped_witness_whose_peers_are_evenly_split_sides_with_neither() {
    assert_eq!(findings_after_wipes_in_turn(false, 2), [""; 0]);
}

/// Ann is frozen with a payment half done, and two seats go down. Others are then wiped in turn, and she tries to release it.
fn release_after_a_freeze(voters: &[usize], wiped: &[usize]) -> (Exchange, RequestId, [Paused; 2]) {
    let mut exchange = stewards_word::exchange();
    let (witnesses, request) = (exchange.witnesses(ANN), half_pay(&mut exchange, voters));
    let away = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
    exchange.switch_off(handset(ANN));
    amend(&mut exchange, freeze(true), &[]);
    exchange.heal();
    for &seat in wiped {
        wipe(&mut exchange, &[seat]);
        exchange.wait_s(600);
        // What it could not take up must outlast a restart.
        exchange.switch_on(witnesses[seat]);
        exchange.wait_s(600);
    }
    exchange.switch_on(handset(ANN));
    exchange.release(ANN, request);
    exchange.wait_s(3 * 3600);
    (exchange, request, away)
}

/// Five have signed it, so whoever has their votes holds a certificate. But the two votes in reach could be liars'.
#[test]
fn wiped_witnesses_do_not_swear_against_a_frozen_payment_that_they_may_have_signed() {
    let (exchange, request, _) = release_after_a_freeze(&[2, 3, 4, 5, 6], &[2, 3, 4]);
    assert_eq!(exchange.outcome(request), None);
}

/// The desk would let Ben leave, and the payment could then be finished.
#[test]
fn nor_do_they_say_that_its_accounts_are_at_rest() {
    let (exchange, ..) = release_after_a_freeze(&[2, 3, 4, 5, 6], &[2, 3, 4]);
    let scratch = &mut Scratch::new();
    let disk = &exchange.disks[&exchange.witnesses(ANN)[4]];
    let core = first_witness(&mut context(&exchange.charter, scratch), ANN, disk, Start::Founding);
    let is_at_rest = [ANN, BEN, CAT].map(|it| core.net_position(it, &exchange.charter).is_some());
    assert_eq!(is_at_rest, [false, false, true]);
}

/// Only the two had voted, and it takes five that did not to release the payment.
#[test]
fn a_doubt_ends_once_a_third_peer_is_found_to_lack_the_vote() {
    let (mut exchange, request, away) = release_after_a_freeze(&[3, 4], &[2]);
    assert_eq!(exchange.outcome(request), None);
    away.into_iter().for_each(|it| exchange.resume(it));
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Released));
}

/// If the two were off at the freeze, their disks are those of signers that were put back.
#[test]
fn with_no_keeper_the_payment_ends_too_if_those_peers_have_restarted() {
    let (mut exchange, request, _) = release_after_a_freeze(&[3, 4], &[2]);
    exchange.witnesses(ANN)[5..].iter().for_each(|&witness| exchange.switch_on(witness));
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
#[should_panic(expected = "a frozen payment with two votes is finished")]
fn a_frozen_payment_with_two_votes_is_released_though_those_peers_have_restarted() {
    let (mut exchange, request, _) = release_after_a_freeze(&[3, 4], &[2]);
    assert_eq!(exchange.outcome(request), None);
    exchange.witnesses(ANN)[5..].iter().for_each(|&witness| exchange.switch_on(witness));
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Released), "a frozen payment with two votes is finished");
}

/// A keeper says that one of them was not put back.
#[test]
fn a_doubt_ends_once_a_third_peer_is_known_to_lack_the_vote() {
    let (mut exchange, request, _) = release_after_a_freeze(&[3, 4], &[2]);
    assert_eq!(exchange.outcome(request), None);
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_on(witness));
    exchange.vouch_for_disk(witnesses[5]);
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Released));
}

/// A cheat has split the votes four to two. Had the wiped seat sided with the two, no key could settle the number.
#[test]
fn a_witness_that_was_wiped_between_even_sides_joins_the_larger_once_it_is_back() {
    for (for_ben, for_dan) in [(&[0, 1, 2, 3][..], &[4, 5][..]), (&[4, 5], &[0, 1, 2, 3])] {
        let mut exchange = exchange();
        let witnesses = exchange.witnesses(ANN);
        split(&mut exchange, for_ben, for_dan);
        let away = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
        exchange.heal();
        wipe(&mut exchange, &[6]);
        exchange.wait_s(600);
        assert!(exchange.is_awake(witnesses[6]));
        away.into_iter().for_each(|it| exchange.resume(it));
        exchange.restart_from(handset(ANN), Disk::new());
        let request = exchange.pay(ANN, CAT, 1);
        exchange.wait_s(12 * 3600);
        let audit = exchange.audit();
        assert_eq!((exchange.outcome(request), audit.findings), (Some(Completed), vec![]));
        assert_eq!(audit.balances[&if for_ben.len() == 4 { BEN } else { DAN }], 100);
    }
}

/// Two liars say that they have promised the last round, and then fall silent.
#[test]
fn two_liars_leave_a_wiped_witness_in_no_doubt_while_its_other_peers_are_in_reach() {
    let mut exchange = Exchange::new();
    let (witnesses, charter) = (exchange.witnesses(ANN), exchange.charter.clone());
    let (relays, ward) = (charter.witnesses(ANN), charter.member(ANN).ward);
    let lacks = Some(Lacks { pledges: vec![Pledge::Promise(u16::MAX, ANN, 0)], ..Lacks::default() });
    let is_lie =
        |it: &Message| matches!(it, Message::Compared { lacks: Some(it), .. } if !it.pledges.is_empty());
    exchange.lose(move |from, _, it| witnesses[..2].contains(&from) && !is_lie(it));
    wipe(&mut exchange, &[6]);
    exchange.wait_until_said(|it| matches!(it, Message::Compare { .. }));
    let (.., question) = exchange.said.iter().find(|(.., it)| matches!(it, Message::Compare { .. })).unwrap();
    let said = [question.to_bytes(&charter), lacks.to_bytes(&charter)].concat();
    for liar in 0..2 {
        let key = relay_secret(relays[liar])
            .shared_with(&charter.relay(relays[6]).key, "harrow 2027 log comparison");
        let tag = Nonce::tag(&key, &[&[liar as u8][..], &charter.edition().to_be_bytes(), &said].concat());
        exchange.say(witnesses[liar], witnesses[6], Message::Compared { ward, lacks: lacks.clone(), tag });
    }
    exchange.wait_s(1);
    assert!(exchange.is_awake(witnesses[6]), "it took the liars' answers");
    kill(&mut exchange, &[0, 1]);
    let request = exchange.pay(ANN, BEN, 1);
    // The ward pauses after a wipe.
    exchange.wait_s(130 + 60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Every account of the ward is evenly split, in chains of four.
#[test]
fn a_wiped_witness_doubts_more_pledges_than_one_answer_can_state() {
    let mut exchange = Exchange::with_neighbours(60);
    let (witnesses, charter) = (exchange.witnesses(ANN), exchange.charter.clone());
    let submit = |exchange: &mut Exchange, payee, seats: &[Address]| {
        exchange.lose(|from, _, it| from != GUEST && !is_word(it));
        for payer in (1..=60).map(|number| MemberId(VENDOR.0 + number)) {
            let orders = [0, 1, 2, 3].map(|seq| order(payer, seq, payee, 1));
            let signed = [orders[0].sign_with(&orders[1..], &secret(payer), &exchange.charter)];
            let submission = Submission::gather(&signed, Stamp::at(exchange.now), &exchange.charter).unwrap();
            for &seat in seats {
                exchange.say(GUEST, seat, Message::Submit { submission: submission.clone() });
            }
            exchange.wait_s(60);
        }
        exchange.wait_s(3600);
        seats.iter().map(|it| open_votes(&exchange.disks[it]).unwrap().len()).collect::<Vec<_>>()
    };
    kill(&mut exchange, &[4, 5]);
    assert_eq!(submit(&mut exchange, BEN, &witnesses[..2]), [60; 2]);
    assert_eq!(submit(&mut exchange, CAT, &witnesses[2..4]), [60; 2]);
    exchange.lose(move |_, to, it| to.handset().is_some() || it.to_bytes(&charter).len() > Parcel::BYTES_MAX);
    wipe(&mut exchange, &[6]);
    exchange.wait_s(900);
    assert!(exchange.is_awake(witnesses[6]));
    for payee in [BEN, CAT] {
        assert_eq!(submit(&mut exchange, payee, &witnesses[6..]), [0]);
    }
}

/// An old backup and its handset have each had two votes, and both dead seats had backed the backup's claim.
/// Either may have chained a second order to its first.
#[test]
fn a_claim_leaves_a_wiped_witness_in_no_doubt() {
    for (payees, length) in [[BEN, CAT], [CAT, BEN]].into_iter().cartesian_product([1, 2]) {
        let mut exchange = exchange();
        let [plain, claimed] = [(payees[0], 0), (payees[1], 1)].map(|(payee, round)| {
            chain(&exchange, &[Order { round, ..order(ANN, 0, payee, 1) }, order(ANN, 1, payee, 1)][..length])
        });
        submit_only_to(&mut exchange, &plain, &[0, 1]);
        let submission = submission(&exchange, claim(0, 1, 7), ANN);
        exchange.say(handset(ANN), GUEST, Message::Submit { submission });
        certify_claim_among(&mut exchange, [2, 3, 4, 5, 6]);
        submit_only_to(&mut exchange, &claimed, &[3, 4]);
        kill(&mut exchange, &[5, 6]);
        exchange.heal();
        exchange.restart_from(exchange.witnesses(ANN)[2], Disk::new());
        exchange.wait_s(600);
        exchange.restart_from(handset(ANN), Disk::new());
        let request = exchange.pay(ANN, DAN, 1);
        exchange.switch_on(handset(DAN));
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

/// A tour breaks off after three seats, which then lose their disks. Its last step is played again to two more, which
/// then go down, and a rival is put to the five that are left.
fn findings_after_unheard_votes(is_postdated: bool, lose_disks: impl FnOnce(&mut Exchange)) -> Vec<String> {
    findings_after_late_starts(is_postdated, lose_disks, &[])
}

/// The `late` seats start on empty disks only once the two have gone down.
fn findings_after_late_starts(
    is_postdated: bool,
    lose_disks: impl FnOnce(&mut Exchange),
    late: &[usize],
) -> Vec<String> {
    let mut exchange = stewards_word::exchange();
    [ANN, DAN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    let (witnesses, [mut first, second]) = (exchange.witnesses(ANN), rivals(&exchange, false));
    if !is_postdated {
        first.batch.stamp = Stamp::at(exchange.now);
    }
    submit_among(&mut exchange, &witnesses[..3], &first);
    let is_third_step = |(from, _, it): &&(Address, Address, Message)| {
        *from == witnesses[2] && matches!(it, Message::Tour { .. })
    };
    let (from, _, step) = exchange.said.iter().find(is_third_step).unwrap().clone();
    lose_disks(&mut exchange);
    exchange.wait_s(300);

    exchange.lose(move |_, to, _| !witnesses[3..5].contains(&to));
    exchange.say(from, Address::Nearby, Message::Call { submission: first, clerk: GUEST });
    exchange.say(from, witnesses[3], step);
    exchange.wait_s(60);
    kill(&mut exchange, &[3, 4]);
    for &seat in late {
        exchange.heal();
        wipe(&mut exchange, &[seat]);
        exchange.wait_s(300);
    }
    let second = Submission { batch: Batch { stamp: Stamp::at(exchange.now), ..second.batch }, ..second };
    submit_among(&mut exchange, &witnesses, &second);
    assert_eq!(certificates(&exchange.disks[&witnesses[6]]).unwrap().len(), 1, "the five must go on paying");
    exchange.audit().findings
}

fn wipe(exchange: &mut Exchange, seats: &[usize]) {
    seats.iter().for_each(|&seat| exchange.restart_from(exchange.witnesses(ANN)[seat], Disk::new()));
}

#[test]
fn three_wiped_witnesses_keep_to_votes_that_no_peer_heard_of() {
    for do_peers_restart in [false, true] {
        let findings = findings_after_unheard_votes(false, |exchange| {
            wipe(exchange, &[0, 1, 2]);
            if do_peers_restart {
                exchange.wait_s(300);
                exchange.witnesses(ANN)[3..].iter().for_each(|&it| exchange.switch_on(it));
            }
        });
        assert_eq!(findings, [""; 0]);
    }
}

#[test]
fn and_though_the_third_is_started_only_after_the_tour_has_gone_on() {
    let lose_disks = |exchange: &mut Exchange| {
        kill(exchange, &[2]);
        wipe(exchange, &[0, 1]);
    };
    assert_eq!(findings_after_late_starts(false, lose_disks, &[2]), [""; 0]);
}

fn put_three_back(exchange: &mut Exchange) {
    let images = stewards_word::exchange().disks;
    exchange.witnesses(ANN)[..3].iter().for_each(|it| exchange.restart_from(*it, images[it].clone()));
}

#[test]
fn and_so_do_three_that_are_put_back() {
    assert_eq!(findings_after_unheard_votes(false, put_three_back), [""; 0]);
}

#[test]
fn and_though_a_cheat_takes_their_votes_to_each_late_voter_alone() {
    let mut exchange = exchange();
    let (witnesses, first) = (exchange.witnesses(ANN), submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN));
    submit_only_to(&mut exchange, &first, &[0, 1, 2]);
    exchange.heal();
    put_three_back(&mut exchange);
    exchange.wait_s(300);
    exchange.switch_on(witnesses[3]);
    exchange.wait_s(300);
    exchange.lose(|from, _, _| from != GUEST);
    for witness in &witnesses[3..] {
        exchange.submit_stubbornly(GUEST, *witness, first.clone());
        exchange.wait_s(1);
        assert_eq!(open_votes(&exchange.disks[witness]).unwrap(), []);
    }
}

/// Each of the three is asked in turn to vote first. Whatever lead they accept, the fence covers.
#[test]
fn and_though_a_cheat_has_dated_the_batch_after_their_wiping() {
    for lead_s in [0, 100, 200, 1400, 80_000] {
        let mut exchange = exchange();
        let (witnesses, [mut first, mut second]) = (exchange.witnesses(ANN), rivals(&exchange, false));
        first.batch.stamp = Stamp::at(exchange.now + Duration::from_secs(lead_s));
        let gather = |exchange: &mut Exchange, seats: &[Address]| {
            exchange.lose(|from, _, _| from != GUEST);
            seats.iter().for_each(|&it| exchange.submit_stubbornly(GUEST, it, first.clone()));
            exchange.wait_s(1);
            seats.iter().filter(|it| !open_votes(&exchange.disks[it]).unwrap().is_empty()).count()
        };
        let early = gather(&mut exchange, &witnesses[..3]);
        assert!(lead_s > 100 || early == 3);
        wipe(&mut exchange, &[0, 1, 2]);
        exchange.heal();
        exchange.wait_s(lead_s + 300);
        assert!(early + gather(&mut exchange, &witnesses[3..5]) < 5, "five votes, {lead_s} s ahead");
        kill(&mut exchange, &[3, 4]);
        second.batch.stamp = Stamp::at(exchange.now);
        submit_among(&mut exchange, &witnesses, &second);
        assert_eq!(exchange.audit().balances[&CAT], 3, "the five must go on paying");
    }
}

/// The two late voters see a batch that is new, and the five see no first tour. See `docs/waking.md`.
#[test]
#[should_panic(expected = "second certificate")]
fn three_wiped_witnesses_keep_to_their_votes_though_the_first_had_a_false_date() {
    let findings = findings_after_unheard_votes(true, |exchange| wipe(exchange, &[0, 1, 2]));
    assert_eq!(findings, [""; 0], "a number is certified twice");
}

#[test]
fn a_payment_that_was_half_done_when_three_relays_were_wiped_is_finished_under_a_new_stamp() {
    for voters in [&[0, 1, 2][..], &[2, 3, 4]] {
        let mut exchange = Exchange::new();
        let request = half_pay(&mut exchange, voters);
        wipe(&mut exchange, &[0, 1, 2]);
        exchange.heal();
        exchange.wait_s(1800);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

/// Only the seat that is down has the certificate. The three would see the same if they had voted for its rival.
#[test]
fn three_restored_witnesses_keep_to_their_votes_though_a_cheat_has_split_their_peers() {
    let mut exchange = exchange();
    let (witnesses, [first, second]) = (exchange.witnesses(ANN), rivals(&exchange, false));
    let old = exchange.disks.clone();
    let others = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
    submit_among(&mut exchange, &witnesses[2..], &first);
    kill(&mut exchange, &[6]);
    others.into_iter().for_each(|it| exchange.resume(it));
    submit_among(&mut exchange, &witnesses[..2], &second);
    witnesses[2..5].iter().for_each(|it| exchange.restart_from(*it, old[it].clone()));
    exchange.wait_s(300);
    submit_among(&mut exchange, &witnesses[..5], &second);
    assert_eq!(exchange.audit().findings, [""; 0], "a number is certified twice");
}

/// That history, in which the ward must go on paying.
#[test]
fn a_ward_pays_with_three_relays_lately_wiped_and_two_others_down() {
    let mut exchange = Exchange::new();
    wipe(&mut exchange, &[0, 1, 2]);
    exchange.wait_s(360);
    kill(&mut exchange, &[3, 4]);
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// As `docs/relay-setup.md` advises. Votes of two benches cannot be added up.
#[test]
fn votes_that_no_peer_heard_of_do_no_harm_if_the_steward_first_replaces_one_of_the_three() {
    let findings = findings_after_unheard_votes(true, |exchange| {
        replace(exchange, 2);
        wipe(exchange, &[0, 1]);
    });
    assert_eq!(findings, [""; 0]);
}

/// Five prevote for a ballot of Ann's, and she keeps the clearance. It is overtaken, and three of the five are
/// put back in turn. She then gets five votes for a rival, which the clearance would set aside in round 2.
fn put_back_after_prevotes(overtake: fn(&mut Exchange), relent: fn(&mut Exchange)) {
    let mut exchange = stewards_word::exchange();
    exchange.switch_off(handset(ANN));
    let (witnesses, old) = (exchange.witnesses(ANN), exchange.disks.clone());
    let cleared = order(ANN, 0, CAT, LIMIT);
    let first = first_ballot(&exchange, cleared);
    submit_only_to(&mut exchange, &first, &[0, 1, 2, 3, 4]);
    let prevotes = prevotes_of(&exchange, &first.batch, &[0, 1, 2, 3, 4]);
    exchange.heal();
    overtake(&mut exchange);
    for witness in [2, 3, 4].map(|seat| witnesses[seat]) {
        exchange.restart_from(witness, old[&witness].clone());
        exchange.wait_s(3600);
        assert!(exchange.is_awake(witness));
        assert_eq!(open_prevotes(&exchange.disks[&witness]).unwrap(), [(first.batch.round, cleared)]);
    }
    relent(&mut exchange);
    let rival = order(ANN, 0, DAN, LIMIT);
    let signed = rival.sign(&anns_key(&exchange), &exchange.charter);
    let second = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.lose(|from, _, _| from != GUEST);
    for &witness in &witnesses[2..] {
        exchange.say(GUEST, witness, Message::Submit { submission: second.clone() });
    }
    exchange.wait_s(600);
    let voters =
        witnesses.iter().filter(|it| open_votes(&exchange.disks[it]).unwrap() == [(0, rival)]).count();
    exchange.heal();
    let reports = inquire(&mut exchange, 0, 2).unwrap();
    let grounds = Grounds { reports, clearance: Some(Clearance { batch: first.batch, prevotes }) };
    let submission = ballot(&exchange, 2, cleared, grounds);
    exchange.say(GUEST, witnesses[0], Message::Submit { submission });
    exchange.wait_s(300);
    assert_eq!(exchange.audit().balances[&CAT], i128::from(LIMIT));
    assert!(voters < 5, "two certificates at one number");
}

#[test]
fn witnesses_that_are_put_back_in_turn_keep_to_a_prevote_through_a_freeze() {
    put_back_after_prevotes(|it| amend(it, freeze(true), &[]), |it| amend(it, freeze(false), &[]));
}

#[test]
fn witnesses_that_are_put_back_in_turn_keep_to_a_prevote_through_a_move() {
    put_back_after_prevotes(|it| move_key(it, 1..=1), |_| {});
}

/// The batch has one signature for all its payers, which is no longer good once any of them has a new key.
#[test]
fn witnesses_that_are_put_back_in_turn_keep_to_a_vote_though_another_payer_of_its_batch_has_moved() {
    let mut exchange = stewards_word::exchange();
    exchange.are_peers_asked = false;
    let orders = [ANN, DAN].map(|payer| order(payer, 0, BEN, 5));
    orders.iter().for_each(|it| exchange.switch_off(handset(it.payer)));
    let (witnesses, old) = (exchange.witnesses(ANN), exchange.disks.clone());
    let signed = orders.map(|it| it.sign(&secret(it.payer), &exchange.charter));
    let batch = Submission::gather(&signed, Stamp::at(exchange.now), &exchange.charter).unwrap();
    submit_only_to(&mut exchange, &batch, &[0, 1, 2, 3, 4]);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    for (is_wiped, witness) in itertools::iproduct!([false, true], [2, 3, 4].map(|seat| witnesses[seat])) {
        exchange.restart_from(witness, if is_wiped { Disk::new() } else { old[&witness].clone() });
        exchange.wait_s(300);
        assert!(exchange.is_awake(witness));
        assert_eq!(open_votes(&exchange.disks[&witness]).unwrap(), orders.map(|it| (0, it)));
    }
}

#[test]
fn after_a_move_a_wiped_witness_takes_up_a_vote_whichever_three_peers_hold_it() {
    for holders in (1..7).combinations(3) {
        let mut exchange = stewards_word::exchange();
        half_pay(&mut exchange, &holders);
        [ANN, BEN].into_iter().for_each(|it| exchange.switch_off(handset(it)));
        move_key(&mut exchange, 1..=1);
        exchange.heal();
        wipe(&mut exchange, &[0]);
        exchange.wait_s(60);
        let [wiped, holder] =
            [0, holders[0]].map(|seat| open_votes(&exchange.disks[&exchange.witnesses(ANN)[seat]]).unwrap());
        assert!(wiped.len() == 1 && wiped == holder, "{holders:?}");
    }
}

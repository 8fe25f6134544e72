//! Three witnesses are wiped after they have voted, and before any of them has learnt of a certificate.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::audit::open_prevotes;
use harrow_ledger::message::Message;
use harrow_ledger::papers::{Batch, Mark, Order, Stamp, Submission};

use crate::cheats::order;
use crate::dead_witnesses::submit_only_to;
use crate::exchange::*;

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
    exchange.say(GUEST, seats[0], Message::Submit { submission: submission.clone() });
    exchange.wait_s(60);
    exchange.heal();
}

fn exchange() -> Exchange {
    let mut exchange = Exchange::new();
    [ANN, DAN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    exchange
}

/// Five vote for one order, and the only one that has the certificate goes down. The two that are first to be asked
/// vote for its rival. Three of the voters are then wiped, each once the last has woken.
fn findings_after_wipes_in_turn(are_alike: bool) -> Vec<String> {
    let mut exchange = exchange();
    let (witnesses, [first, second]) = (exchange.witnesses(ANN), rivals(&exchange, are_alike));
    let others = [0, 1].map(|seat| exchange.pause(witnesses[seat]));
    submit_among(&mut exchange, &witnesses[2..], &first);
    assert_eq!(exchange.audit().balances[&BEN], 3);
    exchange.switch_off(witnesses[6]);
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
    assert_eq!(findings_after_wipes_in_turn(false), [""; 0]);
}

/// The rival shares a batch with an order of Dan's, which has more prevotes than either.
#[test]
fn a_wiped_witness_sides_with_most_in_its_prevotes_too() {
    let mut exchange = exchange();
    let [first, rival, dans] = [(ANN, BEN), (ANN, CAT), (DAN, CAT)].map(|(payer, payee)| {
        let mark = Some(Mark { random: 1, is_guest: false });
        Order { mark, ..order(payer, 0, payee, 1) }.sign(&secret(payer), &exchange.charter)
    });
    for (orders, seats) in
        [(&[rival, dans][..], &[0, 1][..]), (&[dans], &[2, 3, 4]), (&[first], &[2, 3, 4, 5, 6])]
    {
        let submission = Submission::gather(orders, Stamp(0), &exchange.charter).unwrap();
        submit_only_to(&mut exchange, &submission, seats);
    }
    let wiped = exchange.witnesses(ANN)[6];
    exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
    exchange.restart_from(wiped, Disk::new());
    exchange.wait_s(300);
    assert_eq!(open_prevotes(&exchange.disks[&wiped]).unwrap(), [(0, first.order), (0, dans.order)]);
}

/// See `journal/bugs/26-clashing-names.md`.
#[test]
#[should_panic(expected = "second certificate")]
fn a_wiped_witness_tells_apart_two_locks_of_one_name() {
    assert_eq!(findings_after_wipes_in_turn(true), [""; 0]);
}

/// A tour breaks off after three seats, which are then wiped. Its last step is played again. See `journal/bugs/01-forgetful-wards.md`.
#[test]
#[should_panic(expected = "second certificate")]
fn three_wiped_witnesses_keep_to_votes_that_no_peer_heard_of() {
    let mut exchange = exchange();
    let (witnesses, [first, second]) = (exchange.witnesses(ANN), rivals(&exchange, false));
    submit_among(&mut exchange, &witnesses[..3], &first);
    let is_third_step = |(from, _, it): &&(Address, Address, Message)| {
        *from == witnesses[2] && matches!(it, Message::Tour { .. })
    };
    let (from, _, step) = exchange.said.iter().find(is_third_step).unwrap().clone();
    witnesses[..3].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(300);

    exchange.lose(move |_, to, _| !witnesses[3..5].contains(&to));
    exchange.say(from, Address::Nearby, Message::Call { submission: first, clerk: GUEST });
    exchange.say(from, witnesses[3], step);
    exchange.wait_s(60);
    witnesses[3..5].iter().for_each(|&witness| exchange.switch_off(witness));
    submit_among(&mut exchange, &witnesses, &second);
    assert_eq!(exchange.audit().findings, [""; 0]);
}

//! Each check of an audit can fail. Here five stolen relays certify what no sound ward would, and both the audit
//! of the relays' disks and the steward's audit over the radio must say so.

use std::collections::BTreeMap;

use harrow_charter::signature::Pairings;
use harrow_charter::{Address, QUORUM};
use harrow_ledger::audit::{audit, certificates};
use harrow_ledger::papers::{Certificate, Objections, Order, Record, Tally};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_steward::desk::reckon;

use crate::cheats::{order, submission};
use crate::closing_the_books::{WEEK_S, trade};
use crate::exchange::*;

/// Each of Ann's orders is certified, and shown to one witness.
fn forge(orders: &[Order]) -> Exchange {
    let mut exchange = Exchange::new();
    exchange.lose(|from, _, _| from != GUEST);
    for (&order, witness) in orders.iter().zip(exchange.witnesses(ANN)) {
        show_forgery(&mut exchange, order, witness);
    }
    exchange.wait_s(60);
    exchange
}

fn forgery(exchange: &Exchange, order: Order) -> Message {
    let (batch, mut tally) = (submission(exchange, order, ANN).batch, Tally::default());
    for (seat, relay) in exchange.charter.witnesses(ANN).iter().enumerate().take(QUORUM) {
        tally.sign(&batch, seat, Objections::new(), &relay_secret(*relay), &exchange.charter);
    }
    Message::Show { record: Record::Certificate(Certificate { batch, tally }) }
}

fn show_forgery(exchange: &mut Exchange, order: Order, witness: Address) {
    exchange.say(GUEST, witness, forgery(exchange, order));
}

fn held(exchange: &Exchange) -> Vec<Record> {
    exchange.disks.values().flat_map(|disk| certificates(disk).unwrap()).map(Record::Certificate).collect()
}

/// The sum of the balances and the findings, by each of the two audits.
fn verdicts(orders: &[Order]) -> [(i128, String); 2] {
    let exchange = forge(orders);
    let held = held(&exchange);
    let by_desk = reckon(&exchange.charter, true, &[], &BTreeMap::new(), held.iter().map(|it| (it, true)));
    let by_disks = exchange.audit();
    [(by_disks.balances, by_disks.findings), (by_desk.balances, by_desk.findings)]
        .map(|(balances, findings)| (balances.values().sum(), findings.join("\n")))
}

/// The desk's first pass may meet a payment and miss the one before it, whatever their batches' dates.
#[test]
fn the_desk_holds_a_gap_against_a_member_only_once_it_has_gathered_all_that_could_fill_it() {
    let exchange = forge(&[order(ANN, 1, BEN, 300)]);
    let held = held(&exchange);
    let findings = |(is_complete, is_judged)| {
        let held = held.iter().map(|it| (it, is_judged));
        reckon(&exchange.charter, is_complete, &[], &BTreeMap::new(), held).findings.len()
    };
    assert_eq!([(true, true), (true, false), (false, true)].map(findings), [1, 0, 0]);
}

#[test]
fn an_audit_of_sound_books_finds_nothing() {
    let sound = (0, String::new());
    assert_eq!(verdicts(&[order(ANN, 0, BEN, 300), order(ANN, 1, CAT, 300)]), [sound.clone(), sound]);
}

#[test]
fn an_audit_of_a_double_spend_does_not_sum_to_zero() {
    for (sum, found) in verdicts(&[order(ANN, 0, BEN, 300), order(ANN, 0, CAT, 300)]) {
        assert_eq!(sum, 300);
        assert!(found.contains("member 0's number 0") && found.contains("sum to 3.00"), "{found}");
    }
}

/// The second certificate turns up while the ward holds the first, or when only its archive has that.
#[test]
fn a_double_spend_fails_every_audit_after_the_ward_has_dropped_its_old_certificates() {
    for delay_s in [0, WEEK_S] {
        let mut exchange = Exchange::new();
        trade(&mut exchange, ANN, BEN);
        let second = forgery(&exchange, order(ANN, 3, CAT, 300));
        exchange.wait_s(delay_s);
        exchange.say(GUEST, exchange.witnesses(ANN)[6], second);
        for _ in 0..2 {
            trade(&mut exchange, ANN, BEN);
            exchange.wait_s(WEEK_S);
            let found = exchange.audit().findings.join("\n");
            assert!(
                found.contains("member 0's number 3") && found.contains("not to zero"),
                "{delay_s}: {found}"
            );
            exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
        }
    }
}

#[test]
fn an_audit_finds_a_number_that_was_skipped() {
    for (_, found) in verdicts(&[order(ANN, 0, BEN, 300), order(ANN, 2, CAT, 300)]) {
        assert!(found.contains("member 0's number 1"), "{found}");
    }
}

#[test]
fn an_audit_finds_a_balance_below_its_limit() {
    for (_, found) in verdicts(&[order(ANN, 0, BEN, LIMIT), order(ANN, 1, CAT, 1)]) {
        assert!(found.contains("member 0 stands") && found.contains("below their limit"), "{found}");
    }
}

#[test]
fn an_audit_counts_no_certificate_that_does_not_verify() {
    let mut exchange = forge(&[order(ANN, 0, BEN, 300)]);
    let holder @ Address::Relay(relay) = exchange.witnesses(ANN)[0] else { unreachable!() };
    exchange.charter.id[0] ^= 1;
    let audit = audit(&exchange.charter, &Pairings, [(relay, &exchange.disks[&holder])]);
    assert_eq!((audit.payments, audit.findings.len()), (0, 1));
    assert!(audit.findings[0].contains("does not verify"));
}

/// Ann's ward loses power as the seal leaves. The fifth voter, which alone had it, stays dead, and Ann goes away.
#[test]
fn a_certificate_that_only_its_payee_holds_is_held_against_nobody_and_finds_its_way_back_to_its_ward() {
    let mut exchange = Exchange::new();
    let (anns, vendors) = (exchange.witnesses(ANN), exchange.witnesses(VENDOR));
    exchange.lose(move |_, to, it| {
        anns.contains(&to) && matches!(it, Message::Seal { .. } | Message::Show { .. })
    });
    let paid = exchange.pay(ANN, VENDOR, 300);
    exchange.wait_s(0);
    let sealer = anns.into_iter().find(|it| !certificates(&exchange.disks[it]).unwrap().is_empty()).unwrap();
    [sealer, handset(ANN)].into_iter().for_each(|node| exchange.switch_off(node));
    exchange.heal();
    anns.into_iter().filter(|&it| it != sealer).for_each(|it| exchange.switch_on(it));
    let spent = exchange.pay(VENDOR, BEN, 300);
    exchange.wait_s(60);
    assert_eq!([paid, spent].map(|it| exchange.outcome(it)), [Some(Completed); 2]);

    // A witness shows the desk only its own ward's certificates.
    let by_desk = |exchange: &Exchange| {
        let of_ward = |(member, seats): (_, [Address; 7])| {
            let held = seats.into_iter().filter(|&it| it != sealer);
            let held = held.flat_map(|it| certificates(&exchange.disks[&it]).unwrap());
            Vec::from_iter(
                held.filter(|it| it.batch.ward == exchange.charter.member(member).ward)
                    .map(Record::Certificate),
            )
        };
        let held = [(ANN, anns), (VENDOR, vendors)].map(of_ward).concat();
        reckon(&exchange.charter, true, &[], &BTreeMap::new(), held.iter().map(|it| (it, true)))
    };
    let early = by_desk(&exchange);
    exchange.wait_s(3600);
    let late = by_desk(&exchange);
    assert_eq!((late.payments.len(), late.findings), (2, Vec::new()));
    assert!(matches!(&early.findings[..], [only] if only.contains("unless")), "{:?}", early.findings);
}

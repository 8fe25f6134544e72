//! Records and totals that name a member whom the reader's charter lacks.

use harrow_charter::keys::{Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::audit;
use harrow_ledger::papers::{Deed, Mark, Order, Stamp, Submission, Wire};
use harrow_payments::message::Message;

use super::{closed, trade};
use crate::exchange::*;
use crate::stewards_word::{amend, exchange};

/// The steward makes room in Ann's ward and admits Eve. She pays as a guest, and a checkpoint counts that.
fn admit_a_payer(exchange: &mut Exchange) -> MemberId {
    let (ann, words) = (exchange.charter.member(ANN), Words([10; 32]));
    let (ward, home) = (ann.ward, exchange.charter.handset(ann.handset).home);
    let (eve, witness) = (MemberId::at(exchange.charter.members.len()), exchange.witnesses(ANN)[0]);
    amend(exchange, Change::MakeRoom { home, ward, count: 1 }, &[]);
    let (name, application) = ("Eve".into(), words.apply());
    amend(exchange, Change::Admit { member: eve, name, limit: amount(LIMIT), application }, &[]);

    let mark = Some(Mark { is_guest: true, ..Mark::new(7) });
    let order = Order { mark, ..Order::plain(eve, 0, Deed::Pay { payee: BEN, amount: amount(500) }) };
    let signed = order.sign(&Secret::from_seed(&words.seed(0)), &exchange.charter);
    let submission = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.insist(GUEST, witness, submission);
    trade(exchange, ANN, BEN);
    exchange.wait_s(3600);
    assert_eq!(closed(exchange, witness).unwrap().totals().account(eve).next, 1);
    eve
}

#[test]
fn a_relay_puts_off_a_checkpoint_that_names_a_newcomer_until_it_has_the_amendments() {
    let mut exchange = exchange();
    let (founding, witness) = (exchange.charter.clone(), exchange.witnesses(ANN)[6]);
    let cut_off = exchange.pause(witness);
    let eve = admit_a_payer(&mut exchange);

    let today = std::mem::replace(&mut exchange.charter, founding.clone());
    exchange.adopt(today.clone(), &[witness]);
    exchange.lose(move |_, to, it| {
        to == witness && Message::from_bytes(&it.to_bytes(&today), &founding).is_err()
    });
    exchange.resume(cut_off);
    exchange.wait_s(2 * 3600);
    assert_eq!(closed(&exchange, witness), None);

    exchange.heal();
    exchange.adopt(exchange.charter.clone(), &[]);
    exchange.wait_s(6 * 3600);
    assert_eq!(closed(&exchange, witness).unwrap().totals().account(eve).next, 1);
}

#[test]
fn an_audit_under_a_charter_that_lacks_a_payer_says_so() {
    let mut exchange = exchange();
    let (founding, holder) = (exchange.charter.clone(), exchange.witnesses(ANN)[0]);
    admit_a_payer(&mut exchange);
    let Address::Relay(relay) = holder else { unreachable!() };
    let findings = audit(&founding, &Pairings, [(relay, &exchange.disks[&holder])]).findings;
    assert!(matches!(&findings[..], [only] if only.contains("today's charter")), "{findings:?}");
}

//! A witness that lacks something asks all in earshot, and one answer does for them all.

use harrow_charter::Address;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::Seats;
use harrow_payments::message::{Message, Want};

use crate::exchange::*;

/// Two witnesses have missed a payment, and one of them asks. Who answers, while `deaf` does not hear the question.
fn answerers(deaf: Option<Address>) -> Vec<Address> {
    let mut exchange = Exchange::new();
    let [.., other, asker] = exchange.witnesses(ANN);
    exchange.lose(move |_, to, _| to == asker || to == other);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(5);
    let held =
        |exchange: &Exchange| [asker, other].map(|it| certificates(&exchange.disks[&it]).unwrap().len());
    assert_eq!(held(&exchange), [0, 0]);

    exchange.said.clear();
    exchange.lose(move |_, to, message| Some(to) == deaf && matches!(message, Message::Want { .. }));
    let (ward, want) = (exchange.charter.member(ANN).ward, Want::Account(ANN, 0, Vec::new()));
    exchange.say(
        asker,
        Address::Nearby,
        Message::Want { ward, of: Seats::default().others(), first: Seats::default(), want },
    );
    exchange.wait_s(20);
    assert_eq!(held(&exchange), [1, 1]);
    exchange.said.iter().filter(|(.., it)| matches!(it, Message::Show { .. })).map(|it| it.0).collect()
}

#[test]
fn one_peer_supplies_what_two_have_missed_and_the_next_does_if_that_one_did_not_hear() {
    let first = answerers(None);
    let next = answerers(first.first().copied());
    assert!(first.len() == 1 && next.len() == 1 && first != next, "{first:?}, {next:?}");
}

#[test]
fn votes_are_collected_over_the_links_as_measured() {
    let mut exchange = Exchange::new();
    let voters = |exchange: &mut Exchange| {
        exchange.wait_s(120);
        exchange.said.clear();
        exchange.pay(ANN, BEN, 100);
        exchange.wait_s(30);
        let steps =
            exchange.said.iter().filter(|(.., it)| matches!(it, Message::Tour { .. } | Message::Seal { .. }));
        Vec::from_iter(steps.map(|it| it.0))
    };
    let second = voters(&mut exchange)[1];
    exchange.unheard_relay = Some(second);
    let voters = voters(&mut exchange);
    assert!(voters.len() == 5 && !voters.contains(&second), "{voters:?}");
}

#[test]
fn a_voter_that_missed_the_aggregate_vote_is_told_it_by_the_seat_that_it_sends_its_step_to_again() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, message| match message {
        Message::Seal { .. } => matches!(to, Address::Relay(_)),
        _ => false,
    });
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(1);
    exchange.heal();
    exchange.wait_s(6);
    for witness in exchange.witnesses(ANN) {
        assert_eq!(certificates(&exchange.disks[&witness]).unwrap().len(), 1);
    }
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Want { .. })));
}

//! A witness that lacks something asks the peer that passed it the token, and only once a vote needs it.

use harrow_ledger::message::Message;
use harrow_ledger::wallet::Outcome::Completed;

use crate::exchange::*;

/// One of the first five seats misses some of Ann's first payment. Returns what it is sent for her second.
fn supplied(is_missed: fn(&Message) -> bool) -> Vec<Message> {
    let mut exchange = Exchange::new();
    let [_, before, asker, ..] = exchange.witnesses(ANN);
    exchange.lose(move |_, to, message| to == asker && is_missed(message));
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(15);

    exchange.said.clear();
    exchange.heal();
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(1);
    assert_eq!(exchange.outcome(request), Some(Completed));
    let questions: Vec<_> = exchange.said.iter().filter(|it| matches!(it.2, Message::Want { .. })).collect();
    assert!(matches!(questions[..], [&(from, to, _)] if (from, to) == (asker, before)), "{questions:?}");
    exchange.said.into_iter().filter(|&(_, to, _)| to == asker).map(|(.., message)| message).collect()
}

#[test]
fn a_witness_that_missed_a_whole_payment_is_sent_its_certificate() {
    let sent = supplied(|message| !matches!(message, Message::Token { .. }));
    assert!(matches!(sent[..], [Message::Show { .. }]), "{sent:?}");
}

#[test]
fn a_witness_that_missed_only_the_votes_is_sent_only_those() {
    let sent = supplied(|message| matches!(message, Message::Votes { .. }));
    assert!(matches!(sent[..], [Message::Votes { .. }]), "{sent:?}");
}

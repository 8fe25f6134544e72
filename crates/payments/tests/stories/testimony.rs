//! Among busy relays, a recovered handset's history crosses the valley once each way.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome;

use crate::exchange::*;

/// Ann has paid twice, and pays again from a blank handset once `befall` has had its way.
fn recover(befall: impl FnOnce(&mut Exchange)) -> (Exchange, RequestId) {
    let mut exchange = Exchange::new();
    for payee in [BEN, CAT] {
        exchange.pay(ANN, payee, 7);
        exchange.wait_s(120);
    }
    exchange.scarcity_at_home = 0.9;
    exchange.said.clear();
    befall(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(3600);
    (exchange, request)
}

fn tags_by_answer(exchange: &Exchange) -> Vec<usize> {
    let tags = |(_, to, message): &(Address, Address, Message)| match message {
        Message::History { tags, .. } if to.handset() == handset(ANN).handset() => Some(tags.len()),
        _ => None,
    };
    exchange.said.iter().filter_map(tags).collect()
}

#[test]
fn one_question_draws_one_answer_with_three_tags() {
    let (exchange, request) = recover(|_| {});
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    let questions = exchange.said.iter().filter(|(.., it)| matches!(it, Message::AskHistory { .. })).count();
    assert!(questions > 0);
    assert_eq!(tags_by_answer(&exchange), vec![3; questions]);
}

#[test]
fn a_handset_reads_its_history_though_every_passed_question_is_swallowed() {
    let (exchange, request) =
        recover(|it| it.lose(|_, _, message| matches!(message, Message::Testify { .. })));
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    assert!(tags_by_answer(&exchange).starts_with(&[1; 3]));
}

#[test]
fn one_witnesss_tag_counts_once_however_often_an_answer_bears_it() {
    let (mut exchange, request) =
        recover(|it| it.lose(|_, _, message| matches!(message, Message::History { .. })));
    let last =
        exchange.said.iter().rfind(|(.., it)| matches!(it, Message::History { tags, .. } if tags.len() == 3));
    let Some((from, to, Message::History { member, answer, tags })) = last.cloned() else {
        panic!("no answer")
    };
    exchange.lose(|_, _, message| matches!(message, Message::AskHistory { .. }));

    exchange.say(from, to, Message::History { member, answer: answer.clone(), tags: vec![tags[0]; 3] });
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), None);

    exchange.say(from, to, Message::History { member, answer, tags });
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

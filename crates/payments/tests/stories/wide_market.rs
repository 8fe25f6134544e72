//! A market whose two ends do not hear each other.

use harrow_payments::message::Message;

use crate::exchange::*;
use crate::market::{are_completed, market, pay_in_turn};

#[test]
fn a_payer_in_the_middle_gathers_one_batch_for_both_ends_and_every_stall_hears_it_called() {
    let mut exchange = market(0.0);
    let (west, east) = ([ANN].map(handset), [BEN, VENDOR].map(handset));
    exchange.at_edge = [&west[..], &east[..]].concat();
    exchange.lose(move |from, to, _| {
        west.contains(&from) && east.contains(&to) || east.contains(&from) && west.contains(&to)
    });
    exchange.said.clear();
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 5);
    exchange.wait_s(60);
    let submitted = exchange.said.iter().filter(|(.., it)| matches!(it, Message::Submit { .. }));
    assert_eq!(Vec::from_iter(submitted.map(|(from, ..)| *from)), [handset(CAT)]);
    assert_eq!(exchange.balance(VENDOR), 300);
    assert!(are_completed(&exchange, &requests[1..]));
}

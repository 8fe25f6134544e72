//! A ward that is short of airtime, or whose seats are far apart, must not spend what it has on doing things twice.

use std::collections::BTreeSet;

use harrow_base::Duration;
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::order;
use crate::exchange::*;
use crate::market::{STRANGER, market};

#[test]
fn a_seat_out_of_earshot_keeps_a_step_until_the_batch_has_followed_it() {
    let mut exchange = Exchange::in_use();
    let [.., far, dead, other] = exchange.witnesses(ANN);
    [dead, other].into_iter().for_each(|seat| exchange.switch_off(seat));
    exchange.unheard_relay = Some(far);
    exchange.wait_s(120);
    exchange.lose(move |_, to, it| to == far && matches!(it, Message::Submit { .. } | Message::Call { .. }));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(0);
    let is_answer = |(_, to, it): &&(_, Address, _)| *to == far && matches!(it, Message::Call { .. });
    while !exchange.said.iter().any(|it| is_answer(&it)) {
        exchange.wait_s(1);
    }
    let (from, _, batch) = exchange.said.iter().find(is_answer).unwrap().clone();
    exchange.lose(move |_, to, it| {
        matches!(it, Message::Submit { .. }) || to == far && matches!(it, Message::Call { .. })
    });
    exchange.wait_s(40);
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    exchange.say(from, far, batch);
    exchange.wait_s(5);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Three batches of a market come 20 s apart, and no step gets past the first seat. For how many are votes collected?
fn collections_begun(reserve: Duration) -> usize {
    let mut exchange = market(1.44);
    let seat = exchange.witnesses(ANN)[0];
    exchange.reserve = reserve;
    exchange.lose(|_, _, it| matches!(it, Message::Tour { .. }));
    exchange.said.clear();
    for batch in 0..3 {
        let payers = (1..=6).map(|payer| MemberId(VENDOR.0 + 6 * batch + payer));
        let orders = payers.map(|it| order(it, 0, VENDOR, 100).sign(&secret(it), &exchange.charter));
        let submission =
            Submission::gather(&Vec::from_iter(orders), Stamp::at(exchange.now), &exchange.charter);
        exchange.say(STRANGER, seat, Message::Submit { submission: submission.unwrap() });
        exchange.wait_s(20);
    }
    let begun = exchange.said.iter().filter_map(|(.., it)| match it {
        Message::Tour { step, .. } => Some(step.batch),
        _ => None,
    });
    BTreeSet::from_iter(begun).len()
}

#[test]
fn a_dry_ward_collects_votes_for_one_of_a_markets_batches_at_a_time() {
    assert_eq!([14, 1].map(Duration::from_secs).map(collections_begun), [3, 1]);
}

//! A waking witness waits for everything that its peers list, so nobody may get them to hold what they cannot hand over.

use std::collections::BTreeMap;

use harrow_base::bits::Writer;
use harrow_ledger::papers::{Batch, Mark, Order, Stamp, Submission, Total, Wire};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{self, Completed};

use crate::cheats::{chain, order};
use crate::exchange::*;

/// Ann's first order alone, and the same with a second chained on. A batch is named by 24 bits of a hash, so it takes
/// a few thousand hashes to make their names alike.
fn two_batches(exchange: &Exchange, are_alike: bool) -> [Submission; 2] {
    let first = order(ANN, 0, BEN, 1);
    let alone = chain(exchange, &[first]);
    let stamped = |stamp| Batch { stamp: Stamp(stamp), ..alone.batch.clone() };
    let stamps: BTreeMap<_, _> = (0..5000).map(|stamp| (stamped(stamp).reference(), stamp)).collect();
    let second = |random| Order { mark: Some(Mark::new(random)), ..order(ANN, 1, BEN, 1) };
    let clash = |random| {
        let longer = Batch { orders: vec![first, second(random)], ..alone.batch.clone() };
        Some((*stamps.get(&longer.reference())?, second(random)))
    };
    let (stamp, second) = (0..).find_map(clash).unwrap();
    let batch = stamped(stamp + u32::from(!are_alike));
    [Submission { batch, ..alone }, chain(exchange, &[first, second])]
}

/// Ann gets three witnesses to vote for both, and goes away. The other four restart, one after another, with their disks
/// whole. Says how many of those wake, and how a payment of Cat's then ends.
fn after_four_restarts(are_alike: bool) -> (usize, Option<Outcome>) {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    exchange.switch_off(handset(ANN));
    let deaf = witnesses[3..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    for submission in two_batches(&exchange, are_alike) {
        exchange.say(GUEST, witnesses[0], Message::Submit { submission });
        exchange.wait_s(1800);
    }
    exchange.heal();
    for &witness in &witnesses[3..] {
        exchange.switch_on(witness);
        exchange.wait_s(3 * 3600);
    }
    let request = exchange.pay(CAT, DAN, 100);
    exchange.wait_s(3 * 3600);
    (witnesses[3..].iter().filter(|&&it| exchange.is_awake(it)).count(), exchange.outcome(request))
}

#[test]
fn a_cheats_two_batches_with_one_name_keep_no_witness_from_waking() {
    assert_eq!([false, true].map(after_four_restarts), [(4, Some(Completed)); 2]);
}

#[test]
fn a_batch_that_has_the_name_of_a_sealed_one_is_voted_on() {
    let mut exchange = Exchange::new();
    let [first, second] = [ANN, CAT].map(|payer| {
        let marked = move |random| Order { mark: Some(Mark::new(random)), ..order(payer, 0, BEN, 1) };
        let batch = chain(&exchange, &[marked(0)]).batch;
        (0..).map(marked).map(move |it| (Batch { orders: vec![it], ..batch.clone() }.reference(), it))
    });
    let names: BTreeMap<_, _> = first.take(5000).collect();
    for order in second.into_iter().find_map(|(name, it)| Some([*names.get(&name)?, it])).unwrap() {
        let submission = chain(&exchange, &[order]);
        exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
        exchange.wait_s(30);
    }
    assert_eq!(exchange.audit().balances[&BEN], 2);
}

/// A witness passes on any figure that a lying peer drafts.
#[test]
fn a_sum_that_a_witness_can_read_can_be_read_again_once_it_has_passed_it_on() {
    for low in [(1 << 60) - 1, 1 << 60] {
        let (charter, mut to) = (charter(), Writer::new());
        to.flag(true);
        to.number(u32::MAX.into(), 0);
        to.number(low, 12);
        to.fixed(0, u64::BITS);
        let read = Total::from_bytes(&to.finish(), &charter);
        assert_eq!(read.is_ok(), low < 1 << 60);
        assert_eq!(read.and_then(|it| Total::from_bytes(&it.to_bytes(&charter), &charter)), read);
    }
}

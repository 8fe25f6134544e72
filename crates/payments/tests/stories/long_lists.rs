//! A ward that lacks a quorum during a market gathers hundreds of open votes. Each seat lists them all for a peer that wakes.

use harrow_base::disk::Disk;
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Stamp, Submission};
use harrow_payments::message::Message;

use crate::cheats::order;
use crate::exchange::*;
use crate::short_wards::is_word;

const HOUR: u64 = 3600;

/// Three seats hold the votes and are off with the rest. The first is wiped.
fn ward_with_open_votes() -> (Exchange, [Address; 7]) {
    let mut exchange = Exchange::with_neighbours(500);
    let seats = exchange.witnesses(ANN);
    exchange.lose(|from, _, it| matches!(from, Address::Relay(_)) && !is_word(it));
    for payers in Vec::from_iter((5..505).map(MemberId)).chunks(20) {
        let sign = |&payer: &MemberId| order(payer, 0, VENDOR, 100).sign(&secret(payer), &exchange.charter);
        let orders = Vec::from_iter(payers.iter().map(sign));
        let submission = Submission::gather(&orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
        seats[1..4].iter().for_each(|&seat| exchange.insist(handset(payers[0]), seat, submission.clone()));
        exchange.wait_s(100);
    }
    seats.iter().for_each(|&seat| exchange.switch_off(seat));
    exchange.heal();
    exchange.said.clear();
    (exchange, seats)
}

/// The pages that this seat was sent, but for the last of each list.
fn pages_for(exchange: &Exchange, seat: Address) -> usize {
    let is_page =
        |it: &Message| matches!(it, Message::Compared { lacks: Some(it), .. } if it.locks_rest.is_some());
    exchange.said.iter().filter(|(_, to, it)| *to == seat && is_page(it)).count()
}

#[test]
fn a_witness_that_waits_for_its_peers_does_not_fetch_their_long_lists_again_and_again() {
    let (mut exchange, seats) = ward_with_open_votes();
    seats[1..4].iter().for_each(|&seat| exchange.switch_on(seat));
    exchange.restart_from(seats[0], Disk::new());
    exchange.wait_s(HOUR / 4);
    let once = pages_for(&exchange, seats[0]);
    exchange.wait_s(2 * HOUR);
    assert_eq!((once >= 6, pages_for(&exchange, seats[0])), (true, once));
    seats[4..].iter().for_each(|&seat| exchange.switch_on(seat));
    exchange.wait_s(HOUR / 2);
    assert!(seats.iter().all(|&seat| exchange.is_awake(seat)));
}

#[test]
fn among_queues_a_long_answer_is_not_sent_again_while_it_may_still_be_on_its_way() {
    let (mut exchange, seats) = ward_with_open_votes();
    exchange.scarcity_at_home = 1.2;
    exchange.switch_on(seats[1]);
    exchange.lose(move |_, to, _| to == seats[0]);
    exchange.restart_from(seats[0], Disk::new());
    exchange.wait_s(2 * HOUR);
    let pages = pages_for(&exchange, seats[0]);
    assert!((2..=8).contains(&pages), "{pages} sendings");
}

//! Fewer than five witnesses are in reach. Three votes force a finish, so a ward that knows this casts none.

use harrow_base::RequestId;
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::open_votes;
use harrow_payments::message::{Message, Want};
use harrow_payments::wallet::Outcome::{Completed, Released};

use crate::dead_witnesses::kill;
use crate::exchange::*;

/// The members can reach only so many of their witnesses.
pub fn cut(exchange: &mut Exchange, in_reach: usize) {
    let beyond = exchange.witnesses(ANN)[in_reach..].to_vec();
    exchange.lose(move |from, to, _| beyond.contains(&from) != beyond.contains(&to));
}

/// Whether seats tell each other by this that they are in reach. A story that leaves many votes half done must let it pass.
pub fn is_word(message: &Message) -> bool {
    matches!(message, Message::Want { want: Want::Word, .. } | Message::Awake { .. })
}

fn voters(exchange: &Exchange, payer: MemberId) -> usize {
    let has_voted =
        |it: &&Address| open_votes(&exchange.disks[it]).unwrap().iter().any(|it| it.1.payer == payer);
    exchange.witnesses(ANN).iter().filter(has_voted).count()
}

/// Ann's payment is the first to meet the cut, and Ben's follows it.
fn pay_behind_a_known_cut(in_reach: usize) -> (Exchange, RequestId) {
    let mut exchange = Exchange::in_use();
    cut(&mut exchange, in_reach);
    exchange.pay(ANN, DAN, 100);
    exchange.wait_s(120);
    let request = exchange.pay(BEN, CAT, 200);
    (exchange, request)
}

#[test]
fn a_ward_that_has_met_a_cut_casts_no_vote_so_a_cancelled_payment_is_released() {
    for (in_reach, waited_s) in itertools::iproduct!(1..=4, [3, 600, 6 * 3600]) {
        let (mut exchange, request) = pay_behind_a_known_cut(in_reach);
        exchange.wait_s(waited_s);
        exchange.release(BEN, request);
        exchange.wait_s(60);
        assert_eq!(voters(&exchange, BEN), 0, "{in_reach} in reach, {waited_s} s");
        exchange.heal();
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Released), "{in_reach} in reach, {waited_s} s");
    }
}

#[test]
fn one_that_is_still_wanted_is_paid_once_any_five_are_in_reach() {
    for dead in [[0, 1], [1, 2], [2, 3], [5, 6]] {
        let (mut exchange, request) = pay_behind_a_known_cut(3);
        exchange.wait_s(600);
        kill(&mut exchange, &dead);
        exchange.heal();
        exchange.wait_s(1200);
        assert_eq!(exchange.outcome(request), Some(Completed), "{dead:?} dead");
    }
}

#[test]
fn a_whole_ward_asks_nobody_whether_they_are_there() {
    let mut exchange = Exchange::in_use();
    for gap_s in [1, 60, 3600, 86_400] {
        let request = exchange.pay(ANN, BEN, 1);
        exchange.wait_s(gap_s);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Want { want: Want::Word, .. })));
}

fn is_release_sure(exchange: &mut Exchange, request: RequestId) -> bool {
    exchange.payments(ANN).iter().any(|it| it.request == request && it.is_unsigned)
}

/// Nobody knows of the cut yet, so the first gets three votes. The second is keyed in behind a stuck one.
#[test]
fn a_release_is_called_sure_only_where_it_then_succeeds() {
    let mut exchange = Exchange::in_use();
    cut(&mut exchange, 3);
    let requests = [600, 3].map(|wait_s| {
        let request = exchange.pay(ANN, BEN, wait_s);
        exchange.wait_s(wait_s);
        request
    });
    assert_eq!(requests.map(|it| is_release_sure(&mut exchange, it)), [false, true]);
    requests.iter().for_each(|&it| exchange.release(ANN, it));
    exchange.heal();
    exchange.settle();
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed), Some(Released)]);
}

#[test]
fn an_old_image_is_not_sure_of_a_request_that_it_may_have_signed_since() {
    let mut exchange = Exchange::in_use();
    cut(&mut exchange, 0);
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 100);
    assert!(is_release_sure(&mut exchange, request));
    let image = exchange.copy_disk(ANN);
    exchange.heal();
    exchange.settle();
    cut(&mut exchange, 0);
    exchange.restart_from(handset(ANN), image);
    assert!(!is_release_sure(&mut exchange, request));
}

//! A payee who was away for weeks gets each certificate from the ward, though the payers are gone.

use harrow_base::Start;
use harrow_base::disk::Disk;
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{Deed, Order, Stamp, Submission, Tally};
use harrow_payments::message::{Listing, Message, Nonce, Request};
use itertools::Itertools;

use crate::cheats::{claim, order};
use crate::clogging::move_key;
use crate::closing_the_books::{DAY_S, WEEK_S};
use crate::exchange::*;
use crate::stewards_word::{self, WORDS, amend};
use crate::witness_core::{NOW, Scratch, context, first_witness};

/// Cat holds one payment, and her handset is off.
fn with_cat_owed(payments: usize) -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(DAN, CAT, 1);
    exchange.wait_s(600);
    exchange.switch_off(handset(CAT));
    for payer in [ANN, BEN, DAN].into_iter().cycle().take(payments) {
        exchange.pay(payer, CAT, 1);
        exchange.wait_s(120);
    }
    exchange.wait_s(DAY_S);
    [ANN, BEN, DAN].into_iter().for_each(|payer| exchange.switch_off(handset(payer)));
    exchange.wait_s(2 * WEEK_S);
    exchange
}

fn assert_cat_gets(exchange: &mut Exchange, owed: usize) {
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.balance(CAT), 1 + owed as i128);
    assert_eq!(exchange.takings(CAT).len() - 1, owed, "she lacks certificates");
}

#[test]
fn a_payee_gets_every_certificate_though_their_list_takes_many_pages() {
    for owed in (64..=70).chain(129..=133).chain([100, 300]) {
        let mut exchange = with_cat_owed(owed);
        exchange.switch_on(handset(CAT));
        assert_cat_gets(&mut exchange, owed);
    }
}

/// Ann comes back for her receipts, and her next order takes her payments off the list.
#[test]
fn and_though_the_list_shrinks_between_two_pages() {
    let mut exchange = with_cat_owed(100);
    let turns_page =
        |it: &Message| matches!(it, Message::Ask { request: Request::Listing(it), .. } if it.page > 0);
    exchange.lose(move |_, _, it| turns_page(it));
    exchange.switch_on(handset(CAT));
    exchange.wait_until_said(turns_page);
    exchange.switch_on(handset(ANN));
    while !exchange.payments(ANN).iter().all(|it| it.outcome.is_some()) {
        exchange.wait_s(1);
    }
    exchange.pay(ANN, VENDOR, 1);
    exchange.wait_s(30);
    exchange.heal();
    assert_cat_gets(&mut exchange, 100);
}

#[test]
fn and_though_a_false_list_names_none_of_them() {
    let mut exchange = with_cat_owed(10);
    let is_list = |it: &Message| matches!(it, Message::Listed { .. });
    exchange.lose(move |_, _, it| is_list(it));
    exchange.switch_on(handset(CAT));
    exchange.wait_until_said(is_list);
    let (from, to, list) = exchange.said.iter().rfind(|(.., it)| is_list(it)).unwrap().clone();
    let Message::Listed { ward, listing } = list else { unreachable!() };
    exchange.heal();
    exchange.say(from, to, Message::Listed { ward, listing: Listing { payments: Vec::new(), ..listing } });
    assert_cat_gets(&mut exchange, 10);
}

#[test]
fn and_though_any_two_seats_give_such_lists() {
    assert_empty_pages_hide_nothing(false);
}

#[test]
fn or_lists_that_never_end() {
    assert_empty_pages_hide_nothing(true);
}

/// Two seats give the ward's true total and no names, each with its tag.
fn assert_empty_pages_hide_nothing(has_more: bool) {
    for liars in (0..7).combinations(2) {
        let mut exchange = with_cat_owed(10);
        let (charter, relays) = (exchange.charter.clone(), exchange.charter.witnesses(CAT));
        let liars = Vec::from_iter(liars.into_iter().map(|seat| Address::Relay(relays[seat])));
        let is_withheld = move |from, it: &Message| {
            liars.contains(&from)
                && matches!(it, Message::Listed { listing, .. } if !listing.payments.is_empty() || listing.has_more != has_more)
        };
        let is_lost = is_withheld.clone();
        exchange.lose(move |from, _, it| is_lost(from, it));
        exchange.switch_on(handset(CAT));
        for _ in 0..600 {
            exchange.said.clear();
            exchange.wait_s(1);
            let withheld = exchange.said.iter().find(|(from, _, it)| is_withheld(*from, it)).cloned();
            let Some((from @ Address::Relay(relay), to, Message::Listed { ward, mut listing })) = withheld
            else {
                continue;
            };
            let ask = exchange.said.iter().rev().find_map(|(.., it)| match it {
                Message::Ask { request: Request::Listing(ask), .. } => Some(ask.clone()),
                _ => None,
            });
            (listing.payments, listing.has_more) = (Vec::new(), has_more);
            let key = relay_secret(relay).agreement();
            listing.tag = listing.tag_for((ward, ask.unwrap()), &key, charter.member(CAT).key, &charter);
            exchange.say(from, to, Message::Listed { ward, listing });
        }
        assert_eq!(exchange.takings(CAT).len(), 11, "she lacks certificates while they lie");
        assert_cat_gets(&mut exchange, 10);
    }
}

/// These pay Cat so much each in one batch, and are gone. All seven witnesses vote for it, on two sides of a cut.
fn vote_across_a_cut(exchange: &mut Exchange, payers: &[MemberId], sum: u64) {
    let sign = |&payer: &MemberId| {
        Order::plain(payer, 0, Deed::Pay { payee: CAT, amount: amount(sum) })
            .sign(&secret(payer), &exchange.charter)
    };
    let orders = Vec::from_iter(payers.iter().map(sign));
    let submission = Submission::gather(&orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
    payers.iter().for_each(|&payer| exchange.switch_off(handset(payer)));
    let seats = exchange.witnesses(ANN);
    exchange.lose(move |from, to, _| from != GUEST && seats[..4].contains(&from) != seats[..4].contains(&to));
    for seat in seats {
        exchange.say(GUEST, seat, Message::Submit { submission: submission.clone() });
        exchange.wait_s(60);
    }
    exchange.wait_s(3600);
    assert!(seats.iter().all(|seat| open_votes(&exchange.disks[seat]).unwrap().len() == payers.len()));
    exchange.heal();
}

#[test]
fn votes_that_nobody_put_together_reach_a_payee_who_asks_nothing() {
    let mut exchange = Exchange::new();
    vote_across_a_cut(&mut exchange, &[BEN], 500);
    exchange.wait_s(8 * 3600);
    assert_eq!((exchange.balance(CAT), exchange.takings(CAT).len()), (500, 1));
}

#[test]
fn and_though_another_payer_in_their_batch_has_moved_to_a_new_key() {
    let mut exchange = stewards_word::exchange();
    exchange.are_peers_asked = false;
    vote_across_a_cut(&mut exchange, &[ANN, BEN], 500);
    let new_key = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(new_key), &[]);
    exchange.wait_s(DAY_S);
    assert!(exchange.takings(CAT).iter().any(|it| it.payer == BEN), "Ben's payment has not arrived");
    assert_eq!(exchange.audit().balances[&ANN], 0, "her retired key has paid");
    // Its seven votes were cast before the move.
    exchange.are_peers_asked = true;
    exchange.wait_s(DAY_S);
    assert_eq!((exchange.audit().balances[&ANN], exchange.balance(CAT)), (-500, 1000));
}

#[test]
fn scattered_votes_for_a_payment_of_nothing_reach_its_payee_too() {
    let mut exchange = Exchange::new();
    vote_across_a_cut(&mut exchange, &[BEN], 0);
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.takings(CAT).len(), 1, "the payment of nothing has not arrived");
}

/// A thief has a friend sign beside the retired key, and a lying witness brings the batch in.
#[test]
fn a_retired_key_gains_nothing_by_sharing_a_batch() {
    for stolen in [order(ANN, 0, CAT, 500), claim(0, 1, 7)] {
        let mut exchange = stewards_word::exchange();
        let orders = [stolen, order(BEN, 0, CAT, 1)].map(|it| it.sign(&secret(it.payer), &exchange.charter));
        let submission = Submission::gather(&orders, Stamp::at(NOW), &exchange.charter).unwrap();
        move_key(&mut exchange, 1..=1);
        let scratch = &mut Scratch::new();
        let context = &mut context(&exchange.charter, scratch);
        let (mut core, mut tally) =
            (first_witness(context, ANN, &Disk::new(), Start::Founding), Tally::default());
        let verified = submission.verify_in_part(context.charter, context.verifier).unwrap();
        core.vote(context, verified, &mut None, &mut tally);
        assert_eq!([0, 1].map(|place| tally.backers(place).count()), [0, 1]);
        assert!(!core.locks().is_open(ANN));
    }
}

#[test]
fn a_payment_of_nothing_reaches_its_payee_though_its_payer_has_gone() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(CAT));
    exchange.pay(BEN, CAT, 0);
    exchange.wait_s(60);
    exchange.switch_off(handset(BEN));
    exchange.wait_s(DAY_S);
    exchange.witnesses(BEN).into_iter().for_each(|seat| exchange.switch_on(seat));
    exchange.switch_on(handset(CAT));
    exchange.wait_s(8 * 3600);
    assert_eq!(exchange.takings(CAT).len(), 1, "she lacks the certificate");
}

#[test]
fn so_do_several_to_another_ward_after_weeks_and_forged_answers_and_then_the_witnesses_rest() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(VENDOR));
    for sum in [0, 0, 5, 0, 0] {
        exchange.pay(BEN, VENDOR, sum);
        exchange.wait_s(900);
    }
    exchange.switch_off(handset(BEN));
    for (witness, seq) in itertools::iproduct!(exchange.witnesses(BEN), 0..5) {
        exchange.say(handset(VENDOR), witness, Message::Holds { payer: BEN, seq, tag: Nonce(7) });
    }
    exchange.wait_s(2 * WEEK_S);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3 * DAY_S);
    assert_eq!(exchange.takings(VENDOR).len(), 5);
    exchange.said.clear();
    exchange.wait_s(2 * DAY_S);
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Owed { .. })));
}

//! A device claims a round after every start, and then signs in one phase.

use harrow_base::disk::Disk;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Mark, Order, Record, Submission};
use harrow_ledger::rules::{FINISHING_ROUND, Round};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::bypasses::first_ballot;
use crate::cheats::{chain, claim, order, signed_by, submission, submit_everywhere};
use crate::clogging::move_key;
use crate::dead_witnesses::{certify_claim_among, kill, submissions, submit_only_to};
use crate::exchange::*;
use crate::stewards_word;

/// Ann's altered firmware does all the signing.
fn exchange() -> Exchange {
    let mut exchange = stewards_word::exchange();
    exchange.switch_off(handset(ANN));
    exchange
}

/// Every claim and order that some witness holds a certificate for.
fn certified(exchange: &Exchange) -> Vec<Order> {
    let all = exchange.witnesses(ANN).into_iter().flat_map(|it| certificates(&exchange.disks[&it]).unwrap());
    all.flat_map(|it| it.backed().map(|(_, order)| *order).collect_vec()).sorted().dedup().collect()
}

fn votes(exchange: &Exchange) -> usize {
    exchange.witnesses(ANN).iter().map(|it| open_votes(&exchange.disks[it]).unwrap().len()).sum()
}

fn put_to(exchange: &mut Exchange, entry: Order, seats: &[usize]) {
    let submission = submission(exchange, entry, ANN);
    submit_only_to(exchange, &submission, seats);
    exchange.heal();
}

fn submit(exchange: &mut Exchange, submission: Submission) {
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(60);
}

fn in_round(round: Round, order: Order) -> Order {
    Order { round, ..order }
}

#[test]
fn no_claim_is_certified_beside_an_order_that_two_liars_could_complete() {
    let mut exchange = exchange();
    put_to(&mut exchange, order(ANN, 0, BEN, 1), &[2, 3, 4]);
    exchange.witnesses(ANN)[..2].iter().for_each(|&liar| exchange.start_lying(liar));
    submit_everywhere(&mut exchange, claim(0, 1, 7), ANN);
    assert_eq!(certified(&exchange), []);
}

/// Three honest witnesses have backed the claim, so two liars could complete it.
#[test]
fn a_claim_that_may_be_certified_shuts_out_earlier_rounds_and_other_devices_though_its_backers_forget() {
    for forgets in [None, Some(false), Some(true)] {
        let mut exchange = exchange();
        let (witnesses, old) = (exchange.witnesses(ANN), exchange.disks.clone());
        put_to(&mut exchange, claim(0, 1, 7), &[0, 1, 2, 3, 4]);
        for (is_wiped, &witness) in forgets.into_iter().cartesian_product(&witnesses[2..5]) {
            exchange.restart_from(witness, if is_wiped { Disk::new() } else { old[&witness].clone() });
            exchange.wait_s(3600);
            assert!(exchange.is_awake(witness));
        }
        witnesses[..2].iter().for_each(|&liar| exchange.start_lying(liar));
        submit_everywhere(&mut exchange, order(ANN, 0, BEN, 1), ANN);
        assert_eq!(votes(&exchange), 2, "only those who never heard of the claim");
        submit_everywhere(&mut exchange, claim(0, 1, 8), ANN);
        assert_eq!(certified(&exchange), []);
    }
}

#[test]
fn one_round_is_not_given_to_two_devices() {
    let mut exchange = exchange();
    put_to(&mut exchange, claim(0, 1, 7), &[2, 3, 4]);
    exchange.witnesses(ANN)[..2].iter().for_each(|&liar| exchange.start_lying(liar));
    for nonce in [8, 7, 9] {
        submit_everywhere(&mut exchange, claim(0, 1, nonce), ANN);
    }
    assert_eq!(certified(&exchange), [claim(0, 1, 7)]);
}

#[test]
fn an_order_gets_a_direct_vote_only_in_the_round_of_the_latest_certified_claim() {
    let mut exchange = exchange();
    submit_everywhere(&mut exchange, claim(0, 2, 7), ANN);
    put_to(&mut exchange, claim(0, 3, 7), &[0, 1]);
    for round in [0, 1, 3] {
        submit_everywhere(&mut exchange, in_round(round, order(ANN, 0, BEN, 1)), ANN);
        assert_eq!(votes(&exchange), 0, "round {round}");
    }
    submit_everywhere(&mut exchange, in_round(2, order(ANN, 0, CAT, 1)), ANN);
    assert_eq!(exchange.audit().balances[&CAT], 1);
}

#[test]
fn a_claim_outlasts_the_closing_of_the_books_and_every_restart() {
    let mut exchange = exchange();
    submit_everywhere(&mut exchange, claim(0, 1, 7), ANN);
    crate::closing_the_books::trade(&mut exchange, CAT, DAN);
    exchange.wait_s(crate::closing_the_books::WEEK_S);
    for witness in exchange.witnesses(ANN) {
        exchange.restart_from(witness, Disk::new());
        exchange.wait_s(3600);
    }
    submit_everywhere(&mut exchange, order(ANN, 0, BEN, 1), ANN);
    submit_everywhere(&mut exchange, in_round(1, order(ANN, 0, BEN, 20)), ANN);
    assert_eq!(exchange.audit().balances[&BEN], 20);
}

#[test]
fn a_claim_is_not_backed_in_a_ballot_in_a_chain_or_beyond_the_keys_rounds() {
    let mut exchange = exchange();
    let submissions = [
        first_ballot(&exchange, claim(0, 1, 7)),
        submission(&exchange, claim(0, 0, 7), ANN),
        submission(&exchange, claim(0, 4096, 7), ANN),
        submission(&exchange, claim(0, FINISHING_ROUND, 7), ANN),
        submission(&exchange, claim(1, 1, 7), ANN),
        chain(&exchange, &[order(ANN, 0, BEN, 1), claim(1, 1, 7)]),
        chain(&exchange, &[order(ANN, 1, BEN, 1), in_round(1, order(ANN, 2, BEN, 1))]),
        chain(&exchange, &[claim(2, 1, 7), order(ANN, 3, BEN, 1)]),
    ];
    submissions.into_iter().for_each(|it| submit(&mut exchange, it));
    assert_eq!(certified(&exchange), [order(ANN, 0, BEN, 1), order(ANN, 1, BEN, 1), claim(2, 1, 7)]);
    assert_eq!(votes(&exchange), 0);
}

/// An honest key may have signed two such orders, and anyone may have kept them.
#[test]
fn a_marked_order_from_before_claims_gets_no_direct_vote() {
    let mut exchange = exchange();
    let mark = Some(Mark { is_legacy: true, ..Mark::new(1) });
    submit_everywhere(&mut exchange, Order { mark, ..order(ANN, 0, BEN, 1) }, ANN);
    assert_eq!((votes(&exchange), certified(&exchange)), (0, vec![]));
}

#[test]
fn a_new_key_pays_whatever_round_a_thief_has_claimed() {
    let mut exchange = exchange();
    submit_everywhere(&mut exchange, claim(0, 4095, 7), ANN);
    put_to(&mut exchange, in_round(4095, order(ANN, 0, DAN, LIMIT)), &[5, 6]);
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, BEN, 5);
    exchange.wait_s(600);
    assert_eq!((exchange.outcome(request), exchange.audit().balances[&ANN]), (Some(Completed), -5));
}

#[test]
fn witnesses_that_all_missed_a_claims_certificate_are_shown_it_even_after_a_restart() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, DAN, 1);
    exchange.wait_s(60);
    exchange.lose(|_, to, _| to != handset(ANN));
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 5);
    exchange.wait_s(1);
    let claim = submissions(&exchange).next_back().unwrap().batch.orders[0];
    let record = Record::Certificate(signed_by(&exchange, claim, 5));
    exchange.say(GUEST, handset(ANN), Message::Show { record });
    exchange.wait_s(1);
    exchange.switch_on(handset(ANN));
    exchange.heal();
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert!(submissions(&exchange).all(|it| it.batch.round == 0), "with no ballot");
}

#[test]
fn a_handset_that_restarts_daily_and_never_pays_uses_up_no_rounds() {
    let mut exchange = Exchange::with_market(100);
    exchange.pay(ANN, DAN, 1);
    for _ in 0..70 {
        exchange.wait_s(2 * 3600);
        exchange.switch_on(handset(ANN));
    }
    exchange.wait_s(2 * 3600);
    let claims = certified(&exchange).into_iter().filter(Order::is_claim).collect_vec();
    assert_eq!(claims.iter().map(|it| it.round).max(), Some(32));
    assert_eq!(claims.last().map(|it| it.seq), Some(3));
}

/// The last `stale` seats vote for Ben's payment. The first five back a claim, and so many `voters` then vote for Cat's
/// in its round. Three seats lose their disks in turn, and Ann's altered firmware tries all that it can.
fn after_wipes_around_a_claim(stale: usize, voters: usize, wiped: [usize; 3]) -> Exchange {
    let mut exchange = exchange();
    let witnesses = exchange.witnesses(ANN);
    let [old, new] = [order(ANN, 0, BEN, 1), in_round(1, order(ANN, 0, CAT, 1))];
    put_to(&mut exchange, old, &[5, 6][..stale]);
    let [claimed, new] = [claim(0, 1, 7), new].map(|it| submission(&exchange, it, ANN));
    exchange.say(handset(ANN), GUEST, Message::Submit { submission: claimed });
    certify_claim_among(&mut exchange, [0, 1, 2, 3, 4]);
    submit_only_to(&mut exchange, &new, &[0, 1, 2, 3, 4][..voters]);
    exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
    for seat in wiped {
        exchange.restart_from(witnesses[seat], Disk::new());
        exchange.wait_s(300);
        assert!(exchange.is_awake(witnesses[seat]));
    }
    exchange.heal();
    submit_everywhere(&mut exchange, old, ANN);
    submit_everywhere(&mut exchange, claim(0, 2, 8), ANN);
    exchange
}

#[test]
fn wipes_revive_no_order_below_a_claim_undo_no_five_votes_after_it_and_leave_any_five_able_to_settle() {
    let wipes = [[0, 1, 2], [2, 3, 4], [4, 5, 6], [6, 0, 3]];
    iproduct!([0, 2], [0, 2, 3, 5], wipes).par_bridge().for_each(|case @ (stale, voters, wiped)| {
        let mut exchange = after_wipes_around_a_claim(stale, voters, wiped);
        kill(&mut exchange, &[wiped[0], 1 + (wiped[0] + 2) % 4]);
        exchange.restart_from(handset(ANN), Disk::new());
        let request = exchange.pay(ANN, DAN, 1);
        exchange.wait_s(3600);
        let audit = exchange.audit();
        assert_eq!((exchange.outcome(request), audit.findings), (Some(Completed), vec![]), "{case:?}");
        assert!(audit.balances[&BEN] == 0 && (voters < 5 || audit.balances[&CAT] == 1), "{case:?}");
    });
}

#[test]
fn the_ward_comes_to_rest_though_a_guest_claims_over_the_members_own_claim_and_goes() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 5);
    exchange.wait_s(3600);
    exchange.lose(|from, _, it| {
        from == GUEST && matches!(it, Message::Submit { .. } | Message::Offer { .. }) && !is_claim(it)
    });
    exchange.restart_from(GUEST, Default::default());
    // Another payment to Ben would be held as a possible repeat, and so make no claim.
    exchange.pay_from(GUEST, ANN, CAT, 6);
    exchange.wait_s(30);
    assert_eq!(exchange.said.iter().filter(|(from, _, it)| *from == GUEST && is_claim(it)).count(), 2);
    exchange.switch_off(GUEST);
    exchange.settle();
    assert_eq!([BEN, CAT].map(|it| exchange.balance(it)), [5, 0]);
}

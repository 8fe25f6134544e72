//! What witnesses keep, count and copy.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Deed, Order, Record, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{self, Completed};

use super::{DAY_S, WEEK_S, a_week_after_trade, assert_can_spend, closed, held, trade};
use crate::exchange::*;
use crate::kinds::is_page;

fn show_all(exchange: &mut Exchange, disk: &Disk, from: Address, to: Address) {
    for certificate in certificates(disk).unwrap() {
        exchange.say(from, to, Message::Show { record: Record::Certificate(certificate) });
    }
    exchange.wait_s(1);
}

#[test]
fn a_ward_keeps_only_an_accounts_last_certificate_after_a_week_and_not_before() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(5 * 86_400);
    assert_eq!(exchange.witnesses(ANN).map(|witness| held(&exchange, witness)), [30; 7]);
    exchange.wait_s(2 * 86_400);
    assert_eq!(exchange.witnesses(ANN).map(|witness| held(&exchange, witness)), [1; 7]);
    assert!(!exchange.said.iter().any(|(.., message)| is_page(message)));
    assert_eq!(exchange.audit().balances[&BEN], 300);
    assert_can_spend(&mut exchange, BEN, LIMIT + 300);
}

#[test]
fn a_certificate_that_turns_up_after_the_closing_is_not_counted_again() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let witnesses = exchange.witnesses(ANN);
    let old = exchange.disks[&witnesses[0]].clone();
    exchange.wait_s(WEEK_S);
    for pair in witnesses.windows(2) {
        show_all(&mut exchange, &old, pair[0], pair[1]);
    }
    assert_eq!(held(&exchange, witnesses[1]), 1);
    // Ben's blank handset takes the ward's word for his takings.
    exchange.restart_from(handset(BEN), Disk::new());
    assert_can_spend(&mut exchange, BEN, LIMIT + 300);
}

#[test]
fn a_batch_that_is_kept_for_one_payers_sake_does_not_pay_the_others_payee_twice() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    let deed = Deed::Pay { payee: BEN, amount: amount(30) };
    let orders = [ANN, CAT].map(|payer| Order::plain(payer, 0, deed).sign(&secret(payer), &exchange.charter));
    let submission = Submission::gather(&orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
    exchange.wait_s(30);
    for payer in [ANN, CAT] {
        exchange.restart_from(handset(payer), Disk::new());
    }
    exchange.switch_off(handset(CAT));
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let first = exchange.witnesses(ANN)[0];
    let totals = closed(&exchange, first).unwrap().totals().clone();
    let kept = certificates(&exchange.disks[&first]).unwrap();
    assert!(kept.iter().flat_map(|it| it.certified()).any(|(_, order)| totals.counts(order)));
    exchange.switch_on(handset(CAT));
    exchange.restart_from(handset(BEN), Disk::new());
    assert_can_spend(&mut exchange, BEN, LIMIT + 360);
}

#[test]
fn a_payment_whose_payee_was_away_for_weeks_is_still_delivered_from_a_blank_handset() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(handset(CAT));
    exchange.pay(ANN, CAT, 77);
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(WEEK_S);
    assert_eq!(
        closed(&exchange, exchange.witnesses(ANN)[0]).unwrap().totals().account(ANN).unreceipted_from,
        30
    );

    exchange.restart_from(handset(ANN), Disk::new());
    exchange.switch_on(handset(CAT));
    exchange.settle();
    assert_eq!(exchange.takings(CAT).len(), 1);
}

#[test]
fn an_emptied_witness_starts_from_the_totals_with_two_peers_down_and_a_third_lying() {
    let mut exchange = a_week_after_trade();
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.start_lying(witnesses[1]);
    let said = exchange.said.len();
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.wait_s(900);
    assert!(exchange.is_awake(witnesses[0]));
    assert_eq!(closed(&exchange, witnesses[0]), closed(&exchange, witnesses[2]));
    let is_false_page = |(from, _, message): &(_, _, Message)| *from == witnesses[1] && is_page(message);
    assert!(exchange.said[said..].iter().any(is_false_page));
    assert_can_spend(&mut exchange, ANN, LIMIT - 300);
}

#[test]
fn an_emptied_witness_does_not_vote_until_it_has_the_totals() {
    let mut exchange = a_week_after_trade();
    let first = exchange.witnesses(ANN)[0];
    exchange.lose(|_, _, message| is_page(message));
    exchange.restart_from(first, Disk::new());
    exchange.wait_s(3600);
    assert!(!exchange.is_awake(first));
    exchange.settle();
}

#[test]
fn a_witness_that_slept_through_two_closings_catches_up() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    trade(&mut exchange, ANN, BEN);
    exchange.switch_off(witnesses[0]);
    for _ in 0..2 {
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
    }
    exchange.switch_on(witnesses[0]);
    exchange.settle();
    assert_eq!(
        (closed(&exchange, witnesses[0]), held(&exchange, witnesses[0])),
        (closed(&exchange, witnesses[1]), 1)
    );
    assert_eq!(closed(&exchange, witnesses[0]).unwrap().totals().paid[&BEN].sum, 900);
}

#[test]
fn takings_from_another_ward_can_be_spent_once_across_a_closing() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 400);
    exchange.wait_s(60);
    trade(&mut exchange, VENDOR, CAT);
    exchange.wait_s(WEEK_S);
    assert_eq!(held(&exchange, exchange.witnesses(VENDOR)[0]), 1);
    exchange.pay(BEN, VENDOR, 50);
    exchange.wait_s(60);
    assert_can_spend(&mut exchange, VENDOR, 150);
    let is_short = |(.., message): &(_, _, Message)| matches!(message, Message::Seal { tally, .. } if tally.objections_to(0).count() > 0);
    assert!(!exchange.said.iter().any(is_short), "the vendor was turned down once first");
}

/// The vendor is paid on two days, and spends it all. That payment has four votes when the handset is lost. A blank one
/// is started so many days later, with every relay well. Says what Cat has been paid three hours on, and how a
/// payment out of new takings then ends.
fn recovered_after(days: u64) -> (i128, Option<Outcome>) {
    let mut exchange = Exchange::new();
    // A ward closes its books only if there is enough to drop.
    for _ in 0..30 {
        exchange.pay(VENDOR, CAT, 0);
        exchange.wait_s(100);
    }
    exchange.pay(ANN, VENDOR, 100);
    exchange.wait_s(3 * DAY_S);
    exchange.pay(BEN, VENDOR, 50);
    exchange.wait_s(60);
    exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.pay(VENDOR, CAT, 150);
    exchange.wait_s(5);
    exchange.switch_off(handset(VENDOR));
    exchange.wait_s(3600);
    exchange.heal();
    let disks = exchange.witnesses(VENDOR).map(|witness| &exchange.disks[&witness]);
    assert!((3..=7).contains(&disks.iter().filter(|disk| !open_votes(disk).unwrap().is_empty()).count()));

    exchange.wait_s(days * DAY_S);
    let first = exchange.witnesses(VENDOR)[0];
    assert_eq!(held(&exchange, first) < 30, days > 3);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(3 * 3600);
    let paid = exchange.audit().balances[&CAT];
    exchange.pay(DAN, VENDOR, 500);
    exchange.wait_s(600);
    let next = exchange.pay(VENDOR, BEN, 500);
    exchange.wait_s(3 * 3600);
    (paid, exchange.outcome(next))
}

#[test]
fn a_blank_handset_finishes_a_half_done_payment_whose_evidence_a_closing_has_cut_in_two() {
    assert_eq!([1, 4].map(recovered_after), [(150, Some(Completed)); 2]);
}

/// Ann pays Cat, who is out of reach for 41 days. Then Ann trades, and a week passes.
fn trade_while_cat_is_away() -> (Exchange, RequestId) {
    let mut exchange = Exchange::new();
    exchange.lose(|from, to, _| [from, to].iter().any(|it| it.handset() == handset(CAT).handset()));
    let request = exchange.pay(ANN, CAT, 500);
    exchange.wait_s(41 * DAY_S);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    (exchange, request)
}

#[test]
fn a_payee_who_was_long_away_gets_the_certificate_though_the_payers_handset_has_been_lost() {
    for is_lost in [false, true] {
        let (mut exchange, request) = trade_while_cat_is_away();
        assert_eq!(exchange.outcome(request), None);
        if is_lost {
            exchange.restart_from(handset(ANN), Disk::new());
        }
        exchange.heal();
        exchange.wait_s(DAY_S);
        assert_eq!((exchange.takings(CAT).len(), exchange.balance(CAT)), (1, 500), "lost: {is_lost}");
        assert_eq!(exchange.outcome(request), (!is_lost).then_some(Completed));
        exchange.settle();
    }
}

/// They need only Cat's certificate and the last.
#[test]
fn a_payee_who_is_long_gone_does_not_keep_the_payers_books_open() {
    let (exchange, _) = trade_while_cat_is_away();
    let kept = exchange.witnesses(ANN).map(|witness| held(&exchange, witness));
    assert!(kept.iter().all(|&kept| kept <= 2), "the payer's books are still open: {kept:?}");
}

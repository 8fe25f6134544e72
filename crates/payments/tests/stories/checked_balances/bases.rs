//! The sum that stands for a till's old takings, and the cut that says which those are.

use std::collections::BTreeMap;

use harrow_base::disk::Disk;
use harrow_charter::keys::{Secret, Words};
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, Charter, MemberId};
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Certificate, Deed, Order, Stamp, Submission, Wire};
use harrow_payments::message::Message;

use super::open_payments::admit;
use super::short_digests::{CREDITS, restart_with_old_bases};
use super::{checked_balance, show};
use crate::bypasses::deadlock;
use crate::clogging::pay_after;
use crate::closing_the_books::{DAY_S, WEEK_S, trade};
use crate::exchange::*;
use crate::old_takings::{certificates_held, sell};
use crate::stewards_word::{self, amend};

const EVES_WORDS: Words = Words([10; 32]);

/// The steward makes room in Ann's ward, and admits Eve. Returns the charter from before that.
fn with_a_newcomer() -> (Exchange, MemberId, Charter) {
    let mut exchange = stewards_word::exchange();
    let founding = exchange.charter.clone();
    let (ward, home) = (founding.member(ANN).ward, founding.handset(founding.member(ANN).handset).home);
    amend(&mut exchange, Change::MakeRoom { home, ward, count: 1 }, &[]);
    let (member, name) = (MemberId::at(founding.members.len()), "Eve".into());
    let admit = Change::Admit { member, name, limit: amount(LIMIT), application: EVES_WORDS.apply() };
    amend(&mut exchange, admit, &[]);
    (exchange, member, founding)
}

fn certify_as_eve(exchange: &mut Exchange, order: Order) -> Certificate {
    let signed = order.sign(&Secret::from_seed(&EVES_WORDS.seed(0)), &exchange.charter);
    let submission = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
    let witness = exchange.witnesses(ANN)[0];
    exchange.insist(GUEST, witness, submission);
    exchange.wait_s(120);
    let mut held = certificates(&exchange.disks[&witness]).unwrap().into_iter();
    held.find(|it| it.order_of(order.payer, order.seq).is_some()).unwrap()
}

/// The node has only this charter, and drops whatever it cannot parse under it.
fn keep_behind(exchange: &mut Exchange, node: Address, old: &Charter) {
    let (today, old) = (std::mem::replace(&mut exchange.charter, old.clone()), old.clone());
    exchange.adopt(today.clone(), &[node]);
    exchange.lose(move |_, to, it| to == node && Message::from_bytes(&it.to_bytes(&today), &old).is_err());
}

/// A week ago Ben was paid 500 by Eve, with this certificate, and 300 by Ann.
fn paid_by_the_newcomer(exchange: &mut Exchange, eve: MemberId) -> Certificate {
    let pay = |seq, payee, sum| Order::plain(eve, seq, Deed::Pay { payee, amount: amount(sum) });
    let paid = certify_as_eve(exchange, pay(0, BEN, 500));
    show(exchange, BEN, &paid);
    certify_as_eve(exchange, pay(1, CAT, 1));
    trade(exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    paid
}

#[test]
fn a_till_with_an_older_charter_counts_a_newcomers_payment_once() {
    let (mut exchange, eve, founding) = with_a_newcomer();
    let paid = paid_by_the_newcomer(&mut exchange, eve);
    keep_behind(&mut exchange, handset(BEN), &founding);
    exchange.restart_from(handset(BEN), Disk::new());
    exchange.wait_s(1800);
    assert!(checked_balance(&mut exchange, BEN).is_none_or(|it| it == 800));
    let asks_for_amendments = exchange.with_wallet(BEN, |wallet, _| wallet.take_want_of_amendment());
    exchange.heal();
    exchange.adopt(exchange.charter.clone(), &[]);
    show(&mut exchange, BEN, &paid);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(DAY_S);
    assert_eq!(checked_balance(&mut exchange, BEN), Some(800), "it was counted twice");
    assert!(asks_for_amendments);
}

#[test]
fn a_base_whose_cut_an_earlier_release_cut_short_is_fetched_again() {
    for is_counted_twice in [true, false] {
        let (mut exchange, eve, _) = with_a_newcomer();
        let paid = paid_by_the_newcomer(&mut exchange, eve);
        exchange.restart_from(handset(BEN), Disk::new());
        exchange.wait_s(1800);
        if is_counted_twice {
            show(&mut exchange, BEN, &paid);
        }
        restart_with_old_bases(&mut exchange, BEN, |cut: &mut BTreeMap<_, _>| _ = cut.remove(&eve));
        assert_eq!(exchange.balance(BEN), if is_counted_twice { 1300 } else { 800 });
        for _ in 0..1800 {
            assert!(checked_balance(&mut exchange, BEN).is_none_or(|it| it == 800));
            exchange.wait_s(1);
        }
        show(&mut exchange, BEN, &paid);
        assert_eq!(checked_balance(&mut exchange, BEN), Some(800));
    }
}

#[test]
fn a_till_that_has_archived_past_a_bypass_takes_the_wards_base() {
    let (mut exchange, _) = pay_after(|exchange| _ = deadlock(exchange));
    exchange.heal();
    sell(&mut exchange, 220);
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    assert_eq!(certificates_held(&exchange), 200);
    let backup = exchange.copy_disk(VENDOR);
    trade(&mut exchange, CAT, VENDOR);
    exchange.wait_s(WEEK_S);

    exchange.restart_from(handset(VENDOR), backup);
    exchange.notices.clear();
    for _ in 0..3600 {
        assert!(exchange.balance(VENDOR) >= 221);
        assert!(checked_balance(&mut exchange, VENDOR).is_none_or(|it| it == 521));
        exchange.wait_s(1);
    }
    exchange.pay(CAT, VENDOR, 9);
    exchange.wait_s(60);
    assert_eq!(checked_balance(&mut exchange, VENDOR), Some(530));
    assert!(exchange.takings(VENDOR).iter().all(|it| it.payer == CAT), "an archived taking passed for new");
}

#[test]
fn a_wiped_witness_that_is_sent_totals_before_the_amendments_skips_no_newcomers_takings() {
    let mut exchange = stewards_word::exchange();
    let (founding, witness) = (exchange.charter.clone(), exchange.witnesses(VENDOR)[0]);
    let (newcomer, _) = admit(&mut exchange, VENDOR);
    exchange.pay(ANN, newcomer, 70);
    exchange.pay(BEN, VENDOR, 5);
    exchange.wait_s(DAY_S);
    let credits = |exchange: &Exchange| CREDITS.load::<Vec<_>>(&exchange.disks[&witness]).unwrap();
    let before = credits(&exchange);
    keep_behind(&mut exchange, witness, &founding);
    exchange.restart_from(witness, Disk::new());
    exchange.wait_s(6 * 3600);
    exchange.heal();
    exchange.adopt(exchange.charter.clone(), &[]);
    exchange.wait_s(DAY_S);
    assert_eq!((before.len(), credits(&exchange)), (2, before));
}

//! Sets of payments that sixteen bits cannot tell apart, and the disks of releases that kept no more.

use std::collections::BTreeMap;

use harrow_base::disk::{Disk, Table};
use harrow_charter::{MemberId, QUORUM, WardId};
use harrow_ledger::papers::{BroughtForward, ClosedBooks, Endorsed, Total};
use harrow_payments::message::Message;

use super::checked_balance;
use crate::checkpoints::sign;
use crate::closing_the_books::{DAY_S, WEEK_S, assert_can_spend, closed, put_row, trade};
use crate::exchange::*;
use crate::kinds::{answers_check, is_notice, is_page};

/// The cut, the total, whether that has a digest, and the signed paper.
type Base = (BTreeMap<MemberId, u32>, Total, bool, Option<(Endorsed<BroughtForward>, Vec<u8>)>);
const BASES: Table<(MemberId, WardId), Base> = Table::new(0x46);
pub const CREDITS: Table<(WardId, MemberId, WardId), (i128, Total)> = Table::new(0x19);

fn shortened(total: Total) -> Total {
    Total { digest: total.digest & 0xffff, ..total }
}

/// The member's handset starts with its bases as they are after an upgrade from 0.4.
pub fn restart_with_old_bases(
    exchange: &mut Exchange,
    member: MemberId,
    alter: impl Fn(&mut BTreeMap<MemberId, u32>),
) {
    for (key, (mut cut, total, ..)) in BASES.load::<Vec<_>>(&exchange.copy_disk(member)).unwrap() {
        alter(&mut cut);
        put_row(exchange, handset(member), BASES, &key, &(cut, shortened(total), false, None));
    }
}

/// Ann has paid the vendor 330 under 0.4. Her ward's checkpoint counts all but the last few.
fn just_upgraded() -> Exchange {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, VENDOR);
    exchange.wait_s(DAY_S);
    exchange.pay(ANN, VENDOR, 30);
    exchange.wait_s(DAY_S);
    let (witnesses, ward) = (exchange.witnesses(ANN), exchange.charter.member(ANN).ward);
    let mut totals = closed(&exchange, witnesses[0]).unwrap().totals().clone();
    totals.paid.values_mut().for_each(|it| *it = shortened(*it));
    let mut books = ClosedBooks::unsigned(ward, totals);
    sign(&exchange, &mut books.checkpoint, &witnesses[..QUORUM]);
    witnesses.into_iter().for_each(|it| put_row(&mut exchange, it, Table::new(0x13), &ward, &books));
    for witness in exchange.witnesses(VENDOR) {
        for (key, (floor, total)) in CREDITS.load::<Vec<_>>(&exchange.disks[&witness]).unwrap() {
            put_row(&mut exchange, witness, CREDITS, &key, &(floor, shortened(total)));
        }
    }
    exchange.wait_s(600);
    restart_with_old_bases(&mut exchange, VENDOR, |_| ());
    exchange
}

/// Nothing more is asked or told about the vendor's takings, however many checkpoints follow.
fn assert_comes_to_rest(mut exchange: Exchange) {
    assert_eq!(checked_balance(&mut exchange, VENDOR), Some(330));
    trade(&mut exchange, BEN, VENDOR);
    exchange.wait_s(WEEK_S);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3600);
    exchange.said.clear();
    exchange.wait_s(3 * DAY_S);
    assert!(!exchange.said.iter().any(|(.., it)| is_notice(it) || matches!(it, Message::Listed { .. })));
    assert_can_spend(&mut exchange, VENDOR, 630);
}

#[test]
fn an_upgraded_till_is_checked_with_no_need_to_fetch_its_base() {
    let mut exchange = just_upgraded();
    exchange.said.clear();
    exchange.wait_s(DAY_S);
    assert!(!exchange.said.iter().any(|(.., it)| is_page(it)));
    assert_comes_to_rest(exchange);
}

#[test]
fn a_blank_till_is_checked_against_the_checkpoint_of_an_earlier_release() {
    let mut exchange = just_upgraded();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(DAY_S);
    assert_comes_to_rest(exchange);
}

/// Whether, with so many takings of 10 from Ann and then from Cat, sixteen bits would let a run pass for one that is missing.
fn do_clash(&(old, new): &(u32, u32)) -> bool {
    let of = |payer, seq| Total::of(payer, seq, amount(10));
    let held = Vec::from_iter((0..old).map(|it| of(ANN, it)).chain((0..new).map(|it| of(CAT, it))));
    let beyond = held[old as usize..].iter().copied().sum::<Total>() - of(ANN, old);
    held.windows(new as usize - 1).any(|run| shortened(run.iter().copied().sum()) == shortened(beyond))
}

fn first_clash() -> (u32, u32) {
    (3..).flat_map(|all| (1..all - 1).map(move |old| (old, all - old))).find(do_clash).unwrap()
}

/// Ben's backup has so many takings, and lacks one more. `restart` starts his handset once that is back on its disk, and he
/// then takes so many new ones.
fn assert_no_false_balance((old, new): (u32, u32), restart: fn(&mut Exchange)) {
    let mut exchange = Exchange::new();
    let sell = |exchange: &mut Exchange, payer, count| {
        for _ in 0..count {
            exchange.pay(payer, BEN, 10);
            exchange.wait_s(30);
        }
    };
    exchange.pay(BEN, DAN, 1);
    sell(&mut exchange, ANN, old);
    exchange.wait_s(600);
    let backup = exchange.copy_disk(BEN);
    sell(&mut exchange, ANN, 1);
    exchange.wait_s(600);

    // One check is answered, and the backfill waits, as it does for busy relays.
    let mut answers = 0;
    exchange.lose(move |_, to, it| {
        answers += u32::from(to == handset(BEN) && answers_check(it));
        matches!(it, Message::Listed { .. }) || is_notice(it) || answers > 1 && answers_check(it)
    });
    exchange.disks.insert(handset(BEN), backup);
    restart(&mut exchange);
    exchange.wait_until_said(answers_check);
    sell(&mut exchange, CAT, new);
    exchange.wait_s(120);
    let (truth, shown) = (exchange.audit().balances[&BEN], checked_balance(&mut exchange, BEN));
    assert!(
        shown.is_none_or(|it| it == truth),
        "{shown:?} for {truth}, with {old} old and {new} new takings"
    );
}

#[test]
fn a_restored_stall_that_goes_on_selling_is_not_checked_while_it_lacks_a_taking() {
    assert_no_false_balance(first_clash(), |exchange| exchange.switch_on(handset(BEN)));
}

#[test]
fn new_takings_do_not_stand_in_for_missed_ones_on_a_disk_that_lacks_its_digest() {
    assert_no_false_balance((1, 1), |exchange| restart_with_old_bases(exchange, BEN, |_| ()));
}

//! A sale of an earlier release says after the upgrade what it said before, and can still be paid.

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_daemon::format::{STEPS, upgrade};
use harrow_ledger::papers::{Deed, Order, Stamp};
use harrow_ledger::wallet::Held;
use harrow_node::pairing::{SALES, Till};
use harrow_node::{LinkedOrder, Memo, PaidFor, SaleNumber, Taking, Tick};
use serde::{Deserialize, Serialize};

const STALL: MemberId = MemberId(0);
const ADA: MemberId = MemberId(1);
const KEY: (MemberId, MemberId, u32) = (STALL, ADA, 0);
const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);
const LINKS: Table<(MemberId, MemberId, u32), LinkedOrder> = Table::new(0x26);

/// As format 15 has it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Memory {
    Whole,
    InDoubt,
    Unchecked(Time),
    Lacking(Time, u32),
    ByStamps(Time, Option<u32>),
    Alone,
    FirstTry,
}

#[derive(Debug, PartialEq)]
enum Said {
    Paid,
    Received,
    CannotTell,
    Unpaid,
}

/// A payment that is stamped at second 80, and its link, come at this tick.
fn pay(disk: &mut Disk, number: u16, tick: u64, is_recovered: bool) {
    let (amount, at, mut writes) = (450.try_into().unwrap(), Time::from_secs(90), Writes::default());
    let taking = Taking {
        payer: ADA,
        seq: 0,
        payee: STALL,
        amount,
        signers: vec![],
        certificate: vec![],
        received_at: at,
    };
    let (arrived, sale) = (Tick(tick), SaleNumber(number.into()));
    let held =
        Held { taking, stamp: Stamp(10), arrived, received_on: at, is_recovered, may_be_refunded: false };
    let paid_for = if sale.is_borne() { PaidFor::Sale(sale) } else { PaidFor::Anything };
    let order = Order { paid_for, ..Order::plain(ADA, 0, Deed::Pay { payee: STALL, amount }) };
    let memo = Memo { paid_for: PaidFor::Sale(sale), note: "thanks".into() };
    TAKINGS.put(&mut writes, &KEY, &held);
    LINKS.put(&mut writes, &KEY, &LinkedOrder { order, memo, heard: arrived, certified: Some(arrived) });
    writes.apply_to(disk);
}

/// The sale is opened at tick 10, and the till is upgraded at tick 50.
fn said(memory: Memory, paid_at: Option<u64>, is_recovered: bool) -> Said {
    let is_tagged = matches!(memory, Memory::InDoubt | Memory::Alone | Memory::FirstTry);
    let (number, mut disk, mut writes) = (7 | u16::from(is_tagged) << 15, Disk::new(), Writes::default());
    let terms =
        (RequestId(1), number, STALL, Amount::try_from(450).unwrap(), None::<MemberId>, String::new());
    let rest = (Time::ZERO, None::<Time>, None::<Time>, None::<String>);
    Table::new(0x60).put(&mut writes, &RequestId(1), &(terms, Tick(10), memory, rest));
    Table::new(0x28).put(&mut writes, &STALL, &Tick(50));
    writes.apply_to(&mut disk);
    paid_at.filter(|&tick| tick < 50).inspect(|&tick| pay(&mut disk, number, tick, is_recovered));
    let mut disk = upgrade(disk, 15, STEPS).unwrap();
    paid_at.filter(|&tick| tick >= 50).inspect(|&tick| pay(&mut disk, number, tick, is_recovered));

    let sales = SALES.load::<Vec<_>>(&disk).unwrap().into_iter().map(|(_, sale)| sale).collect();
    let (takings, links) = (TAKINGS.load::<Vec<_>>(&disk).unwrap(), LINKS.load::<Vec<_>>(&disk).unwrap());
    let (takings, links) = (Vec::from_iter(takings.iter().map(|it| &it.1)), links.iter().map(|it| &it.1));
    let till = Till::pair(sales, &takings, links.collect(), (Vec::new(), &|_| false), |_, _| true);
    assert!(till.paid.iter().all(|paid| paid.payers_note == "thanks"));
    match till.unpaid.first() {
        Some(unpaid) if unpaid.may_be_paid => Said::CannotTell,
        Some(_) => Said::Unpaid,
        None if till.paid[0].is_only_received => Said::Received,
        None => Said::Paid,
    }
}

#[test]
fn each_sale_keeps_its_verdict() {
    let [before, after] = [40, 85].map(Time::from_secs);
    for (memory, is_recovered, verdict) in [
        (Memory::Whole, true, Said::Paid),
        (Memory::Unchecked(before), true, Said::Paid),
        (Memory::Unchecked(after), false, Said::Paid),
        (Memory::Unchecked(after), true, Said::CannotTell),
        (Memory::Lacking(before, 9), true, Said::Paid),
        (Memory::Lacking(before, 10), false, Said::CannotTell),
        (Memory::ByStamps(before, None), true, Said::Received),
        (Memory::ByStamps(after, None), true, Said::CannotTell),
        (Memory::ByStamps(before, Some(10)), false, Said::CannotTell),
        (Memory::InDoubt, true, Said::Paid),
        (Memory::Alone, false, Said::Paid),
        (Memory::FirstTry, false, Said::Paid),
    ] {
        assert_eq!(said(memory, Some(20), is_recovered), verdict, "{memory:?}");
        assert_eq!([None, Some(5)].map(|at| said(memory, at, is_recovered)), [Said::Unpaid, Said::Unpaid]);
    }
}

#[test]
fn one_that_was_open_is_paid_by_an_order_with_its_tag_and_only_received_if_it_has_none() {
    let said_later = |memory| said(memory, Some(50), false);
    assert_eq!([Memory::InDoubt, Memory::Alone].map(said_later), [Said::Paid, Said::Paid]);
    assert_eq!(said_later(Memory::Whole), Said::Received);
}

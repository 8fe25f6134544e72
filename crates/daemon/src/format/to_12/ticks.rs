//! From format 12 on, a till orders its sales, links and takings by ticks, where it had the clock's times.
//! Each time becomes the tick of the same number, so every sale stays as paid or unpaid as it was.

use std::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_node::{LinkedOrder, SaleNumber, Taking, Tick};

/// By payee, payer and number.
type Key = (MemberId, MemberId, u32);
/// A sale's id, number, seller, price, customer and note.
type Terms = (RequestId, SaleNumber, MemberId, Amount, Option<MemberId>, String);

/// With its stamp, when it was taken to be certified, and whether it was recovered.
const OLD_TAKINGS: Table<Key, (Taking, u32, Time, bool)> = Table::new(0x23);
/// With its stamp, tick and date, whether it was recovered, and whether it may be refunded already.
const TAKINGS: Table<Key, (Taking, u32, Tick, Time, bool, bool)> = Table::new(0x23);
/// A time is written as a tick is, so these read the same in both formats.
const LINKS: Table<Key, LinkedOrder> = Table::new(0x26);
/// The time before which the account made payments that the handset has no record of.
const FORGOTTEN: Table<MemberId, Time> = Table::new(0x27);
/// Whether those may have been to anyone, and two lists that begin empty.
const SUSPICIONS: Table<MemberId, (bool, Vec<()>, Vec<()>)> = Table::new(0x27);
const TICKS: Table<MemberId, Tick> = Table::new(0x28);
/// With when the till had started, and when it was opened and cancelled.
const OLD_SALES: Table<RequestId, (Terms, Time, Time, Option<Time>)> = Table::new(0x60);
/// With its tick, and a zero for a till whose memory was whole, in place of the first.
const SALES: Table<RequestId, (Terms, Tick, u8, Time, Option<Time>)> = Table::new(0x60);

pub fn rewrite(disk: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, mut next) = (Writes::default(), BTreeMap::<_, Tick>::new());
    let mut tick = |member, micros: u64| {
        let next = next.entry(member).or_default();
        *next = Tick(next.0.max(micros.saturating_add(1)));
        Tick(micros)
    };

    let forgotten: BTreeMap<_, _> = FORGOTTEN.load(disk)?;
    forgotten.keys().for_each(|member| SUSPICIONS.put(&mut writes, member, &(true, Vec::new(), Vec::new())));
    let mut arrivals = BTreeMap::new();
    for (key, (taking, stamp, certified_at, is_recovered)) in OLD_TAKINGS.load::<Vec<_>>(disk)? {
        let may_be_refunded = forgotten.get(&taking.payee).is_some_and(|&before| certified_at < before);
        let (arrived, date) = (tick(taking.payee, taking.received_at.as_micros()), taking.received_at);
        arrivals.insert(key, arrived);
        TAKINGS.put(&mut writes, &key, &(taking, stamp, arrived, date, is_recovered, may_be_refunded));
    }
    let mut starts = BTreeMap::new();
    for (id, (terms, started_at, opened_at, cancelled_at)) in OLD_SALES.load::<Vec<_>>(disk)? {
        let (_, number, seller, ..) = terms;
        starts.insert(number, Tick(started_at.as_micros()));
        let opened = tick(seller, opened_at.as_micros());
        SALES.put(&mut writes, &id, &(terms, opened, 0, opened_at, cancelled_at));
    }
    for (key, mut linked) in LINKS.load::<Vec<_>>(disk)? {
        tick(key.0, linked.heard.0);
        // One that was dated before its sale's till had started keeps that date, and so still does not pay it.
        let start = linked.memo.paid_for.sale().and_then(|number| starts.get(&number).copied());
        if linked.certified.is_some() && linked.certified >= start {
            linked.certified = arrivals.get(&key).copied();
            LINKS.put(&mut writes, &key, &linked);
        }
    }
    next.iter().for_each(|(member, next)| TICKS.put(&mut writes, member, next));
    writes.apply_to(disk);
    Ok(())
}

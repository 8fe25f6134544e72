//! From format 12 on, a till orders its sales, links and takings by ticks, where it had the clock's times.
//! Each time becomes the tick of the same number, so every sale stays as paid or unpaid as it was.

use std::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId, RelayId};
use serde::{Deserialize, Serialize};

type Tick = u64;
type SaleNumber = u16;
/// Its payer, number, payee, amount, signers, certificate and arrival.
type Taking = (MemberId, u32, MemberId, Amount, Vec<RelayId>, Vec<u8>, Time);
/// A payment's payer and number, its deed's variant, payee and amount, its mark, and whether all before it are receipted.
type Order = (MemberId, u32, (u8, MemberId, Amount), Option<(u32, bool)>, bool);

#[derive(Serialize, Deserialize)]
struct LinkedOrder {
    order: Order,
    paid_for: PaidFor,
    note: String,
    heard: Tick,
    certified: Option<Tick>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum PaidFor {
    Anything,
    Sale(SaleNumber),
    Refund(u32),
}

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
        *next = micros.saturating_add(1).max(*next);
        micros
    };

    let forgotten: BTreeMap<_, _> = FORGOTTEN.load(disk)?;
    forgotten.keys().for_each(|member| SUSPICIONS.put(&mut writes, member, &(true, Vec::new(), Vec::new())));
    let mut arrivals = BTreeMap::new();
    for (key, (taking, stamp, certified_at, is_recovered)) in OLD_TAKINGS.load::<Vec<_>>(disk)? {
        let (_, _, payee, .., date) = taking;
        let may_be_refunded = forgotten.get(&payee).is_some_and(|&before| certified_at < before);
        let arrived = tick(payee, date.as_micros());
        arrivals.insert(key, arrived);
        TAKINGS.put(&mut writes, &key, &(taking, stamp, arrived, date, is_recovered, may_be_refunded));
    }
    let mut starts = BTreeMap::new();
    for (id, (terms, started_at, opened_at, cancelled_at)) in OLD_SALES.load::<Vec<_>>(disk)? {
        let (_, number, seller, ..) = terms;
        starts.insert(PaidFor::Sale(number), started_at.as_micros());
        let opened = tick(seller, opened_at.as_micros());
        SALES.put(&mut writes, &id, &(terms, opened, 0, opened_at, cancelled_at));
    }
    for (key, mut linked) in LINKS.load::<Vec<_>>(disk)? {
        tick(key.0, linked.heard);
        // One that was dated before its sale's till had started keeps that date, and so still does not pay it.
        let start = starts.get(&linked.paid_for).copied();
        if linked.certified.is_some() && linked.certified >= start {
            linked.certified = arrivals.get(&key).copied();
            LINKS.put(&mut writes, &key, &linked);
        }
    }
    next.iter().for_each(|(member, next)| TICKS.put(&mut writes, member, next));
    writes.apply_to(disk);
    Ok(())
}

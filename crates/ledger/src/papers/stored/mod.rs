//! The bytes of a certificate in a till, in the API and in a saved receipt. `docs/certificates.md` specifies them.
//!
//! **This encoding is frozen**, since members keep these bytes for good and other programs read them. It calls nothing in
//! the codec for the air, `Wire`. That borrows from here, and can be changed by giving it code of its own.

mod columns;
mod orders;
mod row;
mod totals;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::signature::Signature;
use harrow_charter::{Charter, MemberId, SEATS, WardId};

pub(super) use self::columns::Columns;
pub(super) use self::orders::{emit_amount, parse_amount};
pub(super) use self::row::OrderRow;
use super::{Batch, Certificate, Objections, Order, SignedOrder, Stamp, Tally, listed};
use crate::rules::Objection;

const OBJECTIONS: [Objection; 4] =
    [Objection::Settled, Objection::Behind, Objection::Funds, Objection::Locked];

impl Certificate {
    pub fn to_stored(&self, charter: &Charter) -> Vec<u8> {
        let mut to = Writer::new();
        emit_batch(&self.batch, &mut to, charter);
        emit_tally(&self.tally, &mut to);
        to.finish()
    }

    pub fn from_stored(bytes: &[u8], charter: &Charter) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        let certificate = Self { batch: parse_batch(&mut from, charter)?, tally: parse_tally(&mut from)? };
        from.finish().map(|()| certificate)
    }
}

fn emit_batch(batch: &Batch, to: &mut Writer, charter: &Charter) {
    let gaps = gaps(batch, charter);
    let columns = Columns::fit(&batch.orders, &gaps, charter);
    emit_heading(batch, columns, to);
    for (order, gap) in batch.orders.iter().zip(gaps) {
        to.ladder(gap, columns.gap);
        order.emit_after_payer(to, columns, charter);
    }
}

fn parse_batch(from: &mut Reader, charter: &Charter) -> Result<Batch, Malformed> {
    parse_batch_with(from, charter, |from, members, columns, _| {
        let payer = parse_payer(from, members, columns)?;
        Order::parse_after_payer(from, payer, columns, charter)
    })
}

pub(super) fn emit_heading(batch: &Batch, columns: Columns, to: &mut Writer) {
    to.number(batch.ward.0.into(), 2);
    to.number(batch.stamp.0.into(), 20);
    to.number(batch.round.into(), 0);
    to.number(batch.orders.len() as u64 - 1, 2);
    columns.emit(to);
}

/// `parse_order` is given the ward's list from the last payer on, and the last order.
pub(super) fn parse_batch_with(
    from: &mut Reader,
    charter: &Charter,
    parse_order: impl Fn(&mut Reader, &mut &[MemberId], Columns, Option<&Order>) -> Result<Order, Malformed>,
) -> Result<Batch, Malformed> {
    let (ward, stamp, round) =
        (WardId::at(listed(from.small(2)?, charter.wards.len())?), Stamp(from.small(20)?), from.small(0)?);
    let count = listed(from.small(2)?, Batch::ORDERS_MAX)? + 1;
    let columns = Columns::parse(from, charter)?;
    let mut members = &charter.ward(ward).members[..];
    let mut orders = Vec::with_capacity(count);
    for _ in 0..count {
        orders.push(parse_order(from, &mut members, columns, orders.last())?);
    }
    let batch = Batch { ward, stamp, round, orders };
    let is_chain = |chain: &[Order]| {
        chain.len() <= 1 + SignedOrder::AHEAD_MAX && chain.is_sorted_by(|before, after| after.follows(before))
    };
    if batch.chains().all(is_chain) { Ok(batch) } else { Err(Malformed) }
}

pub(super) fn parse_payer(
    from: &mut Reader,
    members: &mut &[MemberId],
    columns: Columns,
) -> Result<MemberId, Malformed> {
    *members = members.get(from.ladder(columns.gap)?..).ok_or(Malformed)?;
    members.first().copied().ok_or(Malformed)
}

/// How far down the ward's list each payer is from the one before.
pub(super) fn gaps(batch: &Batch, charter: &Charter) -> Vec<u64> {
    let members = &charter.ward(batch.ward).members;
    let mut first = 0;
    let gap = |order: &Order| {
        let gap = members[first..].binary_search(&order.payer).expect("payers are of the ward, and in order");
        first += gap;
        gap as u64
    };
    batch.orders.iter().map(gap).collect()
}

fn emit_tally(tally: &Tally, to: &mut Writer) {
    emit_tally_with(tally, to, |to, place, _| to.number(place.into(), 3));
}

/// `emit_place` is also given the place after that of the vote's last objection.
pub(super) fn emit_tally_with(tally: &Tally, to: &mut Writer, emit_place: impl Fn(&mut Writer, u8, u8)) {
    (0..SEATS).for_each(|seat| to.flag(tally.votes.contains_key(&seat)));
    // Witnesses nearly always agree, so each vote is written only where it differs from the one before.
    let mut before = &Objections::new();
    for objections in tally.votes.values() {
        to.flag(objections != before);
        if objections != core::mem::replace(&mut before, objections) {
            to.number(objections.len() as u64, 0);
            let mut next = 0;
            for (&place, &objection) in objections {
                emit_place(to, place, core::mem::replace(&mut next, place.saturating_add(1)));
                to.index(objection as usize, OBJECTIONS.len());
            }
        }
    }
    to.bytes(&tally.signature.0);
}

fn parse_tally(from: &mut Reader) -> Result<Tally, Malformed> {
    parse_tally_with(from, |from, _| from.number(3))
}

pub(super) fn parse_tally_with(
    from: &mut Reader,
    parse_place: impl Fn(&mut Reader, u64) -> Result<u64, Malformed>,
) -> Result<Tally, Malformed> {
    let (mut votes, mut objections) = (BTreeMap::new(), Objections::new());
    let has_voted = (0..SEATS).map(|_| from.flag()).collect::<Result<Vec<_>, _>>()?;
    for seat in (0..SEATS).filter(|&seat| has_voted[seat]) {
        if from.flag()? {
            let (count, mut next) = (from.number(0)?, 0);
            let objection = |_| {
                let place = u8::try_from(parse_place(from, next)?).map_err(|_| Malformed)?;
                next = listed(place.into(), Batch::ORDERS_MAX)? as u64 + 1;
                Ok((place, OBJECTIONS[from.index(OBJECTIONS.len())?]))
            };
            objections = (0..count).map(objection).collect::<Result<_, _>>()?;
        }
        votes.insert(seat, objections.clone());
    }
    Ok(Tally { votes, signature: Signature(from.array()?) })
}

//! The numbers of a batch's sales on the air, each part in a column of its own. At a market they take about two bits an order.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer, ladder_bits, number_bits};
use harrow_charter::Amount;

use super::{Hour, Leased, SaleNumber, Stamp};

/// The kinds of entry, the commonest first. A leased number has the class of its order's sum, unless that is a part or has a tip.
const LEASED: u32 = 0;
const NO_SALE: u32 = 1;
const DRAWN: u32 = 2;
const LEASED_WITH_CLASS: u32 = 3;

/// How a column is written: as nothing, as a list of the entries that are not 0, or in a ladder code of one of eight orders.
const ZEROS: u32 = 0;
const SPARSE: u32 = 1;
const LADDERS: core::ops::Range<u32> = 2..10;
const GAP_ORDER: u32 = 2;

/// For each payment, its sum and any [unique](SaleNumber::is_unique) number that it bears.
pub fn emit(payments: &[(Amount, Option<SaleNumber>)], stamp: Stamp, to: &mut Writer) {
    let has_sales = payments.iter().any(|(_, sale)| sale.is_some());
    to.flag(has_sales);
    if !has_sales {
        return;
    }
    let kind = |&(sum, sale): &(Amount, Option<SaleNumber>)| match sale.map(SaleNumber::leased) {
        None => NO_SALE,
        Some(None) => DRAWN,
        Some(Some(it)) if it.class == Leased::class_of(sum) => LEASED,
        Some(Some(_)) => LEASED_WITH_CLASS,
    };
    emit_column(payments.iter().map(kind), to);
    let leased = Vec::from_iter(payments.iter().filter_map(|(_, sale)| sale.as_ref()?.leased()));
    let mut hours = Vec::from_iter(leased.iter().map(|it| it.hour));
    hours.sort_unstable();
    if let Some(&median) = hours.get(hours.len() / 2) {
        to.number(zigzag(Leased::hour_of(stamp.time()), median).into(), 0);
        emit_column(leased.iter().map(|it| zigzag(median, it.hour)), to);
        emit_column(leased.iter().map(|it| it.lane), to);
        emit_column(leased.iter().map(|it| it.ordinal), to);
    }
    for payment in payments {
        match (kind(payment), payment.1, payment.1.and_then(SaleNumber::leased)) {
            (DRAWN, Some(sale), _) => to.fixed(sale.0, SaleNumber::DRAWN_BITS),
            (LEASED_WITH_CLASS, _, Some(it)) => to.index(it.class as usize, Leased::CLASSES as usize),
            _ => {}
        }
    }
}

/// The number, if any, of each payment with these sums.
pub fn parse(sums: &[Amount], stamp: Stamp, from: &mut Reader) -> Result<Vec<Option<SaleNumber>>, Malformed> {
    if !from.flag()? {
        return Ok(alloc::vec![None; sums.len()]);
    }
    let kinds = parse_column(sums.len(), from)?;
    let count = kinds.iter().filter(|&&kind| matches!(kind, LEASED | LEASED_WITH_CLASS)).count();
    let (mut median, mut columns) = (0, [const { Vec::new() }; 3]);
    if count > 0 {
        median = unzigzag(Leased::hour_of(stamp.time()), from.small(0)?)?;
        for column in &mut columns {
            *column = parse_column(count, from)?;
        }
    }
    let [hours, lanes, ordinals] = columns;
    let mut rows = hours.into_iter().zip(lanes).zip(ordinals);
    let sale = |(kind, &sum)| {
        let class = match kind {
            NO_SALE => return Ok(None),
            DRAWN => return Ok(Some(SaleNumber::drawn(from.fixed(SaleNumber::DRAWN_BITS)?))),
            LEASED => Leased::class_of(sum),
            LEASED_WITH_CLASS => from.index(Leased::CLASSES as usize)? as u32,
            _ => return Err(Malformed),
        };
        let ((hour, lane), ordinal) = rows.next().ok_or(Malformed)?;
        Leased { hour: unzigzag(median, hour)?, class, ordinal, lane }.number().map(Some).ok_or(Malformed)
    };
    kinds.into_iter().zip(sums).map(sale).collect()
}

/// The hour before `base` is 1, the hour after it 2, and so on.
fn zigzag(base: Hour, hour: Hour) -> u32 {
    2 * base.abs_diff(hour) - u32::from(hour < base)
}

fn unzigzag(base: Hour, code: u32) -> Result<Hour, Malformed> {
    let distance = code.div_ceil(2);
    if code % 2 == 1 { base.checked_sub(distance) } else { base.checked_add(distance) }.ok_or(Malformed)
}

fn emit_column(column: impl Iterator<Item = u32> + Clone, to: &mut Writer) {
    let column = column.map(u64::from);
    // Each with the count of zeros before it, and less one.
    let (mut listed, mut next) = (Vec::new(), 0);
    for (place, value) in (0..).zip(column.clone()).filter(|&(_, value)| value > 0) {
        listed.push((place - core::mem::replace(&mut next, place + 1), value - 1));
    }
    if listed.is_empty() {
        return to.number(ZEROS.into(), 0);
    }
    let count = listed.len() as u64 - 1;
    let bits = |form: u32| -> u32 {
        let entries: u32 = if form == SPARSE {
            let each = listed.iter().map(|&(gap, value)| number_bits(gap, GAP_ORDER) + number_bits(value, 0));
            number_bits(count, 0) + each.sum::<u32>()
        } else {
            column.clone().map(|value| ladder_bits(value, form - LADDERS.start)).sum()
        };
        number_bits(form.into(), 0) + entries
    };
    let (_, form) = LADDERS.map(|form| (bits(form), form)).fold((bits(SPARSE), SPARSE), Ord::min);
    to.number(form.into(), 0);
    if form == SPARSE {
        to.number(count, 0);
        for (gap, value) in listed {
            to.number(gap, GAP_ORDER);
            to.number(value, 0);
        }
    } else {
        column.for_each(|value| to.ladder(value, form - LADDERS.start));
    }
}

fn parse_column(length: usize, from: &mut Reader) -> Result<Vec<u32>, Malformed> {
    let mut column = alloc::vec![0; length];
    match from.small(0)? {
        ZEROS => {}
        SPARSE => {
            let mut rest = column.iter_mut();
            for _ in 0..=from.number(0)? {
                let entry = rest.nth(from.small(GAP_ORDER)?).ok_or(Malformed)?;
                *entry = from.small::<u32>(0)?.checked_add(1).ok_or(Malformed)?;
            }
        }
        form if LADDERS.contains(&form) => {
            for entry in &mut column {
                *entry = from.ladder(form - LADDERS.start)?;
            }
        }
        _ => return Err(Malformed),
    }
    Ok(column)
}

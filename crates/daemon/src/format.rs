//! The format of a node's rows, in its database and in its backups, and the way from each older one.
//!
//! Rows are in postcard, which has no field names, so almost any change to a saved type is a new format.
//! Add a step here that rewrites the old rows. `tests/upgrade.rs` fails until you have.

mod ticks;

use harrow_base::disk::{Damaged, Disk, Writes};

/// Rewrites the rows of one format as the next. It needs its own copy of each old type that it reads.
pub type Step = fn(&mut Disk) -> Result<(), Damaged>;

/// The first leads from format 1 to format 2.
pub const STEPS: &[Step] = &[
    // Format 2 has the same rows. It is the first whose database says what format it is.
    |_| Ok(()),
    mark_relay_as_set_up,
    ticks::step,
    extend_texts,
    harrow_node::make_room_for_prevotes,
    extend_totals,
    extend_payments,
    // The totals gain one more field that may be `None`: a later midnight.
    extend_totals,
    harrow_node::drop_old_horizons,
    extend_sales,
    drop_means,
];

/// From here on, a relay whose disk lacks this mark is taken to have been wiped.
fn mark_relay_as_set_up(rows: &mut Disk) -> Result<(), Damaged> {
    // A relay has only its witnesses' tables and the amendments, and may have no row at all.
    if rows.keys().all(|key| matches!(key.first(), Some(0x10..=0x1f | 0x70))) {
        let mut mark = Writes::default();
        harrow_node::open_seats(&mut mark);
        mark.apply_to(rows);
    }
    Ok(())
}

/// From here on, a row of the outbox ends with whether the text was overtaken, and one of the inbox with its origin if
/// that is known. Postcard writes both `false` and `None` as a zero.
fn extend_texts(rows: &mut Disk) -> Result<(), Damaged> {
    rows.iter_mut()
        .filter(|(key, _)| matches!(key.first(), Some(0x30 | 0x32)))
        .for_each(|(_, row)| row.push(0));
    Ok(())
}

/// From here on, a closing's totals end with the marks of takeovers, or with `None`. They end these tables' rows too.
fn extend_totals(rows: &mut Disk) -> Result<(), Damaged> {
    rows.iter_mut()
        .filter(|(key, _)| matches!(key.first(), Some(0x13 | 0x17 | 0x75)))
        .for_each(|(_, row)| row.push(0));
    Ok(())
}

/// From here on, a payment ends with its date by radio, or with `None`.
fn extend_payments(rows: &mut Disk) -> Result<(), Damaged> {
    rows.iter_mut().filter(|(key, _)| key.first() == Some(&0x20)).for_each(|(_, row)| row.push(0));
    Ok(())
}

/// From here on, so does a sale.
fn extend_sales(rows: &mut Disk) -> Result<(), Damaged> {
    rows.iter_mut().filter(|(key, _)| key.first() == Some(&0x60)).for_each(|(_, row)| row.push(0));
    Ok(())
}

/// From here on, a request that has its means is known to be later than any closing that kept no marks of takeovers.
fn drop_means(rows: &mut Disk) -> Result<(), Damaged> {
    rows.retain(|key, _| key.first() != Some(&0x2a));
    Ok(())
}

/// What this version writes.
pub const FORMAT: u32 = 1 + STEPS.len() as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "a newer Harrow wrote it in format {0}, and this one reads up to format {FORMAT}: \
         install the newer Harrow, and nothing will be lost"
    )]
    Newer(u32),
    #[error("it cannot be upgraded, since {0}: use the Harrow that wrote it, or go on without it")]
    Damaged(Damaged),
}

/// Takes rows of format `from` through those of these steps that they have not had.
pub fn upgrade(mut rows: Disk, from: u32, steps: &[Step]) -> Result<Disk, FormatError> {
    let left = steps.get(from.saturating_sub(1) as usize..).ok_or(FormatError::Newer(from))?;
    left.iter().try_for_each(|step| step(&mut rows)).map_err(FormatError::Damaged)?;
    Ok(rows)
}

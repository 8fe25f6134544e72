//! The step from format 2 to format 12.

mod ticks;

use harrow_base::disk::{Damaged, Disk, Table};

use super::Rewrite;

pub const REWRITES: &[Rewrite] =
    &[mark_relay_as_set_up, ticks::rewrite, harrow_node::make_room_for_prevotes, append_fields];

const SET_UP: Table<(), ()> = Table::new(0x16);

/// The table of each field that format 12 adds at the end of a row.
const APPENDED_FIELDS: [u8; 10] = [
    0x30, // Whether a sent text was overtaken.
    0x32, // A received text's origin.
    0x13, 0x17, 0x75, // The marks of takeovers, in a closing's totals.
    0x13, 0x17, 0x75, // A later midnight, in the same.
    0x20, // A payment's date by radio.
    0x60, // A sale's date by radio.
];

/// From here on, a relay whose disk lacks this mark is taken to have been wiped.
fn mark_relay_as_set_up(rows: &mut Disk) -> Result<(), Damaged> {
    // A relay has only its witnesses' tables and the amendments, and may have no row at all.
    if rows.keys().all(|key| matches!(key.first(), Some(0x10..=0x1f | 0x70))) {
        SET_UP.insert(rows, &(), &());
    }
    Ok(())
}

/// Each begins as `false` or `None`, and postcard writes both as a zero.
fn append_fields(rows: &mut Disk) -> Result<(), Damaged> {
    APPENDED_FIELDS.into_iter().for_each(|table| super::append_to_rows(rows, table, &[0]));
    Ok(())
}

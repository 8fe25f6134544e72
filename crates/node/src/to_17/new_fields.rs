//! Rows that gain an empty field at their end.

use harrow_base::disk::{Damaged, Disk};

/// An urgent call gains the relays' date, and a standing order the sums of its earlier terms.
/// An audit and its period gain what their books rest on.
const TABLES: [u8; 4] = [0xa1, 0x5c, 0x85, 0x8d];
/// No value, or a list of none.
const EMPTY: u8 = 0;

pub fn append(rows: &mut Disk) -> Result<(), Damaged> {
    for table in TABLES {
        let old = rows.take_table(table);
        rows.extend(old.into_iter().map(|(key, row)| (key, [&row[..], &[EMPTY]].concat())));
    }
    Ok(())
}

//! Rows that gain an empty field at their end.

use harrow_base::disk::{Damaged, Disk};

/// An urgent call gains the relays' date, and a standing order the sums of its earlier terms.
const TABLES: [u8; 2] = [0xa1, 0x5c];
/// No value, or a list of none.
const EMPTY: u8 = 0;

pub fn append(rows: &mut Disk) -> Result<(), Damaged> {
    for table in TABLES {
        let old = rows.take_table(table);
        rows.extend(old.into_iter().map(|(key, row)| (key, [&row[..], &[EMPTY]].concat())));
    }
    Ok(())
}

//! An urgent call gains the relays' date, by which it is aged beside the handset's clock.

use harrow_base::disk::{Damaged, Disk};

const CALLS: u8 = 0xa1;
const NO_DATE: u8 = 0;

pub fn leave_undated(rows: &mut Disk) -> Result<(), Damaged> {
    let old = rows.take_table(CALLS);
    rows.extend(old.into_iter().map(|(key, row)| (key, [&row[..], &[NO_DATE]].concat())));
    Ok(())
}

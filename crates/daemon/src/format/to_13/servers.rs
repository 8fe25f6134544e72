//! A sale gains the name of whoever rang it up.

use harrow_base::disk::{Damaged, Disk};

const SALES: u8 = 0x60;
const NONE: u8 = 0;

pub fn add(rows: &mut Disk) -> Result<(), Damaged> {
    crate::format::append_to_rows(rows, SALES, &[NONE]);
    Ok(())
}

//! A sale gains the name of whoever rang it up.

use harrow_base::disk::{Damaged, Disk};

const SALES: u8 = 0x60;
const NONE: u8 = 0;

pub fn add(rows: &mut Disk) -> Result<(), Damaged> {
    rows.range_mut(vec![SALES]..vec![SALES + 1]).for_each(|(_, sale)| sale.push(NONE));
    Ok(())
}

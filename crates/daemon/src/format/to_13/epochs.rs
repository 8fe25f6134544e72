//! An account gains its epoch and the certificate of its last claim.

use harrow_base::disk::{Damaged, Disk};

const ACCOUNTS: u8 = 0x21;
/// The first epoch, and no claim.
const NEW_FIELDS: [u8; 2] = [0, 0];

pub fn add(rows: &mut Disk) -> Result<(), Damaged> {
    crate::format::append_to_rows(rows, ACCOUNTS, &NEW_FIELDS);
    Ok(())
}

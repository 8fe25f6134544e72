//! A handset cannot tell that its disk is old, unless whoever puts a backup back says so.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};

use super::{ACCOUNTS, Account};

/// Marks a backup that is being restored. Its accounts then read before they write, since the witnesses may hold
/// half-done orders that were signed after it was made.
pub fn mark_as_restored(disk: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for (member, account) in ACCOUNTS.load::<Vec<_>>(disk)? {
        ACCOUNTS.put(&mut writes, &member, &Account { must_read_first: true, ..account });
    }
    writes.apply_to(disk);
    Ok(())
}

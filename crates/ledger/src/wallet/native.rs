//! The handset that drew a member's key knows that the account has no past, so it begins with no claim and no check.
//!
//! A member's word that a handset is their first is not enough, since two could be told so. The handset notes each key as
//! it draws it, and uses that note up as it opens the account. Both writes are [marked](crate::continuity), so only one
//! life of one device ever does so.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::PublicKey;

use super::epoch::HeldEpoch;
use super::{Epoch, open_account};
use crate::balance::{Whole, note_whole};
use crate::continuity::{RunTable, run_table};

const UNUSED_KEYS: Table<PublicKey, ()> = run_table(RunTable::UnusedKeys);
/// More than a household draws. Anyone may ask a blank handset for words.
const UNUSED_KEYS_MAX: usize = 32;

/// `disk` must be proven current, or else have lost its run's rows.
pub fn note_drawn_key(key: &PublicKey, disk: &Disk, writes: &mut Writes) -> Result<(), Damaged> {
    let keys = unused_keys(disk)?;
    keys.iter().skip(UNUSED_KEYS_MAX - 1).for_each(|key| UNUSED_KEYS.remove(writes, key));
    UNUSED_KEYS.put(writes, key, &());
    Ok(())
}

/// Sets up a member's first handset, on the same terms.
pub fn open_first(
    member: MemberId,
    key: &PublicKey,
    disk: &Disk,
    writes: &mut Writes,
) -> Result<(), Damaged> {
    open_account(member, writes);
    if unused_keys(disk)?.contains(key) {
        UNUSED_KEYS.remove(writes, key);
        open(member, writes);
    }
    Ok(())
}

/// What that adds for a key that the handset has drawn. A simulation, whose keys come from a seed, calls it directly.
pub fn open(member: MemberId, writes: &mut Writes) {
    HeldEpoch::none(member).begin(writes, Epoch::NATIVE, 0);
    note_whole(member, Some(Whole::Unused), writes);
}

fn unused_keys(disk: &Disk) -> Result<Vec<PublicKey>, Damaged> {
    UNUSED_KEYS.rows(disk).map(|row| Ok(row?.0)).collect()
}

//! Where a backup's wallets go. Each member has one live wallet, and any other is put on a shelf.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::fates::Backup;
use harrow_base::disk::{Damaged, Disk, Fate, try_retain};
use harrow_charter::MemberId;
use harrow_ledger::wallet::restoring::TABLES_BY_REQUEST;
use harrow_payments::wallet::restoring::{self as wallet, Placed};

/// Tells whose each row is that a backup keeps for its [owner](Backup::Owner). It must be shown a disk's rows in their order.
#[derive(Default)]
pub(super) struct Owners {
    /// The payer of each request so far, by its id's bytes.
    requests: BTreeMap<Vec<u8>, MemberId>,
}

impl Owners {
    /// `None` for any other row.
    pub fn of(&mut self, key: &[u8], value: &[u8]) -> Result<Option<MemberId>, Damaged> {
        if Fate::of_row(key).backup != Backup::Owner {
            return Ok(None);
        } else if TABLES_BY_REQUEST[1..].contains(&key[0]) {
            return Ok(self.requests.get(&key[1..]).copied());
        }
        let owner = wallet::owner_of(key, value)?;
        if key[0] == TABLES_BY_REQUEST[0] {
            self.requests.insert(key[1..].into(), owner);
        }
        Ok(Some(owner))
    }
}

/// Takes the wallets that are `wanted` out of a disk.
fn take(disk: &mut Disk, is_wanted: impl Fn(MemberId) -> bool) -> Result<BTreeMap<MemberId, Disk>, Damaged> {
    let (mut owners, mut wallets) = (Owners::default(), BTreeMap::<_, Disk>::new());
    try_retain(disk, |key, value| {
        let owner = owners.of(key, value)?.filter(|&it| Fate::of_row(key).is_wallets() && is_wanted(it));
        owner.into_iter().for_each(|owner| wallets.entry(owner).or_default().insert(key, value));
        Ok(owner.is_none())
    })?;
    Ok(wallets)
}

/// Moves each of the backup's wallets to the disk.
pub(super) fn add(
    disk: &mut Disk,
    backup: &mut Disk,
    may_be_live: bool,
) -> Result<Vec<(MemberId, Placed)>, Damaged> {
    let add_one = |(member, saved): (MemberId, Disk)| {
        let mut live = take(disk, |owner| owner == member)?.remove(&member).unwrap_or_default();
        // Housemates' requests and sales share one set of ids.
        let may_be_live = may_be_live && !saved.keys().any(|key| disk.contains_key(key));
        let placed = wallet::place(member, &mut live, saved, may_be_live, disk)?;
        tracing::info!(member = member.0, ?placed, "a backup's wallet is restored");
        disk.extend(live);
        Ok((member, placed))
    };
    take(backup, |_| true)?.into_iter().map(add_one).collect()
}

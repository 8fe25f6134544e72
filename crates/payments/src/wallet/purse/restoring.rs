//! A handset cannot tell that its disk is old, unless whoever puts a backup back says so.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::restoring::{self, TABLES_BY_REQUEST};

pub use super::day::merging::add_tills;
use super::day::{cursors, keep_bookings};
use crate::wallet::pairing::SALES;
use crate::wallet::sales::TICKS;
use crate::wallet::suspicion::Suspicion;

/// Marks a backup that is being restored, so that its accounts read before they write and its tills are in doubt.
pub fn mark_as_restored(disk: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for member in restoring::mark_accounts(disk, &mut writes)? {
        Suspicion::of_anyone().save(member, &mut writes);
    }
    for (member, next) in TICKS.load::<Vec<_>>(disk)? {
        cursors::begin_again(member, next, disk, &mut writes);
        // A damaged disk is worth keeping without them.
        keep_bookings(member, disk, &mut writes).ok();
    }
    writes.apply_to(disk);
    Ok(())
}

/// The members to whom these rows belong, which must all be the wallet's or the till's. But for the tables that go by
/// request, every key begins with its owner, so a table that is added later needs no mention here.
pub fn owners(rows: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    let mut owners = BTreeSet::new();
    owners.extend(restoring::payers(rows)?);
    owners.extend(SALES.load::<Vec<_>>(rows)?.iter().map(|(_, sale)| sale.seller));
    owners.extend(restoring::takings(rows)?.values().map(|held| held.taking.payee));
    let tables = BTreeSet::from_iter(rows.keys().filter_map(|key| key.first().copied()));
    for table in &tables - &TABLES_BY_REQUEST.into_iter().chain([SALES.prefix]).collect() {
        owners.extend(Table::<MemberId, ()>::new(table).load::<BTreeMap<_, _>>(rows)?.into_keys());
    }
    Ok(owners)
}

//! What crosses from one of a member's disks to another, while neither is running: only certificates.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::MemberId;

use super::payer::ACCOUNTS;
pub use super::payer::again::Shelved;
use super::payments::PAYMENTS;
use super::takings::{ARCHIVES, Held, Labels, TAKINGS};
use crate::rules::Seq;

/// The table of the takings. Its keys are payee, payer and number.
pub const TAKINGS_TABLE: u8 = TAKINGS.prefix;

/// The member to whom the row of a request or a taking belongs. `None` for any other row.
pub fn owner_of(key: &[u8], value: &[u8]) -> Result<Option<MemberId>, Damaged> {
    if let Some(((payee, ..), held)) = TAKINGS.read(key, value)? {
        return if held.taking.payee == payee { Ok(Some(payee)) } else { Err(TAKINGS.damaged()) };
    }
    Ok(PAYMENTS.read(key, value)?.map(|(_, keyed)| keyed.purchase.payer))
}

/// How far the disk had followed the account.
pub fn next_number(member: MemberId, disk: &Disk) -> Result<Seq, Damaged> {
    Ok(ACCOUNTS.load::<BTreeMap<_, _>>(disk)?.get(&member).map_or(0, |account| account.next))
}

/// Whether the disk has dropped certificates, which therefore cannot cross.
pub fn has_archived_any(disk: &Disk) -> bool {
    ARCHIVES.rows(disk).next().is_some()
}

/// Gives a disk those of another's takings that it neither holds nor has archived, oldest first, each with a new `label`.
/// Their payers have had receipts, and will not show them again.
pub fn carry_takings(
    disk: &Disk,
    other: &Disk,
    writes: &mut Writes,
    mut label: impl FnMut(&Held) -> Labels,
) -> Result<(), Damaged> {
    let (mut lacked, archives): (BTreeMap<_, _>, BTreeMap<_, _>) =
        (TAKINGS.load(other)?, ARCHIVES.load(disk)?);
    for row in TAKINGS.rows(disk) {
        lacked.remove(&row?.0);
    }
    lacked.retain(|&(payee, payer, seq), _| !archives.get(&(payee, payer)).is_some_and(|it| it.covers(seq)));
    let mut lacked = Vec::from_iter(lacked.into_values());
    lacked.sort_by_key(|held| (held.arrived, held.received_on));
    for held in lacked {
        let Labels { arrived, received_on, is_recovered, may_be_refunded } = label(&held);
        Held { arrived, received_on, is_recovered, may_be_refunded, ..held }.save(writes);
    }
    Ok(())
}

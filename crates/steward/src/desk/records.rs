//! A desk's audits and notices, which no relay can give back. They come from a backup, or from the last steward.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_charter::Charter;

use super::archive::{self, AUDITS, LAST_TRADES};
use super::books::PERIODS;
use super::notices::{self, ISSUED, UNNOTED};

pub const RECORD_TABLES: [u8; 5] =
    [AUDITS.prefix, PERIODS.prefix, LAST_TRADES.prefix, ISSUED.prefix, UNNOTED.prefix];

/// Adds to a disk those that it lacks.
pub fn add_records(disk: &mut Disk, records: &Disk) -> Result<(), Damaged> {
    archive::add_backup(disk, records)?;
    notices::add_backup(disk, records)
}

/// Whether the charter has every member and relay that they name.
pub fn are_records_listed(records: &Disk, charter: &Charter) -> Result<bool, Damaged> {
    let mut relays = Vec::from_iter(UNNOTED.load::<Vec<_>>(records)?.into_iter().map(|((_, it), ())| it));
    let mut members = Vec::new();
    for (_, audit) in AUDITS.load::<Vec<_>>(records)? {
        let audit = audit.under(charter);
        relays.extend(audit.witnesses.iter().map(|&(_, relay, _)| relay));
        members.extend(audit.payments.iter().flat_map(|it| [it.payer, it.payee]));
        members.extend(audit.balances.into_keys().chain(audit.brought_forward.into_keys()));
    }
    members.extend(PERIODS.load::<Vec<_>>(records)?.iter().flat_map(|(_, period)| period.members()));
    Ok(members.into_iter().all(|it| charter.lists(it))
        && relays.into_iter().all(|it| it.index() < charter.relays.len()))
}

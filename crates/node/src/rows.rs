//! A handset's rows while it is not running: what can be kept of a damaged disk, and what a backup adds to a disk.
//!
//! [`Fate`] says what becomes of each table.

mod wallets;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::fates::{Backup, Loss, Restore, Salvage, Unit};
use harrow_base::disk::{Damaged, Disk, Fate, try_retain};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::crossing::next_number;
use harrow_ledger::wallet::restoring::{tenure, titles_of_old_disk};
use harrow_payments::wallet::restoring as wallet;
pub use harrow_payments::wallet::restoring::{Placed, has_unpaused_order};
use harrow_post::rows as post;
pub use harrow_post::rows::Spare;

use self::wallets::Owners;
use crate::{latest_charter, mark_as_restored};

/// The table of `steward/src/gossip.rs`.
pub const AMENDMENTS: u8 = 0x70;

/// The units of which some table may lack rows.
fn broken_units(broken: &BTreeSet<u8>) -> BTreeSet<Unit> {
    let unit = |&table| match Fate::of(table)?.salvage {
        Salvage::Whole(unit) | Salvage::Mended(unit) => Some(unit),
        Salvage::Rows | Salvage::Never => None,
    };
    broken.iter().filter_map(unit).collect()
}

/// Leaves the rows that a handset can start from. Each of the `broken` tables may lack some.
pub(crate) fn salvage(disk: &mut Disk, broken: &BTreeSet<u8>, is_latest: bool) -> Result<(), Damaged> {
    let units = broken_units(broken);
    let mended = units.contains(&Unit::Wallet).then(|| {
        let wallets = disk.iter().filter(|(key, _)| Fate::of_row(key).is_wallets());
        wallet::salvage(wallets.collect()).unwrap_or_default()
    });
    disk.retain(|key, _| match Fate::of_row(key).salvage {
        Salvage::Whole(unit) | Salvage::Mended(unit @ Unit::Wallet) => !units.contains(&unit),
        Salvage::Mended(_) | Salvage::Rows => true,
        Salvage::Never => false,
    });
    disk.extend(mended.unwrap_or_default());
    if !is_latest || units.contains(&Unit::Texts) {
        post::trim(disk)?;
    }
    if broken.iter().any(|&table| Fate::of(table).is_some_and(|it| it.is_wallets())) {
        wallet::forget_backups(disk);
    }
    // Even the whole of a file's latest commit may be an old copy, and what would show that has gone with the file.
    mark_as_old(disk)
}

/// What a repair may have cost, given the tables that it `found` rows of, those that may lack some, and the rows that it `kept`.
pub fn losses(found: &BTreeSet<u8>, broken: &BTreeSet<u8>, kept: &Disk) -> BTreeSet<Loss> {
    let is_emptied = |&&table: &&u8| kept.iter_from(&[table]).next().is_none_or(|(key, _)| key[0] != table);
    broken.iter().chain(found.iter().filter(is_emptied)).filter_map(|&table| Fate::of(table)?.loss).collect()
}

/// For a disk that has been repaired or copied. It may lack orders, as a backup does, but its member has not chosen it, so it
/// gives way to a later takeover.
pub fn mark_as_old(disk: &mut Disk) -> Result<(), Damaged> {
    let titles = titles_of_old_disk(disk)?;
    mark_as_restored(disk)?;
    titles.apply_to(disk);
    Ok(())
}

/// Picks the rows that a member can have without their housemates: their own texts, wallet, wardens and shelves, and what the
/// steward has signed. It must be shown a disk's rows in their order.
pub struct Sieve(MemberId, post::Sieve, Owners);

impl Sieve {
    pub fn new(member: MemberId) -> Self {
        Self(member, post::Sieve::new(member), Owners::default())
    }

    pub fn picks(&mut self, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        Ok(match Fate::of_row(key).backup {
            // A row that cannot be read must not keep the rest out of a backup.
            Backup::Owner => self.2.of(key, value) == Ok(Some(self.0)),
            Backup::Correspondent => self.1.picks(key, value)?,
            Backup::Everyone => true,
            Backup::Desk | Backup::Never => false,
        })
    }
}

/// Whether some member has used the disk, and none of this household is known to have.
pub fn are_anothers(disk: &Disk, household: &[MemberId]) -> bool {
    let owners = &post::owners(disk).unwrap_or_default() | &payers(disk).unwrap_or_default();
    !owners.is_empty() && !household.iter().any(|own| owners.contains(own))
}

/// The members whose wallets, tills or shelves these rows hold.
fn payers(disk: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    let mut owners = Owners::default();
    disk.iter().filter_map(|(key, value)| owners.of(key, value).transpose()).collect()
}

/// Takes out of a backup all that its makers could have made up in another's name, given the members for whom it
/// `speaks` and the `holder` of the desk. Returns those whose rows it took out.
pub fn keep_vouched(
    backup: &mut Disk,
    speaks: &BTreeSet<MemberId>,
    holder: MemberId,
    charter: &Charter,
    verifier: &dyn Verifier,
) -> Result<BTreeSet<MemberId>, Damaged> {
    let (mut writers, others) = (&post::owners(backup)? - speaks, &payers(backup)? - speaks);
    let mut sieves = Vec::from_iter(speaks.iter().map(|&own| post::Sieve::new(own)));
    let mut owners = Owners::default();
    try_retain(backup, |key, value| match Fate::of_row(key) {
        Fate { backup: Backup::Owner, .. } => {
            Ok(owners.of(key, value)?.is_some_and(|it| speaks.contains(&it)))
        }
        Fate { backup: Backup::Correspondent, .. } => {
            sieves.iter_mut().try_fold(false, |is_kept, it| Ok(it.picks(key, value)? | is_kept))
        }
        Fate { backup: Backup::Everyone, .. } => Ok(true),
        Fate { backup: Backup::Desk, loss, .. } => {
            writers.extend(loss.map(|_| holder).filter(|it| !speaks.contains(it)));
            Ok(speaks.contains(&holder))
        }
        Fate { backup: Backup::Never, .. } => Ok(false),
    })?;
    harrow_steward::keep_genuine_notices(charter, backup, verifier)?;
    Ok(&writers | &others)
}

/// Whether the rows cannot be those of this member's household in this exchange, by their texts or their amendments.
pub fn are_foreign(
    disk: &Disk,
    member: MemberId,
    charter: &Charter,
    verifier: &dyn Verifier,
) -> Result<bool, Damaged> {
    let latest = latest_charter(charter, verifier, [disk]);
    let household = &latest.as_ref().unwrap_or(charter).handset(charter.member(member).handset).members;
    Ok(post::owners(disk)?.iter().any(|owner| !household.contains(owner))
        || harrow_steward::has_foreign_amendments(charter, disk, verifier)?)
}

/// Adds a backup to a disk, which may be empty, and says where each member's wallet has gone. One that `may_be_live` becomes
/// so for each member who has keyed nothing in on the disk.
pub fn add_backup(
    disk: &mut Disk,
    mut backup: Disk,
    may_be_live: bool,
) -> Result<Vec<(MemberId, Placed)>, Damaged> {
    let place = |member| {
        let (tenure, next_seq) = (tenure(member, &backup)?, next_number(member, &backup)?);
        Ok((member, post::Place { may_send: may_be_live, tenure, next_seq }))
    };
    let places = post::owners(&backup)?.into_iter().map(place).collect::<Result<BTreeMap<_, _>, _>>()?;
    let placed = wallets::add(disk, &mut backup, may_be_live)?;
    post::add_backup(disk, &backup, |member| places.get(&member).copied().unwrap_or_default())?;
    let unit_of = |key| match Fate::of_row(key).restore {
        Restore::Whole(unit) => Some(unit),
        _ => None,
    };
    let own_units = BTreeSet::from_iter(disk.keys().filter_map(unit_of));
    harrow_steward::desk::add_records(disk, &backup)?;
    harrow_steward::drop_rivals(&mut backup, disk)?;
    backup.retain(|key, _| match Fate::of_row(key).restore {
        Restore::Rows => true,
        Restore::Whole(unit) => !own_units.contains(&unit),
        Restore::Wallet(_) | Restore::Merged | Restore::Never => false,
    });
    disk.fill_from(backup);
    Ok(placed)
}

#[test]
fn a_lost_handset_does_not_win_the_account_back_by_repairing_its_disk() {
    use harrow_base::disk::{Table, Writes};
    use harrow_charter::Tenancy::{StoodDown, TakingOver};
    use harrow_ledger::wallet::{Passed, Title, open_account};

    let (mut disk, mut writes) = (Disk::new(), Writes::default());
    open_account(MemberId(0), &mut writes);
    writes.apply_to(&mut disk);
    salvage(&mut disk, &BTreeSet::new(), false).unwrap();
    let (_, title) = Table::<MemberId, Title>::new(0x2e).rows(&disk).next().unwrap().unwrap();
    assert_eq!([title, title.after(Passed::Takeover)].map(Title::tenancy), [TakingOver, StoodDown]);
}

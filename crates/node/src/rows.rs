//! A handset's rows while it is not running: what can be kept of a damaged disk, and what a backup adds to a disk.
//!
//! A handset is safe on any disk that it once had, since it cannot tell an old one from the latest. It is not safe
//! on a mixture. So the rows that rest on each other form a unit, which is taken whole from one disk or not at all.

mod wallets;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Shelf, try_retain};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::crossing::next_number;
use harrow_ledger::wallet::restoring::{tenure, titles_of_old_disk};
use harrow_payments::wallet::restoring as wallet;
pub use harrow_payments::wallet::restoring::Placed;
use harrow_post::rows as post;

use self::wallets::Owners;
use crate::{continuity, latest_charter, mark_as_restored};

/// The table of `steward/src/gossip.rs`.
pub const AMENDMENTS: u8 = 0x70;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unit {
    /// The wallet, and the till's sales.
    Money,
    /// Other disks' wallets and tills. Nothing is run on them, so each row stands alone.
    Shelves,
    /// What a desk has heard from the relays, and the changes that it has yet to get decided.
    Desk,
    /// A desk's audits, and its members' last trades. Each row stands alone.
    Audits,
    /// A desk's notices, and the relays that have yet to note them.
    Issued,
    /// They have rules of their own.
    Texts,
    /// The steward's notices and the log of amendments.
    Signed,
    /// The bulletin, urgent calls and wardens. Each row stands alone, and none is taken from a backup.
    Neighbours,
    /// What only this very disk's next run may use.
    Run,
}

impl Unit {
    fn of(table: u8) -> Self {
        match table {
            0x30..=0x3f => Self::Texts,
            AMENDMENTS | 0x71 => Self::Signed,
            _ if continuity::TABLES.contains(&table) => Self::Run,
            _ if table == harrow_bulletin::TABLE || harrow_calls::TABLES.contains(&table) => Self::Neighbours,
            0x72 | 0x7c => Self::Issued,
            0x85 | 0x86 | 0x8d => Self::Audits,
            _ if Shelf::TABLES.contains(&table) => Self::Shelves,
            0x73.. => Self::Desk,
            _ => Self::Money,
        }
    }

    fn holds(self, key: &[u8]) -> bool {
        key.first().is_some_and(|&table| Self::of(table) == self)
    }
}

/// Leaves the rows that a handset can start from. Each of the `broken` tables may lack some.
pub(crate) fn salvage(disk: &mut Disk, broken: &BTreeSet<u8>, is_latest: bool) -> Result<(), Damaged> {
    let is_broken = |unit| broken.iter().any(|&table| Unit::of(table) == unit);
    if is_broken(Unit::Money) {
        let kept = wallet::salvage(disk.iter().filter(|(key, _)| Unit::Money.holds(key)).collect());
        disk.retain(|key, _| !Unit::Money.holds(key));
        disk.extend(kept.unwrap_or_default());
    }
    disk.retain(|key, _| !Unit::Run.holds(key));
    for unit in [Unit::Desk, Unit::Issued].into_iter().filter(|&unit| is_broken(unit)) {
        disk.retain(|key, _| !unit.holds(key));
    }
    if !is_latest || is_broken(Unit::Texts) {
        post::trim(disk)?;
    }
    mark_as_old(disk)
}

/// For a disk that has been repaired or copied. It may lack orders, as a backup does, but its member has not chosen it, so it
/// gives way to a later takeover.
pub fn mark_as_old(disk: &mut Disk) -> Result<(), Damaged> {
    let titles = titles_of_old_disk(disk)?;
    mark_as_restored(disk)?;
    titles.apply_to(disk);
    Ok(())
}

/// Picks the rows that a member can have without their housemates: their own texts, wallet and shelves, and what the
/// steward has signed. It must be shown a disk's rows in their order.
pub struct Sieve(MemberId, post::Sieve, Owners);

impl Sieve {
    pub fn new(member: MemberId) -> Self {
        Self(member, post::Sieve::new(member), Owners::default())
    }

    pub fn picks(&mut self, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        // A row that cannot be read must not keep the rest out of a backup.
        Ok(Unit::Signed.holds(key) || self.1.picks(key, value)? || self.2.of(key, value) == Ok(Some(self.0)))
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
    try_retain(backup, |key, value| match key.first().map(|&table| Unit::of(table)) {
        Some(Unit::Money | Unit::Shelves) => {
            Ok(owners.of(key, value)?.is_some_and(|it| speaks.contains(&it)))
        }
        Some(Unit::Desk) => Ok(speaks.contains(&holder)),
        Some(Unit::Audits | Unit::Issued) => {
            writers.extend(Some(holder).filter(|it| !speaks.contains(it)));
            Ok(speaks.contains(&holder))
        }
        Some(Unit::Signed) => Ok(true),
        Some(Unit::Texts) => {
            sieves.iter_mut().try_fold(false, |is_kept, it| Ok(it.picks(key, value)? | is_kept))
        }
        Some(Unit::Run | Unit::Neighbours) | None => Ok(false),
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
/// so for each member who has keyed nothing in on the disk. Only what is signed crosses between the two.
pub fn add_backup(
    disk: &mut Disk,
    mut backup: Disk,
    may_be_live: bool,
) -> Result<Vec<(MemberId, Placed)>, Damaged> {
    let writers = post::writers_beside(disk, &backup)?;
    let may_be_live = |member| may_be_live && !writers.contains(&member);
    let place = |member| {
        let (tenure, next_seq) = (tenure(member, &backup)?, next_number(member, &backup)?);
        Ok((member, post::Place { goes_live: may_be_live(member), tenure, next_seq }))
    };
    let mut places = post::owners(&backup)?.into_iter().map(place).collect::<Result<BTreeMap<_, _>, _>>()?;
    let placed = wallets::add(disk, &mut backup, may_be_live)?;
    for (member, _) in placed.iter().filter(|(_, placed)| matches!(placed, Placed::Shelved(_))) {
        places.entry(*member).or_default().goes_live = false;
    }
    post::add_backup(disk, &backup, |member| places.get(&member).copied().unwrap_or_default())?;
    let takes_desk = !disk.keys().any(|key| Unit::Desk.holds(key));
    // The desk drops those changes unless they follow on from its log.
    let is_queued = |key: &[u8]| key.first() == Some(&harrow_steward::desk::QUEUE.prefix);
    let takes_queue = !disk.keys().any(is_queued);
    harrow_steward::desk::add_records(disk, &backup)?;
    harrow_steward::drop_rivals(&mut backup, disk)?;
    backup.retain(|key, _| {
        Unit::Signed.holds(key)
            || Unit::Shelves.holds(key)
            || takes_desk && Unit::Desk.holds(key)
            || takes_queue && is_queued(key)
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

//! A handset's rows while it is not running: what can be kept of a damaged disk, and what a backup adds to a disk.
//!
//! A handset is safe on any disk that it once had, since it cannot tell an old one from the latest. It is not safe
//! on a mixture. So the rows that rest on each other form a unit, which is taken whole from one disk or not at all.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, try_retain};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};
pub use harrow_ledger::wallet::restoring::hold_requests;
pub use harrow_payments::wallet::has_own_past;
use harrow_payments::wallet::{self, add_tills};
use harrow_post::rows as post;

use crate::{latest_charter, mark_as_restored};

/// The tables of `steward/src/gossip.rs`.
pub const AMENDMENTS: u8 = 0x70;
const WITHHELD: u8 = 0x77;
/// Those of `payments/src/wallet/payments.rs`. Both go by request, and only a payment names its owner.
const PAYMENTS: u8 = 0x20;
const OVERTAKEN: u8 = 0x2b;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unit {
    /// The wallet, and the till's sales.
    Money,
    /// What a desk has heard from the relays, and can hear again.
    Desk,
    /// A desk's audits, and its members' last trades. Each row stands alone.
    Audits,
    /// A desk's notices, and the relays that have yet to note them.
    Issued,
    /// They have rules of their own.
    Texts,
    /// The steward's notices, the log of amendments, and the mark on those that are withheld.
    Signed,
}

impl Unit {
    fn of(table: u8) -> Self {
        match table {
            0x30..=0x3f => Self::Texts,
            AMENDMENTS | 0x71 | WITHHELD => Self::Signed,
            0x72 | 0x7c => Self::Issued,
            0x85 | 0x86 => Self::Audits,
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
        // A certificate rests on nothing else, and a blank wallet could have been shown any of them.
        let mut blank = Disk::new();
        // A sale would seem unpaid if its taking is among the lost rows.
        disk.take_table(wallet::pairing::TABLE);
        add_tills(&mut blank, disk).ok();
        disk.retain(|key, _| !Unit::Money.holds(key));
        disk.extend(blank);
    }
    for unit in [Unit::Desk, Unit::Issued].into_iter().filter(|&unit| is_broken(unit)) {
        disk.retain(|key, _| !unit.holds(key));
    }
    if broken.contains(&WITHHELD) && disk.keys().any(|key| key.starts_with(&[AMENDMENTS])) {
        harrow_steward::doubt_withheld(disk)?;
    }
    if !is_latest || is_broken(Unit::Texts) {
        post::trim(disk)?;
    }
    mark_as_restored(disk)
}

/// Picks the rows that a member can have without their housemates: their own texts, and what the steward has signed.
/// It must be shown a disk's rows in their order.
pub struct Sieve(post::Sieve);

impl Sieve {
    pub fn new(member: MemberId) -> Self {
        Self(post::Sieve::new(member))
    }

    pub fn picks(&mut self, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        Ok(Unit::Signed.holds(key) || self.0.picks(key, value)?)
    }
}

/// Whether some member has used the disk, and none of this household is known to have.
pub fn are_anothers(disk: &Disk, household: &[MemberId]) -> bool {
    let owners = &post::owners(disk).unwrap_or_default() | &payers(disk).unwrap_or_default();
    !owners.is_empty() && !household.iter().any(|own| owners.contains(own))
}

/// The members whose wallets and tills these rows hold. An upgrade gives every disk one row of a witness's, below 0x20.
fn payers(disk: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    disk.iter().try_fold(BTreeSet::new(), |all, (key, value)| Ok(&all | &payers_in_row(key, value)?))
}

fn payers_in_row(key: &[u8], value: &[u8]) -> Result<BTreeSet<MemberId>, Damaged> {
    let is_wallets = Unit::Money.holds(key) && key[0] >= 0x20;
    wallet::owners(&is_wallets.then_some((key, value)).into_iter().collect())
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
    // A housemate can restore the whole wallet for themselves, but only while the handset has no payments.
    let waits = charter.residents(charter.member(holder).handset).any(|own| others.contains(&own));
    try_retain(backup, |key, value| match key.first().map(|&table| Unit::of(table)) {
        Some(Unit::Money) => Ok(!waits && payers_in_row(key, value).is_ok_and(|it| it.is_subset(speaks))),
        Some(Unit::Desk) => Ok(speaks.contains(&holder)),
        Some(Unit::Audits | Unit::Issued) => {
            writers.extend(Some(holder).filter(|it| !speaks.contains(it)));
            Ok(speaks.contains(&holder))
        }
        Some(Unit::Signed) => Ok(true),
        Some(Unit::Texts) => {
            sieves.iter_mut().try_fold(false, |is_kept, it| Ok(it.picks(key, value)? | is_kept))
        }
        None => Ok(false),
    })?;
    for (key, value) in backup.take_table(OVERTAKEN) {
        if backup.contains_key(&[&[PAYMENTS], &key[1..]].concat()) {
            backup.insert(key, value);
        }
    }
    if !speaks.contains(&holder) {
        harrow_steward::drop_withheld(backup)?;
    }
    harrow_steward::drop_withheld_rekeying(backup, charter.member(holder).handset)?;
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

/// Adds a backup to a disk, which may be empty. With `takes_money`, the backup's wallet replaces the disk's.
/// The two tills are merged either way.
/// Returns whether there was a place for all the backup's texts.
pub fn add_backup(disk: &mut Disk, mut backup: Disk, takes_money: bool) -> Result<bool, Damaged> {
    mark_as_restored(&mut backup)?;
    post::add_backup(disk, &backup, |_| post::Place { goes_live: true, ..Default::default() })?;
    let has_all_texts = true;
    let has = |rows: &Disk, unit: Unit| rows.keys().any(|key| unit.holds(key));
    let (takes_money, takes_desk) = (takes_money && has(&backup, Unit::Money), !has(disk, Unit::Desk));
    if takes_money {
        add_tills(&mut backup, disk)?;
        disk.retain(|key, _| !Unit::Money.holds(key));
    } else {
        add_tills(disk, &backup)?;
    }
    harrow_steward::desk::add_records(disk, &backup)?;
    harrow_steward::drop_rivals(&mut backup, disk)?;
    // A disk that has every amendment of the backup knows better which of them are still withheld.
    if backup.keys().all(|key| key.first() != Some(&AMENDMENTS) || disk.contains_key(key)) {
        backup.retain(|key, _| key.first() != Some(&WITHHELD));
    }
    backup.retain(|key, _| {
        Unit::Signed.holds(key)
            || takes_money && Unit::Money.holds(key)
            || takes_desk && Unit::Desk.holds(key)
    });
    disk.fill_from(backup);
    Ok(has_all_texts)
}

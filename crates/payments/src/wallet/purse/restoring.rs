//! A wallet's rows while it is not running. No two wallets are ever merged: one is live, and the other gives it only its
//! certificates, its unpaid sales, its cancellations and its standing orders.
//!
//! A handset cannot tell that its disk is old, unless whoever puts a backup back says so.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::fates::{Restore, Salvage, Shelving, Unit};
use harrow_base::disk::{Damaged, Disk, Fate, Shelf, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::crossing::{self, TAKINGS_TABLE};
use harrow_ledger::wallet::standing::{STANDING_ORDERS, pause_all};
use harrow_ledger::wallet::{Payer, restoring};

use super::day::restoring::{self as days, Later};
use super::open_sales;
use crate::wallet::links::LINKS;
use crate::wallet::pairing::SALES;
use crate::wallet::suspicion::Suspicion;

/// The id of the backup's wallet that a member's live one began as.
const RESTORED_FROM: Table<MemberId, u64> = Table::new(0x6a);
/// So that an id fits in the integers that JSON keeps exact.
const ID_BITS: u32 = 53;
/// In place of the id of a backup that may be needed again. No wallet has it.
const FORGOTTEN: u64 = u64::MAX;

/// What has become of one member's wallet in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placed {
    /// The one that it has replaced is on this shelf, if it had anything to read.
    Live(Option<Shelf>),
    /// It is on this one, if it has anything to read.
    Shelved(Option<Shelf>),
    /// The live one began as this very wallet, or has every row of it.
    Needless,
}

impl Placed {
    pub fn shelf(self) -> Option<Shelf> {
        match self {
            Self::Live(shelf) | Self::Shelved(shelf) => shelf,
            Self::Needless => None,
        }
    }
}

/// Marks a backup that is being restored, so that its accounts read before they write, its tills are in doubt and its
/// standing orders are paused.
pub fn mark_as_restored(disk: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for member in restoring::mark_accounts(disk, &mut writes)? {
        Suspicion::of_anyone().save(member, &mut writes);
    }
    days::begin_again(disk, &mut writes)?;
    writes.apply_to(disk);
    pause_all(disk);
    Ok(())
}

/// For wallets that may have lost some of what their backups brought, so that the same backups can bring it again. A wallet
/// that began as a backup is still later than that, so none takes its place.
pub fn forget_backups(disk: &mut Disk) {
    for (member, _) in Vec::from_iter(RESTORED_FROM.rows(disk).flatten()) {
        RESTORED_FROM.insert(disk, &member, &FORGOTTEN);
    }
}

/// The member to whom a row of the wallet's or the till's belongs. But for requests and sales, every key begins with its
/// owner.
pub fn owner_of(key: &[u8], value: &[u8]) -> Result<MemberId, Damaged> {
    if let Some(owner) = crossing::owner_of(key, value)? {
        return Ok(owner);
    } else if let Some((_, sale)) = SALES.read(key, value)? {
        return Ok(sale.seller);
    }
    let table = Table::<MemberId, ()>::new(key[0]);
    table.read(key, value)?.map(|(owner, ())| owner).ok_or(table.damaged())
}

/// Decides between a member's `live` wallet and the one that a backup has `saved`, each given as that member's rows alone. The
/// first backup that `may_be_live` becomes so, unless the live one is in use. The other goes on the `shelves`, which
/// are among the rest of the disk's rows.
pub fn place(
    member: MemberId,
    live: &mut Disk,
    mut saved: Disk,
    may_be_live: bool,
    shelves: &mut Disk,
) -> Result<Placed, Damaged> {
    let (id, restored_from) = (id_of(&saved), RESTORED_FROM.load::<BTreeMap<_, _>>(live)?.remove(&member));
    if restored_from == Some(id) {
        return Ok(Placed::Needless);
    } else if may_be_live && restored_from.is_none() && !is_in_use(member, live, &saved)? {
        mark_as_restored(&mut saved)?;
        RESTORED_FROM.insert(&mut saved, &member, &id);
        let replaced = core::mem::replace(live, saved);
        days::disown_cursors(member, live, &replaced)?;
        return shelve(member, replaced, live, Later::Other, shelves).map(Placed::Live);
    } else if saved.iter().all(|(key, value)| live.get(key) == Some(value)) {
        return Ok(Placed::Needless);
    }
    shelve(member, saved, live, Later::Live, shelves).map(Placed::Shelved)
}

/// Keeps a wallet as it is, unless it has nothing to read, and gives the live one what crosses.
fn shelve(
    member: MemberId,
    mut rows: Disk,
    live: &mut Disk,
    later: Later,
    shelves: &mut Disk,
) -> Result<Option<Shelf>, Damaged> {
    if !has_records(member, &rows)? {
        return Ok(None);
    }
    let shelf = Shelf { rank: crossing::next_number(member, &rows)?, owner: member.0, id: id_of(&rows) };
    let is_new = !Shelf::all(shelves)?.contains(&shelf);
    shelf.put(shelves, &rows);
    // That pauses its standing orders, and marks the takings which it may have refunded with no record.
    mark_as_restored(&mut rows)?;
    days::carry_takings(member, live, &rows, later)?;
    open_sales::carry_cancellations(live, &rows)?;
    // The member may have stopped an order since the same backup brought it.
    if is_new {
        open_sales::carry(member, live, &rows, shelves)?;
        rows.retain(|key, _| Fate::of_row(key).restore == Restore::Wallet(Shelving::Copied));
        match later {
            Later::Live => live.fill_from(rows),
            Later::Other => live.extend(rows),
        }
    }
    Ok(Some(shelf))
}

/// The same rows have the same id on every handset, so a backup that comes twice is kept once.
fn id_of(rows: &Disk) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for bytes in rows.iter().flat_map(|(key, value)| [key, value]) {
        hasher.update(&(bytes.len() as u64).to_le_bytes()).update(bytes);
    }
    let mut bytes = [0; 8];
    hasher.finalize_xof().fill(&mut bytes);
    u64::from_le_bytes(bytes) >> (u64::BITS - ID_BITS)
}

/// Whether the `backup` may not take the place of these rows, which are all the member's: they have keyed in a payment, a sale or
/// a standing order, or ended a day that it lacks, or the disk has run for so long that it has archived takings. The orders and
/// open sales that a repair has kept do not count, since they cross to the backup.
fn is_in_use(member: MemberId, rows: &Disk, backup: &Disk) -> Result<bool, Damaged> {
    let (first_tick, is_paid) = (days::first_tick(member, rows)?, open_sales::paid_outright(rows));
    Ok(SALES.rows(rows).flatten().any(|(_, sale)| sale.opening.tick >= first_tick || is_paid(&sale))
        || has_unpaused_order(rows)
        || !restoring::requests(rows)?.is_empty()
        || crossing::has_archived_any(rows)
        || !days::cashed_up(member, rows)?.is_subset(&days::cashed_up(member, backup)?))
}

/// Whether some standing order has been set or kept since these rows were restored or repaired.
pub fn has_unpaused_order(rows: &Disk) -> bool {
    let table = [STANDING_ORDERS.prefix];
    let mut orders = Disk::from_iter(rows.iter_from(&table).take_while(|(key, _)| key.starts_with(&table)));
    pause_all(&mut orders);
    orders.iter().any(|(key, paused)| rows.get(key) != Some(paused))
}

/// Whether such rows have a line of a statement or a till, or anything that crosses.
fn has_records(member: MemberId, rows: &Disk) -> Result<bool, Damaged> {
    let has_paid = Payer::past_orders_on(member, rows)?.iter().any(|order| order.payment().is_some());
    let crosses = |key| matches!(Fate::of_row(key).restore, Restore::Wallet(it) if it != Shelving::Stays);
    Ok(has_paid || rows.keys().any(crosses) || is_in_use(member, rows, &Disk::new())?)
}

/// What is safe to keep of wallets that may lack any row: the takings, with their links and days, and the unpaid sales.
/// A certificate rests on nothing else, and a blank wallet could have been shown any of them.
pub fn salvage(mut rows: Disk) -> Result<Disk, Damaged> {
    let mut writes = Writes::default();
    days::settle_bookings(&rows, &mut writes);
    writes.apply_to(&mut rows);
    open_sales::salvage(&mut rows);
    // No receipt has covered a link that has no taking, so its payer sends it again.
    let mut links = rows.take_table(LINKS.prefix);
    links.retain(|key, _| rows.contains_key(&[&[TAKINGS_TABLE], &key[1..]].concat()));
    rows.extend(links);
    rows.retain(|key, _| Fate::of_row(key).salvage == Salvage::Mended(Unit::Wallet));
    days::mend(&mut rows)?;
    Ok(rows)
}

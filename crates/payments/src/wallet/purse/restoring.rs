//! A handset cannot tell that its disk is old, unless whoever puts a backup back says so.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;

use super::rivals::Rivals;
use super::{ACCOUNTS, Account};
use crate::wallet::archive::ARCHIVES;
use crate::wallet::drawer::{Held, TAKINGS};
use crate::wallet::links::{LINKS, LinkedOrder};
use crate::wallet::pairing::SALES;
use crate::wallet::payments::{MEANS, OVERTAKEN, PAYMENTS, Payments};
use crate::wallet::sales::{TICKS, Tick};
use crate::wallet::suspicion::Suspicion;
use crate::wallet::till::{RESTORED_STATEMENTS, STATEMENTS};

/// Marks a backup that is being restored. Its accounts then read before they write, since the witnesses may hold
/// half-done orders that were signed after it was made.
pub fn mark_as_restored(disk: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for (member, account) in ACCOUNTS.load::<Vec<_>>(disk)? {
        if may_hide_refunds(member, &account, disk)? {
            Suspicion::of_anyone().save(member, &mut writes);
            for (key, held) in TAKINGS.load::<Vec<_>>(disk)?.into_iter().filter(|(key, _)| key.0 == member) {
                TAKINGS.put(&mut writes, &key, &Held { may_be_refunded: true, ..held });
            }
        }
        ACCOUNTS.put(&mut writes, &member, &Account { must_read_first: true, ..account });
        Rivals::of_replacement(member, disk, &mut writes)?;
    }
    for (key, _) in STATEMENTS.load::<Vec<_>>(disk)? {
        RESTORED_STATEMENTS.put(&mut writes, &key, &());
    }
    writes.apply_to(disk);
    Ok(())
}

/// An earlier version's guest passed the member's own payments without noting them, so its disk does not say whom they
/// may have refunded. A guest's disk ends with a guest's order that it knows, or with another that it does not.
fn may_hide_refunds(member: MemberId, account: &Account, disk: &Disk) -> Result<bool, Damaged> {
    let last = account.last.as_ref().and_then(|it| it.order_of(member, account.next.checked_sub(1)?));
    let may_be_guests = last.is_some_and(|(_, order)| order.is_from_guest()) != account.last_was_foreign;
    Ok(may_be_guests && account.spent > Payments::load(member, disk)?.paid())
}

/// Whether a backup's wallet cannot take the place of this disk's, since [`add_takings`] would not keep all that matters.
/// It counts the members whose keys are not on the handset, too.
pub fn has_own_past(disk: &Disk) -> Result<bool, Damaged> {
    Ok(!PAYMENTS.load::<Vec<_>>(disk)?.is_empty() || !ARCHIVES.load::<Vec<_>>(disk)?.is_empty())
}

/// The members to whom these rows belong, which must all be the wallet's or the till's. But for the tables that go by
/// request, every key begins with its owner, so a table that is added later needs no mention here.
pub fn owners(rows: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    let mut owners = BTreeSet::new();
    owners.extend(PAYMENTS.load::<Vec<_>>(rows)?.iter().map(|(_, keyed)| keyed.purchase.payer));
    owners.extend(SALES.load::<Vec<_>>(rows)?.iter().map(|(_, sale)| sale.seller));
    owners.extend(TAKINGS.load::<Vec<_>>(rows)?.iter().map(|(_, held)| held.taking.payee));
    let tables = BTreeSet::from_iter(rows.keys().filter_map(|key| key.first().copied()));
    for table in &tables - &[PAYMENTS.prefix, MEANS.prefix, OVERTAKEN.prefix, SALES.prefix].into() {
        owners.extend(Table::<MemberId, ()>::new(table).load::<BTreeMap<_, _>>(rows)?.into_keys());
    }
    Ok(owners)
}

/// Gives a backup the takings of the disk that it is to replace, as if they had come after all its own, and the
/// links that its own lack. Their payers have had receipts, and will not send them again.
pub fn add_takings(backup: &mut Disk, disk: &Disk) -> Result<(), Damaged> {
    let (known, archives) =
        (TAKINGS.load::<BTreeMap<_, _>>(backup)?, ARCHIVES.load::<BTreeMap<_, _>>(backup)?);
    let (mut takings, mut links) = (TAKINGS.load::<Vec<_>>(disk)?, LINKS.load::<BTreeMap<_, _>>(disk)?);
    takings.retain(|(key @ (payee, payer, seq), _)| {
        !known.contains_key(key) && archives.get(&(*payee, *payer)).is_none_or(|it| !it.covers(*seq))
    });
    takings.sort_by_key(|(_, held)| held.arrived);
    let (mut writes, mut ticks) = (Writes::default(), TICKS.load::<BTreeMap<_, Tick>>(backup)?);
    for (key @ (payee, payer, _), mut held) in takings {
        let next = ticks.entry(payee).or_default();
        held.arrived = held.arrived.max(*next);
        *next = Tick(held.arrived.0 + 1);
        held.may_be_refunded |= Suspicion::load(payee, backup)?.may_have_paid(payer);
        TICKS.put(&mut writes, &payee, next);
        TAKINGS.put(&mut writes, &key, &held);
        match links.remove(&key) {
            Some(linked) => {
                let (heard, certified) = (held.arrived, Some(held.arrived));
                LINKS.put(&mut writes, &key, &LinkedOrder { heard, certified, ..linked })
            }
            // No receipt has covered a link that only the backup holds, so its payer sends it again.
            None => LINKS.remove(&mut writes, &key),
        }
    }
    let known_links = LINKS.load::<BTreeMap<_, _>>(backup)?;
    links.retain(|key, linked| linked.certified.is_some() && !known_links.contains_key(key));
    for (key @ (payee, ..), linked) in links {
        let Some(held) = known.get(&key) else { continue };
        let next = ticks.entry(payee).or_default();
        let (heard, certified) = (*next, Some(held.arrived));
        *next = Tick(heard.0 + 1);
        TICKS.put(&mut writes, &payee, next);
        LINKS.put(&mut writes, &key, &LinkedOrder { heard, certified, ..linked });
    }
    writes.apply_to(backup);
    Ok(())
}

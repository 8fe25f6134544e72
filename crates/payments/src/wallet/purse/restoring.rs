//! A handset cannot tell that its disk is old, unless whoever puts a backup back says so.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_ledger::wallet::restoring::{self, TABLES_BY_REQUEST};
use harrow_ledger::wallet::{Labels, Taking, Tick};

use super::day::{FIRST_TICKS, adopt_days, carry_days};
use crate::wallet::links::{LINKS, LinkedOrder};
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
        FIRST_TICKS.put(&mut writes, &member, &next);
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

/// Gives a backup the takings of the disk that it is to replace, as if they had come after all its own, and the
/// links that its own lack. Their payers have had receipts, and will not send them again.
pub fn add_takings(backup: &mut Disk, disk: &Disk) -> Result<(), Damaged> {
    let (known, mut links) = (restoring::takings(backup)?, LINKS.load::<BTreeMap<_, _>>(disk)?);
    let (mut writes, mut ticks) = (Writes::default(), TICKS.load::<BTreeMap<_, Tick>>(backup)?);
    let (own_ticks, mut arrivals) = (ticks.clone(), BTreeMap::<_, Vec<_>>::new());
    let carried = restoring::carry_takings(backup, disk, |held| {
        let Taking { payee, payer, seq, .. } = held.taking;
        let (key, next) = ((payee, payer, seq), ticks.entry(payee).or_default());
        let arrived = held.arrived.max(*next);
        *next = Tick(arrived.0 + 1);
        TICKS.put(&mut writes, &payee, next);
        arrivals.entry(payee).or_default().push((held.clone(), arrived));
        match links.remove(&key) {
            Some(linked) => LINKS.put(
                &mut writes,
                &key,
                &LinkedOrder { heard: arrived, certified: Some(arrived), ..linked },
            ),
            // No receipt has covered a link that only the backup holds, so its payer sends it again.
            None => LINKS.remove(&mut writes, &key),
        }
        let may_be_refunded = held.may_be_refunded || Suspicion::load(payee, backup)?.may_have_paid(payer);
        Ok(Labels {
            arrived,
            received_on: held.received_on,
            is_recovered: held.is_recovered,
            may_be_refunded,
        })
    })?;
    let known_links = LINKS.load::<BTreeMap<_, _>>(backup)?;
    for (key, LinkedOrder { memo, .. }) in &links {
        // A tagged order stands as its own link, and its note can come later.
        let is_bare = |it: &&LinkedOrder| it.memo.note.is_empty() && !memo.note.is_empty();
        if let Some(mut bare) =
            known_links.get(key).filter(is_bare).filter(|_| known.contains_key(key)).cloned()
        {
            bare.memo.note.clone_from(&memo.note);
            LINKS.put(&mut writes, key, &bare);
        }
    }
    links.retain(|key, linked| linked.certified.is_some() && !known_links.contains_key(key));
    for (key @ (payee, ..), linked) in links {
        let Some(held) = known.get(&key) else { continue };
        let next = ticks.entry(payee).or_default();
        let (heard, certified) = (*next, Some(held.arrived));
        *next = Tick(heard.0 + 1);
        TICKS.put(&mut writes, &payee, next);
        LINKS.put(&mut writes, &key, &LinkedOrder { heard, certified, ..linked });
    }
    for member in BTreeSet::from_iter(ticks.into_keys().chain(TICKS.rows(disk).flatten().map(|(it, _)| it))) {
        let (next, arrivals) =
            (own_ticks.get(&member).copied(), arrivals.remove(&member).unwrap_or_default());
        carry_days(member, [backup, disk], (next.unwrap_or_default(), &arrivals), &mut writes)?;
    }
    carried.apply_to(backup);
    writes.apply_to(backup);
    Ok(())
}

/// Gives a disk that keeps its own wallet the days of a backup, and the takings that they count. Those come before all its
/// own, so they pay none of its sales.
pub fn add_days(disk: &mut Disk, backup: &Disk) -> Result<(), Damaged> {
    let mut writes = restoring::carry_takings(disk, backup, |held| {
        let Taking { payee, payer, .. } = held.taking;
        Ok(Labels {
            arrived: Tick::default(),
            received_on: held.received_on,
            is_recovered: held.is_recovered,
            may_be_refunded: held.may_be_refunded || Suspicion::load(payee, disk)?.may_have_paid(payer),
        })
    })?;
    for (member, _) in TICKS.load::<Vec<_>>(backup)? {
        adopt_days(member, [backup, disk], &mut writes)?;
    }
    writes.apply_to(disk);
    Ok(())
}

//! What a driver does with the post's rows while no [`Post`](crate::Post) is running: it parts them by member for
//! a backup, adds a backup's to them, and trims those that are left of a damaged disk.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Folder;
use crate::inbox::Inbox;
use crate::lineage::Reached;
use crate::store::{ACKED, ARRIVED, INBOX, OUTBOX, Pair, REACHED, RESTORED, Stored, WRITTEN_AFTER, Written};

/// The rows that hold this member's texts.
pub fn of_member(disk: &Disk, member: MemberId) -> Result<Disk, Damaged> {
    let (mut writes, mut rows) = (Writes::default(), Disk::new());
    let outbox = OUTBOX.load::<Vec<_>>(disk)?.into_iter().filter(|((pair, _), _)| pair.own == member);
    let requests = BTreeSet::from_iter(outbox.map(|(_, written)| written.request));
    copy(&OUTBOX, disk, &mut writes, |(pair, _), _| pair.own == member)?;
    copy(&WRITTEN_AFTER, disk, &mut writes, |request, _| requests.contains(request))?;
    copy(&ACKED, disk, &mut writes, |pair, _| pair.own == member)?;
    copy(&RESTORED, disk, &mut writes, |pair, _| pair.own == member)?;
    copy(&REACHED, disk, &mut writes, |pair, _| pair.own == member)?;
    copy(&INBOX, disk, &mut writes, |_, stored| stored.pair.own == member)?;
    writes.apply_to(&mut rows);
    Ok(rows)
}

/// The members whose texts these rows hold.
pub fn owners(disk: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    let (written, stored) = (OUTBOX.load::<Vec<_>>(disk)?, INBOX.load::<Vec<_>>(disk)?);
    Ok(written
        .iter()
        .map(|((pair, _), _)| pair.own)
        .chain(stored.iter().map(|(_, it)| it.pair.own))
        .collect())
}

/// Ends each outbox at its first missing text, which leaves it as it once was. The inbox can have gaps.
/// The disk is to be marked as restored next.
pub fn trim(disk: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, outboxes) = (Writes::default(), outboxes(disk)?);
    let length = |pair| outboxes.get(&pair).map_or(0, Vec::len) as u64;
    for (key, _) in OUTBOX.load::<Vec<_>>(disk)?.iter().filter(|((pair, at), _)| *at >= length(*pair)) {
        OUTBOX.remove(&mut writes, key);
    }
    let acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    acked.keys().for_each(|pair| ACKED.put(&mut writes, pair, &0));
    // Where the count is lost the recipient is asked again, but not about a text that can no longer be sent.
    let is_over = |written: &Written| written.is_overtaken || written.folder != Folder::Current;
    for (pair, outbox) in &outboxes {
        let at_least = outbox.iter().rposition(is_over).map_or(0, |position| position as u64 + 1);
        ACKED.put(&mut writes, pair, &acked.get(pair).copied().unwrap_or(0).clamp(at_least, length(*pair)));
    }
    RESTORED.load::<Vec<_>>(disk)?.iter().for_each(|(pair, _)| RESTORED.remove(&mut writes, pair));
    // No text that is kept may be stored again.
    let mut reached = REACHED.load::<BTreeMap<_, Reached>>(disk)?;
    for Stored { pair, origin, .. } in INBOX.load::<BTreeMap<_, _>>(disk)?.into_values() {
        origin.into_iter().for_each(|origin| reached.entry(pair).or_default().add_text(origin));
    }
    reached.iter().for_each(|(pair, reached)| REACHED.put(&mut writes, pair, reached));
    writes.apply_to(disk);
    Ok(())
}

/// Adds the texts of a backup, and loses none of the disk's. Returns whether there was a place for them all: an outbox
/// is known to its peer by positions, so it can only be continued.
pub fn add_backup(disk: &mut Disk, backup: &Disk) -> Result<bool, Damaged> {
    let (mut writes, own, backed_up) = (Writes::default(), outboxes(disk)?, outboxes(backup)?);
    let own_outbox = |pair: &Pair| own.get(pair).map_or(&[][..], Vec::as_slice);
    let is_same = |(one, other): (&Written, &Written)| (one.life, one.request) == (other.life, other.request);
    let fits =
        |pair: &Pair| backed_up.get(pair).is_some_and(|it| own_outbox(pair).iter().zip(it).all(is_same));
    let continues = |pair: &Pair| fits(pair) && own_outbox(pair).len() < backed_up[pair].len();
    let own_acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    let is_news = |(pair, at): &(Pair, u64), written: &Written| {
        own_outbox(pair).len() as u64 <= *at || written.is_overtaken && own_acked.get(pair) <= Some(at)
    };
    copy(&OUTBOX, backup, &mut writes, |key, written| fits(&key.0) && is_news(key, written))?;
    copy(&ACKED, backup, &mut writes, |pair, acked| fits(pair) && own_acked.get(pair) < Some(acked))?;
    copy(&RESTORED, backup, &mut writes, |pair, _| continues(pair))?;
    let own_reached = REACHED.load::<BTreeMap<_, _>>(disk)?;
    for (pair, mut reached) in REACHED.load::<Vec<_>>(backup)? {
        own_reached.get(&pair).inspect(|own| reached.add(own));
        REACHED.put(&mut writes, &pair, &reached);
    }
    add_inbox(disk, backup, &mut writes)?;
    writes.apply_to(disk);
    Ok(backed_up.keys().all(fits))
}

/// The backup's texts come first. All get new numbers, so that one which a client holds names no other text.
fn add_inbox(disk: &Disk, backup: &Disk, writes: &mut Writes) -> Result<(), Damaged> {
    let (own, earlier) = (INBOX.load::<Vec<_>>(disk)?, INBOX.load::<Vec<_>>(backup)?);
    let gist = |(_, stored): &(u64, Stored)| {
        (stored.pair, stored.origin.ok_or_else(|| (stored.at, stored.body.clone())))
    };
    let (own_gists, backed_up) =
        (BTreeSet::from_iter(own.iter().map(gist)), BTreeSet::from_iter(earlier.iter().map(gist)));
    if backed_up.is_subset(&own_gists) {
        let placed = WRITTEN_AFTER.load::<BTreeMap<_, _>>(disk)?;
        return copy(&WRITTEN_AFTER, backup, writes, |request, _| !placed.contains_key(request));
    }
    let (own_count, earlier_count) = (arrived(disk)?, arrived(backup)?);
    own.iter().for_each(|(number, _)| INBOX.remove(writes, number));
    let later = Vec::from_iter(own.into_iter().filter(|it| !backed_up.contains(&gist(it))));
    for (rows, texts, first) in [(disk, later, own_count + earlier_count), (backup, earlier, own_count)] {
        texts.iter().for_each(|(number, stored)| INBOX.put(writes, &(first + number), stored));
        for (request, count) in WRITTEN_AFTER.load::<Vec<_>>(rows)? {
            WRITTEN_AFTER.put(writes, &request, &(first + count));
        }
    }
    ARRIVED.put(writes, &(), &(2 * own_count + earlier_count));
    Ok(())
}

/// A number above that of every text that has arrived.
fn arrived(disk: &Disk) -> Result<u64, Damaged> {
    let counts = WRITTEN_AFTER.load::<Vec<_>>(disk)?.into_iter().map(|(_, count)| count);
    Ok(counts.fold(Inbox::load(disk)?.arrived, u64::max))
}

fn copy<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned>(
    table: &Table<K, V>,
    from: &Disk,
    writes: &mut Writes,
    is_wanted: impl Fn(&K, &V) -> bool,
) -> Result<(), Damaged> {
    let rows = table.load::<Vec<_>>(from)?;
    rows.iter()
        .filter(|(key, value)| is_wanted(key, value))
        .for_each(|(key, value)| table.put(writes, key, value));
    Ok(())
}

/// Each as far as its first missing text.
fn outboxes(disk: &Disk) -> Result<BTreeMap<Pair, Vec<Written>>, Damaged> {
    let mut outboxes = BTreeMap::<_, Vec<_>>::new();
    for ((pair, position), written) in OUTBOX.load::<BTreeMap<_, _>>(disk)? {
        let outbox = outboxes.entry(pair).or_default();
        if outbox.len() as u64 == position {
            outbox.push(written);
        }
    }
    Ok(outboxes)
}

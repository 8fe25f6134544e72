//! A disk and a backup have each written texts to one member that the other lacks. An outbox is known to its peer by
//! positions, so only one branch can go on. The other's texts are kept in [`SET_ASIDE`], once the end of each is known.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Writes};

use super::{are_one_history, copy, ids, is_same, outboxes};
use crate::Folder;
use crate::lineage::Origin;
use crate::store::{
    ACKED, DELIVERED_AS_REPEAT, OUTBOX, Pair, SET_ASIDE, Written, claim_id, fingerprint, place_of,
};

/// Sets aside the backup's branch, or else the disk's, which the backup then continues. Returns false if both branches
/// of some conversation have texts waiting.
pub fn set_aside(disk: &mut Disk, backup: &Disk) -> Result<bool, Damaged> {
    let (own, mut taken) = (outboxes(disk)?, ids(disk)?);
    let (own_acked, acked) = (ACKED.load::<BTreeMap<_, _>>(disk)?, ACKED.load::<BTreeMap<_, _>>(backup)?);
    let aside = SET_ASIDE.load::<BTreeMap<_, _>>(disk)?;
    let mut brought = SET_ASIDE.load::<BTreeMap<_, _>>(backup)?;
    let (mut writes, mut has_room) = (Writes::default(), true);
    for (pair, outbox) in outboxes(backup)? {
        let Some(own) = own.get(&pair) else { continue };
        let is_branch = !are_one_history(own, &outbox);
        let fork = own.iter().zip(&outbox).rposition(is_same).map_or(0, |last| last + 1);
        let key = |position, written: &Written| (pair, Origin { author: written.life, position });
        let [own_acked, acked] = [&own_acked, &acked].map(|it| it.get(&pair).copied().unwrap_or(0));
        if is_branch
            && (0..).zip(&outbox).skip(fork).all(|(at, it)| at < acked || aside.contains_key(&key(at, it)))
        {
            brought.extend((0..).zip(&outbox).skip(fork).map(|(at, it)| (key(at, it), it.into())));
        } else if (is_branch || fork == own.len())
            && own_acked == own.len() as u64
            && are_one_history(&own[..fork], &outbox)
        {
            let tries = BTreeSet::from_iter(
                outbox.iter().skip(fork).filter(|_| is_branch).map(|it| request_of(pair, it)),
            );
            for (at, written) in (0..).zip(own).skip(fork) {
                OUTBOX.remove(&mut writes, &(pair, at));
                if !tries.contains(&request_of(pair, written)) {
                    SET_ASIDE.put(&mut writes, &key(at, written), &written.into());
                }
            }
            // Texts that were set aside from an earlier backup of that branch go back as they stand.
            let known = (0..).zip(&outbox).skip(fork).map_while(|(at, it)| aside.get_key_value(&key(at, it)));
            let mut ended = fork as u64;
            for (key, aside) in known {
                SET_ASIDE.remove(&mut writes, key);
                OUTBOX.put(&mut writes, &(pair, ended), &aside.written);
                ended += 1;
            }
            ACKED.put(&mut writes, &pair, &ended);
        } else {
            has_room &= !is_branch;
        }
    }
    let own_texts = own.iter().flat_map(|(&pair, outbox)| outbox.iter().map(move |it| (pair, it)));
    let own_texts = own_texts.chain(aside.iter().map(|(&(pair, _), it)| (pair, &it.written)));
    let ids = BTreeSet::from_iter(brought.values().map(|it| it.written.request));
    let tries = BTreeSet::from_iter(
        own_texts.filter(|(_, it)| ids.contains(&it.request)).map(|(pair, it)| request_of(pair, it)),
    );
    brought.retain(|&(pair, _), it| !tries.contains(&request_of(pair, &it.written)));
    for (key @ (pair, origin), mut text) in brought {
        let held = own.get(&pair).and_then(|own| own.get(usize::try_from(origin.position).ok()?));
        let is_held = aside.contains_key(&key) || held.is_some_and(|it| is_same((it, &text.written)));
        if !is_held && !text.written.is_lost() {
            text.written.request = claim_id(&mut taken, text.written.request);
            SET_ASIDE.put(&mut writes, &key, &text);
        }
    }
    writes.apply_to(disk);
    Ok(has_room)
}

/// Only one try of a request is kept, so each must know if another was delivered.
pub fn note_delivered_repeats(disk: &mut Disk, backup: &Disk) -> Result<(), Damaged> {
    let (mut undelivered, mut writes) = (BTreeMap::<_, Vec<_>>::new(), Writes::default());
    for rows in [&*disk, backup] {
        for_each_sent(rows, false, |key, it| {
            undelivered.entry(request_of(key.0, it)).or_default().push(key)
        })?;
    }
    for rows in [&*disk, backup] {
        copy(&DELIVERED_AS_REPEAT, rows, &mut writes, |_, ()| true)?;
        for_each_sent(rows, true, |key, it| {
            let tries = undelivered.get(&request_of(key.0, it)).into_iter().flatten();
            tries
                .filter(|&&other| other != key)
                .for_each(|other| DELIVERED_AS_REPEAT.put(&mut writes, other, &()));
        })?;
    }
    writes.apply_to(disk);
    Ok(())
}

/// Visits the sent texts that are shown as `delivered`, or the others.
fn for_each_sent(
    disk: &Disk,
    delivered: bool,
    mut visit: impl FnMut((Pair, Origin), &Written),
) -> Result<(), Damaged> {
    let acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    let repeats = DELIVERED_AS_REPEAT.load::<BTreeMap<_, _>>(disk)?;
    let outbox = OUTBOX.rows(disk).map(|row| {
        row.map(|((pair, position), it)| {
            ((pair, Origin { author: it.life, position }), acked.get(&pair) > Some(&position), it)
        })
    });
    for row in outbox.chain(SET_ASIDE.rows(disk).map(|row| row.map(|(key, it)| (key, true, it.written)))) {
        let (key, has_ended, written) = row?;
        if !written.is_lost()
            && delivered == (has_ended && !written.is_overtaken || repeats.contains_key(&key))
        {
            visit(key, &written);
        }
    }
    Ok(())
}

/// What is the same in two tries of one request, though either may have been deleted.
fn request_of(pair: Pair, written: &Written) -> (Pair, RequestId, String) {
    let is_deleted = written.folder == Folder::Deleted;
    (pair, written.request, if is_deleted { written.body.clone() } else { fingerprint(&written.body) })
}

/// The sent texts as they are listed, conversation by conversation.
pub fn listing(disk: &Disk) -> Result<Vec<(Pair, Origin)>, Damaged> {
    let mut texts =
        Vec::from_iter(SET_ASIDE.load::<Vec<_>>(disk)?.into_iter().map(|(key, it)| (key, it.place)));
    for row in OUTBOX.rows(disk) {
        let ((pair, position), written) = row?;
        let origin = Origin { author: written.life, position };
        texts.extend((!written.is_lost()).then_some(((pair, origin), place_of(position))));
    }
    texts.sort_unstable_by_key(|&((pair, _), place)| (pair, place));
    Ok(texts.into_iter().map(|(key, _)| key).collect())
}

/// Places the texts that are set aside on a disk whose `own` listing has gained a backup's. No clock orders two branches,
/// so each of the backup's texts goes as early as those before it allow.
pub fn place(disk: &mut Disk, own: Vec<(Pair, Origin)>, backup: &Disk) -> Result<(), Damaged> {
    let mut aside = SET_ASIDE.load::<BTreeMap<_, _>>(disk)?;
    if aside.is_empty() {
        return Ok(());
    }
    let (mut ranks, mut latest) =
        (BTreeMap::from_iter(own.iter().zip(1..).map(|(&key, rank)| (key, (rank, 0)))), 0);
    let mut positions = BTreeSet::new();
    for (key @ (pair, Origin { position, .. }), rank) in listing(backup)?.into_iter().zip(1u64..) {
        // The disk may hold what damage has taken from before this text.
        if position > 0 && !positions.contains(&(pair, position - 1)) {
            let earlier = own.iter().rposition(|it| it.0 == pair && it.1.position < position);
            latest = latest.max(earlier.map_or(0, |index| index + 1));
        }
        positions.insert((pair, position));
        latest = ranks.entry(key).or_insert((latest, rank)).0.max(latest);
    }
    let (mut merged, mut passed) = (Vec::from_iter(ranks), BTreeMap::new());
    merged.sort_unstable_by_key(|&(_, rank)| rank);
    let outboxes = outboxes(disk)?;
    for ((key @ (pair, origin), _), rank) in merged.into_iter().zip(0..) {
        let before = passed.entry(pair).or_insert(0);
        let held = outboxes.get(&pair).and_then(|it| it.get(usize::try_from(origin.position).ok()?));
        if held.is_some_and(|it| it.life == origin.author && !it.is_lost()) {
            *before = (origin.position + 1).max(*before);
        } else if let Some(mut text) = aside.remove(&key) {
            text.place = (*before, rank);
            SET_ASIDE.insert(disk, &key, &text);
        }
    }
    // The rest have come back into the outbox.
    let mut writes = Writes::default();
    aside.keys().for_each(|key| SET_ASIDE.remove(&mut writes, key));
    writes.apply_to(disk);
    Ok(())
}

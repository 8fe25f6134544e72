//! What a driver does with the post's rows while no [`Post`](crate::Post) is running: it parts them by member for
//! a backup, adds a backup's to them, and trims those that are left of a damaged disk.

mod branches;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Folder;
use crate::lineage::{Origin, Reached};
use crate::store::{
    ACKED, ARRIVED, DATES, DELIVERED_AS_REPEAT, HEARD_LATE, INBOX, IdempotencyKey, KEYS_SENT, KEYS_STORED,
    OUTBOX, Pair, REACHED, SET_ASIDE, Stored, UNORDERED, WRITTEN_AFTER, Written, claim_id,
};

/// A position can be made up, so an outbox ends at a gap that would take more rows than this.
const LOST_TEXTS_MAX: u64 = 100_000;

/// Picks the rows that hold one member's texts, and the inbox's count. It must be shown a disk's rows in their order.
pub struct Sieve {
    member: MemberId,
    /// Those of the member's texts so far.
    requests: BTreeSet<RequestId>,
}

impl Sieve {
    pub fn new(member: MemberId) -> Self {
        Self { member, requests: BTreeSet::new() }
    }

    pub fn picks(&mut self, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        let is_own = |pair: Pair| pair.own == self.member;
        if let Some(((pair, _), written)) = OUTBOX.read(key, value)? {
            self.requests.extend(is_own(pair).then_some(written.request));
            return Ok(is_own(pair));
        }
        Ok(WRITTEN_AFTER.read(key, value)?.is_some_and(|(request, _)| self.requests.contains(&request))
            || ACKED.read(key, value)?.is_some_and(|(pair, _)| is_own(pair))
            || UNORDERED.read(key, value)?.is_some_and(|((pair, _), ())| is_own(pair))
            || SET_ASIDE.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || DELIVERED_AS_REPEAT.read(key, value)?.is_some_and(|((pair, _), ())| is_own(pair))
            || KEYS_SENT.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || KEYS_STORED.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || HEARD_LATE.read(key, value)?.is_some_and(|((pair, _), ())| is_own(pair))
            || REACHED.read(key, value)?.is_some_and(|(pair, _)| is_own(pair))
            || DATES.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || INBOX.read(key, value)?.is_some_and(|(_, stored)| is_own(stored.pair))
            || ARRIVED.read(key, value)?.is_some())
    }
}

/// The members whose texts these rows hold.
pub fn owners(disk: &Disk) -> Result<BTreeSet<MemberId>, Damaged> {
    let writers = OUTBOX.rows(disk).map(|row| row.map(|((pair, _), _)| pair.own));
    let writers = writers.chain(SET_ASIDE.rows(disk).map(|row| row.map(|((pair, _), _)| pair.own)));
    writers.chain(INBOX.rows(disk).map(|row| row.map(|(_, stored)| stored.pair.own))).collect()
}

/// Makes whole outboxes of the texts that are left. The inbox can have gaps.
pub fn trim(disk: &mut Disk) -> Result<(), Damaged> {
    fill_gaps(disk)?;
    let (mut writes, outboxes) = (Writes::default(), outboxes(disk)?);
    let length = |pair| outboxes.get(&pair).map_or(0, Vec::len) as u64;
    for (key, _) in OUTBOX.load::<Vec<_>>(disk)?.iter().filter(|((pair, at), _)| *at >= length(*pair)) {
        OUTBOX.remove(&mut writes, key);
    }
    for (key @ (pair, _), mut aside) in SET_ASIDE.load::<Vec<_>>(disk)? {
        aside.place.0 = aside.place.0.min(length(pair));
        SET_ASIDE.put(&mut writes, &key, &aside);
    }
    let acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    acked.keys().for_each(|pair| ACKED.put(&mut writes, pair, &0));
    // Where the count is lost the recipient is asked again, but not about a text that can no longer be sent.
    let is_over =
        |written: &Written| !written.is_lost() && (written.is_overtaken || written.folder != Folder::Current);
    for (pair, outbox) in &outboxes {
        let at_least = outbox.iter().rposition(is_over).map_or(0, |position| position as u64 + 1);
        ACKED.put(&mut writes, pair, &acked.get(pair).copied().unwrap_or(0).clamp(at_least, length(*pair)));
    }
    // The next text must come after all that were written, though the last to arrive may be lost.
    ARRIVED.put(&mut writes, &(), &arrived(disk)?);
    let dates = DATES.load::<BTreeMap<_, _>>(disk)?;
    let unordered = UNORDERED.load::<BTreeMap<_, _>>(disk)?;
    // No text that is kept may be stored again.
    let mut reached = REACHED.load::<BTreeMap<_, Reached>>(disk)?;
    for Stored { pair, origin, .. } in INBOX.load::<BTreeMap<_, _>>(disk)?.into_values() {
        let Some(origin) = origin else { continue };
        let reached = reached.entry(pair).or_default();
        let is_news = reached.rank(origin).is_none();
        if is_news && !dates.contains_key(&(pair, origin.author)) {
            // With no row, a merge would take this life for one that an older version heard, and put it first.
            DATES.put(&mut writes, &(pair, origin.author), &None);
        }
        reached.add_text(origin);
        if is_news && unordered.contains_key(&(pair, origin)) {
            reached.doubt_latest();
        }
    }
    reached.iter().for_each(|(pair, reached)| REACHED.put(&mut writes, pair, reached));
    writes.apply_to(disk);
    Ok(())
}

/// An outbox is known to its peer by positions, so each lost text leaves a row.
fn fill_gaps(disk: &mut Disk) -> Result<(), Damaged> {
    let mut taken = ids(disk)?;
    let (mut writes, mut ends, mut room) = (Writes::default(), BTreeMap::new(), LOST_TEXTS_MAX);
    for row in OUTBOX.sorted(disk)? {
        let ((pair, position), next) = row?;
        let end = ends.entry(pair).or_insert(0);
        if position - *end <= room {
            for lost in core::mem::replace(end, position + 1)..position {
                room -= 1;
                let request = claim_id(&mut taken, RequestId(u64::MAX - room));
                OUTBOX.put(&mut writes, &(pair, lost), &next.lost_before(request));
            }
        }
    }
    writes.apply_to(disk);
    Ok(())
}

/// Adds the texts of a backup, and loses none of the disk's. Returns whether there was a place for them all: only one of two
/// [`branches`] of an outbox can have texts waiting. A text whose id names another on the disk gets a new one.
pub fn add_backup(disk: &mut Disk, backup: &Disk) -> Result<bool, Damaged> {
    let listing = branches::listing(disk)?;
    branches::note_delivered_repeats(disk, backup)?;
    let has_room = branches::set_aside(disk, backup)?;
    reopen(disk, backup)?;
    let (mut writes, own, backed_up) = (Writes::default(), outboxes(disk)?, outboxes(backup)?);
    let own_outbox = |pair: &Pair| own.get(pair).map_or(&[][..], Vec::as_slice);
    let fitting = backed_up.iter().filter(|(pair, outbox)| are_one_history(own_outbox(pair), outbox));
    let fitting = BTreeSet::from_iter(fitting.map(|(pair, _)| pair));
    let fits = |pair: &Pair| fitting.contains(pair);
    let own_acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    let backup_acked = ACKED.load::<BTreeMap<_, _>>(backup)?;
    let mut taken = ids(disk)?;
    let (counts, mut counted) = (WRITTEN_AFTER.load::<BTreeMap<_, _>>(backup)?, Vec::new());
    let aside = SET_ASIDE.load::<BTreeMap<_, _>>(disk)?;
    // As `Writes` the texts would take twice the memory.
    let mut added = Disk::new();
    for row in OUTBOX.rows(backup) {
        let (key @ (pair, at), mut written) = row?;
        if !fits(&pair) {
            continue;
        }
        let held = usize::try_from(at).ok().and_then(|at| own_outbox(&pair).get(at));
        let gap = held.filter(|held| held.is_lost() && !written.is_lost());
        // One that has ended since the backup was delivered if a later text of its life was. Otherwise nobody knows.
        let has_ended = backup_acked.get(&pair) <= Some(&at) && own_acked.get(&pair) > Some(&at);
        written.is_overtaken |= has_ended && gap.is_some_and(|gap| gap.author() != written.life);
        let held = held.filter(|_| gap.is_none());
        let returning =
            aside.get(&(pair, Origin { author: written.life, position: at })).map(|it| &it.written);
        if let Some(returning) = returning.filter(|_| backup_acked.get(&pair) > Some(&at)) {
            written.clone_from(returning);
        }
        let request = held
            .or(returning.filter(|_| !written.is_lost()))
            .map_or_else(|| claim_id(&mut taken, written.request), |held| held.request);
        counted.extend(counts.get(&written.request).map(|&count| (request, count)));
        match held {
            None => OUTBOX.insert(&mut added, &key, &Written { request, ..written }),
            Some(held) if own_acked.get(&pair) <= Some(&at) && backup_acked.get(&pair) > Some(&at) => {
                let is_overtaken = written.author() != held.life;
                OUTBOX.insert(&mut added, &key, &Written { is_overtaken, ..held.clone() });
            }
            Some(_) => {}
        }
    }
    copy(&ACKED, backup, &mut writes, |pair, acked| fits(pair) && own_acked.get(pair) < Some(acked))?;
    copy(&KEYS_SENT, backup, &mut writes, |(pair, _), _| fits(pair))?;
    copy(&KEYS_STORED, backup, &mut writes, |_, _| true)?;
    copy(&HEARD_LATE, backup, &mut writes, |_, ()| true)?;
    copy(&UNORDERED, backup, &mut writes, |_, ()| true)?;
    drop(fitting);
    drop((own, backed_up, taken, counts));
    let reached = add_reached(disk, backup, &mut writes)?;
    add_inbox(disk, backup, &reached, counted, &mut writes, &mut added)?;
    writes.apply_to(disk);
    disk.extend(added);
    branches::place(disk, listing, backup)?;
    Ok(has_room)
}

/// Those of all the sent texts.
fn ids(disk: &Disk) -> Result<BTreeSet<RequestId>, Damaged> {
    let aside = SET_ASIDE.rows(disk).map(|row| Ok(row?.1.written.request));
    OUTBOX.rows(disk).map(|row| Ok(row?.1.request)).chain(aside).collect()
}

/// The recipient is asked again about lost texts that were waiting in the backup, and so about any that were given up
/// behind them. That cannot go back past a text which may no longer be sent.
fn reopen(disk: &mut Disk, backup: &Disk) -> Result<(), Damaged> {
    let (backed_up, acked) = (outboxes(backup)?, ACKED.load::<BTreeMap<_, _>>(backup)?);
    let own_acked = ACKED.load::<BTreeMap<_, _>>(disk)?;
    for (pair, outbox) in outboxes(disk)? {
        let ended = own_acked.get(&pair).map_or(0, |&acked| outbox.len().min(acked as usize));
        let Some(whole) = backed_up.get(&pair).filter(|it| are_one_history(&outbox, it)) else { continue };
        let given_up = outbox.iter().rposition(|it| !it.is_overtaken).map_or(0, |last| last + 1);
        let is_final = |(at, it): (usize, &Written)| {
            it.is_overtaken && at < given_up || it.folder != Folder::Current && !it.is_lost()
        };
        let open = outbox.iter().enumerate().rposition(is_final).map_or(0, |last| last + 1);
        let is_found = |&at: &usize| {
            outbox[at].is_lost() && !whole[at].is_lost() && acked.get(&pair) <= Some(&(at as u64))
        };
        if let Some(first) = (open..ended.min(whole.len())).find(is_found) {
            ACKED.insert(disk, &pair, &(first as u64));
            for (at, written) in (0..).zip(outbox).skip(first) {
                OUTBOX.insert(disk, &(pair, at), &Written { is_overtaken: false, ..written });
            }
        }
    }
    Ok(())
}

/// Whether one outbox continues the other. A gap in either shows nothing, until a text after it is in both.
fn are_one_history(one: &[Written], other: &[Written]) -> bool {
    let mut pairs = one.iter().zip(other);
    pairs.next_back().is_none_or(is_same)
        && pairs.filter(|(one, other)| !one.is_lost() && !other.is_lost()).all(is_same)
}

/// Whether two rows at one position hold one text. Either may have been given a new id, or have lost its words.
fn is_same((one, other): (&Written, &Written)) -> bool {
    let is_deleted = [one.folder, other.folder].contains(&Folder::Deleted);
    (one.life, one.at, one.is_lost()) == (other.life, other.at, other.is_lost())
        && (is_deleted || one.body == other.body)
}

/// Merges the records of what has been stored, and returns those of the backup's conversations.
fn add_reached(disk: &Disk, backup: &Disk, writes: &mut Writes) -> Result<BTreeMap<Pair, Reached>, Damaged> {
    let mut dates = DATES.load::<BTreeMap<_, _>>(disk)?;
    for (key, date) in DATES.load::<Vec<_>>(backup)? {
        let first = dates.entry(key).or_default();
        *first = first.iter().copied().chain(date).min();
        DATES.put(writes, &key, first);
    }
    let (own, mut merged) =
        (REACHED.load::<BTreeMap<_, Reached>>(disk)?, REACHED.load::<BTreeMap<_, _>>(backup)?);
    let late = HEARD_LATE.rows(disk).chain(HEARD_LATE.rows(backup)).collect::<Result<BTreeMap<_, _>, _>>()?;
    let mut unordered = BTreeSet::new();
    for (&pair, reached) in &mut merged {
        if let Some(own) = own.get(&pair) {
            let date = |life| dates.get(&(pair, life)).copied();
            let mut guessed =
                BTreeSet::from_iter(reached.overlapped_by(own).chain(own.overlapped_by(reached)));
            for mut lives in reached.unlinked_with(own) {
                lives.sort_by_key(|&life| date(life));
                match date(lives[0]) {
                    Some(None) => guessed.extend(lives),
                    Some(_) => guessed.extend(late.contains_key(&(pair, lives[1])).then_some(lives[1])),
                    None => {}
                }
            }
            reached.add(own, date);
            if reached.latest().is_some_and(|latest| guessed.contains(&latest.life)) {
                reached.doubt_latest();
            }
            unordered.extend(guessed.into_iter().map(|life| (pair, life)));
        }
        REACHED.put(writes, &pair, reached);
    }
    for row in INBOX.rows(disk).chain(INBOX.rows(backup)) {
        let (_, Stored { pair, origin, .. }) = row?;
        if let Some(origin) = origin.filter(|it| unordered.contains(&(pair, it.author))) {
            UNORDERED.put(writes, &(pair, origin), &());
        }
    }
    Ok(merged)
}

/// Merges the inboxes. A number that a client holds, from this disk or from the backup's, must name no other text. So a
/// disk that has given out none keeps the backup's, and on any other an added text gives them all numbers above both counts.
/// `counted` has the backup's [`WRITTEN_AFTER`] for those of its texts that the disk will hold, by their ids there.
fn add_inbox(
    disk: &Disk,
    backup: &Disk,
    reached: &BTreeMap<Pair, Reached>,
    counted: Vec<(RequestId, u64)>,
    writes: &mut Writes,
    added: &mut Disk,
) -> Result<(), Damaged> {
    let (mut own, backed_up) = (inbox(disk)?, inbox(backup)?);
    match_repeats(
        &mut own,
        &backed_up,
        KEYS_STORED.rows(disk).chain(KEYS_STORED.rows(backup)).collect::<Result<_, _>>()?,
    );
    let own_copies = BTreeMap::from_iter(own.iter().map(|(number, it)| (gist(it), (*number, it.folder))));
    let shared = backed_up.iter().map(|(number, stored)| Some((*number, own_copies.get(&gist(stored))?.0)));
    let own_counts = WRITTEN_AFTER.load::<BTreeMap<_, _>>(disk)?;
    let mut places = BTreeMap::new();
    let (own_count, backup_count) = (arrived(disk)?, arrived(backup)?);
    // A page could not hold the numbers that would follow such a count, so its texts get new ones. The backup is not
    // refused: it may be an honest one, from a handset whose count a housemate's made-up backup had raised.
    let backup_count = if backup_count > 1 << 52 { 0 } else { backup_count };
    if backup_count > own_count {
        ARRIVED.put(writes, &(), &backup_count);
    }

    // The new numbers of the backup's texts, and last that of whatever follows them.
    let mut of_backup = BTreeMap::new();
    if let Some(shared) = shared.collect::<Option<BTreeMap<_, _>>>() {
        of_backup.insert(u64::MAX, shared.values().max().map_or(0, |last| last + 1));
        of_backup.extend(shared);
        places = own_counts;
    } else {
        own.iter().for_each(|(number, _)| INBOX.remove(writes, number));
        let mut lacked = lacked_by(&backed_up, &REACHED.load(backup)?, reached, own).into_iter().peekable();
        // The new numbers of the texts that only the disk has, by their readers and their old numbers.
        let mut of_own = BTreeMap::new();
        let mut next = if own_count == 0 { 0 } else { own_count.max(backup_count) };
        let mut put = |old_number: u64, stored: &Stored| {
            let number = next.max(old_number.min(backup_count));
            INBOX.insert(added, &number, stored);
            next = number + 1;
            number
        };
        for (number, mut stored) in backed_up {
            while let Some((_, own_number, earlier)) = lacked.next_if(|(before, ..)| *before <= number) {
                of_own.insert((earlier.pair.own, own_number), put(own_number, &earlier));
            }
            own_copies.get(&gist(&stored)).inspect(|(_, folder)| stored.folder = *folder);
            of_backup.insert(number, put(number, &stored));
        }
        for (before, own_number, stored) in lacked {
            let number = put(own_number, &stored);
            of_own.insert((stored.pair.own, own_number), number);
            if before == u64::MAX {
                of_backup.entry(u64::MAX).or_insert(number);
            }
        }
        of_backup.entry(u64::MAX).or_insert(next);
        // A text that was written here stays before the next that its writer received. A housemate's is no guide, since
        // their backup can put it anywhere.
        for row in OUTBOX.rows(disk) {
            let ((Pair { own, .. }, _), written) = row?;
            let Some(count) = own_counts.get(&written.request) else { continue };
            let later = of_own.range((own, *count)..=(own, u64::MAX)).next();
            places.insert(written.request, later.map_or(next, |(_, &number)| number));
        }
    }
    for (request, count) in counted {
        let place = of_backup.range(count..).next().map_or(0, |(_, &number)| number);
        places.entry(request).and_modify(|own| *own = place.min(*own)).or_insert(place);
    }
    places.iter().for_each(|(request, place)| WRITTEN_AFTER.insert(added, request, place));
    Ok(())
}

/// Gives each of the `own` texts the origin of the backup's text with its key, so that the two are known for one.
fn match_repeats(
    own: &mut [(u64, Stored)],
    backed_up: &[(u64, Stored)],
    keys: BTreeMap<(Pair, Origin), IdempotencyKey>,
) {
    let key = |stored: &Stored| Some((stored.pair, *keys.get(&(stored.pair, stored.origin?))?));
    let origins = BTreeMap::from_iter(backed_up.iter().filter_map(|(_, it)| Some((key(it)?, it.origin))));
    for (_, stored) in own {
        stored.origin = key(stored).and_then(|key| origins.get(&key).copied()).unwrap_or(stored.origin);
    }
}

/// The `own` texts that a backup lacks, in their new order, each with the number in the backup that it goes before and its
/// own number. One is old if the backup's disk had `heard` of it, or holds a later text from its sender by the `merged`
/// record, and then goes where its sender put it. Any other came later than them all.
fn lacked_by(
    backed_up: &[(u64, Stored)],
    heard: &BTreeMap<Pair, Reached>,
    merged: &BTreeMap<Pair, Reached>,
    own: Vec<(u64, Stored)>,
) -> Vec<(u64, u64, Stored)> {
    let numbers = BTreeMap::from_iter(backed_up.iter().map(|(number, stored)| (gist(stored), *number)));
    let rank_in = |record: &BTreeMap<Pair, Reached>, it: &Stored| record.get(&it.pair)?.rank(it.origin?);
    // The texts of older versions have no origin. They come first, and only the clock can order them.
    let rank = |stored: &Stored| (rank_in(merged, stored), stored.at);
    // Each conversation's numbers with the highest rank so far. Both ascend, so both can be searched.
    let mut conversations = BTreeMap::<Pair, Vec<_>>::new();
    for (number, stored) in backed_up {
        let texts = conversations.entry(stored.pair).or_default();
        let highest = texts.last().map_or(rank(stored), |&(_, before)| rank(stored).max(before));
        texts.push((*number, highest));
    }
    let (mut lacked, mut previous) = (Vec::new(), 0);
    for (number, stored) in own {
        if let Some(shared) = numbers.get(&gist(&stored)) {
            previous = shared.saturating_add(1);
            continue;
        }
        let (own_rank, peers) =
            (rank(&stored), conversations.get(&stored.pair).map_or(&[][..], Vec::as_slice));
        let (before, after) = peers.split_at(peers.partition_point(|&(_, highest)| highest <= own_rank));
        let later = after.first().map(|&(number, _)| number);
        if later.is_some() || rank_in(heard, &stored).is_some() {
            let later = later.unwrap_or(u64::MAX);
            let earlier = before.last().map_or(0, |(number, _)| number.saturating_add(1));
            previous = previous.clamp(earlier, later);
            lacked.push((previous, number, stored));
        } else {
            lacked.push((u64::MAX, number, stored));
        }
    }
    lacked.sort_by_key(|(before, ..)| *before);
    lacked
}

/// What is the same in two copies of a text.
fn gist(stored: &Stored) -> (Pair, Result<Origin, (Time, String)>) {
    (stored.pair, stored.origin.ok_or_else(|| (stored.at, stored.body.clone())))
}

/// A number above that of every text that has arrived.
fn arrived(disk: &Disk) -> Result<u64, Damaged> {
    let counts = WRITTEN_AFTER.load::<Vec<_>>(disk)?.into_iter().map(|(_, count)| count);
    let noted = ARRIVED.load::<Vec<_>>(disk)?.into_iter().map(|((), count)| count);
    let mut next = INBOX.rows(disk).map(|row| row.map(|(number, _)| number.saturating_add(1)));
    next.try_fold(counts.chain(noted).max().unwrap_or(0), |most, next| Ok(most.max(next?)))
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

/// In order of arrival, which the keys on the disk are not.
fn inbox(disk: &Disk) -> Result<Vec<(u64, Stored)>, Damaged> {
    INBOX.sorted(disk)?.collect()
}

/// Each as far as its first missing text.
fn outboxes(disk: &Disk) -> Result<BTreeMap<Pair, Vec<Written>>, Damaged> {
    let mut outboxes = BTreeMap::<_, Vec<_>>::new();
    for row in OUTBOX.sorted(disk)? {
        let ((pair, position), written) = row?;
        let outbox = outboxes.entry(pair).or_default();
        if outbox.len() as u64 == position {
            outbox.push(written);
        }
    }
    outboxes.values_mut().for_each(Vec::shrink_to_fit);
    Ok(outboxes)
}

#[cfg(test)]
mod tests {
    use alloc::string::ToString;

    use super::*;
    use crate::lineage::Life;

    /// So many that work in their square would take minutes.
    const TEXTS: u64 = 120_000;

    /// One conversation, in which each text's body is its position.
    fn disk_with(written: u64, stored: impl Iterator<Item = u64>) -> Disk {
        let (mut disk, mut writes) = (Disk::new(), Writes::default());
        let pair = Pair { own: MemberId(0), peer: MemberId(1) };
        let (life, at, folder) = (Life::FOUNDING, Time::ZERO, Folder::Current);
        for position in 0..written {
            let (request, body) = (RequestId(position), position.to_string());
            let text = Written { request, life, at, folder, body, is_overtaken: false };
            OUTBOX.put(&mut writes, &(pair, position), &text);
        }
        for position in stored {
            let (origin, body) = (Some(Origin { author: life, position }), position.to_string());
            INBOX.put(&mut writes, &position, &Stored { pair, at, folder, body, origin });
        }
        writes.apply_to(&mut disk);
        trim(&mut disk).unwrap();
        disk
    }

    #[test]
    fn a_long_conversation_comes_back_whole_and_in_order() {
        let backup = disk_with(TEXTS, (0..TEXTS).step_by(2));
        for (mut disk, step) in [(Disk::new(), 2), (disk_with(TEXTS - 1, (1..TEXTS).step_by(2)), 1)] {
            assert_eq!(add_backup(&mut disk, &backup), Ok(true));
            assert_eq!(outboxes(&disk).unwrap().values().flatten().count() as u64, TEXTS);
            let bodies = inbox(&disk).unwrap().into_iter().map(|(_, stored)| stored.body);
            assert!(bodies.eq((0..TEXTS).step_by(step).map(|it| it.to_string())));
        }
    }
}

//! The sent texts of a backup that is added to a disk. An outbox is known to its reader by positions, so only one goes on:
//! the disk's, or the backup's if the disk has none. Any other text is [set aside](SET_ASIDE), and goes from there if it waits.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk};
use harrow_charter::MemberId;

use super::blocks::{Numbers, Rank};
use super::{ids, outboxes, unsent};
use crate::Folder;
use crate::lineage::Origin;
use crate::store::{
    ACKED, Aside, Block, DELIVERED_AS_REPEAT, KEYS_SENT, OUTBOX, Pair, SET_ASIDE, WRITTEN_AFTER, Written,
    claim_id, fingerprint, listing,
};

/// A sent text, in the outbox or set aside.
pub(super) struct Sent {
    pub origin: Origin,
    pub written: Written,
    pub is_aside: bool,
    after: Option<u64>,
    is_delivered: bool,
}

impl Sent {
    /// What is the same in two tries of a request, though one has been deleted.
    fn request(&self) -> (RequestId, String) {
        request_of(&self.written)
    }
}

pub(super) fn request_of(Written { request, folder, body, .. }: &Written) -> (RequestId, String) {
    (*request, if *folder == Folder::Deleted { body.clone() } else { fingerprint(body) })
}

/// The `texts` of a conversation are as they are listed.
fn save(pair: Pair, texts: Vec<Sent>, disk: &mut Disk) {
    let mut next_position = 0;
    for (Sent { origin, mut written, is_aside, after, is_delivered }, rank) in texts.into_iter().zip(0..) {
        if is_aside {
            written.is_overtaken = !is_delivered;
            SET_ASIDE.insert(disk, &(pair, origin), &Aside { written, place: (next_position, rank), after });
        } else {
            after.inspect(|after| WRITTEN_AFTER.insert(disk, &written.request, after));
            OUTBOX.insert(disk, &(pair, origin.position), &written);
            next_position += 1;
        }
    }
}

/// The member's sent texts, as each conversation lists them.
fn conversations(disk: &Disk, member: MemberId) -> Result<BTreeMap<Pair, Vec<Sent>>, Damaged> {
    let mut all = BTreeMap::from_iter(outboxes(disk)?.into_iter().map(|(pair, it)| (pair, (it, Vec::new()))));
    for row in SET_ASIDE.sorted(disk)? {
        let ((pair, origin), aside) = row?;
        all.entry(pair).or_default().1.push((origin, aside));
    }
    let (acked, counts) = (ACKED.load::<BTreeMap<_, _>>(disk)?, WRITTEN_AFTER.load::<BTreeMap<_, _>>(disk)?);
    let repeats = DELIVERED_AS_REPEAT.load::<BTreeMap<_, _>>(disk)?;
    let read = |pair: Pair, outbox: Vec<Written>, aside: Vec<(Origin, Aside)>| {
        let order = listing(&outbox, aside.iter().map(|(_, it)| it));
        let outbox = (0..).zip(outbox).map(|(position, written)| {
            (Origin { author: written.life, position }, counts.get(&written.request).copied(), false, written)
        });
        let aside = aside.into_iter().map(|(origin, it)| (origin, it.after, true, it.written));
        let mut texts = Vec::from_iter(outbox.chain(aside).map(|(origin, after, is_aside, written)| {
            let has_ended = is_aside || acked.get(&pair) > Some(&origin.position);
            let is_delivered = has_ended && !written.is_overtaken || repeats.contains_key(&(pair, origin));
            Some(Sent { origin, written, is_aside, after, is_delivered })
        }));
        (pair, order.into_iter().filter_map(|index| texts[index].take()).collect())
    };
    Ok(all
        .into_iter()
        .filter(|(pair, _)| pair.own == member)
        .map(|(pair, (outbox, aside))| read(pair, outbox, aside))
        .collect())
}

/// A text whose id names another on the disk gets a new one. The member's inbox has been given its `numbers`.
pub(super) fn add(
    disk: &mut Disk,
    backup: &Disk,
    member: MemberId,
    block: Block,
    may_send: bool,
    numbers: &Numbers,
) -> Result<(), Damaged> {
    let (mut all, mut taken) = (conversations(disk, member)?, ids(disk)?);
    for text in all.values_mut().flatten().filter(|_| numbers.have_changed) {
        text.after = text.after.map(|it| numbers.at(numbers.rank_on_disk(text.written.block, it)));
    }
    let (mut live, mut waiting) = (BTreeSet::new(), unsent::of_backup(backup, member, block)?);
    for (pair, mut added) in conversations(backup, member)? {
        for text in &mut added {
            text.written.block = Some(block.or_earlier(text.written.block));
            text.after = text.after.map(|it| numbers.at(Rank::of_backup(text.written.block, it)));
        }
        let own = all.entry(pair).or_default();
        let claim = |text: &mut Sent| text.written.request = claim_id(&mut taken, text.written.request);
        let runs = waiting.remove(&pair).filter(|_| may_send).unwrap_or_default();
        let known = BTreeSet::from_iter(own.iter().filter(|it| !it.written.is_lost()).map(|it| it.origin));
        if may_send && own.is_empty() {
            added.iter_mut().for_each(claim);
            live.insert(pair);
            *own = added;
            let outbox = BTreeSet::from_iter(own.iter().filter(|it| !it.is_aside).map(|it| it.origin));
            unsent::add(disk, pair, runs, own, &outbox)?;
        } else {
            set_aside(own, added, claim);
            unsent::add(disk, pair, runs, own, &known)?;
        }
    }
    all.into_iter().for_each(|(pair, texts)| save(pair, texts, disk));
    for (pair, acked) in ACKED.load::<Vec<_>>(backup)?.iter().filter(|(pair, _)| live.contains(pair)) {
        ACKED.insert(disk, pair, acked);
    }
    for (text, key) in KEYS_SENT.load::<Vec<_>>(backup)?.iter().filter(|((pair, _), _)| live.contains(pair)) {
        KEYS_SENT.insert(disk, text, key);
    }
    for (text, ()) in
        DELIVERED_AS_REPEAT.load::<Vec<_>>(backup)?.iter().filter(|((pair, _), _)| live.contains(pair))
    {
        DELIVERED_AS_REPEAT.insert(disk, text, &());
    }
    Ok(())
}

/// Lists the `added` texts that the disk lacks behind its earlier blocks, and between the texts that both have. Those get
/// back any words that were deleted.
fn set_aside(own: &mut Vec<Sent>, added: Vec<Sent>, mut claim: impl FnMut(&mut Sent)) {
    let known = || own.iter().zip(0..).filter(|(it, _)| !it.written.is_lost());
    let by_origin = BTreeMap::from_iter(known().map(|(it, index)| (it.origin, index)));
    let by_request = BTreeMap::from_iter(known().map(|(it, index)| (it.request(), index)));
    let blocks = Vec::from_iter(own.iter().map_while(|it| it.written.block));
    // Each with the index of the disk's text that it goes before.
    let (mut lacked, mut earliest, mut unbounded) = (Vec::new(), 0, 0);
    for mut text in added.into_iter().filter(|it| !it.written.is_lost()) {
        let Some(&index) = by_origin.get(&text.origin).or_else(|| by_request.get(&text.request())) else {
            let behind_blocks = blocks.partition_point(|&it| Some(it) < text.written.block);
            claim(&mut text);
            lacked.push((earliest.max(behind_blocks), Sent { is_aside: true, ..text }));
            continue;
        };
        lacked[unbounded..].iter_mut().for_each(|(before, _)| *before = index.max(earliest).min(*before));
        (earliest, unbounded) = (earliest.max(index + 1), lacked.len());
        let twin: &mut Sent = &mut own[index];
        if twin.written.folder == Folder::Deleted {
            (twin.written.folder, twin.written.body) = (text.written.folder, text.written.body);
        }
        twin.written.block = text.written.block.map(|it| it.or_earlier(twin.written.block));
        twin.after = twin.after.into_iter().chain(text.after).min();
        twin.is_delivered |= text.is_delivered;
    }
    lacked.extend(core::mem::take(own).into_iter().enumerate());
    lacked.sort_by_key(|(index, _)| *index);
    own.extend(lacked.into_iter().map(|(_, text)| text));
}

//! What is left of a damaged disk's texts.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk, Writes};
use harrow_charter::Tenure;

use super::{arrived, ids, outboxes};
use crate::Folder;
use crate::reached::Reached;
use crate::store::{
    ACKED, ARRIVED, INBOX, KEYS_STORED, OUTBOX, REACHED, SET_ASIDE, Stored, UNSENT, Unsent, Written, claim_id,
};

/// A position can be made up, so an outbox ends at a gap that would take more rows than this.
const LOST_TEXTS_MAX: u64 = 100_000;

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
    for (key @ (pair, _), run) in UNSENT.load::<Vec<_>>(disk)? {
        UNSENT.put(&mut writes, &key, &Unsent { before: run.before.min(length(pair)), ..run });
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
    // No text that is kept may be stored again.
    let mut reached = REACHED.load::<BTreeMap<_, Reached>>(disk)?;
    let keys = KEYS_STORED.load::<BTreeMap<_, _>>(disk)?;
    for Stored { pair, origin, tenure, .. } in INBOX.load::<BTreeMap<_, _>>(disk)?.into_values() {
        if let Some(origin) = origin {
            let reached = reached.entry(pair).or_default();
            reached.note_text(origin, tenure);
            // Its key may be lost, and with it the record of its tenure.
            reached.note_surely(if keys.contains_key(&(pair, origin)) { Tenure::default() } else { tenure });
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

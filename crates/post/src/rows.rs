//! What a driver does with the post's rows while no [`Post`](crate::Post) is running: it parts them by member for
//! a backup, adds a backup's to them, and trims those that are left of a damaged disk.

mod blocks;
mod salvage;
mod sent;
mod spare;
mod unsent;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_base::disk::{Damaged, Disk};
use harrow_charter::MemberId;

pub use self::blocks::{Place, add_backup};
pub use self::salvage::trim;
pub use self::spare::Spare;
use crate::store::{
    ACKED, ARRIVED, DELIVERED_AS_REPEAT, INBOX, KEYS_SENT, KEYS_STORED, OUTBOX, Pair, REACHED, SET_ASIDE,
    UNORDERED, UNSENT, WRITTEN_AFTER, Written,
};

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
            || UNSENT.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || DELIVERED_AS_REPEAT.read(key, value)?.is_some_and(|((pair, _), ())| is_own(pair))
            || KEYS_SENT.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || KEYS_STORED.read(key, value)?.is_some_and(|((pair, _), _)| is_own(pair))
            || REACHED.read(key, value)?.is_some_and(|(pair, _)| is_own(pair))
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

/// Those of all the sent texts.
fn ids(disk: &Disk) -> Result<BTreeSet<RequestId>, Damaged> {
    let aside = SET_ASIDE.rows(disk).map(|row| Ok(row?.1.written.request));
    OUTBOX.rows(disk).map(|row| Ok(row?.1.request)).chain(aside).collect()
}

/// A number above that of every text that has arrived.
fn arrived(disk: &Disk) -> Result<u64, Damaged> {
    let counts = WRITTEN_AFTER.load::<Vec<_>>(disk)?.into_iter().map(|(_, count)| count);
    let noted = ARRIVED.load::<Vec<_>>(disk)?.into_iter().map(|((), count)| count);
    let mut next = INBOX.rows(disk).map(|row| row.map(|(number, _)| number.saturating_add(1)));
    next.try_fold(counts.chain(noted).max().unwrap_or(0), |most, next| Ok(most.max(next?)))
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

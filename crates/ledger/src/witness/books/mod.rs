//! A witness's log of records, and the accounts that follow from it.

mod archive;
mod bypasses;
mod closed;
mod conflicts;
mod credits;
mod gaps;
mod proofs;
mod retention;

use alloc::collections::BTreeMap;
use core::ops::Bound;

use harrow_base::Duration;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, Charter, MemberId, WardId};

use self::archive::Archive;
pub use self::archive::{Ending, Stretch};
use self::bypasses::Bypassed;
pub use self::closed::CLOSED;
pub use self::conflicts::Conflicts;
pub(crate) use self::credits::CREDITS;
pub use self::gaps::{Found, NUMBERS_PER_QUERY, Span};
use self::retention::Retention;
use super::Position;
use crate::papers::{AccountState, Claimed, ClosedBooks, Order, Record, RecordKey, Stamp, Total};
use crate::rules::{Round, Seq, Standing};

pub const LOG: Table<(WardId, RecordKey), Record> = Table::new(0x10);

pub struct Books {
    ward: WardId,
    /// The latest checkpoint. The log may still hold records that it counts.
    closed: Option<ClosedBooks>,
    retention: Retention,
    archive: Archive,
    log: BTreeMap<RecordKey, Record>,
    /// A payment is known by its payer and number, however many certificates hold it.
    settled: BTreeMap<(MemberId, Seq), (Order, RecordKey)>,
    conflicts: Conflicts,
    bypassed: BTreeMap<(MemberId, Seq), Bypassed>,
    /// The latest certified claim at each number of the ward's own accounts.
    claims: BTreeMap<(MemberId, Seq), (Order, RecordKey)>,
    accounts: BTreeMap<MemberId, AccountState>,
    /// What each ward has paid each member, by the certificates that have been entered.
    takings: BTreeMap<(MemberId, WardId), Total>,
    credits: credits::Credits,
}

impl Books {
    /// As long as an aggregator sees to a batch.
    const TWINS_APART_MAX: Duration = Duration::from_secs(1800);

    pub(crate) fn load(ward: WardId, disk: &Disk, charter: &Charter) -> Result<Self, Damaged> {
        let mut closed: BTreeMap<_, _> = CLOSED.load(disk)?;
        if !closed.values().all(|it| it.totals().are_listed(charter)) {
            return Err(CLOSED.damaged());
        }
        let mut books = Self::carried_forward(ward, closed.remove(&ward), credits::load(ward, disk)?);
        books.archive = Archive::load(ward, disk)?;
        let rows: BTreeMap<_, _> = LOG.load(disk)?;
        for ((_, key), record) in rows.into_iter().filter(|((of, _), _)| *of == ward) {
            if !record.is_listed(charter) {
                return Err(LOG.damaged());
            }
            books.apply(key, record);
        }
        Ok(books)
    }

    /// Whether the record says anything about this ward's members.
    pub fn is_concerned(&self, record: &Record, charter: &Charter) -> bool {
        let is_ours = |member| charter.member(member).ward == self.ward;
        match record {
            Record::Certificate(certificate) => certificate.backed().any(|(_, order)| {
                is_ours(order.payer) || order.payment().is_some_and(|(payee, _)| is_ours(payee))
            }),
            Record::Voucher(it) => it.ward != self.ward && it.body.lines.iter().any(|line| is_ours(line.0)),
            Record::Totals(it) => it.ward != self.ward && it.body.to == self.ward,
            Record::Bypass(bypass) => is_ours(bypass.0.payer),
        }
    }

    /// Keeps a record that has been verified.
    pub(super) fn enter(&mut self, key: RecordKey, record: Record, charter: &Charter, writes: &mut Writes) {
        LOG.put(writes, &(self.ward, key), &record);
        self.credit(&record, charter, writes);
        self.apply(key, record);
    }

    fn apply(&mut self, key: RecordKey, record: Record) {
        match &record {
            Record::Certificate(certificate) => {
                for (_, order) in certificate.backed() {
                    if !order.is_claim() {
                        self.settle(*order, certificate.batch.ward, key);
                    } else if certificate.batch.ward == self.ward
                        && self.claim(order.payer, order.seq).is_none_or(|(it, _)| order.round > it.round)
                    {
                        self.claims.insert((order.payer, order.seq), (*order, key));
                    }
                }
            }
            Record::Voucher(_) | Record::Totals(_) => {}
            Record::Bypass(bypass) => self.bypass(bypass, key),
        }
        self.log.insert(key, record);
    }

    fn settle(&mut self, order: Order, payers_ward: WardId, key: RecordKey) {
        if let Some(first) = self.rival_of(&order) {
            return self.conflicts.note(first, order);
        }
        if self.settled.contains_key(&(order.payer, order.seq)) {
            return;
        }
        self.settled.insert((order.payer, order.seq), (order, key));
        if self.totals().counts(&order) {
            return;
        }
        if let Some((payee, total)) = order.credit() {
            *self.takings.entry((payee, payers_ward)).or_default() += total;
        }
        if self.bypassed.remove(&(order.payer, order.seq)).is_some() {
            self.recount(order.payer);
        } else if payers_ward == self.ward {
            self.count_on(order.payer);
        }
    }

    /// After a change at a number that may have been counted already.
    fn recount(&mut self, payer: MemberId) {
        self.accounts.insert(payer, self.totals().account(payer));
        self.count_on(payer);
    }

    fn count_on(&mut self, payer: MemberId) {
        let account = self.accounts.entry(payer).or_default();
        loop {
            if let Some((order, _)) = self.settled.get(&(payer, account.next)) {
                account.count(order);
            } else if let Some(Bypassed { undecided, held, .. }) = self.bypassed.get(&(payer, account.next)) {
                account.heeded = account.heeded.max(undecided.iter().filter_map(Order::heeded).max());
                (account.next, account.spent) = (account.next + 1, account.spent + held);
            } else {
                return;
            }
        }
    }

    pub fn account(&self, member: MemberId) -> AccountState {
        self.accounts.get(&member).copied().unwrap_or_default()
    }

    /// The latest certified claim at this number whose record is held, and that record.
    pub fn claim(&self, payer: MemberId, seq: Seq) -> Option<&(Order, RecordKey)> {
        self.claims.get(&(payer, seq))
    }

    /// The latest certified claim at this number, by the log or by the checkpoint.
    pub fn claimed(&self, payer: MemberId, seq: Seq) -> Option<Claimed> {
        self.claim(payer, seq).map(|(claim, _)| Claimed::by(claim)).max(self.totals().claim(payer, seq))
    }

    pub fn direct_round(&self, payer: MemberId, seq: Seq) -> Round {
        self.claimed(payer, seq).map_or(0, |it| it.round)
    }

    pub fn standing(&self, member: MemberId, limit: Amount) -> Standing {
        let account = self.account(member);
        Standing { next: account.next, room: i128::from(limit) + self.proven_takings(member) - account.spent }
    }

    pub fn settled(&self, payer: MemberId, seq: Seq) -> Option<&Order> {
        self.settled.get(&(payer, seq)).map(|(order, _)| order)
    }

    /// The same, with the stamp of its certificate, and for archived numbers too.
    pub fn stamped(&self, payer: MemberId, seq: Seq) -> Option<(Order, Stamp)> {
        self.settled
            .get(&(payer, seq))
            .map(|(order, key)| (*order, key.stamp))
            .or_else(|| self.archived(payer, seq))
    }

    /// Whether this very order has a certificate that is stamped about then. Another says nothing new, not even of its date.
    pub fn is_certified_about(&self, order: &Order, stamp: Stamp) -> bool {
        self.settled.get(&(order.payer, order.seq)).is_some_and(|(settled, key)| {
            settled == order && key.stamp.time().abs_diff(stamp.time()) <= Self::TWINS_APART_MAX
        })
    }

    /// Whether the log shows how this number ended.
    fn holds(&self, payer: MemberId, seq: Seq) -> bool {
        self.settled.contains_key(&(payer, seq)) || self.bypassed.contains_key(&(payer, seq))
    }

    pub fn certificate(&self, payer: MemberId, seq: Seq) -> Option<&Record> {
        self.record(&self.settled.get(&(payer, seq))?.1)
    }

    pub fn record(&self, key: &RecordKey) -> Option<&Record> {
        self.log.get(key)
    }

    /// The records that settle this payer's numbers from `seq` on, after any that bypasses that one, and then the claim
    /// at the open number. None if that of `seq` has been dropped.
    pub fn settling(&self, payer: MemberId, seq: Seq) -> impl Iterator<Item = RecordKey> {
        let is_open = seq >= self.open_from(payer) || self.holds(payer, seq);
        let settled = self.settled.range((payer, seq)..=(payer, Seq::MAX)).map(|(_, (_, key))| *key);
        let bypass = self.bypassed.get(&(payer, seq)).map(|it| it.key);
        let next = self.account(payer).next;
        let claim = self.claim(payer, next).filter(|_| seq <= next).map(|(_, key)| *key);
        bypass.into_iter().chain(settled).chain(claim).take_while(move |_| is_open)
    }

    pub fn accounts(&self) -> impl Iterator<Item = MemberId> {
        self.accounts.keys().copied()
    }

    /// The keys of one stretch of the log, in order.
    pub fn stretch(
        &self,
        from: Position,
        until: Option<Position>,
    ) -> impl DoubleEndedIterator<Item = &RecordKey> + Clone {
        let end = until.map_or(Bound::Unbounded, |until| Bound::Excluded(first_key_at(until)));
        self.log.range((Bound::Included(first_key_at(from)), end)).map(|(key, _)| key)
    }
}

pub fn position(key: &RecordKey) -> Position {
    u64::from(key.stamp.0) << 16 | u64::from(u16::from_be_bytes([key.hash[0], key.hash[1]]))
}

fn first_key_at(position: Position) -> RecordKey {
    let mut hash = [0; 16];
    hash[..2].copy_from_slice(&(position as u16).to_be_bytes());
    RecordKey { stamp: Stamp((position >> 16) as u32), hash }
}

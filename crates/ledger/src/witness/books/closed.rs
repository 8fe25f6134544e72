//! Going on from a checkpoint's totals.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Table, Writes};
use harrow_charter::{Charter, MemberId, WardId};

use super::credits::Credits;
use super::{Archive, Books, Conflicts, Retention};
use crate::papers::{Checkpoint, ClosedBooks, Cut, Record, Total, Totals};
use crate::rules::Seq;

pub const CLOSED: Table<WardId, ClosedBooks> = Table::new(0x13);

static NO_TOTALS: Totals = Totals {
    accounts: BTreeMap::new(),
    claims: BTreeMap::new(),
    paid: BTreeMap::new(),
    histories: BTreeMap::new(),
    proven: BTreeMap::new(),
};

impl Books {
    /// Books with nothing in the log yet.
    pub(super) fn carried_forward(ward: WardId, closed: Option<ClosedBooks>, mut credits: Credits) -> Self {
        let totals = closed.as_ref().map_or(&NO_TOTALS, ClosedBooks::totals);
        for (&source, &proven) in &totals.proven {
            let credit = credits.entry(source).or_default();
            credit.floor = credit.floor.max(proven);
        }
        Self {
            ward,
            archive: Archive::default(),
            retention: Retention::default(),
            log: BTreeMap::new(),
            settled: BTreeMap::new(),
            conflicts: Conflicts::default(),
            bypassed: BTreeMap::new(),
            claims: BTreeMap::new(),
            accounts: totals.accounts.clone(),
            takings: totals.paid.iter().map(|(&payee, &total)| ((payee, ward), total)).collect(),
            credits,
            closed,
        }
    }

    pub fn closed(&self) -> Option<&ClosedBooks> {
        self.closed.as_ref()
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.closed().map(|it| &it.checkpoint)
    }

    pub fn totals(&self) -> &Totals {
        self.closed().map_or(&NO_TOTALS, ClosedBooks::totals)
    }

    /// The first of the member's numbers that the checkpoint does not count.
    pub fn open_from(&self, member: MemberId) -> Seq {
        self.totals().account(member).next
    }

    /// Whether it is one of the ward's certificates or bypasses, and not evidence of another ward's payments.
    pub fn is_own(&self, record: &Record) -> bool {
        match record {
            Record::Certificate(it) => it.batch.ward == self.ward,
            Record::Bypass(_) => true,
            Record::Voucher(_) | Record::Totals(_) => false,
        }
    }

    /// Whether a witness must have this record, beside the checkpoint, before it votes.
    pub(super) fn is_in_tail(&self, record: &Record) -> bool {
        self.is_own(record) && !self.totals().cover(record)
    }

    /// All such records, in the order of the log.
    pub fn tail(&self) -> Vec<&Record> {
        self.log.values().filter(|it| self.is_in_tail(it)).collect()
    }

    /// Whether the checkpoint is all that shows how far some account has got, as when it has just been copied.
    pub fn is_sparse(&self) -> bool {
        self.accounts.iter().any(|(&payer, it)| it.next > 0 && !self.holds(payer, it.next - 1))
    }

    /// The checkpoint's cut, moved back past the recent orders, and what the numbers below that paid a member.
    /// A till fetches the recent ones singly, so that it can list them.
    pub fn brought_forward(&self, payee: Option<MemberId>) -> (Cut, Total) {
        let mut total = payee.and_then(|it| self.totals().paid.get(&it)).copied().unwrap_or_default();
        let mut cut = Cut::default();
        for (&payer, account) in &self.totals().accounts {
            let first = cut.0.entry(payer).or_insert(account.next);
            let held = (0..account.next).rev().map_while(|seq| self.settled.get(&(payer, seq)));
            for (order, _) in held.take_while(|(_, key)| key.stamp >= self.horizon()) {
                *first = order.seq;
                total = total - order.credit().filter(|it| Some(it.0) == payee).unzip().1.unwrap_or_default();
            }
        }
        (cut, total)
    }

    /// Goes on from totals that five have signed, and that follow the last. No account moves back.
    pub(in crate::witness) fn close(&mut self, closed: ClosedBooks, charter: &Charter, writes: &mut Writes) {
        CLOSED.put(writes, &self.ward, &closed);
        self.begin_archive(writes);
        Vec::from_iter(self.totals().proven.keys().copied())
            .into_iter()
            .for_each(|it| self.save_floor(it, writes));
        self.closed = Some(closed);
        self.replay();
        self.drop_stale(charter, writes);
    }

    /// Works the accounts out again from the checkpoint and the log.
    pub(super) fn replay(&mut self) {
        let fresh = Self::carried_forward(self.ward, self.closed.take(), core::mem::take(&mut self.credits));
        let Self { archive, retention, log, .. } = core::mem::replace(self, fresh);
        self.archive = archive;
        log.into_iter().for_each(|(key, record)| self.apply(key, record));
        self.retention = retention;
    }
}

//! Summing old records up, and going on from the sums.

use alloc::collections::BTreeMap;
use core::mem;

use harrow_base::disk::{Table, Writes};
use harrow_charter::{Charter, MemberId, WardId};

use super::credits::Credits;
use super::{Account, Archive, Books, LOG};
use crate::papers::{Carried, ClosedBooks, Cut, Record, RecordKey, Stamp, Total, Totals};
use crate::rules::Seq;

pub const CLOSED: Table<WardId, ClosedBooks> = Table::new(0x13);

impl From<Carried> for Account {
    fn from(Carried { open_from, spent, heeded }: Carried) -> Self {
        Self { next: open_from, spent, unreceipted_from: open_from, guest_was_last: false, heeded }
    }
}

fn paid(totals: &Totals, payee: MemberId) -> Total {
    let (sum, digest) = (totals.paid.get(&payee).unwrap_or(&0), totals.digests.get(&payee).unwrap_or(&0));
    Total { sum: *sum, digest: *digest }
}

impl Books {
    /// Books with nothing in the log yet.
    pub(super) fn carried_forward(ward: WardId, closed: Option<ClosedBooks>, credits: Credits) -> Self {
        let mut books = Self {
            ward,
            closed: None,
            archive: Archive::default(),
            log: BTreeMap::new(),
            settled: BTreeMap::new(),
            bypassed: BTreeMap::new(),
            claims: BTreeMap::new(),
            accounts: BTreeMap::new(),
            takings: BTreeMap::new(),
            credits,
            latest_takings: BTreeMap::new(),
        };
        let Some(ClosedBooks { totals, .. }) = &closed else { return books };
        books.accounts.extend(totals.accounts.iter().map(|(&member, &carried)| (member, carried.into())));
        books.takings.extend(totals.paid.keys().map(|&payee| ((payee, ward), paid(totals, payee))));
        for (&source, &proven) in &totals.proven {
            let credit = books.credits.entry(source).or_default();
            credit.floor = credit.floor.max(proven);
        }
        Self { closed, ..books }
    }

    pub fn closed(&self) -> Option<&ClosedBooks> {
        self.closed.as_ref()
    }

    pub fn closed_until(&self) -> Option<Stamp> {
        self.closed().map(|closed| closed.closing.until)
    }

    pub fn carried(&self, member: MemberId) -> Carried {
        self.closed().map(|closed| closed.totals.account(member)).unwrap_or_default()
    }

    /// Where each account's closed numbers end.
    pub fn cut(&self) -> Cut {
        let accounts = self.closed().into_iter().flat_map(|it| &it.totals.accounts);
        Cut(accounts.map(|(&payer, carried)| (payer, carried.open_from)).collect())
    }

    /// What those numbers paid a member.
    pub fn carried_to(&self, payee: MemberId) -> Total {
        self.closed().map(|it| paid(&it.totals, payee)).unwrap_or_default()
    }

    /// The first of the member's numbers whose certificate has not been dropped.
    pub fn open_from(&self, member: MemberId) -> Seq {
        self.carried(member).open_from
    }

    /// Whether the record is one that a closing has made needless. Evidence of takings never is: a member
    /// may show an old piece again, to have it added to a new one.
    pub fn has_outlived(&self, record: &Record) -> bool {
        self.closed().is_some_and(|closed| match record {
            Record::Certificate(it) => closed.cover(it),
            Record::Statement(_) | Record::Voucher(_) | Record::Totals(_) => false,
            Record::Bypass(_) => closed.supplant(record),
        })
    }

    fn stamped_before(&self, until: Stamp) -> impl Iterator<Item = &Record> {
        self.log.range(..RecordKey { stamp: until, hash: [0; 16] }).map(|(_, record)| record)
    }

    /// The totals for a closing. Witnesses that hold the same old records get the same, whatever they
    /// have heard of later trade.
    pub fn totals_until(&self, until: Stamp, charter: &Charter) -> Totals {
        let mut totals = self.closed().map(|closed| closed.totals.clone()).unwrap_or_default();
        let (mut open_from, mut shown) = (BTreeMap::new(), BTreeMap::new());
        let mut prove = |source, sum: i128| {
            let proven = totals.proven.entry(source).or_default();
            *proven = sum.max(*proven);
        };
        for record in self.stamped_before(until) {
            match record {
                Record::Statement(it) => prove((it.member, it.ward), it.figures.least),
                Record::Bypass(_) | Record::Voucher(_) | Record::Totals(_) => {}
                Record::Certificate(it) if it.batch.ward != self.ward => {
                    shown.extend(
                        it.certified().map(|(_, order)| ((order.payer, order.seq), (it.batch.ward, order))),
                    );
                }
                Record::Certificate(it) => {
                    for (_, order) in it.certified() {
                        if order.all_receipted && order.seq < self.closable_until(order.payer) {
                            let from = open_from.entry(order.payer).or_default();
                            *from = order.seq.max(*from);
                        }
                    }
                }
            }
        }

        let mut sums = BTreeMap::new();
        for (ward, order) in shown.into_values() {
            if let Some((payee, _)) = order.payment().filter(|(to, _)| charter.member(*to).ward == self.ward)
            {
                *sums.entry((payee, ward)).or_default() += order.amount();
            }
        }
        sums.into_iter().for_each(|(source, sum)| prove(source, sum));

        for (payer, open_from) in open_from {
            // `settled` starts where the last closing ended.
            for (_, (order, _)) in self.settled.range((payer, 0)..(payer, open_from)) {
                let carried = totals.accounts.entry(payer).or_default();
                carried.open_from = order.seq + 1;
                carried.spent += order.amount();
                carried.heeded = carried.heeded.max(order.heeded());
                if let Some((payee, total)) = order.credit() {
                    *totals.paid.entry(payee).or_default() += total.sum;
                    let digest = totals.digests.entry(payee).or_default();
                    *digest = digest.wrapping_add(total.digest);
                }
            }
        }
        let later_midnight = self.closed().map(ClosedBooks::latest_midnight).filter(|&it| it > until);
        Totals { takeovers: Some(BTreeMap::new()), later_midnight, ..totals }
    }

    /// How many records the books would be rid of.
    pub fn count_dropped_by(&self, closed: &ClosedBooks) -> usize {
        self.stamped_before(closed.closing.until).filter(|record| closed.supplant(record)).count()
    }

    /// Goes on from totals that five have signed, and that follow the last. No account moves back.
    pub(in crate::witness) fn close(&mut self, closed: ClosedBooks, charter: &Charter, writes: &mut Writes) {
        CLOSED.put(writes, &self.ward, &closed);
        let credits = mem::take(&mut self.credits);
        let archive = self.archive_for(&closed.totals, writes);
        let old =
            mem::replace(self, Self { archive, ..Self::carried_forward(self.ward, Some(closed), credits) });
        for (key, record) in old.log {
            if self.closed().is_some_and(|closed| closed.supplant(&record)) {
                LOG.remove(writes, &(self.ward, key));
            } else {
                self.apply(key, record, charter);
            }
        }
    }
}

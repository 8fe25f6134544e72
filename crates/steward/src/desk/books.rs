//! The exchange's books since its founding, put together from its audits.
//!
//! An audit lists only the certificates that the wards still keep, and the desk keeps only its latest audits. So each
//! also leaves a [`Period`], which is kept for good. A complete audit closes the books: a payment that turns up
//! later is booked after it, whatever its stamp says, so that a month which has been exported never changes.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Audit, Entry};

/// By number, in the order in which their audits ended.
pub const PERIODS: Table<u32, Period> = Table::new(0x8d);

pub type Sums = BTreeMap<MemberId, i128>;

/// What one audit added to the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub as_of: Time,
    pub is_complete: bool,
    /// Those that the audit before did not list.
    pub payments: Vec<Entry>,
    /// What all that the audit counted comes to, where that is not zero. A second certificate at one number is left out.
    pub balances: Sums,
}

impl Period {
    pub fn of(audit: &Audit, previous: Option<&Audit>) -> Self {
        let mut balances = audit.brought_forward.clone();
        audit.payments.iter().for_each(|payment| payment.post(&mut balances));
        balances.retain(|_, sum| *sum != 0);
        let is_new = |it: &&Entry| previous.is_none_or(|known| known.payments.binary_search(it).is_err());
        let payments = audit.payments.iter().filter(is_new).copied().collect();
        Self { as_of: audit.as_of, is_complete: audit.is_complete, payments, balances }
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.payments.iter().flat_map(|it| [it.payer, it.payee]).chain(self.balances.keys().copied())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transaction {
    Opening(Sums),
    Payment(Entry),
    /// Payments whose certificates no audit saw, and which are known only by the wards' checkpoints.
    Totals(Sums),
    /// The balance of a member who has died or vanished goes to their heir.
    Closure(Sums),
}

pub struct Books {
    /// Each with the time at which it is booked, oldest first.
    pub transactions: Vec<(Time, Transaction)>,
    /// No later audit will book anything before this.
    pub closed_until: Time,
}

impl Books {
    /// As far as this audit. They list each payment once, and add up to its balances.
    pub fn until(audit: &Audit, mut periods: Vec<Period>, charter: &Charter) -> Self {
        match periods.iter().rposition(|it| it.as_of == audit.as_of) {
            Some(own) => periods.truncate(own),
            None => periods.retain(|it| it.as_of < audit.as_of),
        }
        periods.push(Period::of(audit, None));
        // An audit under a date that was set ahead, and has been put right, still came before the next.
        for later in (1..periods.len()).rev() {
            periods[later - 1].as_of = periods[later - 1].as_of.min(periods[later].as_of);
        }
        let mut closures =
            Vec::from_iter(charter.closures().map(|(date_s, it)| (Time::from_secs(date_s.into()), it)));
        let mut balances = charter.founding_balances();
        balances.retain(|_, sum| *sum != 0);
        let opening = (!balances.is_empty()).then(|| (Time::ZERO, Transaction::Opening(balances.clone())));
        let mut books = Self { transactions: Vec::from_iter(opening), closed_until: Time::ZERO };
        let (mut booked, last) = (BTreeSet::new(), periods.len() - 1);
        for (index, period) in periods.into_iter().enumerate() {
            for payment in period.payments.into_iter().filter(|it| booked.insert((it.payer, it.seq))) {
                payment.post(&mut balances);
                let at = payment.at.clamp(books.closed_until, period.as_of);
                books.transactions.push((at, Transaction::Payment(payment)));
            }
            for (at, closure) in closures.extract_if(.., |(at, _)| *at < period.as_of) {
                closure
                    .postings()
                    .into_iter()
                    .for_each(|(member, sum)| *balances.entry(member).or_default() += sum);
                books
                    .transactions
                    .push((at.max(books.closed_until), Transaction::Closure(closure.postings().into())));
            }
            if period.is_complete || index == last {
                let mut unlisted = period.balances.clone();
                balances.iter().for_each(|(&member, sum)| *unlisted.entry(member).or_default() -= sum);
                unlisted.retain(|_, sum| *sum != 0);
                let totals = (!unlisted.is_empty()).then_some((period.as_of, Transaction::Totals(unlisted)));
                books.transactions.extend(totals);
                balances = period.balances;
            }
            if period.is_complete {
                books.closed_until = period.as_of;
            }
        }
        books.transactions.sort_by_key(|&(at, _)| at);
        books
    }
}

/// Gives a disk those periods of another desk's that it lacks. All are then numbered in the order of their dates.
pub(super) fn add_backup(disk: &mut Disk, backup: &Disk) -> Result<(), Damaged> {
    let (own, mut added) = (PERIODS.load::<BTreeMap<_, _>>(disk)?, PERIODS.load::<BTreeMap<_, _>>(backup)?);
    added.retain(|_, period| own.values().all(|it| it != period));
    if !added.is_empty() {
        let mut all = Vec::from_iter(added.into_values().chain(own.into_values()));
        all.sort_by_key(|period| period.as_of);
        disk.take_table(PERIODS.prefix);
        (1..).zip(all).for_each(|(number, period)| PERIODS.insert(disk, &number, &period));
    }
    Ok(())
}

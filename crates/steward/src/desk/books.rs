//! The exchange's books since its founding, put together from its audits.
//!
//! An audit lists only the certificates that the wards still keep, and the desk keeps only its latest audits. So each
//! also leaves a [`Period`], which is kept for good. A complete audit closes the books: a payment that turns up
//! later is booked after it, whatever its stamp says, so that a month which has been exported never changes. Nor does an
//! amendment reach back: it is booked in the first period whose audit had it.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::stewardship::Change;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::rules::Seq;
use serde::{Deserialize, Serialize};

use super::{Audit, Basis, Entry};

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
    /// The audit's, with only the refunds among those payments.
    pub basis: Option<Basis>,
}

impl Period {
    pub fn of(audit: &Audit, previous: Option<&Audit>) -> Self {
        let mut balances = audit.brought_forward.clone();
        audit.payments.iter().for_each(|payment| payment.post(&mut balances));
        balances.retain(|_, sum| *sum != 0);
        let is_new = |it: &&Entry| previous.is_none_or(|known| known.payments.binary_search(it).is_err());
        let payments = Vec::from_iter(audit.payments.iter().filter(is_new).copied());
        let basis = audit.basis.as_ref().map(|Basis { edition, refunds }| {
            let listed = payments.iter().filter_map(|it| refunds.get_key_value(&(it.payer, it.seq)));
            Basis { edition: *edition, refunds: listed.map(|(&refund, &of)| (refund, of)).collect() }
        });
        Self { as_of: audit.as_of, is_complete: audit.is_complete, payments, balances, basis }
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
    /// An opening balance has gone to its owner, from another account.
    Correction(Sums),
}

pub struct Books {
    /// Each with the time at which it is booked, oldest first.
    pub transactions: Vec<(Time, Transaction)>,
    /// No later audit will book anything before this.
    pub closed_until: Time,
    /// The spans in which payments were made that no audit saw. Each ends where their totals are booked.
    pub gaps: Vec<RangeInclusive<Time>>,
    /// See [`Basis::refunds`].
    pub refunds: BTreeMap<(MemberId, Seq), Seq>,
}

impl Books {
    /// As far as this audit. They list each payment once, and add up to its balances if it is complete.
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
        let mut amended = Amended::of(charter, &periods);
        let (mut balances, mut opening) = (amended.founding.clone(), amended.founding.clone());
        let (transactions, gaps, refunds) = Default::default();
        let mut books = Self { transactions, closed_until: Time::ZERO, gaps, refunds };
        let (mut booked, mut closures) = (BTreeSet::new(), Vec::new());
        for (index, period) in periods.iter().enumerate() {
            for &payment in period.payments.iter().filter(|it| booked.insert((it.payer, it.seq))) {
                payment.post(&mut balances);
                let at = payment.at.clamp(books.closed_until, period.as_of);
                books.transactions.push((at, Transaction::Payment(payment)));
            }
            books.refunds.extend(period.basis.iter().flat_map(|it| &it.refunds));
            for (at, sums) in amended.take_closures(period) {
                add(&mut balances, &sums, 1);
                closures.push((at.max(books.closed_until), sums));
            }
            for sums in amended.take_corrections(period, &balances) {
                add(&mut balances, &sums, 1);
                // Before the first audit there were no books to correct.
                match index {
                    0 => add(&mut opening, &sums, 1),
                    _ => books.transactions.push((period.as_of, Transaction::Correction(sums))),
                }
            }
            // What an incomplete audit lacks has not been shown to be unseen.
            if period.is_complete {
                let unlisted = difference(&period.balances, &balances);
                // The balance that a closure hands on may have come by those payments.
                let rests_on_totals = |sums: &Sums| sums.keys().any(|it| unlisted.contains_key(it));
                closures.iter_mut().filter(|it| rests_on_totals(&it.1)).for_each(|it| it.0 = period.as_of);
                if !unlisted.is_empty() {
                    books.gaps.push(books.closed_until..=period.as_of);
                    books.transactions.push((period.as_of, Transaction::Totals(unlisted)));
                }
                (balances, books.closed_until) = (period.balances.clone(), period.as_of);
            }
            if period.is_complete || index + 1 == periods.len() {
                books
                    .transactions
                    .extend(closures.drain(..).map(|(at, sums)| (at, Transaction::Closure(sums))));
            }
        }
        if !opening.is_empty() {
            books.transactions.insert(0, (Time::ZERO, Transaction::Opening(opening)));
        }
        books.transactions.sort_by_key(|&(at, _)| at);
        books
    }
}

/// The amendments that move money and have yet to be booked, each by its number.
struct Amended {
    /// The opening balances before any was corrected.
    founding: Sums,
    closures: Vec<(u32, Time, Sums)>,
    corrections: Vec<(u32, Sums)>,
    /// No audit of an earlier release had a later edition than this.
    first_edition: u32,
}

impl Amended {
    fn of(charter: &Charter, periods: &[Period]) -> Self {
        let (mut founding, mut closures, mut corrections) =
            (charter.founding_balances(), Vec::new(), Vec::new());
        for amendment in charter.amendments() {
            match amendment.change {
                Change::Close { ref closure, date_s } => {
                    closures.push((
                        amendment.number,
                        Time::from_secs(date_s.into()),
                        closure.postings().into(),
                    ));
                }
                Change::Reassign { from, to } => {
                    let sum = charter.opening_balance_after(to, amendment.number);
                    let sums = [(from, -sum), (to, sum)].into();
                    add(&mut founding, &sums, -1);
                    corrections.push((amendment.number, sums));
                }
                _ => {}
            }
        }
        founding.retain(|_, sum| *sum != 0);
        let first_edition = periods.iter().find_map(|it| it.basis.as_ref()).map_or(u32::MAX, |it| it.edition);
        Self { founding, closures, corrections, first_edition }
    }

    fn edition_of(&self, period: &Period) -> u32 {
        period.basis.as_ref().map_or(self.first_edition, |it| it.edition)
    }

    fn take_closures(&mut self, period: &Period) -> Vec<(Time, Sums)> {
        let edition = self.edition_of(period);
        let counted =
            self.closures.extract_if(.., |&mut (number, at, _)| number <= edition && at < period.as_of);
        counted.map(|(_, at, sums)| (at, sums)).collect()
    }

    /// An earlier release's audit does not say which it had. It had as many as leave the least of its balances unexplained.
    fn take_corrections(&mut self, period: &Period, booked: &Sums) -> Vec<Sums> {
        let mut count = self.corrections.partition_point(|&(number, _)| number <= self.edition_of(period));
        if period.basis.is_none() {
            let unexplained = |count: &usize| {
                let mut left = difference(&period.balances, booked);
                self.corrections[..*count].iter().for_each(|(_, sums)| add(&mut left, sums, -1));
                left.values().map(|it| it.abs()).sum::<i128>()
            };
            count = (0..=count).min_by_key(unexplained).unwrap_or(0);
        }
        self.corrections.drain(..count).map(|(_, sums)| sums).collect()
    }
}

/// Leaves out whatever comes to zero.
fn add(balances: &mut Sums, sums: &Sums, sign: i128) {
    sums.iter().for_each(|(&member, sum)| *balances.entry(member).or_default() += sign * sum);
    balances.retain(|_, sum| *sum != 0);
}

fn difference(sums: &Sums, less: &Sums) -> Sums {
    let mut difference = sums.clone();
    add(&mut difference, less, -1);
    difference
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

//! Each kept audit leaves its period of the books, which outlasts it.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Amount, MemberId};

/// When, the payer and their number, the payee, and the sum.
type Entry = (Time, MemberId, u32, MemberId, Amount);
type Sums = BTreeMap<MemberId, i128>;

/// An audit's first fields: its time, whether it is finished and complete, what it brought forward, and its payments.
const AUDITS: Table<u32, (Time, bool, bool, Sums, Vec<Entry>)> = Table::new(0x85);
const PERIODS: Table<u32, (Time, bool, Vec<Entry>, Sums)> = Table::new(0x8d);

pub fn open_books(rows: &mut Disk) -> Result<(), Damaged> {
    let mut listed = BTreeSet::new();
    for (number, audit) in AUDITS.load::<BTreeMap<_, _>>(rows)? {
        let (as_of, _, is_complete, mut balances, mut payments) = audit;
        for &(_, payer, _, payee, amount) in &payments {
            for (member, change) in [(payer, -i128::from(amount)), (payee, amount.into())] {
                let sum = balances.entry(member).or_default();
                *sum = sum.checked_add(change).ok_or(AUDITS.damaged())?;
            }
        }
        balances.retain(|_, sum| *sum != 0);
        payments.retain(|&(_, payer, seq, ..)| listed.insert((payer, seq)));
        PERIODS.insert(rows, &number, &(as_of, is_complete, payments, balances));
    }
    Ok(())
}

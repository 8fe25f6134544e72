//! The finished audits. Only the last is held in memory, since one of a market day lists 25,000 payments.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, MemberId};

use super::{Audit, PERIODS, Period};
use crate::parameters::audits::KEPT_MAX;

/// By number, from 1.
pub const AUDITS: Table<u32, Audit> = Table::new(0x85);
pub const LAST_TRADES: Table<MemberId, Time> = Table::new(0x86);

pub struct Archive {
    numbers: BTreeSet<u32>,
    last_period: u32,
    pub(super) last: Option<Audit>,
    /// The date of each member's latest payment, made or received, that any audit has seen.
    pub(super) last_trades: BTreeMap<MemberId, Time>,
}

impl Archive {
    pub fn load(disk: &Disk, charter: &Charter) -> Result<Self, Damaged> {
        let audits = AUDITS.load::<Vec<_>>(disk)?.into_iter().map(|(number, it)| (number, it.under(charter)));
        let mut audits = BTreeMap::from_iter(audits);
        if audits.values().flat_map(|it| it.balances.keys()).any(|&it| !charter.lists(it)) {
            return Err(AUDITS.damaged());
        }
        let (numbers, last) = (audits.keys().copied().collect(), audits.pop_last().map(|(_, audit)| audit));
        let last_period =
            PERIODS.rows(disk).try_fold(0, |last, row| row.map(|(number, _)| number.max(last)))?;
        Ok(Self { numbers, last_period, last, last_trades: LAST_TRADES.load(disk)? })
    }

    pub fn keep(&mut self, audit: Audit, writes: &mut Writes) {
        for payment in &audit.payments {
            // An aggregator's stamp may say anything.
            let at = payment.at.min(audit.as_of);
            for member in [payment.payer, payment.payee] {
                if self.last_trades.get(&member) < Some(&at) {
                    LAST_TRADES.put(writes, &member, &at);
                    self.last_trades.insert(member, at);
                }
            }
        }
        self.last_period += 1;
        PERIODS.put(writes, &self.last_period, &Period::of(&audit, self.last.as_ref()));
        tracing::info!(payments = audit.payments.len(), audit.is_complete, "an audit has ended");
        let replaces_last = self.last.as_ref().is_some_and(|last| is_repeat(&audit, last));
        let number = self.numbers.last().map_or(1, |last| last + u32::from(!replaces_last));
        AUDITS.put(writes, &number, &audit);
        self.numbers.insert(number);
        if self.numbers.len() > KEPT_MAX {
            self.numbers.pop_first().inspect(|oldest| AUDITS.remove(writes, oldest));
        }
        self.last = Some(audit);
    }
}

/// Gives a disk those audits of a backup that it lacks. All are then numbered in the order of their dates.
pub fn add_backup(disk: &mut Disk, backup: &Disk) -> Result<(), Damaged> {
    super::books::add_backup(disk, backup)?;
    let own = LAST_TRADES.load::<BTreeMap<_, _>>(disk)?;
    for (member, at) in LAST_TRADES.load::<Vec<_>>(backup)? {
        LAST_TRADES.insert(disk, &member, own.get(&member).map_or(&at, |own| own.max(&at)));
    }
    let (own, mut added) = (AUDITS.load::<BTreeMap<_, _>>(disk)?, AUDITS.load::<BTreeMap<_, _>>(backup)?);
    added.retain(|_, audit| own.values().all(|it| it != audit));
    let Some(first_added) = added.keys().next() else { return Ok(()) };
    let first = *own.keys().next().unwrap_or(first_added);
    let mut all = Vec::from_iter(added.into_values().chain(own.into_values()));
    all.sort_by_key(|audit| audit.as_of);
    disk.take_table(AUDITS.prefix);
    (first..).zip(all).for_each(|(number, audit)| AUDITS.insert(disk, &number, &audit));
    Ok(())
}

/// Whether the earlier audit shows nothing that the later one does not.
fn is_repeat(later: &Audit, earlier: &Audit) -> bool {
    (later.is_complete || !earlier.is_complete)
        && earlier.findings.is_empty()
        && (earlier.is_in_order() || !earlier.is_complete)
        && earlier.brought_forward == later.brought_forward
        && earlier.payments.iter().all(|it| later.payments.binary_search(it).is_ok())
}

#[test]
fn an_audit_whose_payments_net_to_zero_is_not_replaced_by_one_that_lacks_them() {
    let amount = 500.try_into().unwrap();
    let entry = |(payer, payee)| super::Entry {
        at: Time::ZERO,
        payer: MemberId(payer),
        seq: 0,
        payee: MemberId(payee),
        amount,
    };
    let (brought_forward, balances, findings, witnesses) = Default::default();
    let (as_of, payments) = (Time::ZERO, [(0, 1), (1, 0)].map(entry).into());
    let earlier = Audit {
        as_of,
        is_finished: true,
        is_complete: true,
        brought_forward,
        payments,
        balances,
        findings,
        witnesses,
        basis: None,
    };
    let incomplete = Audit { is_complete: false, ..earlier.clone() };
    assert!(
        is_repeat(&earlier, &earlier)
            && is_repeat(&incomplete, &incomplete)
            && !is_repeat(&incomplete, &earlier)
    );
    assert!(!is_repeat(&Audit { payments: [].into(), ..earlier.clone() }, &earlier));
}

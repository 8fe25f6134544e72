//! Which records a witness keeps, beyond those that it needs in order to vote.
//!
//! This is the only use of dates in the books, and no sum rests on it. A false date has certificates dropped early or kept
//! late. Their orders stay in the archive.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::{Charter, WardId};

use super::{Books, LOG};
use crate::Context;
use crate::papers::{Bypass, DAY, KEPT_DAYS, Order, Record, RecordKey, Stamp};
use crate::rules::Seq;
use crate::witness::Position;

/// A cheat can set the date by radio. So nothing is dropped for its age while the date has gained this much on the
/// witness's own clock, until that has lasted for as long as records are kept.
const DATE_LEAP: Duration = Duration::from_secs(12 * 3600);
/// For how many hours the witness has run under such a date. With a flat clock battery, that is so after every start.
const LEAP_HOURS: Table<WardId, u32> = Table::new(0x04);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Retention {
    /// By the date that the radio gives, which peers share.
    horizon: Stamp,
    /// By the last date that could be trusted.
    dropped_before: Stamp,
    /// How far the date has long been ahead of the witness's own clock,
    lead: Duration,
    /// and since when it has been much further.
    leapt_at: Option<Time>,
    /// How long that had lasted before this start,
    earlier_hours: u32,
    /// and what the disk says now.
    saved_hours: u32,
}

impl Books {
    pub(in crate::witness) fn with_retention(mut self, disk: &Disk) -> Result<Self, Damaged> {
        let hours = LEAP_HOURS.load::<BTreeMap<_, _>>(disk)?.remove(&self.ward).unwrap_or(0);
        (self.retention.earlier_hours, self.retention.saved_hours) = (hours, hours);
        Ok(self)
    }

    pub fn horizon(&self) -> Stamp {
        self.retention.horizon
    }

    /// Moves the horizon with the date, and drops what has passed it.
    pub(in crate::witness) fn heed_date(&mut self, context: &mut Context) {
        let (state, lead) = (&mut self.retention, context.date.since(context.now));
        state.horizon = Stamp::horizon(context.date);
        state.lead = state.lead.min(lead);
        state.leapt_at = state.leapt_at.or(Some(context.now)).filter(|_| lead > state.lead + DATE_LEAP);
        let earlier = HOUR * state.earlier_hours;
        let age = |leapt_at: Time| earlier + context.now.since(leapt_at);
        if state.leapt_at.take_if(|at| age(*at) >= DAY * KEPT_DAYS).is_some() {
            state.lead = lead;
        }
        let hours = state.leapt_at.map_or(0, |at| (age(at).as_secs() / HOUR.as_secs()) as u32);
        if context.has_date && core::mem::replace(&mut state.saved_hours, hours) != hours {
            state.earlier_hours = state.earlier_hours.min(hours);
            LEAP_HOURS.put(context.writes, &self.ward, &hours);
        }
        if context.has_date && state.leapt_at.is_none() && state.dropped_before != state.horizon {
            state.dropped_before = state.horizon;
            self.drop_stale(context.charter, context.writes);
        }
    }

    /// Whether the record is one of the ward's own that it keeps no longer. Evidence of takings is always taken in: a
    /// member may show an old piece again, to have it added to a new one.
    pub fn has_outlived(&self, record: &Record) -> bool {
        self.is_own(record) && self.is_stale(record, self.horizon())
    }

    /// The keys of one stretch that peers compare: all that are worth keeping, or only those of the tail.
    pub fn compared(
        &self,
        from: Position,
        until: Option<Position>,
        is_of_tail: bool,
    ) -> impl Iterator<Item = &RecordKey> {
        self.stretch(from, until).filter(move |key| match is_of_tail {
            true => self.is_in_tail(&self.log[key]),
            false => !self.is_stale(&self.log[key], self.horizon()),
        })
    }

    fn is_stale(&self, record: &Record, horizon: Stamp) -> bool {
        let is_old = match record {
            Record::Certificate(it) if it.batch.ward == self.ward => {
                self.totals().supplant(record, horizon)
                    && !it.backed().any(|(_, entry)| self.is_pinned(entry))
            }
            Record::Bypass(it) => {
                it.0.seq + 1 < self.open_from(it.0.payer) && !self.is_followed_since(it, horizon)
            }
            Record::Certificate(it) => it.batch.stamp < horizon,
            Record::Voucher(_) | Record::Totals(_) => self.is_superseded(record),
        };
        is_old && !self.is_contested(record)
    }

    /// A bypass has no stamp, so it goes by that of the next order.
    fn is_followed_since(&self, Bypass(bypass): &Bypass, horizon: Stamp) -> bool {
        let mut later = self.settled.range((bypass.payer, bypass.seq + 1)..=(bypass.payer, Seq::MAX));
        later.next().is_none_or(|(_, (_, key))| key.stamp >= horizon)
    }

    /// Whether someone may lack its certificate however old that is. It is the account's last order or claim, or the
    /// first of the payments that are not known to have reached their payees.
    fn is_pinned(&self, entry: &Order) -> bool {
        let account = self.totals().account(entry.payer);
        match entry.is_claim() {
            true => (entry.seq, entry.round) == self.totals().head(entry.payer),
            false => entry.seq + 1 == account.next || entry.seq == account.unreceipted_from,
        }
    }

    pub(super) fn drop_stale(&mut self, charter: &Charter, writes: &mut Writes) {
        let stale = self.log.iter().filter(|(_, it)| self.is_stale(it, self.retention.dropped_before));
        let stale = BTreeSet::from_iter(stale.map(|(key, _)| *key));
        if stale.is_empty() {
            return;
        }
        self.archive_orders_of(&stale, writes);
        for key in stale {
            LOG.remove(writes, &(self.ward, key));
            if let Some(Record::Certificate(it)) = self.log.remove(&key)
                && it.batch.ward != self.ward
            {
                for (payee, _) in it.certified().filter_map(|(_, order)| order.payment()) {
                    if charter.member(payee).ward == self.ward {
                        self.save_floor((payee, it.batch.ward), writes);
                    }
                }
            }
        }
        self.replay();
    }
}

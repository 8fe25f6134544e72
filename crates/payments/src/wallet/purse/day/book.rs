//! The day book: which takings and refunds each of a till's days has.
//!
//! A day is saved with its lines as it ends, and the open day has all that no ended one lists. So each is in exactly one day.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::Tick;
use serde::{Deserialize, Serialize};

use super::calendar::{ZONE_STEP_S, is_by_hand};
use super::cursors;
use crate::rules::Seq;

/// By member, and [`Day::began_on`].
pub(super) const ENDED_DAYS: Table<(MemberId, Time), Day> = Table::new(0x61);

/// Names a taking or a refund alike on every disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    pub customer: MemberId,
    /// The number of the customer's payment.
    pub seq: Seq,
    pub amount: Amount,
    /// For a refund of that payment: how many of the same sum came before it.
    pub refund: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Booking {
    Counted,
    /// A day that the handset has forgotten may have counted it.
    Earlier,
    /// A refund to the member, or a payment to themselves.
    NotTrade,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayLine {
    pub entry: Entry,
    /// When the till learned that its money had moved, or last changed its booking.
    pub tick: Tick,
    /// The date by radio when it came, or that of its stamp if it was made before a recovery. A false one is replaced by its day's.
    pub date: Time,
    pub booking: Booking,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    pub count: usize,
    pub total: i128,
    pub refunded: i128,
    /// The earlier takings, less the earlier refunds.
    pub earlier: i128,
    pub not_trade: usize,
}

impl DayLine {
    fn quarter(&self) -> Time {
        Time::from_secs(self.date.as_secs() / ZONE_STEP_S * ZONE_STEP_S)
    }

    pub fn sums(&self) -> Sums {
        let (sum, none) = (i128::from(self.entry.amount), Sums::default());
        match (self.booking, self.entry.refund) {
            (Booking::Counted, None) => Sums { count: 1, total: sum, ..none },
            (Booking::Counted, Some(_)) => Sums { refunded: sum, ..none },
            (Booking::Earlier, None) => Sums { earlier: sum, ..none },
            (Booking::Earlier, Some(_)) => Sums { earlier: -sum, ..none },
            (Booking::NotTrade, _) => Sums { not_trade: 1, ..none },
        }
    }
}

impl core::iter::Sum for Sums {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sums, more| Self {
            count: sums.count + more.count,
            total: sums.total + more.total,
            refunded: sums.refunded + more.refunded,
            earlier: sums.earlier + more.earlier,
            not_trade: sums.not_trade + more.not_trade,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Day {
    /// By radio. No two of a till's days have the same, so it names the day.
    pub began_on: Time,
    /// When its first line came, by radio.
    pub dated_on: Time,
    pub ended_on: Option<Time>,
    /// It may have takings or refunds that the handset has no record of.
    pub may_be_incomplete: bool,
    /// Oldest first.
    pub lines: Vec<DayLine>,
    /// Of the lines that were dropped with their old certificates, by the quarter of an hour.
    pub dropped: BTreeMap<Time, Sums>,
}

impl Day {
    pub fn sums(&self) -> Sums {
        self.lines.iter().map(DayLine::sums).chain(self.dropped.values().copied()).sum()
    }

    /// The part of it that has these dates, if any has. A time zone's midnight can fall within a day.
    pub fn part(mut self, is_wanted: impl Fn(Time) -> bool) -> Option<Self> {
        self.lines.retain(|line| is_wanted(line.date));
        self.dropped.retain(|&date, _| is_wanted(date));
        (is_wanted(self.dated_on) || !self.lines.is_empty() || !self.dropped.is_empty()).then_some(self)
    }

    /// Whether the stallholder ended the day before it.
    pub fn was_begun_by_hand(&self) -> bool {
        is_by_hand(self.began_on)
    }
}

/// One member's ended days.
pub struct Book {
    member: MemberId,
    days: BTreeMap<Time, Day>,
    bookings: BTreeMap<Entry, Booking>,
}

impl Book {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let own = ENDED_DAYS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == member);
        let days = BTreeMap::from_iter(own.map(|(_, day)| (day.began_on, day)));
        let bookings = days.values().flat_map(|day| &day.lines).map(|it| (it.entry, it.booking)).collect();
        Ok(Self { member, days, bookings })
    }

    pub fn days(&self) -> impl Iterator<Item = &Day> {
        self.days.values()
    }

    /// `None` unless an ended day lists it.
    pub fn booking(&self, entry: Entry) -> Option<Booking> {
        self.bookings.get(&entry).copied()
    }

    /// The first moment from this one on that names no ended day, and is not `taken`.
    pub fn free_name(&self, mut date: Time, taken: &[Time]) -> Time {
        while self.days.contains_key(&date) || taken.contains(&date) {
            date += Duration::from_micros(1);
        }
        date
    }

    pub fn add(&mut self, writes: &mut Writes, day: Day) {
        self.bookings.extend(day.lines.iter().map(|line| (line.entry, line.booking)));
        ENDED_DAYS.put(writes, &(self.member, day.began_on), &day);
        self.days.insert(day.began_on, day);
    }

    /// For a day that only a false date has ended.
    pub fn reopen(&mut self, writes: &mut Writes, began_on: Time) {
        let Some(day) = self.days.remove(&began_on) else { return };
        ENDED_DAYS.remove(writes, &(self.member, began_on));
        day.lines.iter().for_each(|line| _ = self.bookings.remove(&line.entry));
    }

    /// Leaves only the sums of these lines in their days.
    pub fn drop_lines(&mut self, writes: &mut Writes, is_dropped: impl Fn(&DayLine) -> bool) {
        for day in self.days.values_mut().filter(|day| day.lines.iter().any(&is_dropped)) {
            let mut ticks = Vec::new();
            for line in day.lines.extract_if(.., |line| is_dropped(line)) {
                ticks.push(line.tick);
                self.bookings.remove(&line.entry);
                let sums = day.dropped.entry(line.quarter()).or_default();
                *sums = [*sums, line.sums()].into_iter().sum();
            }
            cursors::keep_old(self.member, &ticks, writes);
            ENDED_DAYS.put(writes, &(self.member, day.began_on), day);
        }
    }
}

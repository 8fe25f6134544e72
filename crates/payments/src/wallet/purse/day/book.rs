//! The day book: which takings and refunds each of a till's days has.
//!
//! A day is saved with its lines as it ends, and the open day has all that no ended one lists. So each is in exactly one day.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::Tick;
use serde::{Deserialize, Serialize};

use super::{cursors, midnight_before};
use crate::rules::Seq;

/// Any two time zones are a whole number of these apart.
const ZONE_STEP_S: u64 = 900;

/// By member, and [`Day::began_on`].
const ENDED_DAYS: Table<(MemberId, Time), Day> = Table::new(0x61);
/// The takings in [`Day::dropped`], by member, day, and the first of those that were dropped together. Only a merge reads
/// them, since another handset may have counted the same ones at other times.
const DROPPED_LINES: Table<(MemberId, Time, Entry), Quarters> = Table::new(0x68);

type Quarters = BTreeMap<Time, Vec<(Entry, Booking)>>;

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
    /// When its money moved.
    pub tick: Tick,
    /// The date by radio then. A false one is replaced by its day's.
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

impl Sums {
    /// `None` if they cannot have counted that taking.
    fn without(self, taking: Self) -> Option<Self> {
        let less = |sum: i128, part| (part == 0 || part <= sum).then(|| sum - part);
        Some(Self {
            count: self.count.checked_sub(taking.count)?,
            total: less(self.total, taking.total)?,
            earlier: less(self.earlier, taking.earlier)?,
            not_trade: self.not_trade.checked_sub(taking.not_trade)?,
            ..self
        })
    }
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

    /// Whether the stallholder ended the day before it. Otherwise it began at midnight, but for what makes its name unique.
    pub fn was_begun_by_hand(&self) -> bool {
        self.began_on.since(midnight_before(self.began_on)).as_secs() > 0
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
            let (mut quarters, mut ticks) = (Quarters::new(), Vec::new());
            for line in day.lines.extract_if(.., |line| is_dropped(line)) {
                ticks.push(line.tick);
                quarters.entry(line.quarter()).or_default().push((line.entry, line.booking));
                self.bookings.remove(&line.entry);
                let sums = day.dropped.entry(line.quarter()).or_default();
                *sums = [*sums, line.sums()].into_iter().sum();
            }
            cursors::keep_old(self.member, &ticks, writes);
            if let Some(&(first, _)) = quarters.values().flatten().next() {
                DROPPED_LINES.put(writes, &(self.member, day.began_on, first), &quarters);
            }
            ENDED_DAYS.put(writes, &(self.member, day.began_on), day);
        }
    }

    pub fn lines(&self) -> impl Iterator<Item = &DayLine> {
        self.days().flat_map(|day| &day.lines)
    }

    /// This and the next two ready a book for [`Self::merge`], which saves it.
    pub fn ticks_mut(&mut self) -> impl Iterator<Item = &mut Tick> {
        self.days.values_mut().flat_map(|day| &mut day.lines).map(|line| &mut line.tick)
    }

    /// Takes the dropped lines back out of their sums, and returns them. No day's figures change. `held_elsewhere` gives the
    /// tick and date of one that the other disk holds.
    pub fn list_again(
        &mut self,
        disk: &Disk,
        held_elsewhere: impl Fn(Entry) -> Option<(Tick, Time)>,
    ) -> BTreeSet<Entry> {
        let mut listed = BTreeSet::new();
        for ((member, began_on, _), quarters) in DROPPED_LINES.rows(disk).flatten() {
            let Some(day) = self.days.get_mut(&began_on).filter(|_| member == self.member) else { continue };
            for (quarter, takings) in quarters {
                let Some(sums) = day.dropped.get_mut(&quarter) else { continue };
                for (entry, booking) in takings {
                    let (tick, date) = held_elsewhere(entry).unwrap_or_default();
                    let line = DayLine { entry, tick, date, booking };
                    let Some(rest) = sums.without(line.sums()) else { continue };
                    *sums = rest;
                    day.lines.push(if line.quarter() == quarter {
                        line
                    } else {
                        DayLine { date: quarter, ..line }
                    });
                    self.bookings.insert(entry, booking);
                    listed.insert(entry);
                }
            }
        }
        listed
    }

    pub fn give_up(&mut self, entries: &BTreeSet<Entry>) {
        self.days.values_mut().for_each(|day| day.lines.retain(|line| !entries.contains(&line.entry)));
        self.bookings.retain(|entry, _| !entries.contains(entry));
    }

    /// Adds the days that another disk has ended. A line that several list stays in the first that counts it.
    pub fn merge(&mut self, disk: &Disk, writes: &mut Writes, other: Self) {
        let listed_again = DROPPED_LINES.rows(disk).flatten().filter(|((of, ..), _)| *of == self.member);
        listed_again.for_each(|(key, _)| DROPPED_LINES.remove(writes, &key));
        let bookings = core::mem::take(&mut self.bookings).into_iter().chain(other.bookings);
        let counted = BTreeSet::from_iter(bookings.filter(|it| it.1 != Booking::Earlier).map(|it| it.0));
        let mut days = Vec::from_iter(core::mem::take(&mut self.days).into_values());
        let mut others = Vec::from_iter(other.days.into_values());
        for day in &mut days {
            ENDED_DAYS.remove(writes, &(self.member, day.began_on));
            // An upgrade ends several days at one moment.
            let is_same = |it: &Day| (it.ended_on, it.dated_on) == (day.ended_on, day.dated_on);
            if let Some(place) = others.iter().position(is_same) {
                let Day { mut lines, dropped, .. } = others.remove(place);
                // Otherwise its lines may be among this disk's sums.
                if dropped.into_values().sum::<Sums>() == day.dropped.values().copied().sum() {
                    day.lines.append(&mut lines);
                }
            }
        }
        days.append(&mut others);
        days.sort_by_key(|day| (day.ended_on, day.began_on));
        for mut day in days {
            let (had_lines, mut listed) = (!day.lines.is_empty(), BTreeSet::new());
            day.lines.retain(|line| {
                (line.booking != Booking::Earlier || !counted.contains(&line.entry))
                    && self.booking(line.entry).is_none()
                    && listed.insert(line.entry)
            });
            day.lines.sort_by_key(|line| (line.tick, line.date));
            day.dropped.retain(|_, sums| *sums != Sums::default());
            if !had_lines || !day.lines.is_empty() || !day.dropped.is_empty() {
                day.began_on = self.free_name(day.began_on, &[]);
                self.add(writes, day);
            }
        }
    }
}

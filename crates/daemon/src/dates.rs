//! Calendar days and months, as members write them and as the exchange's clock reads them.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;

use crate::Clock;

/// Counted from January of the year 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Month(pub u32);

impl Month {
    pub fn of(date: Date) -> Self {
        Self(date.year().max(0) as u32 * 12 + date.month() as u32 - 1)
    }

    pub fn first_day(self) -> Date {
        let year = i16::try_from(self.0 / 12).unwrap_or(i16::MAX);
        Date::new(year, (self.0 % 12) as i8 + 1, 1).unwrap_or(Date::MAX)
    }

    /// `field` is the request's.
    pub fn read(field: &'static str, typed: &str) -> Result<Self, Unreadable> {
        let first_day = Date::from_str(&format!("{}-01", typed.trim()));
        first_day.map(Self::of).map_err(|_| Unreadable::Month(field))
    }
}

impl fmt::Display for Month {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{:04}-{:02}", self.0 / 12, self.0 % 12 + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("{0}: that is no month: write it like 2027-01")]
    Month(&'static str),
    #[error("{0}: that is no date: write it like 2027-01-31")]
    Day(&'static str),
    #[error("month: give either a month or days, and not both")]
    Both,
    #[error("last_day: that is before the first day: swap the two")]
    Reversed,
}

/// The first and the last day to list. With neither, all are listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dates {
    pub from: Option<Date>,
    pub to: Option<Date>,
}

impl Dates {
    /// From a request's `month`, `first_day` and `last_day`.
    pub fn read([month, first_day, last_day]: [&Option<String>; 3]) -> Result<Self, Unreadable> {
        let day = |field, typed: &Option<String>| {
            typed.as_ref().map(|it| it.trim().parse().map_err(|_| Unreadable::Day(field))).transpose()
        };
        let days = Self { from: day("first_day", first_day)?, to: day("last_day", last_day)? };
        match month {
            Some(_) if !days.is_whole() => Err(Unreadable::Both),
            Some(month) => Month::read("month", month).map(Self::of),
            None if days.to.is_some() && days.from > days.to => Err(Unreadable::Reversed),
            None => Ok(days),
        }
    }

    pub fn of(month: Month) -> Self {
        Self { from: Some(month.first_day()), to: Some(month.first_day().last_of_month()) }
    }

    pub fn is_whole(self) -> bool {
        self == Self::default()
    }

    pub fn contains(self, day: Date) -> bool {
        self.from <= Some(day) && self.to.is_none_or(|to| day <= to)
    }
}

/// The exchange's clock in a time zone.
#[derive(Clone, Debug)]
pub struct Almanac {
    pub clock: Clock,
    pub zone: TimeZone,
}

impl Almanac {
    pub fn moment(&self, reading_s: f64) -> DateTime {
        Timestamp::try_from(self.clock.date(reading_s)).map_or(DateTime::MAX, |it| self.zone.to_datetime(it))
    }

    pub fn day(&self, reading_s: f64) -> Date {
        self.moment(reading_s).date()
    }

    /// The reading at which that day begins.
    pub fn start_s(&self, day: Date) -> f64 {
        let unix = self.zone.to_timestamp(day.into()).map(Timestamp::as_duration);
        unix.map_or(f64::INFINITY, |unix| self.clock.at(unix.try_into().unwrap_or_default()).as_secs_f64())
    }

    pub fn span_s(&self, Dates { from, to }: Dates) -> Range<f64> {
        let end_s = to.and_then(|it| it.tomorrow().ok()).map_or(f64::INFINITY, |it| self.start_s(it));
        from.map_or(0.0, |it| self.start_s(it))..end_s
    }
}

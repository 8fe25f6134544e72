//! The till's day: a saved range of its own events, which a date only labels.
//!
//! A day begins when the relays give another date, or when the stallholder ends the last by hand. A taking stays in the
//! day in which it came, so no wrong clock or date can have it counted in two that follow each other.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::{Held, Tick};
use serde::{Deserialize, Serialize};

use super::Purse;
use crate::papers::DAY;
use crate::turn::Turn;
use crate::wallet::drawer::Drawer;
use crate::wallet::today::{DATES_KEPT, STAMP_LEAD_MAX};

/// The current day comes last. Those before it are taken up again if the date is corrected to theirs.
pub(super) const DAYS: Table<MemberId, Vec<Day>> = Table::new(0x44);

/// Where a day begins. It runs up to the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Day {
    /// The date by radio: midnight, or when the day before was ended by hand.
    pub began_on: Time,
    /// Its takings have this tick or a later one.
    pub first_tick: Tick,
    /// How many payments the member had keyed in before it.
    pub payments_before: usize,
    /// What [`Purse::unaccounted`] was then.
    unaccounted: i128,
}

pub(super) struct Days {
    recent: Vec<Day>,
    /// The handset's clock and the date by radio, when the date was last known.
    last_dated: Option<(Time, Time)>,
}

impl Days {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let recent = DAYS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default();
        Ok(Self { recent, last_dated: None })
    }
}

pub fn midnight_before(date: Time) -> Time {
    date - Duration::from_micros(date.as_micros() % DAY.as_micros() as u64)
}

impl Purse {
    pub(in crate::wallet) fn day(&mut self, turn: &mut Turn) -> Day {
        self.tend_day(turn);
        self.days.recent.last().copied().unwrap_or_else(|| self.day_by_dates(turn))
    }

    pub(in crate::wallet) fn end_day(&mut self, turn: &mut Turn) {
        self.days.recent.clear();
        self.begin_day(turn, self.day_from_now(turn.date()));
    }

    /// It must run before a taking is stored or a payment keyed in.
    pub(in crate::wallet) fn tend_day(&mut self, turn: &mut Turn) {
        let is_unused = self.days.recent.is_empty()
            && self.till.next_tick() == Tick::default()
            && self.till.drawers.iter().all(|drawer| drawer.at_least() == 0);
        if is_unused || !turn.carrier.knows_date() {
            return;
        }
        let date = turn.date();
        let expected = self.days.last_dated.replace((turn.now, date)).map(|(at, on)| on + turn.now.since(at));
        let is_of_date = |day: &Day| midnight_before(day.began_on) == midnight_before(date);
        let current = match self.days.recent.last() {
            None => return self.begin_day(turn, self.day_by_dates(turn)),
            Some(current) if is_of_date(current) => return,
            Some(&current) => current,
        };
        let is_corrected =
            date < current.began_on || expected.is_some_and(|it| it.abs_diff(date) > STAMP_LEAD_MAX);
        if !is_corrected {
            self.days.recent = [current].into();
        }
        let new = self.day_from_now(midnight_before(date));
        let day = match self.days.recent.iter().position(is_of_date) {
            Some(place) => self.days.recent.remove(place),
            None if expected.is_some() => new,
            // What has happened between the start and the first date belongs to that date.
            None => Day {
                first_tick: self.till.first_tick(),
                payments_before: self.payer.payments().count_at_start(),
                ..new
            }
            .not_before(current),
        };
        self.begin_day(turn, day);
    }

    fn begin_day(&mut self, turn: &mut Turn, day: Day) {
        self.days.recent.push(day);
        self.days.recent.drain(..self.days.recent.len().saturating_sub(DATES_KEPT));
        DAYS.put(turn.writes(), &self.member, &self.days.recent);
    }

    fn day_from_now(&self, began_on: Time) -> Day {
        let (first_tick, payments_before) = (self.till.next_tick(), self.payer.payments().count());
        Day { began_on, first_tick, payments_before, unaccounted: self.unaccounted() }
    }

    /// For a disk with no saved day: it is new, or upgraded, or has been merged with a backup.
    fn day_by_dates(&self, turn: &Turn) -> Day {
        let began_on = midnight_before(turn.date());
        let takings = self.till.drawers.iter().flat_map(|drawer| drawer.held.values());
        let todays = takings.filter(|held| midnight_before(held.received_on) == began_on);
        let first_tick = todays.map(|held| held.arrived).fold(self.till.first_tick(), Tick::min);
        let payments = self.payer.payments().oldest_first();
        let mut dates =
            payments.iter().map(|(_, it)| it.keyed_on.unwrap_or_else(|| turn.carrier.date(it.keyed_at)));
        let payments_before =
            dates.position(|date| midnight_before(date) == began_on).unwrap_or(payments.len());
        Day { began_on, first_tick, payments_before, unaccounted: 0 }
    }

    /// The takings that the balance counts and the till does not hold, and those whose refunds it may have forgotten.
    fn unaccounted(&self) -> i128 {
        let of_drawer = |drawer: &Drawer| {
            let doubtful = drawer.held.values().filter(|held| held.may_be_refunded);
            drawer.held.unlisted() + doubtful.map(|it| i128::from(it.taking.amount)).sum::<i128>()
        };
        self.till.drawers.iter().map(of_drawer).sum()
    }

    /// Whether the day may have takings or refunds that this handset has no record of.
    pub(in crate::wallet) fn may_be_incomplete(&self, day: Day) -> bool {
        self.till.is_known_stale && !self.is_checked() || self.unaccounted() > day.unaccounted
    }

    /// For a taking that was made before the start, and that the till may have held once already. It counts if it was made
    /// on the date on which it came, since no earlier day can have had it, unless a forgotten refund may have undone it.
    pub(in crate::wallet) fn counts_late_taking(&self, held: &Held) -> bool {
        let made_that_day = midnight_before(held.received_on)..=held.received_on + STAMP_LEAD_MAX;
        let may_be_undone = held.may_be_refunded
            || self.may_have_refunded(held.taking.payer, held.taking.seq)
            || self.till.is_known_stale && self.payer.is_unfenced();
        made_that_day.contains(&held.stamp.time()) && !may_be_undone
    }
}

impl Day {
    /// The day before may have been begun by hand since the start.
    fn not_before(self, earlier: Self) -> Self {
        Self {
            first_tick: self.first_tick.max(earlier.first_tick),
            payments_before: self.payments_before.max(earlier.payments_before),
            ..self
        }
    }
}

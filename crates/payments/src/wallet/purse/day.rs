//! A till's days. One begins when the relays give another date, or when the stallholder ends the last by hand.
//!
//! A taking or a refund belongs to the day that was open when the till learned that its money had moved. But one that was made
//! before the handset was recovered belongs to its own date. It is counted unless a lost day may have had it. A date only labels
//! a day, so no wrong clock can have anything counted twice.

mod book;
mod calendar;
pub(in crate::wallet) mod cursors;
mod lines;
pub(super) mod restoring;
mod shown;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Tick;
use serde::{Deserialize, Serialize};

use self::book::Book;
pub use self::book::{Booking, Day, DayLine, Entry, Sums};
pub use self::calendar::{Calendar, midnight_before};
pub use self::lines::{GivenBack, RefundTicks, Source};
use self::lines::{KEPT_BOOKINGS, Place, Refunds, rows_of};
use self::shown::Shown;
use super::Purse;
use crate::papers::SaleNumber;
use crate::turn::Turn;
use crate::wallet::drawer::Drawer;
use crate::wallet::pairing::SALES;
use crate::wallet::today::{DATES_KEPT, STAMP_LEAD_MAX};

/// The current day comes last. Those before it are taken up again if the date is corrected to theirs.
const DAYS: Table<MemberId, Vec<DayStart>> = Table::new(0x44);
/// The date on which a till last found that it may have forgotten some days. It has had every one since.
const WHOLE_FROM: Table<MemberId, Time> = Table::new(0x63);
/// See [`DayBook::first_tick`].
const FIRST_TICKS: Table<MemberId, Tick> = Table::new(0x64);

/// All of a till's days.
pub struct DayBook {
    /// Oldest first. One has no end yet if a recovered till is still fetching its lines.
    pub ended: Vec<Day>,
    pub open: Day,
    /// Days before this date may be missing.
    pub whole_from: Option<Time>,
    /// So may any other, at a guest or until a replacement is checked.
    pub may_lack_any_day: bool,
    /// What has come since the disk was blank or restored has this tick or a later one. If it never was, since the start.
    pub first_tick: Tick,
    /// The cursors since the start that still hold, though their lines have new ticks.
    vacated: Vec<Tick>,
}

/// Where a day begins. It runs up to the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct DayStart {
    /// The date by radio: midnight, or when the day before was ended by hand.
    began_on: Time,
    /// Its lines have this tick or a later one.
    first_tick: Tick,
    /// How many payments the member had keyed in before it.
    payments_before: usize,
    /// What [`Purse::unaccounted`] was then.
    unaccounted: i128,
}

pub(super) struct Days {
    calendar: Calendar,
    recent: Vec<DayStart>,
    /// The handset's clock and the date by radio, when the date was last known.
    last_dated: Option<(Time, Time)>,
    book: Book,
    whole_from: Option<Time>,
    /// At the start the disk was blank or restored, or had met an order of another of the member's handsets. A guest has no days.
    has_started_behind: bool,
    /// Whether the disk was known to be behind the account, when the date was last known.
    was_behind: bool,
    /// Whether lines from before a recovery were still coming, when the date was last known.
    was_fetching: bool,
    first_tick: Option<Tick>,
    shown: Shown,
    refunds: Refunds,
    kept_bookings: BTreeMap<Entry, Booking>,
    /// How many payments there were when they were last searched for refunds.
    payments_noted: Option<usize>,
    /// The numbers of the member's sales.
    sales: BTreeSet<SaleNumber>,
}

impl Days {
    pub fn load(member: MemberId, disk: &Disk, has_started_behind: bool) -> Result<Self, Damaged> {
        let sales = SALES.load::<Vec<_>>(disk)?.into_iter().filter(|(_, sale)| sale.seller == member);
        Ok(Self {
            calendar: Calendar::default(),
            was_fetching: false,
            shown: Shown::load(member, disk)?,
            recent: load_recent(member, disk)?,
            last_dated: None,
            book: Book::load(member, disk)?,
            whole_from: WHOLE_FROM.load::<BTreeMap<_, _>>(disk)?.remove(&member),
            refunds: Refunds::load(member, disk)?,
            kept_bookings: rows_of(member, &KEPT_BOOKINGS, disk)?,
            has_started_behind,
            was_behind: false,
            first_tick: FIRST_TICKS.load::<BTreeMap<_, _>>(disk)?.remove(&member),
            payments_noted: None,
            sales: sales.map(|(_, sale)| sale.number).collect(),
        })
    }

    fn free_name(&self, date: Time) -> Time {
        self.book.free_name(date, &Vec::from_iter(self.recent.iter().map(|day| day.began_on)))
    }
}

fn load_recent(member: MemberId, disk: &Disk) -> Result<Vec<DayStart>, Damaged> {
    Ok(DAYS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
}

impl Purse {
    pub(in crate::wallet) fn day_book(&mut self, turn: &mut Turn) -> DayBook {
        self.tend_day(turn);
        let start = self.current_day(turn);
        let (whole_from, may_lack_any_day) = (self.days.whole_from, self.may_lack_any_day());
        let lines = self.list_lines(turn, |place| !start.follows(place));
        let open = self.day_of(start, lines);
        // These are saved once a relay has given the date, and no more are being fetched.
        let ended_on = (!self.is_fetching()).then_some(start.began_on);
        let unsaved = self.days_by_dates(turn, |place| start.follows(place));
        let unsaved = unsaved.into_iter().map(|day| Day { ended_on, ..day });
        let mut ended = Vec::from_iter(self.days.book.days().cloned().chain(unsaved));
        ended.sort_by_key(|day| day.began_on);
        let first_tick = self.days.first_tick.unwrap_or(self.till.first_tick());
        DayBook {
            ended,
            open,
            whole_from,
            may_lack_any_day,
            first_tick,
            vacated: self.days.shown.vacated().into(),
        }
    }

    pub(in crate::wallet) fn end_day(&mut self, turn: &mut Turn) {
        let open = self.day_book(turn).open;
        self.close_day(turn, open);
        self.days.recent.clear();
        self.begin_day(turn, self.day_from_now(calendar::name_by_hand(turn.date())));
    }

    pub(in crate::wallet) fn calendar(&mut self) -> &mut Calendar {
        &mut self.days.calendar
    }

    pub(in crate::wallet) fn whole_from(&self) -> Option<Time> {
        self.days.whole_from
    }

    /// The first tick since the disk was blank or restored, if it ever was.
    pub(in crate::wallet) fn replaced_at(&self) -> Option<Tick> {
        self.days.first_tick
    }

    pub(in crate::wallet) fn note_sale(&mut self, number: SaleNumber) {
        self.days.sales.insert(number);
    }

    /// It must run before a taking is stored or a payment keyed in, and after a refund has moved.
    pub(in crate::wallet) fn tend_day(&mut self, turn: &mut Turn) {
        self.note_refunds(turn);
        if self.days.has_started_behind && self.days.first_tick.is_none() {
            FIRST_TICKS.put(turn.writes(), &self.member, self.days.first_tick.insert(self.till.first_tick()));
        }
        let is_unused = self.days.recent.is_empty()
            && self.till.next_tick() == Tick::default()
            && self.till.drawers.iter().all(|drawer| drawer.at_least() == 0);
        if is_unused || !turn.carrier.knows_date() {
            return;
        }
        let date = turn.date();
        let expected = self.days.last_dated.replace((turn.now, date)).map(|(at, on)| on + turn.now.since(at));
        let is_behind = self.payer.is_behind();
        let was_behind = core::mem::replace(&mut self.days.was_behind, is_behind);
        let has_just_lost_days =
            is_behind && !was_behind || self.days.has_started_behind && expected.is_none();
        if has_just_lost_days || self.days.whole_from.is_none() && self.may_lack_days() {
            WHOLE_FROM.put(turn.writes(), &self.member, self.days.whole_from.insert(date));
        }
        let is_fetching = self.is_fetching();
        let has_fetched = core::mem::replace(&mut self.days.was_fetching, is_fetching) && !is_fetching;
        if let Some(&current) = self.days.recent.last().filter(|_| expected.is_none() || has_fetched) {
            self.file_by_dates(turn, current);
        }
        let (calendar, today) = (self.days.calendar.clone(), self.days.calendar.midnight_before(date));
        let is_of_date = |day: &DayStart| calendar.date_of_day(day.began_on) == today;
        let current = match self.days.recent.last() {
            None => return self.begin_day(turn, self.day_by_dates(turn)),
            Some(current) if is_of_date(current) => return,
            Some(&current) => current,
        };
        self.file_by_dates(turn, current);
        let is_corrected =
            date < current.began_on || expected.is_some_and(|it| it.abs_diff(date) > STAMP_LEAD_MAX);
        if !is_corrected {
            self.days.recent = [current].into();
        }
        let new = self.day_from_now(today);
        let is_taken_up = self.days.recent.iter().any(is_of_date);
        let day = match self.days.recent.iter().position(is_of_date) {
            Some(place) => self.days.recent.remove(place),
            None if expected.is_some() => new,
            // What has happened between the start and the first date belongs to that date.
            None => DayStart {
                first_tick: self.till.first_tick(),
                payments_before: self.payer.payments().count_at_start(),
                ..new
            }
            .not_before(current),
        };
        let undone = self.days.recent.iter().filter(|it| is_taken_up && it.first_tick >= day.first_tick);
        undone.chain([&day]).for_each(|it| self.days.book.reopen(turn.writes(), it.began_on));
        let ended_date = calendar.date_of_day(current.began_on);
        let lines = self.list_lines(turn, |place| match place {
            Place::Recovered(date) => day.follows(place) && calendar.midnight_before(date) == ended_date,
            _ => day.follows(place),
        });
        if !lines.is_empty() {
            self.close_day(turn, self.day_of(current, lines));
        }
        self.begin_day(turn, day);
    }

    fn begin_day(&mut self, turn: &mut Turn, day: DayStart) {
        self.days.recent.push(day);
        self.days.recent.drain(..self.days.recent.len().saturating_sub(DATES_KEPT));
        DAYS.put(turn.writes(), &self.member, &self.days.recent);
        self.file_by_dates(turn, day);
        let is_archived = |it: &DayLine| {
            it.entry.refund.is_none() && self.till.held(it.entry.customer, it.entry.seq).is_none()
        };
        self.days.book.drop_lines(turn.writes(), is_archived);
    }

    fn current_day(&self, turn: &Turn) -> DayStart {
        self.days.recent.last().copied().unwrap_or_else(|| self.day_by_dates(turn))
    }

    fn day_of(&self, start: DayStart, mut lines: Vec<DayLine>) -> Day {
        let (calendar, date) = (&self.days.calendar, self.days.calendar.date_of_day(start.began_on));
        let is_of_day = |line: &DayLine| calendar.midnight_before(line.date) == date;
        let trade = lines.iter().filter(|line| line.booking != Booking::NotTrade && is_of_day(line));
        let dated_on = trade.map(|line| line.date).min().unwrap_or(start.began_on.max(date));
        lines.iter_mut().filter(|line| !is_of_day(line)).for_each(|line| line.date = dated_on);
        Day {
            began_on: start.began_on,
            dated_on,
            ended_on: None,
            may_be_incomplete: self.may_lack_any_day() || self.unaccounted() > start.unaccounted,
            lines,
            dropped: BTreeMap::new(),
        }
    }

    /// Takings leave no trace in the member's own account. So a stall signs a void, by which an image of its disk from before
    /// now finds that it has lost a day. That is one order a day, too many for every member who is ever paid.
    fn close_day(&mut self, turn: &mut Turn, day: Day) {
        tracing::debug!(member = self.member.0, lines = day.lines.len(), "a till's day has ended");
        if day.sums().count > 0 && !self.days.sales.is_empty() {
            self.payer.owe_void(&mut turn.context());
        }
        self.file_day(turn, day);
    }

    fn file_day(&mut self, turn: &mut Turn, day: Day) {
        let ended_on = Some(turn.date());
        self.days.shown.forget(turn.writes(), &day.lines);
        self.days.book.add(turn.writes(), Day { ended_on, ..day });
    }

    fn file_by_dates(&mut self, turn: &mut Turn, current: DayStart) {
        let is_fetching = self.is_fetching();
        let is_due = |place| current.follows(place) && !(is_fetching && matches!(place, Place::Recovered(_)));
        self.days_by_dates(turn, is_due).into_iter().for_each(|day| self.file_day(turn, day));
    }

    /// A day for each date of these lines, which came before the open day and are in no other.
    fn days_by_dates(&mut self, turn: &mut Turn, is_wanted: impl Fn(Place) -> bool) -> Vec<Day> {
        let (mut by_date, current) = (BTreeMap::<_, Vec<_>>::new(), self.current_day(turn));
        for line in self.list_lines(turn, is_wanted) {
            by_date.entry(self.days.calendar.midnight_before(line.date)).or_default().push(line);
        }
        let day = |(midnight, lines)| {
            let start = DayStart { began_on: self.days.free_name(midnight), unaccounted: 0, ..current };
            self.day_of(start, lines)
        };
        by_date.into_iter().map(day).collect()
    }

    /// Whether a till that may lack days has yet to settle what it was paid before, and how that is booked.
    fn is_fetching(&self) -> bool {
        let is_backfilling = self.till.drawers.iter().any(|drawer| drawer.backfill.is_running());
        self.may_lack_days() && (self.may_lack_any_day() || self.doubts().may_lack_refunds || is_backfilling)
    }

    fn day_from_now(&self, date: Time) -> DayStart {
        let (first_tick, payments_before) = (self.till.next_tick(), self.payer.payments().count());
        DayStart {
            began_on: self.days.free_name(date),
            first_tick,
            payments_before,
            unaccounted: self.unaccounted(),
        }
    }

    fn may_lack_any_day(&self) -> bool {
        self.is_guest || self.till.is_known_stale && !self.is_checked()
    }

    fn may_lack_days(&self) -> bool {
        self.days.has_started_behind || self.payer.may_have_rival()
    }

    /// For a disk with no saved day: it is new, or upgraded.
    fn day_by_dates(&self, turn: &Turn) -> DayStart {
        let midnight_before = |date| self.days.calendar.midnight_before(date);
        let began_on = midnight_before(turn.date());
        let takings = self.till.drawers.iter().flat_map(|drawer| drawer.held.values());
        let todays = takings.filter(|held| midnight_before(held.received_on) == began_on);
        let first_tick = todays.map(|held| held.arrived).fold(self.till.first_tick(), Tick::min);
        let payments = self.payer.payments().oldest_first();
        let mut dates =
            payments.iter().map(|(_, it)| it.keyed_on.unwrap_or_else(|| turn.carrier.date(it.keyed_at)));
        let payments_before =
            dates.position(|date| midnight_before(date) == began_on).unwrap_or(payments.len());
        DayStart { began_on: self.days.free_name(began_on), first_tick, payments_before, unaccounted: 0 }
    }

    /// The takings that the balance counts and the till does not hold, and those whose refunds it may have forgotten.
    fn unaccounted(&self) -> i128 {
        let of_drawer = |drawer: &Drawer| {
            let doubtful = drawer.held.values().filter(|held| held.may_be_refunded);
            drawer.held.unlisted() + doubtful.map(|it| i128::from(it.taking.amount)).sum::<i128>()
        };
        self.till.drawers.iter().map(of_drawer).sum()
    }
}

impl DayStart {
    /// Whether it began after a line with this place.
    fn follows(self, place: Place) -> bool {
        match place {
            Place::Tick(tick) => tick < self.first_tick,
            Place::Unticked(date) | Place::Recovered(date) => date < self.began_on,
        }
    }

    /// The day before may have been begun by hand since the start.
    fn not_before(self, earlier: Self) -> Self {
        Self {
            first_tick: self.first_tick.max(earlier.first_tick),
            payments_before: self.payments_before.max(earlier.payments_before),
            ..self
        }
    }
}

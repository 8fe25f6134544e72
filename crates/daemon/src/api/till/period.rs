//! The lines of a till that a listing asks for. The till's page, its export and the command line all show these.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use axum::http::StatusCode;
use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_node::pairing::{
    Booking, CURSORS, Cursors, DayBook, DayLine, Entry, GivenBack, OLD_CURSORS, Source, Sums,
};
use harrow_node::{Day, Handset, Tick};

use super::{Listing, key_is_gone};
use crate::api::Problem;
use crate::driver::Turn;

pub struct Period {
    /// Oldest first, each with only the lines that were asked for.
    pub days: Vec<Day>,
    /// The takings and refunds among those lines.
    pub trade: BTreeMap<Entry, DayLine>,
    pub since_s: f64,
    pub first_tick: Tick,
    pub next_tick: Tick,
    pub may_be_incomplete: bool,
    pub has_open_day: bool,
    /// The open day's lines, if the ended days are hidden.
    visible: Option<BTreeSet<Entry>>,
}

impl Period {
    pub fn new(
        turn: &mut Turn<Handset>,
        own: MemberId,
        listing: &Listing,
        span_s: Option<&Range<f64>>,
        hides_ended_days: bool,
    ) -> Result<Self, Problem> {
        let book = turn.node.day_book(own, turn.now).ok_or_else(|| key_is_gone("member"))?;
        let mut cursors =
            Cursors::load(own, &book, &turn.store.table(CURSORS.prefix)?).map_err(anyhow::Error::from)?;
        let DayBook { ended: mut days, open, whole_from, may_lack_any_day, first_tick, .. } = book;
        let open_id = open.began_on;
        let visible = hides_ended_days.then(|| open.lines.iter().map(|line| line.entry).collect());
        // A date that has a day may have had another, whose takings a later day lists as earlier ones, or lacks.
        let last_date = |day: &Day| day.lines.iter().map(|line| line.date).fold(day.dated_on, Time::max);
        let is_later = |day: &&Day| span_s.is_some_and(|it| last_date(day).as_secs_f64() >= it.start);
        let has_unplaced = (days.iter().chain([&open]).filter(is_later))
            .any(|day| day.sums().earlier != 0 || day.may_be_incomplete);
        if let Some(cursor) = listing.since_tick.map(Tick).filter(|&it| cursors.is_foreign(it)) {
            cursors
                .recall(own, cursor, &turn.store.table(OLD_CURSORS.prefix)?)
                .map_err(anyhow::Error::from)?;
        }
        let foreign = listing.since_tick.map(Tick).filter(|&it| cursors.is_foreign(it));
        let has_foreign_cursor = foreign.is_some();
        // A `next_tick` below the cursor tells its holder so.
        let (first_tick, next_tick) = match foreign.map(|it| cursors.first_before(it)) {
            Some(first) => (first.unwrap_or(first_tick), first.unwrap_or_default()),
            None => (first_tick, cursors.latest()),
        };
        if hides_ended_days {
            days.clear();
        }
        let keep = |mut days: Vec<Day>, is_wanted: &dyn Fn(&DayLine) -> bool| {
            days.push(open.clone());
            days.retain_mut(|day| {
                day.lines.retain(is_wanted);
                day.dropped.clear();
                !day.lines.is_empty() || day.began_on == open_id
            });
            days
        };
        if let Some(id) = listing.day {
            let sentence = format!("day: the till has no day with the id {id}: look at the till again");
            let day = days.into_iter().chain([open]).find(|day| day.began_on.as_micros() == id);
            days = vec![day.ok_or(Problem(StatusCode::NOT_FOUND, sentence))?];
        } else if let Some(tick) = listing.since_tick {
            days = keep(days, &|line| line.tick >= Tick(tick) && !has_foreign_cursor);
        } else if let Some(span_s) = span_s.filter(|_| listing.date.is_some()) {
            let of_date = |day: Day| day.part(|date| span_s.contains(&date.as_secs_f64()));
            days = days.into_iter().filter_map(of_date).collect();
            let is_over = span_s.end <= turn.node.date(turn.now).as_secs_f64();
            let is_cashed_up = !days.is_empty() && open.was_begun_by_hand() && !is_over;
            days.extend(of_date(open).filter(|_| !is_cashed_up));
        } else if let Some(span_s) = span_s {
            let takings = turn.node.held_takings().into_iter().filter(|it| it.taking.payee == own);
            let mut times = refund_times(turn, own);
            times.extend(takings.map(|it| (Entry::of(&it.taking), it.taking.received_at.as_secs_f64())));
            days = keep(days, &|line| times.get(&line.entry).is_some_and(|at_s| span_s.contains(at_s)));
        } else {
            days = vec![open];
        }
        let may_lack_days = span_s.zip(whole_from).is_some_and(|(it, from)| it.start < from.as_secs_f64());
        let lines = days.iter().flat_map(|day| &day.lines).filter(|it| it.booking != Booking::NotTrade);
        let began_s = days.first().map(|day| reading_s(turn, day.began_on));
        Ok(Self {
            trade: lines.map(|line| (line.entry, *line)).collect(),
            since_s: span_s.map(|span_s| span_s.start).or(began_s).unwrap_or_default(),
            may_be_incomplete: has_foreign_cursor
                || may_lack_days && (days.is_empty() || has_unplaced)
                || may_lack_any_day && days.is_empty()
                || days.iter().any(|it| it.may_be_incomplete),
            has_open_day: days.iter().any(|day| day.began_on == open_id),
            first_tick,
            next_tick,
            days,
            visible,
        })
    }

    /// Whether the caller may see a line that was not asked for.
    pub fn may_show(&self, entry: Entry) -> bool {
        self.visible.as_ref().is_none_or(|visible| visible.contains(&entry))
    }

    pub fn sums(&self) -> Sums {
        self.days.iter().map(Day::sums).sum()
    }
}

/// What the handset's clock read at a date by radio.
pub fn reading_s(turn: &Turn<Handset>, date: Time) -> f64 {
    (turn.now.as_secs_f64() + date.as_secs_f64() - turn.node.date(turn.now).as_secs_f64()).max(0.0)
}

/// The time that the statement gives each.
pub fn refund_times(turn: &Turn<Handset>, own: MemberId) -> BTreeMap<Entry, f64> {
    let keyed =
        turn.node.payments().into_iter().map(|it| (Source::Request(it.request), it.keyed_at.as_secs_f64()));
    let past = turn
        .node
        .past_payments(own)
        .into_iter()
        .map(|(it, date)| (Source::Past(it.seq), reading_s(turn, date)));
    let times = BTreeMap::from_iter(keyed.chain(past));
    let timed = |GivenBack { source, entry, .. }| Some((entry, *times.get(&source)?));
    turn.node.given_back(own).into_iter().filter_map(timed).collect()
}

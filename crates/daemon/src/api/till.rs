//! A stallholder's till: the day's trade, and ending that day.

mod period;
pub(super) mod repeats;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::http::StatusCode;
use harrow_base::disk::Writes;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::Held;
use harrow_node::pairing::{Booking, DayLine, Entry, SALES, Sale, Sums, TABLE, Till};
use harrow_node::{Handset, SaleNumber};
use jiff::tz::TimeZone;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use self::period::refund_times;
pub(super) use self::period::{Period, reading_s};
use super::backups::shelves;
use super::forms::{self, SaleForms, ServerTotal};
use super::{Caller, Household, Problem, Reply, bills};
use crate::clock::zone;
use crate::dates::{Almanac, Dates};
use crate::driver::Turn;
use crate::names::search;

/// Whose lines to list, and which of them.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Listing {
    pub member: Option<String>,
    pub since_s: Option<f64>,
    /// For the till alone, in place of `since_s`.
    pub since_tick: Option<u64>,
    /// For the statement alone: only the lines that the till lists.
    pub till: bool,
    /// Likewise, but only of the open day, whatever else is asked.
    pub today: bool,
    /// The id of one of the till's days.
    pub day: Option<u64>,
    /// The id of a shelf, whose lines to list in place of the live ones.
    pub shelf: Option<u64>,
    /// Only the lines of this calendar day.
    pub date: Option<String>,
    /// For the statement alone: that of a month, or of these days, with its balances.
    pub month: Option<String>,
    pub first_day: Option<String>,
    pub last_day: Option<String>,
    /// For the statement alone: part of a name or a note, a sum, or a date.
    pub find: String,
    /// The name of the time zone for that, and for an export's local times.
    pub zone: Option<String>,
    pub search: String,
    pub limit: Option<usize>,
}

impl Listing {
    pub fn is_tills(&self) -> bool {
        self.till || self.today || self.day.is_some()
    }

    pub fn almanac(&self, caller: &Caller) -> Result<Almanac, Problem> {
        Ok(Almanac { clock: caller.clock, zone: zone_named(caller, self.zone.as_deref())? })
    }

    pub fn dates(&self) -> Result<Dates, Problem> {
        Ok(Dates::read([&self.month, &self.first_day, &self.last_day])?)
    }

    /// The readings of the handset's clock that its dates or `since_s` ask for.
    pub fn span_s(&self, caller: &Caller) -> Result<Option<Range<f64>>, Problem> {
        if self.since_s.is_some_and(|since_s| !since_s.is_finite()) {
            return Err(Problem::invalid("since_s: give a number of seconds"));
        }
        let mut dates = self.dates()?;
        if !dates.is_whole() && (self.is_tills() || self.date.is_some() || self.since_s.is_some()) {
            return Err(Problem::invalid(
                "month: a statement of a month or of some days takes no other time",
            ));
        } else if let Some(date) = &self.date {
            let date = Some(date.parse().map_err(|_| Problem::invalid("date: write it like 2027-03-21"))?);
            dates = Dates { from: date, to: date };
        } else if dates.is_whole() {
            return Ok(self.since_s.map(|since_s| since_s..f64::INFINITY));
        }
        Ok(Some(self.almanac(caller)?.span_s(dates)))
    }

    /// A search of the till's lines also finds those of this sale.
    pub fn sale_number(&self) -> Option<u64> {
        self.search.trim().parse().ok()
    }

    /// Whether the search finds a member.
    pub fn finder(&self, charter: &Charter) -> impl FnMut(MemberId) -> bool {
        let find = || BTreeSet::from_iter(search(charter.names(), &self.search).into_iter().map(|it| it.1));
        let found = (!self.search.is_empty()).then(find);
        move |member| found.as_ref().is_none_or(|found| found.contains(&member))
    }
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/till", get(async |caller, listing| till(caller, listing, false).await))
        .api_route("/v1/till/end-day", post(async |caller, listing| till(caller, listing, true).await))
        .api_route("/v1/zone", post(set_zone))
        .merge(super::sales::routes())
        .merge(super::refunds::routes())
}

pub(super) fn load_sales(turn: &Turn<Handset>) -> Result<Vec<Sale>, Problem> {
    let sales: Vec<_> = SALES.load(&turn.store.table(TABLE)?).map_err(anyhow::Error::from)?;
    Ok(sales.into_iter().map(|(_, sale)| sale).collect())
}

/// With at least the takings that are wanted.
pub(super) fn load_till(
    turn: &Turn<Handset>,
    seller: MemberId,
    is_wanted: impl Fn(&Held) -> bool,
) -> Result<Till, Problem> {
    till_of(turn, seller, load_sales(turn)?, |held, _| is_wanted(held))
}

/// A sale's lapse is saved before it is shown, so that no later date can undo it.
pub(super) fn till_of(
    turn: &Turn<Handset>,
    seller: MemberId,
    sales: Vec<Sale>,
    is_wanted: impl Fn(&Held, Option<SaleNumber>) -> bool,
) -> Result<Till, Problem> {
    let known = sales.iter().filter(|sale| sale.seller == seller).map(|sale| sale.number).collect();
    let mut till = turn.node.till(seller, sales, is_wanted);
    let (run, date, mut writes) = (turn.node.run(seller), turn.node.known_date(turn.now), Writes::default());
    let bills = bills::load(turn)?;
    till.note_bills(&bills);
    for sale in till.unpaid.iter_mut().map(|unpaid| &mut unpaid.sale) {
        let was_cancelled = sale.is_open() && repeats::was_cancelled(turn.node, sale);
        sale.cancelled_at = sale.cancelled_at.or(was_cancelled.then_some(turn.now));
        if !bills.contains(&sale.id) && run.is_some_and(|run| sale.review(run, turn.now, date))
            || was_cancelled
        {
            SALES.put(&mut writes, &sale.id, sale);
        }
    }
    repeats::doubt_tagged_tries(turn.node, &mut till.unpaid, known);
    if !writes.is_empty() {
        turn.store.keep(&writes)?;
    }
    Ok(till)
}

pub(super) fn key_is_gone(field: &str) -> Problem {
    Problem::invalid(format!("{field}: this handset no longer holds that member's key: restart it"))
}

/// If it `ends_day`, the answer is the day that has ended, and no taking can fall between the two. One that names a day
/// which has ended already ends no other.
async fn till(
    caller: Caller,
    listing: Result<Query<Listing>, QueryRejection>,
    ends_day: bool,
) -> Reply<forms::Till> {
    let Query(listing) = listing?;
    let (own, sells_only) = (caller.own("member", listing.member.as_deref())?, sells_only(&caller));
    let span_s = listing.span_s(&caller)?;
    if sells_only && (listing.date.is_some() || listing.day.is_some() || listing.shelf.is_some()) {
        let sentence = "this phone may only sell: ask the stallholder about other days";
        return Err(Problem(StatusCode::FORBIDDEN, sentence.into()));
    }
    if !listing.dates()?.is_whole() || !listing.find.is_empty() {
        return Err(Problem::invalid("month: a till lists one date at a time: ask the statement for more"));
    }
    let shelf = listing.shelf;
    if ends_day && shelf.is_some() {
        return Err(Problem::invalid("shelf: its days stay as they were saved: leave it out"));
    }
    let ask = move |mut turn: Turn<Handset>| {
        let period = Period::new(&mut turn, own, &listing, span_s.as_ref(), sells_only)?;
        let mut trade = list_trade(&turn, own, &listing, &period, sells_only)?;
        if ends_day && (listing.day.is_none() || period.has_open_day) {
            turn.node.end_day(own, turn.now);
            trade.days.iter_mut().for_each(|day| day.ended = true);
        }
        // Whatever happened after a shelf was saved, it does not know.
        trade.waiting.iter_mut().for_each(|sale| sale.may_be_paid |= shelf.is_some());
        Ok(trade)
    };
    shelves::ask(&caller, own, shelf, ask).await.map(Json)
}

/// Such a caller sees only the open day, and no payer's note.
pub(super) fn sells_only(caller: &Caller) -> bool {
    caller.sells_only
}

fn list_trade(
    turn: &Turn<Handset>,
    own: MemberId,
    listing: &Listing,
    period: &Period,
    sells_only: bool,
) -> Result<forms::Till, Problem> {
    let named = BTreeSet::from_iter(period.trade.keys().map(|entry| (entry.customer, entry.seq)));
    let till = load_till(turn, own, |held| named.contains(&(held.taking.payer, held.taking.seq)))?;
    let takings = BTreeMap::from_iter(till.paid.iter().map(|it| ((it.taking.payer, it.taking.seq), it)));
    let taking_of = |line: &DayLine| takings.get(&(line.entry.customer, line.entry.seq)).copied();
    let (node, charter, times) = (&*turn.node, turn.node.charter(), refund_times(turn, own));
    let forms = SaleForms::new(charter, &till, node, sells_only);
    let server_of = |line: &DayLine| taking_of(line).and_then(|paid| paid.server.as_ref());
    let sale_of = |line: &DayLine| taking_of(line).and_then(|paid| paid.for_sale).map(|number| number.0);

    let lines = period.days.iter().flat_map(|day| &day.lines).filter(|it| it.booking != Booking::NotTrade);
    let mut by_server = BTreeMap::<_, Vec<_>>::new();
    for line in lines.clone().filter(|line| line.booking == Booking::Counted) {
        by_server.entry(server_of(line)).or_default().push(line.sums());
    }
    let served = |(server, sums): (Option<&String>, Vec<Sums>)| {
        let Sums { count, total, refunded, .. } = sums.into_iter().sum();
        ServerTotal { server: server.cloned(), count, total, refunded }
    };
    let (mut finds, number) = (listing.finder(charter), listing.sale_number());
    let found =
        lines.rev().filter(|line| finds(line.entry.customer) || number.is_some() && number == sale_of(line));
    let (refunds, paid): (Vec<_>, Vec<_>) = found.partition(|line| line.entry.refund.is_some());
    let mut paid = Vec::from_iter(paid.into_iter().filter_map(taking_of));
    // A new part or refund changes the lines of its sale's other parts. They are in none of this answer's sums.
    if listing.since_tick.is_some() && listing.day.is_none() {
        let changed = paid.iter().copied().chain(refunds.iter().copied().filter_map(taking_of));
        let sales = BTreeSet::from_iter(changed.filter_map(|it| it.for_id));
        let listed = BTreeSet::from_iter(paid.iter().map(|it| Entry::of(&it.taking)));
        let parts = till.paid.iter().rev().filter(|it| it.for_id.is_some_and(|id| sales.contains(&id)));
        let is_due = |entry| !listed.contains(&entry) && period.may_show(entry);
        let earlier = parts.filter(|it| it.is_trade() && is_due(Entry::of(&it.taking)));
        paid.extend(earlier.filter(|it| finds(it.taking.payer) || number == it.for_sale.map(|it| it.0)));
    }
    let refund = |line| forms.refund(line, taking_of(line), times.get(&line.entry).copied());
    let bills = bills::load(turn)?;
    let waiting = till.unpaid.iter().rev().filter(|it| it.sale.is_open() && !bills.contains(&it.sale.id));
    let (Sums { count, total, refunded, earlier, not_trade }, limit) =
        (period.sums(), listing.limit.unwrap_or(usize::MAX));
    Ok(forms::Till {
        days: period.days.iter().map(|day| SaleForms::day(day, reading_s(turn, day.began_on))).collect(),
        by_server: by_server.into_iter().map(served).collect(),
        since_s: period.since_s,
        next_tick: period.next_tick.0,
        first_tick: period.first_tick.0,
        count,
        total,
        refunded,
        earlier,
        may_be_incomplete: period.may_be_incomplete,
        not_trade,
        waiting: waiting.map(|unpaid| forms.unpaid(unpaid)).collect(),
        paid: paid.into_iter().take(limit).map(|paid| forms.paid(node, paid)).collect(),
        refunds: refunds.into_iter().take(limit).map(refund).collect(),
    })
}

/// The valley's, unless a request names another.
pub(super) fn zone_named(caller: &Caller, name: Option<&str>) -> Result<TimeZone, Problem> {
    let zone = name.map_or_else(|| Ok(zone::of(&caller.folder)), TimeZone::get);
    zone.map_err(|_| Problem::invalid("zone: there is no such time zone: give a name like Europe/London"))
}

#[derive(Deserialize, Serialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Zone {
    zone: String,
}

/// The answer is the zone that is kept, which may be an earlier one.
async fn set_zone(caller: Caller, form: Result<Json<Zone>, JsonRejection>) -> Reply<Zone> {
    let (given, clock) = (zone_named(&caller, Some(&form?.zone))?, caller.clock);
    // On the node's thread, so that two phones take turns.
    let keep = move |turn: Turn<Handset>| {
        zone::keep(turn.folder, &clock, &given)?;
        turn.node.keep_calendar(&zone::calendar(turn.folder, &clock));
        Ok(Json(Zone { zone: zone::of(turn.folder).iana_name().unwrap_or_default().into() }))
    };
    caller.handle.ask(keep).await?
}

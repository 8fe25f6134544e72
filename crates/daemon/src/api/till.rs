//! A stallholder's till: the day's trade, and ending that day.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::Time;
use harrow_base::disk::Writes;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::Held;
use harrow_node::pairing::{Paid, SALES, Sale, TABLE, Till};
use harrow_node::{Day, Handset, Payment, SaleNumber, Taking, Tick};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::Deserialize;

use super::account::{is_spent, payments_of, sum};
use super::forms::{self, SaleForms, ServerTotal};
use super::{Caller, Household, Problem, Reply};
use crate::Clock;
use crate::driver::Turn;
use crate::names::folded;

/// Whose lines to list, and which of them.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Listing {
    pub member: Option<String>,
    pub since_s: Option<f64>,
    /// For the till alone, in place of `since_s`.
    pub since_tick: Option<u64>,
    /// For the statement alone: only the lines of the till's day.
    pub today: bool,
    /// Only the lines of this calendar day.
    pub date: Option<String>,
    /// The name of the time zone for that, and for an export's local times.
    pub zone: Option<String>,
    pub search: String,
    pub limit: Option<usize>,
}

impl Listing {
    pub fn zone(&self) -> Result<TimeZone, Problem> {
        let zone = self.zone.as_deref().map_or_else(|| Ok(TimeZone::system()), TimeZone::get);
        zone.map_err(|_| Problem::invalid("zone: there is no such time zone: give a name like Europe/London"))
    }

    /// The readings of the handset's clock that `date` or `since_s` asks for.
    pub fn span_s(&self, clock: &Clock) -> Result<Option<Range<f64>>, Problem> {
        let Some(date) = &self.date else { return Ok(self.since_s.map(|since_s| since_s..f64::INFINITY)) };
        let zone = self.zone()?;
        let start_s = |date: Date| {
            let unix = zone.to_timestamp(date.into())?.as_duration();
            Ok::<_, jiff::Error>(clock.at(unix.try_into().unwrap_or_default()).as_secs_f64())
        };
        let span = date.parse().and_then(|date: Date| Ok(start_s(date)?..start_s(date.tomorrow()?)?));
        span.map(Some).map_err(|_| Problem::invalid("date: write it like 2027-03-21"))
    }

    /// Whether the search finds a member. Folding a name is slow, and a long list has the same few again and again.
    pub fn finder(&self, charter: &Charter) -> impl FnMut(MemberId) -> bool {
        let (wanted, mut known) = (folded(&self.search), BTreeMap::new());
        move |member| {
            let finds = || folded(charter.member(member).name).contains(&wanted);
            wanted.is_empty() || *known.entry(member).or_insert_with(finds)
        }
    }
}

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/till", get(async |caller, listing| till(caller, listing, false).await))
        .route("/v1/till/end-day", post(async |caller, listing| till(caller, listing, true).await))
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
    let mut till = turn.node.till(seller, sales, is_wanted);
    let (run, date, mut writes) = (turn.node.run(seller), turn.node.known_date(turn.now), Writes::default());
    for sale in till.unpaid.iter_mut().map(|unpaid| &mut unpaid.sale) {
        if run.is_some_and(|run| sale.review(run, turn.now, date)) {
            SALES.put(&mut writes, &sale.id, sale);
        }
    }
    if !writes.is_empty() {
        turn.store.keep(&writes)?;
    }
    Ok(till)
}

pub(super) fn day_of(turn: &mut Turn<Handset>, member: MemberId) -> Result<Day, Problem> {
    turn.node.day(member, turn.now).ok_or_else(|| key_is_gone("member"))
}

pub(super) fn key_is_gone(field: &str) -> Problem {
    Problem::invalid(format!("{field}: this handset no longer holds that member's key: restart it"))
}

/// What the handset's clock read at a date by radio.
fn reading_s(handset: &Handset, now: Time, date: Time) -> f64 {
    (now.as_secs_f64() + date.as_secs_f64() - handset.date(now).as_secs_f64()).max(0.0)
}

/// If it `ends_day`, the answer is the day that has ended, and no taking can fall between the two.
async fn till(
    caller: Caller,
    listing: Result<Query<Listing>, QueryRejection>,
    ends_day: bool,
) -> Reply<forms::Till> {
    let Query(listing) = listing?;
    let own = caller.own("member", listing.member.as_deref())?;
    let span_s = listing.span_s(&caller.clock)?;
    let ask = move |mut turn: Turn<Handset>| {
        let trade = list_trade(&mut turn, own, &listing, span_s)?;
        if ends_day {
            turn.node.end_day(own, turn.now);
        }
        Ok(trade)
    };
    caller.handle.ask(ask).await?.map(Json)
}

fn list_trade(
    turn: &mut Turn<Handset>,
    own: MemberId,
    listing: &Listing,
    span_s: Option<Range<f64>>,
) -> Result<forms::Till, Problem> {
    let day = day_of(turn, own)?;
    let is_in_period = |taking: &Taking, arrived: Tick| match (listing.since_tick, &span_s) {
        (None, Some(span_s)) => span_s.contains(&taking.received_at.as_secs_f64()),
        (since_tick, _) => arrived >= since_tick.map_or(day.first_tick, Tick),
    };
    let till = load_till(turn, own, |held| is_in_period(&held.taking, held.arrived))?;
    let (node, charter) = (&*turn.node, turn.node.charter());
    let is_listed = |paid: &&Paid| is_in_period(&paid.taking, paid.arrived);
    let (trade, others): (Vec<_>, Vec<_>) =
        till.paid.iter().rev().filter(is_listed).partition(|paid| paid.is_trade());
    let counted = || trade.iter().filter(|paid| !paid.is_recovered);

    let payments = payments_of(node, own);
    let is_counted = |payment: &&Payment| {
        let is_in_time =
            span_s.as_ref().is_none_or(|span_s| span_s.contains(&payment.keyed_at.as_secs_f64()));
        payment.purchase.paid_for.refund_of().is_some() && is_spent(payment) && is_in_time
    };
    let skipped = if span_s.is_some() { 0 } else { day.payments_before };

    let forms = SaleForms::new(charter, &till, node);
    let waiting = till.unpaid.iter().rev().filter(|unpaid| unpaid.sale.is_open());
    let mut finds = listing.finder(charter);
    let found = trade.iter().filter(|paid| finds(paid.taking.payer));
    let mut by_server = BTreeMap::new();
    for paid in counted() {
        let server = forms.server_of(paid);
        let entry = by_server.entry(server).or_insert_with(|| ServerTotal {
            server: server.cloned(),
            count: 0,
            total: 0,
        });
        (entry.count, entry.total) = (entry.count + 1, entry.total + i128::from(paid.taking.amount));
    }
    Ok(forms::Till {
        by_server: by_server.into_values().collect(),
        since_s: span_s
            .as_ref()
            .map_or_else(|| reading_s(node, turn.now, day.began_on), |span_s| span_s.start),
        next_tick: node.next_tick(own).map_or(0, |tick| tick.0),
        count: counted().count(),
        total: counted().map(|paid| i128::from(paid.taking.amount)).sum(),
        refunded: sum(payments.iter().skip(skipped).filter(is_counted)),
        may_be_incomplete: node.may_be_incomplete(own, day),
        not_trade: others.iter().filter(|paid| !paid.is_recovered).count(),
        waiting: waiting.map(|unpaid| forms.unpaid(unpaid)).collect(),
        paid: found.take(listing.limit.unwrap_or(usize::MAX)).map(|paid| forms.paid(node, paid)).collect(),
    })
}

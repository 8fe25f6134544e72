//! A member's standing orders: setting, listing and stopping them, and running them as they fall due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use harrow_base::Time;
use harrow_base::disk::Writes;
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::standing::{
    Consent, Reading, STANDING_ORDERS, StandingOrder, StandingTerms, Today,
};
use harrow_node::{Handset, NOTE_BYTES_MAX, Occasion};
use jiff::civil::{Date, DateTime};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use super::account::payments_of;
use super::backups::shelves;
use super::handset::amount;
use super::till::Listing;
use super::{Caller, Household, Problem, Reply, forms};
use crate::Clock;
use crate::clock::zone;
use crate::dates::{Almanac, Month};
use crate::driver::{Handle, Turn};

const ORDERS_MAX: usize = 100;
/// In the exchange's time.
const LOOK_GAP: Duration = Duration::from_secs(60);
/// Each order has an hour of its own in this part of the night, so that a valley's rents do not leave together.
const QUIET_FROM_S: u64 = 3600;
const QUIET_LENGTH_S: u64 = 4 * 3600;
/// An order with no day is given one that every month has.
const DAYS_DRAWN: i8 = 28;
const MONTHS_LISTED: u32 = 12;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    pub payer: Option<String>,
    pub payee: String,
    pub amount: u64,
    #[serde(default)]
    pub note: String,
    /// `null` lets the handset pick one. Left out, an order that is changed keeps its own.
    #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    pub day: Option<Option<u8>>,
    pub first_month: Option<String>,
    /// `null` for no end. Left out, an order that is changed keeps its own.
    #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    pub last_month: Option<Option<String>>,
}

/// Tells `null` from a field that is left out.
fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

#[derive(Deserialize, JsonSchema)]
struct Keeping {
    /// The order's `relays_date`, if the member says that it is today's.
    date: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Order {
    pub id: u64,
    pub payee: String,
    pub amount: u64,
    pub note: String,
    pub day: Option<u8>,
    pub last_month: Option<String>,
    /// The date of the next instalment. It has none once it has run its course.
    pub next: Option<String>,
    /// Its sum. That is an earlier `amount`, until the first month of the new one.
    pub next_amount: Option<u64>,
    /// The account has been restored or used elsewhere, so it pays nothing until the member keeps it.
    pub paused: bool,
    /// It is due by this date of the relays', which the handset's clock does not bear out. It waits until the two agree, or
    /// the member keeps it with that `date`.
    pub relays_date: Option<String>,
    /// Those of the last twelve months that this handset has, newest first.
    pub instalments: Vec<Instalment>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Instalment {
    pub month: String,
    pub payment: forms::Payment,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/standing-orders", get(list).post(set))
        .api_route("/v1/standing-orders/{id}/keep", post(keep))
        .api_route("/v1/standing-orders/{id}/stop", post(stop))
}

pub(crate) fn watch(handset: Handle<Handset>, clock: Clock) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            let look = move |turn: Turn<Handset>| {
                let orders = load(&turn).unwrap_or_else(|Problem(_, why)| {
                    tracing::warn!(why, "the standing orders wait, since they cannot be read");
                    Vec::new()
                });
                // No instalment gets in a shopper's way, unless its member is there and has just asked for it.
                let is_quiet = !turn.node.is_air_busy(turn.now);
                for order in &orders {
                    let today = today(&turn, &order.terms, clock).filter(|_| is_quiet);
                    turn.node.run_standing_order(
                        turn.now,
                        order,
                        today.map_or(Occasion::Review, Occasion::Routine),
                    );
                }
                orders.len()
            };
            // A rehearsal's thousand handsets have no orders, and need not look as often as it hurries.
            let has_orders = runtime.block_on(handset.ask(look)).is_ok_and(|count| count > 0);
            std::thread::sleep(if has_orders { LOOK_GAP.div_f64(clock.speed.min(60.0)) } else { LOOK_GAP });
        }
    });
    Ok(())
}

fn almanac(turn: &Turn<Handset>, clock: Clock) -> Almanac {
    Almanac { clock, zone: zone::of(turn.folder) }
}

fn reading(terms: &StandingTerms, time: Time, almanac: &Almanac) -> Reading {
    let now = almanac.moment(time.as_secs_f64());
    let (month, hour_s) = (Month::of(now.date()), QUIET_FROM_S + terms.id() % QUIET_LENGTH_S);
    let due = DateTime::from(due_day(terms, month, almanac)).saturating_add(Duration::from_secs(hour_s));
    Reading { month: month.0, is_due: due <= now }
}

fn by_relays(turn: &Turn<Handset>, terms: &StandingTerms, clock: Clock) -> Option<Reading> {
    Some(reading(terms, turn.node.known_date(turn.now)?, &almanac(turn, clock)))
}

fn today(turn: &Turn<Handset>, terms: &StandingTerms, clock: Clock) -> Option<Today> {
    Today::agreed(by_relays(turn, terms, clock)?, reading(terms, turn.now, &almanac(turn, clock)))
}

fn relays_date(turn: &Turn<Handset>, clock: Clock) -> Option<String> {
    Some(almanac(turn, clock).day(turn.node.known_date(turn.now)?.as_secs_f64()).to_string())
}

fn due_day(terms: &StandingTerms, month: Month, almanac: &Almanac) -> Date {
    let (first, set_on) = (month.first_day(), almanac.day(terms.set_on.as_secs_f64()));
    // When dues are announced, many set them up at once. So the first is drawn among the nights that are left.
    let earliest = if Month::of(set_on) == month { set_on.day() + 1 } else { 1 };
    let drawn = terms.id() / QUIET_LENGTH_S % (DAYS_DRAWN + 1 - earliest).max(1) as u64;
    let day = terms.day.map_or(earliest + drawn as i8, |day| day as i8);
    Date::new(first.year(), first.month(), day).unwrap_or(first.last_of_month())
}

fn load(turn: &Turn<Handset>) -> Result<Vec<StandingOrder>, Problem> {
    let rows = turn.store.table(STANDING_ORDERS.prefix)?;
    let orders = STANDING_ORDERS.rows(&rows).filter_map(|row| {
        row.inspect_err(|error| tracing::warn!(%error, "a standing order cannot be read, and pays nothing"))
            .ok()
    });
    let is_known = |it: &StandingOrder| turn.node.charter().is_member(it.terms.payee);
    Ok(orders.map(|(_, order)| order).filter(is_known).collect())
}

fn save(turn: &Turn<Handset>, order: &StandingOrder, is_kept: bool) -> Result<(), Problem> {
    let (mut writes, key) = (Writes::default(), (order.terms.payer, order.terms.id()));
    if is_kept {
        STANDING_ORDERS.put(&mut writes, &key, order)
    } else {
        STANDING_ORDERS.remove(&mut writes, &key)
    }
    tracing::info!(payer = key.0.0, order = key.1, is_kept, "a standing order is changed");
    Ok(turn.store.keep(&writes)?)
}

fn started_at(turn: &Turn<Handset>, member: MemberId) -> Time {
    turn.node.run(member).map_or(turn.now, |it| it.started_at)
}

fn consent(turn: &Turn<Handset>, member: MemberId) -> Consent {
    Consent::now(turn.node.tenancy(member), started_at(turn, member))
}

fn describe(turn: &Turn<Handset>, own: MemberId, orders: &[StandingOrder], clock: Clock) -> Vec<Order> {
    if orders.is_empty() {
        return Vec::new();
    }
    let (charter, almanac) = (turn.node.charter(), almanac(turn, clock));
    let payments = BTreeMap::from_iter(payments_of(turn.node, own).into_iter().map(|it| (it.request, it)));
    let this_month = Month::of(almanac.day(turn.node.date(turn.now).as_secs_f64())).0;
    let describe = |order @ StandingOrder { terms, .. }: &StandingOrder| {
        let instalment = |month| {
            let payment = forms::Payment::new(charter, payments.get(&terms.request(month))?.clone());
            Some(Instalment { month: Month(month).to_string(), payment })
        };
        Order {
            id: terms.id(),
            payee: charter.member(terms.payee).name.into(),
            amount: terms.amount.hundredths(),
            note: terms.note.clone(),
            day: terms.day,
            last_month: terms.last_month.map(|it| Month(it).to_string()),
            next: order.next_month().map(|it| due_day(terms, Month(it), &almanac).to_string()),
            next_amount: order.next_month().map(|it| order.sum_of(it).hundredths()),
            paused: order.is_paused(turn.node.tenancy(own), started_at(turn, own)),
            relays_date: relays_date(turn, clock).filter(|_| {
                let is_due = by_relays(turn, terms, clock).is_some_and(|it| !order.months_due(it).is_empty());
                is_due && today(turn, terms, clock).is_none()
            }),
            instalments: (0..MONTHS_LISTED).filter_map(|back| instalment(this_month - back)).collect(),
        }
    };
    orders.iter().map(describe).collect()
}

async fn list(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Vec<Order>> {
    let Query(Listing { member, shelf, .. }) = listing?;
    let (own, clock) = (caller.own("member", member.as_deref())?, caller.clock);
    let ask = move |turn: Turn<Handset>| {
        let orders = Vec::from_iter(load(&turn)?.into_iter().filter(|it| it.terms.payer == own));
        Ok(Json(describe(&turn, own, &orders, clock)))
    };
    shelves::ask(&caller, own, shelf, ask).await
}

/// An order to the same payee with the same note is changed, and never doubled.
async fn set(caller: Caller, form: Result<Json<NewOrder>, JsonRejection>) -> Reply<Order> {
    let Json(NewOrder { payer, payee, amount: sum, note, day, first_month, last_month }) = form?;
    let (payer, payee) = (caller.own("payer", payer.as_deref())?, caller.anyone("payee", &payee)?);
    let (amount, note, clock) = (amount(sum)?, note.trim().to_owned(), caller.clock);
    let read =
        |field, typed: Option<String>| typed.map(|it| Month::read(field, &it).map(|it| it.0)).transpose();
    let first_month = read("first_month", first_month)?;
    let last_month = last_month.map(|it| read("last_month", it)).transpose()?;
    let faults = [
        (caller.is_guest, "a guest can only pay: set it up on the member's own handset"),
        (payer == payee, "payee: members cannot pay themselves: pick another"),
        (caller.charter().has_left(payee), "payee: they have left the exchange: pick another"),
        (amount == Amount::ZERO, "amount: enter what is to be paid each month"),
        (note.len() > NOTE_BYTES_MAX, "note: that is too long: shorten it"),
        (
            day.flatten().is_some_and(|it| !(1..=31).contains(&it)),
            "day: give a day of the month, from 1 to 31",
        ),
    ];
    faults
        .iter()
        .try_for_each(|&(is_so, words)| if is_so { Err(Problem::invalid(words)) } else { Ok(()) })?;
    let ask = move |mut turn: Turn<Handset>| {
        super::tenure::check_holds(turn.node, payer)?;
        let set_on = turn.node.known_date(turn.now).ok_or(Problem(
            StatusCode::CONFLICT,
            "no relay has given this handset the date yet: try again in a few minutes, in reach of one"
                .into(),
        ))?;
        let dates = [set_on, turn.now].map(|it| almanac(&turn, clock).day(it.as_secs_f64()));
        let mut terms = StandingTerms { payer, payee, note, amount, day: None, last_month: None, set_on };
        let mut others = load(&turn)?;
        others.retain(|it| it.terms.payer == payer);
        let old =
            others.extract_if(.., |it| it.terms.id() == terms.id()).find(|it| it.next_month().is_some());
        terms.day = day.unwrap_or(old.as_ref().and_then(|it| it.terms.day));
        terms.last_month = last_month.unwrap_or(old.as_ref().and_then(|it| it.terms.last_month));
        let order = match old.clone() {
            Some(old) if old.is_paused(turn.node.tenancy(payer), started_at(&turn, payer)) => {
                old.kept(Consent::Lacking).renewed(terms, first_month, consent(&turn, payer))
            }
            Some(old) => old.renewed(terms, first_month, consent(&turn, payer)),
            None => {
                let first_month = first_month.map_or_else(|| next_to_come(terms.day, dates), Ok)?;
                StandingOrder::new(terms, first_month, consent(&turn, payer))
            }
        };
        if first_month.is_some_and(|first| dates.iter().all(|&it| first < Month::of(it).0)) {
            return Err(Problem::invalid(
                "first_month: that month is over: pay it by hand, and begin with this one",
            ));
        } else if order.next_month().is_none()
            || first_month.zip(order.terms.last_month).is_some_and(|(first, last)| last < first)
        {
            return Err(Problem::invalid(
                "last_month: nothing would be paid by then: give a later month, or stop the order",
            ));
        } else if others.len() >= ORDERS_MAX {
            return Err(Problem::invalid(format!(
                "a member can have {ORDERS_MAX} standing orders: stop one, or pay a sheet"
            )));
        }
        save(&turn, &order, true)?;
        if old.is_some_and(|old| !order.pays_as(&old)) {
            turn.node.outdate_images(turn.now, payer);
        }
        let today = today(&turn, &order.terms, clock);
        Ok(Json(describe_and_run(&mut turn, &order, today, clock)))
    };
    caller.handle.ask(ask).await?
}

/// The first month in which this day is still to come, by the relays' date and by the handset's alike.
fn next_to_come(day: Option<u8>, dates @ [by_relays, by_clock]: [Date; 2]) -> Result<u32, Problem> {
    let [one, other] =
        dates.map(|it| Month::of(it).0 + u32::from(day.is_some_and(|day| (day as i8) < it.day())));
    (one == other).then_some(one).ok_or(Problem(
        StatusCode::CONFLICT,
        format!("the relays say that it is {by_relays}, and this handset's clock says {by_clock}: give the first month"),
    ))
}

/// For a member who has just said that they want it.
fn describe_and_run(
    turn: &mut Turn<Handset>,
    order: &StandingOrder,
    today: Option<Today>,
    clock: Clock,
) -> Order {
    let described = describe(turn, order.terms.payer, std::slice::from_ref(order), clock).remove(0);
    turn.node.run_standing_order(turn.now, order, today.map_or(Occasion::Review, Occasion::Asked));
    Order { relays_date: described.relays_date.filter(|_| today.is_none()), ..described }
}

/// With the member's consent as of now.
fn find(turn: &Turn<Handset>, id: u64, sees: impl Fn(MemberId) -> bool) -> Result<StandingOrder, Problem> {
    let found = load(turn)?.into_iter().find(|it| it.terms.id() == id && sees(it.terms.payer));
    let order = found.ok_or(Problem(
        StatusCode::NOT_FOUND,
        format!("there is no standing order {id}: look under Pay, or run `harrow standing-order list`"),
    ))?;
    let consent = consent(turn, order.terms.payer);
    Ok(order.kept(consent))
}

/// The member's word that an order is still wanted, and maybe on the date.
async fn keep(
    caller: Caller,
    id: Result<Path<u64>, PathRejection>,
    keeping: Result<Query<Keeping>, QueryRejection>,
) -> Reply<Order> {
    let (id, date, sees, clock) = (id?.0, keeping?.0.date, caller.sees(), caller.clock);
    let ask = move |mut turn: Turn<Handset>| {
        let order = find(&turn, id, sees)?;
        super::tenure::check_holds(turn.node, order.terms.payer)?;
        let today = match date {
            None => today(&turn, &order.terms, clock),
            Some(_) if date == relays_date(&turn, clock) => {
                by_relays(&turn, &order.terms, clock).and_then(|it| Today::agreed(it, it))
            }
            Some(_) => {
                let words = "date: that is not the relays' date: look at the standing order again";
                return Err(Problem(StatusCode::CONFLICT, words.into()));
            }
        };
        save(&turn, &order, true)?;
        Ok(Json(describe_and_run(&mut turn, &order, today, clock)))
    };
    caller.handle.ask(ask).await?
}

/// It leaves any instalment that is keyed in.
async fn stop(caller: Caller, id: Result<Path<u64>, PathRejection>) -> Reply<Order> {
    let (id, sees, clock) = (id?.0, caller.sees(), caller.clock);
    let ask = move |turn: Turn<Handset>| {
        let order = find(&turn, id, sees)?;
        save(&turn, &order, false)?;
        turn.node.outdate_images(turn.now, order.terms.payer);
        let described = describe(&turn, order.terms.payer, std::slice::from_ref(&order), clock).remove(0);
        Ok(Json(Order { next: None, next_amount: None, relays_date: None, ..described }))
    };
    caller.handle.ask(ask).await?
}

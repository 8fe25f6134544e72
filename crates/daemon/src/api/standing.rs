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
use harrow_base::disk::Writes;
use harrow_charter::{Amount, MemberId, Tenancy, Tenure};
use harrow_ledger::wallet::standing::{STANDING_ORDERS, StandingOrder, StandingTerms, Today};
use harrow_node::{Handset, NOTE_BYTES_MAX};
use jiff::civil::{Date, DateTime};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::payments_of;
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
    pub day: Option<u8>,
    pub first_month: Option<String>,
    pub last_month: Option<String>,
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
    /// The account has been restored or used elsewhere, so it pays nothing until the member keeps it.
    pub paused: bool,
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
        .api_route("/v1/standing-orders/{id}/keep", post(async |caller, id| decide(caller, id, true).await))
        .api_route("/v1/standing-orders/{id}/stop", post(async |caller, id| decide(caller, id, false).await))
}

pub(crate) fn watch(handset: Handle<Handset>, clock: Clock) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            let look = move |mut turn: Turn<Handset>| {
                // If the disk has failed, it is done next time.
                let orders = load(&turn).unwrap_or_default();
                // No instalment gets in a shopper's way, unless its member is there and has just asked for it.
                if !turn.node.is_air_busy(turn.now) {
                    orders.iter().for_each(|it| run(&mut turn, it, clock));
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

/// Only a date that a relay has given makes anything due.
fn run(turn: &mut Turn<Handset>, order: &StandingOrder, clock: Clock) {
    let Some(date_s) = turn.node.known_date(turn.now).map(|it| it.as_secs_f64()) else { return };
    let almanac = almanac(turn, clock);
    let now = almanac.moment(date_s);
    let (month, hour_s) = (Month::of(now.date()), QUIET_FROM_S + order.terms.id() % QUIET_LENGTH_S);
    let due =
        DateTime::from(due_day(&order.terms, month, &almanac)).saturating_add(Duration::from_secs(hour_s));
    turn.node.run_standing_order(turn.now, order, Today { month: month.0, is_due: due <= now });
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
    let orders: Vec<_> = STANDING_ORDERS.load(&rows).map_err(anyhow::Error::from)?;
    let is_known = |it: &StandingOrder| turn.node.charter().is_member(it.terms.payee);
    Ok(orders.into_iter().map(|(_, order)| order).filter(is_known).collect())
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

fn tenure(turn: &Turn<Handset>, member: MemberId) -> Option<Tenure> {
    match turn.node.tenancy(member) {
        Tenancy::Holds(tenure) => Some(tenure),
        Tenancy::TakingOver | Tenancy::StoodDown => None,
    }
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
            // A handset that is taking the account over is about to have a new tenure.
            paused: order
                .is_paused(tenure(turn, own).unwrap_or(Tenure { generation: u32::MAX, takeover: 0 })),
            instalments: (0..MONTHS_LISTED).filter_map(|back| instalment(this_month - back)).collect(),
        }
    };
    orders.iter().map(describe).collect()
}

async fn list(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Vec<Order>> {
    let (own, clock) = (caller.own("member", listing?.member.as_deref())?, caller.clock);
    let ask = move |turn: Turn<Handset>| {
        let orders = Vec::from_iter(load(&turn)?.into_iter().filter(|it| it.terms.payer == own));
        Ok(Json(describe(&turn, own, &orders, clock)))
    };
    caller.handle.ask(ask).await?
}

/// An order to the same payee with the same note is changed, and never doubled.
async fn set(caller: Caller, form: Result<Json<NewOrder>, JsonRejection>) -> Reply<Order> {
    let Json(NewOrder { payer, payee, amount: sum, note, day, first_month, last_month }) = form?;
    let (payer, payee) = (caller.own("payer", payer.as_deref())?, caller.anyone("payee", &payee)?);
    let (amount, note, clock) = (amount(sum)?, note.trim().to_owned(), caller.clock);
    let read =
        |field, typed: Option<String>| typed.map(|it| Month::read(field, &it).map(|it| it.0)).transpose();
    let (first_month, last_month) = (read("first_month", first_month)?, read("last_month", last_month)?);
    let faults = [
        (caller.is_guest, "a guest can only pay: set it up on the member's own handset"),
        (payer == payee, "payee: members cannot pay themselves: pick another"),
        (caller.charter().has_left(payee), "payee: they have left the exchange: pick another"),
        (amount == Amount::ZERO, "amount: enter what is to be paid each month"),
        (note.len() > NOTE_BYTES_MAX, "note: that is too long: shorten it"),
        (day.is_some_and(|it| !(1..=31).contains(&it)), "day: give a day of the month, from 1 to 31"),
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
        let today = almanac(&turn, clock).day(set_on.as_secs_f64());
        let (this_month, tenure) = (Month::of(today).0, tenure(&turn, payer));
        let terms = StandingTerms { payer, payee, note, amount, day, last_month, set_on };
        let mut others = load(&turn)?;
        others.retain(|it| it.terms.payer == payer);
        let old = others.extract_if(.., |it| it.terms.id() == terms.id()).next();
        let order = match old.filter(|it| it.next_month().is_some()) {
            Some(old) => old.renewed(terms, first_month, tenure),
            None => {
                let has_passed = day.is_some_and(|day| (day as i8) < today.day());
                StandingOrder::new(terms, first_month.unwrap_or(this_month + u32::from(has_passed)), tenure)
            }
        };
        if first_month.is_some_and(|it| it < this_month) {
            return Err(Problem::invalid(
                "first_month: that month is over: pay it by hand, and begin with this one",
            ));
        } else if order.next_month().is_none() {
            return Err(Problem::invalid(
                "last_month: nothing would be paid by then: give a later month, or stop the order",
            ));
        } else if others.len() >= ORDERS_MAX {
            return Err(Problem::invalid(format!(
                "a member can have {ORDERS_MAX} standing orders: stop one, or pay a sheet"
            )));
        }
        save(&turn, &order, true)?;
        let described = describe(&turn, payer, std::slice::from_ref(&order), clock).remove(0);
        run(&mut turn, &order, clock);
        Ok(Json(described))
    };
    caller.handle.ask(ask).await?
}

/// The member's word on whether an order is still wanted. Stopping it leaves any instalment that is keyed in.
async fn decide(caller: Caller, id: Result<Path<u64>, PathRejection>, is_kept: bool) -> Reply<Order> {
    let (id, sees, clock) = (id?.0, caller.sees(), caller.clock);
    let ask = move |mut turn: Turn<Handset>| {
        let found = load(&turn)?.into_iter().find(|it| it.terms.id() == id && sees(it.terms.payer));
        let order = found.ok_or(Problem(
            StatusCode::NOT_FOUND,
            format!("there is no standing order {id}: look under Pay, or run `harrow standing-order list`"),
        ))?;
        let (terms, payer) = (order.terms.clone(), order.terms.payer);
        let order = order.renewed(terms, None, tenure(&turn, payer));
        if is_kept {
            super::tenure::check_holds(turn.node, payer)?;
        }
        save(&turn, &order, is_kept)?;
        let described = describe(&turn, payer, std::slice::from_ref(&order), clock).remove(0);
        if is_kept {
            run(&mut turn, &order, clock);
        }
        Ok(Json(Order { next: described.next.filter(|_| is_kept), ..described }))
    };
    caller.handle.ask(ask).await?
}

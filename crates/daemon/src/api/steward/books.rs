//! For the treasurer: the audits that the desk has kept, the books' journal and report, and the members as a sheet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use harrow_charter::Charter;
use harrow_charter::stewardship::Membership;
use harrow_node::Handset;
use harrow_steward::Desk;
use harrow_steward::desk::{AUDITS, Audit, Books, PERIODS, RECORD_TABLES, TaskError};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Steward, check_is, problem};
use crate::api::till::zone_named;
use crate::api::{Caller, Household, Problem, Reply};
use crate::clock::zone;
use crate::dates::{Almanac, Dates};
use crate::driver::Turn;
use crate::journal::journal;
use crate::statement::{inert, local_time, sheet};
use crate::trade_report::Report;
use crate::{StoreError, expected, money};

const MEMBER_COLUMNS: [&str; 7] =
    ["name", "village", "limit", "balance", "balance as of", "last trade", "state"];

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Kept {
    pub number: u32,
    pub as_of_s: f64,
    /// The same, in the handset's time zone.
    pub as_of: Option<String>,
    pub payments: usize,
    pub complete: bool,
    pub in_order: bool,
}

#[derive(Default, Deserialize, JsonSchema)]
pub(super) struct Choice {
    number: Option<u32>,
    zone: Option<String>,
    month: Option<String>,
    first_day: Option<String>,
    last_day: Option<String>,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/steward/audits", get(list))
        .api_route("/v1/steward/journal", get(export))
        .api_route("/v1/steward/report", get(async |caller, choice| report(caller, choice).await.map(Json)))
        .api_route(
            "/v1/steward/report.csv",
            get(async |caller, choice| report(caller, choice).await.map(|it| it.to_csv())),
        )
        .api_route("/v1/steward/members.csv", get(members))
}

/// They outlast the office, and the key that the handset erases with it.
async fn kept(caller: &Caller) -> Result<BTreeMap<u32, Audit>, Problem> {
    check_is(Charter::records_keeper, caller)?;
    let read = |turn: Turn<Handset>| {
        let is_in_office = turn.node.desk().is_some_and(Desk::is_in_office);
        let has_rows = |table| turn.store.table(table).is_ok_and(|rows| !rows.is_empty());
        let has_desk = is_in_office || RECORD_TABLES.into_iter().any(has_rows);
        (has_desk, turn.node.charter().clone(), turn.store.table(AUDITS.prefix))
    };
    let (has_desk, charter, rows) = caller.handle.ask(read).await?;
    let audits: Vec<_> = AUDITS.load(&rows?).map_err(StoreError::Unusable)?;
    if !has_desk && expected::read(&caller.folder).unwrap_or_default().is_empty() {
        return Err(problem(TaskError::NotTheSteward));
    }
    Ok(audits.into_iter().map(|(number, audit)| (number, audit.under(&charter))).collect())
}

async fn list(caller: Caller) -> Reply<Vec<Kept>> {
    let summary = |(number, audit): (u32, Audit)| Kept {
        number,
        as_of_s: audit.as_of.as_secs_f64(),
        as_of: local_time(&caller.clock, &zone::of(&caller.folder), audit.as_of.as_secs_f64()),
        payments: audit.payments.len(),
        complete: audit.is_complete,
        in_order: audit.is_in_order(),
    };
    Ok(Json(kept(&caller).await?.into_iter().map(summary).collect()))
}

/// The books as far as one audit, and the days of them that are wanted.
pub(super) struct Chosen {
    pub audit: Audit,
    pub books: Books,
    pub dates: Dates,
    pub almanac: Almanac,
}

pub(super) async fn choose(caller: &Caller, choice: Choice) -> Result<Chosen, Problem> {
    let Choice { number, zone, month, first_day, last_day } = choice;
    let mut audits = kept(caller).await?;
    let dates = Dates::read([&month, &first_day, &last_day])?;
    let almanac = Almanac { clock: caller.clock, zone: zone_named(caller, zone.as_deref())? };
    let audit = match number {
        Some(number) => audits.remove(&number).ok_or(Problem(
            StatusCode::NOT_FOUND,
            format!(
                "number: no audit {number} is kept: pick one under Audit, or from `harrow steward audits`"
            ),
        )),
        None => audits
            .pop_last()
            .map(|(_, audit)| audit)
            .ok_or(Problem(StatusCode::CONFLICT, "no audit has finished: begin one, and wait for it".into())),
    }?;
    let rows = caller.handle.ask(|turn: Turn<Handset>| turn.store.table(PERIODS.prefix)).await??;
    let periods: BTreeMap<_, _> = PERIODS.load(&rows).map_err(StoreError::Unusable)?;
    let books = Books::until(&audit, periods.into_values().collect(), &caller.charter());
    Ok(Chosen { audit, books, dates, almanac })
}

async fn export(caller: Caller, choice: Result<Query<Choice>, QueryRejection>) -> Result<String, Problem> {
    let Chosen { audit, books, dates, almanac } = choose(&caller, choice?.0).await?;
    journal((&audit, &books), dates, &caller.charter(), (&almanac.clock, &almanac.zone))
        .map_err(|error| Problem::invalid(error.to_string()))
}

async fn report(caller: Caller, choice: Result<Query<Choice>, QueryRejection>) -> Result<Report, Problem> {
    let Chosen { audit, books, dates, almanac } = choose(&caller, choice?.0).await?;
    let (as_of_s, audited) = (audit.as_of.as_secs_f64(), almanac.day(audit.as_of.as_secs_f64()));
    if dates.from > Some(audited) {
        return Err(Problem::invalid(format!(
            "first_day: the last audit was on {audited}: audit again first"
        )));
    }
    Ok(Report::new(&books, as_of_s, dates, &caller.charter(), &almanac))
}

/// Balances are those of the last complete audit. A cell is empty where no audit has shown its value.
async fn members(steward: Steward) -> Result<String, Problem> {
    let (audit, clock) = (kept(&steward.0).await?.into_values().rfind(|it| it.is_complete), steward.0.clock);
    let zone = zone::of(&steward.0.folder);
    let write = move |desk: &Desk, charter: &Charter, _| {
        // Without the balances that wait for their members, the rest would not sum to zero.
        let audited = audit.iter().flat_map(|it| &it.balances).filter(|it| *it.1 != 0).map(|it| *it.0);
        let waiting = audited
            .filter(|it| it.index() < charter.members.len())
            .chain(charter.kept_vacancies().map(|it| it.0));
        let accounts = BTreeSet::from_iter(charter.accounts().map(|it| it.0).chain(waiting));
        let rows = accounts.into_iter().map(|id| {
            let (member, name) = (charter.member(id), charter.account_name(id));
            let audited = audit.as_ref().and_then(|audit| Some((*audit.balances.get(&id)?, audit.as_of)));
            let dates = [audited.map(|(_, as_of)| as_of), desk.last_trade(id)];
            let state = match charter.membership(id) {
                _ if member.is_vacant() => "yet to join",
                Membership::Left => "left",
                Membership::Leaving => "leaving",
                Membership::Staying if charter.is_frozen(id) => "frozen",
                Membership::Staying => "member",
            };
            (
                [name.as_str(), &charter.survey.site(charter.handset(member.handset).home).village]
                    .map(inert),
                money::show(member.credit_limit),
                audited.map(|(balance, _)| money::show(balance)),
                dates.map(|date| local_time(&clock, &zone, date?.as_secs_f64())),
                state,
            )
        });
        sheet(&MEMBER_COLUMNS, rows)
    };
    steward.ask(None, write).await
}

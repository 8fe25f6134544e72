//! The changes to an exchange's size: room, households, relays and leaving.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use axum::Json;
use harrow_charter::stewardship::{AmendmentError, Change, Membership, NewRelay};
use harrow_charter::{Charter, SiteId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::admitting::Register;
use super::{Form, Steward, amount, forms, problem, slip};
use crate::api::{Household, Problem, Reply};
use crate::names::{Fit, search};

/// A position further out than this is a slip of the hand, and would not fit the amendment.
const MAP_KM_MAX: f64 = 100_000.0;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Room {
    pub home: String,
    pub count: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Lodger {
    pub name: String,
    /// Any member of the household.
    pub household: String,
    pub limit: u64,
    pub application: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Roof {
    pub name: String,
    pub x_km: f64,
    pub y_km: f64,
    pub card: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Leave {
    pub member: String,
    /// False to let them stay, or come back.
    pub leaving: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Relocation {
    /// Any member of the household.
    pub member: String,
    pub home: String,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/steward/room", post(make_room))
        .api_route("/v1/steward/join", post(join))
        .api_route("/v1/steward/add-relay", post(add_relay))
        .api_route("/v1/steward/relocate", post(relocate))
        .api_route("/v1/steward/leave", post(leave))
}

/// The spots at which members may live.
pub(super) fn homes(charter: &Charter) -> impl Iterator<Item = (SiteId, &str)> {
    let spots = (charter.relays.len()..charter.survey.sites.len()).map(SiteId::at);
    spots.map(|spot| (spot, charter.survey.site(spot).name.as_str()))
}

pub(super) fn home_named(charter: &Charter, name: &str) -> Result<SiteId, Problem> {
    let found = search(homes(charter), name).first().filter(|it| it.0 <= Fit::Letters).map(|it| it.1);
    found.ok_or_else(|| super::none_called("home", name, homes(charter).map(|(_, spot)| spot)))
}

async fn make_room(steward: Steward, form: Form<Room>) -> Reply<forms::Entry> {
    let (Json(Room { home: name, count }), charter) = (form?, steward.draft().await?);
    if count == 0 {
        return Err(Problem::invalid("count: make room for one member at least"));
    }
    let home = home_named(&charter, &name)?;
    let ward = charter.ward_near(home).ok_or_else(|| problem(AmendmentError::Unknown.into()))?;
    steward.amend(Change::MakeRoom { home, ward, count }).await
}

async fn join(steward: Steward, form: Form<Lodger>) -> Reply<forms::Entry> {
    let (Json(Lodger { name, household, limit, application }), (_guard, charter)) =
        (form?, steward.naming().await?);
    let household = charter.member(steward.anyone("household", &household, &charter)?).handset;
    if charter.residents(household).next().is_none() {
        return Err(Problem::invalid(
            "household: everyone on that handset has left: admit the newcomer with a handset of their own",
        ));
    }
    let home = charter.handset(household).home;
    let member = Register::read(&steward.0.folder, &charter)?.enter(&name, home, "household", &charter)?;
    let (limit, application) = (amount(limit)?, slip("application", &application)?);
    steward.amend(Change::Join { member, household, name, limit, application }).await
}

async fn add_relay(steward: Steward, form: Form<Roof>) -> Reply<forms::Entry> {
    let Json(Roof { name, x_km, y_km, card }) = form?;
    if x_km.abs().max(y_km.abs()) > MAP_KM_MAX {
        return Err(Problem::invalid(
            "x_km: that is off the map: give kilometres east and north, as on the founding's map",
        ));
    }
    let relay = NewRelay::estimate(name, (x_km, y_km), slip("card", &card)?, &steward.draft().await?);
    steward
        .amend_and_wait(Change::AddRelay(relay.ok_or_else(|| problem(AmendmentError::NoSpareRelay.into()))?))
        .await
}

async fn relocate(steward: Steward, form: Form<Relocation>) -> Reply<forms::Entry> {
    let Json(Relocation { member, home }) = form?;
    let (member, charter) = (steward.present_member(&member).await?, steward.draft().await?);
    steward
        .amend(Change::Relocate {
            handset: charter.member(member).handset,
            home: home_named(&charter, &home)?,
        })
        .await
}

async fn leave(steward: Steward, form: Form<Leave>) -> Reply<forms::Entry> {
    let Json(Leave { member, leaving }) = form?;
    let membership = if leaving { Membership::Leaving } else { Membership::Staying };
    let member = steward.anyone("member", &member, &steward.draft().await?)?;
    steward.amend(Change::Membership { member, membership }).await
}

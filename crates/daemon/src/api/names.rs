//! Whom a typed name means, for a client that has to compare it with those in a list.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Caller, Household, Reply};

#[derive(Deserialize, JsonSchema)]
struct Typed {
    name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Named {
    /// Today's name.
    pub member: String,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/member", get(resolve))
}

async fn resolve(caller: Caller, typed: Result<Query<Typed>, QueryRejection>) -> Reply<Named> {
    Ok(Json(Named { member: caller.name(caller.anyone("name", &typed?.name)?) }))
}

//! Having the relays countersign a package, for `harrow sign-release`.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use harrow_charter::Charter;
use harrow_charter::stewardship::COUNTERSIGNING_WARD;
use harrow_steward::Desk;
use harrow_steward::desk::Task;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Form, Steward};
use crate::api::{Household, Problem, Reply};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Package {
    /// Its BLAKE3 hash, in hex.
    pub package: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Countersigning {
    pub package: String,
    /// Some relay has neither signed nor been asked in vain.
    pub asking: bool,
    /// The relays that have not signed.
    pub missing: Vec<String>,
    /// In hex.
    pub countersignatures: String,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/steward/countersign", get(standing).post(begin))
}

fn describe(desk: &Desk, charter: &Charter) -> Option<Countersigning> {
    let (it, seats) = (desk.countersigning()?, charter.ward(COUNTERSIGNING_WARD).seats);
    Some(Countersigning {
        package: hex::encode(it.package()),
        asking: it.is_asking(),
        missing: it.signatures().missing().map(|seat| charter.relay_name(seats[seat]).into()).collect(),
        countersignatures: hex::encode(it.signatures().to_bytes()),
    })
}

async fn standing(steward: Steward) -> Reply<Option<Countersigning>> {
    Ok(Json(steward.ask(None, |desk, charter, _| describe(desk, charter)).await?))
}

async fn begin(steward: Steward, form: Form<Package>) -> Reply<Option<Countersigning>> {
    let package = hex::FromHex::from_hex(&form?.package)
        .map_err(|_| Problem::invalid("package: give its BLAKE3 hash, as 64 hex digits"))?;
    let task = Task::Countersign(package);
    Ok(Json(steward.ask(Some(task), |desk, charter, _| describe(desk, charter)).await?))
}

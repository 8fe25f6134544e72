//! Listing a handset's phones, unpairing one, and making the code for another.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use harrow_charter::MemberId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::forms::Code;
use super::{Problem, Reply};
use crate::phones::{self, Phones};
use crate::tls::Identity;
use crate::wifi::{self, Network};
use crate::{Clock, Folder, hold};

/// A code on a screen is scanned at once.
const SHOWN_S: u64 = 10 * 60;
/// A code on paper waits in the box with a new handset.
const PRINTED_S: u64 = 90 * 86_400;

/// What the routes here share with the guard of the Wi-Fi.
pub struct Pairing {
    pub folder: Folder,
    pub phones: Mutex<Phones>,
    /// Where phones reach the handset, if it has Wi-Fi.
    pub address: Option<SocketAddr>,
    /// Has the certificate that they are shown there.
    pub identity: Option<Identity>,
}

/// The phone that a request came from.
pub(super) type Asker = phones::Phone;

/// The one member whom a request acts for.
#[derive(Clone, Copy)]
pub(super) struct Actor(pub MemberId);

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Phone {
    pub number: u32,
    pub name: String,
    pub paired_unix_s: u64,
    pub this_one: bool,
    pub sell_only: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewInvitation {
    pub printed: bool,
    pub sell_only: bool,
}

/// A phone scans `join` to get on the handset's Wi-Fi, and then `pair`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Invitation {
    pub network: Network,
    pub join: Code,
    pub pair: Code,
    pub valid_s: u64,
    /// The SHA-256 of the handset's certificate. A rehearsal has none.
    pub fingerprint: Option<String>,
}

type Shared = State<Arc<Pairing>>;

pub fn routes<S>(pairing: Arc<Pairing>) -> ApiRouter<S> {
    ApiRouter::new()
        .api_route("/v1/phones", get(list))
        .api_route("/v1/phones/invitation", post(invite))
        .api_route("/v1/phones/{number}/unpair", post(unpair))
        .with_state(pairing)
}

async fn list(State(pairing): Shared, asker: Option<Extension<Asker>>) -> Json<Vec<Phone>> {
    Json(hold(&pairing.phones).all().iter().map(|phone| describe(phone, asker.as_deref())).collect())
}

async fn invite(
    State(pairing): Shared,
    actor: Option<Extension<Actor>>,
    form: Result<Json<NewInvitation>, JsonRejection>,
) -> Reply<Invitation> {
    let Json(NewInvitation { printed, sell_only }) = form?;
    let whose = || Problem::invalid("sell_only: unlock the handset as the member whose till it is");
    let sells_for =
        sell_only.then(|| actor.map(|Extension(Actor(member))| member).ok_or_else(whose)).transpose()?;
    let valid_s = if printed { PRINTED_S } else { SHOWN_S };
    let address = pairing.address.ok_or_else(|| {
        Problem::invalid("this handset has no Wi-Fi of its own: open its pages with `harrow open`, or add [handset.wifi] to its settings.toml and restart it")
    })?;
    let network = Network::of(&pairing.folder)?;
    let mut phones = hold(&pairing.phones);
    pairing.identity.iter().try_for_each(|it| it.keep(&pairing.folder))?;
    let code = phones.new_code(Clock::unix_now().as_secs() + valid_s, sells_for)?;
    let draw = |link| {
        super::code::draw(link).ok_or_else(|| anyhow::anyhow!("wifi.toml does not fit a code: shorten its name and passphrase, and restart the service harrow-wifi"))
    };
    let pair = draw(format!("{}/#pair={code}", wifi::origin(address)))?;
    Ok(Json(Invitation {
        join: draw(network.link())?,
        network,
        pair,
        valid_s,
        fingerprint: pairing.identity.as_ref().map(|it| it.fingerprint.clone()),
    }))
}

async fn unpair(
    State(pairing): Shared,
    asker: Option<Extension<Asker>>,
    number: Result<Path<u32>, PathRejection>,
) -> Reply<Phone> {
    let Path(number) = number?;
    let phone = hold(&pairing.phones).unpair(number)?.ok_or_else(|| {
        Problem(StatusCode::NOT_FOUND, format!("no phone has the number {number}: look at the list again"))
    })?;
    Ok(Json(describe(&phone, asker.as_deref())))
}

fn describe(phone: &phones::Phone, asker: Option<&Asker>) -> Phone {
    let this_one = asker.is_some_and(|asker| asker.number == phone.number);
    Phone {
        number: phone.number,
        name: phone.name.clone(),
        paired_unix_s: phone.paired_unix_s,
        this_one,
        sell_only: phone.sells_for.is_some(),
    }
}

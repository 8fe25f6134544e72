//! Taking a signed release from a phone. The node has no right to install it, and leaves it for the service
//! harrow-upgrade, which runs `deploy/handset/install-upgrade`.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query};
use axum::http::StatusCode;
use harrow_node::Handset;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::{release, write_durably};

const PACKAGE: &str = "upgrade.deb";
const OUTCOME: &str = "upgrade-outcome";
/// Many times the package, and a small part of a handset's memory.
const RELEASE_BYTES_MAX: usize = 64 << 20;
/// An answer that comes too late for one request does for the next.
const CONFIRMATION_LIFE: Duration = Duration::from_secs(600);
/// Together they end before a client gives up.
const TRIES: u8 = 2;
const TRY_GAP: Duration = Duration::from_secs(10);
const LOOK_GAP: Duration = Duration::from_millis(250);

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Giver {
    steward: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Upgrade {
    /// Of the program that is running.
    pub version: String,
    /// A package has been taken, and is not yet installed.
    pub waiting: bool,
    /// What became of the last one.
    pub outcome: Option<String>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/upgrade", get(standing).post(take).layer(DefaultBodyLimit::max(RELEASE_BYTES_MAX)))
}

async fn standing(caller: Caller) -> Reply<Upgrade> {
    let waiting = caller.folder.path().join(PACKAGE).exists();
    let outcome = fs::read_to_string(caller.folder.path().join(OUTCOME)).ok().filter(|_| !waiting);
    Ok(Json(Upgrade { version: env!("CARGO_PKG_VERSION").into(), waiting, outcome }))
}

/// Whether the witnesses have just said that the charter lacks nothing. With no answer it is `None`.
async fn is_charter_current(caller: &Caller) -> Result<Option<bool>, Problem> {
    let since = caller.handle.ask(|turn| turn.now - CONFIRMATION_LIFE).await?;
    let is_confirmed = move |turn: Turn<Handset>| turn.node.charter_confirmed_at() >= Some(since);
    for tries in 0..TRIES {
        let began = Instant::now();
        caller.handle.ask(move |turn| turn.node.confirm_charter(turn.now, tries)).await?;
        while began.elapsed() < TRY_GAP && caller.handle.ask(|turn| turn.is_radio_answering).await? {
            if caller.handle.ask(is_confirmed).await? {
                return Ok(Some(true));
            }
            tokio::time::sleep(LOOK_GAP).await;
        }
    }
    let is_behind = caller.handle.ask(|turn| turn.node.is_charter_behind(turn.now)).await?;
    Ok((is_behind == Some(true)).then_some(false))
}

/// The handset may have missed a handover, and the file may have been countersigned before it. One whose relays were upgraded first
/// cannot ask them, so it asks its member who the steward is.
async fn confirm_steward(caller: &Caller, named: Option<&str>) -> Result<(), Problem> {
    let is_current = is_charter_current(caller).await?;
    caller.catch_up().await?;
    let charter = caller.charter();
    let steward = charter.steward().map(|it| charter.desk_holder(it.handset));
    let sentence = match (is_current, named) {
        (Some(true), _) => return Ok(()),
        (Some(false), _) => "this handset is fetching changes that it has missed: try again in a few minutes",
        (None, None) => {
            "steward: the relays have not confirmed who the steward is now: try again in their reach. If they have been upgraded already, take the file from the present steward and nobody else, and give that steward's name"
        }
        (None, Some(name)) if Some(caller.anyone("steward", name)?) == steward => return Ok(()),
        (None, Some(_)) => {
            "steward: that member has not signed this file: ask them for theirs, and for today's charter"
        }
    };
    Err(Problem(StatusCode::CONFLICT, sentence.into()))
}

async fn take(
    caller: Caller,
    giver: Result<Query<Giver>, QueryRejection>,
    file: Result<Bytes, BytesRejection>,
) -> Reply<Upgrade> {
    let (file, path) = (file?, caller.folder.path().join(PACKAGE));
    let open = || {
        release::open(&file, &caller.charter()).map_err(|error| Problem::invalid(format!("file: {error}")))
    };
    open()?;
    confirm_steward(&caller, giver?.steward.as_deref()).await?;
    // The wait may have brought a handover.
    let package = open()?;
    match fs::read(&path) {
        Ok(waiting) if waiting == package => {}
        Ok(_) => {
            let sentence =
                "another upgrade is being installed: try again in a few minutes, or after a restart";
            return Err(Problem(StatusCode::CONFLICT, sentence.into()));
        }
        Err(_) => {
            release::leave_proof(&caller.folder, &file, &caller.charter())?;
            write_durably(&path, package)?;
        }
    }
    standing(caller).await
}

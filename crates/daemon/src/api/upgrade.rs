//! Taking a signed release from a phone. The node has no right to install it, and leaves it for the service
//! harrow-upgrade, which runs `deploy/handset/install-upgrade`.

use std::fs;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::extract::rejection::BytesRejection;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};

use super::{Caller, Household, Problem, Reply};
use crate::{release, write_durably};

const PACKAGE: &str = "upgrade.deb";
const OUTCOME: &str = "upgrade-outcome";
/// Many times the package, and a small part of a handset's memory.
const RELEASE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    /// Of the program that is running.
    pub version: String,
    /// A package has been taken, and is not yet installed.
    pub waiting: bool,
    /// What became of the last one.
    pub outcome: Option<String>,
}

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/upgrade", get(standing).post(take).layer(DefaultBodyLimit::max(RELEASE_BYTES_MAX)))
}

async fn standing(caller: Caller) -> Reply<Upgrade> {
    let waiting = caller.folder.path().join(PACKAGE).exists();
    let outcome = fs::read_to_string(caller.folder.path().join(OUTCOME)).ok().filter(|_| !waiting);
    Ok(Json(Upgrade { version: env!("CARGO_PKG_VERSION").into(), waiting, outcome }))
}

async fn take(caller: Caller, file: Result<Bytes, BytesRejection>) -> Reply<Upgrade> {
    let (file, path) = (file?, caller.folder.path().join(PACKAGE));
    let package = release::open(&file, &caller.charter())
        .map_err(|error| Problem::invalid(format!("file: {error}")))?;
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

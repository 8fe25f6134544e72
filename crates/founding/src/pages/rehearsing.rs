//! Starting and ending a rehearsal from the founding pages.

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_charter::keys::Words;
use harrow_daemon::api::Problem;
use harrow_daemon::api::locks::Door;
use harrow_daemon::api::phones::Phone;
use harrow_daemon::{Client, entropy};
use serde::Serialize;
use tokio::sync::Mutex;

use super::Reply;
use crate::Proposal;
use crate::rehearsal::{self, Rehearsal};

struct Stage {
    folder: Arc<PathBuf>,
    speed: f64,
    running: Mutex<Option<Rehearsal>>,
}

type Shared = State<Arc<Stage>>;

#[derive(Serialize)]
struct Shown {
    speed: f64,
    /// The first is the steward's.
    handsets: Vec<Handset>,
}

#[derive(Serialize)]
struct Handset {
    folder: PathBuf,
    card: String,
    paired: bool,
    /// None while it is blank.
    members: Vec<String>,
}

pub(super) fn routes(folder: Arc<PathBuf>, speed: f64) -> Router {
    Router::new()
        .route("/v1/rehearsal", get(show).post(start))
        .route("/v1/rehearsal/handsets", post(add_handset))
        .route("/v1/rehearsal/end", post(end))
        .with_state(Arc::new(Stage { folder, speed, running: Mutex::default() }))
}

/// Null if none is running.
async fn show(stage: Shared) -> Reply<Option<Shown>> {
    let Some(running) = stage.running.lock().await.as_ref().map(|it| it.handsets.clone()) else {
        return Ok(Json(None));
    };
    let mut handsets = Vec::new();
    for rehearsal::Handset { folder, card } in running {
        let client = Client(folder.clone());
        let door = client.get::<Door>("/v1/household").await.ok().filter(|door| !door.blank);
        let members = door.into_iter().flat_map(|door| door.members).map(|own| own.member).collect();
        // It refuses to list its phones once it has a PIN, and only a phone can have given it one.
        let paired = !client.get::<Vec<Phone>>("/v1/phones").await.is_ok_and(|phones| phones.is_empty());
        handsets.push(Handset { folder: folder.path().into(), card, paired, members });
    }
    Ok(Json(Some(Shown { speed: stage.speed, handsets })))
}

/// The steward's words are made and forgotten, since nothing of a rehearsal is ever recovered.
async fn start(stage: Shared) -> Reply<()> {
    let mut running = stage.running.lock().await;
    if running.is_none() {
        let proposal = Proposal::read(&stage.folder).map_err(Problem::unfit)?;
        *running =
            Some(Rehearsal::start(proposal, &Words(entropy()), stage.speed).await.map_err(Problem::unfit)?);
    }
    Ok(Json(()))
}

async fn add_handset(stage: Shared) -> Reply<()> {
    let mut running = stage.running.lock().await;
    let rehearsal = running.as_mut().ok_or_else(|| Problem::invalid("no rehearsal is running: start one"))?;
    rehearsal.add_handset().await.map(Json).map_err(Problem::unfit)
}

async fn end(stage: Shared) -> Json<()> {
    *stage.running.lock().await = None;
    Json(())
}

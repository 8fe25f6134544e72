//! The API behind the founding pages. The folder is all the state there is, so its files can be edited meanwhile.

#[cfg(feature = "rehearsal")]
mod rehearsing;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Result, ensure};
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, JsonRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_charter::keys::Words;
use harrow_daemon::api::{self, Problem};
use harrow_daemon::{FileError, entropy, words};
use harrow_sheet::Import;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use crate::found::check_currency;
use crate::komunitin::Export;
use crate::review::Coverage;
use crate::{Founded, Place, Proposal, Review, found, tables};

type Reply<T> = Result<Json<T>, Problem>;
type Form<T> = Result<Json<T>, JsonRejection>;
type Folder = State<Arc<PathBuf>>;
type LastReview = Arc<Mutex<Option<(Proposal, Review)>>>;

/// Serves the pages on loopback until the future is dropped. `ready` is given their link, and `speed` is a rehearsal's.
#[cfg_attr(not(feature = "rehearsal"), expect(unused_variables))]
pub async fn serve(folder: PathBuf, speed: f64, ready: impl FnOnce(&str)) -> Result<()> {
    ensure!(
        !folder.join("scenario.toml").exists(),
        "{} holds a scenario: name another folder",
        folder.display()
    );
    std::fs::create_dir_all(&folder).writing(&folder)?;
    let folder = Arc::new(std::path::absolute(folder)?);
    let routes = Router::new()
        .route("/v1/proposal", get(show).post(save))
        .route("/v1/import/places", post(import_places))
        .route("/v1/import/members", post(import_members))
        .route("/v1/import/komunitin", post(import_komunitin))
        .route("/v1/review", get(review).with_state((folder.clone(), LastReview::default())))
        .route("/v1/words", post(make_words))
        .route("/v1/found", post(found_exchange))
        .layer(DefaultBodyLimit::max(harrow_sheet::BYTES_MAX))
        .with_state(folder.clone())
        .merge(harrow_pages::routes("founding"));
    #[cfg(feature = "rehearsal")]
    let routes = routes.merge(rehearsing::routes(folder.clone(), speed));

    let (listener, token) =
        (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, hex::encode(&entropy()[..16]));
    let address = listener.local_addr()?;
    ready(&format!("http://{address}/#token={token}"));
    Ok(axum::serve(listener, api::guarded(routes, address, &token, &folder)).await?)
}

/// For work that takes seconds in a large valley.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Reply<T> {
    let done = tokio::task::spawn_blocking(work).await.map_err(anyhow::Error::from)?;
    done.map(Json).map_err(Problem::unfit)
}

#[derive(Serialize)]
struct Shown {
    folder: PathBuf,
    proposal: Proposal,
    coverage: Coverage,
    /// Where the nodes' folders are, once the exchange is founded.
    founded: Option<PathBuf>,
    can_rehearse: bool,
}

async fn show(State(folder): Folder) -> Reply<Shown> {
    let proposal = Proposal::read(&folder).map_err(Problem::unfit)?;
    let (coverage, founded) =
        (proposal.coverage(), Some(Founded::path_in(&folder)).filter(|path| path.exists()));
    let can_rehearse = cfg!(feature = "rehearsal");
    Ok(Json(Shown { folder: folder.to_path_buf(), proposal, coverage, founded, can_rehearse }))
}

async fn save(folder: Folder, form: Form<Proposal>) -> Reply<Shown> {
    let Json(proposal) = form?;
    let currency = &proposal.terms.currency;
    if Proposal::read(&folder).is_ok_and(|saved| saved.terms.currency != *currency) {
        check_currency(currency).map_err(Problem::unfit)?;
    }
    proposal.write(&folder).map_err(Problem::unfit)?;
    show(folder).await
}

/// This only reads the table. The page puts it in place of the map.
async fn import_places(file: Result<Bytes, BytesRejection>) -> Reply<Vec<Place>> {
    let places = tables::read_places(&file?).map_err(Problem::unfit)?;
    if places.is_empty() {
        return Err(Problem::invalid("that file lists no places: put a line for each under the headings"));
    }
    Ok(Json(places))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Importing {
    update: bool,
    /// Otherwise it only says what it would do.
    accept: bool,
}

async fn import_members(
    State(folder): Folder,
    importing: Result<Query<Importing>, QueryRejection>,
    file: Result<Bytes, BytesRejection>,
) -> Reply<Import> {
    let (Query(Importing { update, accept }), file) = (importing?, file?);
    Proposal::import(&folder, accept, |it| it.import_members(&file, update)).map(Json).map_err(Problem::unfit)
}

async fn import_komunitin(
    State(folder): Folder,
    importing: Result<Query<Importing>, QueryRejection>,
    export: Result<Json<Export>, JsonRejection>,
) -> Reply<Import> {
    let (Query(Importing { update, accept }), export) = (importing?, export?);
    Proposal::import(&folder, accept, |it| it.import_komunitin(&export, update))
        .map(Json)
        .map_err(Problem::unfit)
}

/// A review can simulate for minutes. So one runs at a time, the last is kept, and its thread does not delay Ctrl-C.
async fn review(State((folder, last)): State<(Arc<PathBuf>, LastReview)>) -> Reply<Review> {
    let (done, answer) = tokio::sync::oneshot::channel();
    let work = move || {
        let mut last = last.lock().unwrap_or_else(PoisonError::into_inner);
        let proposal = Proposal::read(&folder)?;
        let review = match last.take() {
            Some((reviewed, review)) if reviewed == proposal => review,
            _ => proposal.review()?,
        };
        *last = Some((proposal, review.clone()));
        anyhow::Ok(review)
    };
    std::thread::spawn(move || _ = done.send(work()));
    answer.await.map_err(anyhow::Error::from)?.map(Json).map_err(Problem::unfit)
}

/// New words for the steward's own account, if the exchange is ready to be founded. They are not kept.
async fn make_words(State(folder): Folder) -> Reply<String> {
    Proposal::read(&folder).and_then(|proposal| proposal.check_ready().map(drop)).map_err(Problem::unfit)?;
    Ok(Json(words::of(&Words(entropy()))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    words: Option<String>,
    start_unix_s: u64,
}

async fn found_exchange(State(folder): Folder, form: Form<Order>) -> Reply<()> {
    let Json(order) = form?;
    aside(move || {
        let words = order.words.as_deref().map(words::read).transpose()?;
        found(&Proposal::read(&folder)?, words.as_ref(), order.start_unix_s, &Founded::path_in(&folder))
            .map(drop)
    })
    .await
}

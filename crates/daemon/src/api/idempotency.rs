//! Makes every POST safe to repeat. One that bears an `Idempotency-Key` is done at most once, and a repeat gets the
//! first try's answer, even after a restart.
//!
//! The key is on the disk before the handler runs, and the answer joins it afterwards. A key with no answer marks a
//! try that was interrupted. Nobody can tell how far that got, so its repeat is refused. So is that of a try whose answer is
//! no longer kept.

mod records;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;

use self::records::{Answer, Key, Record, Records};
use super::Problem;
use crate::hold;

pub(crate) const KEY_HEADER: &str = "idempotency-key";
const REPLAYED_HEADER: &str = "idempotent-replayed";
/// The key seals its answer, so it must be too long to guess.
const KEY_BYTES_MIN: usize = 16;
/// How long a repeat waits for a first try that is still running. An upload that was cut off may never end.
const FIRST_TRY_WAIT: Duration = Duration::from_secs(30);

const CANNOT_TELL: &str = "the last try was interrupted, so it may or may not have been done: look, and ask again only if it was not";
const TOO_OLD: &str =
    "an earlier try came here, and its answer is no longer kept: look, and ask again only if it was not done";
const KEY_TAKEN: &str = "that Idempotency-Key was used for something else: use a new one";

/// The routes that are run again for a repeat. Every other is recorded.
const RUN_AGAIN: [&str; 21] = [
    // These bear or name an `id`, which is saved with what they do. A repeat tells how that stands now.
    "/v1/payments",
    "/v1/payments/{id}/confirm",
    "/v1/payments/{id}/release",
    "/v1/pay-sheet",
    "/v1/bills",
    "/v1/refunds",
    "/v1/sales",
    "/v1/sales/{id}/cancel",
    "/v1/texts",
    "/v1/groups",
    "/v1/calls",
    "/v1/pair",
    // Each page sends this as it opens, which would crowd out the other records. It only replaces a value.
    "/v1/zone",
    // What these do ends with the process, so no answer may outlive it.
    "/v1/unlock",
    "/v1/lock",
    "/v1/recovery/words",
    "/v1/joining/pin",
    // These change nothing. They make recovery words or use them, and those are kept nowhere.
    "/v1/household/application",
    "/v1/recovery/application",
    "/v1/recovery/move",
    "/v1/words",
];

/// Whether a POST to this path, or to this route, is done once by its key.
pub(crate) fn is_recorded(path: &str) -> bool {
    let steps = path.split('?').next().unwrap_or_default().split('/');
    let route = Vec::from_iter(steps.map(|step| if step.parse::<u64>().is_ok() { "{id}" } else { step }));
    !RUN_AGAIN.contains(&route.join("/").as_str())
}

struct Tries {
    records: Records,
    /// A lock for each key that has a try under way.
    running: Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>,
}

/// The records are kept under `folder`.
pub(super) fn idempotent(routes: Router, folder: &Path) -> Router {
    let tries = Tries { records: Records::under(folder), running: Mutex::default() };
    routes.layer(from_fn_with_state(Arc::new(tries), do_once))
}

async fn do_once(State(tries): State<Arc<Tries>>, request: Request, next: Next) -> Result<Response, Problem> {
    let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    let is_recorded = request.method() == Method::POST && route.is_none_or(is_recorded);
    let Some(key) = request.headers().get(KEY_HEADER).filter(|_| is_recorded) else {
        return Ok(next.run(request).await);
    };
    if key.len() < KEY_BYTES_MIN {
        return Err(Problem::invalid(format!(
            "Idempotency-Key: send {KEY_BYTES_MIN} or more random characters"
        )));
    }
    let key = Key::new(key.as_bytes(), request.uri().path());
    // A handler is dropped when its client hangs up, and that is just when its answer must be kept.
    let answered = tokio::spawn(async move { tries.answer(&key, request, next).await }).await;
    answered.unwrap_or_else(|_| Err(cannot_tell()))
}

fn cannot_tell() -> Problem {
    Problem(StatusCode::CONFLICT, CANNOT_TELL.into())
}

impl Tries {
    async fn answer(&self, key: &Key, request: Request, next: Next) -> Result<Response, Problem> {
        let lock = self.lock_of(key);
        let _turn = tokio::time::timeout(FIRST_TRY_WAIT, lock.lock()).await.map_err(|_| cannot_tell())?;
        match self.records.find(key)? {
            None => self.run(key, request, next).await,
            Some(Record::Begun) => Err(cannot_tell()),
            Some(Record::Spent) => Err(Problem(StatusCode::CONFLICT, TOO_OLD.into())),
            Some(Record::Answered(answer)) => replay(answer, request).await,
        }
    }

    fn lock_of(&self, key: &Key) -> Arc<tokio::sync::Mutex<()>> {
        let mut running = hold(&self.running);
        running.retain(|_, lock| lock.strong_count() > 0);
        let lock = running.get(key.name()).and_then(Weak::upgrade).unwrap_or_default();
        running.insert(key.name().into(), Arc::downgrade(&lock));
        lock
    }

    async fn run(&self, key: &Key, request: Request, next: Next) -> Result<Response, Problem> {
        let begun = self.records.begin(key)?;
        // A body can be a whole backup, so it is hashed as the handler reads it.
        let read = Arc::new(Mutex::new(hash_of_head(&request)));
        let reading = read.clone();
        let note = move |piece: Bytes| {
            hold(&reading).update(&piece);
            piece
        };
        let hashed = |body: Body| Body::new(body.map_frame(move |frame| frame.map_data(&note)));
        let response = next.run(request.map(hashed)).await;
        if response.status().is_client_error() {
            // A refusal has done nothing. If its record stays, the repeat is only told to look first.
            let _ = begun.forget();
        }
        if !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.collect().await.map_err(|_| cannot_tell())?.to_bytes();
        let read = hold(&read).clone();
        let answer =
            Answer { read_bytes: read.count(), request: read.finalize().into(), json: body.to_vec() };
        // It is done, and this client can be told so even if the disk has filled meanwhile.
        let _ = begun.finish(key, &answer);
        Ok(Response::from_parts(head, body.into()))
    }
}

/// The query and the body's length, with which the hash of a request begins.
fn hash_of_head(request: &Request) -> blake3::Hasher {
    let length = request.headers().get(header::CONTENT_LENGTH);
    let mut hasher = blake3::Hasher::new();
    hasher.update(blake3::hash(format!("{:?} {length:?}", request.uri().query()).as_bytes()).as_bytes());
    hasher
}

/// Compares as much of the request as the handler read of the first try.
async fn replay(answer: Answer, request: Request) -> Result<Response, Problem> {
    let (mut read, mut body) = (hash_of_head(&request), request.into_body());
    while read.count() < answer.read_bytes
        && let Some(Ok(frame)) = body.frame().await
    {
        read.update(&frame.into_data().unwrap_or_default());
    }
    if read.finalize() != answer.request {
        return Err(Problem(StatusCode::PRECONDITION_FAILED, KEY_TAKEN.into()));
    }
    let headers = [(header::CONTENT_TYPE.as_str(), "application/json"), (REPLAYED_HEADER, "true")];
    Ok((headers, answer.json).into_response())
}

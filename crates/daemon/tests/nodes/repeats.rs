//! Every route of the daemon, the founding and the demo is safe to repeat.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, net};

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use harrow_daemon::api::guarded;
use harrow_daemon::run_handset;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, mpsc};

use crate::browser::Browser;
use crate::routes::routes_under;
use crate::support::{folder, get, start, unpack};

const KEY: &str = "0123456789abcdef";

/// Their own `id` does them once: see "Doing a thing once" in docs/api.md.
const BY_ID: &str = "payments payments/{id}/confirm payments/{id}/release pay-sheet bills refunds sales sales/{id}/cancel texts groups calls pair";
/// They write nothing that a second doing would add to.
const HARMLESS: &str = "zone unlock lock recovery/words joining/pin household/application recovery/application recovery/move words";

/// Dropping the runtime stops the server as a power cut would, with its handlers half done.
fn serve(routes: Router, folder: &Path) -> (Runtime, Browser) {
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(axum::serve(listener, guarded(routes, address, "sesame", folder)).into_future());
    (runtime, Browser::at(&address.to_string()).with("Authorization", "Bearer sesame"))
}

/// Each path answers with how many requests have been done, and refuses the body `no`.
fn counting(paths: impl IntoIterator<Item = String>) -> Router {
    let done = Arc::new(AtomicUsize::new(0));
    let count = async move |body: String| match body.as_str() {
        "no" => Err(StatusCode::UNPROCESSABLE_ENTITY),
        _ => Ok(Json(format!("done {}", done.fetch_add(1, Ordering::SeqCst) + 1))),
    };
    paths.into_iter().fold(Router::new(), |routes, path| routes.route(&path, post(count.clone())))
}

#[test]
fn every_route_is_done_once_across_a_restart_or_is_listed_as_safe_by_itself() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let sources = ["daemon", "founding", "demo"].map(|name| crates.join(name).join("src"));
    let paths = BTreeSet::from_iter(sources.iter().flat_map(|it| routes_under(it)));
    let (scratch, routes) = (tempfile::tempdir().unwrap(), counting(paths.clone()));
    let is_done_twice = |path: &&String| {
        let [first, second] = [(); 2].map(|()| {
            let (_server, client) = serve(routes.clone(), scratch.path());
            client.with("Idempotency-Key", KEY).send("POST", &path.replace(['{', '}', '*'], ""), "{}")
        });
        assert_eq!([first.status, second.status], [200; 2], "{path}");
        first.body != second.body
    };
    let listed = [BY_ID, HARMLESS].into_iter().flat_map(|it| it.split(' ')).map(|it| format!("/v1/{it}"));
    assert_eq!(BTreeSet::from_iter(paths.iter().filter(is_done_twice).cloned()), BTreeSet::from_iter(listed));
}

#[test]
fn only_the_same_request_with_the_same_key_is_a_repeat() {
    let scratch = tempfile::tempdir().unwrap();
    let (_server, client) = serve(counting(["/v1/a".into()]), scratch.path());
    for (key, path, body, status, answer) in [
        (KEY, "/v1/a", "no", 422, ""),
        (KEY, "/v1/a", "one", 200, "done 1"),
        (KEY, "/v1/a", "two", 412, "used for something else"),
        (KEY, "/v1/a", "one more", 412, "used for something else"),
        (KEY, "/v1/a?accept=true", "one", 412, "used for something else"),
        (KEY, "/v1/a", "one", 200, "done 1"),
        ("fedcba9876543210", "/v1/a", "one", 200, "done 2"),
        ("7", "/v1/a", "one", 422, "16 or more"),
    ] {
        let got = client.with("Idempotency-Key", key).send("POST", path, body);
        assert!(got.status == status && got.body.contains(answer), "{key} {path} {body}: {}", got.body);
    }
    assert_eq!([(); 2].map(|()| client.send("POST", "/v1/a", "one").body), ["\"done 3\"", "\"done 4\""]);
}

#[test]
fn the_disk_has_the_last_hundred_answers_and_shows_none_and_a_damaged_one_is_not_done_again() {
    let scratch = tempfile::tempdir().unwrap();
    let (_server, client) = serve(counting(["/v1/a".into()]), scratch.path());
    let send =
        |number: usize| client.with("Idempotency-Key", &format!("{KEY}{number}")).send("POST", "/v1/a", "");
    (1..=103).for_each(|number| assert_eq!(send(number).status, 200));
    assert_eq!(send(4).body, "\"done 4\"");
    let files =
        Vec::from_iter(fs::read_dir(scratch.path().join(".answers")).unwrap().map(|it| it.unwrap().path()));
    assert_eq!(files.iter().filter(|it| !it.ends_with("spent")).count(), 100);
    for file in files {
        let shown = format!("{file:?} {}", String::from_utf8_lossy(&fs::read(&file).unwrap()));
        assert!(!shown.contains("\"done ") && !shown.contains(KEY), "{shown}");
        fs::write(file, [7; 80]).unwrap();
    }
    assert_eq!(send(103).status, 409);
}

#[test]
fn a_request_whose_answer_has_made_way_is_not_done_again_even_after_a_restart() {
    let (scratch, routes) = (tempfile::tempdir().unwrap(), counting(["/v1/a".into()]));
    let send = |client: &Browser, number: usize| {
        client.with("Idempotency-Key", &format!("{KEY}{number}")).send("POST", "/v1/a", "")
    };
    let (server, client) = serve(routes.clone(), scratch.path());
    (1..=103).for_each(|number| assert_eq!(send(&client, number).status, 200));
    drop(server);
    let (_server, client) = serve(routes, scratch.path());
    assert_eq!([1, 2, 3].map(|number| send(&client, number).status), [409; 3]);
    assert_eq!(send(&client, 104).body, "\"done 104\"");
}

/// A server whose handler waits for `finish`, and a client that has hung up on it meanwhile.
fn hung_up_on(folder: &Path, finish: Arc<Notify>) -> (Runtime, Browser) {
    let (begin, mut begun) = mpsc::channel(2);
    let handler = async move |_: String| {
        begin.send(()).await.expect("it is begun only once");
        finish.notified().await;
        Json("done")
    };
    let (server, client) = serve(Router::new().route("/v1/a", post(handler)), folder);
    let head = format!(
        "POST /v1/a HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer sesame\r\nIdempotency-Key: {KEY}\r\nContent-Length: 0\r\n\r\n",
        client.host
    );
    let mut line = net::TcpStream::connect(&client.host).unwrap();
    line.write_all(head.as_bytes()).unwrap();
    begun.blocking_recv().unwrap();
    (server, client.with("Idempotency-Key", KEY))
}

#[test]
fn a_try_whose_client_hung_up_is_finished_and_answers_the_repeat() {
    let (scratch, finish) = (tempfile::tempdir().unwrap(), Arc::new(Notify::new()));
    let (_server, client) = hung_up_on(scratch.path(), finish.clone());
    let repeat = std::thread::spawn(move || client.send("POST", "/v1/a", ""));
    finish.notify_one();
    let answer = repeat.join().unwrap();
    assert_eq!((answer.body.as_str(), answer.header("idempotent-replayed")), ("\"done\"", "true"));
}

#[test]
fn a_try_that_a_crash_interrupted_is_not_done_again() {
    let scratch = tempfile::tempdir().unwrap();
    drop(hung_up_on(scratch.path(), Arc::default()));
    let (_server, client) = serve(counting(["/v1/a".into()]), scratch.path());
    let answer = client.with("Idempotency-Key", KEY).send("POST", "/v1/a", "");
    assert!(answer.status == 409 && answer.body.contains("may or may not"), "{}", answer.body);
}

#[tokio::test]
async fn a_handset_ends_one_day_and_sets_a_pin_once_for_a_phone_that_repeats_itself() {
    let valley = unpack("12");
    crate::browser::give_wifi(&folder(&valley, "payee"), "127.0.0.1:0");
    let handset = start(folder(&valley, "payee"), run_handset).await;
    let phone = Browser::with_token(&handset).pair_another(false).with("Idempotency-Key", KEY);
    let mut open_days = Vec::<Value>::new();
    for _ in 0..2 {
        assert_eq!(phone.send("POST", "/v1/till/end-day", "").status, 200);
        open_days.push(get(&handset, "/v1/till").await["days"][0]["id"].take());
    }
    assert!(open_days[0].is_number() && open_days[0] == open_days[1], "{open_days:?}");
    let [first, second] =
        [(); 2].map(|()| phone.send("POST", "/v1/pin", &json!({ "new_pin": "2580" }).to_string()));
    assert_eq!((first.status, first.body), (200, second.body));
}

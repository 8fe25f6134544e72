//! Who may use the API on this machine. Listening on loopback keeps out other machines, the token other users of this
//! one, and the `Host` and `Origin` checks other web sites, even one whose name resolves to 127.0.0.1.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};

use super::Problem;
use super::idempotency::idempotent;

/// Room for the longest text with every byte escaped.
const BODY_BYTES_MAX: usize = 16 << 10;

struct Guard {
    hosts: [String; 2],
    /// Hashes compare in constant time.
    token: blake3::Hash,
}

/// `folder` keeps what makes a request safe to repeat.
pub fn guarded(routes: Router, address: SocketAddr, token: &str, folder: &Path) -> Router {
    let hosts = [address.to_string(), format!("localhost:{}", address.port())];
    let guard = Arc::new(Guard { hosts, token: blake3::hash(token.as_bytes()) });
    complete(routes, folder).layer(from_fn_with_state(guard, admit))
}

/// Adds the answers to an unknown path and to a body that is too long, and makes each route safe to repeat.
pub(super) fn complete(routes: Router, folder: &Path) -> Router {
    let routes = routes.fallback(unknown).method_not_allowed_fallback(wrong_method);
    idempotent(routes, folder).layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
}

/// Turns down a request that is for some other host than these, or comes from some other site's page.
pub(super) fn check_site(headers: &HeaderMap, scheme: &str, hosts: &[String]) -> Result<(), Problem> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let is_ours = |host: &str| hosts.iter().any(|ours| ours == host);
    let is_own_page = |origin: &str| origin.strip_prefix(&format!("{scheme}://")).is_some_and(is_ours);
    if !text(header::HOST).is_some_and(is_ours) || !text(header::ORIGIN).is_none_or(is_own_page) {
        let sentence = format!("other sites may not use this node: go to {scheme}://{}", hosts[0]);
        return Err(Problem(StatusCode::FORBIDDEN, sentence));
    }
    Ok(())
}

async fn admit(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    match guard.check(request.headers(), harrow_pages::is_page(request.uri().path())) {
        Ok(()) => next.run(request).await,
        Err(problem) => ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response(),
    }
}

async fn unknown(uri: Uri) -> Problem {
    Problem(StatusCode::NOT_FOUND, format!("this node has no {}: docs/api.md lists what it has", uri.path()))
}

async fn wrong_method(method: Method, uri: Uri) -> Problem {
    let sentence = format!("{} takes no {method}: docs/api.md shows what to send", uri.path());
    Problem(StatusCode::METHOD_NOT_ALLOWED, sentence)
}

impl Guard {
    /// A page holds no data, and a browser has to load one before it can send the token.
    fn check(&self, headers: &HeaderMap, is_page: bool) -> Result<(), Problem> {
        check_site(headers, "http", &self.hosts)?;
        let token =
            headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        if !is_page && token.is_none_or(|token| blake3::hash(token.as_bytes()) != self.token) {
            let sentence =
                "send `Authorization: Bearer` and what is in the file `token` in the node's folder";
            return Err(Problem(StatusCode::UNAUTHORIZED, sentence.into()));
        }
        Ok(())
    }
}

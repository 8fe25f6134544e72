//! The web pages. They are plain files under `site/`, with no build step, and hold no data: all that they
//! show comes from the API of the node that served them.

use axum::Router;
use axum::extract::Path;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// Nothing is loaded from elsewhere, no string can become markup, and only a page of this same machine
/// (the demo's) may frame one.
const POLICY: &str = "default-src 'self'; frame-src http://127.0.0.1:*; frame-ancestors http://127.0.0.1:*; \
    base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'";

/// The one document. It loads the style and the script of a *front*: a folder of `site/` with a `main.js`.
const PAGE: &str = include_str!("page.html");

const KINDS: [(&str, &str); 3] = [
    (".css", "text/css; charset=utf-8"),
    (".js", "text/javascript; charset=utf-8"),
    (".svg", "image/svg+xml"),
];

#[derive(rust_embed::Embed)]
#[folder = "site"]
struct Site;

/// Serves this front's page at `/`, any front's at `/site/{front}/`, and every file under `/site`.
pub fn routes(front: &'static str) -> Router {
    Router::new()
        .route("/", get(move || async move { file(&format!("{front}/")) }))
        .route("/site/{*path}", get(|Path(path): Path<String>| async move { file(&path) }))
}

/// Whether this path is one that [`routes`] serves.
pub fn is_page(path: &str) -> bool {
    path == "/" || path.starts_with("/site/")
}

fn file(path: &str) -> Response {
    let found = match path.strip_suffix('/') {
        Some(front) => Site::iter()
            .find(|file| *file == format!("{front}/main.js"))
            .map(|_| ("text/html; charset=utf-8", PAGE.replace("FRONT", front).into_bytes())),
        None => (KINDS.iter().find(|(ending, _)| path.ends_with(ending)).zip(Site::get(path)))
            .map(|(&(_, kind), file)| (kind, file.data.into_owned())),
    };
    let Some((kind, body)) = found else { return StatusCode::NOT_FOUND.into_response() };
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, body).into_response()
}

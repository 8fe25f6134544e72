//! All that a handset says in plain HTTP on its Wi-Fi: where its pages are. A typed address and an old code lead here.

use axum::Router;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::Redirect;

use super::Problem;

/// A phone's test for a captive portal names another host, and is not redirected. The sign-in window that would open
/// is not the browser in which the member pairs.
///
/// Nor is a request to the API, whose client would then go on sending its secrets in clear first. At 401, a page that
/// an earlier release served loads itself again.
pub fn to_https(host: String) -> Router {
    Router::new().fallback(async move |method: Method, uri: Uri, headers: HeaderMap| {
        let status = if headers.get(header::HOST).is_none_or(|named| *named != host) {
            StatusCode::FORBIDDEN
        } else if method == Method::GET && harrow_pages::is_page(uri.path()) {
            return Ok(Redirect::temporary(&format!("https://{host}{}", uri.path())));
        } else {
            StatusCode::UNAUTHORIZED
        };
        Err(Problem(status, format!("this handset takes nothing in plain HTTP: go to https://{host}")))
    })
}

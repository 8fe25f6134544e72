//! Who may use the API over the handset's Wi-Fi: paired phones, and nobody else. The folder's token is
//! no good here.
//!
//! A phone's key is a cookie that scripts cannot read. Safari clears what scripts have stored after a week
//! without a visit, which is just the time from one market to the next.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use serde::Deserialize;

use super::Problem;
use super::guard::{check_site, complete};
use super::locks::read_words;
use super::phones::{Asker, Pairing};
use crate::phones::{self, PairError};
use crate::{Clock, Folder, hold, wifi, words};

const PAIR_PATH: &str = "/v1/pair";
/// Every page asks for this first, so its answer renews the cookie.
const RENEWING_PATH: &str = "/v1/household";
/// All handsets have one address, so a phone that is paired with two needs a name for each cookie.
const COOKIE_PREFIX: &str = "harrow-phone-";
/// The most that browsers allow.
const COOKIE_LIFE_S: u64 = 400 * 86_400;
const NAME_LETTERS_MAX: usize = 40;

/// With neither a `code` nor `words`, the phone is refused.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NewPhone {
    name: String,
    code: String,
    /// A member's recovery words, for a household that has lost its only phone.
    words: Option<String>,
    /// Random, and the same in each try.
    id: Option<u64>,
}

pub fn for_phones(routes: Router, pairing: Arc<Pairing>) -> Router {
    let routes = routes.route(PAIR_PATH, post(pair).with_state(pairing.clone()));
    complete(routes, pairing.folder.path()).layer(from_fn_with_state(pairing, admit))
}

async fn admit(
    State(pairing): State<Arc<Pairing>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let address = address_of(&pairing);
    check_site(request.headers(), wifi::scheme(address), &[wifi::host(address)])?;
    let path = request.uri().path();
    if harrow_pages::is_page(path) || path == PAIR_PATH {
        return Ok(next.run(request).await);
    }
    let (is_renewing, is_reading) = (path == RENEWING_PATH, request.method() == Method::GET);
    let (asker, key) = identify(&pairing, request.headers()).ok_or_else(unpaired)?;
    if asker.sells_for.is_some() && !is_selling(path, is_reading) {
        let sentence = "this phone is paired only to sell: ask the stallholder to do that on theirs";
        return Err(Problem(StatusCode::FORBIDDEN, sentence.into()));
    }
    request.extensions_mut().insert(asker);
    let mut response = next.run(request).await;
    // A question to the feed waits for minutes, and the phone may have been unpaired meanwhile.
    if is_reading && hold(&pairing.phones).holder(&key).is_none() {
        return Err(unpaired());
    }
    if is_renewing {
        // On a full disk the old key serves on, here and below.
        let key = hold(&pairing.phones).renew(&key).unwrap_or(key);
        response.headers_mut().insert(header::SET_COOKIE, cookie(&pairing, &key));
    }
    Ok(response)
}

/// All that a sell-only phone may ask, or a page that has been left.
pub(super) fn is_selling(path: &str, is_reading: bool) -> bool {
    match path {
        "/v1/household" | "/v1/status" | "/v1/till" | "/v1/code" | "/v1/directory" => is_reading,
        "/v1/sales" | "/v1/directory/refresh" => true,
        _ => path.starts_with("/v1/sales/"),
    }
}

fn identify(pairing: &Pairing, headers: &HeaderMap) -> Option<(Asker, String)> {
    let lines =
        Vec::from_iter(headers.get_all(header::COOKIE)).into_iter().filter_map(|line| line.to_str().ok());
    let cookies = lines.flat_map(|line| line.split(';'));
    let keys =
        cookies.filter_map(|cookie| Some(cookie.trim().strip_prefix(COOKIE_PREFIX)?.split_once('=')?.1));
    let mut phones = hold(&pairing.phones);
    keys.clone().for_each(|key| phones.note_use(key).unwrap_or_default());
    keys.filter_map(|key| Some((phones.holder(key)?.clone(), key.into()))).max_by_key(|(it, _)| it.number)
}

fn address_of(pairing: &Pairing) -> SocketAddr {
    pairing.address.unwrap_or(wifi::ADDRESS)
}

fn cookie(pairing: &Pairing, key: &str) -> HeaderValue {
    let (name, secure) = (&key[..8], if wifi::is_on_air(address_of(pairing)) { "; Secure" } else { "" });
    let line = format!(
        "{COOKIE_PREFIX}{name}={key}; Path=/v1; Max-Age={COOKIE_LIFE_S}; HttpOnly; SameSite=Strict{secure}"
    );
    line.try_into().expect("a key is hexadecimal")
}

fn unpaired() -> Problem {
    Problem(StatusCode::UNAUTHORIZED, "this phone is not paired with the handset: scan a pairing code".into())
}

async fn pair(
    State(pairing): State<Arc<Pairing>>,
    headers: HeaderMap,
    form: Result<Json<NewPhone>, JsonRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Json(NewPhone { name, code, words, id }) = form?;
    let (name, unix_s) = (name.trim(), Clock::unix_now().as_secs());
    if !(1..=NAME_LETTERS_MAX).contains(&name.chars().count()) {
        return Err(Problem::invalid(format!(
            "name: give the phone a name of 1 to {NAME_LETTERS_MAX} letters"
        )));
    }
    let secret = id.map(|id| format!("{id} {}", words.as_ref().unwrap_or(&code)));
    // A phone has one pairing with a handset, and its latest says what it may do.
    let earlier = identify(&pairing, &headers).map(|(phone, _)| phone.number);
    let again = secret.as_ref().map(|it| hold(&pairing.phones).answer_again(it)).transpose()?.flatten();
    let request = phones::Request::new(secret.as_deref(), earlier);
    let paired = match (again, words) {
        (Some(key), _) => Ok(key),
        (None, Some(words)) => {
            check_words(&pairing.folder, &words)?;
            hold(&pairing.phones).pair(name, unix_s, request)
        }
        (None, None) => hold(&pairing.phones).pair_by_code(&code, name, unix_s, request),
    };
    let key = paired.map_err(|error| {
        let status = match error {
            PairError::BadCode => StatusCode::FORBIDDEN,
            PairError::Full => StatusCode::UNPROCESSABLE_ENTITY,
            PairError::Disk(_) => StatusCode::INSUFFICIENT_STORAGE,
        };
        Problem(status, error.to_string())
    })?;
    Ok(([(header::SET_COOKIE, cookie(&pairing, &key))], Json(())))
}

/// The words must make one of the keys that this very handset holds, even a retired one.
fn check_words(folder: &Folder, typed: &str) -> Result<(), Problem> {
    if folder.is_blank()? {
        let sentence = "words: this handset is blank, so it knows nobody's words yet: scan the pairing code on its card, \
                        or ask whoever set it up for a new card";
        return Err(Problem(StatusCode::FORBIDDEN, sentence.into()));
    }
    let (typed, charter) = (read_words(typed)?, folder.charter()?);
    if let Some((member, _)) = words::holder(&typed, &charter)
        && folder.keys()?.seeds().any(|own| words::seeds(&typed, member, &charter).contains(&own))
    {
        return Ok(());
    }
    let sentence =
        "words: they belong to nobody on this handset: check that the phone is on your own handset's Wi-Fi";
    Err(Problem(StatusCode::FORBIDDEN, sentence.into()))
}

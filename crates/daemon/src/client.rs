//! The other end of the API, for the command line and for rehearsals.

use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

use crate::Folder;
use crate::api::SESSION_HEADER;
use crate::api::account::Account;
use crate::api::forms::{Balance, Feed, Incoming, NewPayment, NewText, Outgoing, Payment, Refusal, Status};
use crate::api::idempotency::{KEY_HEADER, is_recorded};
use crate::api::relay::Health;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request may or may not have been taken. Sending it again, with the same id, is safe.
    #[error("{0}")]
    Unreachable(String),
    #[error("{sentence}")]
    Refused { status: u16, sentence: String },
}

/// Finds the node afresh for each request, so it outlives the node's restarts.
#[derive(Clone, Debug)]
pub struct Client(pub Folder);

impl Client {
    /// A number for a new request. It is below 2^53, so that any reader of JSON can hold it.
    pub fn fresh_id() -> u64 {
        let [a, b, c, d, e, f, g, h, ..] = crate::folder::entropy();
        u64::from_le_bytes([a, b, c, d, e, f, g, h]) >> 11
    }

    /// For [`Visit::key`].
    pub fn fresh_key() -> String {
        hex::encode(&crate::folder::entropy()[..12])
    }

    pub async fn status(&self) -> Result<Status, ClientError> {
        self.get("/v1/status").await
    }

    pub async fn relay_health(&self) -> Result<Health, ClientError> {
        let visit = self.visit();
        let answer = visit.exchange(Method::GET, "/v1/health", Vec::new()).await;
        visit.read(&visit.judge(answer, || visit.not_running("relay"))?)
    }

    pub async fn balances(&self) -> Result<Vec<Balance>, ClientError> {
        self.get("/v1/balances").await
    }

    pub async fn account(&self, member: &str) -> Result<Account, ClientError> {
        self.get(&for_member("/v1/account", member)).await
    }

    pub async fn take_back(&self, member: &str) -> Result<Account, ClientError> {
        self.post(&for_member("/v1/account/take-back", member), &()).await
    }

    pub async fn inbox(&self) -> Result<Vec<Incoming>, ClientError> {
        self.get("/v1/inbox").await
    }

    pub async fn payments(&self) -> Result<Vec<Payment>, ClientError> {
        self.get("/v1/payments").await
    }

    pub async fn feed(&self, after: u64, wait_s: u64) -> Result<Feed, ClientError> {
        self.get(&format!("/v1/feed?after={after}&wait_s={wait_s}")).await
    }

    pub async fn text(&self, text: &NewText) -> Result<Outgoing, ClientError> {
        self.post("/v1/texts", text).await
    }

    pub async fn confirm_text(&self, id: u64) -> Result<Outgoing, ClientError> {
        self.post(&format!("/v1/texts/{id}/confirm"), &()).await
    }

    pub async fn pay(&self, payment: &NewPayment) -> Result<Payment, ClientError> {
        self.post("/v1/payments", payment).await
    }

    pub async fn confirm(&self, id: u64) -> Result<Payment, ClientError> {
        self.post(&format!("/v1/payments/{id}/confirm"), &()).await
    }

    pub async fn release(&self, id: u64) -> Result<Payment, ClientError> {
        self.post(&format!("/v1/payments/{id}/release"), &()).await
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.visit().get(path).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        form: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.visit().post(path, form).await
    }

    pub fn visit(&self) -> Visit {
        Visit { folder: self.0.clone(), session: None, key: None }
    }
}

fn for_member(path: &str, member: &str) -> String {
    format!("{path}?member={}", String::from_iter(form_urlencoded::byte_serialize(member.as_bytes())))
}

/// Requests on behalf of one member, or with no session, of whoever has no PIN.
#[derive(Clone, Debug)]
pub struct Visit {
    pub folder: Folder,
    pub session: Option<String>,
    /// The idempotency key of every POST. A visit with a key posts to each path at most once.
    pub key: Option<String>,
}

impl Visit {
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.read(&self.download(path).await?)
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        form: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.upload(path, serde_json::to_vec(form).expect("a form is plain data")).await
    }

    /// Whether a lost answer to a POST to this path is said to be cured by the key. Any other request is safe to repeat as it is.
    pub fn is_done_once_by_key(path: &str) -> bool {
        is_recorded(path)
    }

    pub async fn download(&self, path: &str) -> Result<Bytes, ClientError> {
        self.call(Method::GET, path, Vec::new()).await
    }

    pub async fn upload<T: DeserializeOwned>(&self, path: &str, body: Vec<u8>) -> Result<T, ClientError> {
        self.read(&self.call(Method::POST, path, body).await?)
    }

    fn read<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, ClientError> {
        let cure =
            "the node's answer cannot be read: restart it, so that it runs the same version as this program";
        serde_json::from_slice(bytes).map_err(|_| ClientError::Unreachable(cure.into()))
    }

    fn unreachable(&self) -> ClientError {
        let place = self.folder.quoted();
        ClientError::Unreachable(match self.folder.settings() {
            Err(error) => format!("{error:#}"),
            Ok(settings) if settings.handset.is_none() => {
                format!("{place} is not a handset's folder: name one that is")
            }
            Ok(_) => return self.not_running("handset"),
        })
    }

    fn not_running(&self, kind: &str) -> ClientError {
        let place = self.folder.quoted();
        ClientError::Unreachable(format!(
            "the {kind} is not running: start the service harrow-{kind}, or run `harrow {kind} {place}`"
        ))
    }

    async fn call(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes, ClientError> {
        let key = self.key.as_ref().filter(|_| method == Method::POST && is_recorded(path));
        self.judge(self.exchange(method, path, body).await, || match (self.unreachable(), key) {
            (silence, None) => silence,
            (silence, Some(key)) => ClientError::Unreachable(format!(
                "{silence}. It may be done all the same: try again with --retry {key}, which cannot do it twice"
            )),
        })
    }

    fn judge(
        &self,
        answer: Option<(u16, Bytes)>,
        if_silent: impl Fn() -> ClientError,
    ) -> Result<Bytes, ClientError> {
        match answer {
            Some((200, bytes)) => Ok(bytes),
            // With 401, it is some other node that has the port now.
            None | Some((401, _)) => Err(if_silent()),
            Some((status, bytes)) => {
                Err(ClientError::Refused { status, sentence: self.read::<Refusal>(&bytes)?.error })
            }
        }
    }

    async fn exchange(&self, method: Method, path: &str, body: Vec<u8>) -> Option<(u16, Bytes)> {
        let address = self.folder.address()?;
        let request = (Request::builder().method(method).uri(path))
            .header(header::HOST, address.to_string())
            .header(header::AUTHORIZATION, format!("Bearer {}", self.folder.token().ok()?))
            .header(header::CONTENT_TYPE, "application/json");
        let request = self.session.iter().fold(request, |request, key| request.header(SESSION_HEADER, key));
        let request = self.key.iter().fold(request, |request, key| request.header(KEY_HEADER, key));
        let request = request.body(Full::new(Bytes::from(body)));
        let stream = TokioIo::new(TcpStream::connect(address).await.ok()?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await.ok()?;
        tokio::spawn(connection);
        let response = sender.send_request(request.ok()?).await.ok()?;
        Some((response.status().as_u16(), response.into_body().collect().await.ok()?.to_bytes()))
    }
}

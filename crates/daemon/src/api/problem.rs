use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use axum::{Json, Router};

use super::forms::Refusal;
use crate::StoreError;
use crate::backup::BackupError;
use crate::dates::Unreadable;
use crate::driver::Halted;

/// Why a request was turned down, as a sentence that names the place and the cure.
#[derive(Debug)]
pub struct Problem(pub StatusCode, pub String);

impl Problem {
    /// Answers every request for data that a node in this state has no route for.
    pub(super) fn for_the_rest<S: Clone + Send + Sync + 'static>(sentence: &'static str) -> Router<S> {
        Router::new().route("/v1/{*rest}", any(async || Self(StatusCode::NOT_FOUND, sentence.into())))
    }

    pub fn invalid(sentence: impl Into<String>) -> Self {
        Self(StatusCode::UNPROCESSABLE_ENTITY, sentence.into())
    }

    /// For an error that is the caller's to mend.
    pub fn unfit(error: anyhow::Error) -> Self {
        Self::invalid(format!("{error:#}"))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, Json(Refusal { error: self.1 })).into_response()
    }
}

impl From<Halted> for Problem {
    fn from(halted: Halted) -> Self {
        Self(StatusCode::INSUFFICIENT_STORAGE, halted.0)
    }
}

impl From<BackupError> for Problem {
    fn from(error: BackupError) -> Self {
        Self::invalid(format!("backup: {error}"))
    }
}

impl From<Unreadable> for Problem {
    fn from(error: Unreadable) -> Self {
        Self::invalid(error.to_string())
    }
}

impl From<StoreError> for Problem {
    fn from(error: StoreError) -> Self {
        Halted(error.to_string()).into()
    }
}

/// Whatever else can go wrong is the fault of the node's folder.
impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        Halted(format!("{error:#}")).into()
    }
}

const TOO_LARGE: &str =
    "that is far too long: a text holds 1,000 bytes and a spreadsheet 16 MB, so send less";

macro_rules! unreadable {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Problem {
            fn from(rejection: $rejection) -> Self {
                let sentence = match rejection.status() {
                    StatusCode::PAYLOAD_TOO_LARGE => TOO_LARGE.into(),
                    _ => format!("{}: docs/api.md shows what to send", rejection.body_text()),
                };
                Self(rejection.status(), sentence)
            }
        }
    )*};
}
unreadable!(BytesRejection, JsonRejection, PathRejection, QueryRejection);

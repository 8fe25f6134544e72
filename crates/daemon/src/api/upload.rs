//! A backup as a request's body. `Bytes` would hold it twice, in pieces and whole.

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use http_body_util::BodyExt;

use super::Problem;

/// Ten years at the busiest stall.
const BACKUP_BYTES_MAX: usize = 512 << 20;

pub(super) struct Upload(pub Vec<u8>);

impl<S: Sync> FromRequest<S> for Upload {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let too_large = || {
            let sentence = "backup: that file is too large for a backup of this handset: pick another";
            Problem(StatusCode::PAYLOAD_TOO_LARGE, sentence.into())
        };
        let (mut body, mut file) = (request.into_body(), Vec::new());
        let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        file.try_reserve_exact(declared.min(BACKUP_BYTES_MAX)).map_err(|_| too_large())?;
        while let Some(frame) = body.frame().await {
            let cut =
                |_| Problem(StatusCode::BAD_REQUEST, "backup: the file was cut short: send it again".into());
            let piece = frame.map_err(cut)?.into_data().unwrap_or_default();
            if file.len() + piece.len() > BACKUP_BYTES_MAX {
                return Err(too_large());
            }
            file.extend_from_slice(&piece);
        }
        Ok(Self(file))
    }
}

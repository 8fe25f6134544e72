//! The local HTTP API, as `docs/api.md` describes it.
//!
//! To add to it, give [`handset`] or [`relay`] an `api_route` whose handler calls [`Handle::ask`], put its JSON
//! in [`forms`], and fail with a [`Problem`].

pub mod account;
pub mod backups;
pub mod bills;
pub mod blank;
mod borrowing;
pub mod bulletin;
pub mod calls;
mod changes;
mod code;
pub mod forms;
pub mod groups;
mod guard;
pub mod handset;
mod household;
pub(crate) mod idempotency;
pub mod locks;
pub mod lodger;
pub(crate) mod muting;
pub mod names;
mod openapi;
pub mod pay_sheet;
mod phone_guard;
pub mod phones;
mod problem;
pub mod recent;
mod redirect;
mod refunds;
pub mod relay;
pub(crate) mod requests;
mod sales;
pub mod standing;
mod statement;
pub mod steward;
mod tenure;
mod text_lists;
pub mod texts;
mod till;
pub mod upgrade;
mod upload;
pub mod witnesses;

use axum::Json;
pub use guard::guarded;
use harrow_node::Node;
use household::Caller;
pub use household::{Household, SESSION_HEADER};
pub use phone_guard::for_phones;
pub use problem::Problem;
pub use redirect::to_https;

use crate::driver::Handle;

type Reply<T> = Result<Json<T>, Problem>;

async fn status<N: Node>(handle: &Handle<N>) -> Reply<forms::Status> {
    let status = handle.ask(|turn| forms::Status {
        now_s: turn.now.as_secs_f64(),
        settled: turn.node.is_settled(),
        radio_answering: turn.is_radio_answering,
        troubles: turn.troubles(),
        lag: turn.lag,
        start: turn.start,
    });
    Ok(Json(status.await?))
}

//! A relay has no members, so there is little to ask it.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_node::Relay;

use super::{Reply, forms};
use crate::driver::Handle;

pub fn routes(handle: Handle<Relay>, fault_tests: bool) -> Router {
    let routes = Router::new().route("/v1/status", get(status));
    if fault_tests { routes.route("/v1/faults/lie", post(lie)) } else { routes }.with_state(handle)
}

async fn status(State(handle): State<Handle<Relay>>) -> Reply<forms::Status> {
    super::status(&handle).await
}

async fn lie(State(handle): State<Handle<Relay>>) -> Reply<()> {
    Ok(Json(handle.ask(|turn| turn.node.start_lying()).await?))
}

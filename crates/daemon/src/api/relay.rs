//! A relay has no members, so there is little to ask it.

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use harrow_node::Relay;

use super::{Problem, Reply, forms};
use crate::driver::Handle;
use crate::settings::RelaySettings;

pub fn routes(handle: Handle<Relay>, settings: &RelaySettings) -> Router {
    let rest = Problem::for_the_rest("this is a relay, which has no members: ask a handset");
    Router::new().route("/v1/status", get(status)).merge(faults(settings)).merge(rest).with_state(handle)
}

async fn status(State(handle): State<Handle<Relay>>) -> Reply<forms::Status> {
    super::status(&handle).await
}

#[cfg(feature = "lying")]
fn faults(settings: &RelaySettings) -> Router<Handle<Relay>> {
    async fn lie(State(handle): State<Handle<Relay>>) -> Reply<()> {
        Ok(axum::Json(handle.ask(|turn| turn.node.start_lying()).await?))
    }
    let routes = Router::new();
    if settings.fault_tests { routes.route("/v1/faults/lie", axum::routing::post(lie)) } else { routes }
}

#[cfg(not(feature = "lying"))]
fn faults(_: &RelaySettings) -> Router<Handle<Relay>> {
    Router::new()
}

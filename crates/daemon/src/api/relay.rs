//! A relay has no members, so it can only be asked how it is.

mod health;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::{Json, Router};
use harrow_node::Relay;

pub use self::health::{Health, Neighbour};
use super::{Problem, Reply, forms};
use crate::driver::Handle;
use crate::settings::RelaySettings;

pub fn routes(handle: Handle<Relay>, settings: &RelaySettings) -> Router {
    let rest = Problem::for_the_rest("this is a relay, which has no members: ask a handset");
    let routes = ApiRouter::new()
        .api_route("/v1/status", get(status))
        .api_route("/v1/health", get(health))
        .route("/metrics", axum::routing::get(metrics))
        .merge(faults(settings))
        .merge(rest)
        .with_state(handle);
    super::openapi::described(routes, "A Harrow relay")
}

async fn status(State(handle): State<Handle<Relay>>) -> Reply<forms::Status> {
    super::status(&handle).await
}

async fn health(State(handle): State<Handle<Relay>>) -> Reply<Health> {
    Ok(Json(handle.ask(|turn| Health::of(&turn)).await?))
}

async fn metrics(handle: State<Handle<Relay>>) -> Result<impl IntoResponse, Problem> {
    Ok((
        [(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")],
        health(handle).await?.to_prometheus(),
    ))
}

#[cfg(feature = "lying")]
fn faults(settings: &RelaySettings) -> ApiRouter<Handle<Relay>> {
    async fn lie(State(handle): State<Handle<Relay>>) -> Reply<()> {
        Ok(axum::Json(handle.ask(|turn| turn.node.start_lying()).await?))
    }
    let routes = ApiRouter::new();
    if settings.fault_tests { routes.route("/v1/faults/lie", axum::routing::post(lie)) } else { routes }
}

#[cfg(not(feature = "lying"))]
fn faults(_: &RelaySettings) -> ApiRouter<Handle<Relay>> {
    ApiRouter::new()
}

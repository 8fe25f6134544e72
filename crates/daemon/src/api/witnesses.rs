//! Which of a member's witnesses answer.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_node::Handset;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::till::Listing;
use super::{Caller, Household, Reply};
use crate::driver::Turn;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Witnesses {
    /// When they were last called, since the handset started.
    pub called_s: Option<f64>,
    /// The call is still under way.
    pub calling: bool,
    /// The relays have queues, so no call would be made now.
    pub too_busy: bool,
    /// False while they are, and for five minutes from the last call.
    pub may_call: bool,
    pub answered: Vec<String>,
    /// Those that were called, and have not answered.
    pub silent: Vec<String>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/witnesses", get(async |caller, listing| witnesses(caller, listing, false).await))
        .api_route("/v1/witnesses/call", post(async |caller, listing| witnesses(caller, listing, true).await))
}

async fn witnesses(
    caller: Caller,
    listing: Result<Query<Listing>, QueryRejection>,
    calls: bool,
) -> Reply<Witnesses> {
    let own = caller.own("member", listing?.member.as_deref())?;
    let ask = move |turn: Turn<Handset>| {
        if calls {
            turn.node.call_roll(own, turn.now);
        }
        let may_call = turn.node.may_call_roll(turn.now);
        let too_busy = turn.node.is_too_busy_for_roll_call(turn.now);
        let (charter, roll_call) = (turn.node.charter(), turn.node.roll_call());
        let names = |wanted: bool| {
            let seats = roll_call.iter().flat_map(|it| it.seats).filter(|&(_, is_heard)| is_heard == wanted);
            seats.map(|(relay, _)| charter.relay_name(relay).into()).collect()
        };
        Witnesses {
            called_s: roll_call.map(|it| it.began_at.as_secs_f64()),
            calling: roll_call.is_some_and(|it| !it.is_over()),
            too_busy,
            may_call,
            answered: names(true),
            silent: names(false),
        }
    };
    Ok(Json(caller.handle.ask(ask).await?))
}

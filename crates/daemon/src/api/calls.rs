//! Urgent calls, and the wardens that they go to.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_node::Handset;
use harrow_node::calls::{self, CallError, Progress};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::till::Listing;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;

type Form<T> = Result<Json<T>, JsonRejection>;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Calls {
    pub wardens: Vec<String>,
    /// How many more calls the member can make now.
    pub left_today: usize,
    /// Each list is oldest first.
    pub made: Vec<Call>,
    pub received: Vec<Call>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Call {
    pub id: u64,
    pub caller: String,
    pub body: String,
    /// When it was made here, or arrived.
    pub at_s: f64,
    /// When it was made, by the relays' date, if its caller's handset had that.
    pub made_s: Option<u32>,
    /// One that was made here is still being repeated. One that was received awaits this member's answer.
    pub open: bool,
    /// Those whose handsets have not said that they have it.
    pub calling: Vec<String>,
    /// Those whose handsets have it. They may not have seen it.
    pub stored: Vec<String>,
    pub answered: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCall {
    pub id: u64,
    pub member: Option<String>,
    pub body: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Wardens {
    pub member: Option<String>,
    pub wardens: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Which {
    pub member: Option<String>,
    pub caller: String,
    pub id: u64,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/calls", get(list).post(call))
        .api_route("/v1/calls/waiting", get(is_waiting))
        .api_route("/v1/calls/wardens", post(set_wardens))
        .api_route("/v1/calls/close", post(close))
}

impl From<CallError> for Problem {
    fn from(error: CallError) -> Self {
        match error {
            CallError::BadBody => Self::invalid(format!("body: {error}")),
            CallError::BadWardens => Self::invalid(format!("wardens: {error}")),
            CallError::Taken => Self::invalid(format!("id: {error}")),
            CallError::NoWardens | CallError::Spent => Self::invalid(error.to_string()),
            CallError::Unknown => Self(StatusCode::NOT_FOUND, error.to_string()),
        }
    }
}

impl Calls {
    fn of(own: MemberId, handset: &Handset, now: Time) -> Self {
        let (all, name) = (handset.calls(), |it: MemberId| handset.charter().member(it).name.to_owned());
        let form = |call: &calls::Call| {
            let at = |stage| call.wardens.iter().filter(|it| *it.1 == stage).map(|it| name(*it.0)).collect();
            Call {
                id: call.id,
                caller: name(call.caller),
                body: call.body.clone(),
                at_s: call.at.as_secs_f64(),
                made_s: call.made_s,
                open: call.wardens.get(&own).map_or(call.is_open(), |&it| it < Progress::Answered),
                calling: at(Progress::Calling),
                stored: at(Progress::Stored),
                answered: at(Progress::Answered),
            }
        };
        let (made, received): (Vec<_>, Vec<_>) = all.of(own).into_iter().partition(|it| it.caller == own);
        let [made, received] = [made, received].map(|calls| calls.into_iter().map(form).collect());
        let wardens = all.wardens(own).iter().copied().map(name).collect();
        Self { wardens, left_today: all.left_today(own, now), made, received }
    }
}

/// Does it, and answers with how the member's calls then stand.
async fn after(
    caller: &Caller,
    member: Option<&str>,
    act: impl FnOnce(&mut Handset, Time, MemberId) -> Result<(), CallError> + Send + 'static,
) -> Reply<Calls> {
    let own = caller.own_at_home("member", member)?;
    let ask = move |turn: Turn<Handset>| {
        super::tenure::check_holds(turn.node, own)?;
        act(turn.node, turn.now, own)?;
        Ok(Json(Calls::of(own, turn.node, turn.now)))
    };
    caller.handle.ask(ask).await?
}

async fn list(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Calls> {
    let own = caller.own("member", listing?.member.as_deref())?;
    Ok(Json(caller.handle.ask(move |turn| Calls::of(own, turn.node, turn.now)).await?))
}

/// Whether anyone of the household has a call to answer. It needs no PIN, so that a locked page can sound.
async fn is_waiting(State(home): State<Arc<Household>>) -> Reply<bool> {
    let members = home.members();
    let ask = move |turn: Turn<Handset>| {
        members.iter().any(|&own| turn.node.calls().waiting_for(own).next().is_some())
    };
    Ok(Json(home.handle.ask(ask).await?))
}

async fn call(caller: Caller, form: Form<NewCall>) -> Reply<Calls> {
    let Json(NewCall { id, member, body }) = form?;
    after(&caller, member.as_deref(), move |node, now, own| node.call_wardens(now, own, id, body)).await
}

async fn set_wardens(caller: Caller, form: Form<Wardens>) -> Reply<Calls> {
    let Json(Wardens { member, wardens }) = form?;
    let all = wardens.iter().map(|name| caller.anyone("wardens", name)).collect::<Result<_, _>>()?;
    after(&caller, member.as_deref(), move |node, now, own| node.set_wardens(now, own, all)).await
}

/// A warden answers the call, and its caller stops it.
async fn close(caller: Caller, form: Form<Which>) -> Reply<Calls> {
    let Json(Which { member, caller: name, id }) = form?;
    let from = caller.anyone("caller", &name)?;
    let act = move |node: &mut Handset, now, own| match own == from {
        true => node.stop_call(now, own, id),
        false => node.answer_call(now, own, (from, id)),
    };
    after(&caller, member.as_deref(), act).await
}

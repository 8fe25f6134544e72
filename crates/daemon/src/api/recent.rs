//! Whom a member has dealt with lately, so that those names can come first.

use std::collections::BTreeMap;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_node::{Handset, Heading};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::payments_of;
use super::till::Listing;
use super::{Caller, Household, Reply};
use crate::driver::Turn;

/// About what a phone shows without scrolling.
const NAMES_MAX: usize = 8;

/// Each list has the latest first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Recent {
    pub paid: Vec<String>,
    /// Written to, or heard from.
    pub texted: Vec<String>,
    pub customers: Vec<String>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/recent", get(recent))
}

async fn recent(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Recent> {
    let own = caller.own("member", listing?.member.as_deref())?;
    let ask = move |turn: Turn<Handset>| {
        let paid = payments_of(turn.node, own).into_iter().map(|it| (it.purchase.payee, it.keyed_at));
        let is_own = |heading: &Heading| heading.own == own;
        let texts = turn.node.post().into_iter().flat_map(|post| [post.received(is_own), post.sent(is_own)]);
        let texted = texts.flatten().map(|heading| (heading.peer, heading.at));
        let takings = turn.node.held_takings().into_iter().map(|it| &it.taking).filter(|it| it.payee == own);
        [latest(paid), latest(texted), latest(takings.map(|it| (it.payer, it.received_at)))]
    };
    let [paid, texted, customers] = caller.handle.ask(ask).await?.map(|members| {
        members.into_iter().filter(|&it| it != own).take(NAMES_MAX).map(|it| caller.name(it)).collect()
    });
    Ok(Json(Recent { paid, texted, customers }))
}

fn latest(dealings: impl Iterator<Item = (MemberId, Time)>) -> Vec<MemberId> {
    let mut last = BTreeMap::new();
    for (member, at) in dealings {
        last.entry(member).and_modify(|known: &mut Time| *known = at.max(*known)).or_insert(at);
    }
    let mut members: Vec<_> = last.keys().copied().collect();
    members.sort_by_key(|member| std::cmp::Reverse(last[member]));
    members
}

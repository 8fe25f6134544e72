//! Where one member stands.

use std::collections::BTreeMap;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_base::Duration;
use harrow_charter::stewardship::Membership;
use harrow_member::account::Funds;
pub(super) use harrow_member::account::{is_spent, payments_of, sum};
use harrow_node::{Handset, Notice, Outcome, Payment, Request};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::till::Listing;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;

/// With less than one part in this many of the credit limit left, the member is warned.
const NEAR_LIMIT_PARTS: i128 = 5;
/// The usual wait is the middle one of this many payments, which must be among the newest notices.
const RECENT_PAYMENTS: usize = 5;
const RECENT_NOTICES: u64 = 200;
/// Yesterday's payment from home says nothing of today's market.
const RECENT: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Account {
    pub member: String,
    pub balance: i128,
    /// After a start the handset checks its balance with the witnesses. Until then it may be wrong either way.
    pub checked: bool,
    /// If it is checked, it has every payment that was final by then, and those since that the handset has heard of.
    pub checked_s: Option<f64>,
    /// A check is under way, or waits for the air to be quiet.
    pub checking: bool,
    /// Another handset has taken the account over.
    pub stood_down: bool,
    /// What the money is called. It may be empty.
    pub currency: String,
    pub credit_limit: u64,
    /// By the steward. Then there is no room to spend.
    pub frozen: bool,
    /// `leaving` or `left`, if they are or have. Then too there is no room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<String>,
    /// What pending payments would still take from the balance.
    pub pending: i128,
    /// The part of that which the funds cover. The other payments will be refused, unless more comes in.
    pub set_aside: i128,
    pub room: i128,
    pub near_limit: bool,
    pub usual_wait_s: Option<f64>,
    pub radio_answering: bool,
    /// False once it has heard no relay for 25 minutes.
    pub hears_relay: bool,
    pub troubles: Vec<String>,
    /// The one among the troubles that lasts until it is dismissed.
    pub loss: Option<String>,
    pub now_s: f64,
    pub last_notice: u64,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/account", get(async |caller, listing| account(caller, listing, Wish::Look).await))
        .api_route(
            "/v1/account/check",
            post(async |caller, listing| account(caller, listing, Wish::Check).await),
        )
        .api_route(
            "/v1/account/take-back",
            post(async |caller, listing| account(caller, listing, Wish::TakeBack).await),
        )
}

enum Wish {
    Look,
    Check,
    TakeBack,
}

async fn account(
    caller: Caller,
    listing: Result<Query<Listing>, QueryRejection>,
    wish: Wish,
) -> Reply<Account> {
    let own = caller.own("member", listing?.member.as_deref())?;
    let ask = move |turn: Turn<Handset>| {
        match wish {
            Wish::Look => turn.node.note_balance_shown(own, turn.now),
            Wish::Check => turn.node.check_balance(own, turn.now),
            Wish::TakeBack => (turn.node.handle_request(turn.now, Request::TakeBack(own)))
                .map_err(|error| Problem::invalid(error.to_string()))?,
        }
        let charter = turn.node.charter();
        let (limit, frozen) = (charter.credit_limit(own), charter.is_frozen(own));
        let payments = payments_of(turn.node, own);
        let Funds { balance, pending, set_aside, room } = Funds::of(turn.node, own, &payments);
        let departure = match charter.membership(own) {
            Membership::Staying => None,
            Membership::Leaving => Some("leaving".to_owned()),
            Membership::Left => Some("left".to_owned()),
        };
        Ok(Account {
            member: charter.member(own).name.to_owned(),
            currency: charter.stewardship.currency.clone(),
            frozen,
            departure,
            balance,
            checked: turn.node.is_balance_checked(own),
            checked_s: turn.node.balance_checked_at(own).map(|at| at.as_secs_f64()),
            stood_down: super::tenure::has_stood_down(turn.node, own),
            checking: turn.node.is_checking_balance(own),
            credit_limit: limit.hundredths(),
            pending,
            set_aside,
            room,
            near_limit: room * NEAR_LIMIT_PARTS <= i128::from(limit),
            usual_wait_s: usual_wait_s(&turn, &payments)?,
            radio_answering: turn.is_radio_answering,
            hears_relay: turn.node.hears_relay(turn.now),
            troubles: turn.troubles(),
            loss: turn.folder.loss(),
            now_s: turn.now.as_secs_f64(),
            last_notice: turn.store.last_notice(),
        })
    };
    caller.handle.ask(ask).await?.map(Json)
}

fn usual_wait_s(turn: &Turn<Handset>, payments: &[Payment]) -> Result<Option<f64>, Problem> {
    let keyed: BTreeMap<_, _> = payments.iter().map(|payment| (payment.request, payment.keyed_at)).collect();
    let notices =
        turn.store.notices_after(turn.store.last_notice().saturating_sub(RECENT_NOTICES), usize::MAX)?;
    let recent = notices.iter().rev().take_while(|dated| turn.now.since(dated.at) < RECENT);
    // Nobody has waited here for a payment that a lost disk made.
    let is_own =
        |id| notices.iter().any(|it| matches!(it.notice, Notice::Signed { request, .. } if request == id));
    let waits = recent.filter_map(|dated| match dated.notice {
        Notice::Shown { request, outcome: Outcome::Completed } if is_own(request) => {
            Some(dated.at.since(*keyed.get(&request)?))
        }
        _ => None,
    });
    let mut waits: Vec<_> = waits.take(RECENT_PAYMENTS).collect();
    waits.sort();
    Ok(waits.get(waits.len().saturating_sub(1) / 2).map(|wait| wait.as_secs_f64()))
}

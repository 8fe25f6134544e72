//! Closing the account of a member who has died or vanished. The deputy signs a slip, and the steward the amendment.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use axum::Json;
use harrow_base::Readings;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Change, Closure, Slip};
use harrow_steward::desk::TaskError;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::succession::{Offer, Offered};
use super::{Form, Steward, forms, problem, slip};
use crate::api::code::code;
use crate::api::handset::amount;
use crate::api::{Household, Problem, Reply};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub member: String,
    pub heir: String,
    /// The member's whole balance.
    pub amount: u64,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/succession/consent", post(consent))
        .api_route("/v1/steward/closure", post(read))
        .api_route("/v1/steward/close", post(close))
}

/// On the deputy's handset.
async fn consent(Steward(caller): Steward, form: Form<Terms>) -> Reply<Offered> {
    let (Json(terms), charter) = (form?, caller.charter());
    let (member, heir) = (caller.anyone("member", &terms.member)?, caller.anyone("heir", &terms.heir)?);
    let own = charter.deputy().and_then(|it| it.card.key());
    let key = caller.folder.steward_keys()?.into_iter().find(|it| Some(it.enrol().key) == own);
    let key = key.ok_or_else(|| problem(TaskError::NotTheDeputy))?;
    let Some(closure) = Closure::sign(member, heir, amount(terms.amount)?, &key, &charter) else {
        caller.handle.ask(|turn| turn.node.refresh_charter(turn.now)).await?;
        return Err(Problem::invalid(
            "member: this handset has not heard that they are leaving: once the steward has begun that, try again in a few minutes",
        ));
    };
    closure.check(&charter, &Pairings).map_err(|error| problem(error.into()))?;
    let slip = closure.to_slip();
    Ok(Json(Offered { code: code(&format!("/#/close?slip={slip}")), slip }))
}

/// Signs nothing. It lets the steward see what the deputy has signed.
async fn read(steward: Steward, form: Form<Offer>) -> Reply<Terms> {
    let (closure, charter) = (slip::<Closure>("slip", &form?.slip)?, steward.draft().await?);
    closure.check(&charter, &Pairings).map_err(|error| problem(error.into()))?;
    let [member, heir] = [closure.member, closure.heir].map(|it| charter.member(it).name.into());
    Ok(Json(Terms { member, heir, amount: closure.amount.hundredths() }))
}

async fn close(steward: Steward, form: Form<Offer>) -> Reply<forms::Entry> {
    let closure = slip("slip", &form?.slip)?;
    let (by_clock, by_relays) =
        steward.ask_handset(None, |_, turn| (turn.now, turn.node.known_date(turn.now))).await?;
    let readings = Readings { by_clock, by_relays: by_relays.ok_or_else(|| problem(TaskError::NoDate))? };
    let date_s = readings.borne_out().and_then(|it| it.time().as_secs().try_into().ok());
    let date_s = date_s.ok_or_else(|| problem(TaskError::DatesDiffer))?;
    steward.amend(Change::Close { closure, date_s }).await
}

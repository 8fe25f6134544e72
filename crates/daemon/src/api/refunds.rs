//! A taking's receipt, and giving it back in whole or in parts.

use std::fmt::Display;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::http::StatusCode;
use harrow_base::RequestId;
use harrow_charter::Amount;
use harrow_ledger::wallet::Novelty;
use harrow_node::pairing::Paid;
use harrow_node::{Handset, PaidFor, Payment, Purchase, Refunds, Taking};
use schemars::JsonSchema;
use serde::Deserialize;

use super::account::is_spent;
use super::forms::{self, NewRefund};
use super::handset::{amount, retired_key, taken};
use super::till::load_till;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::{Client, money};

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/refunds", post(refund)).api_route("/v1/receipt", get(receipt))
}

/// What a request for a refund comes to.
enum Plan {
    Repeat(Payment),
    New(Purchase),
}

/// A request with an `id` repeats only the refund with that id. One with none repeats any refund of the same sum.
fn plan(
    taking: &Taking,
    id: Option<RequestId>,
    wanted: Option<Amount>,
    handset: &Handset,
) -> Result<Plan, Problem> {
    let (payer, payee, paid_for) = (taking.payee, taking.payer, PaidFor::Refund(taking.seq));
    let purchase = |amount| Purchase { payer, payee, amount, note: "Refund".into(), paid_for };
    let payments = handset.payments();
    if let Some(made) = payments.iter().find(|payment| Some(payment.request) == id) {
        let is_same = made.purchase == purchase(wanted.unwrap_or(made.purchase.amount));
        return if is_same { Ok(Plan::Repeat(made.clone())) } else { Err(taken(made.request)) };
    }
    // A first try that a lost disk made moves no more money, so no bound concerns it.
    let first_try = id.and_then(|id| handset.first_try(id, &purchase(taking.amount)));
    if let Some((_, sum)) = first_try.and_then(|order| order.payment()) {
        return Ok(Plan::New(purchase(wanted.unwrap_or(sum))));
    }
    let refunds = Refunds::among(payments);
    let (made, left) = (refunds.of(taking), refunds.left_of(taking));
    let is_repeated = |it: &&Payment| wanted.map_or(left == Amount::ZERO, |sum| sum == it.purchase.amount);
    if let Some(refund) = made.iter().rfind(is_repeated).filter(|_| id.is_none()) {
        return Ok(Plan::Repeat(refund.clone()));
    }
    let (sum, paid) = (wanted.unwrap_or(left), money::show(taking.amount));
    // The other refunds may have been keyed in since a lost disk ended this one.
    let is_crowded_out = !made.is_empty() && (sum > left || left == Amount::ZERO) && sum <= taking.amount;
    if is_crowded_out && first_try.is_some() {
        return Ok(Plan::New(purchase(wanted.unwrap_or(taking.amount))));
    } else if is_crowded_out && id.is_some() && handset.may_lack_orders(payer) {
        let sentence = "other refunds leave too little, and this handset cannot tell yet whether this one was made: ask again later";
        return Err(Problem(StatusCode::CONFLICT, sentence.into()));
    }
    let refusal = if left == Amount::ZERO && !made.is_empty() {
        format!("all of the {paid} has been refunded already: pay any more by name")
    } else if sum > left && made.is_empty() {
        format!("amount: they paid {paid}: refund that much or less")
    } else if sum > left {
        format!(
            "amount: only {} of the {paid} is left to refund: refund that much or less",
            money::show(left)
        )
    } else if sum == Amount::ZERO && left > sum {
        "amount: give a sum above nothing".into()
    } else if id.is_none() && wanted.is_some() && !made.is_empty() {
        "id: that has a refund already: give a further one an id of its own".into()
    } else {
        return Ok(Plan::New(purchase(sum)));
    };
    Err(Problem::invalid(refusal))
}

/// Why the wallet has refused to make or confirm a payment. Its own words advise paying a doubtful refund by name, which must
/// not be said of one that is known to have been made.
pub(super) fn refusal(handset: &Handset, purchase: &Purchase, error: impl Display) -> Problem {
    let given = |seq| forms::refunded_elsewhere(handset, purchase.payer, purchase.payee, seq);
    Problem::invalid(match purchase.paid_for.refund_of().map_or(0, given) {
        0 => error.to_string(),
        sum => format!(
            "{} of that payment was refunded from another handset, so this one refunds no more of it: do not give that back a second time",
            money::show(sum)
        ),
    })
}

async fn refund(caller: Caller, form: Result<Json<NewRefund>, JsonRejection>) -> Reply<forms::Refund> {
    let Json(form) = form?;
    let paid = match find_taking(&caller, &form.payer, form.seq).await {
        Err(Problem(StatusCode::NOT_FOUND, _)) if may_lack_takings(&caller).await? => {
            let sentence = "this handset may lack some of its takings, so it cannot tell whether that one came or was refunded: ask again later";
            return Err(Problem(StatusCode::CONFLICT, sentence.into()));
        }
        found => found?,
    };
    if !paid.is_trade() {
        return Err(Problem::invalid(
            "that is a refund to you, or a payment to yourself: pay by name instead",
        ));
    }
    let (taking, given_id, wanted) =
        (paid.taking, form.id.map(RequestId), form.amount.map(amount).transpose()?);
    let refunded = taking.clone();
    let decide = move |turn: &Turn<Handset>| match (
        plan(&refunded, given_id, wanted, turn.node)?,
        retired_key(turn, taking.payee),
    ) {
        (Plan::New(_), Some(retired)) => Err(Problem::invalid(retired.to_string())),
        (plan, _) => Ok(plan),
    };
    let decide_first = decide.clone();
    let (payment, repeated) = match caller.handle.ask(move |turn| decide_first(&turn)).await?? {
        Plan::Repeat(payment) => (payment, true),
        Plan::New(purchase) => {
            let id = given_id.unwrap_or_else(|| RequestId(Client::fresh_id()));
            let _unkeyed = given_id.map(|id| caller.unkeyed.add(id, &purchase, Novelty::MayBeRepeat));
            let terms = super::steward::await_terms(&caller, id, &purchase).await?;
            // Another refund may have been keyed in meanwhile.
            let ask = move |turn: Turn<Handset>| match decide(&turn)? {
                Plan::Repeat(payment) => {
                    let is_another = payment.request != id;
                    Ok::<_, Problem>((payment, is_another))
                }
                Plan::New(purchase) => {
                    let made = turn.node.pay_as(turn.now, id, purchase.clone(), terms, Novelty::MayBeRepeat);
                    made.map_err(|error| refusal(turn.node, &purchase, error))?;
                    // With no `amount` it takes the sum of its first try.
                    let Plan::Repeat(payment) = plan(&taking, Some(id), wanted, turn.node)? else {
                        return Err(taken(id));
                    };
                    // Only a first try on a lost disk can have moved the money already.
                    let was_made = is_spent(&payment);
                    Ok((payment, was_made))
                }
            };
            caller.handle.ask(ask).await??
        }
    };
    let mut payment = forms::Payment::new(&caller.charter(), payment);
    // A client that names the sum gave its first try the same.
    payment.amount = payment.amount.or(form.amount);
    Ok(Json(forms::Refund { payment, repeated }))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Which {
    payer: String,
    seq: u32,
}

async fn receipt(caller: Caller, which: Result<Query<Which>, QueryRejection>) -> Reply<forms::Receipt> {
    let Query(Which { payer, seq }) = which?;
    let paid = find_taking(&caller, &payer, seq).await?;
    let unkeyed = caller.unkeyed.clone();
    let ask = move |turn: Turn<Handset>| {
        // Whoever does not see a waiting refund here would make it again.
        unkeyed.key_in(turn.node, turn.now);
        forms::Receipt::new(turn.node, paid)
    };
    Ok(Json(caller.handle.ask(ask).await?))
}

/// As after a restore. A guest makes no refund in any case.
async fn may_lack_takings(caller: &Caller) -> Result<bool, Problem> {
    let mut members = caller.members();
    members.retain(|&own| caller.sees()(own));
    let ask = move |turn: Turn<Handset>| {
        members
            .iter()
            .any(|&own| turn.node.day_book(own, turn.now).is_some_and(|it| it.open.may_be_incomplete))
    };
    Ok(!caller.is_guest && caller.handle.ask(ask).await?)
}

async fn find_taking(caller: &Caller, payer: &str, seq: u32) -> Result<Paid, Problem> {
    let (from, sees) = (caller.anyone("payer", payer)?, caller.sees());
    let ask = move |turn: Turn<Handset>| {
        let is_it = |taking: &Taking| (taking.payer, taking.seq) == (from, seq) && sees(taking.payee);
        let Some(taking) = turn.node.held_takings().into_iter().map(|it| &it.taking).find(|it| is_it(it))
        else {
            return Ok(None);
        };
        load_till(&turn, taking.payee, |held| is_it(&held.taking))
            .map(|till| till.paid.into_iter().find(|paid| is_it(&paid.taking)))
    };
    let sentence =
        format!("no payment number {seq} of {payer} came here: look its number up among the takings");
    caller.handle.ask(ask).await??.ok_or(Problem(StatusCode::NOT_FOUND, sentence))
}

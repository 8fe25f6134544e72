//! What a member can ask of a handset.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::from_extractor_with_state;
use axum::{Json, Router};
use harrow_base::RequestId;
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::Novelty;
use harrow_node::{
    Handset, Node, Notice, PaidFor, Payment, Purchase, Request, SaleNumber, Terms, Trouble, Waiting,
};
use schemars::JsonSchema;
use serde::Deserialize;

use super::phones::{self, Pairing};
use super::{Caller, Household, Problem, Reply, account, forms, locks, steward, texts, till};
use crate::driver::Turn;

const FEED_WAIT_MAX: Duration = Duration::from_secs(300);
const FEED_PAGE_NOTICES: usize = 500;

/// A handset cannot tell that its disk is an old one, so after a start it cannot know that it never saw an id.
const CANNOT_TELL: &str = "the handset has restarted since this payment was first tried, and cannot tell whether it was \
    made: wait until the balance is checked, and make a new payment only if the balance and the payee show that it was not";

pub fn routes(household: Household, pairing: Arc<Pairing>) -> Router {
    let household = Arc::new(household);
    // Whoever finds a paired phone needs a PIN to pair another, or to shut the owner's out.
    let unlocked = from_extractor_with_state::<Caller, _>(household.clone());
    let routes = ApiRouter::new()
        .api_route("/v1/status", get(status))
        .api_route("/v1/directory", get(directory))
        .api_route("/v1/balances", get(balances))
        .api_route("/v1/payments", get(payments).post(pay))
        .api_route("/v1/payments/{id}", get(one_payment))
        .api_route(
            "/v1/payments/{id}/release",
            post(async |caller, id| decide(caller, id, Request::Release).await),
        )
        .api_route(
            "/v1/payments/{id}/confirm",
            post(async |caller, id| decide(caller, id, Request::Confirm).await),
        )
        .api_route("/v1/takings", get(takings))
        .api_route("/v1/feed", get(feed))
        .merge(account::routes())
        .merge(super::recent::routes())
        .merge(super::backups::routes())
        .merge(locks::routes())
        .merge(super::lodger::routes())
        .merge(phones::routes(pairing).route_layer(unlocked))
        .merge(super::bills::routes())
        .merge(super::borrowing::routes())
        .merge(super::bulletin::routes())
        .merge(super::calls::routes())
        .merge(super::groups::routes())
        .merge(super::pay_sheet::routes())
        .merge(super::standing::routes())
        .merge(super::statement::routes())
        .merge(steward::routes())
        .merge(texts::routes())
        .merge(till::routes())
        .merge(super::upgrade::routes())
        .merge(super::witnesses::routes())
        .with_state(household);
    super::openapi::described(routes, "A Harrow handset").merge(harrow_pages::routes("member"))
}

async fn status(State(home): State<Arc<Household>>) -> Reply<forms::Status> {
    super::status(&home.handle).await
}

async fn directory(caller: Caller) -> Json<Vec<String>> {
    Json(caller.charter().directory().map(|(_, member)| member.name.into()).collect())
}

async fn balances(caller: Caller) -> Reply<Vec<forms::Balance>> {
    let (members, sees, charter) = (caller.members(), caller.sees(), caller.charter());
    let ask = move |turn: Turn<Handset>| {
        let seen = Vec::from_iter(members.into_iter().filter(|&own| sees(own)));
        seen.iter().for_each(|&own| turn.node.note_balance_shown(own, turn.now));
        // After a start the disk may be old or empty, and this form has no room for "not yet checked".
        let checked = |own| turn.node.balance(own).zip(turn.node.balance_checked_at(own));
        seen.into_iter().map(|own| forms::Balance::new(&charter, own, checked(own))).collect()
    };
    Ok(Json(caller.handle.ask(ask).await?))
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default)]
struct Payee {
    payee: Option<String>,
}

async fn payments(caller: Caller, to: Result<Query<Payee>, QueryRejection>) -> Reply<Vec<forms::Payment>> {
    // Nothing has been paid to a name that the handset does not know.
    let payee = to?.payee.as_deref().map(|name| caller.charter().named(name));
    let is_wanted = |payment: &Payment| payee.is_none_or(|payee| payee == Some(payment.purchase.payee));
    list_payments(&caller, is_wanted).await.map(Json)
}

async fn one_payment(caller: Caller, id: Result<Path<u64>, PathRejection>) -> Reply<forms::Payment> {
    let id = RequestId(id?.0);
    list_payments(&caller, |payment| payment.request == id)
        .await?
        .pop()
        .map(Json)
        .ok_or_else(|| no_payment(id))
}

async fn list_payments(
    caller: &Caller,
    is_wanted: impl Fn(&Payment) -> bool,
) -> Result<Vec<forms::Payment>, Problem> {
    let unkeyed = caller.unkeyed.clone();
    let list = move |turn: Turn<Handset>| {
        unkeyed.key_in(turn.node, turn.now);
        turn.node.payments()
    };
    let payments = caller.handle.ask(list).await?;
    let (sees, charter) = (caller.sees(), caller.charter());
    let seen = payments.into_iter().filter(|payment| sees(payment.purchase.payer) && is_wanted(payment));
    Ok(seen.map(|payment| forms::Payment::new(&charter, payment)).collect())
}

fn no_payment(id: RequestId) -> Problem {
    let sentence = format!("this handset has no payment {}: look its id up in the list of payments", id.0);
    Problem(StatusCode::NOT_FOUND, sentence)
}

async fn takings(caller: Caller) -> Reply<Vec<forms::Taking>> {
    let takings = caller.handle.ask(|turn| turn.node.takings()).await?;
    let (sees, charter) = (caller.sees(), caller.charter());
    let seen = takings.into_iter().filter(|taking| sees(taking.payee));
    Ok(Json(seen.map(|taking| forms::Taking::new(&charter, taking)).collect()))
}

async fn pay(caller: Caller, form: Result<Json<forms::NewPayment>, JsonRejection>) -> Reply<forms::Payment> {
    let Json(form) = form?;
    let (id, payer) = (RequestId(form.id), caller.own("payer", form.payer.as_deref())?);
    steward::await_name(&caller, "payee", &form.payee).await?;
    let (payee, amount) = (caller.anyone("payee", &form.payee)?, amount(form.amount)?);
    let paid_for = match form.sale.map(SaleNumber::try_from).transpose() {
        Ok(sale) => sale.map_or(PaidFor::Anything, PaidFor::Sale),
        Err(error) => return Err(Problem::invalid(format!("sale: {error}: copy it from the till again"))),
    };
    let purchase = Purchase { payer, payee, amount, note: form.note, paid_for };
    let novelty = if form.start.is_some() { Novelty::New } else { Novelty::MayBeRepeat };
    let asked = purchase.clone();
    let check = move |turn: &Turn<Handset>| {
        if payment(turn.node, id).is_some() {
            Ok(())
        } else if form.start.is_some_and(|start| start != turn.start) {
            Err(Problem(StatusCode::CONFLICT, CANNOT_TELL.into()))
        } else if let Some(retired) = retired_key(turn, payer) {
            Err(Problem::invalid(format!("payer: {retired}")))
        } else {
            super::bills::check_is_open(turn, id, &asked, novelty)
        }
    };
    let check_first = check.clone();
    caller.handle.ask(move |turn| check_first(&turn)).await??;
    let unkeyed = caller.unkeyed.add(id, &purchase, novelty);
    let terms = steward::await_terms(&caller, id, &purchase).await?;
    let ask = move |turn: Turn<Handset>| {
        drop(unkeyed);
        check(&turn)?;
        key_in_payment(turn, id, purchase, terms, novelty)
    };
    let payment = caller.handle.ask(ask).await??;
    Ok(Json(forms::Payment::new(&caller.charter(), payment)))
}

/// No relay hears a retired key, so a new payment or refund under one would stay pending for good.
pub(super) fn retired_key(turn: &Turn<Handset>, member: MemberId) -> Option<Trouble> {
    let retired = Trouble::KeyRetired { name: turn.node.charter().member(member).name.into() };
    turn.node.troubles(turn.now).contains(&retired).then_some(retired)
}

pub(crate) fn amount(hundredths: u64) -> Result<Amount, Problem> {
    Amount::try_from(hundredths).map_err(|error| Problem::invalid(format!("amount: {error}")))
}

pub(super) fn key_in_payment(
    turn: Turn<Handset>,
    id: RequestId,
    purchase: Purchase,
    terms: Terms,
    novelty: Novelty,
) -> Result<Payment, Problem> {
    if payment(turn.node, id).is_none() {
        let made = turn.node.pay_as(turn.now, id, purchase.clone(), terms, novelty);
        made.map_err(|error| Problem::invalid(error.to_string()))?;
    }
    payment(turn.node, id).filter(|payment| payment.purchase == purchase).ok_or_else(|| taken(id))
}

/// Passes on the member's word on a payment, even one that still waits for its terms.
async fn decide(
    caller: Caller,
    id: Result<Path<u64>, PathRejection>,
    word: fn(RequestId) -> Request,
) -> Reply<forms::Payment> {
    let (id, sees, unkeyed) = (RequestId(id?.0), caller.sees(), caller.unkeyed.clone());
    let ask = move |turn: Turn<Handset>| {
        unkeyed.key_in(turn.node, turn.now);
        let asked =
            payment(turn.node, id).filter(|it| sees(it.purchase.payer)).ok_or_else(|| no_payment(id))?;
        if matches!(word(id), Request::Confirm(_)) && asked.waiting == Some(Waiting::Confirmation) {
            super::bills::check_is_open(&turn, id, &asked.purchase, Novelty::New)?;
        }
        let decided = turn.node.handle_request(turn.now, word(id));
        decided.map_err(|error| super::refunds::refusal(turn.node, &asked.purchase, error))?;
        payment(turn.node, id).ok_or_else(|| no_payment(id))
    };
    let payment = caller.handle.ask(ask).await??;
    Ok(Json(forms::Payment::new(&caller.charter(), payment)))
}

fn payment(handset: &Handset, id: RequestId) -> Option<Payment> {
    handset.payments().into_iter().find(|payment| payment.request == id)
}

pub(super) fn taken(id: RequestId) -> Problem {
    Problem::invalid(format!("id: {} was used for something else: use a new one", id.0))
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Cursor {
    after: u64,
    wait_s: u64,
}

async fn feed(
    State(home): State<Arc<Household>>,
    mut request: Parts,
    cursor: Result<Query<Cursor>, QueryRejection>,
) -> Reply<forms::Feed> {
    let Query(Cursor { after, wait_s }) = cursor?;
    let wait = Duration::from_secs(wait_s).min(FEED_WAIT_MAX);
    let _ = tokio::time::timeout(wait, home.handle.feed_moves_from(after)).await;
    // Only now, since a member may have locked the handset during the wait.
    let caller = Caller::from_request_parts(&mut request, &home).await?;
    let sees = caller.sees();
    let sees_all = caller.members().iter().all(|&own| sees(own));
    let ask = move |turn: Turn<Handset>| {
        let notices =
            turn.store.notices_where(after, FEED_PAGE_NOTICES, is_shown(turn.node, sees, sees_all))?;
        let unordered = turn.node.post().map(|post| post.unordered()).unwrap_or_default();
        Ok::<_, Problem>((turn.store.last_notice(), notices, unordered, turn.node.charter().clone()))
    };
    let (last, notices, unordered, charter) = caller.handle.ask(ask).await??;
    let notices = notices.into_iter().map(|dated| forms::Entry::new(&charter, dated, &unordered)).collect();
    Ok(Json(forms::Feed { last, notices }))
}

/// Whoever `sees_all` the household is told even of the requests that it no longer has, such as a deleted text's.
fn is_shown(handset: &Handset, sees: impl Fn(MemberId) -> bool, sees_all: bool) -> impl Fn(&Notice) -> bool {
    let requests = (!sees_all).then(|| {
        let payments = handset.payments().into_iter().filter(|payment| sees(payment.purchase.payer));
        let texts = handset.post().into_iter().flat_map(|post| post.sent(|heading| sees(heading.own)));
        (
            BTreeSet::from_iter(payments.map(|it| it.request)),
            BTreeSet::from_iter(texts.map(|it| RequestId(it.id))),
        )
    });
    // A repair can keep a notice, and lose the amendment that admitted the member whom it names.
    let is_listed = |member: MemberId| member.index() < handset.charter().members.len();
    move |notice| match notice {
        Notice::Stored(text) => sees(text.recipient) && is_listed(text.sender),
        Notice::Received(taking) => sees(taking.payee) && is_listed(taking.payer),
        Notice::Acked(request) => requests.as_ref().is_none_or(|(_, texts)| texts.contains(request)),
        Notice::Signed { request, .. } | Notice::Shown { request, .. } => {
            requests.as_ref().is_none_or(|(payments, _)| payments.contains(request))
        }
    }
}

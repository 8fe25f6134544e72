//! What a member can ask of a handset.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::RequestId;
use harrow_charter::Amount;
use harrow_node::{Handset, Purchase, Request, Text};
use serde::Deserialize;

use super::{Household, Problem, Reply, forms};
use crate::driver::{Halted, Turn};

const FEED_WAIT_MAX: Duration = Duration::from_secs(300);
const FEED_PAGE_NOTICES: usize = 500;

type Shared = State<Arc<Household>>;

pub fn routes(household: Household) -> Router {
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/directory", get(directory))
        .route("/v1/balances", get(balances))
        .route("/v1/inbox", get(inbox))
        .route("/v1/texts", get(texts).post(write))
        .route("/v1/payments", get(payments).post(pay))
        .route("/v1/payments/{id}/release", post(release))
        .route("/v1/takings", get(takings))
        .route("/v1/feed", get(feed))
        .with_state(Arc::new(household))
}

async fn status(State(home): Shared) -> Reply<forms::Status> {
    super::status(&home.handle).await
}

async fn directory(State(home): Shared) -> Json<Vec<String>> {
    Json(home.charter.members.iter().map(|member| member.name.clone()).collect())
}

async fn balances(State(home): Shared) -> Reply<Vec<forms::Balance>> {
    let members = home.members.clone();
    let ask = move |turn: Turn<Handset>| members.iter().map(|&own| (own, turn.node.balance(own))).collect();
    let balances: Vec<_> = home.handle.ask(ask).await?;
    Ok(Json(balances.into_iter().map(|(own, sum)| forms::Balance::new(&home.charter, own, sum)).collect()))
}

async fn inbox(State(home): Shared) -> Reply<Vec<forms::Incoming>> {
    let entries = home.handle.ask(|turn| turn.node.inbox()).await?;
    Ok(Json(entries.into_iter().map(|entry| forms::Incoming::new(&home.charter, entry)).collect()))
}

async fn texts(State(home): Shared) -> Reply<Vec<forms::Outgoing>> {
    let entries = home.handle.ask(|turn| turn.node.outbox()).await?;
    Ok(Json(entries.into_iter().map(|entry| forms::Outgoing::new(&home.charter, entry)).collect()))
}

async fn payments(State(home): Shared) -> Reply<Vec<forms::Payment>> {
    let payments = home.handle.ask(|turn| turn.node.payments()).await?;
    Ok(Json(payments.into_iter().map(|payment| forms::Payment::new(&home.charter, payment)).collect()))
}

async fn takings(State(home): Shared) -> Reply<Vec<forms::Taking>> {
    let takings = home.handle.ask(|turn| turn.node.takings()).await?;
    Ok(Json(takings.into_iter().map(|taking| forms::Taking::new(&home.charter, taking)).collect()))
}

async fn write(
    State(home): Shared,
    form: Result<Json<forms::NewText>, JsonRejection>,
) -> Reply<forms::Outgoing> {
    let Json(form) = form?;
    let (id, sender) = (RequestId(form.id), home.own("sender", form.sender.as_deref())?);
    let text = Text { sender, recipient: home.anyone("recipient", &form.recipient)?, body: form.body };
    let ask = move |turn: Turn<Handset>| {
        let made = turn.node.handle_request(turn.now, Request::Text(id, text.clone()));
        made.map_err(|error| Problem::invalid(format!("body: {error}")))?;
        let entry = turn.node.outbox().into_iter().find(|entry| entry.request == id);
        entry.filter(|entry| entry.text == text).ok_or_else(|| taken(id))
    };
    Ok(Json(forms::Outgoing::new(&home.charter, home.handle.ask(ask).await??)))
}

async fn pay(
    State(home): Shared,
    form: Result<Json<forms::NewPayment>, JsonRejection>,
) -> Reply<forms::Payment> {
    let Json(form) = form?;
    let (id, payer) = (RequestId(form.id), home.own("payer", form.payer.as_deref())?);
    let amount =
        Amount::try_from(form.amount).map_err(|error| Problem::invalid(format!("amount: {error}")))?;
    let purchase = Purchase { payer, payee: home.anyone("payee", &form.payee)?, amount, note: form.note };
    let ask = move |turn: Turn<Handset>| {
        let made = turn.node.handle_request(turn.now, Request::Pay(id, purchase.clone()));
        made.map_err(|error| Problem::invalid(error.to_string()))?;
        payment(turn.node, id).filter(|payment| payment.purchase == purchase).ok_or_else(|| taken(id))
    };
    Ok(Json(forms::Payment::new(&home.charter, home.handle.ask(ask).await??)))
}

async fn release(State(home): Shared, id: Result<Path<u64>, PathRejection>) -> Reply<forms::Payment> {
    let id = RequestId(id?.0);
    let ask = move |turn: Turn<Handset>| {
        let made = turn.node.handle_request(turn.now, Request::Release(id));
        made.map_err(|error| Problem::invalid(error.to_string()))?;
        let sentence =
            format!("this handset has no payment {}: look its id up in the list of payments", id.0);
        payment(turn.node, id).ok_or(Problem(StatusCode::NOT_FOUND, sentence))
    };
    Ok(Json(forms::Payment::new(&home.charter, home.handle.ask(ask).await??)))
}

fn payment(handset: &Handset, id: RequestId) -> Option<harrow_node::Payment> {
    handset.payments().into_iter().find(|payment| payment.request == id)
}

fn taken(id: RequestId) -> Problem {
    Problem::invalid(format!("id: {} was used for something else: use a new one", id.0))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Cursor {
    after: u64,
    wait_s: u64,
}

async fn feed(State(home): Shared, cursor: Result<Query<Cursor>, QueryRejection>) -> Reply<forms::Feed> {
    let Query(Cursor { after, wait_s }) = cursor?;
    let wait = Duration::from_secs(wait_s).min(FEED_WAIT_MAX);
    let _ = tokio::time::timeout(wait, home.handle.feed_moves_from(after)).await;
    let ask = move |turn: Turn<Handset>| {
        (turn.store.last_notice(), turn.store.notices_after(after, FEED_PAGE_NOTICES))
    };
    let (last, notices) = home.handle.ask(ask).await?;
    let notices = notices.map_err(|error| Halted(error.to_string()))?.into_iter();
    Ok(Json(forms::Feed {
        last,
        notices: notices.map(|dated| forms::Entry::new(&home.charter, dated)).collect(),
    }))
}

//! Reading a member's shelves: their wallet and till as other disks had them.
//!
//! A shelf is read by a machine of its own, whose outputs are never carried out. So its lines are drawn up by the same code as
//! the live ones, are never summed with those, and can neither be sent nor changed.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use harrow_base::RequestId;
use harrow_base::disk::{Disk, Shelf};
use harrow_charter::MemberId;
use harrow_ledger::wallet::crossing::Shelved;
use harrow_node::{Handset, Novelty, PayError, Payment, Purchase};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::api::account::{is_spent, payments_of};
use crate::api::forms::{self, SaleForms, State, TillDay};
use crate::api::handset::retired_key;
use crate::api::till::{key_is_gone, reading_s};
use crate::api::{Caller, Household, Problem, Reply, bills};
use crate::driver::Turn;
use crate::restore::{knows_everyone, trial_at};
use crate::traffic::Traffic;
use crate::{Lag, Store, StoreError};

/// What one shelf holds.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Contents {
    pub id: u64,
    /// When its last payment, in or out, was made.
    pub until_s: Option<f64>,
    /// How many payments were keyed in on it, and how many it had received.
    pub payments: usize,
    pub takings: usize,
    /// Those that have a line, oldest first.
    pub days: Vec<TillDay>,
    /// The payments that were waiting to go when it was saved.
    pub waiting: Vec<Waiting>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Waiting {
    #[serde(flatten)]
    pub payment: forms::Payment,
    /// The live payment that stands for it.
    pub made_again: Option<forms::Payment>,
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Whose {
    member: Option<String>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/shelves", get(list))
        .api_route("/v1/shelves/{shelf}/payments/{id}/again", post(pay_again))
}

async fn list(caller: Caller, whose: Result<Query<Whose>, QueryRejection>) -> Reply<Vec<Contents>> {
    let own = caller.own("member", whose?.member.as_deref())?;
    let look = move |turn: Turn<Handset>| shelves_of(&turn, own).map(|it| (it, payments_of(turn.node, own)));
    let (shelves, live) = caller.handle.ask(look).await??;
    let (live, mut all) = (Arc::new(live), Vec::new());
    for Shelf { id, .. } in shelves {
        let live = live.clone();
        all.push(ask(&caller, own, Some(id), move |turn| contents(turn, own, id, &live)).await?);
    }
    Ok(Json(all))
}

fn contents(turn: Turn<Handset>, own: MemberId, id: u64, live: &[Payment]) -> Result<Contents, Problem> {
    let book = turn.node.day_book(own, turn.now).ok_or_else(|| key_is_gone("member"))?;
    let days =
        book.ended.iter().chain([&book.open]).filter(|it| !it.lines.is_empty() || !it.dropped.is_empty());
    let (payments, takings) = (payments_of(turn.node, own), turn.node.held_takings());
    let times = payments.iter().map(|it| it.keyed_at).chain(takings.iter().map(|it| it.taking.received_at));
    let waiting =
        payments.iter().filter(|it| State::of(it) == State::Pending && !is_spent(it) && !it.is_release_asked);
    let form = |it: &Payment| forms::Payment::new(turn.node.charter(), it.clone());
    let pair = |it: &Payment| Waiting {
        payment: form(it),
        made_again: stand_in(live, it.request, &it.purchase).map(form),
    };
    Ok(Contents {
        id,
        until_s: times.max().map(|at| at.as_secs_f64()),
        payments: payments.len(),
        takings: takings.len(),
        days: days.map(|day| SaleForms::day(day, reading_s(&turn, day.began_on))).collect(),
        waiting: waiting.map(pair).collect(),
    })
}

/// The id that a shelved request takes if the handset has given its own to another.
fn spare_id(id: RequestId, purchase: &Purchase) -> RequestId {
    let terms = postcard::to_allocvec(&(id, purchase)).expect("a request is plain data");
    let hash = blake3::hash(&terms);
    // It must fit in the integers that JSON keeps exact.
    RequestId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("there are 32 bytes")) >> 11)
}

/// The live payment that stands for a shelved one. A refund may have taken the sum of its first try.
fn stand_in<'a>(live: &'a [Payment], id: RequestId, purchase: &Purchase) -> Option<&'a Payment> {
    let (spare, is_refund) = (spare_id(id, purchase), purchase.paid_for.refund_of().is_some());
    let is_same = |it: &Purchase| {
        Purchase { amount: if is_refund { purchase.amount } else { it.amount }, ..it.clone() } == *purchase
    };
    live.iter().find(|it| it.request == spare || it.request == id && is_same(&it.purchase))
}

async fn pay_again(
    caller: Caller,
    path: Result<Path<(u64, u64)>, PathRejection>,
    whose: Result<Query<Whose>, QueryRejection>,
) -> Reply<forms::Payment> {
    let (Path((shelf, id)), own) = (path?, caller.own("member", whose?.member.as_deref())?);
    let pay = move |turn: Turn<Handset>| {
        let sentence =
            format!("that shelf has no payment {id} that can still be made: pick one from its list");
        let id = RequestId(id);
        let shelved = Shelved::load(id, &rows_of(&turn, own, shelf)?).map_err(|_| unreadable())?;
        let shelved = shelved
            .filter(|it| it.purchase().payer == own)
            .ok_or(Problem(StatusCode::NOT_FOUND, sentence))?;
        let (purchase, live) = (shelved.purchase().clone(), turn.node.payments());
        if stand_in(&live, id, &purchase).is_none() {
            if let Some(retired) = retired_key(&turn, own) {
                return Err(Problem::invalid(retired.to_string()));
            }
            bills::check_is_open(&turn, id, &purchase, Novelty::MayBeRepeat)?;
            let request = if live.iter().any(|it| it.request == id) { spare_id(id, &purchase) } else { id };
            turn.node.pay_shelved(turn.now, request, shelved).map_err(|error| match error {
                PayError::NotCaughtUp => Problem(StatusCode::CONFLICT, error.to_string()),
                _ => Problem::invalid(error.to_string()),
            })?;
        }
        let made = stand_in(&turn.node.payments(), id, &purchase).cloned().expect("it has been keyed in");
        Ok(Json(forms::Payment::new(turn.node.charter(), made)))
    };
    caller.handle.ask(pay).await?
}

fn shelves_of(turn: &Turn<Handset>, own: MemberId) -> Result<Vec<Shelf>, Problem> {
    let mut shelves = Shelf::all(&turn.store.table(Shelf::TABLES[0])?).map_err(StoreError::Unusable)?;
    shelves.retain(|shelf| shelf.owner == own.0);
    Ok(shelves)
}

fn rows_of(turn: &Turn<Handset>, own: MemberId, id: u64) -> Result<Disk, Problem> {
    let sentence = format!("shelf: there is none with the id {id}: pick one from the list of shelves");
    let shelf = shelves_of(turn, own)?.into_iter().find(|shelf| shelf.id == id);
    Ok(turn.store.shelved(shelf.ok_or(Problem(StatusCode::NOT_FOUND, sentence))?)?)
}

/// Puts a question to the member's shelf with this id, or with none to the live machine.
pub(in crate::api) async fn ask<T: Send + 'static>(
    caller: &Caller,
    own: MemberId,
    id: Option<u64>,
    question: impl FnOnce(Turn<Handset>) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let Some(id) = id else { return caller.handle.ask(question).await? };
    let (rows, now) =
        caller.handle.ask(move |turn| rows_of(&turn, own, id).map(|it| (it, turn.now))).await??;
    let (charter, folder) = (caller.charter(), caller.folder.clone());
    let seed = folder.keys()?.by_member(&charter).remove_entry(&own).ok_or_else(|| key_is_gone("member"))?;
    // Off the node's thread, since a busy stall's machine takes a while to build.
    let read = move || {
        let mut node = trial_at(&rows, &charter, &[seed].into(), now)
            .ok()
            .filter(knows_everyone)
            .ok_or_else(unreadable)?;
        question(Turn {
            node: &mut node,
            store: &Store::holding(&rows)?,
            folder: &folder,
            now,
            is_radio_answering: false,
            radio_since: now,
            radio_mismatch: None,
            traffic: &Traffic::default(),
            lag: Lag::default(),
            start: 0,
        })
    };
    tokio::task::spawn_blocking(read).await.map_err(|_| unreadable())?
}

fn unreadable() -> Problem {
    let sentence = "shelf: it is damaged, or names members whom this handset does not know: give the handset today's charter, or restore that backup again";
    Problem(StatusCode::CONFLICT, sentence.into())
}

//! Reading a member's shelves: their wallet and till as other disks had them.
//!
//! A shelf is read by a machine of its own, whose outputs are never carried out. So its lines are drawn up by the same code as
//! the live ones, are never summed with those, and can neither be sent nor changed.

use std::sync::Arc;

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use harrow_base::disk::{Disk, Shelf};
use harrow_charter::MemberId;
use harrow_node::{Handset, pairing};
use serde::{Deserialize, Serialize};

use crate::api::account::{is_spent, payments_of};
use crate::api::forms::{self, SaleForms, State, TillDay};
use crate::api::till::{key_is_gone, reading_s};
use crate::api::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::restore::{knows_everyone, trial_at};
use crate::traffic::Traffic;
use crate::{Lag, Store, StoreError};

/// The tables that a listing reads from the database, and not from the machine.
const LISTED_TABLES: [u8; 3] = [pairing::TABLE, pairing::CURSORS.prefix, pairing::OLD_CURSORS.prefix];

/// What one shelf holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    #[serde(flatten)]
    pub payment: forms::Payment,
    /// The live payment that stands for it.
    pub made_again: Option<forms::Payment>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Whose {
    member: Option<String>,
}

pub fn routes() -> Router<Arc<Household>> {
    Router::new().route("/v1/shelves", get(list))
}

async fn list(caller: Caller, whose: Result<Query<Whose>, QueryRejection>) -> Reply<Vec<Contents>> {
    let own = caller.own("member", whose?.member.as_deref())?;
    let mut all = Vec::new();
    for Shelf { id, .. } in caller.handle.ask(move |turn| shelves_of(&turn, own)).await?? {
        all.push(ask(&caller, own, Some(id), move |turn| contents(turn, own, id)).await?);
    }
    Ok(Json(all))
}

fn contents(turn: Turn<Handset>, own: MemberId, id: u64) -> Result<Contents, Problem> {
    let book = turn.node.day_book(own, turn.now).ok_or_else(|| key_is_gone("member"))?;
    let days =
        book.ended.iter().chain([&book.open]).filter(|it| !it.lines.is_empty() || !it.dropped.is_empty());
    let (payments, takings) = (payments_of(turn.node, own), turn.node.held_takings());
    let times = payments.iter().map(|it| it.keyed_at).chain(takings.iter().map(|it| it.taking.received_at));
    let waiting = payments.iter().filter(|it| State::of(it) == State::Pending && !is_spent(it));
    let form = |it: &harrow_node::Payment| forms::Payment::new(turn.node.charter(), it.clone());
    Ok(Contents {
        id,
        until_s: times.max().map(|at| at.as_secs_f64()),
        payments: payments.len(),
        takings: takings.len(),
        days: days.map(|day| SaleForms::day(day, reading_s(&turn, day.began_on))).collect(),
        waiting: waiting.map(|it| Waiting { payment: form(it), made_again: None }).collect(),
    })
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
        let listed = rows.iter().filter(|(key, _)| key.first().is_some_and(|it| LISTED_TABLES.contains(it)));
        question(Turn {
            node: &mut node,
            store: &Store::holding(&listed.collect())?,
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

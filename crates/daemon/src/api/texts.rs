//! A member's texts: listing, writing, archiving and deleting.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query};
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_node::{Handset, InboxEntry, OutboxEntry, Request, RequestError, Text, TextFolder};
use serde::{Deserialize, Serialize};

use super::changes::Changes;
use super::handset::taken;
use super::steward::{await_admission, check_still_named};
use super::{Caller, Household, Problem, Reply, forms};
use crate::driver::Turn;

/// Room for the ids of a million texts.
const MOVE_BYTES_MAX: usize = 21 << 20;

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/inbox", get(inbox))
        .route("/v1/inbox/changes", get(inbox_changes))
        .route("/v1/texts/changes", get(outbox_changes))
        .route("/v1/texts", get(outbox).post(write))
        .route("/v1/texts/move", post(move_texts).layer(DefaultBodyLimit::max(MOVE_BYTES_MAX)))
        .merge(super::muting::routes())
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    archived: bool,
}

impl Listing {
    fn folder(&self) -> TextFolder {
        if self.archived { TextFolder::Archived } else { TextFolder::Current }
    }
}

/// Texts are named one by one, so that none is deleted that arrived after the member last looked.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub to: TextFolder,
    /// Numbers from the inbox.
    #[serde(default)]
    pub received: BTreeSet<u64>,
    /// Ids of texts that were written here.
    #[serde(default)]
    pub sent: BTreeSet<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moved {
    pub moved: usize,
    /// Those that stay where they were, since they have yet to be delivered.
    pub undelivered: usize,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Following {
    cursor: String,
}

type Asked<T> = Result<Query<T>, QueryRejection>;

async fn received(caller: &Caller, folder: TextFolder) -> Result<Vec<InboxEntry>, Problem> {
    let (mut entries, sees) = (caller.handle.ask(|turn| turn.node.inbox()).await?, caller.sees());
    entries.retain(|entry| entry.folder == folder && sees(entry.text.recipient));
    Ok(entries)
}

async fn sent(caller: &Caller, folder: TextFolder) -> Result<Vec<OutboxEntry>, Problem> {
    let (mut entries, sees) = (caller.handle.ask(|turn| turn.node.outbox()).await?, caller.sees());
    entries.retain(|entry| entry.folder == folder && sees(entry.text.sender));
    Ok(entries)
}

async fn inbox(caller: Caller, listing: Asked<Listing>) -> Reply<Vec<forms::Incoming>> {
    let (entries, charter) = (received(&caller, listing?.folder()).await?, caller.charter());
    Ok(Json(entries.into_iter().map(|entry| forms::Incoming::new(&charter, entry)).collect()))
}

async fn outbox(caller: Caller, listing: Asked<Listing>) -> Reply<Vec<forms::Outgoing>> {
    let (entries, charter) = (sent(&caller, listing?.folder()).await?, caller.charter());
    Ok(Json(entries.into_iter().map(|entry| forms::Outgoing::new(&charter, entry)).collect()))
}

async fn inbox_changes(caller: Caller, following: Asked<Following>) -> Reply<Changes<forms::Incoming>> {
    let (entries, charter) = (received(&caller, TextFolder::Current).await?, caller.charter());
    let changes = Changes::since(&following?.cursor, entries, |it| Some((it.number, it.stored_at)));
    Ok(Json(changes.map(|entry| forms::Incoming::new(&charter, entry))))
}

async fn outbox_changes(caller: Caller, following: Asked<Following>) -> Reply<Changes<forms::Outgoing>> {
    let (entries, charter) = (sent(&caller, TextFolder::Current).await?, caller.charter());
    let changes = Changes::since(&following?.cursor, entries, |it| {
        let state = [it.delivered, it.overtaken, it.recipient_left];
        state.contains(&true).then_some((it.request.0, it.written_after, it.on_its_way, state))
    });
    Ok(Json(changes.map(|entry| forms::Outgoing::new(&charter, entry))))
}

async fn write(caller: Caller, form: Result<Json<forms::NewText>, JsonRejection>) -> Reply<forms::Outgoing> {
    let Json(form) = form?;
    let (id, sender) = (RequestId(form.id), caller.own("sender", form.sender.as_deref())?);
    let text = Text { sender, recipient: caller.anyone("recipient", &form.recipient)?, body: form.body };
    await_admission(&caller, text.recipient).await?;
    let ask = move |turn: Turn<Handset>| {
        check_still_named(turn.node, "recipient", &form.recipient, text.recipient)?;
        key_in_text(turn, id, text)
    };
    let entry = caller.handle.ask(ask).await??;
    Ok(Json(forms::Outgoing::new(&caller.charter(), entry)))
}

pub(super) fn key_in_text(turn: Turn<Handset>, id: RequestId, text: Text) -> Result<OutboxEntry, Problem> {
    // A repeat is answered as it stands, whatever would now stop a new text.
    if let Some(entry) = turn.node.written(id, &text) {
        return Ok(entry);
    }
    let charter = turn.node.charter();
    if charter.has_left(text.recipient) {
        let name = charter.member(text.recipient).name.clone();
        turn.node.refresh_charter(turn.now);
        return Err(Problem::invalid(format!(
            "recipient: {name} has left the exchange, as far as this handset has heard: if they are back, try again in a few minutes"
        )));
    }
    let made = turn.node.handle_request(turn.now, Request::Text(id, text.clone()));
    let field = if made == Err(RequestError::AdmissionWithheld) { "recipient" } else { "body" };
    made.map_err(|error| Problem::invalid(format!("{field}: {error}")))?;
    turn.node.written(id, &text).ok_or_else(|| taken(id))
}

async fn move_texts(caller: Caller, form: Result<Json<Move>, JsonRejection>) -> Reply<Moved> {
    let (Json(form), sees) = (form?, caller.sees());
    Ok(Json(caller.handle.ask(move |turn| move_seen(turn, &form, sees)).await??))
}

fn move_seen(turn: Turn<Handset>, form: &Move, sees: impl Fn(MemberId) -> bool) -> Result<Moved, Problem> {
    let is_named = |entry: &InboxEntry| form.received.contains(&entry.number) && sees(entry.text.recipient);
    let (received, others): (Vec<_>, Vec<_>) = turn.node.inbox().into_iter().partition(is_named);
    let mut sent = turn.node.outbox();
    sent.retain(|entry| form.sent.contains(&entry.request.0) && sees(entry.text.sender));
    if form.to == TextFolder::Deleted {
        turn.store.blank_texts(&received, &others)?;
    }
    let numbers = received.iter().map(|entry| entry.number).collect();
    turn.node.move_texts(turn.now, form.to, &numbers, &sent.iter().map(|entry| entry.request).collect());
    let undelivered = sent.iter().filter(|entry| !entry.delivered && !entry.overtaken).count();
    Ok(Moved { moved: received.len() + sent.len() - undelivered, undelivered })
}

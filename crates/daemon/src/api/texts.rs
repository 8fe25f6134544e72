//! A member's texts: writing, archiving and deleting.

use std::collections::BTreeSet;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, Path};
use axum::http::StatusCode;
use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_ledger::wallet::Novelty;
use harrow_node::{Handset, Heading, OutboxEntry, Request, RequestError, Text, TextError, TextFolder};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::handset::taken;
use super::steward::await_name;
use super::{Caller, Household, Problem, Reply, forms};
use crate::driver::Turn;

/// Room for the ids of a million texts.
const MOVE_BYTES_MAX: usize = 21 << 20;

const CANNOT_TELL: &str = "the handset has restarted since this text was first tried, and cannot tell whether it was \
    sent: if you send it as a new one, they may get it twice";

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/texts", post(write))
        .api_route("/v1/texts/{id}/confirm", post(confirm))
        .api_route("/v1/texts/move", post(move_texts).layer(DefaultBodyLimit::max(MOVE_BYTES_MAX)))
        .merge(super::text_lists::routes())
        .merge(super::muting::routes())
}

/// Texts are named one by one, so that none is deleted that arrived after the member last looked.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// `archived`, `current` or `deleted`.
    #[schemars(with = "String")]
    pub to: TextFolder,
    /// Numbers from the inbox.
    #[serde(default)]
    pub received: BTreeSet<u64>,
    /// Ids of texts that were written here.
    #[serde(default)]
    pub sent: BTreeSet<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Moved {
    pub moved: usize,
    /// Those that stay where they were, since they have yet to be delivered.
    pub undelivered: usize,
}

async fn write(caller: Caller, form: Result<Json<forms::NewText>, JsonRejection>) -> Reply<forms::Outgoing> {
    let Json(form) = form?;
    let (id, sender) = (RequestId(form.id), caller.own("sender", form.sender.as_deref())?);
    await_name(&caller, "recipient", &form.recipient).await?;
    let text = Text { sender, recipient: caller.anyone("recipient", &form.recipient)?, body: form.body };
    let entry = caller.handle.ask(move |turn| write_for_client(turn, id, text, form.start)).await??;
    Ok(Json(forms::Outgoing::new(&caller.charter(), entry)))
}

/// Refuses whatever [`write_for_client`] would, but for the body, and writes nothing.
pub(super) fn check_for_client(
    turn: &mut Turn<Handset>,
    id: RequestId,
    text: &Text,
    start: Option<u64>,
) -> Result<(), Problem> {
    match turn.node.written(id, text) {
        Some(_) => Ok(()),
        None if start.is_some_and(|start| start != turn.start) => {
            Err(Problem(StatusCode::CONFLICT, CANNOT_TELL.into()))
        }
        None => check_new(turn, id, text),
    }
}

/// `start` is the one that the client had at its first try.
pub(super) fn write_for_client(
    mut turn: Turn<Handset>,
    id: RequestId,
    text: Text,
    start: Option<u64>,
) -> Result<OutboxEntry, Problem> {
    check_for_client(&mut turn, id, &text, start)?;
    let (now, is_radio_answering) = (turn.now, turn.is_radio_answering);
    let novelty = if start.is_some() { Novelty::New } else { Novelty::MayBeRepeat };
    let entry = key_in_text(turn, id, text, |node, text| node.write(now, id, text, novelty))?;
    Ok(as_shown(entry, is_radio_answering))
}

/// A text that is not held is answered as it stands, so this is safe to repeat.
async fn confirm(caller: Caller, id: Result<Path<u64>, PathRejection>) -> Reply<forms::Outgoing> {
    let (Path(id), sees) = (id?, caller.sees());
    let ask = move |turn: Turn<Handset>| {
        let find = |handset: &Handset| {
            let post = handset.post()?;
            post.sent(|it| it.id == id && sees(it.own)).first().map(|heading| post.outbox_entry(heading))
        };
        turn.node.handle_request(turn.now, Request::ConfirmText(find(turn.node)?.request)).ok()?;
        find(turn.node).map(|entry| as_shown(entry, turn.is_radio_answering))
    };
    let missing = || Problem(StatusCode::NOT_FOUND, format!("id: this handset has no text {id}"));
    let entry = caller.handle.ask(ask).await?.ok_or_else(missing)?;
    Ok(Json(forms::Outgoing::new(&caller.charter(), entry)))
}

/// The mesh takes a text whether or not there is a modem to send it by.
pub(super) fn as_shown(entry: OutboxEntry, is_radio_answering: bool) -> OutboxEntry {
    OutboxEntry { on_its_way: entry.on_its_way && is_radio_answering, ..entry }
}

fn check_new(turn: &mut Turn<Handset>, id: RequestId, text: &Text) -> Result<(), Problem> {
    let charter = turn.node.charter();
    if charter.has_left(text.recipient) {
        let name = charter.member(text.recipient).name.to_owned();
        turn.node.refresh_charter(turn.now);
        return Err(Problem::invalid(format!(
            "recipient: {name} has left the exchange, as far as this handset has heard: if they are back, try again in a few minutes"
        )));
    }
    super::tenure::check_holds(turn.node, text.sender)?;
    if turn.node.post().is_some_and(|post| post.has_request(id)) { Err(taken(id)) } else { Ok(()) }
}

pub(super) fn key_in_text(
    mut turn: Turn<Handset>,
    id: RequestId,
    text: Text,
    write: impl FnOnce(&mut Handset, Text) -> Result<(), RequestError>,
) -> Result<OutboxEntry, Problem> {
    // A repeat is answered as it stands, whatever would now stop a new text.
    if let Some(entry) = turn.node.written(id, &text) {
        return Ok(entry);
    }
    check_new(&mut turn, id, &text)?;
    write(turn.node, text.clone()).map_err(|error| {
        let field = if error == TextError::StoodDown.into() { "sender" } else { "body" };
        Problem::invalid(format!("{field}: {error}"))
    })?;
    turn.node.written(id, &text).ok_or_else(|| taken(id))
}

async fn move_texts(caller: Caller, form: Result<Json<Move>, JsonRejection>) -> Reply<Moved> {
    let (Json(form), sees) = (form?, caller.sees());
    Ok(Json(caller.handle.ask(move |turn| move_seen(turn, &form, sees)).await??))
}

fn move_seen(turn: Turn<Handset>, form: &Move, sees: impl Fn(MemberId) -> bool) -> Result<Moved, Problem> {
    let Some(post) = turn.node.post() else { return Ok(Moved { moved: 0, undelivered: 0 }) };
    let inbox = |is_wanted: &dyn Fn(&Heading) -> bool| {
        Vec::from_iter(post.received(is_wanted).iter().map(|heading| post.inbox_entry(heading)))
    };
    let is_named = |heading: &Heading| form.received.contains(&heading.id) && sees(heading.own);
    let received = inbox(&is_named);
    let sent = post.sent(|heading| form.sent.contains(&heading.id) && sees(heading.own));
    let sent = Vec::from_iter(sent.iter().map(|heading| post.outbox_entry(heading)));
    if form.to == TextFolder::Deleted {
        // Only a text from the same sender can be mistaken for one of these.
        let senders = BTreeSet::from_iter(received.iter().map(|entry| entry.text.sender));
        turn.store.blank_texts(&received, &inbox(&|it| senders.contains(&it.peer) && !is_named(it)))?;
    }
    let numbers = received.iter().map(|entry| entry.number).collect();
    turn.node.move_texts(turn.now, form.to, &numbers, &sent.iter().map(|entry| entry.request).collect());
    let undelivered = sent.iter().filter(|entry| !entry.delivered && !entry.overtaken).count();
    Ok(Moved { moved: received.len() + sent.len() - undelivered, undelivered })
}

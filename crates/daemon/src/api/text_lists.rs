//! The lists of a member's texts: whole, or their ends as they change.

use std::collections::BTreeSet;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_charter::stewardship::Change;
use harrow_member::groups::Group;
use harrow_node::{Handset, Heading, Post, Text, TextFolder};
use schemars::JsonSchema;
use serde::Deserialize;

use super::changes::Changes;
use super::forms::{Incoming, Outgoing};
use super::texts::as_shown;
use super::{Caller, Household, Reply};
use crate::driver::Turn;

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/inbox", get(async |caller, listing| items(inbox(caller, listing).await)))
        .api_route("/v1/inbox/changes", get(inbox))
        .api_route("/v1/texts", get(async |caller, listing| items(outbox(caller, listing).await)))
        .api_route("/v1/texts/changes", get(outbox))
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    archived: bool,
    /// Only the conversation with this member.
    with: Option<String>,
    /// Only the latest text of each conversation.
    latest: bool,
    /// Leaves out the texts of groups.
    private: bool,
    /// Only so many, from the end.
    last: Option<usize>,
    cursor: String,
}

impl Listing {
    fn picks(&self, caller: &Caller) -> impl Fn(&Heading) -> bool + use<> {
        let folder = if self.archived { TextFolder::Archived } else { TextFolder::Current };
        // There is no text with a name that the handset does not know.
        let (peer, sees) = (self.with.as_deref().map(|name| caller.charter().named(name)), caller.sees());
        move |it| it.folder == folder && peer.is_none_or(|peer| peer == Some(it.peer)) && sees(it.own)
    }

    fn follow<T, K: std::hash::Hash>(
        &self,
        post: Option<&Post>,
        renames: usize,
        list: impl Fn(&Post) -> Vec<Heading>,
        read: impl Fn(&Post, &Heading) -> T,
        text: impl Fn(&T) -> &Text,
        settled: impl Fn(&T) -> Option<K>,
    ) -> Changes<T> {
        let mut headings = post.map(list).unwrap_or_default();
        let read = |heading: &Heading| read(post.expect("only a post has headings"), heading);
        let is_wanted = |heading: &Heading| !self.private || Group::read(text(&read(heading))).is_none();
        let mut seen = BTreeSet::new();
        headings.reverse();
        headings.retain(|it| match self.latest {
            true => !seen.contains(&(it.own, it.peer)) && is_wanted(it) && seen.insert((it.own, it.peer)),
            false => is_wanted(it),
        });
        headings.reverse();
        Changes::since(&self.cursor, self.last.unwrap_or(usize::MAX), &headings, read, |it| {
            Some((renames, settled(it)?))
        })
    }
}

/// A corrected name changes texts that were settled, so it ends every cursor. This must be counted before the names are read.
fn renames(caller: &Caller) -> usize {
    caller.charter().amendments().iter().filter(|it| matches!(it.change, Change::Rename { .. })).count()
}

fn items<T>(changes: Reply<Changes<T>>) -> Reply<Vec<T>> {
    changes.map(|Json(changes)| Json(changes.items))
}

async fn inbox(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Changes<Incoming>> {
    let Query(listing) = listing?;
    let (picks, renames) = (listing.picks(&caller), renames(&caller));
    let ask = move |turn: Turn<Handset>| {
        let list = |post: &Post| post.received(&picks);
        listing.follow(
            turn.node.post(),
            renames,
            list,
            Post::inbox_entry,
            |it| &it.text,
            |it| Some((it.number, it.stored_at, it.unordered)),
        )
    };
    let (changes, charter) = (caller.handle.ask(ask).await?, caller.charter());
    Ok(Json(changes.map(|entry| Incoming::new(&charter, entry))))
}

async fn outbox(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Changes<Outgoing>> {
    let Query(listing) = listing?;
    let (picks, renames) = (listing.picks(&caller), renames(&caller));
    let ask = move |turn: Turn<Handset>| {
        listing.follow(
            turn.node.post(),
            renames,
            |post| post.sent(&picks),
            |post, heading| as_shown(post.outbox_entry(heading), turn.is_radio_answering),
            |it| &it.text,
            |it| {
                let state = [it.delivered, it.overtaken, it.recipient_left];
                state.contains(&true).then_some((it.request.0, it.written_after, it.on_its_way, state))
            },
        )
    };
    let (changes, charter) = (caller.handle.ask(ask).await?, caller.charter());
    Ok(Json(changes.map(|entry| Outgoing::new(&charter, entry))))
}

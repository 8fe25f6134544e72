//! Conversations among a few members. They are read out of the member's texts, so they are kept, backed up and deleted as those are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use harrow_base::RequestId;
use harrow_charter::MemberId;
use harrow_member::groups::Group;
use harrow_node::{BODY_BYTES_MAX, Handset, Heading, Text, TextFolder};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::forms::Outgoing;
use super::texts::{check_for_client, write_for_client};
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;

/// The copies of one text have ids that differ only in so many low bits.
const COPY_BITS: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Conversation {
    pub id: u64,
    pub name: String,
    /// The others. A name is empty until this handset has heard of that member.
    pub members: Vec<String>,
    /// Oldest first.
    pub texts: Vec<GroupText>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GroupText {
    pub sender: String,
    pub body: String,
    pub at_s: f64,
    /// Its number in the inbox, if it was received.
    pub number: Option<u64>,
    /// If it was written here: the text to each member.
    pub copies: Vec<Outgoing>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGroupText {
    pub id: u64,
    pub sender: Option<String>,
    pub name: String,
    /// The others.
    pub members: Vec<String>,
    pub body: String,
    pub start: Option<u64>,
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    member: Option<String>,
    /// Only this group.
    id: Option<u64>,
    /// Only so many texts of each, from the end.
    last: Option<usize>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/groups", get(list).post(write))
}

/// The one with the latest text comes last.
fn conversations(handset: &Handset, own: MemberId) -> Vec<Conversation> {
    let (Some(post), charter) = (handset.post(), handset.charter()) else { return Vec::new() };
    let name = |it: MemberId| charter.members.get(it.index()).map_or(String::new(), |it| it.name.into());
    let read = |text: &Text, at_s, number| {
        let (group, words) = Group::read(text)?;
        Some((
            group,
            GroupText { sender: name(text.sender), body: words.into(), at_s, number, copies: Vec::new() },
        ))
    };
    let is_wanted = |it: &Heading| it.own == own && it.folder == TextFolder::Current;
    // By the count of arrivals, which no setting of the clock can upset.
    let (mut all, mut places) = (Vec::new(), BTreeMap::new());
    for entry in post.sent(is_wanted).iter().map(|it| post.outbox_entry(it)) {
        if let Some((group, text)) = read(&entry.text, entry.written_at.as_secs_f64(), None) {
            let key = (entry.request.0 >> COPY_BITS, group.clone(), text.body.clone());
            let place = *places.entry(key).or_insert(all.len());
            all.extend((place == all.len()).then_some((2 * entry.written_after, group, text)));
            all[place].2.copies.push(Outgoing::new(charter, entry));
        }
    }
    for entry in post.received(is_wanted).iter().map(|it| post.inbox_entry(it)) {
        let found = read(&entry.text, entry.stored_at.as_secs_f64(), Some(entry.number));
        all.extend(found.map(|(group, text)| (2 * entry.number + 1, group, text)));
    }
    all.sort_by_key(|it| it.0);
    let mut groups = BTreeMap::<Group, (usize, Vec<_>)>::new();
    for (place, (_, group, text)) in all.into_iter().enumerate() {
        let (latest, texts) = groups.entry(group).or_default();
        *latest = place;
        texts.push(text);
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, (latest, _))| *latest);
    let form = |(group, (_, texts)): (Group, (usize, _))| {
        let members = group.members().filter(|&it| it != own).map(name).collect();
        Conversation { id: group.id(), name: group.name().into(), members, texts }
    };
    groups.into_iter().map(form).collect()
}

async fn list(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Vec<Conversation>> {
    let Query(Listing { member, id, last }) = listing?;
    let own = caller.own("member", member.as_deref())?;
    let mut all = caller.handle.ask(move |turn| conversations(turn.node, own)).await?;
    all.retain(|it| id.is_none_or(|id| id == it.id));
    for Conversation { texts, .. } in &mut all {
        texts.drain(..texts.len().saturating_sub(last.unwrap_or(usize::MAX)));
    }
    Ok(Json(all))
}

/// Answers with the group's id. The copies reach the disk together, and none is written unless all can be.
async fn write(caller: Caller, form: Result<Json<NewGroupText>, JsonRejection>) -> Reply<u64> {
    let Json(NewGroupText { id, sender, name, members, body, start }) = form?;
    let sender = caller.own_at_home("sender", sender.as_deref())?;
    let others = members.iter().map(|name| caller.anyone("members", name));
    let members = others.chain([Ok(sender)]).collect::<Result<BTreeSet<_>, _>>()?;
    let group = Group::new(&name, members).map_err(|error| Problem::invalid(error.to_string()))?;
    let hash = blake3::derive_key("harrow 2027 group text", &id.to_be_bytes());
    let first =
        u64::from_be_bytes(*hash.first_chunk().expect("there are 32 bytes")) >> (11 + COPY_BITS) << COPY_BITS;
    let charter = caller.charter();
    let readers = (first..).zip(group.members()).filter(|&(_, it)| it != sender && !charter.has_left(it));
    let copies = Vec::from_iter(readers.map(|(id, it)| (RequestId(id), group.text(sender, it, &body))));
    match copies.iter().map(|(_, text)| text.body.len() - body.len()).max() {
        None => return Err(Problem::invalid("members: all the others have left the exchange")),
        Some(heading) if body.trim().is_empty() || heading + body.len() > BODY_BYTES_MAX => {
            let room = BODY_BYTES_MAX - heading;
            return Err(Problem::invalid(format!("body: a text to this group holds 1 to {room} bytes")));
        }
        Some(_) => {}
    }
    let ask = move |mut turn: Turn<Handset>| {
        copies.iter().try_for_each(|(id, text)| check_for_client(&mut turn, *id, text, start))?;
        copies.into_iter().try_for_each(|(id, text)| {
            write_for_client(Turn { node: &mut *turn.node, ..turn }, id, text, start).map(drop)
        })
    };
    caller.handle.ask(ask).await??;
    Ok(Json(group.id()))
}

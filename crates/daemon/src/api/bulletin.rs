//! Offers, wants and the village's talk.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use harrow_charter::{Charter, MemberId};
use harrow_node::Handset;
use harrow_node::bulletin::{self, Kind, PostError, Topic};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::steward::check_is;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::names::letters;

const USUAL_DAYS: u8 = 30;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Line {
    pub id: u64,
    pub author: String,
    /// The author's.
    pub village: String,
    /// It asks for something, and offers nothing.
    pub want: bool,
    pub body: String,
    /// By the relays' date.
    pub posted_s: u32,
    pub expires_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Lines {
    /// This handset's.
    pub village: String,
    /// If not, no relay has given the date yet, and no line is listed.
    pub dated: bool,
    /// How many come before those that are listed.
    pub earlier: usize,
    /// Oldest first.
    pub lines: Vec<Line>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOffer {
    pub author: Option<String>,
    #[serde(default)]
    pub want: bool,
    pub body: String,
    /// Up to 60, and 30 if it is left out.
    pub days: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTalk {
    pub author: Option<String>,
    pub body: String,
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Search {
    /// Each word must be in the line, or in its author's name or village. Capitals and accents do not matter.
    find: String,
    /// Only wants, or only offers.
    want: Option<bool>,
    author: Option<String>,
    /// Only so many, from the end.
    last: Option<usize>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route(
            "/v1/offers",
            get(async |caller, search| list(caller, search, Topic::Offers).await).post(offer),
        )
        .api_route(
            "/v1/village",
            get(async |caller, search| list(caller, search, Topic::Village).await).post(talk),
        )
        .api_route("/v1/lines/{id}/withdraw", post(withdraw))
        .api_route("/v1/steward/lines/{id}/remove", post(remove))
}

impl From<PostError> for Problem {
    fn from(error: PostError) -> Self {
        match error {
            PostError::BadBody => Self::invalid(format!("body: {error}")),
            PostError::BadDays(_) => Self::invalid(format!("days: {error}")),
            PostError::Full(_) | PostError::Barred => Self::invalid(error.to_string()),
            PostError::NoDate | PostError::DatesDiffer => Self(StatusCode::CONFLICT, error.to_string()),
            PostError::Unknown => Self(StatusCode::NOT_FOUND, error.to_string()),
        }
    }
}

fn village_of(member: MemberId, charter: &Charter) -> String {
    charter.survey.site(charter.handset(charter.member(member).handset).home).village.clone()
}

impl Line {
    fn new(line: &bulletin::Line, charter: &Charter) -> Self {
        Self {
            id: line.id(),
            author: charter.member(line.slot.author).name.into(),
            village: village_of(line.slot.author, charter),
            want: line.kind == Kind::Want,
            body: line.body.clone(),
            posted_s: line.issued_s,
            expires_s: line.expires_s(),
        }
    }
}

async fn list(caller: Caller, search: Result<Query<Search>, QueryRejection>, topic: Topic) -> Reply<Lines> {
    let Query(Search { find, want, author, last }) = search?;
    let author = author.map(|name| caller.anyone("author", &name)).transpose()?;
    let ask = move |turn: Turn<Handset>| {
        let all = turn.node.lines(topic, turn.now)?.into_iter();
        let wanted = all.filter(|it| author.is_none_or(|author| author == it.slot.author));
        Some(Vec::from_iter(wanted.map(|it| Line::new(it, turn.node.charter()))))
    };
    let (found, words) =
        (caller.handle.ask(ask).await?, Vec::from_iter(find.split_whitespace().map(letters)));
    let (dated, mut lines) = (found.is_some(), found.unwrap_or_default());
    let has =
        |it: &Line, word| [&it.body, &it.author, &it.village].iter().any(|it| letters(it).contains(word));
    lines.retain(|it| want.is_none_or(|want| want == it.want) && words.iter().all(|word| has(it, word)));
    let earlier = lines.len().saturating_sub(last.unwrap_or(usize::MAX));
    let village = village_of(caller.members()[0], &caller.charter());
    Ok(Json(Lines { village, dated, earlier, lines: lines.split_off(earlier) }))
}

async fn offer(caller: Caller, form: Result<Json<NewOffer>, JsonRejection>) -> Reply<Line> {
    let Json(NewOffer { author, want, body, days }) = form?;
    publish(caller, author, (if want { Kind::Want } else { Kind::Offer }, days.unwrap_or(USUAL_DAYS)), body)
        .await
}

async fn talk(caller: Caller, form: Result<Json<NewTalk>, JsonRejection>) -> Reply<Line> {
    let Json(NewTalk { author, body }) = form?;
    publish(caller, author, (Kind::Talk, Topic::Village.days()), body).await
}

async fn publish(caller: Caller, author: Option<String>, terms: (Kind, u8), body: String) -> Reply<Line> {
    let author = caller.own_at_home("author", author.as_deref())?;
    let ask = move |turn: Turn<Handset>| {
        let line = turn.node.post_line(turn.now, author, terms, body.trim().into())?;
        Ok(Json(Line::new(&line, turn.node.charter())))
    };
    caller.handle.ask(ask).await?
}

async fn withdraw(caller: Caller, id: Result<Path<u64>, PathRejection>) -> Reply<()> {
    let (Path(id), sees) = (id?, caller.sees());
    let ask = move |turn: Turn<Handset>| {
        let lines = |topic| turn.node.lines(topic, turn.now).ok_or(PostError::NoDate);
        let mut all = lines(Topic::Offers)?.into_iter().chain(lines(Topic::Village)?);
        let own = all.find(|it| it.id() == id && sees(it.slot.author)).ok_or(PostError::Unknown)?;
        turn.node.withdraw_line(turn.now, id, own.slot.author)
    };
    Ok(Json(caller.handle.ask(ask).await??))
}

async fn remove(caller: Caller, id: Result<Path<u64>, PathRejection>) -> Reply<()> {
    let (Path(id), charter) = (id?, caller.charter());
    check_is(Charter::desk_holder, &caller)?;
    let mut keys = caller.folder.steward_keys()?.into_iter();
    let key = keys.find(|key| charter.steward().is_some_and(|it| it.key == key.enrol().key));
    let key = key.ok_or(Problem(
        StatusCode::FORBIDDEN,
        "only the steward can take down another's line: ask them".into(),
    ))?;
    Ok(Json(caller.handle.ask(move |turn| turn.node.remove_line(turn.now, id, &key)).await??))
}

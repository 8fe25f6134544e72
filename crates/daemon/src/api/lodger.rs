//! Recovery words on a handset that is in use. A newcomer makes theirs on it, and enters them once admitted. So does
//! a housemate who was away when it was recovered, and a member whose account has been moved to a new key.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, JsonRejection};
use axum::extract::{DefaultBodyLimit, State};
use harrow_charter::Charter;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Slip;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::blank::{CHARTER_BYTES_MAX, Claim};
use super::code::code;
use super::forms::Code;
use super::locks::{pin_problem, read_words};
use super::steward::await_decision;
use super::{Household, Problem, Reply};
use crate::folder::fork;
use crate::{entropy, hold, words};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Lodged {
    pub member: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Host {
    /// Any member of this handset.
    household: Option<String>,
}

#[derive(Serialize, JsonSchema)]
struct Applicant {
    words: String,
    code: Option<Code>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/household/application", post(apply))
        .api_route("/v1/household/words", post(enter))
        .api_route(
            "/v1/household/charter",
            post(take_charter).layer(DefaultBodyLimit::max(CHARTER_BYTES_MAX)),
        )
}

/// The words are not kept.
async fn apply(
    State(home): State<Arc<Household>>,
    form: Result<Json<Host>, JsonRejection>,
) -> Reply<Applicant> {
    let (host, made) = (home.resident("household", form?.household.as_deref())?, Words(entropy()));
    let host: String = form_urlencoded::byte_serialize(home.name(host).as_bytes()).collect();
    let path = format!("/#/lodge?household={host}&application={}", made.apply().to_slip());
    Ok(Json(Applicant { words: words::of(&made), code: code(&path) }))
}

/// It needs nobody's PIN: the steward has signed for the household, and the words show who is asking.
async fn enter(
    State(home): State<Arc<Household>>,
    form: Result<Json<Claim>, JsonRejection>,
) -> Reply<Lodged> {
    let Json(Claim { words, new_pin }) = form?;
    let (words, draft) =
        (read_words(&words)?, home.handle.ask(|turn| turn.node.draft_charter().clone()).await?);
    let holder = words::holder(&words, &draft).map(|(member, _)| member);
    let charter = await_decision(&home.handle, move |it| holder.is_some() && it.keyed() == holder).await?;
    let Some((member, seed)) = words::holder(&words, &charter) else {
        home.handle.ask(|turn| turn.node.refresh_charter(turn.now)).await?;
        return Err(Problem::invalid(
            "words: this handset knows no member with those words: once the steward has admitted you, try again in a few minutes",
        ));
    };
    let (name, members) = (charter.member(member).name.to_owned(), home.members());
    if home.is_guest && !members.contains(&member)
        || charter.member(member).handset != charter.member(members[0]).handset
    {
        return Err(Problem::invalid(format!(
            "words: {name} is of another household, and needs another handset"
        )));
    }
    home.pins().set(member, &new_pin).map_err(|error| pin_problem("new_pin", &error))?;
    if !home.folder.keys()?.seeds().any(|own| own == seed) {
        let filed = home.folder.charter()?;
        let mut news = charter.amendments().iter().skip(filed.edition() as usize);
        let listed =
            news.try_fold(filed, |filed, it| filed.amended(it, &Pairings)).map_err(anyhow::Error::msg)?;
        // The charter goes first, so that a power cut leaves no key in the folder that it does not list.
        home.folder.keep_charter(home.folder.charter_with(&listed.to_file())?)?;
        home.folder.add_key(member, seed, &charter)?;
        home.handle.restart_after(|_, _| ()).await?;
    }
    if let Some(seed) = charter.steward_seed_from(member, &words).filter(|_| !home.is_guest)
        && !home.folder.steward_seeds()?.iter().any(|it| it.seed == seed)
    {
        home.handle.restart_after(move |_, folder| folder.add_steward_key(seed, Some(member))).await??;
    }
    hold(&home.past_seeds).insert(member, words::seeds(&words, member, &charter));
    *hold(&home.charter) = charter.clone();
    // In the charter's order, as they are after a start.
    let (household, mut members) =
        (charter.handset(charter.member(member).handset).members, hold(&home.members));
    if !members.contains(&member) {
        members.push(member);
        members.sort_by_key(|own| household.iter().position(|other| other == own));
    }
    Ok(Json(Lodged { member: name }))
}

/// For a handset that cannot hear of a move by radio. Only what the steward has signed is taken, so it needs no PIN.
/// The file prevails over what it differs from, which puts right a handset that a retired key has misled.
async fn take_charter(State(home): State<Arc<Household>>, file: Result<Bytes, BytesRejection>) -> Reply<()> {
    let invalid = |error| Problem::invalid(format!("charter: {error}"));
    let (file, held) = (file?, home.handle.ask(|turn| turn.node.charter().clone()).await?);
    if let Some(offered) = Charter::from_file(&file).ok().filter(|offered| offered.id == held.id)
        && fork(&offered, &held).map_err(invalid)?.is_some()
    {
        // The rows know a member only by number. The handset would not start, or would take another for them.
        let counterparts = home.handle.ask(|turn| turn.node.counterparts()).await?;
        let mut known = held.accounts().filter(|(number, _)| counterparts.contains(number));
        if let Some((_, lost)) = known.find(|(number, it)| offered.named(it.name) != Some(*number)) {
            return Err(Problem::invalid(format!(
                "charter: it undoes the admission of {}, whom this handset's payments or texts name: if the steward says that the file is right, set the handset up again with it, from your recovery words",
                lost.name
            )));
        }
    }
    let amended = home.folder.keep_charter(home.folder.charter_with(&file).map_err(invalid)?)?;
    if !held.amendments().starts_with(amended.amendments()) {
        home.handle.restart_after(|_, _| ()).await?;
    }
    Ok(Json(()))
}

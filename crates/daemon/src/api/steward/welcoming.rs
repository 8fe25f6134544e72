//! The code that the steward shows to someone whom they have admitted. See [`welcome`].

use axum::Json;
use harrow_charter::keys::Application;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{AmendmentError, Change};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Form, Steward, await_decision, slip};
use crate::api::code::code;
use crate::api::forms::Code;
use crate::api::{Problem, Reply};
use crate::expected::{Awaited, Expected};
use crate::welcome;

/// What the newcomer's code holds, but for their name.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Shown {
    application: String,
    #[serde(default)]
    edition: u32,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct Welcome {
    name: String,
    /// Their number in the charter. A pocket handset cannot scan a code, and is told this instead.
    member: u32,
    /// The amendment that admitted them, or 0 for a founding member.
    number: u32,
    /// In order. There are none if the handset is so far behind that it needs the charter as a file.
    codes: Vec<Code>,
}

/// Null if the application has not been admitted.
pub(super) async fn welcome(steward: Steward, form: Form<Shown>) -> Reply<Option<Welcome>> {
    let Json(Shown { application, edition }) = form?;
    let application: Application = slip("application", &application)?;
    let unproven = || Problem::invalid(format!("application: {}", AmendmentError::UnprovenKey));
    let key = application.enrolment(&Pairings).ok_or_else(unproven)?.key;
    steward.ask(None, |_, _, _| ()).await?;
    let is_theirs = move |it: &Change| matches!(it, Change::Admit { application: own, .. } | Change::Join { application: own, .. } if *own == application);
    let charter = await_decision(&steward.0.handle, is_theirs).await?;
    let Some((id, member)) = charter.directory().find(|(_, member)| *member.key == key) else {
        return Ok(Json(None));
    };
    let admits = |change: &Change| matches!(change, Change::Admit { member, .. } if *member == id);
    let number = charter.amendments().iter().find(|it| admits(&it.change)).map_or(0, |it| it.number);

    // The admission is always in it, so that there is a code to scan.
    let first = edition.min(number.saturating_sub(1));
    let paths = welcome::welcome_paths(&charter.amendments()[first as usize..number as usize]);
    let paths = if paths.len() <= welcome::PARTS_MAX { paths } else { Vec::new() };
    let codes = paths.iter().map(|path| code(path)).collect::<Option<_>>();
    Ok(Json(Some(Welcome {
        name: member.name.to_owned(),
        member: id.0,
        number,
        codes: codes.unwrap_or_default(),
    })))
}

pub(super) async fn expected(steward: Steward) -> Reply<Vec<Expected>> {
    Ok(Json(Awaited::read(&steward.0.folder, &steward.draft().await?)?.iter().cloned().collect()))
}
